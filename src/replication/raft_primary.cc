#include <algorithm>
#include <utility>

#include "common/check.h"
#include "replication/raft.h"

namespace snapshard::replication {
namespace {

using namespace std::chrono_literals;

// Limits the unacknowledged bytes per standby, as a multiple of the batch size.
constexpr size_t kWindowBatchCount = 4;
// An estimate of the round trip time rises by this fraction of a sample's excess.
constexpr int kRoundTripRiseDivisor = 64;

Duration UpdateRoundTripTime(std::optional<Duration> estimate, Duration sample) {
  sample = std::max(sample, Duration::zero());  // The members' clocks can run at different speeds.
  if (!estimate || sample < *estimate) return sample;
  return *estimate + (sample - *estimate) / kRoundTripRiseDivisor;
}

}  // namespace

LogIndex Raft::Propose(std::string payload) {
  return AppendEntry(std::move(payload), log_.GetLast().removal);
}

LogIndex Raft::AppendEntry(std::string payload, std::optional<VoterRemoval> removal) {
  CHECK(IsPrimary());
  unwritten_size_ += GetEntrySize({state_.term, payload});
  log_.Append(state_.term, std::move(payload), removal);
  return log_.GetLast().index;
}

void Raft::TransferPrimary(std::optional<MemberIndex> target) {
  if (IsPrimary() && target != member_index_) transfer_ = {target, now_ + kElectionTimeout};
}

LogIndex Raft::GetSynchronousIndex() const {
  LogIndex index = commit_index_;
  for (const Peer& peer : peers_) {
    if (peer.lag.IsSynchronous()) index = std::min(index, peer.progress.flushed_index);
  }
  return index;
}

int Raft::CountSynchronousStandbys() const {
  if (!IsPrimary()) return 0;
  return std::ranges::count_if(peers_, [&](const Peer& peer) {
    return second_standby_wait_ > Duration::zero() ? peer.lag.IsSynchronous()
                                                   : peer.lag.IsCurrent(now_);
  });
}

void Raft::HandleEntriesRead(MemberIndex receiver, Term term, LogIndex first_index,
                             std::vector<EntryView> entries) {
  if (!IsPrimary() || term != state_.term) return;
  Peer& peer = GetPeer(receiver);
  peer.progress.is_reading = false;
  if (first_index == peer.progress.next_index && first_index > log_.GetBase().index) {
    WithholdUncommittedEntries(peer, entries);
    SendAppend(peer, std::move(entries));
  }
}

void Raft::BecomePrimary() {
  role_ = Role::kPrimary;
  primary_index_ = member_index_;
  is_awaiting_votes_ = false;
  catch_up_index_.reset();
  erasure_index_ = 0;
  EndRecovery();
  // Otherwise a voter that was removed earlier would not get the entries of that time.
  commit_index_ = std::max(commit_index_, log_.FindImpliedCommitIndex());
  contact_time_ = message_time_ = next_probe_time_ = now_;
  for (Peer& peer : peers_) ResetProgress(peer);
  first_index_of_term_ = Propose({});
  const auto& [requested_term, handover_state] = requested_campaign_;
  placement_.StartTerm(now_, requested_term == state_.term ? handover_state : HandoverState(),
                       get_cpu_time_(), host_.GenerateRandom());
}

void Raft::ProducePrimaryBatch() {
  if (now_ >= contact_time_ + kElectionTimeout) return ResignAsPrimary();
  for (Peer& peer : peers_) peer.lag.HandleTime(now_);
  UpdateVoters();
  if (written_index_ <= commit_index_) {
    batch_pacer_.HandleCommit(/*has_waiting_entries=*/written_index_ < log_.GetLast().index);
  }
  if (CanStartFlush()) {
    batch_pacer_.HandleBatchStart();
    StartFlush();
  }
  UpdatePlacement();
  if (total_flush_lag_ + GetFlushLag() >= kMaxTotalFlushLag) TransferPrimary(std::nullopt);
  for (Peer& peer : peers_) {
    SendEntries(peer);
    if (now_ >= peer.progress.heartbeat_deadline) SendAppend(peer, {});
  }
  if (transfer_) AttemptTransfer();
}

void Raft::ResignAsPrimary() {
  for (const Peer& peer : peers_) Send(peer, Resignation());
  BecomeStandby();
}

std::optional<Duration> Raft::GetNextBatchTime() const {
  if (is_flushing_ || written_index_ == log_.GetLast().index) return std::nullopt;
  if (written_index_ <= commit_index_) return flush_start_time_ + batch_pacer_.GetInterval();
  // Pipelined batches are half a round trip apart, which bounds the packets when flushes are fast.
  std::optional<Duration> round_trip_time;
  for (const Peer& peer : peers_) {
    const std::optional<Duration> time = peer.progress.round_trip_time;
    if (peer.lag.IsCurrent(now_) && IsVoter(peer.index) &&
        (!round_trip_time || time < round_trip_time)) {
      round_trip_time = time;
    }
  }
  if (!round_trip_time || *round_trip_time < kMinPipeliningRoundTrip) return std::nullopt;
  return flush_start_time_ + std::max(*round_trip_time / 2, batch_pacer_.GetInterval());
}

// A primary that hears only a non-voter cannot commit.
void Raft::RecordAnswer(Peer& peer) {
  peer.progress.answer_time = now_;
  if (IsVoter(peer.index)) contact_time_ = message_time_ = now_;
}

void Raft::ResetProgress(Peer& peer) {
  peer.progress = {.heartbeat_deadline = now_, .answer_time = now_};
  peer.lag.Reset(commit_index_);
  Rewind(peer.progress, written_index_ + 1);
}

void Raft::Rewind(Progress& progress, LogIndex next_index) {
  progress.next_index = next_index;
  progress.probe_number = ++probe_count_;
  progress.unacknowledged_batches.clear();
  progress.unacknowledged_size = 0;
}

// Entries leave when the primary starts to flush them. Sending them earlier costs the standby more
// wake-ups and flushes, and commits them earlier only over a long round trip.
void Raft::SendEntries(Peer& peer) {
  Progress& progress = peer.progress;
  const bool sends_early = progress.round_trip_time >= kMinPipeliningRoundTrip &&
                           batch_pacer_.GetInterval() == Duration::zero();
  const LogIndex last_index = transfer_ || sends_early ? log_.GetLast().index : written_index_;
  while (peer.is_connected && progress.next_index <= last_index &&
         progress.next_index > log_.GetBase().index &&
         progress.unacknowledged_size < kWindowBatchCount * max_batch_size_) {
    if (progress.next_index < log_.GetFirstCachedIndex()) {
      if (!std::exchange(progress.is_reading, true)) {
        host_.ReadEntries(peer.index, progress.next_index);
      }
      return;
    }
    std::vector<EntryView> entries =
        log_.GetEntries(progress.next_index, last_index, max_batch_size_);
    WithholdUncommittedEntries(peer, entries);
    if (entries.empty()) return;
    SendAppend(peer, std::move(entries));
  }
}

void Raft::SendAppend(Peer& peer, std::vector<EntryView> entries) {
  Progress& progress = peer.progress;
  progress.heartbeat_deadline = now_ + kHeartbeatInterval;
  progress.lag_limit.Update(now_, progress.flushed_index, commit_index_);
  if (!peer.is_connected) return;
  const bool needs_checkpoint = progress.next_index <= log_.GetBase().index;
  const LogPosition previous =
      needs_checkpoint ? log_.GetBase() : log_.GetPosition(progress.next_index - 1);
  if (!entries.empty()) {
    const size_t size = GetTotalSize(entries);
    progress.next_index += entries.size();
    progress.unacknowledged_batches.push_back({progress.next_index - 1, size});
    progress.unacknowledged_size += size;
  }
  Send(peer, AppendRequest{.probe_number = progress.probe_number,
                           .previous = previous,
                           .commit_index = commit_index_,
                           .last_index = log_.GetLast().index,
                           .replicated_index = replicated_index_,
                           .send_time_us = now_ / 1us,
                           .needs_checkpoint = needs_checkpoint,
                           .may_repair = progress.may_repair,
                           .entries = std::move(entries),
                           .erasure_index = erasure_index_});
}

void Raft::HandleAppendReply(Peer& peer, const AppendReply& reply) {
  if (!IsPrimary()) return;
  CHECK_LE(reply.flushed_index, log_.GetLast().index);
  RecordAnswer(peer);
  Progress& progress = peer.progress;
  progress.reply_time = now_;
  progress.is_recovering = reply.is_recovering;
  const Duration round_trip_time = now_ - reply.send_time_us * 1us;
  progress.round_trip_time = UpdateRoundTripTime(progress.round_trip_time, round_trip_time);
  placement_.RecordAppendReply(&peer - peers_.data(), round_trip_time, reply.flush_time_us * 1us);
  progress.is_stalled = reply.is_stalled;
  progress.lacks_free_space = reply.lacks_free_space;
  progress.store_health = reply.store_health;
  progress.erasure = reply.erasure;
  UpdateRepairPermission(peer);
  progress.flushed_index = std::max(progress.flushed_index, reply.flushed_index);
  progress.next_index = std::max(progress.next_index, progress.flushed_index + 1);
  auto& batches = progress.unacknowledged_batches;
  for (; !batches.empty() && batches.front().last_index <= progress.flushed_index;
       batches.pop_front()) {
    progress.unacknowledged_size -= batches.front().size;
  }
  if (is_flushing_ && progress.flushed_index > flushed_index_ && !flush_lag_start_time_) {
    flush_lag_start_time_ = now_;
    total_flush_lag_ -=
        std::min(total_flush_lag_, now_ - std::exchange(flush_lag_update_time_, now_));
  }
  peer.lag.HandleFlush(now_, progress.flushed_index);
  AdvanceCommitIndex();
}

void Raft::HandleAppendRejection(Peer& peer, const AppendRejection& rejection) {
  if (!IsPrimary()) return;
  RecordAnswer(peer);
  Progress& progress = peer.progress;
  const bool needed_checkpoint = progress.next_index <= log_.GetBase().index;
  if (rejection.probe_number != progress.probe_number || needed_checkpoint) return;
  Rewind(progress, std::max(log_.FindPossibleMatch(rejection.hint), progress.flushed_index) + 1);
  progress.heartbeat_deadline = now_;
}

void Raft::UpdateRepairPermission(Peer& peer) {
  const Peer& other = peers_[&peer == peers_.data() ? 1 : 0];
  const bool is_other_repairing = other.is_connected && other.progress.may_repair;
  peer.progress.may_repair = peer.progress.store_health == StoreHealth::kRepairing &&
                             store_health_ == StoreHealth::kIntact && !is_other_repairing;
}

void Raft::AdvanceCommitIndex() {
  const auto [slower_index, faster_index] =
      std::minmax(peers_[0].progress.flushed_index, peers_[1].progress.flushed_index);
  replicated_index_ = std::min(flushed_index_, slower_index);
  const LogIndex majority_index = std::min(flushed_index_, faster_index);
  // A majority does not protect an entry of an earlier term from being overwritten.
  if (majority_index < first_index_of_term_) return;
  if (majority_index <= commit_index_) return;
  commit_index_ = majority_index;
  for (Peer& peer : peers_) peer.lag.HandleCommit(now_, commit_index_);
}

Duration Raft::GetFlushLag() const { return now_ - flush_lag_start_time_.value_or(now_); }

bool Raft::IsStandbyAvailable(const Peer& peer) const {
  return peer.is_connected && peer.lag.IsCurrent(now_) && !peer.progress.is_recovering &&
         IsVoter(peer.index);
}

bool Raft::AreAllStandbysAvailable() const {
  return IsPrimary() &&
         std::ranges::all_of(peers_, [&](const Peer& peer) { return IsStandbyAvailable(peer); });
}

bool Raft::DoesAnyMemberLackSpace() const {
  return lacks_free_space_ || std::ranges::any_of(peers_, [](const Peer& peer) {
           return peer.is_connected && peer.progress.lacks_free_space;
         });
}

std::optional<MemberIndex> Raft::FindIntactStandby() const {
  for (const Peer& peer : peers_) {
    if (IsPrimary() && IsStandbyAvailable(peer) && !peer.progress.is_stalled &&
        peer.progress.store_health == StoreHealth::kIntact) {
      return peer.index;
    }
  }
  return std::nullopt;
}

void Raft::AttemptTransfer() {
  // A standby with a damaged store succeeds only if an operator has named it, or as a last resort.
  const bool accepts_damaged_store =
      transfer_->state.is_pinned || (!transfer_->awaits_drain && !FindIntactStandby());
  const Peer* successor = nullptr;
  for (const Peer& peer : peers_) {
    if (peer.progress.store_health != StoreHealth::kIntact && !accepts_damaged_store) continue;
    const bool is_candidate =
        transfer_->target ? *transfer_->target == peer.index : !peer.progress.is_stalled;
    const bool is_eligible =
        is_candidate && IsStandbyAvailable(peer) && peer.progress.next_index > log_.GetLast().index;
    if (is_eligible &&
        (successor == nullptr || peer.progress.flushed_index > successor->progress.flushed_index)) {
      successor = &peer;
    }
  }
  const bool is_drained = (successor != nullptr || transfer_->drains_before_successor_is_current) &&
                          (!transfer_->awaits_drain || host_.PollHandoverDrain());
  if (successor != nullptr && is_drained) {
    // The request follows the last entry on the link, so the successor's log is complete.
    Send(*successor, CampaignRequest{transfer_->state});
    BecomeStandby();
  } else if (now_ >= transfer_->deadline) {
    transfer_.reset();
  }
}

}  // namespace snapshard::replication
