#include "coordinator/transaction/delta_feed.h"

#include <gtest/gtest.h>

namespace snapshard::coordinator {
namespace {

class DeltaFeedTest : public testing::Test {
 protected:
  DeltaFeedTest() {
    ApplyUpdates(1, 1);
    CHECK_EQ(GetFirstVersion(feed.Advance(snapshots.GetLatest())), 1U);
  }

  // Each delta takes two bytes, so the overlap of one group has 8 deltas.
  void ApplyUpdates(int update_count, int delta_count) {
    std::string bytes;
    for (int index = 0; index < delta_count; ++index) Encoder(bytes).Write(EncodeDelta({1}, 0));
    for (int index = 0; index < update_count; ++index) {
      snapshots.Update(DeltaRange{snapshots.GetLatest().GetVersion() + 1, bytes}, nullptr);
    }
  }

  static SnapshotVersion GetFirstVersion(const std::optional<data_protocol::Request>& message) {
    return std::get<data_protocol::AddDeltas>(message.value()).deltas.first_version;
  }

  uint64_t CountSentDeltas() {
    const Snapshot& snapshot = snapshots.GetLatest();
    return snapshot.GetVersion() + 1 - GetFirstVersion(feed.Advance(snapshot));
  }

  SnapshotCache snapshots;
  DeltaFeed feed{snapshots, /*group_count=*/1};
};

TEST_F(DeltaFeedTest, SendsTheLastUpdateAndTheOverlap) {
  const struct {
    int update_count, delta_count;
    uint64_t expected_count;
  } kTestCases[] = {{3, 1, 3}, {50, 1, 9}, {50, 4, 12}, {1, 500, 500}, {3, 500, 1000}};
  for (const auto& test_case : kTestCases) {
    ApplyUpdates(test_case.update_count, test_case.delta_count);
    EXPECT_EQ(CountSentDeltas(), test_case.expected_count);
    EXPECT_FALSE(feed.Advance(snapshots.GetLatest()));
  }
}

TEST_F(DeltaFeedTest, FillsAGapAndThenSendsMore) {
  ApplyUpdates(50, 1);
  EXPECT_EQ(CountSentDeltas(), 9);
  EXPECT_FALSE(feed.FillGap(51));
  EXPECT_EQ(GetFirstVersion(feed.FillGap(20)), 21);
  ApplyUpdates(50, 1);
  EXPECT_EQ(CountSentDeltas(), 33);
}

}  // namespace
}  // namespace snapshard::coordinator
