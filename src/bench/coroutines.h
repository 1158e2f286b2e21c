#pragma once

#include <chrono>
#include <cstddef>

#include "common/functional.h"
#include "common/status.h"
#include "common/task.h"
#include "runtime/concurrent_tasks.h"
#include "runtime/event_loop.h"

namespace snapshard::bench {

// All processes of a machine share this clock.
using Clock = std::chrono::steady_clock;

inline Duration ConvertSeconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

inline uint64_t CountMicroseconds(Duration duration) {
  return std::chrono::ceil<std::chrono::microseconds>(duration).count();
}

// Does not suspend if `deadline` has passed.
Task<> SleepUntil(EventLoop& loop, TimePoint deadline);

}  // namespace snapshard::bench
