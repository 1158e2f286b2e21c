#include "datanode/task_throttle.h"

#include <algorithm>
#include <iterator>

namespace snapshard::datanode {

TaskThrottle::Permit::Permit(std::shared_ptr<TaskThrottle> throttle, TransactionId transaction_id)
    : throttle_(std::move(throttle)), ticket_(transaction_id, throttle_->next_ticket_number_++) {
  throttle_->tickets_.insert(ticket_);
}

TaskThrottle::Permit::~Permit() {
  throttle_->tickets_.erase(ticket_);
  throttle_->permit_released_.NotifyAll();
}

Task<> TaskThrottle::Permit::WaitForGrant(int scan_thread_count) {
  while (!throttle_->MayRun(ticket_, scan_thread_count))
    co_await throttle_->permit_released_.Wait();
}

bool TaskThrottle::MayRun(std::pair<TransactionId, uint64_t> ticket, int scan_thread_count) const {
  const TimePoint now = loop_.GetTime();
  if (now >= busy_period_.end_time) return true;
  // An index build also occupies the log, the write-back and the compactions.
  const bool is_build = ticket.first == kInvalidTransactionId;
  const int max_task_count =
      is_build || now < overload_period_.end_time ? 1 : std::max(1, scan_thread_count / 2);
  return std::distance(tickets_.lower_bound({ticket.first, 0}), tickets_.find(ticket)) <
         max_task_count;
}

}  // namespace snapshard::datanode
