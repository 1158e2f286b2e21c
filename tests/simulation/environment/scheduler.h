#pragma once

#include <cstdint>
#include <memory>
#include <queue>
#include <string>
#include <string_view>
#include <vector>

#include "common/functional.h"
#include "runtime/event_loop.h"
#include "simulation/environment/random.h"

namespace snapshard::simulation {

// One run of a node's process, from its start to its crash.
struct Process {
  std::string name;
  bool is_alive = true;
  bool has_lost_power = false;
  bool is_paused = false;
  Duration resume_time{};  // The end of its last pause.
  std::vector<Function<void()>> events_during_pause;
};

// The simulated time, and the only source of order and randomness.
class Scheduler {
 public:
  explicit Scheduler(uint64_t seed) : random_(seed) {}

  Duration GetTime() const { return now_; }
  Random& GetRandom() { return random_; }

  // Events of equal time run in the order of these calls. An event of a process is dropped if that
  // is dead, and postponed while it is paused.
  void Schedule(Duration delay, Function<void()> event, std::shared_ptr<Process> process = nullptr);
  void Resume(const std::shared_ptr<Process>& process);
  // Destroys `object` as soon as no event is running.
  void Retire(std::shared_ptr<void> object);

  // Runs the next event and returns true, or advances the time to `deadline` if that comes first.
  bool RunNextEvent(Duration deadline);
  // The process of the running event, or null.
  const Process* GetCurrentProcess() const { return current_process_; }

  // Two runs with equal hashes had the same event times and messages.
  uint64_t GetTraceHash() const { return trace_hash_; }
  void AddToTrace(std::string_view bytes);
  uint64_t GetEventCount() const { return event_count_; }

 private:
  struct Event {
    Function<void()> callback;
    std::shared_ptr<Process> process;
  };

  struct QueueEntry {
    Duration time;
    uint64_t sequence_number;
    size_t event_index;

    auto operator<=>(const QueueEntry&) const = default;
  };

  void RunEvent(Event event);

  Random random_;
  Duration now_{};
  std::priority_queue<QueueEntry, std::vector<QueueEntry>, std::greater<>> queue_;
  std::vector<Event> events_;
  std::vector<size_t> free_event_indexes_;
  uint64_t event_count_ = 0;
  bool is_running_event_ = false;
  const Process* current_process_ = nullptr;
  std::vector<std::shared_ptr<void>> retired_objects_;
  uint64_t trace_hash_ = 0;
};

}  // namespace snapshard::simulation
