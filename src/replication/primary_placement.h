#pragma once

#include <array>
#include <bitset>
#include <deque>
#include <optional>
#include <string_view>

#include "replication/messages.h"

namespace snapshard::replication {

// How long the preferred member must be healthy before the primary's role returns to it. A random
// part of up to kMaxReturnJitter spreads the handovers of a machine's groups.
inline constexpr Duration kMinReturnDelay = std::chrono::seconds(30);
inline constexpr Duration kMaxReturnJitter = std::chrono::seconds(10);

// Decides when a working primary hands over: because its machine is much slower than both
// standbys', or to return the role to the preferred member. A state machine without I/O, one on
// each member. It compares latencies only with those of the peers, so a group that is slow as a
// whole stays put.
class PrimaryPlacement {
 public:
  struct Handover {
    std::optional<MemberIndex> target;
    HandoverState state;
    std::string_view reason;
  };

  // What a primary knows at the end of a window.
  struct Observation {
    Duration cpu_time{};  // Of the loop's thread, cumulative.
    bool is_preferred_member_recovered = false;
    bool is_preferred_member_current = false;
    HostLoad host_load;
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
  bool IsEnabled() const {
    return options_.leaves_degraded_member || options_.returns_to_preferred_member;
  }
  // The mean time between measurements of the round trips among all members.
  Duration GetProbeInterval() const;

  Duration GetWindowEnd() const;
  // Requires: now >= GetWindowEnd().
  std::optional<Handover> EndWindow(Duration now, const Observation& observation);

 private:
  // Whether a condition held in each of the last windows.
  using WindowHistory = std::bitset<7>;

  struct Samples {
    void Add(Duration sum, int64_t sample_count = 1);
    // False unless both have samples.
    bool IsMuchSlowerThan(const Samples& other) const;
    bool HasSlowMean() const;  // For round trips.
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
    Samples own_flushes;
    Samples standby_round_trips;  // Between the standbys.
    std::array<StandbySamples, 2> standbys;
  };

  bool IsReturnPending() const;
  Samples UpdateRoundTripBaseline();
  // Returns whether both links were affected in this window.
  bool UpdateSlowLinks(Duration scheduling_delay);
  // Returns whether there is one.
  bool UpdateDegradedStandbys();
  Duration EstimateSchedulingDelay(const HostLoad& load) const;
  bool IsStalledByOtherWork(const HostLoad& load) const;
  std::optional<Handover> CheckDegradation(Duration now, const Observation& observation);
  std::optional<Handover> CheckCpuSteal(const Observation& observation);
  std::optional<Handover> CheckReturn(Duration now, const Observation& observation);

  const MemberIndex member_index_;
  const PlacementOptions options_;

  std::optional<MemberIndex> primary_index_;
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
  std::array<WindowHistory, 2> slow_links_;
  std::array<WindowHistory, 2> slow_standbys_;
  std::array<WindowHistory, 2> standbys_with_less_steal_;
  WindowHistory slow_preferred_member_;
  WindowHistory starved_preferred_member_;
  Duration preferred_member_healthy_time_{};
  Duration return_jitter_{};
};

}  // namespace snapshard::replication
