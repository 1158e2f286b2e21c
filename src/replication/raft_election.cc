#include <algorithm>

#include "replication/raft.h"
#include "runtime/backoff.h"

namespace snapshard::replication {
namespace {

using std::chrono::milliseconds;

constexpr Duration kDelayPerRank = milliseconds(25);
// A failed campaign is repeated after one to two times this delay.
constexpr Duration kCampaignRetryDelay = milliseconds(80);

Duration GenerateRetryDelay(RaftHost& host) {
  return kCampaignRetryDelay + ComputeJitter(kCampaignRetryDelay, host.GenerateRandom());
}

}  // namespace

int Raft::GetRank(MemberIndex member_index) const {
  return prefers_last_member_ && member_index > 0 ? kMemberCount - member_index : member_index;
}

void Raft::ScheduleElection(Duration delay) {
  election_deadline_ = now_ + delay + GetRank(member_index_) * kDelayPerRank;
}

// If only the link failed, the other standby still hears the primary and refuses the pre-vote.
void Raft::HandlePrimaryLost() {
  primary_index_.reset();
  ScheduleElection(Duration::zero());
}

void Raft::StartCampaign(Role role) {
  const bool is_pre_vote = role == Role::kPreCandidate;
  // A vote takes two flushes of the term, which can be slow.
  ScheduleElection(is_pre_vote ? GenerateRetryDelay(host_) : kElectionTimeout);
  primary_index_.reset();
  if (const Status status = CheckForDataLoss(); !status.IsOk()) return host_.HandleDataLoss(status);
  if (!IsElectable(log_.GetLast()) || !IsVoter(member_index_)) return;
  if (!is_pre_vote) {
    AdoptTerm(state_.term + 1);
    voted_for_ = member_index_;
    is_awaiting_votes_ = true;
  }
  role_ = role;
  for (Peer& peer : peers_) {
    (is_pre_vote ? peer.pre_vote : peer.vote) = Vote::kNone;
    Send(peer, VoteRequest{is_pre_vote, log_.GetLast()});
  }
}

bool Raft::IsElectable(LogPosition last) const {
  if (lost_position_) {
    // Two intact members have every committed entry. One may lack what the other two committed.
    const auto intact_count = std::ranges::count_if(peers_, [&](const Peer& peer) {
      const Hello& hello = peer.last_hello;
      return !hello.has_lost_entries || (hello.intact_log_end && last >= *hello.intact_log_end);
    });
    if (intact_count == 0 || (intact_count == 1 && last < *lost_position_)) return false;
  }
  return last >= log_.GetLast() && last.index >= state_.required_index;
}

Status Raft::CheckForDataLoss() const {
  // That primary had every committed entry, and the peers' logs have grown since their Hello. A
  // later loss is reported by the members that have it.
  if (has_seen_primary_) return {};
  // An absent non-voter may have an intact copy.
  if (!std::ranges::all_of(peers_, &Peer::has_reported_term)) return {};
  const LogPosition last =
      std::max({log_.GetLast(), peers_[0].last_hello.last, peers_[1].last_hello.last});
  if (!lost_position_ || IsElectable(last)) return {};
  const LogIndex lost_index = lost_position_->index == kUnknownIndex ? 0 : lost_position_->index;
  return MakeError(sql_state::kDataCorrupted,
                   "no member has an intact copy of the group's data: the longest usable log ends "
                   "at index {}, but the group had reached index {} or more; the files are kept",
                   last.index, std::max(state_.required_index, lost_index));
}

void Raft::HandleVoteRequest(Peer& peer, const VoteRequest& request) {
  bool is_granted = IsElectable(request.last);
  if (request.is_pre_vote) {
    // The primary's last message to the sender can be one heartbeat older than that to this member.
    const bool has_primary =
        IsPrimary() ||
        (primary_index_ &&
         now_ - contact_time_ <
             GetPeer(*primary_index_).append_timeout.GetDuration() - kHeartbeatInterval);
    is_granted = is_granted && !has_primary;
    // Of two simultaneous pre-candidates one yields, so that the vote is not split.
    if (is_granted && role_ == Role::kPreCandidate && GetRank(peer.index) < GetRank(member_index_))
      BecomeStandby();
  } else {
    is_granted = is_granted && voted_for_.value_or(peer.index) == peer.index;
    if (is_granted) {
      voted_for_ = peer.index;
      ScheduleElection(kElectionTimeout);
    }
  }
  Send(peer, VoteReply{request.is_pre_vote, is_granted, !CanVoteAsRecovered(peer, request.last)});
}

// Whatever an earlier incarnation has committed with the third member was in that member's log when
// it greeted this incarnation, unless it was recovering itself.
bool Raft::CanVoteAsRecovered(const Peer& candidate, LogPosition last) const {
  const Hello& hello = peers_[&candidate == peers_.data() ? 1 : 0].last_hello;
  return !is_recovering_ || (!hello.is_recovering && last >= hello.last);
}

void Raft::HandleVoteReply(Peer& peer, const VoteReply& reply) {
  if (reply.is_pre_vote ? role_ != Role::kPreCandidate : !is_awaiting_votes_) return;
  if (!reply.is_granted) {
    if (!reply.is_pre_vote) ScheduleElection(GenerateRetryDelay(host_));
    return;
  }
  const auto vote = reply.is_pre_vote ? &Peer::pre_vote : &Peer::vote;
  peer.*vote = reply.is_recovering ? Vote::kGrantedWhileRecovering : Vote::kGranted;
  if (!HasWonElection(vote)) return;
  if (reply.is_pre_vote) return StartCampaign(Role::kCandidate);
  BecomePrimary();
}

bool Raft::HasWonElection(Vote Peer::* vote) const {
  if (const std::optional<VoterRemoval> removal = log_.GetLast().removal) {
    if (peers_[IsVoter(peers_[0].index) ? 0 : 1].*vote == Vote::kNone) return false;
    // Each of the two voters has had every committed entry, and one still has.
    if (!removal->is_joint) return true;
  }
  const bool is_unanimous = std::ranges::count(peers_, Vote::kNone, vote) == 0;
  const auto recovered_vote_count =
      std::ranges::count(peers_, Vote::kGranted, vote) + (is_recovering_ ? 0 : 1);
  return is_unanimous || recovered_vote_count >= 2;
}

}  // namespace snapshard::replication
