#include "replication/batch_pacer.h"

#include <algorithm>
#include <utility>

namespace snapshard::replication {
namespace {

constexpr Duration kIntervalIncrement = std::chrono::microseconds(50);
constexpr int kDecreaseDivisor = 8;

}  // namespace

void BatchPacer::HandleBatchStart() {
  has_outstanding_batch_ = true;
  is_next_batch_urgent_ = false;
  if (get_delay_) delay_ = get_delay_();
}

void BatchPacer::HandleCommit(bool has_waiting_entries) {
  if (!std::exchange(has_outstanding_batch_, false)) return;
  interval_ +=
      has_waiting_entries ? kIntervalIncrement : -kIntervalIncrement - interval_ / kDecreaseDivisor;
  interval_ = std::clamp(interval_, Duration::zero(), max_interval_);
}

}  // namespace snapshard::replication
