#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "replication/batch_pacer.h"
#include "replication/lag_limit.h"
#include "replication/messages.h"
#include "replication/primary_placement.h"
#include "replication/raft_log.h"
#include "replication/standby_lag.h"
#include "runtime/event_loop.h"
#include "runtime/silence_timeout.h"

namespace snapshard::replication {

inline constexpr Duration kHeartbeatInterval = std::chrono::milliseconds(250);
// A standby campaigns, and a primary steps down, after hearing nothing for at most this long.
inline constexpr Duration kElectionTimeout = std::chrono::milliseconds(1400);
// Progress within one message counts as contact for this long. Writes wait meanwhile.
inline constexpr Duration kMaxTransferDuration = std::chrono::seconds(4);
inline constexpr Duration kDrainPollInterval = std::chrono::milliseconds(5);
// From this round trip time on, a batch does not wait for the commit of the previous one.
inline constexpr Duration kMinPipeliningRoundTrip = std::chrono::microseconds(500);
// A primary's flush is slow if it ends this long after a standby's. If all disks are slow, a
// handover cannot help.
inline constexpr Duration kSlowFlushLag = std::chrono::milliseconds(50);
// A primary hands over when the lags of its slow flushes, less the time between them, reach this.
inline constexpr Duration kMaxTotalFlushLag = std::chrono::milliseconds(1500);

// What a member stores besides its log. The vote is not part of it, because a restarted member
// counts itself as having voted.
struct DurableState {
  Term term = 0;
  Generations generations{};
  // The group has committed up to this index, even if this member has since lost the entries.
  LogIndex required_index = 0;

  bool operator==(const DurableState&) const = default;
  SNAPSHARD_FIELDS(term, generations, required_index)
};

// One atomic change of the durable log: `entries` replace everything after `previous`.
struct LogWrite {
  // The earlier log is void, and `previous` is the new base.
  bool is_reset = false;
  LogPosition previous;
  LogIndex commit_index = 0;  // At most GetLastIndex().
  std::vector<EntryView> entries;

  LogIndex GetLastIndex() const { return previous.index + entries.size(); }
  LogPosition GetLastPosition() const {
    return entries.empty() ? previous : entries.back().GetPosition(GetLastIndex());
  }
  SNAPSHARD_FIELDS(is_reset, previous, commit_index, entries)
};

// The index of RecoveredLog::lost_position if the end of the log is unreadable.
inline constexpr LogIndex kUnknownIndex = UINT64_MAX;

struct RecoveredLog {
  DurableState state;
  RaftLog log;  // Holds the payloads after `commit_index`, at least.
  LogIndex commit_index = 0;
  // Set if the member is known to have lost entries. Its log had reached this position, at least.
  std::optional<LogPosition> lost_position;
  bool is_lost_position_exact = false;  // The log files are undamaged, and end there.
};

// Executes the actions of a Raft. Views are valid only during a call, and no call may reenter it.
class RaftHost {
 public:
  virtual void SendMessage(MemberIndex receiver, const Message& message) = 0;
  // Messages that are sent after this call must not leave before `state` is durable.
  virtual void SaveState(const DurableState& state) = 0;
  // Answered by Raft::HandleLogFlushed(). One write is outstanding at most.
  virtual void WriteLog(const LogWrite& write) = 0;
  // Reads evicted entries for `receiver`. Answered by Raft::HandleEntriesRead().
  virtual void ReadEntries(MemberIndex receiver, LogIndex first_index) = 0;
  // Asks for a checkpoint from `source`, and is repeated until Raft::HandleCheckpointInstalled().
  virtual void FetchCheckpoint(MemberIndex source) = 0;
  // The group has a later generation of this member, which must therefore stop.
  virtual void HandleReplacement(uint32_t generation) = 0;
  // No member has all entries that may be committed, so this one must stop.
  virtual void HandleDataLoss(const Status& reason) = 0;
  virtual void ReportHandover(std::string_view reason) = 0;
  // This primary has proposed the last step of a change of the voters.
  virtual void ReportVoterChange(MemberIndex /*member_index*/, bool /*is_voter*/) {}
  virtual bool PollHandoverDrain() { return true; }  // As in ReplicatedStateMachine.
  virtual uint64_t GenerateRandom() = 0;

 protected:
  ~RaftHost() = default;
};

// One member of a group of three, as a state machine without I/O. README.md explains how it differs
// from the published algorithm. Call SetTime() before an input, and ProduceBatch() after a series
// of inputs and when GetDeadline() has passed.
class Raft {
 public:
  Raft(RaftHost& host, MemberIndex member_index, RecoveredLog recovered,
       const ReplicationOptions& options);

