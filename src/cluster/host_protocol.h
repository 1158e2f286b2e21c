#pragma once

// The requests of Service::kAdministration about hosts. A manager standby only tells its
// membership, so that an agent can find a primary that has moved.

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/membership.h"
#include "common/fields.h"

namespace snapshard::cluster {

enum class HostState : uint8_t {
  kActive,
  kDraining,  // Its members move to other hosts.
  kLost,      // They do so even in a group that has no primary without them.
};

// The hosts whose agents have ever reported, and those that an operator has named.
using HostStates = std::map<std::string, HostState>;

// The bytes of manager::SetMembership.
struct LoggedMembership {
  Membership membership;
  HostStates host_states;

  bool operator==(const LoggedMembership&) const = default;
  SNAPSHARD_FIELDS(membership, host_states)
};

// A primary's knowledge of one of its standbys.
enum class StandbyHealth : uint8_t {
  kBehind,  // Also one that has been disconnected, but is still a voter.
  kCurrent,
  kAbsent,  // Disconnected, and no voter.
};

// One data directory of a member, which may be that of an earlier generation.
struct MemberReport {
  NodeId node_id;
  uint32_t generation = 0;
  uint64_t store_size = 0;  // In bytes.
  bool is_running = false;
  bool is_ready = false;
  // Set on a primary, by member index.
  std::optional<std::array<StandbyHealth, kMemberCount>> standbys;
  std::optional<uint16_t> non_voter_index;  // According to this member's log.

  SNAPSHARD_FIELDS(node_id, generation, store_size, is_running, is_ready, standbys, non_voter_index)
};

// A download of the store of `member`, which still runs on a draining host, by its next host.
struct Prefetch {
  NodeId member;
  // In a reply, the primary. In a report, it is unused.
  uint16_t source_index = 0;
  // In a report: another download would not shorten the catch-up of the member's successor.
  bool is_complete = false;

  SNAPSHARD_FIELDS(member, source_index, is_complete)
};

// Sent by each host's agent twice a second, and answered by a HostReply.
struct HostReport {
  std::string host;
  uint32_t max_member_count = 0;
  uint64_t available_size = 0;  // In bytes.
  std::vector<MemberReport> members;
  uint64_t known_revision = 0;
  // Set if the host's configuration has a change that the membership of `known_revision` lacks.
  std::optional<Membership> membership;
  std::optional<Prefetch> prefetch;
  // The host has a stopped data member, so a deposed primary must not answer.
  bool needs_current_membership = false;

  SNAPSHARD_FIELDS(host, max_member_count, available_size, members, known_revision, membership,
                   prefetch, needs_current_membership)
  SNAPSHARD_ADDED_IN(6)
};

struct HostReply {
  bool is_from_primary = false;
  uint64_t revision = 0;
  std::optional<Membership> membership;  // Omitted if the report has named `revision`.
  HostState state = HostState::kActive;
  // The host's members whose groups have formed, and which can therefore start without a directory.
  std::vector<NodeId> seedable_members;
  // The reported directories of replaced members that their groups no longer need.
  std::vector<NodeId> obsolete_directories;
  std::optional<Prefetch> prefetch;

  SNAPSHARD_FIELDS(is_from_primary, revision, membership, state, seedable_members,
                   obsolete_directories, prefetch)
};

// Repeated until its HostStateReply shows that it has taken effect.
struct HostStateRequest {
  std::string host;
  HostState state = HostState::kActive;
  bool is_query = false;  // Only asks for the progress.

  SNAPSHARD_FIELDS(host, state, is_query)
  SNAPSHARD_ADDED_IN(6)
};

struct HostStateReply {
  Status rejection;
  HostState state = HostState::kActive;
  // A sentence for each member that has not left the host, or whose successor has not caught up.
  std::vector<std::string> pending_work;

  SNAPSHARD_FIELDS(rejection, state, pending_work)
};

}  // namespace snapshard::cluster
