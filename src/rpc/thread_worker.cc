#include "rpc/thread_worker.h"

#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "rpc/lifetime.h"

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

// Leaves this thread 1.5% of a contended core, so its work still advances under full load. The
// short time slice, which Linux honors since 6.12, lets a thread that wakes preempt it at once.
// journal/scan-priority.md has the alternatives.
void LowerThreadPriority() {
  const SchedulingAttributes attributes{.nice_value = 19, .runtime_ns = 100'000};
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

class ThreadWorker final : public Worker {
 public:
  ThreadWorker(EventLoop& loop, const WorkerOptions& options) : loop_(loop) {
    for (int index = 0; index < options.thread_count; ++index) {
      threads_.emplace_back([this, options] { RunJobs(options); });
    }
  }

  ~ThreadWorker() override {
    {
      const std::lock_guard lock(mutex_);
      is_stopping_ = true;
    }
    job_available_.notify_all();
    for (std::thread& thread : threads_) thread.join();
  }

  void Submit(Function<void()> job, Function<void()> completion) override {
    {
      const std::lock_guard lock(mutex_);
      pending_items_.push_back({.job = std::move(job), .completion = std::move(completion)});
    }
    job_available_.notify_one();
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
    std::unique_lock lock(mutex_);
    job_available_.wait(lock, [this] { return is_stopping_ || !pending_items_.empty(); });
    if (is_stopping_) return std::nullopt;
    Item item = std::move(pending_items_.front());
    pending_items_.pop_front();
    return item;
  }

  // Wakes the loop once for all the items that finish before it runs.
  void FinishItem(Item item) {
    {
      const std::lock_guard lock(mutex_);
      finished_items_.push_back(std::move(item));
      if (finished_items_.size() > 1) return;
    }
    loop_.Post(lifetime_.Guard([this] { RunCompletions(); }));
  }

  void RunCompletions() {
    const Lifetime::Token token = lifetime_.GetToken();
    std::vector<Item> items = std::move(spare_items_);
    {
      const std::lock_guard lock(mutex_);
      items.swap(finished_items_);
    }
    for (Item& item : items) {
      item.job = nullptr;
      std::exchange(item.completion, nullptr)();
      if (!token.IsAlive()) return;
    }
    items.clear();
    spare_items_ = std::move(items);
  }

  EventLoop& loop_;
  Lifetime lifetime_;
  std::vector<Item> spare_items_;  // Empty; keeps its capacity for finished_items_.
  std::vector<std::thread> threads_;

  std::mutex mutex_;  // Guards the members below.
  std::condition_variable job_available_;
  std::deque<Item> pending_items_;
  std::vector<Item> finished_items_;
  bool is_stopping_ = false;
};

}  // namespace

void SetThreadName(const std::string& name) { prctl(PR_SET_NAME, name.c_str()); }

std::unique_ptr<Worker> CreateThreadWorker(EventLoop& loop, const WorkerOptions& options) {
  return std::make_unique<ThreadWorker>(loop, options);
}

}  // namespace snapshard
