#pragma once

// What a data primary and the manager exchange about the placement of that primary.

#include <array>
#include <chrono>
#include <cstdint>
#include <optional>

#include "common/host_load.h"
#include "common/node_id.h"

namespace snapshard {

enum class HandoverCause : uint8_t {
  kSlowDisk,
  kSlowNetwork,
  kLastingPauses,
  kCpuSteal,
  kPreferredMember,
  kCpuContention,  // Only the manager can detect it.
};

struct HandoverRequest {
  HandoverCause cause = HandoverCause::kSlowDisk;
  std::optional<uint16_t> target;  // Without one, any standby will do.

  bool operator==(const HandoverRequest&) const = default;
  SNAPSHARD_FIELDS(cause, target)
};

// Only a failure, an operator or a degraded primary undoes a planned move sooner.
inline constexpr std::chrono::minutes kMinMoveReversalDelay{5};

// A primary's measurements of about one second.
struct PlacementReport {
  struct Member {
    HostLoad host_load;
    bool can_succeed = false;         // It is a current standby, with a working store and link.
    bool was_recent_primary = false;  // It has lost that role within kMinMoveReversalDelay.

    SNAPSHARD_FIELDS(host_load, can_succeed, was_recent_primary)
  };

  std::array<Member, kMemberCount> members;
  // The primary's own finding: it is degraded, or the preferred member has recovered.
  std::optional<HandoverRequest> proposal;
  bool is_pinned = false;  // An operator has chosen this primary.
  bool was_moved = false;  // A recent handover for slowness has made it the primary.
  std::optional<uint16_t> primary_zone_member;
  uint32_t requests_per_second = 0;
  uint32_t locking_requests_per_second = 0;  // A part of requests_per_second.
  uint32_t round_trip_us = 0;                // The mean of its probes to both standbys.
  uint32_t flush_time_us = 0;                // The mean of its own flushes.

  SNAPSHARD_FIELDS(members, proposal, is_pinned, primary_zone_member, requests_per_second,
                   locking_requests_per_second, round_trip_us, flush_time_us, was_moved)
};

}  // namespace snapshard