  // `now` is measured from the construction.
  void SetTime(Duration now) { now_ = now; }
  // As in ReplicatedStateMachine::IsStalled().
  void SetStalled(bool is_stalled) { is_stalled_ = is_stalled; }
  void SetLacksFreeSpace(bool lacks_free_space) { lacks_free_space_ = lacks_free_space; }
  void SetStoreHealth(StoreHealth health) { store_health_ = health; }
  void SetErasureProgress(ErasureProgress progress) { erasure_ = progress; }
  // As in AppendRequest.
  void SetErasureIndex(LogIndex index) { erasure_index_ = index; }
  LogIndex GetErasureIndex() const { return erasure_index_; }
  // On a primary. Returns nothing for a standby that is unavailable.
  std::optional<ErasureProgress> GetErasureProgress(MemberIndex member_index);
  // As in Network::GetLargeMessageSize().
  void SetLargeMessageSize(uint64_t size) { placement_.SetLargeMessageSize(size); }
  Duration GetDeadline() const;
  // Handles timeouts, starts the next flush, and sends entries.
  void ProduceBatch();

  void HandleMessage(MemberIndex sender, const Message& message);
  void HandleLinkOpened(MemberIndex member_index);
  void HandleLinkClosed(MemberIndex member_index);
  // Part of a large message has passed the link. Heartbeats or their replies wait behind it.
  void HandleTransferProgress(MemberIndex member_index);
  void HandleLogFlushed();
  // `term` is the term in which the read was requested.
  void HandleEntriesRead(MemberIndex receiver, Term term, LogIndex first_index,
                         std::vector<EntryView> entries);
  // The state machine now holds the committed state at `position`, and effects of the entries up to
  // `required_index`.
  void HandleCheckpointInstalled(LogPosition position, LogIndex required_index);

  // Requires: IsPrimary().
  LogIndex Propose(std::string payload);
  void ExpediteBatch() { batch_pacer_.ExpediteBatch(); }
  // Hands over to `target`, or to the most current standby, if that is possible within a timeout.
  void TransferPrimary(std::optional<MemberIndex> target);
  // These three are as in ReplicatedLog.
  void AssignPrimary(MemberIndex target);
  std::optional<PlacementReport> TakePlacementReport() { return placement_.TakeReport(); }
  void MovePrimary(const HandoverRequest& request);
  // As in fencing.h. Requires: that peer is not one of only two voters.
  void FencePeer(MemberIndex member_index, uint32_t generation);
  // Steps down and enters `term`, if that is higher than the current one.
  void AdoptTerm(Term term);

  // Saves the DurableState again, and writes a frame even if there is no new entry.
  void RewriteDurableState();

  // These require: `index` is at most GetApplicableIndex().
  void DiscardThrough(LogIndex index) { log_.DiscardThrough(index); }
  void EvictThrough(LogIndex index, size_t max_cache_size, bool keeps_replicated_entries);
  // Unlike EvictThrough(), keeps entries that all members have.
  void LimitCache(size_t max_cache_size) {
    log_.EvictThrough(GetApplicableIndex(), max_cache_size);
  }

  bool IsPrimary() const { return role_ == Role::kPrimary; }
  bool IsRecovering() const { return is_recovering_; }
  // Whether this standby needs a checkpoint, or the entries that were logged during its transfer.
  bool IsCatchingUp() const { return catch_up_index_.has_value(); }
  Term GetTerm() const { return state_.term; }
  const Generations& GetGenerations() const { return state_.generations; }
  std::optional<MemberIndex> GetPrimaryIndex() const { return primary_index_; }
  const RaftLog& GetLog() const { return log_; }
  // The entries up to this index are committed, and durable on this member.
  LogIndex GetApplicableIndex() const { return std::min(commit_index_, flushed_index_); }
  // All three members have flushed the log up to this index.
  LogIndex GetReplicatedIndex() const { return replicated_index_; }
  // Returns the member that the last entry of this log excludes from the voters.
  std::optional<MemberIndex> FindNonVoter() const;
  // As in ReplicatedLog, except that it decreases when a standby rejoins.
  LogIndex GetSynchronousIndex() const;
  // Without a second_standby_wait, counts the standbys that are current.
  int CountSynchronousStandbys() const;
  // These four are as in ReplicatedLog.
  GroupView GetGroupView() const;
  bool IsCurrent() const;
  bool AreAllStandbysAvailable() const;
  bool DoesAnyMemberLackSpace() const;
  // On a primary, returns an available standby whose store is neither damaged nor stalled.
  std::optional<MemberIndex> FindIntactStandby() const;
  // On a standby, returns the primary if that lets it fetch a checkpoint for a repair.
  std::optional<MemberIndex> FindRepairSource() const {
    return may_repair_ && !IsPrimary() ? primary_index_ : std::nullopt;
  }

