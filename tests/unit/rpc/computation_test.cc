#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <future>
#include <list>
#include <thread>

#include "common/query_memory.h"
#include "coordinator/session/state/interrupter.h"
#include "net/system_event_loop.h"
#include "runtime/computation_scheduler.h"
#include "runtime/loop_computation.h"

namespace snapshard {
namespace {

constexpr size_t kCheckpointCost = Computation::kCostPerCheckpoint + 1;
constexpr int64_t kMebibyte = 1 << 20;

Task<Status> CallFunction(Function<void()> function) {
  function();
  co_return {};
}

class ComputationTest : public testing::Test {
 protected:
  struct RunningComputation {
    RunningComputation(EventLoop& loop, Task<Status> body)
        : context(loop), task(context.Run(std::move(body))) {
      task.Start();
    }

    ComputationContext context;
    Task<Status> task;
  };

  ~ComputationTest() override { SetQueryMemoryLimit(INT64_MAX); }

  RunningComputation& StartFunction(Function<void()> function) {
    return computations_.emplace_back(*loop_, CallFunction(std::move(function)));
  }

  RunningComputation& StartEndlessLoop(size_t& step_count) {
    return StartFunction([&] {
      const absl::Cleanup count_unwind = [&] { ++unwind_count_; };
      for (;; ++step_count) AddWork(kCheckpointCost);
    });
  }

  void RunTurn() {
    loop_->Stop();
    loop_->Run();
  }

  Status AwaitResult(RunningComputation& computation) {
    while (!computation.task.IsDone()) RunTurn();
    return computation.task.TakeResult();
  }

