#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>

#include "txn/catalog_image.h"
#include "txn/shard_access.h"

namespace snapshard {

// Computes the buckets of the rows and index entries that were stored without a tag. Immutable.
class BucketResolver {
 public:
  // Returns the stored row of a key. The view is valid until the next call.
  using RowLookup = absl::FunctionRef<Result<std::optional<std::string_view>>(std::string_view)>;

  virtual ~BucketResolver() = default;

  // Returns kUnknownBucket if the storage has been dropped, or the row of an entry deleted.
  virtual Result<BucketId> ComputeBucket(KeyValue record, RowLookup read_row) const = 0;
};

using BucketResolverFactory =
    Result<std::shared_ptr<const BucketResolver>> (*)(const CatalogImage&);

}  // namespace snapshard
