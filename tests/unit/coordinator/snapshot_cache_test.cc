#include "coordinator/transaction/snapshot_cache.h"

#include <gtest/gtest.h>

namespace snapshard::coordinator {
namespace {

TEST(SnapshotCacheTest, FindsAFinishVersionOnlyIfItIsExact) {
  DeltaLog deltas(1024);
  deltas.Append(EncodeDelta({.begin_count = 4}, kFirstTransactionId));
  deltas.Append(EncodeDelta({.finished_ids = {2}}, /*previous_xmax=*/5));
  deltas.Append(EncodeDelta({.finished_ids = {1}}, /*previous_xmax=*/5));
  SnapshotCache snapshots;
  snapshots.Update(*deltas.GetRange(0, 3), /*catalog=*/nullptr);
  EXPECT_EQ(snapshots.FindFinishVersion(1), 3);
  EXPECT_EQ(snapshots.FindFinishVersion(2), 2);
  EXPECT_EQ(snapshots.FindFinishVersion(3), std::nullopt);

  // Transaction 3 has finished at one of the versions that the whole snapshot skips.
  snapshots.Update(Snapshot(/*version=*/9, /*xmax=*/5, {4}), /*catalog=*/nullptr);
  EXPECT_EQ(snapshots.FindFinishVersion(3), std::nullopt);
}

}  // namespace
}  // namespace snapshard::coordinator
