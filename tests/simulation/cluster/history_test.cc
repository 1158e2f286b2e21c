#include "simulation/cluster/history.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace snapshard::simulation {
namespace {

constexpr RowKey kKey{0, 1};

// Transactions 1 and 2 write one row in turn, and transaction 3 reads it afterwards.
History CreateValidHistory() {
  History history;
  for (TransactionId id = 1; id <= 3; ++id) {
    AttemptRecord& attempt = history.attempts.emplace_back(AttemptRecord{
        .id = id,
        .snapshot = Snapshot(id, id + 1, {id}),
        .begin_call = history.AddEvent(),
        .begin_return = history.AddEvent(),
        .reads = {{kKey, id == 1 ? std::nullopt : std::optional(Row{.writer_id = id - 1})}}});
    if (id == 3) break;
    attempt.effects.writes[kKey] = Row{.writer_id = id};
    attempt.is_commit_requested = true;
    attempt.commit_return = history.AddEvent();
    attempt.reported_outcomes = {TransactionOutcome::kCommitted};
  }
  return history;
}

// Adds transaction 4, which began before transaction 2 committed, and committed after it.
AttemptRecord& AddConcurrentCommit(History& history) {
  history.attempts[1].snapshot = Snapshot(2, 5, {2, 3, 4});
  history.attempts[2].snapshot = Snapshot(3, 5, {3, 4});
  return history.attempts.emplace_back(
      AttemptRecord{.id = 4,
                    .snapshot = history.attempts[1].snapshot,
                    .begin_call = history.attempts[1].begin_call,
                    .begin_return = history.attempts[1].begin_return,
                    .is_commit_requested = true,
                    .reported_outcomes = {TransactionOutcome::kCommitted}});
}

TEST(HistoryTest, AcceptsAValidHistory) {
  History history = CreateValidHistory();
  EXPECT_THAT(CheckHistory(history), testing::IsEmpty());
  AddConcurrentCommit(history).effects.writes[{0, 2}] = Row();
  EXPECT_THAT(CheckHistory(history), testing::IsEmpty());
}

TEST(HistoryTest, WholeTransactionMustReadTheWriteBeforeItsCommit) {
  History history = CreateValidHistory();
  AttemptRecord& attempt = AddConcurrentCommit(history);
  attempt.is_whole = true;
  attempt.effects.writes[kKey] = Row{.writer_id = attempt.id};
  attempt.reads = {{kKey, Row{.writer_id = 2}}};
  EXPECT_THAT(CheckHistory(history), testing::IsEmpty());
  attempt.reads = {{kKey, Row{.writer_id = 1}}};
  EXPECT_THAT(CheckHistory(history), testing::ElementsAre(testing::StartsWith("P2")));
}

TEST(HistoryTest, RejectsEachViolation) {
  const struct {
    std::string_view expected_violation;
    void (*corrupt)(History&);
  } kTestCases[] = {
      {"P1: the snapshot of transaction 3 misses",
       [](History& history) { history.attempts[2].snapshot = Snapshot(3, 4, {2, 3}); }},
      {"P2: transaction 3 read balance 0 of transaction 1",
       [](History& history) { history.attempts[2].reads[0].second = Row{.writer_id = 1}; }},
      {"P2: transaction 3 read balance 0 of transaction 2",
       [](History& history) {
         history.attempts[1].reported_outcomes = {TransactionOutcome::kAborted};
       }},
      {"P2: transaction 2 committed without a request",
       [](History& history) { history.attempts[1].is_commit_requested = false; }},
      {"both wrote row 0/1",
       [](History& history) { AddConcurrentCommit(history).effects.writes[kKey] = Row(); }},
      {"during a lock of transaction 4",
       [](History& history) { AddConcurrentCommit(history).effects.locked_keys = {kKey}; }},
      {"the reads of transaction 4 miss 2",
       [](History& history) {
         AttemptRecord& attempt = AddConcurrentCommit(history);
         attempt.has_unlocked_read = true;
         attempt.effects.exclusively_locked_keys = {{0, 2}};
         attempt.effects.locked_keys = history.attempts[1].effects.locked_keys = {{0, 2}};
       }},
      {"during a backfill of transaction 4",
       [](History& history) { AddConcurrentCommit(history).has_scanned_table = true; }},
      {"during a table write of transaction 4",
       [](History& history) {
         AddConcurrentCommit(history).effects.writes[{0, 2}] = Row();
         history.attempts[1].effects.writes[kDefinitionKey] = Row();
       }},
      {"P4: ID 2 was issued twice", [](History& history) { history.attempts[2].id = 2; }},
      {"P4: counter value 7", [](History& history) { history.counter_values = {7, 8, 7}; }},
      {"P4: snapshots 2 and 3 contradict",
       [](History& history) { history.attempts[2].snapshot = Snapshot(3, 4, {1, 3}); }},
      {"P4: transaction 3 has an older snapshot",
       [](History& history) { history.attempts[2].snapshot = history.attempts[0].snapshot; }},
      {"P5: transaction 2 has two outcomes",
       [](History& history) {
         history.attempts[1].reported_outcomes.insert(TransactionOutcome::kAborted);
       }},
      {"P5: the outcome of transaction 2 did not settle",
       [](History& history) { history.attempts[1].reported_outcomes.clear(); }},
  };
  for (const auto& test_case : kTestCases) {
    History history = CreateValidHistory();
    test_case.corrupt(history);
    EXPECT_THAT(CheckHistory(history),
                testing::Contains(testing::HasSubstr(std::string(test_case.expected_violation))));
  }
}

}  // namespace
}  // namespace snapshard::simulation
