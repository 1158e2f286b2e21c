#include "coordinator/transaction/primary_losses.h"

#include <gtest/gtest.h>

namespace snapshard::coordinator {
namespace {

using namespace std::chrono_literals;

constexpr CommandId kCommandId = 1;
constexpr GroupId kGroup = 0;
constexpr Duration kFailoverTime = 300ms;

Duration GetResendDelay(const PrimaryLosses& losses) {
  return losses.GetBackoff(kCommandId, kGroup).value_or(kFailoverTime);
}

TEST(PrimaryLossesTest, CommandThatCrashesEveryPrimaryFailsAtTheSixthLoss) {
  for (const Duration run_time : {0s, 1s, 29s, 40s, 1800s}) {
    PrimaryLosses losses;
    for (Term term = 1; term <= 6; ++term) {
      const Duration jitter = term % 2 == 0 ? run_time / 10 : Duration();
      losses.RecordLoss(kCommandId, {.group = kGroup, .term = term}, run_time + jitter,
                        GetResendDelay(losses));
      EXPECT_EQ(losses.IsCausedByCommand(kCommandId, kGroup), term == 6) << run_time / 1s << " s";
    }
  }
}

TEST(PrimaryLossesTest, CommandSurvivesPeriodicCrashes) {
  for (Duration period = 1s; period <= 1h; period += period / 20) {
    PrimaryLosses losses;
    Duration stable_time = 24h;
    for (Term term = 1; term <= 1000; ++term) {
      losses.RecordLoss(kCommandId, {.group = kGroup, .term = term}, period - stable_time % period,
                        stable_time);
      ASSERT_FALSE(losses.IsCausedByCommand(kCommandId, kGroup)) << period / 1ms << " ms";
      stable_time = GetResendDelay(losses) % period;
    }
  }
}

TEST(PrimaryLossesTest, ProgressResetsTheCount) {
  PrimaryLosses losses;
  for (Term term = 1; term <= 100; ++term) {
    losses.RecordLoss(kCommandId, {.group = kGroup, .term = term}, 1s, 1h);
    ASSERT_FALSE(losses.IsCausedByCommand(kCommandId, kGroup));
    if (term % 5 == 0) losses.RecordProgress(kCommandId, kGroup);
  }
}

}  // namespace
}  // namespace snapshard::coordinator
