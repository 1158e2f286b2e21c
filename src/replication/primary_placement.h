#pragma once

#include <array>
#include <bitset>
#include <deque>
#include <optional>
#include <utility>

#include "replication/messages.h"

namespace snapshard::replication {

// How long the preferred member must be healthy before the primary's role returns to it. A random
// part of up to kMaxReturnJitter spreads the handovers of a machine's groups.
inline constexpr Duration kMinReturnDelay = std::chrono::seconds(30);
inline constexpr Duration kMaxReturnJitter = std::chrono::seconds(10);

// Detects when a working primary should hand over: because its machine is much slower than both
// standbys', or to return the role to the preferred member. A state machine without I/O, one on
// each member. It compares latencies only with those of the peers, so a group that is slow as a
// whole stays put. For a data group, the manager's PrimaryBalancer has the decision.
class PrimaryPlacement {
 public:
  // What a primary knows at the end of a window.
  struct Observation {
    Duration cpu_time{};  // Of the loop's thread, cumulative.
    bool is_preferred_member_recovered = false;
    bool is_preferred_member_current = false;
    HostLoad host_load;
    std::array<bool, 2> can_standby_succeed{};
  };

  PrimaryPlacement(MemberIndex member_index, const PlacementOptions& options)
      : member_index_(member_index), options_(options) {}

  // Called on every member with the primary that it knows, as often as the caller likes.
  void RecordPrimary(Duration now, MemberIndex primary_index);
  // Likewise, with Network::GetLargeMessageSize().
  void SetLargeMessageSize(uint64_t size);
  HostLoad GetHostLoad() const { return options_.get_host_load(); }

  // The rest is for a primary. A `standby` is 0 or 1, in the order of the members' indexes.
  void StartTerm(Duration now, HandoverState state, Duration cpu_time, uint64_t random_number);
  void PinPrimary() { state_.is_pinned = true; }

  // Returns the `standby` that is the preferred member, or either one on that member itself.
  size_t GetPreferredStandby() const;

  void RecordOwnFlush(Duration duration, size_t size);
  void RecordAppendReply(size_t standby, Duration round_trip_time, Duration flush_time);
  void RecordProbeReply(size_t standby, Duration round_trip_time, const ProbeReply& reply);
  // The time from the schedule of a probe to its sending.
  void RecordProbeDelay(Duration delay) { window_.probe_delays.Add(delay); }
  // The member is running. It calls this by GetActivityDeadline(), so a longer gap is a pause.
  void RecordActivity(Duration now);
  Duration GetActivityDeadline() const;
  bool IsPlacedByManager() const;
  bool IsEnabled() const {
    return options_.leaves_degraded_member || options_.returns_to_preferred_member ||
           IsPlacedByManager();
  }
  // The mean time between measurements of the round trips among all members.
  Duration GetProbeInterval() const;

  Duration GetWindowEnd() const;
  // Requires: now >= GetWindowEnd().
  std::optional<HandoverRequest> EndWindow(Duration now, const Observation& observation);
  // Returns the report of the last window once, if IsPlacedByManager().
  std::optional<PlacementReport> TakeReport() { return std::exchange(report_, std::nullopt); }
  HandoverState GetSuccessorState(HandoverCause cause) const;

 private:
  // Whether a condition held in each of the last windows.
  using WindowHistory = std::bitset<7>;

  struct Samples {
    void Add(Duration sum, int64_t sample_count = 1);
    // False unless both have samples.
    bool IsMuchSlowerThan(const Samples& other) const;
    uint32_t GetMeanMicroseconds() const;  // 0 without samples.
    bool HasSlowMean() const;              // For round trips.
    Samples SubtractFromMean(Duration delay) const;

    Duration total{};
    int64_t count = 0;
    Duration max{};
  };

  struct StandbySamples {
    Samples round_trips;
    Samples flushes;
    Duration max_round_trip{};
    std::optional<HostLoad> host_load;
  };

  struct Window {
    Duration start_time{};
    Duration start_cpu_time{};
    size_t written_size = 0;
    uint64_t large_message_size = 0;
    std::optional<Duration> paused_time;  // Measured only after a slow window.
    Duration time_between_pauses{};
    Samples probe_delays;
    Samples own_flushes;
    Samples standby_round_trips;  // Between the standbys.
    std::array<StandbySamples, 2> standbys;
  };

  MemberIndex GetMemberIndex(size_t standby) const;
  bool IsReturnPending() const;
  Samples UpdateRoundTripBaseline();
  // Returns whether both links were affected in this window.
  bool UpdateSlowLinks(Duration scheduling_delay);
  // Returns whether there is one.
  bool UpdateDegradedStandbys();
  Duration EstimateSchedulingDelay(const HostLoad& load) const;
  bool IsStalledByOtherWork(const HostLoad& load) const;
  bool IsSlowOnlyByMildPauses() const;
  std::optional<HandoverRequest> CheckDegradation(Duration now, const Observation& observation);
  std::optional<HandoverRequest> CheckCpuSteal(const Observation& observation);
  std::optional<HandoverRequest> CheckReturn(Duration now, const Observation& observation);
  PlacementReport BuildReport(Duration now, const Observation& observation) const;

  const MemberIndex member_index_;
  const PlacementOptions options_;

  std::optional<MemberIndex> primary_index_;
  std::array<std::optional<Duration>, kMemberCount> role_loss_times_;
  std::optional<Duration> return_time_;  // When the preferred member last took over.
  int failed_return_count_ = 0;          // Consecutive returns after which it soon lost the role.
  uint64_t large_message_size_ = 0;

  HandoverState state_;
  Duration term_start_time_{};
  Window window_;
  bool needs_frequent_probes_ = false;
  std::deque<Samples> standby_round_trips_;  // Of the last windows that have any.
  WindowHistory slow_flushes_;
  WindowHistory slow_network_;
  std::bitset<30> mild_pauses_;
  Duration activity_time_{};
  Duration pause_end_time_{};
  Duration pause_measurement_end_time_{};
  std::array<WindowHistory, 2> slow_links_;
  std::array<WindowHistory, 2> slow_standbys_;
  std::array<WindowHistory, 2> standbys_with_less_steal_;
  WindowHistory slow_preferred_member_;
  WindowHistory starved_preferred_member_;
  Duration preferred_member_healthy_time_{};
  Duration return_jitter_{};
  std::optional<PlacementReport> report_;
};

}  // namespace snapshard::replication
