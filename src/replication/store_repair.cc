#include "replication/store_repair.h"

namespace snapshard::replication {

bool StoreRepair::UpdateState(Duration now, Input input) {
  if (has_started_ && input.is_in_progress) return false;
  if (!input.is_damaged) {
    *this = {};
    return false;
  }
  // Each attempt costs the primary a checkpoint. The other standby may repair meanwhile.
  if (has_started_) retry_time_ = now + backoff_.TakeDelay();
  health_ = now >= retry_time_ ? StoreHealth::kRepairing : StoreHealth::kDamaged;
  has_started_ = health_ == StoreHealth::kRepairing && input.is_permitted;
  return has_started_;
}

}  // namespace snapshard::replication
