#pragma once

// What a data primary and the manager exchange about the placement of that primary.

#include <array>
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

// A primary's measurements of about one second.
struct PlacementReport {
  struct Member {
    HostLoad host_load;
    bool can_succeed = false;  // It is a current standby, with a working store and link.

    SNAPSHARD_FIELDS(host_load, can_succeed)
  };

  std::array<Member, kMemberCount> members;
  // The primary's own finding: it is degraded, or the preferred member has recovered.
  std::optional<HandoverRequest> proposal;
  bool is_pinned = false;  // An operator has chosen this primary.
  std::optional<uint16_t> primary_zone_member;
  uint32_t requests_per_second = 0;
  uint32_t locking_requests_per_second = 0;  // A part of requests_per_second.
  uint32_t round_trip_us = 0;                // The mean of its probes to both standbys.

  SNAPSHARD_FIELDS(members, proposal, is_pinned, primary_zone_member, requests_per_second,
                   locking_requests_per_second, round_trip_us)
};

}  // namespace snapshard
