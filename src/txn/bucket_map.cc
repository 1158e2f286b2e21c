#include "txn/bucket_map.h"

#include <deque>

namespace snapshard {

BucketMap BucketMap::CreateInitial(GroupId group_count) {
  BucketMap map{.group_count = group_count};
  for (BucketId bucket = 0; bucket < kBucketCount; ++bucket)
    map.groups.push_back(bucket % group_count);
  return map;
}

BucketSet BucketMap::ListBuckets(GroupId group) const {
  BucketSet buckets;
  for (BucketId bucket = 0; bucket < kBucketCount; ++bucket)
    buckets[bucket] = groups[bucket] == group;
  buckets[kReplicatedBucket] = buckets[kUnknownBucket] = group < group_count;
  return buckets;
}

BucketMap BucketMap::Rebalance(GroupId new_group_count) const {
  const auto get_quota = [&](GroupId group) -> size_t {
    return group < new_group_count ? (kBucketCount + new_group_count - 1 - group) / new_group_count
                                   : 0;
  };
  std::vector<std::vector<BucketId>> buckets(std::max(group_count, new_group_count));
  for (BucketId bucket = 0; bucket < kBucketCount; ++bucket)
    buckets[groups[bucket]].push_back(bucket);
  // In the order of their groups, which minimizes the pairs of a source and a target.
  std::deque<BucketId> surplus;
  for (size_t group = 0; group < buckets.size(); ++group) {
    for (; buckets[group].size() > get_quota(group); buckets[group].pop_back())
      surplus.push_back(buckets[group].back());
  }
  BucketMap map{.group_count = new_group_count, .groups = groups};
  for (GroupId group = 0; group < new_group_count; ++group) {
    for (size_t count = buckets[group].size(); count < get_quota(group); ++count) {
      map.groups[surplus.front()] = group;
      surplus.pop_front();
    }
  }
  return map;
}

Error MakeOutdatedMapError() {
  return MakeError(sql_state::kSerializationFailure,
                   "could not serialize access because buckets have moved to other groups");
}

}  // namespace snapshard
