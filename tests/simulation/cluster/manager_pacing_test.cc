#include <gtest/gtest.h>

#include "coordinator/transaction/paced_manager_call.h"
#include "simulation/environment/simulation.h"

namespace snapshard::simulation {
namespace {

using namespace std::chrono_literals;

struct RunCounter {
  explicit RunCounter(NodeEnvironment& environment) : call(environment, [this] { ++run_count; }) {}

  int run_count = 0;
  coordinator::PacedManagerCall call;
};

TEST(ManagerPacingTest, TotalRateDoesNotGrowWithTheCoordinatorHosts) {
  const struct {
    uint16_t host_count;
    int expected_run_count;
  } kTestCases[] = {{16, 2000}, {25, 500}, {100, 125}};
  for (const auto& test_case : kTestCases) {
    SCOPED_TRACE(test_case.host_count);
    Simulation simulation({.host_count = test_case.host_count});
    for (uint16_t index = 0; index < test_case.host_count; ++index) {
      simulation.AddNode({NodeRole::kCoordinator, 0, index}, [](NodeEnvironment& environment) {
        return std::make_unique<RunCounter>(environment);
      });
    }
    CHECK_OK(simulation.GetNodes().back().Start());
    RunCounter& counter = *simulation.GetNodes().back().Get<RunCounter>();
    for (int index = 0; index < 2000; ++index) {
      counter.call.Schedule();
      simulation.RunFor(500us);
    }
    simulation.RunFor(20ms);
    EXPECT_NEAR(std::exchange(counter.run_count, 0), test_case.expected_run_count, 2);

    counter.call.Schedule();
    simulation.RunFor(100us);
    EXPECT_EQ(counter.run_count, 1) << "an idle call must not wait";
    counter.call.Schedule();
    simulation.RunFor(20ms);
    EXPECT_EQ(counter.run_count, 2);
  }
}

}  // namespace
}  // namespace snapshard::simulation
