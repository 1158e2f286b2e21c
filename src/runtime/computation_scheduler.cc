#include "runtime/computation_scheduler.h"

#include <algorithm>

#include "common/scoped_value.h"

namespace snapshard {
namespace {

using namespace std::chrono_literals;

// A computation runs this long before it is first preempted, unless the turn's budget is used.
constexpr Duration kInitialRunTime = 100us;
// Of the initial runs of a turn together, and of each class's slice.
constexpr Duration kBudget = 500us;
// The clock of a simulation stands still within a turn, and a slice must end there too.
constexpr Duration kMinCallDuration = 2us;
constexpr size_t kMaxIdleFiberCount = 64;
constexpr int kWorkerThreadCount = 4;
constexpr std::array kWorkerNames = {"function", "spill", "long-function"};  // By OffLoopWork.

}  // namespace

ComputationScheduler::ComputationScheduler(EventLoop& loop)
    : loop_(loop), slice_call_(loop, TurnPhase::kComputation, [this] { RunSlices(); }) {}

void ComputationScheduler::Enqueue(Class queue_class, ScheduledCall& call) {
  ScheduledCall::Queue& queue = queues_[static_cast<size_t>(queue_class)];
  queue_class == Class::kNewLogin ? queue.push_front(call) : queue.push_back(call);
  slice_call_.Schedule();
}

bool ComputationScheduler::ChargeTime(Duration duration, Duration total_duration) {
  slice_call_.Schedule();
  used_budget_ += duration;
  return used_budget_ < kBudget && (is_in_slice_ || total_duration < kInitialRunTime);
}

Task<> ComputationScheduler::Yield(Class queue_class) {
  struct Awaiter final : ScheduledCall, std::suspend_always {
    Awaiter(ComputationScheduler& scheduler, Class queue_class)
        : scheduler(scheduler), queue_class(queue_class) {}
    void await_suspend(std::coroutine_handle<> handle) {
      continuation = Continuation(handle);
      scheduler.Enqueue(queue_class, *this);
    }
    void Run() override { continuation.Resume(); }

    ComputationScheduler& scheduler;
    Class queue_class;
    Continuation continuation;
  };
  co_await Awaiter(*this, queue_class);
}

void ComputationScheduler::RunSlices() {
  used_budget_ = {};
  if (has_run_slices_ || std::ranges::all_of(queues_, &ScheduledCall::Queue::empty)) return;
  has_run_slices_ = true;
  if (next_turn_timer_ == nullptr) {
    next_turn_timer_ = loop_.CreateTimer([this] {
      has_run_slices_ = false;
      slice_call_.Schedule();
    });
  }
  next_turn_timer_->Start({});

  const ScopedValue is_in_slice(is_in_slice_, true);
  RunSlice({Class::kShort});
  RunSlice({Class::kLong});
  RunSlice({Class::kLogin, Class::kNewLogin});
}

void ComputationScheduler::RunSlice(std::initializer_list<Class> classes) {
  const TimePoint start_time = loop_.GetTime();
  for (const Class queue_class : classes) {
    ScheduledCall::Queue& queue = queues_[static_cast<size_t>(queue_class)];
    while (!queue.empty() && used_budget_ < kBudget) {
      ScheduledCall& call = queue.front();
      queue.pop_front();
      call.Run();
      used_budget_ = std::max(used_budget_ + kMinCallDuration, loop_.GetTime() - start_time);
    }
  }
  used_budget_ = {};
}

std::unique_ptr<Fiber> ComputationScheduler::AcquireFiber() {
  if (idle_fibers_.empty()) return Fiber::Create();
  std::unique_ptr<Fiber> fiber = std::move(idle_fibers_.back());
  idle_fibers_.pop_back();
  return fiber;
}

void ComputationScheduler::ReleaseFiber(std::unique_ptr<Fiber> fiber) {
  if (idle_fibers_.size() < kMaxIdleFiberCount) idle_fibers_.push_back(std::move(fiber));
}

Worker& ComputationScheduler::GetWorker(OffLoopWork kind) {
  std::unique_ptr<Worker>& worker = workers_[static_cast<size_t>(kind)];
  if (worker == nullptr) {
    worker = loop_.CreateWorker({kWorkerNames[static_cast<size_t>(kind)], kWorkerThreadCount});
  }
  return *worker;
}

}  // namespace snapshard
