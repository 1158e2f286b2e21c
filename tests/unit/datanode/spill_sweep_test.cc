// The removal of the rows that a bulk insert has spilled and rolled back.

#include <gtest/gtest.h>

#include "common/cluster_version.h"
#include "datanode/group_state.h"
#include "simulation/environment/simulation.h"
#include "simulation/memory_store/memory_store.h"
#include "storage/key_range.h"

namespace snapshard::datanode {
namespace {

constexpr int kStoredRowCount = 20'000;
constexpr int kSpillCount = 5;
constexpr int kSpillRowCount = 20;
constexpr int kLoadRowCount = kSpillCount * kSpillRowCount;
// The rows of the load, its lists, and the progress record of each start.
constexpr uint64_t kMaxReadCount = kLoadRowCount + 4 * kSpillCount;

class SpillSweepTest : public testing::Test {
 protected:
  void SetUp() override {
    if (GetActiveClusterVersion() < 6) GTEST_SKIP() << "key lists need cluster version 6";
    CHECK_OK(node_.Start());
    std::string rows;
    for (int index = 0; index < kStoredRowCount; ++index)
      Encoder(rows).Write(RowWrite{BuildKey(2 * index), "stored"});
    Append(SpillRecord{.transaction_id = 1, .rows = rows});
    Append(DecisionRecord{1, /*is_committed=*/true, 1});
    FlushAndRestart();
  }

  static std::string BuildKey(int number) {
    return fmt::format("{}{:06}", GetStorageRange(7).begin, number);
  }

  // Each spill has keys from all over the stored range.
  void AppendLoad(TransactionId transaction_id) {
    for (CommandId command_id = 1; command_id <= kSpillCount; ++command_id) {
      std::string rows;
      for (int index = 0; index < kSpillRowCount; ++index) {
        const int number = 2 * (index * kStoredRowCount / kSpillRowCount + command_id) + 1;
        Encoder(rows).Write(RowWrite{BuildKey(number), "loaded"});
      }
      Append(SpillRecord{.transaction_id = transaction_id, .command_id = command_id, .rows = rows});
    }
  }

  void Append(const LogRecord& record) {
    entries_.push_back(Encode(record));
    GetState().Apply(entries_.size(), entries_.back());
  }

  void FinishJobs() { simulation_.RunFor(std::chrono::seconds(1)); }

  void FlushAndRestart() {
    FinishJobs();
    GetState().RequestFlush();
    FinishJobs();
    Restart();
  }

  void Restart() {
    node_.LosePower();
    CHECK_OK(node_.Start());
    for (LogIndex index = GetState().GetDurableIndex(); index < entries_.size(); ++index)
      GetState().Apply(index + 1, entries_[index]);
  }

  void ExpectSweepLeavesRows(int loaded_row_count, uint64_t max_read_count = kMaxReadCount) {
    FinishJobs();
    EXPECT_LE(GetReadEntryCount(*store_), max_read_count);
    EXPECT_EQ(store_->EstimateKeyCount(Keyspace::kRows), kStoredRowCount + loaded_row_count);
    EXPECT_EQ(store_->EstimateKeyCount(Keyspace::kMetadata), 1);
    EXPECT_FALSE(GetState().GetBulkLoads().FindSweep());
  }

  GroupState& GetState() { return *node_.Get<GroupState>(); }

  simulation::Simulation simulation_{{}};
  KeyValueStore* store_ = nullptr;
  simulation::SimulatedNode& node_ =
      simulation_.AddNode({NodeRole::kData}, [this](NodeEnvironment& environment) {
        KeyValueStoreFactory factory = [&](const Path& directory) {
          auto store = CreateMemoryStoreFactory(environment.file_system)(directory);
          store_ = store->get();
          return store;
        };
        return GroupState::Open(environment, factory);
      });
  std::vector<std::string> entries_;
};

TEST_F(SpillSweepTest, RollbackReadsOnlyItsOwnRows) {
  AppendLoad(2);
  Append(DecisionRecord{2});
  ExpectSweepLeavesRows(0);
}

TEST_F(SpillSweepTest, RollbackAfterARestartReadsOnlyItsOwnRows) {
  AppendLoad(2);
  FlushAndRestart();
  ASSERT_EQ(GetState().GetDurableIndex(), entries_.size());
  Append(DecisionRecord{2});
  ExpectSweepLeavesRows(0);
}

TEST_F(SpillSweepTest, SweepResumesAfterAPowerLoss) {
  AppendLoad(2);
  FinishJobs();
  Append(DecisionRecord{2});
  GetState().RequestFlush();
  ASSERT_TRUE(simulation_.RunUntil([&] { return GetState().GetDurableIndex() == entries_.size(); },
                                   std::chrono::seconds(1)));
  Restart();
  const uint64_t row_count = store_->EstimateKeyCount(Keyspace::kRows);
  ASSERT_TRUE(row_count > kStoredRowCount && row_count < kStoredRowCount + kLoadRowCount);
  Append(CommitVersionRecord{1});
  ExpectSweepLeavesRows(0);
}

TEST_F(SpillSweepTest, CommitReadsNoRowAndRemovesTheLists) {
  AppendLoad(2);
  Append(DecisionRecord{2, /*is_committed=*/true, 2});
  ExpectSweepLeavesRows(kLoadRowCount, /*max_read_count=*/kSpillCount + 1);
}

TEST_F(SpillSweepTest, SavepointCostsOnlyTheRowsOfItsCommands) {
  AppendLoad(2);
  Append(SpillRollbackRecord{2, /*first_command_id=*/2, /*last_command_id=*/2});
  Append(DecisionRecord{2, /*is_committed=*/true, 2});
  ExpectSweepLeavesRows(kLoadRowCount - kSpillRowCount,
                        /*max_read_count=*/kSpillRowCount + kSpillCount + 1);
}

TEST_F(SpillSweepTest, KeepsTheRowsOfARetryWithTheSameKeys) {
  AppendLoad(2);
  Append(DecisionRecord{2});
  AppendLoad(3);
  FinishJobs();
  Append(DecisionRecord{3, /*is_committed=*/true, 2});
  ExpectSweepLeavesRows(kLoadRowCount);
}

}  // namespace
}  // namespace snapshard::datanode
