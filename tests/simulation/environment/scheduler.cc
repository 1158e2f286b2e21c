#include "simulation/environment/scheduler.h"

#include <xxhash.h>

#include <utility>

namespace snapshard::simulation {

void Scheduler::Schedule(Duration delay, Function<void()> event, std::shared_ptr<Process> process) {
  if (free_event_indexes_.empty()) {
    free_event_indexes_.push_back(events_.size());
    events_.emplace_back();
  }
  const size_t index = free_event_indexes_.back();
  free_event_indexes_.pop_back();
  events_[index] = {std::move(event), std::move(process)};
  queue_.push({now_ + delay, ++event_count_, index});
}

void Scheduler::Resume(const std::shared_ptr<Process>& process) {
  process->is_paused = false;
  process->resume_time = GetTime();
  for (Function<void()>& event : std::exchange(process->events_during_pause, {})) {
    Schedule(Duration::zero(), std::move(event), process);
  }
}

void Scheduler::Retire(std::shared_ptr<void> object) {
  if (is_running_event_) retired_objects_.push_back(std::move(object));
}

bool Scheduler::RunNextEvent(Duration deadline) {
  CHECK(!is_running_event_);
  if (queue_.empty() || queue_.top().time > deadline) {
    now_ = std::max(now_, deadline);
    return false;
  }
  const QueueEntry entry = queue_.top();
  queue_.pop();
  now_ = entry.time;
  trace_hash_ = trace_hash_ * 31 + now_.count();
  free_event_indexes_.push_back(entry.event_index);
  is_running_event_ = true;
  RunEvent(std::move(events_[entry.event_index]));
  is_running_event_ = false;
  retired_objects_.clear();
  return true;
}

void Scheduler::RunEvent(Event event) {
  if (event.process != nullptr && !event.process->is_alive) return;
  if (event.process != nullptr && event.process->is_paused) {
    event.process->events_during_pause.push_back(std::move(event.callback));
    return;
  }
  current_process_ = event.process.get();
  event.callback();
  current_process_ = nullptr;
}

void Scheduler::AddToTrace(std::string_view bytes) {
  trace_hash_ = XXH3_64bits_withSeed(bytes.data(), bytes.size(), trace_hash_);
}

}  // namespace snapshard::simulation
