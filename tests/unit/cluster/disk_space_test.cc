#include "cluster/disk_space.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace snapshard::cluster {
namespace {

constexpr uint64_t kMebibyte = 1 << 20;

NodeId GetMember(GroupId group, uint16_t index) { return {NodeRole::kData, group, index}; }

TEST(DiskSpaceTest, NewGroupNeedsTwiceItsShareOfTheLargestReplica) {
  std::map<NodeId, DiskUsage> usage = {{GetMember(0, 0), {100 * kMebibyte, 0}},
                                       {GetMember(0, 1), {80 * kMebibyte, 0}},
                                       {GetMember(1, 0), {0, 100 * kMebibyte}}};
  EXPECT_TRUE(CheckSpaceForResize(usage, BucketMap::CreateInitial(1), 2).IsOk());
  usage[GetMember(1, 2)] = {0, 99 * kMebibyte};
  const Status status = CheckSpaceForResize(usage, BucketMap::CreateInitial(1), 2);
  ASSERT_TRUE(status.HasCode(sql_state::kDiskFull));
  EXPECT_THAT(status.GetError().message,
              testing::StartsWith(GetMember(1, 2).GetName() + " has 99 MiB"));
}

TEST(DiskSpaceTest, RemainingGroupNeedsSpaceForAllRemovedOnes) {
  std::map<NodeId, DiskUsage> usage = {{GetMember(0, 0), {900 * kMebibyte, 60 * kMebibyte}},
                                       {GetMember(1, 0), {10 * kMebibyte, 0}},
                                       {GetMember(2, 0), {20 * kMebibyte, 0}}};
  EXPECT_TRUE(CheckSpaceForResize(usage, BucketMap::CreateInitial(3), 1).IsOk());
  usage[GetMember(0, 0)].available_size = 59 * kMebibyte;
  EXPECT_FALSE(CheckSpaceForResize(usage, BucketMap::CreateInitial(3), 1).IsOk());
}

}  // namespace
}  // namespace snapshard::cluster
