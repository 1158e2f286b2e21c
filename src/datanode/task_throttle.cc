#include "datanode/task_throttle.h"

#include <algorithm>

namespace snapshard::datanode {

TaskThrottle::Permit::Permit(std::shared_ptr<TaskThrottle> throttle, TransactionId transaction_id)
    : throttle_(std::move(throttle)), ticket_(transaction_id, throttle_->next_ticket_number_++) {
  throttle_->tickets_.insert(ticket_);
}

TaskThrottle::Permit::~Permit() {
  throttle_->tickets_.erase(ticket_);
  throttle_->permit_released_.NotifyAll();
}

Task<> TaskThrottle::Permit::WaitForGrant() {
  while (throttle_->IsBusy() && *throttle_->tickets_.lower_bound({ticket_.first, 0}) != ticket_) {
    co_await throttle_->permit_released_.Wait();
  }
}

size_t TaskThrottle::Permit::LimitRangeCount(size_t range_count) const {
  // Each task in sequence waits for several turns of the busy loop. With two, one computes while
  // the coordinator fetches a chunk of the other.
  return was_primary_busy_ ? std::min<size_t>(range_count, 2) : range_count;
}

}  // namespace snapshard::datanode
