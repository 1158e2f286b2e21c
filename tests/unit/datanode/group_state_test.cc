// The replicated state machine, driven by explicit log entries.

#include "datanode/group_state.h"

#include <gtest/gtest.h>

#include "simulation/environment/simulation.h"
#include "simulation/memory_store/memory_store.h"

namespace snapshard::datanode {
namespace {

class GroupStateTest : public testing::Test {
 protected:
  GroupStateTest() { CHECK_OK(node_.Start()); }

  GroupState& GetState() { return *node_.Get<GroupState>(); }
  void HangFlushes(Duration duration) { node_.GetDisk().HangFlushes(duration); }

  static std::string EncodePrepare(TransactionId transaction_id, std::string_view key) {
    const std::string writes = Encode(RowWrite{key, std::to_string(transaction_id)});
    return Encode(LogRecord(PrepareRecord{.transaction_id = transaction_id, .writes = writes}));
  }
  static std::string EncodeCommit(TransactionId transaction_id, SnapshotVersion version) {
    return Encode(LogRecord(DecisionRecord{transaction_id, true, version}));
  }
  static std::string EncodeCleanup(Retention retention) {
    return Encode(LogRecord(CleanupRecord{std::move(retention)}));
  }

  void Append(std::string payload) {
    entries_.push_back(std::move(payload));
    ApplyEntry(entries_.size());
  }

  void FlushAndReplay() {
    GetState().RequestFlush();
    simulation_.RunFor(std::chrono::seconds(1));
    node_.LosePower();
    CHECK_OK(node_.Start());
    for (LogIndex index = GetState().GetDurableIndex() + 1; index <= entries_.size(); ++index) {
      ApplyEntry(index);
    }
  }

  TransactionId GetStoredWriter(std::string_view key) {
    std::string buffer;
    return GetState().GetRowStore().ReadNewest(key, ReadMode::kBlocking, buffer)->writer_id;
  }

 private:
  void ApplyEntry(LogIndex index) {
    GetState().Apply(index, entries_[index - 1]);
    simulation_.RunFor(std::chrono::seconds(1));
  }

