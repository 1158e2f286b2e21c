#pragma once

#include "common/node_id.h"
#include "txn/identifiers.h"

namespace snapshard {

// Part of the stored format.
inline GroupId GetGroupOfBucket(BucketId bucket, GroupId group_count) {
  return bucket % group_count;
}

}  // namespace snapshard
