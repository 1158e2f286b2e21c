// What an interrupted, damaged or rate-limited transfer of a checkpoint costs.

#include <absl/functional/function_ref.h>
#include <gtest/gtest.h>

#include "common/cluster_version.h"
#include "common/metrics.h"
#include "replication/seeding_source.h"
#include "unit/replication/test_group.h"

namespace snapshard::replication {
namespace {

using simulation::SimulatedNode;
using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr int kTableFileCount = 40;
constexpr uint64_t kStoreSize = kTableFileCount * kTableFileSize;
constexpr uint64_t kBytesPerSecond = kStoreSize / 20;
// The files that change with each entry, and the chunks in flight.
constexpr uint64_t kInterruptionCost = 2 * kTableFileSize;

uint64_t ReadReceivedCounter() {
  constexpr std::string_view kPrefix = "\nsnapshard_replication_seeding_received_bytes_total ";
  const std::string text = FormatMetrics(std::array<std::string_view, 1>{"replication"});
  return std::stoull(text.substr(text.find(kPrefix) + kPrefix.size()));
}

// Member 2 has been absent beyond the retained log, and fetches a checkpoint from member 0.
class SeedingTest : public testing::Test {
 protected:
  void SetUp() override {
    if (GetActiveClusterVersion() < 6) GTEST_SKIP() << "resuming needs cluster version 6";
    group_.history.table_file_count = kTableFileCount;
    ASSERT_TRUE(group_.Commit(20) && group_.WaitUntilConverged());
    group_.GetNode(2).Kill();
    ASSERT_TRUE(group_.Commit(3000, seconds(60)));
    group_.simulation.RunFor(seconds(1));
    ASSERT_EQ(group_.FindPrimary(), 0);
    CHECK_OK(group_.GetNode(2).Start());
  }

  static ReplicationOptions BuildOptions() {
    ReplicationOptions options = TestGroup::GetSmallOptions();
    options.max_seeding_bytes_per_second = kBytesPerSecond;
    return options;
  }

  uint64_t GetReceivedSize() const { return ReadReceivedCounter() - initial_counter_; }

  void WriteUntil(absl::FunctionRef<bool()> is_done) {
    const Duration deadline = group_.simulation.GetTime() + seconds(120);
    while (!is_done()) {
      ASSERT_LT(group_.simulation.GetTime(), deadline);
      group_.Propose();
      group_.simulation.RunFor(milliseconds(50));
    }
  }

  void ReceivePercent(uint64_t percent) {
    WriteUntil([&] { return GetReceivedSize() >= kStoreSize * percent / 100; });
  }

  void ExpectRecovery(uint64_t max_received_size, int install_count = 1) {
    WriteUntil([&] { return group_.history.install_count == install_count; });
    EXPECT_TRUE(group_.Commit(5) && group_.WaitUntilConverged());
    EXPECT_EQ(group_.history.install_count, install_count);
    EXPECT_LE(GetReceivedSize(), max_received_size);
    ExpectNoTransferFiles();
  }

  void ExpectNoTransferFiles() {
    group_.simulation.RunFor(seconds(1));
    for (SimulatedNode& node : group_.simulation.GetNodes())
      EXPECT_TRUE(node.GetDisk().ListFiles("/data/transfers").empty());
  }

  void Restart(uint16_t member) {
    group_.GetNode(member).LosePower();
    group_.simulation.RunFor(seconds(1));
    CHECK_OK(group_.GetNode(member).Start());
  }

  void HandOverTo(uint16_t member) {
    group_.GetMember(*group_.FindPrimary())->GetLog()->TransferPrimary(member);
    WriteUntil([&] { return group_.FindPrimary() == member; });
  }

