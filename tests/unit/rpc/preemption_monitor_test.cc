#include "net/preemption_monitor.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <thread>

namespace snapshard {
namespace {

using namespace std::chrono_literals;

// Over 300 ms of consecutive turns.
int CountMigrations(Duration turn_duration, Duration preemption_interval) {
  const TimePoint start_time{1h};
  TimePoint now = start_time;
  PreemptionMonitor monitor([&] { return (now - start_time) / preemption_interval; });
  int migration_count = 0;
  while (now < start_time + 300ms) {
    now += turn_duration;
    migration_count += monitor.ShouldMigrate(now - turn_duration, now) ? 1 : 0;
  }
  return migration_count;
}

TEST(PreemptionMonitorTest, MigratesOnlyAfterLongTurnsWithFrequentPreemptions) {
  EXPECT_EQ(CountMigrations(5ms, 600us), 300ms / PreemptionMonitor::kMinMigrationInterval);
  EXPECT_EQ(CountMigrations(1ms, 100us), 0);
  EXPECT_EQ(CountMigrations(50ms, 3ms), 0);
}

cpu_set_t GetAffinity() {
  cpu_set_t cpus = {};
  EXPECT_EQ(sched_getaffinity(0, sizeof(cpus), &cpus), 0);
  return cpus;
}

void ExpectMigrationToKeepAffinity() {
  const cpu_set_t expected_cpus = GetAffinity();
  MigrateThread();
  const cpu_set_t actual_cpus = GetAffinity();
  EXPECT_TRUE(CPU_EQUAL(&actual_cpus, &expected_cpus));
}

TEST(PreemptionMonitorTest, MigrationKeepsTheAffinityMask) {
  std::thread([] {
    ExpectMigrationToKeepAffinity();
    cpu_set_t one_cpu = {};
    CPU_SET(sched_getcpu(), &one_cpu);
    ASSERT_EQ(sched_setaffinity(0, sizeof(one_cpu), &one_cpu), 0);
    ExpectMigrationToKeepAffinity();
  }).join();
}

TEST(PreemptionMonitorTest, MigrationChangesTheCpu) {
  const cpu_set_t cpus = GetAffinity();
  if (CPU_COUNT(&cpus) == 1) GTEST_SKIP() << "the affinity mask has one CPU";
  int change_count = 0;
  for (int count = 0; count < 20; ++count) {
    const int previous_cpu = sched_getcpu();
    MigrateThread();
    change_count += sched_getcpu() != previous_cpu ? 1 : 0;
  }
  EXPECT_GT(change_count, 10);  // The kernel may move the thread too.
}

}  // namespace
}  // namespace snapshard
