#include "runtime/thread_worker.h"

#include <sched.h>
#include <semaphore.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <ctime>
#include <deque>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "common/atomic_queue.h"
#include "runtime/lifetime.h"

namespace snapshard {
namespace {

// The first version of the argument of sched_setattr(2), which glibc does not declare.
struct SchedulingAttributes {
  uint32_t size = sizeof(SchedulingAttributes);
  uint32_t policy = SCHED_OTHER;
  uint64_t flags = 0;
  int32_t nice_value = 0;
  uint32_t priority = 0;
  uint64_t runtime_ns = 0;
  uint64_t deadline_ns = 0;
  uint64_t period_ns = 0;
};

// Leaves this thread 1.5% of a core beside one busy thread. The short time slice, which Linux
// honors since 6.12, lets a thread that wakes preempt it at once. journal/scan-priority.md has the
// alternatives.
void LowerThreadPriority() {
  const SchedulingAttributes attributes{.nice_value = 19, .runtime_ns = 100'000};
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

// The loop shares no mutex with the threads, and no condition variable either: notifying one can
// block until a thread that was notified earlier has run, which takes long at a low priority.
class ThreadWorker final : public Worker {
 public:
  ThreadWorker(EventLoop& loop, const WorkerOptions& options) : loop_(loop) {
    sem_init(&semaphore_, /*pshared=*/0, /*value=*/0);
    for (int index = 0; index < options.thread_count; ++index) {
      threads_.emplace_back([this, options] { RunJobs(options); });
    }
  }

  ~ThreadWorker() override {
    is_stopping_ = true;
    for (size_t count = 0; count < threads_.size(); ++count) sem_post(&semaphore_);
    for (std::thread& thread : threads_) thread.join();
    sem_destroy(&semaphore_);
  }

  void Submit(Function<void()> job, Function<void()> completion) override {
    submitted_items_.Push({.job = std::move(job), .completion = std::move(completion)});
    sem_post(&semaphore_);
  }

 private:
  // Returns to the loop whole, so that the job's captures are destroyed on the loop's thread.
  struct Item {
    Function<void()> job;
    Function<void()> completion;
  };

  void RunJobs(const WorkerOptions& options) {
    SetThreadName(options.name);
    if (options.is_low_priority) LowerThreadPriority();
    while (std::optional<Item> item = TakeItem()) {
      item->job();
      FinishItem(*std::move(item));
    }
  }

  std::optional<Item> TakeItem() {
    while (sem_wait(&semaphore_) != 0) {  // EINTR
    }
    if (is_stopping_) return std::nullopt;
    const std::lock_guard lock(mutex_);
    if (pending_items_.empty()) submitted_items_.PopAll(pending_items_);
    Item item = std::move(pending_items_.front());
    pending_items_.pop_front();
    return item;
  }

  // Wakes the loop once for all the items that finish before it runs.
  void FinishItem(Item item) {
    if (!finished_items_.Push(std::move(item))) return;
    loop_.Post(lifetime_.Guard([this] { RunCompletions(); }));
  }

  void RunCompletions() {
    const Lifetime::Token token = lifetime_.GetToken();
    finished_items_.PopAll(completing_items_);
    while (token.IsAlive() && !completing_items_.empty()) {
      Function<void()> completion = std::move(completing_items_.front().completion);
      completing_items_.pop_front();
      completion();
    }
  }

  EventLoop& loop_;
  Lifetime lifetime_;
  std::deque<Item> completing_items_;
  std::vector<std::thread> threads_;

  AtomicQueue<Item> submitted_items_;
  AtomicQueue<Item> finished_items_;
  sem_t semaphore_;  // Counts the items that no thread has claimed.
  std::atomic<bool> is_stopping_ = false;

  std::mutex mutex_;  // Guards the next member. The loop never takes it.
  std::deque<Item> pending_items_;
};

// Runs jobs at a low priority, unless they have had less than a tenth of a core. An unprivileged
// thread cannot regain its priority, so a separate thread makes up the deficit.
class LowPriorityWorker final : public Worker {
 public:
  LowPriorityWorker(EventLoop& loop, const WorkerOptions& options)
      : loop_(loop),
        keeps_order_(options.thread_count == 1),
        low_priority_worker_(loop, options),
        normal_priority_worker_(loop, {.name = options.name}) {}

  void Submit(Function<void()> job, Function<void()> completion) override {
    UpdateDeficit();
    if (job_count_++ == 0 || !keeps_order_)
      selected_worker_ = deficit_ > Duration() ? &normal_priority_worker_ : &low_priority_worker_;
    selected_worker_->Submit(
        [this, job = std::move(job)]() mutable {
          const Duration start_cpu_time = GetThreadCpuTime();
          job();
          uncounted_cpu_time_ += (GetThreadCpuTime() - start_cpu_time).count();
        },
        [this, completion = std::move(completion)]() mutable {
          UpdateDeficit();
          --job_count_;
          completion();
        });
  }

 private:
  static constexpr int kInverseMinShare = 10;
  // Jobs that had enough CPU time keep their low priority through half a second of starvation.
  static constexpr Duration kMinDeficit = std::chrono::milliseconds(-50);
  static constexpr Duration kMaxDeficit = std::chrono::seconds(1);

  void UpdateDeficit() {
    const TimePoint now = loop_.GetTime();
    if (job_count_ > 0) deficit_ += (now - update_time_) / kInverseMinShare;
    update_time_ = now;
    deficit_ -= Duration(uncounted_cpu_time_.exchange(0));
    deficit_ = std::clamp(deficit_, kMinDeficit, kMaxDeficit);
  }

  EventLoop& loop_;
  const bool keeps_order_;
  size_t job_count_ = 0;  // Submitted and not completed.
  Duration deficit_ = kMinDeficit;
  TimePoint update_time_;
  std::atomic<Duration::rep> uncounted_cpu_time_ = 0;
  ThreadWorker low_priority_worker_;
  ThreadWorker normal_priority_worker_;
  ThreadWorker* selected_worker_ = nullptr;
};

}  // namespace

void SetThreadName(const std::string& name) { prctl(PR_SET_NAME, name.c_str()); }

Duration GetThreadCpuTime() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

std::unique_ptr<Worker> CreateThreadWorker(EventLoop& loop, const WorkerOptions& options) {
  if (options.is_low_priority) return std::make_unique<LowPriorityWorker>(loop, options);
  return std::make_unique<ThreadWorker>(loop, options);
}

}  // namespace snapshard
