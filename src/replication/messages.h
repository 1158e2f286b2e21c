#pragma once

// The messages of Service::kReplication. They may be lost, delayed, duplicated or reordered.

#include <array>
#include <compare>
#include <cstdint>
#include <optional>
#include <string_view>
#include <tuple>
#include <variant>
#include <vector>

#include "common/fields.h"
#include "common/node_id.h"
#include "replication/replicated_log.h"

namespace snapshard::replication {

using MemberIndex = uint16_t;
using Generations = std::array<uint32_t, kMemberCount>;
// A random number that identifies one start of a member. 0 means unknown.
using Incarnation = uint64_t;

// Marks each entry that was logged while a member was no voter. Only the two other members can
// commit such an entry.
struct VoterRemoval {
  MemberIndex member_index = 0;
  // The member is leaving or joining the voters, so elections and restarts still depend on it.
  bool is_joint = false;

  bool operator==(const VoterRemoval&) const = default;
  SNAPSHARD_FIELDS(member_index, is_joint)
};

inline bool IsRemoved(const std::optional<VoterRemoval>& removal, MemberIndex member_index) {
  return removal && removal->member_index == member_index;
}

// Of two logs, the one whose last position compares greater is the more current.
struct LogPosition {
  Term term = 0;
  LogIndex index = 0;
  // Of the entry, which `term` and `index` identify. Frames and checkpoints thus carry the voters.
  std::optional<VoterRemoval> removal;

  bool operator==(const LogPosition& other) const { return std::is_eq(*this <=> other); }
  std::strong_ordering operator<=>(const LogPosition& other) const {
    return std::tie(term, index) <=> std::tie(other.term, other.index);
  }
  SNAPSHARD_FIELDS(term, index)
  SNAPSHARD_ADDED_FIELDS(AddedIn<6>(removal))
};

struct EntryView {
  Term term = 0;
  std::string_view payload;
  std::optional<VoterRemoval> removal;

  LogPosition GetPosition(LogIndex index) const { return {term, index, removal}; }
  SNAPSHARD_FIELDS(term, payload)
  SNAPSHARD_ADDED_FIELDS(AddedIn<6>(removal))
};

// Announces the sender's incarnation. One that names the receiver's incarnation was sent after the
// receiver started, so it reports a current term.
struct Hello {
  Generations generations{};
  bool needs_reply = false;
  LogPosition last;
  bool is_recovering = true;
  // The sender has found at its start that it lacks entries, and has not recovered since.
  bool has_lost_entries = false;
  // Set if it has lost only its store: the end of its undamaged log.
  std::optional<LogPosition> intact_log_end;

  SNAPSHARD_FIELDS(generations, needs_reply, last, is_recovering, has_lost_entries, intact_log_end)
};

// A pre-vote asks whether the sender could win the next term, and changes no state.
struct VoteRequest {
  bool is_pre_vote = false;
  LogPosition last;

  SNAPSHARD_FIELDS(is_pre_vote, last)
};

struct VoteReply {
  bool is_pre_vote = false;
  bool is_granted = false;
  bool is_recovering = false;

  SNAPSHARD_FIELDS(is_pre_vote, is_granted, is_recovering)
};

enum class StoreHealth : uint8_t {
  kIntact,  // No damage is known.
  kDamaged,
  kRepairing,  // From the request for a repair until the member has caught up, or has failed.
};

struct ErasureProgress {
  enum class Obstacle : uint8_t {
    kWriteBack,
    kCompaction,
    kLog,
    kHold,  // No longer sent.
    kTransfer,
    kFailure,
    kArchiveHold,
    kSlotHold,
    kFreeSpace,
    kStoreDamage,
  };

  LogIndex erased_index = 0;
  Obstacle obstacle = Obstacle::kWriteBack;  // Of the erasure of a higher index.

  SNAPSHARD_FIELDS(erased_index, obstacle)
};

// Without entries, a heartbeat.
struct AppendRequest {
  // Incremented whenever the primary rewinds, so that it can ignore rejections of older requests.
  uint64_t probe_number = 0;
  LogPosition previous;
  LogIndex commit_index = 0;
  LogIndex last_index = 0;
  // All three members have flushed the log up to this index.
  LogIndex replicated_index = 0;
  int64_t send_time_us = 0;  // On the primary's clock. Only for the round trip time.
  // The primary no longer has the entries that the receiver lacks.
  bool needs_checkpoint = false;
  bool may_repair = false;  // The receiver may fetch a checkpoint to replace its damaged store.
  std::vector<EntryView> entries;
  LogIndex erasure_index = 0;  // The primary has erased up to it, and waits for its standbys.

