#include "coordinator/session/host/admission_control.h"

#include "common/metrics.h"

namespace snapshard {
namespace {

Histogram admission_histogram("coordinator_admission_wait_seconds",
                              "Time in the admission queue, of the transactions that had to wait.");

}  // namespace

void AdmissionControl::Ticket::Acquire() {
  if (is_linked() || std::exchange(is_acquired_, true)) return;
  control_.contention_end_time_ = control_.loop_.GetTime() + kContentionWindow;
}

bool AdmissionControl::Ticket::TryAcquire() {
  if (is_acquired_) return true;
  if (!control_.queue_.empty() || !control_.HasCapacity()) return false;
  control_.Admit(*this);
  return true;
}

Task<> AdmissionControl::Ticket::WaitForAdmission() {
  queue_time_ = control_.loop_.GetTime();
  control_.queue_.push_back(*this);
  control_.admission_call_.Schedule();
  while (is_linked()) co_await is_admitted_.Wait();
}

void AdmissionControl::Ticket::Release() {
  is_acquired_ = false;
  if (is_linked()) control_.queue_.erase(control_.queue_.iterator_to(*this));
}

AdmissionControl::AdmissionControl(EventLoop& loop, size_t max_turn_admission_count)
    : loop_(loop),
      max_turn_admission_count_(max_turn_admission_count),
      admission_call_(loop, TurnPhase::kResume, [this] { AdmitQueuedTickets(); }),
      end_of_turn_call_(loop, TurnPhase::kOutput, [this] { EndTurn(); }),
      next_turn_timer_(loop.CreateTimer([this] {
        turn_admission_count_ = 0;
        AdmitQueuedTickets();
      })) {}

Duration AdmissionControl::ChargeBulkWork(Duration duration) {
  const TimePoint now = loop_.GetTime();
  if (now >= contention_end_time_) return Duration::zero();
  bulk_resume_time_ =
      std::max(now, bulk_resume_time_) + std::min(kBulkPauseFactor * duration, kMaxBulkPause);
  return bulk_resume_time_ - now;
}

void AdmissionControl::Admit(Ticket& ticket) {
  ticket.Acquire();
  if (++turn_admission_count_ == 1) end_of_turn_call_.Schedule();
}

void AdmissionControl::EndTurn() {
  if (queue_.empty()) {
    turn_admission_count_ = 0;
  } else {
    // Calls that are scheduled now would still run in this turn.
    next_turn_timer_->Start(Duration::zero());
  }
}

void AdmissionControl::AdmitQueuedTickets() {
  while (!queue_.empty() && HasCapacity()) {
    Ticket& ticket = queue_.front();
    queue_.pop_front();
    admission_histogram.Record(loop_.GetTime() - ticket.queue_time_);
    Admit(ticket);
    ticket.is_admitted_.NotifyAll();
  }
}

}  // namespace snapshard
