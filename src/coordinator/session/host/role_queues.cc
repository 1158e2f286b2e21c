#include "coordinator/session/host/role_queues.h"

namespace snapshard {

RoleQueues::Ticket::Ticket(RoleQueues& queues, EventLoop& loop, ObjectId role_id, size_t limit)
    : queues_(queues),
      loop_(loop),
      role_id_(role_id),
      limit_(limit),
      admission_(std::make_shared<Condition>(loop)) {
  const std::lock_guard lock(queues_.mutex_);
  Queue& queue = queues_.queues_[role_id_];
  is_admitted_ = queue.waiting_tickets.empty() && queue.admitted_count < limit_;
  if (is_admitted_) {
    ++queue.admitted_count;
  } else {
    position_ = queue.waiting_tickets.insert(queue.waiting_tickets.end(), this);
  }
}

RoleQueues::Ticket::~Ticket() {
  const std::lock_guard lock(queues_.mutex_);
  auto& [admitted_count, waiting_tickets] = queues_.queues_[role_id_];
  if (is_admitted_) {
    --admitted_count;
  } else {
    waiting_tickets.erase(position_);
  }
  for (; !waiting_tickets.empty() && admitted_count < waiting_tickets.front()->limit_;
       waiting_tickets.pop_front()) {
    Ticket& next = *waiting_tickets.front();
    next.is_admitted_ = true;
    ++admitted_count;
    next.loop_.Post([weak_admission = std::weak_ptr(next.admission_)] {
      if (const auto admission = weak_admission.lock()) admission->NotifyAll();
    });
  }
  if (admitted_count == 0) queues_.queues_.erase(role_id_);
}

bool RoleQueues::Ticket::IsAdmitted() const {
  const std::lock_guard lock(queues_.mutex_);
  return is_admitted_;
}

Task<> RoleQueues::Ticket::WaitForAdmission() {
  while (!IsAdmitted()) co_await admission_->Wait();
}

}  // namespace snapshard
