#include "coordinator/transaction/statement_scope.h"

#include <gtest/gtest.h>

namespace snapshard::coordinator {
namespace {

using enum Verdict;

class StatementScopeTest : public testing::Test, private TableUseHistory {
 protected:
  static StatementScope MakeScope(Status outcome, ReadSet reads) {
    auto snapshot = std::make_shared<SharedSnapshot>();
    snapshot->catalog = std::make_shared<CatalogImage>();
    snapshot->bucket_map = std::make_shared<BucketMap>();
    return {.kind = StatementScope::Kind::kStatement,
            .snapshot = std::move(snapshot),
            .reads = std::move(reads),
            .outcome = std::move(outcome)};
  }
  Verdict Validate(const StatementScope& scope, bool follows_reads = false) const {
    return ValidateReads(scope, {latest_catalog_, 0, *this}, follows_reads);
  }

  CatalogImage latest_catalog_;

 private:
  bool IsUnusedSince(ObjectId table_id, SnapshotVersion /*version*/) const override {
    return table_id == 1;
  }
  bool IsRarelyUsed(ObjectId /*table_id*/) const override { return false; }
};

TEST_F(StatementScopeTest, RestartsOnlyWhatANewerSnapshotCanChange) {
  const Status conflict = MakeError(sql_state::kSerializationFailure, "conflict");
  const Status violation = MakeError(sql_state::kCheckViolation, "check");
  const ReadSet outdated{.unlocked_version = 0, .has_newer_version = true};
  const struct {
    Status outcome;
    ReadSet reads;
    Verdict expected_verdict;
  } kTestCases[] = {
      {{}, {}, kAccept},
      {{}, outdated, kRestartStatement},
      {violation, outdated, kRestartStatement},
      {violation, {.has_newer_version = true}, kConfirm},
      {MakeError(sql_state::kLockNotAvailable, "timeout"), outdated, kAccept},
      {MakeError(sql_state::kDeadlockDetected, "deadlock"), outdated, kAccept},
      {conflict, {}, kAccept},
      {conflict, {.has_conflict = true}, kRestartStatement},
      {{}, {.unlocked_version = 0, .first_waiting_command_id = 1}, kRestartStatement},
  };
  for (const auto& [outcome, reads, expected_verdict] : kTestCases)
    EXPECT_EQ(Validate(MakeScope(outcome, reads)), expected_verdict) << outcome.ToString();
}

TEST_F(StatementScopeTest, ReportsARecurringDeadlockOnlyWithEarlierLocks) {
  for (const bool has_earlier_locks : {false, true}) {
    StatementScope scope = MakeScope(MakeError(sql_state::kDeadlockDetected, "deadlock"),
                                     {.lost_lock = AwaitedLock()});
    scope.history.has_earlier_locks = has_earlier_locks;
    for (uint32_t count = 0; count < StatementHistory::kMaxConflictCount; ++count) {
      EXPECT_EQ(Validate(scope), kRestartStatementWithoutLocks);
      scope.history = RecordRestart(scope);
    }
    EXPECT_EQ(Validate(scope), has_earlier_locks ? kAccept : kRestartStatementWithoutLocks);
  }
}

TEST_F(StatementScopeTest, UnlimitedDeadlocksDoNotCountAsConflicts) {
  StatementScope victim =
      MakeScope(MakeError(sql_state::kDeadlockDetected, "deadlock"), {.lost_lock = AwaitedLock()});
  for (uint32_t count = 0; count < StatementHistory::kMaxConflictCount; ++count)
    victim.history = RecordRestart(victim);
  StatementScope scope =
      MakeScope(MakeError(sql_state::kSerializationFailure, "conflict"), {.has_conflict = true});
  scope.history = victim.history;
  EXPECT_EQ(Validate(scope), kRestartStatement);
}

TEST_F(StatementScopeTest, OnlyACachedSnapshotLosesItsLocksToDdl) {
  latest_catalog_.version = 1;
  StatementScope scope = MakeScope({}, {.has_newer_version = true, .has_read_catalog = true});
  EXPECT_EQ(Validate(scope), kConfirm);
  EXPECT_EQ(Validate(scope, /*follows_reads=*/true), kRestartStatement);
  scope.cached_snapshot = scope.snapshot;
  EXPECT_EQ(Validate(scope, /*follows_reads=*/true), kRestartStatementWithoutLocks);
}

TEST_F(StatementScopeTest, RoutineWriteWithoutARowNeedsAnUnusedTable) {
  EXPECT_EQ(Validate(MakeScope({}, {.unlocked_table_ids = {1}}), /*follows_reads=*/true), kAccept);
  const StatementScope scope = MakeScope({}, {.unlocked_table_ids = {2}});
  EXPECT_EQ(Validate(scope), kConfirm);
  EXPECT_EQ(Validate(scope, /*follows_reads=*/true), kRestartStatement);
  EXPECT_FALSE(RecordRestart(scope).accepts_routine_writes);
}

}  // namespace
}  // namespace snapshard::coordinator
