#include "bench/server_chooser.h"

#include <algorithm>

namespace snapshard::bench {

size_t ServerChooser::ChooseOtherServer(TimePoint now, size_t failed_index,
                                        uint64_t random_number) {
  const size_t server_count = retry_times_.size();
  retry_times_[failed_index % server_count] = now + kAvoidanceDuration;
  std::vector<size_t> indexes;
  for (size_t index = 0; index < server_count; ++index) {
    if (retry_times_[index] <= now) indexes.push_back(index);
  }
  if (!indexes.empty()) return indexes[random_number % indexes.size()];
  return (failed_index + 1 + random_number % std::max<size_t>(server_count - 1, 1)) % server_count;
}

}  // namespace snapshard::bench
