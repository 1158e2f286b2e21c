#pragma once

#include <optional>
#include <utility>

#include "runtime/event_loop.h"

namespace snapshard {

// Passes values between the coroutines of one loop. It buffers one value.
template <typename T>
class BoundedChannel {
 public:
  explicit BoundedChannel(EventLoop& loop) : changed_(loop) {}

  Task<> SendValue(T value) {
    while (value_) co_await changed_.Wait();
    value_ = std::move(value);
    changed_.NotifyAll();
  }

  Task<T> ReceiveValue() {
    while (!value_) co_await changed_.Wait();
    changed_.NotifyAll();
    co_return *std::exchange(value_, std::nullopt);
  }

 private:
  Condition changed_;
  std::optional<T> value_;
};

}  // namespace snapshard
