#include "datanode/task_throttle.h"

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
  while (throttle_->loop_.GetTime() < throttle_->busy_end_time_ &&
         *throttle_->tickets_.lower_bound({ticket_.first, 0}) != ticket_) {
    co_await throttle_->permit_released_.Wait();
  }
}

}  // namespace snapshard::datanode