  const uint64_t initial_counter_ = ReadReceivedCounter();
  TestGroup group_{{}, BuildOptions()};
};

TEST_F(SeedingTest, KeepsItsRate) {
  group_.simulation.RunFor(seconds(10));
  EXPECT_NEAR(GetReceivedSize(), 10 * kBytesPerSecond, kBytesPerSecond * 0.5);
  ExpectRecovery(kStoreSize + kTableFileSize);
}

TEST_F(SeedingTest, ResumesAfterABrokenLink) {
  ReceivePercent(73);
  group_.simulation.GetNetwork().BreakLinks(group_.GetNode(2).GetHost());
  ExpectRecovery(kStoreSize + kInterruptionCost);
}

TEST_F(SeedingTest, ContinuesFromItsSourceAfterAHandover) {
  ReceivePercent(73);
  HandOverTo(1);
  ExpectRecovery(kStoreSize + kTableFileSize);
}

TEST_F(SeedingTest, ResumesFromAStandbyAfterItsOwnPowerLoss) {
  ReceivePercent(73);
  HandOverTo(1);
  Restart(2);
  ExpectRecovery(kStoreSize + kInterruptionCost);
}

TEST_F(SeedingTest, ResumesAfterAPowerLossOfItsSource) {
  ReceivePercent(73);
  Restart(0);
  ExpectRecovery(kStoreSize + kInterruptionCost);
}

TEST_F(SeedingTest, ResumesWithinAFile) {
  uint64_t interruption_count = 0;
  while (GetReceivedSize() < kStoreSize / 2) {
    const uint64_t target_size = GetReceivedSize() + kTableFileSize / 2;
    WriteUntil([&] { return GetReceivedSize() >= target_size; });
    group_.simulation.GetNetwork().BreakLinks(group_.GetNode(2).GetHost());
    ++interruption_count;
  }
  ExpectRecovery(kStoreSize + kTableFileSize + interruption_count * BuildOptions().max_batch_size);
}

TEST_F(SeedingTest, ChangesToThePrimaryIfItsSourceStaysDown) {
  ReceivePercent(50);
  HandOverTo(1);
  group_.GetNode(0).Kill();
  WriteUntil([&] { return group_.history.install_count == 1; });
  EXPECT_GT(GetReceivedSize(), kStoreSize * 3 / 2);
  EXPECT_TRUE(group_.Commit(5));
}

TEST_F(SeedingTest, SourceLearnsOfItsDamageAndIsRepaired) {
  group_.history.damaged_member = 0;
  ExpectRecovery(3 * kStoreSize, /*install_count=*/2);
  EXPECT_EQ(group_.history.damaged_member, std::nullopt);
}

TEST_F(SeedingTest, FetchesADamagedPartialFileAgain) {
  ReceivePercent(21);
  group_.GetNode(2).Kill();
  simulation::SimulatedDisk& disk = group_.GetNode(2).GetDisk();
  const Path path = disk.ListFiles("/data/transfers").back();
  ASSERT_TRUE(path.filename().native().starts_with("partial-"));
  disk.DamageFile(path, 0);
  CHECK_OK(group_.GetNode(2).Start());
  ExpectRecovery(kStoreSize + kInterruptionCost + kTableFileSize);
  EXPECT_EQ(group_.history.promoted_terms.size(), 1);
}

TEST_F(SeedingTest, UpdatesACheckpointThatTheLogHasPassed) {
  group_.GetNode(0).GetDisk().SetAvailableSize(0);
  ReceivePercent(50);
  for (int count = 0; count < 200; ++count) group_.Propose(/*size=*/1000);
  ExpectRecovery(kStoreSize + kInterruptionCost + kTableFileSize);
}

TEST(SeedingSourceTest, WaitsForItsSourceAsLongAsTheDownloadWouldTake) {
  constexpr MemberIndex kSource = 0;
  constexpr MemberIndex kPrimary = 1;
  for (const auto& [stored_size, timeout] :
       {std::pair<uint64_t, Duration>{1, SeedingSource::kMinTimeout},
        {60'000, seconds(60)},
        {uint64_t{1} << 40, SeedingSource::kMaxTimeout}}) {
    SeedingSource source(/*bytes_per_second=*/1000);
    EXPECT_EQ(source.ChooseSource(TimePoint(), kPrimary), kPrimary);
    source.RecordProgress(kSource, stored_size);
    EXPECT_EQ(source.ChooseSource(TimePoint(), kPrimary), kSource);
    EXPECT_EQ(source.ChooseSource(TimePoint() + timeout - milliseconds(1), kPrimary), kSource);
    EXPECT_EQ(source.ChooseSource(TimePoint() + timeout, kPrimary), kPrimary);
  }
}

}  // namespace
}  // namespace snapshard::replication
