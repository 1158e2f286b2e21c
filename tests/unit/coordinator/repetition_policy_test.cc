#include "coordinator/transaction/repetition_policy.h"

#include <gtest/gtest.h>

namespace snapshard::coordinator {
namespace {

using enum RepetitionPolicy::Action;

TEST(RepetitionPolicyTest, RepeatsOnlyWhatANewerSnapshotCanChange) {
  const Status conflict = MakeError(sql_state::kSerializationFailure, "conflict");
  const struct {
    Status outcome;
    RepetitionPolicy::RunReport report;
    RepetitionPolicy::Action expected_action;
  } kTestCases[] = {
      {{}, {}, kAccept},
      {{}, {.has_outdated_read = true}, kRepeatWithLocks},
      {MakeError(sql_state::kCheckViolation, "check"),
       {.has_outdated_read = true},
       kRepeatWithLocks},
      {MakeError(sql_state::kLockNotAvailable, "timeout"), {.has_outdated_read = true}, kAccept},
      {MakeError(sql_state::kDeadlockDetected, "deadlock"), {.has_outdated_read = true}, kAccept},
      {conflict, {}, kAccept},
      {conflict, {.has_concurrent_change = true}, kRepeatWithLocks},
  };
  for (const auto& [outcome, report, expected_action] : kTestCases) {
    EXPECT_EQ(RepetitionPolicy(/*has_earlier_locks=*/false).ChooseAction(outcome, report),
              expected_action)
        << outcome.ToString();
  }
}

TEST(RepetitionPolicyTest, ReportsARecurringDeadlockOnlyWithEarlierLocks) {
  const Status deadlock = MakeError(sql_state::kDeadlockDetected, "deadlock");
  for (const bool has_earlier_locks : {false, true}) {
    RepetitionPolicy policy(has_earlier_locks);
    for (uint32_t count = 0; count < RepetitionPolicy::kMaxConflictCount; ++count)
      EXPECT_EQ(policy.ChooseAction(deadlock, {.has_reordered_locks = true}), kRepeatWithoutLocks);
    EXPECT_EQ(policy.ChooseAction(deadlock, {.has_reordered_locks = true}),
              has_earlier_locks ? kAccept : kRepeatWithoutLocks);
  }
}

}  // namespace
}  // namespace snapshard::coordinator
