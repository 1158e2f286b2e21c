#pragma once

#include <vector>

#include "common/functional.h"
#include "rpc/event_loop.h"

namespace snapshard {

// Runs callbacks on the thread of `target`, in order. The callbacks of one turn of `source` cost
// one lock and at most one wake-up. Used on the thread of `source` only.
class LoopQueue {
 public:
  LoopQueue(EventLoop& source, EventLoop& target)
      : target_(target), flush_(source, TurnPhase::kBatch, [this] { Flush(); }) {}

  void Push(Function<void()> callback) {
    callbacks_.push_back(std::move(callback));
    flush_.Schedule();
  }

 private:
  void Flush() {
    const size_t count = callbacks_.size();
    target_.Post([callbacks = std::exchange(callbacks_, {})]() mutable {
      for (Function<void()>& callback : callbacks) callback();
    });
    callbacks_.reserve(2 * count);
  }

  EventLoop& target_;
  std::vector<Function<void()>> callbacks_;
  DeferredCall flush_;
};

}  // namespace snapshard
