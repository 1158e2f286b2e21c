#pragma once

#include <algorithm>
#include <chrono>
#include <memory>
#include <utility>

#include "common/functional.h"
#include "coordinator/session/state/transaction_block.h"
#include "runtime/event_loop.h"

namespace snapshard {

// Delays an action that would abort a transaction, while that would also abort its dependents on a
// hot row. Such a transaction normally commits within a few round trips.
class PostponedAbort {
 public:
  // The arguments outlive this object.
  PostponedAbort(EventLoop& loop, const TransactionBlock& block) : loop_(loop), block_(block) {}

  bool MayHaveDependents() const {
    return block_.FindTransaction() != nullptr && block_.FindTransaction()->MayHaveDependents();
  }
  // Calls `abort` once !MayHaveDependents(), possibly at once, or after `timeout`. A call that is
  // already pending takes its place, with the earlier of the two deadlines.
  void RequestAbort(Duration timeout, Function<void()> abort) {
    if (!MayHaveDependents()) return abort();
    const TimePoint deadline = loop_.GetTime() + timeout;
    deadline_ = IsPending() ? std::min(deadline_, deadline) : deadline;
    if (IsPending()) return;
    abort_ = std::move(abort);
    if (timer_ == nullptr) timer_ = loop_.CreateTimer([this] { HandleTimer(); });
    timer_->Start(kPollInterval);
  }
  // Makes the pending call, if there is one, unless it must still wait.
  void AbortIfDue() {
    if (IsPending() && (!MayHaveDependents() || loop_.GetTime() >= deadline_))
      std::exchange(abort_, nullptr)();
  }
  bool IsPending() const { return abort_ != nullptr; }
  void Clear() { abort_ = nullptr; }

 private:
  static constexpr Duration kPollInterval = std::chrono::milliseconds(10);

  void HandleTimer() {
    AbortIfDue();
    if (IsPending()) timer_->Start(kPollInterval);
  }

  EventLoop& loop_;
  const TransactionBlock& block_;
  Function<void()> abort_;
  TimePoint deadline_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace snapshard
