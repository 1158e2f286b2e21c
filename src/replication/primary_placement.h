#pragma once

#include <bitset>
#include <optional>
#include <string>

#include "replication/member_health.h"
#include "replication/messages.h"

namespace snapshard::replication {

// How long member 0 must be healthy before the primary's role returns to it. A random part of up to
// kMaxReturnJitter spreads the handovers of a machine's groups.
inline constexpr Duration kMinReturnDelay = std::chrono::seconds(30);
inline constexpr Duration kMaxReturnJitter = std::chrono::seconds(10);
inline constexpr Duration kHealthWindowDuration = std::chrono::milliseconds(400);

// Decides when a working primary hands over: because its MemberHealth is poor, or to return the
// role to member 0. A state machine without I/O, one on each member.
class PrimaryPlacement {
 public:
  struct Handover {
    std::optional<MemberIndex> target;
    HandoverState state;
    std::string reason;
  };

  // What a primary knows at the end of a window.
  struct Observation {
    Duration cpu_time{};  // Of the loop's thread, cumulative.
    bool is_first_member_recovered = false;
    bool is_first_member_current = false;
  };

  PrimaryPlacement(MemberIndex member_index, const PlacementOptions& options)
      : member_index_(member_index), options_(options) {}

  // Called on every member with the primary that it knows, as often as the caller likes.
  void RecordPrimary(Duration now, MemberIndex primary_index);

  // The rest is for a primary.
  void StartTerm(Duration now, HandoverState state, Duration cpu_time, uint64_t random_number);
  void PinPrimary() { state_.is_pinned = true; }

  MemberHealth& GetHealth() { return health_; }
  void RecordOwnFlush(Duration duration, size_t size);
  bool IsEnabled() const {
    return options_.leaves_degraded_member || options_.returns_to_first_member;
  }
  // The mean time between measurements of the round trips among all members.
  Duration GetProbeInterval() const;
  // Whether the member has been slow in most of the last windows.
  bool IsDegraded(MemberIndex member_index) const;

  Duration GetWindowEnd() const { return window_.start_time + kHealthWindowDuration; }
  // Requires: now >= GetWindowEnd().
  std::optional<Handover> EndWindow(Duration now, const Observation& observation);

 private:
  struct Window {
    Duration start_time{};
    Duration start_cpu_time{};
    size_t written_size = 0;
  };

  bool IsReturnPending() const;
  bool IsBusy(Duration now, const Observation& observation) const;
  std::optional<Handover> CheckDegradation(Duration now);
  std::optional<Handover> CheckReturn(Duration now, const Observation& observation);

  const MemberIndex member_index_;
  const PlacementOptions options_;

  std::optional<MemberIndex> primary_index_;
  std::optional<Duration> return_time_;  // When member 0 last took over from another member.
  int failed_return_count_ = 0;          // Consecutive returns after which it soon lost the role.

  HandoverState state_;
  Duration term_start_time_{};
  Duration degraded_time_{};  // When this member was last degraded, or its term started.
  Window window_;
  MemberHealth health_;
  bool needs_frequent_probes_ = false;
  std::bitset<MemberHealth::kWindowCount> first_member_lags_;
  Duration first_member_healthy_time_{};
  Duration return_jitter_{};
};

}  // namespace snapshard::replication
