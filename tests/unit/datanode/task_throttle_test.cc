#include "datanode/task_throttle.h"

#include <gtest/gtest.h>

#include <list>

#include "simulation/environment/simulated_disk.h"
#include "simulation/environment/simulated_loop.h"

namespace snapshard::datanode {
namespace {

class TaskThrottleTest : public testing::Test {
 protected:
  struct Waiter {
    TaskThrottle::Permit permit;
    Task<> task = permit.WaitForGrant();

    Waiter(std::shared_ptr<TaskThrottle> throttle, TransactionId transaction_id)
        : permit(std::move(throttle), transaction_id) {
      task.Start();
    }
  };

  Task<>& StartTask(TransactionId transaction_id) {
    return waiters_.emplace_back(throttle_, transaction_id).task;
  }

  void RunFor(Duration duration) {
    const Duration deadline = scheduler_.GetTime() + duration;
    while (scheduler_.RunNextEvent(deadline)) {
    }
  }

  void SendLockingRequests(Duration interval) {
    for (uint32_t count = 0; count < 2 * TaskThrottle::kBusyRequestCount; ++count) {
      RunFor(interval);
      throttle_->CountLockingRequest();
    }
  }

  simulation::Scheduler scheduler_{1};
  simulation::SimulatedDisk disk_{scheduler_, {}};
  simulation::SimulatedLoop loop_{scheduler_, std::make_shared<simulation::Process>(), disk_, {}};
  std::shared_ptr<TaskThrottle> throttle_ = std::make_shared<TaskThrottle>(loop_);
  std::list<Waiter> waiters_;
};

TEST_F(TaskThrottleTest, FewWritesDelayNoTask) {
  SendLockingRequests(std::chrono::milliseconds(50));
  EXPECT_TRUE(StartTask(1).IsDone());
  EXPECT_TRUE(StartTask(1).IsDone());
}

TEST_F(TaskThrottleTest, BusyPrimaryRunsOneTaskOfEachTransaction) {
  SendLockingRequests(std::chrono::milliseconds(1));
  EXPECT_TRUE(StartTask(1).IsDone());
  const Task<>& second_task = StartTask(1);
  const Task<>& third_task = StartTask(1);
  EXPECT_FALSE(second_task.IsDone());
  EXPECT_TRUE(StartTask(2).IsDone());

  waiters_.pop_front();
  RunFor(std::chrono::milliseconds(10));
  EXPECT_TRUE(second_task.IsDone());
  EXPECT_FALSE(third_task.IsDone());

  RunFor(2 * TaskThrottle::kWindowDuration);
  EXPECT_TRUE(StartTask(1).IsDone());
}

}  // namespace
}  // namespace snapshard::datanode