  simulation::Simulation simulation_{{}};
  simulation::SimulatedNode& node_ =
      simulation_.AddNode({NodeRole::kData}, [](NodeEnvironment& environment) {
        KeyValueStoreFactory factory = CreateMemoryStoreFactory(environment.file_system);
        return GroupState::Open(environment, factory);
      });
  std::vector<std::string> entries_;
};

TEST_F(GroupStateTest, DurableIndexStopsBeforeTheOldestUnstoredPrepare) {
  Append(EncodePrepare(1, "a") + EncodeCommit(1, 1));
  Append(EncodePrepare(2, "b"));
  Append(EncodePrepare(3, "c") + EncodeCommit(3, 2));
  Append(EncodeCleanup({.horizon = 2}));
  FlushAndReplay();
  EXPECT_EQ(GetState().GetDurableIndex(), 1);
  Append(EncodeCommit(2, 3));
  FlushAndReplay();
  EXPECT_EQ(GetState().GetDurableIndex(), 1);
  Append(EncodeCleanup({.horizon = 3}));
  FlushAndReplay();
  EXPECT_EQ(GetState().GetDurableIndex(), 6);
  EXPECT_EQ(GetStoredWriter("b"), 2);
}

TEST_F(GroupStateTest, WriteIndexExcludesLaterPreparesOfOtherTransactions) {
  Append(EncodePrepare(1, "a"));
  Append(EncodePrepare(2, "b"));
  EXPECT_EQ(GetState().GetWriteIndex(1), 1);
  Append(EncodePrepare(1, "c"));
  EXPECT_EQ(GetState().GetWriteIndex(1), 3);
}

TEST_F(GroupStateTest, CommitOfOnlySpilledRowsRaisesTheCommittedWriteIndex) {
  const std::string rows = Encode(RowWrite{"a", "value"});
  Append(Encode(LogRecord(SpillRecord{.transaction_id = 1, .rows = rows})));
  Append(EncodeCommit(1, 1));
  EXPECT_EQ(GetState().GetCommittedWriteIndex(), 1);
}

TEST_F(GroupStateTest, PrepareThatOutlivesAFlushMovesToTheStore) {
  Append(EncodePrepare(1, "a") + EncodePrepare(2, "b") + EncodePrepare(3, "c"));
  GetState().RequestFlush();
  Append("");
  FlushAndReplay();
  EXPECT_EQ(GetState().GetDurableIndex(), 2);
  EXPECT_EQ(GetState().GetPreparedTransactions().size(), 3);

  // Transaction 2 gets a second part, and transaction 3 withdraws its prepare for another one.
  Append(EncodePrepare(2, "d") + Encode(LogRecord(DecisionRecord{3})) + EncodePrepare(3, "e"));
  Append(EncodeCommit(1, 1) + EncodeCommit(2, 1) + EncodeCommit(3, 1));
  FlushAndReplay();
  EXPECT_EQ(GetState().GetDurableIndex(), 2);
  Append(EncodeCleanup({.horizon = 1}));
  FlushAndReplay();
  EXPECT_EQ(GetState().GetDurableIndex(), 5);
  EXPECT_TRUE(GetState().GetPreparedTransactions().empty());
  for (const auto& [key, writer_id] : {std::pair{"a", 1}, {"b", 2}, {"c", 0}, {"d", 2}, {"e", 3}})
    EXPECT_EQ(GetStoredWriter(key), writer_id) << key;
}

TEST_F(GroupStateTest, PartsOfAPrepareMoveToTheStoreWithDifferentFlushes) {
  Append(EncodePrepare(1, "a") + EncodePrepare(1, "b"));
  Append(EncodePrepare(2, "other") + EncodeCommit(2, 1));  // Holds the durable index back.
  const std::string locks = Encode(LoggedLock{"locked"});
  Append(EncodePrepare(1, "c") +
         Encode(LogRecord(PrepareRecord{.transaction_id = 1, .locks = locks})));
  GetState().RequestFlush();
  FlushAndReplay();
  EXPECT_EQ(GetState().GetDurableIndex(), 1);
  Append(EncodeCleanup({.horizon = 1}));
  GetState().RequestFlush();
  FlushAndReplay();
  EXPECT_EQ(GetState().GetDurableIndex(), 4);
  const LoggedTransaction& transaction = *GetState().GetPreparedTransactions().at(1);
  EXPECT_EQ(transaction.locks, locks);
  EXPECT_EQ(std::ranges::distance(transaction.write_set.segments), 3);

  Append(EncodeCommit(1, 2) + EncodeCleanup({.horizon = 2}));
  FlushAndReplay();
  EXPECT_TRUE(GetState().GetPreparedTransactions().empty());
  for (const char* key : {"a", "b", "c"}) EXPECT_EQ(GetStoredWriter(key), 1) << key;
}

TEST_F(GroupStateTest, OneFlushStoresAtMost32MiBOfPrepares) {
  const std::string locks(size_t{16} << 20, 'x');
  for (const TransactionId id : {1, 2, 1})
    Append(Encode(LogRecord(PrepareRecord{.transaction_id = id, .locks = locks})));
  for (const LogIndex expected_index : {2, 3}) {
    GetState().RequestFlush();
    FlushAndReplay();
    EXPECT_EQ(GetState().GetDurableIndex(), expected_index);
    EXPECT_EQ(GetState().GetPreparedTransactions().at(1)->locks.size(), 2 * locks.size());
  }
}

TEST_F(GroupStateTest, ReplayIncludesTheUnstoredCommitOfAStoredPrepare) {
  Append(EncodePrepare(1, "a"));
  GetState().RequestFlush();
  FlushAndReplay();
  Append(EncodeCommit(1, 1));
  FlushAndReplay();
  EXPECT_EQ(GetState().GetDurableIndex(), 1);
  EXPECT_EQ(GetState().GetCommittedTransactions().size(), 1);
}

TEST_F(GroupStateTest, ReplayDoesNotRepeatAStoredCommit) {
  Append(EncodePrepare(1, "other"));  // Holds the durable index back.
  Append(EncodePrepare(2, "a") + EncodeCommit(2, 1));
  Append(EncodePrepare(3, "a") + EncodeCommit(3, 3));
  Append(EncodeCleanup({.horizon = 3, .pinned_snapshots = {{.version = 0, .xmax = 4}}}));
  FlushAndReplay();
  std::string buffer;
  // A repeated write-back would record 2 as the successor of 3, and so keep 3 as superseded.
  const auto history = GetState().GetRowStore().ReadHistory("a", ReadMode::kBlocking, buffer);
  EXPECT_EQ(RowStore::FindVisibleValue(*history, {Snapshot(0, 4, {1, 2}), ~BucketSet()}),
            std::nullopt);
  EXPECT_EQ(GetStoredWriter("a"), 3);
}

TEST_F(GroupStateTest, ReplayKeepsACommitThatSharesAnEntryWithAnOlderOne) {
  Append(EncodePrepare(1, "a") + EncodePrepare(2, "b"));
  Append(EncodeCommit(1, 1) + EncodeCommit(2, 5));
  Append(EncodeCleanup({.horizon = 3}));
  FlushAndReplay();
  Append(EncodeCleanup({.horizon = 5}));
  EXPECT_EQ(GetStoredWriter("a"), 1);
  EXPECT_EQ(GetStoredWriter("b"), 2);
}

TEST_F(GroupStateTest, OlderCleanupRecordChangesNothing) {
  const Retention retention{.horizon = 5, .pinned_snapshots = {{.version = 3, .xmax = 2}}};
  Append(EncodePrepare(1, "a"));
  Append(EncodeCleanup({.horizon = 2}));
  Append(EncodeCleanup(retention));
  FlushAndReplay();
  Append(EncodeCleanup({.horizon = 1}));
  EXPECT_EQ(GetState().GetRetention(), retention);
}

TEST_F(GroupStateTest, ReportsABacklogOnlyBehindARunningJob) {
  Append(EncodePrepare(1, "a") + EncodeCommit(1, 1));
  EXPECT_EQ(GetState().GetBacklogSize(), 0);
  HangFlushes(std::chrono::milliseconds(1500));
  GetState().RequestFlush();
  Append(EncodeCleanup({.horizon = 1}));
  EXPECT_GT(GetState().GetBacklogSize(), 0);
  Append("");
  EXPECT_EQ(GetState().GetBacklogSize(), 0);
}

TEST_F(GroupStateTest, CountsQueuedSpillsInTheBacklog) {
  const std::string rows = Encode(RowWrite{"a", "value"});
  HangFlushes(std::chrono::milliseconds(1500));
  GetState().RequestFlush();
  Append(Encode(LogRecord(SpillRecord{.transaction_id = 1, .rows = rows})));
  constexpr size_t kKeyRangeSize = 3;  // The load covers "a" up to "a\0".
  EXPECT_EQ(GetState().GetBacklogSize(), rows.size() + kKeyRangeSize);
  Append("");
  EXPECT_EQ(GetState().GetBacklogSize(), 0);
}

}  // namespace
}  // namespace snapshard::datanode
