#include "coordinator/transaction/retry_plan.h"

#include <gtest/gtest.h>

#include "coordinator/transaction/attempt.h"

namespace snapshard::coordinator {
namespace {

using namespace std::chrono_literals;
using enum AbortCause;

class RetryPlanTest : public testing::Test, private TableUseHistory {
 protected:
  RetryPlanTest() { StartAttempt({}); }

  // The attempt is one-shot, and has locked rows on one group.
  void StartAttempt(const RetryPlan& plan) {
    attempt_ = Attempt(/*first_id=*/1, plan, *this);
    attempt_.scopes.Start(std::make_shared<SharedSnapshot>(), /*is_provisional=*/true);
    attempt_.scopes.MarkOneShot(/*validates_tables=*/true);
    attempt_.participants.emplace_back();
  }
  // Fails the attempt, and starts the next one.
  RetryPlan Retry(AbortCause cause, const GlobalLockUse& locks = {},
                  size_t contended_row_count = 0) {
    if (cause == kOutdatedRead) attempt_.scopes.FreezeSnapshot();
    attempt_.RecordAbortCause(cause);
    const RetryPlan plan = PlanRetry(attempt_, locks, contended_row_count, *this);
    StartAttempt(plan);
    return plan;
  }

  Attempt attempt_{/*first_id=*/1, RetryPlan(), *this};

 private:
  bool IsUnusedSince(ObjectId /*table_id*/, SnapshotVersion /*version*/) const override {
    return true;
  }
  bool IsRarelyUsed(ObjectId /*table_id*/) const override { return true; }
};

TEST_F(RetryPlanTest, FirstErrorAndStrongestCauseCount) {
  EXPECT_TRUE(attempt_.Fail(kBlockedByTableLock, {}).IsOk());
  const Status conflict = MakeError(sql_state::kSerializationFailure, "conflict");
  EXPECT_TRUE(IsConflict(attempt_.Fail(kLockInversion, conflict)));
  EXPECT_TRUE(IsConflict(attempt_.Fail(kOther, MakeError(sql_state::kQueryCanceled, "canceled"))));
  attempt_.RecordRollback(1);
  EXPECT_EQ(attempt_.GetAbortCause(), kLockInversion);
}

TEST_F(RetryPlanTest, InheritsRowsIfOnlyTheSnapshotOrTheCatalogWasOutdated) {
  EXPECT_EQ(Retry(kOther).rows, RowRetention::kNone);
  EXPECT_EQ(Retry(kOutdatedRead).rows, RowRetention::kLockedRows);
  const RetryPlan plan = Retry(kOutdatedCatalog);
  EXPECT_EQ(plan.rows, RowRetention::kLockedRows);
  EXPECT_EQ(plan.mode, AttemptMode::kKeepLocks);
  EXPECT_EQ(Retry(kOther).mode, AttemptMode::kEarlyRelease);
}

TEST_F(RetryPlanTest, ReleasesLockedRowsBeforeEveryWait) {
  attempt_.RecordAbortCause(kBlockedByTableLock);
  EXPECT_EQ(Retry(kOutdatedRead).rows, RowRetention::kNone);
  attempt_.conflict = {{.key = "row"}};
  EXPECT_EQ(Retry(kOutdatedRead).rows, RowRetention::kContendedRows);
  attempt_.loss_backoff = 60s;
  const RetryPlan plan = Retry(kOutdatedRead);
  EXPECT_EQ(plan.rows, RowRetention::kNone);
  EXPECT_EQ(plan.delay, 10s);
  EXPECT_EQ(Retry(kOther).delay, 0s);
}

TEST_F(RetryPlanTest, RandomBackoffGrowsAndNeverDelaysRetainedRows) {
  EXPECT_EQ(Retry(kOther).max_random_delay, 0ms);
  EXPECT_EQ(Retry(kOther).max_random_delay, 2ms);
  for (int index = 0; index < 1000; ++index) Retry(kOther);
  EXPECT_EQ(Retry(kOther).max_random_delay, 100ms);
  EXPECT_EQ(Retry(kOutdatedRead).max_random_delay, 0ms);
  attempt_.conflict = {{.key = "row"}};
  EXPECT_EQ(Retry(kOther).max_random_delay, 0ms);
}

TEST_F(RetryPlanTest, RejectedCommitQueuesForSeveralContendedRows) {
  EXPECT_EQ(Retry(kRejectedCommit, {}, /*contended_row_count=*/1).rows, RowRetention::kNone);
  EXPECT_EQ(Retry(kRejectedCommit, {}, /*contended_row_count=*/2).rows,
            RowRetention::kContendedRows);
}

TEST_F(RetryPlanTest, RetainsTheGlobalLocksThatPrecedeAContendedRow) {
  const auto retry_after_conflict = [&](const GlobalLockUse& locks) {
    attempt_.conflict = {{.key = "row"}};
    return Retry(kOther, locks).global_locks;
  };
  EXPECT_EQ(retry_after_conflict({.advisory_lock_count = 1, .early_lock_count = 1}),
            GlobalLockRetention::kAdvisoryLocksBeforeRows);
  EXPECT_EQ(retry_after_conflict({.advisory_lock_count = 1, .late_lock_count = 1}),
            GlobalLockRetention::kNone);
  const GlobalLockUse table_lock{.table_lock_count = 1, .early_lock_count = 1};
  EXPECT_EQ(retry_after_conflict(table_lock), GlobalLockRetention::kNone);
  EXPECT_EQ(retry_after_conflict(table_lock), GlobalLockRetention::kLocksBeforeRows);
}

TEST_F(RetryPlanTest, RetainsALateLockOnlyWithItsRowsAndATimeout) {
  const GlobalLockUse locks{
      .advisory_lock_count = 1, .late_lock_count = 1, .time_to_last_request = 10ms};
  EXPECT_EQ(Retry(kMissedLockHolder, locks).global_locks, GlobalLockRetention::kNone);
  const RetryPlan plan = Retry(kMissedLockHolder, locks);
  EXPECT_EQ(plan.global_locks, GlobalLockRetention::kAdvisoryLocks);
  EXPECT_EQ(plan.rows, RowRetention::kLockedRows);
  EXPECT_EQ(plan.global_lock_timeout, 70ms);
  EXPECT_EQ(Retry(kGlobalDeadlock, {.session_lock_count = 1}).global_locks,
            GlobalLockRetention::kNone);
}

}  // namespace
}  // namespace snapshard::coordinator
