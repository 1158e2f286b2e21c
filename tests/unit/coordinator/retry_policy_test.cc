#include "coordinator/transaction/retry_policy.h"

#include <gtest/gtest.h>

namespace snapshard::coordinator {
namespace {

using namespace std::chrono_literals;

TEST(RetryPolicyTest, RetriesOnlyConflictsOfAnUnexposedId) {
  RetryPolicy policy;
  EXPECT_TRUE(policy.CanRetry(MakeError(sql_state::kSerializationFailure, "conflict")));
  EXPECT_TRUE(policy.CanRetry(MakeError(sql_state::kDeadlockDetected, "deadlock")));
  EXPECT_FALSE(policy.CanRetry(MakeError(sql_state::kTransactionResolutionUnknown, "timeout")));
  policy.ExposeId();
  EXPECT_FALSE(policy.CanRetry(MakeError(sql_state::kSerializationFailure, "conflict")));
}

TEST(RetryPolicyTest, ReservesLockedRowsIfOnlyTheSnapshotOrTheCatalogWasOutdated) {
  RetryPolicy policy;
  EXPECT_FALSE(policy.ShouldReserveLockedRows({}));
  EXPECT_TRUE(policy.ShouldReserveLockedRows({.has_outdated_read = true}));
  EXPECT_TRUE(policy.ShouldReserveLockedRows({.needs_reserved_rows = true}));
  policy.RecordOutdatedCatalog();
  EXPECT_TRUE(policy.ShouldReserveLockedRows({}));
  EXPECT_TRUE(policy.ShouldKeepLocks());
  policy.StartAttempt();
  EXPECT_FALSE(policy.ShouldReserveLockedRows({}));
  EXPECT_FALSE(policy.ShouldKeepLocks());
}

TEST(RetryPolicyTest, ReleasesLockedRowsBeforeEveryWait) {
  RetryPolicy policy;
  EXPECT_FALSE(policy.ShouldReserveLockedRows(
      {.has_outdated_read = true, .was_aborted_by_global_lock = true}));
  policy.RecordContendedRow({.key = "row"});
  EXPECT_FALSE(policy.ShouldReserveLockedRows({.has_outdated_read = true}));
  policy.StartAttempt();
  policy.RecordPrimaryLoss(1s);
  EXPECT_FALSE(policy.ShouldReserveLockedRows({.has_outdated_read = true}));
}

TEST(RetryPolicyTest, LossBackoffIsTheBoundedMaximumOfOneAttempt) {
  RetryPolicy policy;
  policy.RecordPrimaryLoss(2s);
  policy.RecordPrimaryLoss(std::nullopt);
  EXPECT_EQ(policy.GetLossBackoff(), 2s);
  policy.RecordPrimaryLoss(60s);
  EXPECT_EQ(policy.GetLossBackoff(), 10s);
  policy.StartAttempt();
  EXPECT_EQ(policy.GetLossBackoff(), std::nullopt);
}

TEST(RetryPolicyTest, RandomBackoffGrowsAndNeverDelaysAReservation) {
  RetryPolicy policy;
  EXPECT_EQ(policy.GetMaxRandomBackoff(/*has_reservations=*/false), 0ms);
  policy.RecordRetry();
  EXPECT_EQ(policy.GetMaxRandomBackoff(/*has_reservations=*/false), 2ms);
  for (int index = 0; index < 1000; ++index) policy.RecordRetry();
  EXPECT_EQ(policy.GetMaxRandomBackoff(/*has_reservations=*/false), 100ms);
  EXPECT_EQ(policy.GetMaxRandomBackoff(/*has_reservations=*/true), 0ms);
  policy.RecordContendedRow({.key = "row"});
  EXPECT_EQ(policy.GetMaxRandomBackoff(/*has_reservations=*/false), 0ms);
}

}  // namespace
}  // namespace snapshard::coordinator
