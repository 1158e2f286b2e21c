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
    Task<> task;

    Waiter(std::shared_ptr<TaskThrottle> throttle, TransactionId transaction_id,
           int scan_thread_count)
        : permit(std::move(throttle), transaction_id),
          task(permit.WaitForGrant(scan_thread_count)) {
      task.Start();
    }
  };

  Task<>& StartTask(TransactionId transaction_id, int scan_thread_count = 2) {
    return waiters_.emplace_back(throttle_, transaction_id, scan_thread_count).task;
  }

  void RunFor(Duration duration) {
    const Duration deadline = scheduler_.GetTime() + duration;
    while (scheduler_.RunNextEvent(deadline)) {
    }
  }

  void SendLockingRequests(Duration interval,
                           uint32_t request_count = 2 * TaskThrottle::kBusyRequestCount) {
    for (uint32_t count = 0; count < request_count; ++count) {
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

TEST_F(TaskThrottleTest, BusyPrimaryUsesHalfOfItsThreadsUnlessItIsOverloaded) {
  constexpr int kThreadCount = 8;
  SendLockingRequests(std::chrono::microseconds(500), 2 * TaskThrottle::kOverloadRequestCount);
  for (int index = 0; index < kThreadCount; ++index)
    EXPECT_EQ(StartTask(1, kThreadCount).IsDone(), index < kThreadCount / 2) << index;

  SendLockingRequests(std::chrono::microseconds(50), 2 * TaskThrottle::kOverloadRequestCount);
  EXPECT_TRUE(StartTask(2, kThreadCount).IsDone());
  EXPECT_FALSE(StartTask(2, kThreadCount).IsDone());
}

}  // namespace
}  // namespace snapshard::datanode