  SNAPSHARD_FIELDS(probe_number, previous, commit_index, last_index, replicated_index, send_time_us,
                   needs_checkpoint, may_repair, erasure_index, entries)
};

struct AppendReply {
  // The sender's durable log equals the primary's up to this index.
  LogIndex flushed_index = 0;
  bool is_recovering = false;
  bool is_stalled = false;
  // The send_time_us of the last request, plus the time since its arrival.
  int64_t send_time_us = 0;
  int64_t flush_time_us = 0;  // The duration of the flush that has just ended, or 0.
  StoreHealth store_health = StoreHealth::kIntact;
  ErasureProgress erasure;
  bool lacks_free_space = false;

  SNAPSHARD_FIELDS(flushed_index, is_recovering, is_stalled, send_time_us, flush_time_us,
                   store_health, erasure)
  SNAPSHARD_ADDED_FIELDS(AddedIn<5>(lacks_free_space))
};

struct AppendRejection {
  uint64_t probe_number = 0;
  // The last position at which the sender's log can still match the primary's.
  LogPosition hint;

  SNAPSHARD_FIELDS(probe_number, hint)
};

// What a primary passes to its successor's PrimaryPlacement.
struct HandoverState {
  bool is_pinned = false;  // An operator has chosen the successor.
  uint8_t degraded_predecessor_count = 0;

  SNAPSHARD_FIELDS(is_pinned, degraded_predecessor_count)
};

// The primary has stepped down, and asks the receiver to campaign without a pre-vote.
struct CampaignRequest {
  HandoverState state;

  SNAPSHARD_FIELDS(state)
};

// The primary has stepped down because it hears no standby. They may still hear it.
struct Resignation {};

// Measures a round trip. A standby that gets one from the primary sends one to the other standby.
struct Probe {
  int64_t send_time_us = 0;

  SNAPSHARD_FIELDS(send_time_us)
};

struct ProbeReply {
  int64_t send_time_us = 0;
  // To the primary: the sender's own samples since its previous reply.
  int64_t standby_round_trip_sum_us = 0;
  uint32_t standby_round_trip_count = 0;
  HostLoad host_load;  // To the primary.

  SNAPSHARD_FIELDS(send_time_us, standby_round_trip_sum_us, standby_round_trip_count, host_load)
};

// Asks for committed entries that the sender's log has lost. They are the same on every member, so
// terms and incarnations do not matter, and LogRepair handles this and the reply instead of Raft.
struct SalvageRequest {
  LogIndex first_index = 0;
  LogIndex last_index = 0;

  SNAPSHARD_FIELDS(first_index, last_index)
  SNAPSHARD_ADDED_IN(5)
};

struct SalvagedEntry {
  LogPosition previous;
  LogEntry entry;
  std::optional<VoterRemoval> removal;  // Of `entry`.

  SNAPSHARD_FIELDS(previous, entry)
  SNAPSHARD_ADDED_FIELDS(AddedIn<6>(removal))
};

// The sender's intact entries from the request's `first_index` to `last_index`, which may be below
// the request's.
struct SalvageReply {
  LogIndex first_index = 0;
  LogIndex last_index = 0;
  bool is_conclusive = false;  // A later request would return no further entry of that range.
  std::vector<SalvagedEntry> entries;

  SNAPSHARD_FIELDS(first_index, last_index, is_conclusive, entries)
  SNAPSHARD_ADDED_IN(5)
};

struct Message {
  using Body =
      std::variant<Hello, VoteRequest, VoteReply, AppendRequest, AppendReply, AppendRejection,
                   CampaignRequest, Probe, ProbeReply, Resignation, SalvageRequest, SalvageReply>;

  Incarnation sender_incarnation = 0;
  Incarnation receiver_incarnation = 0;
  Term term = 0;
  Body body;

  SNAPSHARD_FIELDS(sender_incarnation, receiver_incarnation, term, body)
};

}  // namespace snapshard::replication
