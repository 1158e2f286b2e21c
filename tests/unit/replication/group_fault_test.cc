#include <gtest/gtest.h>

#include "simulation/environment/fault_injector.h"
#include "simulation/environment/seeds.h"
#include "unit/replication/test_group.h"

namespace snapshard::replication {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

void ProposeUntil(TestGroup& group, Duration end_time) {
  simulation::Random& random = group.simulation.GetRandom();
  if (group.simulation.GetTime() >= end_time) return;
  group.Propose(random.GenerateBelow(random.IsOneIn(50) ? 5000 : 100));
  group.simulation.Schedule(random.GenerateDuration({}, milliseconds(random.IsOneIn(5) ? 100 : 2)),
                            [&group, end_time] { ProposeUntil(group, end_time); });
}

// HashingMember asserts that no term has two primaries, and that no applied entry ever changes.
TEST(GroupFaultTest, KeepsCommittedEntriesAndRecoversUnderRandomFaults) {
  simulation::ForEachSeed(300, [](uint64_t seed) {
    constexpr Duration kFaultDuration = seconds(20);
    simulation::Random random(seed);
    TestGroup group(simulation::GenerateSimulationOptions(seed, 0),
                    simulation::GenerateReplicationOptions(random));
    simulation::FaultInjector faults(group.deployment);
    ProposeUntil(group, kFaultDuration);
    faults.Run(kFaultDuration);
    EXPECT_TRUE(group.Commit(3, seconds(10))) << "seed " << seed;
    EXPECT_TRUE(group.WaitUntilConverged(seconds(30))) << "seed " << seed;
  });
}

}  // namespace
}  // namespace snapshard::replication