  std::unique_ptr<SystemEventLoop> loop_ = SystemEventLoop::Create();
  size_t unwind_count_ = 0;
  std::list<RunningComputation> computations_;
};

TEST_F(ComputationTest, AllComputationsShareTheBudgetOfATurn) {
  // A checkpoint counts as 2 us at least, so each of the two slices has at most 250.
  constexpr size_t kMaxStepCountPerTurn = 500;
  size_t step_count = 0;
  for (size_t index = 0; index < 4 * kMaxStepCountPerTurn; ++index) {
    RunningComputation& computation = StartEndlessLoop(step_count);
    ASSERT_FALSE(computation.task.IsDone())
        << computation.task.TakeResult().ToString() << "; RLIMIT_AS must allow 125 GiB of stacks";
  }
  EXPECT_LE(step_count, kMaxStepCountPerTurn);
  RunTurn();  // It also ends the turn in which they started.
  for (int turn = 0; turn < 20; ++turn) {
    step_count = 0;
    RunTurn();
    EXPECT_GT(step_count, 0);
    EXPECT_LE(step_count, kMaxStepCountPerTurn);
  }
  computations_.clear();
  EXPECT_EQ(unwind_count_, 4 * kMaxStepCountPerTurn);
}

TEST_F(ComputationTest, InterruptedWaitContinuesWithinItsComputation) {
  Interrupter interrupter(*loop_);
  const auto run_inner = [](size_t& unwind_count) -> Task<Status> {
    const absl::Cleanup count_unwind = [&] { ++unwind_count; };
    while (true) AddWork(kCheckpointCost);
    co_return {};
  };
  const auto run_outer = [](Interrupter& interrupter, Task<Status> inner) -> Task<Status> {
    const Computation* computation = Computation::GetCurrent();
    const Status status = co_await interrupter.RunInterruptibly(std::move(inner));
    EXPECT_EQ(Computation::GetCurrent(), computation);
    for (size_t step = 0; step < 10'000; ++step) AddWork(kCheckpointCost);
    co_return status;
  };
  RunningComputation computation(*loop_, run_outer(interrupter, run_inner(unwind_count_)));
  ASSERT_TRUE(computation.context.IsPreempted());
  interrupter.Interrupt(MakeError(sql_state::kQueryCanceled, "timeout"));
  EXPECT_TRUE(AwaitResult(computation).HasCode(sql_state::kQueryCanceled));
  EXPECT_EQ(unwind_count_, 1);
}

TEST_F(ComputationTest, FailedComputationDestroysItsCoroutinesBeforeItReturns) {
  const auto run_outer = [](size_t& destruction_count) -> Task<Status> {
    const absl::Cleanup count_destruction = [&] { ++destruction_count; };
    co_return co_await CallFunction([] {
      while (true) AddWork(kCheckpointCost);
    });
  };
  RunningComputation computation(*loop_, run_outer(unwind_count_));
  computation.context.Interrupt(MakeError(sql_state::kQueryCanceled, "timeout"));
  EXPECT_TRUE(AwaitResult(computation).HasCode(sql_state::kQueryCanceled));
  EXPECT_EQ(unwind_count_, 1);
}

TEST_F(ComputationTest, StartedLoginsPrecedeNewOnesOfWhichTheNewestIsFirst) {
  using enum ComputationScheduler::Class;
  std::vector<size_t> finished_indexes;
  const auto run_step = [](Task<> yield, std::vector<size_t>& indexes, size_t index) -> Task<> {
    co_await yield;
    indexes.push_back(index);
  };
  std::list<Task<>> tasks;
  for (const auto queue_class : {kNewLogin, kLogin, kNewLogin, kLogin}) {
    Task<> yield = loop_->GetComputationScheduler().Yield(queue_class);
    tasks.emplace_back(run_step(std::move(yield), finished_indexes, tasks.size())).Start();
  }
  while (finished_indexes.size() < tasks.size()) RunTurn();
  EXPECT_EQ(finished_indexes, (std::vector<size_t>{1, 3, 2, 0}));
}

TEST_F(ComputationTest, AShortComputationDoesNotQueueBehindLongOnes) {
  std::vector<size_t> step_counts(50);
  for (size_t& step_count : step_counts) StartEndlessLoop(step_count);
  while (std::ranges::min(step_counts) <= 1000) RunTurn();
  // Its first checkpoint always preempts it, because the turn's budget for new ones is used.
  loop_->GetComputationScheduler().ChargeTime(std::chrono::seconds(1), {});
  const RunningComputation& computation = StartFunction([] { AddWork(kCheckpointCost); });
  ASSERT_TRUE(computation.context.IsPreempted());
  RunTurn();
  EXPECT_TRUE(computation.task.IsDone());
  computations_.clear();
}

TEST_F(ComputationTest, AnInterruptUnwindsAPreemptedComputation) {
  size_t step_count = 0;
  RunningComputation& computation = StartEndlessLoop(step_count);
  const size_t expected_step_count = step_count;
  computation.context.Interrupt(MakeError(sql_state::kQueryCanceled, "cancelled"));
  EXPECT_TRUE(AwaitResult(computation).HasCode(sql_state::kQueryCanceled));
  EXPECT_EQ(step_count, expected_step_count);
  EXPECT_EQ(unwind_count_, 1);
}

TEST_F(ComputationTest, AComputationStaysPreemptibleAfterAWait) {
  const auto wait_and_compute = [](EventLoop& loop) -> Task<Status> {
    co_await Sleep(loop, {});
    while (true) AddWork(kCheckpointCost);
  };
  const RunningComputation& computation =
      computations_.emplace_back(*loop_, wait_and_compute(*loop_));
  EXPECT_FALSE(computation.context.IsPreempted());
  RunTurn();
  EXPECT_TRUE(computation.context.IsPreempted());
}

TEST_F(ComputationTest, AnInterruptDoesNotWaitForWorkOffTheLoop) {
  std::promise<std::thread::id> job_thread;
  std::promise<void> release;
  RunningComputation& computation = StartFunction([&] {
    RunOffLoop(OffLoopWork::kFunctionCall, [&job_thread, released = release.get_future()] {
      job_thread.set_value(std::this_thread::get_id());
      released.wait();
      while (true) AddWork(kCheckpointCost);  // Only the abandonment ends this.
      return 0;
    });
  });
  EXPECT_NE(job_thread.get_future().get(), std::this_thread::get_id());
  computation.context.Interrupt(MakeError(sql_state::kQueryCanceled, "cancelled"));
  EXPECT_TRUE(AwaitResult(computation).HasCode(sql_state::kQueryCanceled));
  release.set_value();
  computations_.clear();
  loop_.reset();  // Joins the thread.
}

TEST_F(ComputationTest, AComputationGetsHalfOfTheRemainingMemory) {
  SetQueryMemoryLimit(101 * kMebibyte);
  MemoryCharge other_charge;
  other_charge.SetSize(20 * kMebibyte);
  int64_t granted_size = 0;
  RunningComputation& computation = StartFunction([&] {
    for (MemoryCharge charge;; granted_size = charge.GetSize()) {
      charge.AddSize(kMebibyte);
      AddWork(1);
    }
  });
  EXPECT_TRUE(AwaitResult(computation).HasCode(sql_state::kOutOfMemory));
  EXPECT_EQ(granted_size, 40 * kMebibyte);
  EXPECT_FALSE(ExceedsQueryMemoryShare(80 * kMebibyte));  // Its charge was released.
}

}  // namespace
}  // namespace snapshard
