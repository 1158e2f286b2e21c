#include "replication/log_retention.h"

#include <gtest/gtest.h>

#include "unit/replication/test_group.h"

namespace snapshard::replication {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr uint64_t kMinRetainedSize = 64 << 10;  // As in TestGroup::GetSmallOptions().

class LogRetentionTest : public testing::Test {
 protected:
  LogRetentionTest() { CHECK(group_.Commit(20) && group_.WaitUntilConverged()); }

  // Logs about kMinRetainedSize / 3 bytes a second.
  void WriteFor(Duration duration) {
    const Duration end_time = group_.simulation.GetTime() + duration;
    while (group_.simulation.GetTime() < end_time) {
      group_.Propose(1000);
      group_.simulation.RunFor(milliseconds(50));
    }
  }

  uint64_t GetLogSize(uint16_t member) {
    return group_.GetMember(member)->GetLog()->GetSizeAfter(0);
  }

  void RestartAfterLongAbsence(Duration install_duration) {
    group_.history.install_duration = install_duration;
    group_.GetNode(2).Kill();
    WriteFor(seconds(10));
    CHECK_OK(group_.GetNode(2).Start());
  }

  TestGroup group_;
};

TEST_F(LogRetentionTest, OneCheckpointSufficesHoweverLongItsInstallationTakes) {
  RestartAfterLongAbsence(/*install_duration=*/seconds(90));
  WriteFor(seconds(200));
  EXPECT_EQ(group_.history.install_count, 1);
  EXPECT_EQ(group_.GetState(2), MemberState::kStandby);
  EXPECT_LT(GetLogSize(0), kMinRetainedSize);
}

TEST_F(LogRetentionTest, ReleasesTheLogOfAMemberThatFailsDuringItsInstallation) {
  RestartAfterLongAbsence(/*install_duration=*/seconds(90));
  WriteFor(seconds(60));
  EXPECT_GT(GetLogSize(0), 15 * kMinRetainedSize);
  group_.GetNode(2).Kill();
  WriteFor(kCatchUpTimeout + seconds(1));
  EXPECT_LT(GetLogSize(0), 2 * kMinRetainedSize);
}

TEST_F(LogRetentionTest, LogTakesAtMostHalfAsMuchAsIsFree) {
  group_.GetNode(0).GetDisk().SetAvailableSize(10 * kMinRetainedSize);
  RestartAfterLongAbsence(/*install_duration=*/seconds(90));
  WriteFor(seconds(60));
  EXPECT_NEAR(GetLogSize(0), 5 * kMinRetainedSize, kMinRetainedSize * 0.5);
}

TEST_F(LogRetentionTest, EachMemberRetainsAsMuchAsItsStoreForAnAbsentOne) {
  group_.history.store_size = 20 * kMinRetainedSize;
  group_.GetNode(2).Kill();
  WriteFor(seconds(40));
  // A start must not discard the log before it has measured the store.
  group_.GetNode(0).Kill();
  CHECK_OK(group_.GetNode(0).Start());
  group_.simulation.RunFor(seconds(2));
  EXPECT_GT(GetLogSize(0), 10 * kMinRetainedSize);
  CHECK_OK(group_.GetNode(2).Start());
  ASSERT_TRUE(group_.WaitUntilConverged());
  EXPECT_EQ(group_.history.install_count, 0);

  const uint16_t primary = *group_.FindPrimary();
  group_.GetNode(primary == 2 ? 1 : 2).Kill();
  WriteFor(seconds(90));
  EXPECT_NEAR(GetLogSize(primary), group_.history.store_size, kMinRetainedSize * 0.5);
}

}  // namespace
}  // namespace snapshard::replication