 private:
  enum class Role : uint8_t { kStandby, kPreCandidate, kCandidate, kPrimary };
  enum class Vote : uint8_t { kNone, kGrantedWhileRecovering, kGranted };

  struct SentBatch {
    LogIndex last_index = 0;
    size_t size = 0;
  };

  // A primary's knowledge of one incarnation of a standby.
  struct Progress {
    LogIndex next_index = 1;
    LogIndex flushed_index = 0;
    uint64_t probe_number = 0;
    std::deque<SentBatch> unacknowledged_batches;
    size_t unacknowledged_size = 0;
    bool is_reading = false;
    bool is_recovering = true;
    bool is_stalled = false;
    bool lacks_free_space = false;
    StoreHealth store_health = StoreHealth::kIntact;
    bool may_repair = false;
    ErasureProgress erasure;
    Duration heartbeat_deadline{};
    Duration hello_deadline{};
    Duration reply_time{};
    Duration answer_time{};  // Of its last reply or rejection, or else of this Progress's creation.
    LagLimit lag_limit;
    // Near the minimum of the recent samples, so that it excludes queueing for a busy CPU.
    std::optional<Duration> round_trip_time;
  };

  struct Peer {
    MemberIndex index = 0;
    Incarnation incarnation = 0;
    bool is_connected = false;
    bool has_reported_term = false;
    Hello last_hello;  // Of those that were addressed to this incarnation.
    Vote pre_vote = Vote::kNone;
    Vote vote = Vote::kNone;
    Progress progress;
    StandbyLag lag;
    SilenceTimeout append_timeout{kElectionTimeout};  // For its silence as the primary.
  };

  struct Transfer {
    std::optional<MemberIndex> target;
    Duration deadline{};
    HandoverState state;
    bool awaits_drain = false;
    // A primary that lacks CPU time keeps its standbys lagging until its load stops.
    bool drains_before_successor_is_current = false;
  };

  // raft.cc: incarnations, terms and flushes.
  Peer& GetPeer(MemberIndex member_index);
  void Send(const Peer& peer, Message::Body body);
  void SendHello(const Peer& peer, bool needs_reply);
  void HandleHello(Peer& peer, const Message& message, const Hello& hello);
  void RecordGenerations(const Generations& generations);
  void SetIncarnation(Peer& peer, Incarnation incarnation);
  void HandleTermsLearned();
  void EndRecovery();
  void BecomeStandby();
  bool CanStartFlush() const;
  void StartFlush();

  // raft_election.cc
  // Members with a lower rank campaign first.
  int GetRank(MemberIndex member_index) const;
  void ScheduleElection(Duration delay);
  void HandlePrimaryLost();
  void StartCampaign(Role role);
  bool IsElectable(LogPosition last) const;
  Status CheckForDataLoss() const;
  void HandleVoteRequest(Peer& peer, const VoteRequest& request);
  void HandleVoteReply(Peer& peer, const VoteReply& reply);
  bool CanVoteAsRecovered(const Peer& candidate, LogPosition last) const;
  bool HasWonElection(Vote Peer::* vote) const;

  // raft_primary.cc
  void BecomePrimary();
  void ProducePrimaryBatch();
  void ResignAsPrimary();
  std::optional<Duration> GetNextBatchTime() const;
  LogIndex AppendEntry(std::string payload, std::optional<VoterRemoval> removal);
  void RecordAnswer(Peer& peer);
  void ResetProgress(Peer& peer);
  void Rewind(Progress& progress, LogIndex next_index);
  void SendEntries(Peer& peer);
  void SendAppend(Peer& peer, std::vector<EntryView> entries);
  void HandleAppendReply(Peer& peer, const AppendReply& reply);
  void HandleAppendRejection(Peer& peer, const AppendRejection& rejection);
  void UpdateRepairPermission(Peer& peer);
  void AdvanceCommitIndex();
  Duration GetFlushLag() const;
  bool IsStandbyAvailable(const Peer& peer) const;
  void AttemptTransfer();

