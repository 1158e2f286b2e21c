#pragma once

#include <memory>
#include <utility>

#include "common/functional.h"
#include "runtime/event_loop.h"

namespace snapshard {

// A timeout that is set and cleared for every statement but seldom expires. The timer is restarted
// only for an earlier deadline, so the usual cost is one read of the clock.
class Deadline {
 public:
  Deadline(EventLoop& loop, Function<void()> on_expiry)
      : loop_(loop), on_expiry_(std::move(on_expiry)) {}

  // A `timeout` of zero clears the deadline.
  void Set(Duration timeout) {
    if (timeout == Duration::zero()) return Clear();
    deadline_ = loop_.GetTime() + timeout;
    if (deadline_ < timer_deadline_) StartTimer();
  }
  void Clear() { deadline_ = TimePoint::max(); }

 private:
  void StartTimer() {
    if (timer_ == nullptr) timer_ = loop_.CreateTimer([this] { HandleTimer(); });
    timer_deadline_ = deadline_;
    timer_->Start(deadline_ - loop_.GetTime());
  }

  void HandleTimer() {
    timer_deadline_ = TimePoint::max();
    if (deadline_ == TimePoint::max()) return;
    if (deadline_ > loop_.GetTime()) return StartTimer();
    Clear();
    on_expiry_();
  }

  EventLoop& loop_;
  Function<void()> on_expiry_;
  std::unique_ptr<Timer> timer_;
  TimePoint deadline_ = TimePoint::max();
  TimePoint timer_deadline_ = TimePoint::max();
};

}  // namespace snapshard
