#include <gmock/gmock.h>
#include <sys/resource.h>

#include <atomic>
#include <csignal>
#include <numeric>
#include <thread>
#include <vector>

#include "unit/rpc/loop_test_fixture.h"

namespace snapshard {
namespace {

using std::chrono::milliseconds;
using testing::ElementsAre;
using EventLoopTest = LoopTest;

TEST_F(EventLoopTest, TimersExpireInDeadlineOrderUnlessCanceled) {
  std::vector<int> expired;
  std::vector<std::unique_ptr<Timer>> timers;
  for (int index = 0; index < 5; ++index) {
    timers.push_back(loop->CreateTimer([&, index] { expired.push_back(index); }));
    timers.back()->Start(Duration::max());
  }
  timers[3]->Start(Duration::zero());
  timers[1]->Start(milliseconds(1));
  timers[2]->Start(milliseconds(2));
  timers[0]->Start(milliseconds(5));
  timers[2]->Cancel();
  ASSERT_TRUE(RunUntil([&] { return expired.size() >= 3; }));
  EXPECT_THAT(expired, ElementsAre(3, 1, 0));
}

TEST_F(EventLoopTest, CallbackKeepsItsCapturesAfterDestroyingItsTimer) {
  std::string result;
  std::unique_ptr<Timer> timer;
  timer = loop->CreateTimer([&, text = std::string(100, 'x')] {
    timer.reset();
    result = text;
  });
  timer->Start(Duration::zero());
  ASSERT_TRUE(RunUntil([&] { return timer == nullptr; }));
  EXPECT_EQ(result, std::string(100, 'x'));
}

TEST_F(EventLoopTest, TimerThatRestartsWithoutDelayLetsTurnsEnd) {
  int expiration_count = 0;
  int turn_count = 0;
  DeferredCall count_turn(*loop, TurnPhase::kOutput, [&] { ++turn_count; });
  std::unique_ptr<Timer> timer;
  timer = loop->CreateTimer([&] {
    count_turn.Schedule();
    if (++expiration_count < 100) timer->Start(Duration::zero());
  });
  timer->Start(Duration::zero());
  ASSERT_TRUE(RunUntil([&] { return expiration_count == 100; }));
  EXPECT_EQ(turn_count, 100);
}

TEST_F(EventLoopTest, SingleThreadedWorkerKeepsSubmissionOrder) {
  std::vector<int> expected(10'000);
  std::iota(expected.begin(), expected.end(), 0);
  std::vector<int> run;
  std::vector<int> completed;
  const auto worker = loop->CreateWorker({.name = "test"});
  for (const int index : expected) {
    worker->Submit([&, index] { run.push_back(index); },
                   [&, index] { completed.push_back(index); });
  }
  ASSERT_TRUE(RunUntil([&] { return completed.size() == expected.size(); }));
  EXPECT_EQ(run, expected);
  EXPECT_EQ(completed, expected);
}

// A signal handler holds the worker's thread wherever it is, as a busy scheduler does. If the loop
// waits for that thread, the test hangs.
TEST_F(EventLoopTest, LoopDoesNotWaitForDescheduledWorkerThread) {
  static std::atomic<bool> is_suspended;
  const auto previous_handler = std::signal(SIGUSR1, [](int /*signal_number*/) {
    for (is_suspended = true; is_suspended;) std::this_thread::sleep_for(milliseconds(1));
  });
  for (int round = 0; round < 10; ++round) {
    const auto worker = loop->CreateWorker({.name = "test", .thread_count = 2});
    pthread_t thread = 0;
    int completion_count = 0;
    worker->Submit([&] { thread = pthread_self(); }, [&] { ++completion_count; });
    ASSERT_TRUE(RunUntil([&] { return completion_count == 1; }));
    RunFor(milliseconds(round));
    ASSERT_EQ(pthread_kill(thread, SIGUSR1), 0);
    while (!is_suspended) std::this_thread::yield();
    for (int index = 0; index < 3; ++index) {
      worker->Submit([] {}, [&] { ++completion_count; });
      RunFor(milliseconds(1));
    }
    is_suspended = false;
    ASSERT_TRUE(RunUntil([&] { return completion_count == 4; }));
  }
  std::signal(SIGUSR1, previous_handler);
}

// A job that sleeps gets as little CPU time as one on an overloaded machine.
TEST_F(EventLoopTest, StarvedLowPriorityWorkerUsesNormalPriorityUntilItHasItsShare) {
  const auto worker = loop->CreateWorker({.name = "test", .is_low_priority = true});
  std::vector<std::pair<pthread_t, int>> threads;  // Each job's, with its nice value.
  const auto run_job = [&](auto job) {
    bool is_complete = false;
    worker->Submit(
        [&] {
          job();
          threads.emplace_back(pthread_self(), getpriority(PRIO_PROCESS, 0));
        },
        [&] { is_complete = true; });
    EXPECT_TRUE(RunUntil([&] { return is_complete; }));
  };
  const auto compute = [] {
    for (const std::clock_t end = std::clock() + CLOCKS_PER_SEC / 1000; std::clock() < end;) {
    }
  };
  run_job([] { std::this_thread::sleep_for(milliseconds(600)); });
  EXPECT_EQ(threads[0].second, 19);
  run_job(compute);
  EXPECT_NE(threads[1].first, threads[0].first);
  EXPECT_EQ(threads[1].second, getpriority(PRIO_PROCESS, 0));
  while (threads.back() != threads[0] && threads.size() < 2000) run_job(compute);
  EXPECT_EQ(threads.back(), threads[0]);
}

TEST_F(EventLoopTest, StarvedLowPriorityWorkerKeepsSubmissionOrder) {
  const auto worker = loop->CreateWorker({.name = "test", .is_low_priority = true});
  std::atomic<bool> is_blocked = true;
  std::vector<int> completed;
  worker->Submit([&] { is_blocked.wait(true); }, [&] { completed.push_back(0); });
  RunFor(milliseconds(550));
  worker->Submit([] {}, [&] { completed.push_back(1); });
  RunFor(milliseconds(20));
  is_blocked = false;
  is_blocked.notify_one();
  ASSERT_TRUE(RunUntil([&] { return completed.size() == 2; }));
  EXPECT_THAT(completed, ElementsAre(0, 1));
}

TEST_F(EventLoopTest, DestroyedWorkerCallsNoFurtherCompletion) {
  int completion_count = 0;
  auto worker = loop->CreateWorker({.name = "test", .thread_count = 2});
  for (int index = 0; index < 100; ++index) {
    worker->Submit([] {},
                   [&] {
                     worker.reset();
                     ++completion_count;
                   });
  }
  ASSERT_TRUE(RunUntil([&] { return worker == nullptr; }));
  RunFor(milliseconds(10));
  EXPECT_EQ(completion_count, 1);
}

}  // namespace
}  // namespace snapshard
