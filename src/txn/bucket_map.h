#pragma once

#include <bitset>
#include <vector>

#include "common/codec.h"
#include "common/node_id.h"
#include "txn/identifiers.h"

namespace snapshard {

// Indexed by the tag of a row.
using BucketSet = std::bitset<kUnknownBucket + 1>;

// Assigns each bucket to one of the groups below `group_count`.
struct BucketMap {
  // The map of a cluster that has never been resized. Part of the stored format.
  static BucketMap CreateInitial(GroupId group_count);

  GroupId GetGroup(BucketId bucket) const { return groups[bucket]; }
  // Returns the tags of the rows that `group` serves, including kReplicatedBucket and
  // kUnknownBucket. Empty unless `group` is below `group_count`.
  BucketSet ListBuckets(GroupId group) const;
  // Returns the balanced map of `new_group_count` groups that moves the fewest buckets.
  BucketMap Rebalance(GroupId new_group_count) const;

  SnapshotVersion version = 0;  // The first snapshot that it routes.
  GroupId group_count = 0;
  std::vector<GroupId> groups;  // By bucket.
  SNAPSHARD_FIELDS(version, group_count, groups)
};

// The 40001 of a request or a commit whose map has been replaced.
Error MakeOutdatedMapError();

}  // namespace snapshard