  // raft_voters.cc
  bool IsVoter(MemberIndex member_index) const {
    return !IsRemoved(log_.GetLast().removal, member_index);
  }
  bool IsReportAwaited(const Peer& peer) const;
  void WithholdUncommittedEntries(const Peer& peer, std::vector<EntryView>& entries) const;
  bool IsStandbyCurrent(const Peer& peer) const;
  std::optional<VoterRemoval> ChooseVoters();
  void AnnounceGenerations(Peer& peer);
  void UpdateVoters();

  // raft_placement.cc
  void UpdatePlacement();
  void HandleProbe(Peer& peer, const Probe& probe);
  void SendStandbyProbe();
  void HandleProbeReply(const Peer& peer, const ProbeReply& reply);
  void HandleCampaignRequest(const CampaignRequest& request);

  // raft_standby.cc
  void UpdateAppendDelay(const AppendRequest& request);
  void HandleAppendRequest(Peer& peer, const AppendRequest& request);
  void RejectAppend(const Peer& peer, const AppendRequest& request);
  void AppendEntries(const AppendRequest& request);
  void AcknowledgeEntries(Duration flush_time = {});

  RaftHost& host_;
  const MemberIndex member_index_;
  const Incarnation incarnation_;
  const size_t max_batch_size_;
  const bool prefers_last_member_;
  const Duration second_standby_wait_;
  const Duration voter_removal_delay_;
  Duration (*const get_cpu_time_)();
  PrimaryPlacement placement_;
  BatchPacer batch_pacer_;
  std::array<Peer, kMemberCount - 1> peers_;
  Duration now_{};

  DurableState state_;
  Role role_ = Role::kStandby;
  bool has_learned_terms_ = false;
  bool is_recovering_ = true;
  std::optional<LogPosition> lost_position_;  // As in RecoveredLog, until the recovery ends.
  const bool is_lost_position_exact_;
  bool has_seen_primary_ = false;  // Since the start of this incarnation.
  bool is_stalled_ = false;
  bool lacks_free_space_ = false;
  StoreHealth store_health_ = StoreHealth::kIntact;
  bool may_repair_ = false;  // As in the last AppendRequest.
  ErasureProgress erasure_;
  LogIndex erasure_index_ = 0;
  std::optional<MemberIndex> voted_for_;
  // This member has requested votes in its term. They count even during its next pre-vote, because
  // slow disks can delay them beyond any timeout.
  bool is_awaiting_votes_ = false;
  std::optional<MemberIndex> primary_index_;
  // When a standby last heard from its primary, or a primary from any standby.
  Duration contact_time_{};
  Duration message_time_{};  // The same, but only for complete messages.
  Duration election_deadline_ = kElectionTimeout;

  RaftLog log_;
  LogIndex commit_index_;
  LogIndex replicated_index_ = 0;
  // The log up to this index is durable.
  LogIndex flushed_index_;
  // The same once the outstanding write has completed.
  LogIndex written_index_;
  bool needs_reset_write_ = false;
  bool needs_frame_ = false;
  bool is_flushing_ = false;
  Duration flush_start_time_{};
  size_t flush_size_ = 0;

  // Of a standby, within one term: its log equals the primary's up to this index.
  LogIndex matched_index_ = 0;
  // Of a standby, within one term: recovery ends when this index has been flushed.
  std::optional<LogIndex> recovery_index_;
  // Of a standby: the primary's last index when it last asked this member to fetch a checkpoint.
  std::optional<LogIndex> catch_up_index_;
  LagLimit lag_limit_;  // Of a standby, behind the commit index of the primary's appends.
  // Of a standby: the last request's send_time, less the time of its arrival.
  Duration primary_clock_offset_{};
  // Of a standby: the recent growth of the time that appends take to arrive.
  Duration append_delay_{};
  std::optional<Duration> standby_probe_time_;  // Of a standby, to the other standby.
  ProbeReply next_probe_reply_;                 // Of a standby, to the primary.
  // The term for which this member was asked to campaign, and what came with the request.
  std::pair<Term, HandoverState> requested_campaign_;

  // Of a primary.
  LogIndex first_index_of_term_ = 0;
  uint64_t probe_count_ = 0;
  size_t unwritten_size_ = 0;
  // When a standby completed the flush that is still outstanding here.
  std::optional<Duration> flush_lag_start_time_;
  Duration total_flush_lag_{};
  Duration flush_lag_update_time_{};
  std::optional<Transfer> transfer_;
  Duration next_probe_time_{};
};

}  // namespace snapshard::replication
