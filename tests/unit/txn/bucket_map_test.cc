#include "txn/bucket_map.h"

#include <gtest/gtest.h>

#include <set>

namespace snapshard {
namespace {

TEST(BucketMapTest, RebalancingMovesOnlySurplusBuckets) {
  BucketMap map = BucketMap::CreateInitial(4);
  for (const GroupId group_count : {8, 4, 5, 3, 1024, 1, 7}) {
    SCOPED_TRACE(group_count);
    const BucketMap next = map.Rebalance(group_count);
    for (GroupId group = 0; group < group_count; ++group)
      EXPECT_NEAR(std::ranges::count(next.groups, group), 1.0 * kBucketCount / group_count, 0.999);
    std::set<std::pair<GroupId, GroupId>> moves;
    for (BucketId bucket = 0; bucket < kBucketCount; ++bucket) {
      if (map.GetGroup(bucket) != next.GetGroup(bucket))
        moves.emplace(map.GetGroup(bucket), next.GetGroup(bucket));
    }
    for (const auto& [source, target] : moves)
      EXPECT_TRUE(source >= group_count || target >= map.group_count);
    EXPECT_LT(moves.size(), std::max(group_count, map.group_count));
    map = next;
  }
}

TEST(BucketMapTest, OnlyMembersHaveReplicatedRows) {
  const BucketMap map = BucketMap::CreateInitial(2);
  EXPECT_TRUE(map.ListBuckets(1)[3]);
  EXPECT_FALSE(map.ListBuckets(1)[4]);
  EXPECT_TRUE(map.ListBuckets(1)[kReplicatedBucket]);
  EXPECT_TRUE(map.ListBuckets(2).none());
}

}  // namespace
}  // namespace snapshard
