#include "coordinator/session/host/admission_control.h"

#include "common/metrics.h"

namespace snapshard {
namespace {

Histogram admission_histogram("coordinator_admission_wait_seconds",
                              "Time in the admission queue, of the transactions that had to wait.");

}  // namespace

void AdmissionControl::Ticket::Acquire() {
  if (is_linked()) return;
  start_time_ = control_.loop_.GetTime();
  control_.running_.push_back(*this);
  control_.contention_end_time_ = start_time_ + kContentionWindow;
}

bool AdmissionControl::Ticket::TryAcquire() {
  if (is_linked()) return true;
  if (!control_.queue_.empty() || !control_.HasCapacity()) return false;
  control_.Admit(*this);
  return true;
}

Task<> AdmissionControl::Ticket::WaitForAdmission() {
  start_time_ = control_.loop_.GetTime();
  is_queued_ = true;
  control_.queue_.push_back(*this);
  control_.admission_call_.Schedule();
  while (is_queued_) co_await is_admitted_.Wait();
}

void AdmissionControl::Ticket::Release() {
  if (!is_linked()) return;
  auto& list = std::exchange(is_queued_, false) ? control_.queue_ : control_.running_;
  list.erase(list.iterator_to(*this));
  if (!control_.queue_.empty()) control_.admission_call_.Schedule();
}

AdmissionControl::AdmissionControl(EventLoop& loop, size_t max_running_count,
                                   size_t max_turn_admission_count)
    : loop_(loop),
      max_running_count_(max_running_count),
      max_turn_admission_count_(max_turn_admission_count),
      admission_call_(loop, TurnPhase::kResume, [this] { AdmitQueuedTickets(); }),
      end_of_turn_call_(loop, TurnPhase::kOutput, [this] { EndTurn(); }),
      next_turn_timer_(loop.CreateTimer([this] {
        turn_admission_count_ = 0;
        AdmitQueuedTickets();
      })),
      expiry_deadline_(loop, [this] { AdmitQueuedTickets(); }) {}

Duration AdmissionControl::ChargeBulkWork(Duration duration) {
  const TimePoint now = loop_.GetTime();
  if (now >= contention_end_time_) return Duration::zero();
  bulk_resume_time_ =
      std::max(now, bulk_resume_time_) + std::min(kBulkPauseFactor * duration, kMaxBulkPause);
  return bulk_resume_time_ - now;
}

bool AdmissionControl::HasCapacity() {
  if (turn_admission_count_ == max_turn_admission_count_) return false;
  while (running_.size() >= max_running_count_) {
    if (loop_.GetTime() - running_.front().start_time_ < kMaxCountedDuration) return false;
    running_.pop_front();
  }
  return true;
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
    admission_histogram.Record(loop_.GetTime() - ticket.start_time_);
    ticket.is_queued_ = false;
    Admit(ticket);
    ticket.is_admitted_.NotifyAll();
  }
  if (queue_.empty() || running_.size() < max_running_count_) return expiry_deadline_.Clear();
  const Duration remaining = running_.front().start_time_ + kMaxCountedDuration - loop_.GetTime();
  expiry_deadline_.Set(std::max<Duration>(remaining, std::chrono::milliseconds(1)));
}

}  // namespace snapshard
