#include "replication/raft.h"

#include <algorithm>
#include <utility>

#include "common/check.h"
#include "common/functional.h"

namespace snapshard::replication {
Raft::Raft(RaftHost& host, MemberIndex member_index, RecoveredLog recovered,
           const ReplicationOptions& options)
    : host_(host),
      member_index_(member_index),
      incarnation_(host.GenerateRandom() | 1),
      max_batch_size_(options.max_batch_size),
      prefers_last_member_(options.placement.prefers_last_member),
      second_standby_wait_(options.second_standby_wait),
      voter_removal_delay_(options.voter_removal_delay),
      get_cpu_time_(options.placement.get_cpu_time),
      placement_(member_index, options.placement),
      batch_pacer_(options.max_batch_interval, options.get_batch_delay),
      state_(recovered.state),
      lost_position_(recovered.lost_position),
      is_lost_position_exact_(recovered.is_lost_position_exact),
      log_(std::move(recovered.log)),
      commit_index_(recovered.commit_index),
      flushed_index_(log_.GetLast().index),
      written_index_(flushed_index_) {
  CHECK_GE(state_.term, log_.GetLast().term);
  peers_[0].index = member_index == 0 ? 1 : 0;
  peers_[1].index = member_index == 2 ? 1 : 2;
  for (Peer& peer : peers_) peer.lag = StandbyLag(second_standby_wait_);
}

Duration Raft::GetDeadline() const {
  if (!IsPrimary())
    return std::min(election_deadline_, standby_probe_time_.value_or(Duration::max()));
  Duration deadline = contact_time_ + kElectionTimeout;
  if (transfer_ && transfer_->awaits_drain)
    deadline = std::min(deadline, now_ + kDrainPollInterval);
  if (placement_.IsEnabled())
    deadline = std::min({deadline, next_probe_time_, placement_.GetActivityDeadline()});
  for (const Peer& peer : peers_) {
    deadline = std::min(
        {deadline, peer.progress.heartbeat_deadline, peer.lag.GetDeadline().value_or(deadline)});
  }
  return std::min(deadline, GetNextBatchTime().value_or(deadline));
}

void Raft::ProduceBatch() {
  if (IsPrimary()) return ProducePrimaryBatch();
  if (CanStartFlush()) StartFlush();
  SendStandbyProbe();
  if (now_ < election_deadline_) return;
  if (has_learned_terms_) return StartCampaign(Role::kPreCandidate);
  // A peer that has reported already may know meanwhile that the other one is no voter.
  for (const Peer& peer : peers_) SendHello(peer, /*needs_reply=*/true);
  ScheduleElection(kElectionTimeout);
}

void Raft::HandleMessage(MemberIndex sender, const Message& message) {
  Peer& peer = GetPeer(sender);
  if (const auto* hello = std::get_if<Hello>(&message.body)) {
    return HandleHello(peer, message, *hello);
  }
  if (message.receiver_incarnation != incarnation_) return;
  if (message.sender_incarnation != peer.incarnation) return;
  if (!has_learned_terms_) return;
  // Also from a deposed primary, whose silence was then only a stall.
  if (std::holds_alternative<AppendRequest>(message.body)) peer.append_timeout.RecordMessage(now_);
  if (message.term < state_.term) return SendHello(peer, /*needs_reply=*/false);
  AdoptTerm(message.term);
  std::visit(Overloaded{
                 [](const Hello&) {},
                 [](const SalvageRequest&) {},
                 [](const SalvageReply&) {},
                 [&](const VoteRequest& request) { HandleVoteRequest(peer, request); },
                 [&](const VoteReply& reply) { HandleVoteReply(peer, reply); },
                 [&](const AppendRequest& request) { HandleAppendRequest(peer, request); },
                 [&](const AppendReply& reply) { HandleAppendReply(peer, reply); },
                 [&](const AppendRejection& rejection) { HandleAppendRejection(peer, rejection); },
                 [&](const CampaignRequest& request) { HandleCampaignRequest(request); },
                 [&](Resignation) { HandlePrimaryLost(); },
                 [&](const Probe& probe) { HandleProbe(peer, probe); },
                 [&](const ProbeReply& reply) { HandleProbeReply(peer, reply); },
             },
             message.body);
}

void Raft::HandleLinkOpened(MemberIndex member_index) {
  SendHello(GetPeer(member_index), /*needs_reply=*/true);
}

void Raft::HandleLinkClosed(MemberIndex member_index) {
  Peer& peer = GetPeer(member_index);
  peer.is_connected = false;
  if (primary_index_ == member_index) HandlePrimaryLost();
  peer.lag.Reset(commit_index_);
}

void Raft::HandleTransferProgress(MemberIndex member_index) {
  if (!IsPrimary() && primary_index_ != member_index) return;
  if (now_ - message_time_ > kMaxTransferDuration) return;
  contact_time_ = now_;
  if (!IsPrimary()) ScheduleElection(kElectionTimeout);
}

void Raft::HandleLogFlushed() {
  is_flushing_ = false;
  const Duration lag = GetFlushLag();
  if (lag >= kSlowFlushLag) {
    total_flush_lag_ += lag;
    flush_lag_update_time_ = now_;
  }
  flush_lag_start_time_.reset();
  if (needs_reset_write_) return;
  flushed_index_ = written_index_;
  if (IsPrimary()) {
    placement_.RecordOwnFlush(now_ - flush_start_time_, flush_size_);
    AdvanceCommitIndex();
  } else if (primary_index_) {
    AcknowledgeEntries(now_ - flush_start_time_);
  }
}

void Raft::HandleCheckpointInstalled(LogPosition position, LogIndex required_index) {
  state_.required_index = std::max(state_.required_index, required_index);
  CHECK_GE(position.index, log_.GetBase().index);
  // Entries after a matching position may have been acknowledged, so they have to stay.
  if (!log_.Contains(position)) {
    CHECK_GT(position.index, commit_index_);
    if (role_ != Role::kStandby) BecomeStandby();
    AdoptTerm(position.term);
    log_.Reset(position);
    needs_reset_write_ = true;
    written_index_ = position.index;
    flushed_index_ = 0;
  }
  commit_index_ = std::max(commit_index_, position.index);
  matched_index_ = std::max(matched_index_, position.index);
}

void Raft::RewriteDurableState() {
  host_.SaveState(state_);
  needs_frame_ = true;
}

void Raft::EvictThrough(LogIndex index, size_t max_cache_size, bool keeps_replicated_entries) {
  if (!keeps_replicated_entries) log_.EvictThrough(std::min(index, replicated_index_), 0);
  log_.EvictThrough(index, max_cache_size);
}

std::optional<ErasureProgress> Raft::GetErasureProgress(MemberIndex member_index) {
  if (member_index == member_index_) return erasure_;
  const Peer& peer = GetPeer(member_index);
  return IsStandbyAvailable(peer) ? std::optional(peer.progress.erasure) : std::nullopt;
}

Raft::Peer& Raft::GetPeer(MemberIndex member_index) {
  Peer& peer = peers_[peers_[0].index == member_index ? 0 : 1];
  CHECK_EQ(peer.index, member_index);
  return peer;
}

void Raft::Send(const Peer& peer, Message::Body body) {
  host_.SendMessage(peer.index, {incarnation_, peer.incarnation, state_.term, std::move(body)});
}

void Raft::SendHello(const Peer& peer, bool needs_reply) {
  Send(peer,
       Hello{state_.generations, needs_reply, log_.GetLast(), is_recovering_,
             lost_position_.has_value(), is_lost_position_exact_ ? lost_position_ : std::nullopt});
}

void Raft::HandleHello(Peer& peer, const Message& message, const Hello& hello) {
  if (hello.generations[member_index_] > state_.generations[member_index_]) {
    return host_.HandleReplacement(hello.generations[member_index_]);
  }
  if (hello.generations[peer.index] < state_.generations[peer.index]) {
    return SendHello(peer, /*needs_reply=*/false);  // Makes the replaced member stop.
  }
  RecordGenerations(hello.generations);
  SetIncarnation(peer, message.sender_incarnation);
  peer.is_connected = true;
  AdoptTerm(message.term);

  const bool is_addressed_to_this_incarnation = message.receiver_incarnation == incarnation_;
  if (is_addressed_to_this_incarnation) {
    peer.last_hello = hello;
    peer.has_reported_term = true;
  }
  if (!has_learned_terms_ && !IsReportAwaited(peers_[0]) && !IsReportAwaited(peers_[1]))
    return HandleTermsLearned();
  if (hello.needs_reply || !is_addressed_to_this_incarnation) {
    SendHello(peer, /*needs_reply=*/!peer.has_reported_term);
  }
  if (IsPrimary()) peer.progress.heartbeat_deadline = now_;
}

void Raft::RecordGenerations(const Generations& generations) {
  for (Peer& peer : peers_) {
    if (generations[peer.index] <= state_.generations[peer.index]) continue;
    state_.generations[peer.index] = generations[peer.index];
    host_.SaveState(state_);
    SetIncarnation(peer, 0);
    // The term that a replaced member reported does not count.
    if (!has_learned_terms_) peer.has_reported_term = false;
  }
}

void Raft::SetIncarnation(Peer& peer, Incarnation incarnation) {
  if (std::exchange(peer.incarnation, incarnation) == incarnation) return;
  peer.vote = peer.pre_vote = Vote::kNone;
  if (primary_index_ == peer.index) HandlePrimaryLost();
  if (!IsPrimary()) return;
  ResetProgress(peer);
  AdvanceCommitIndex();
}

void Raft::HandleTermsLearned() {
  has_learned_terms_ = true;
  // An earlier incarnation may have voted in this term, on a disk that is now lost.
  voted_for_ = member_index_;
  // A primary answers with a heartbeat, which starts the catch-up.
  for (const Peer& peer : peers_) SendHello(peer, /*needs_reply=*/false);
  // A member that has lost entries may stop at its first campaign, after the peers have heard it.
  ScheduleElection(member_index_ == 0 && !lost_position_ ? Duration::zero() : kElectionTimeout);
}

void Raft::AdoptTerm(Term term) {
  if (term <= state_.term) return;
  state_.term = term;
  host_.SaveState(state_);
  voted_for_.reset();
  matched_index_ = 0;
  recovery_index_.reset();
  BecomeStandby();
}

void Raft::EndRecovery() {
  is_recovering_ = false;
  if (!std::exchange(lost_position_, std::nullopt)) return;
  // Withdraws Hello::has_lost_entries.
  for (const Peer& peer : peers_) SendHello(peer, /*needs_reply=*/false);
}

void Raft::BecomeStandby() {
  if (IsPrimary()) ScheduleElection(kElectionTimeout);
  role_ = Role::kStandby;
  is_awaiting_votes_ = false;
  primary_index_.reset();
  unwritten_size_ = 0;
  flush_lag_start_time_.reset();
  total_flush_lag_ = {};
  transfer_.reset();
  standby_probe_time_.reset();
}

// Over a short round trip, only full batches are pipelined. Pipelining smaller ones would divide
// the same entries among more messages and flushes, for no gain (journal/replication-hot-path.md).
bool Raft::CanStartFlush() const {
  if (is_flushing_) return false;
  if (needs_frame_) return true;
  if (IsPrimary() && written_index_ >= first_index_of_term_) {
    return unwritten_size_ >= max_batch_size_ ||
           now_ >= GetNextBatchTime().value_or(Duration::max());
  }
  return needs_reset_write_ || written_index_ < log_.GetLast().index;
}

void Raft::StartFlush() {
  LogWrite write{
      .is_reset = std::exchange(needs_reset_write_, false),
      .previous = log_.GetPosition(written_index_),
      .entries = log_.GetEntries(written_index_ + 1, log_.GetLast().index, max_batch_size_)};
  written_index_ = write.GetLastIndex();
  write.commit_index = std::min(commit_index_, written_index_);
  is_flushing_ = true;
  needs_frame_ = false;
  flush_start_time_ = now_;
  flush_size_ = GetTotalSize(write.entries);
  unwritten_size_ -= std::min(unwritten_size_, flush_size_);
  host_.WriteLog(write);
}

}  // namespace snapshard::replication
