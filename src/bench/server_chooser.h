#pragma once

#include <cstdint>
#include <vector>

#include "runtime/event_loop.h"

namespace snapshard::bench {

// Chooses the next server for a client whose server has failed. The clients of a loop share one, so
// that they do not each spend a timeout on the same silent server, again and again.
class ServerChooser {
 public:
  static constexpr Duration kAvoidanceDuration = std::chrono::seconds(10);

  explicit ServerChooser(size_t server_count) : retry_times_(server_count, TimePoint::min()) {}

  // Returns one of the servers without a failure within kAvoidanceDuration, by `random_number`, or
  // else one of all others. `failed_index` counts modulo the number of servers.
  size_t ChooseOtherServer(TimePoint now, size_t failed_index, uint64_t random_number);

 private:
  std::vector<TimePoint> retry_times_;
};

}  // namespace snapshard::bench
