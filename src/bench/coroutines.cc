#include "bench/coroutines.h"

namespace snapshard::bench {

Task<> SleepUntil(EventLoop& loop, TimePoint deadline) {
  for (TimePoint now = Clock::now(); now < deadline; now = Clock::now()) {
    co_await Sleep(loop, deadline - now);
  }
}

}  // namespace snapshard::bench
