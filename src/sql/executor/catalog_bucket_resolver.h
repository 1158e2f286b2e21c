#pragma once

#include "txn/bucket_resolver.h"

namespace snapshard::sql {

// A BucketResolverFactory.
Result<std::shared_ptr<const BucketResolver>> CreateBucketResolver(const CatalogImage& image);

}  // namespace snapshard::sql
