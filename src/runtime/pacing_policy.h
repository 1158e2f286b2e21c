#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "common/functional.h"
#include "runtime/event_loop.h"

namespace snapshard {

// What coordinators ask of the log batches of the data groups, each until its deadline.
struct GridDeadlines {
  TimePoint request;
  TimePoint veto;  // Overrides every request.
};

// What a loop tells the loops that read its output. Only timing depends on it.
struct PacingHints {
  TimePoint polling_deadline;
  Duration turn_interval{};   // Of the writer's own saturation.
  GridDeadlines local_grid;   // Set by the coordinators of this host.
  GridDeadlines remote_grid;  // Set by those of other hosts.
};

// Decides how one event loop waits: whether it polls, when its next turn starts, and when its log
// starts the next batch. A state machine without I/O; README.md has the rules and their invariants.
class PacingPolicy {
 public:
  static constexpr Duration kMaxPollingDuration = std::chrono::milliseconds(10);
  static constexpr Duration kLoadCheckInterval = std::chrono::milliseconds(10);

  static constexpr Duration kWindowDuration = std::chrono::milliseconds(20);
  static constexpr size_t kMinActiveSocketCount = 48;
  static constexpr Duration kMaxTurnInterval = std::chrono::microseconds(600);

  // Multiples of these on the monotonic clock, which all processes of a host share.
  static constexpr Duration kTurnGridPeriod = std::chrono::microseconds(750);
  static constexpr Duration kBatchGridPeriod = 10 * kTurnGridPeriod;
  static constexpr Duration kClientWindowDuration = std::chrono::milliseconds(100);
  static constexpr Duration kGridDuration = 2 * kClientWindowDuration;
  // A shorter time from a reply to the client's next request is no pause.
  static constexpr Duration kMinPauseDuration = std::chrono::milliseconds(10);
  // A client that sends more requests without a pause is latency-bound.
  static constexpr int64_t kMaxUnpausedRequestCount = 32;
  // A transaction that takes longer, without its pauses, is slow.
  static constexpr Duration kMaxTransactionLatency = std::chrono::milliseconds(25);

  // What the policy keeps for each socket.
  struct SocketState {
    uint64_t window_number = 0;
    std::optional<TimePoint> reply_time;              // Until the client's next request.
    std::optional<TimePoint> transaction_start_time;  // Moved forward by each pause.
    int64_t unpaused_request_count = 0;
  };

  // With a `polling_core_count` of 0, the loop never polls, and `count_runnable_threads` may be
  // null. That function counts the threads of all processes of the host.
  explicit PacingPolicy(size_t polling_core_count = 0,
                        Function<size_t()> count_runnable_threads = nullptr)
      : polling_core_count_(polling_core_count),
        count_runnable_threads_(std::move(count_runnable_threads)) {}

  void RecordSocketEvent(SocketState& socket);
  void RecordClientRequest(SocketState& socket, TimePoint now);
  static void RecordClientReply(SocketState& socket, TimePoint now) { socket.reply_time = now; }
  void RecordTransactionEnd(SocketState& socket, TimePoint now);
  // The current turn, which started at `now`, has input that came with `hints`. Accepts any values.
  void RecordPeerHints(const PacingHints& hints, TimePoint now);
  // Accepts any `deadline`, and limits it to kMaxPollingDuration after `now`.
  void RequestPolling(TimePoint deadline, TimePoint now);
  // Returns the earliest start of the next turn.
  TimePoint EndTurn(TimePoint start_time, TimePoint end_time);

  // Whether a loop without work busy-polls instead of sleeping.
  bool ShouldPoll(TimePoint now);
  // Returns the minimum time from a batch that starts at `now` to the next one.
  Duration GetBatchDelay(TimePoint now) const;
  const PacingHints& GetHints() const { return hints_; }

 private:
  struct ClientCounts {
    int64_t request_count = 0;
    int64_t pause_count = 0;
    int64_t latency_bound_request_count = 0;
    int64_t transaction_count = 0;
    int64_t slow_transaction_count = 0;
  };

  void EndWindow(TimePoint end_time);
  void EndClientWindow(TimePoint end_time);

  const size_t polling_core_count_;
  Function<size_t()> count_runnable_threads_;
  TimePoint next_load_check_time_;
  bool has_spare_cores_ = false;

  // A deadline is reset once it has passed, since a peer in another time namespace may take it for
  // the future.
  PacingHints hints_;
  Duration peer_turn_interval_{};  // The highest of the current turn.

  uint64_t window_number_ = 1;
  TimePoint window_start_time_;
  Duration busy_time_{};
  size_t active_socket_count_ = 0;

  TimePoint client_window_start_time_;
  ClientCounts client_counts_;
  bool are_turns_on_grid_ = false;
};

}  // namespace snapshard
