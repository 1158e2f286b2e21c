// The removal of an absent member from the voters, and its return. README.md has the argument.

#include <algorithm>

#include "common/cluster_version.h"
#include "replication/raft.h"

namespace snapshard::replication {

std::optional<MemberIndex> Raft::FindNonVoter() const {
  const std::optional<VoterRemoval> removal = log_.GetLast().removal;
  return removal ? std::optional(removal->member_index) : std::nullopt;
}

// This member's own log can be old, so the most current one names the voters.
bool Raft::IsReportAwaited(const Peer& peer) const {
  if (peer.has_reported_term) return false;
  const Peer& other = peers_[&peer == peers_.data() ? 1 : 0];
  const LogPosition last =
      other.has_reported_term ? std::max(log_.GetLast(), other.last_hello.last) : log_.GetLast();
  return last.removal != VoterRemoval{peer.index, /*is_joint=*/false};
}

// So the acknowledgement of a non-voter commits nothing, and no election needs it as a candidate.
void Raft::WithholdUncommittedEntries(const Peer& peer, std::vector<EntryView>& entries) const {
  LogIndex index = peer.progress.next_index;
  for (auto entry = entries.begin(); entry != entries.end(); ++entry, ++index) {
    if (index <= commit_index_ || !IsRemoved(entry->removal, peer.index)) continue;
    entries.erase(entry, entries.end());
    return;
  }
}

bool Raft::IsStandbyCurrent(const Peer& peer) const {
  const Progress& progress = peer.progress;
  return peer.is_connected && !progress.is_recovering &&
         now_ - progress.reply_time < LagLimit::kMaxLag && progress.lag_limit.IsMet(now_);
}

// Returns the mark of the next entry. Each change passes through the joint state.
std::optional<VoterRemoval> Raft::ChooseVoters() {
  const auto has_just_answered = [&](const Peer& peer) {
    return now_ - peer.progress.reply_time < 2 * kHeartbeatInterval && IsStandbyCurrent(peer);
  };
  const std::optional<VoterRemoval> removal = log_.GetLast().removal;
  if (!removal) {
    for (size_t index = 0; index < peers_.size(); ++index) {
      if (now_ - peers_[index].progress.answer_time >= voter_removal_delay_ &&
          has_just_answered(peers_[1 - index]) && GetActiveClusterVersion() >= 6) {
        return VoterRemoval{peers_[index].index, /*is_joint=*/true};
      }
    }
    return std::nullopt;
  }
  const Peer& peer = GetPeer(removal->member_index);
  // A voter must refuse each member that the two others have replaced in its absence.
  const bool can_join = has_just_answered(peer) &&
                        now_ - peer.progress.answer_time < voter_removal_delay_ &&
                        peer.last_hello.generations == state_.generations;
  if (can_join && removal->is_joint) return std::nullopt;
  return VoterRemoval{peer.index, /*is_joint=*/can_join};
}

// The Hello precedes every later append, so a later commit proves that both have saved it.
void Raft::FencePeer(MemberIndex member_index, uint32_t generation) {
  if (generation <= state_.generations[member_index]) return;
  Generations generations = state_.generations;
  generations[member_index] = generation;
  RecordGenerations(generations);
  for (const Peer& peer : peers_) SendHello(peer, /*needs_reply=*/false);
}

// The reply shows that the non-voter has saved them.
void Raft::AnnounceGenerations(Peer& peer) {
  if (!peer.is_connected || peer.last_hello.generations == state_.generations ||
      now_ < peer.progress.hello_deadline)
    return;
  peer.progress.hello_deadline = now_ + kHeartbeatInterval;
  SendHello(peer, /*needs_reply=*/true);
}

void Raft::UpdateVoters() {
  const LogPosition last = log_.GetLast();
  if (last.removal) AnnounceGenerations(GetPeer(last.removal->member_index));
  // Both the previous change and an entry of this term must be committed.
  if (log_.GetRunStartIndex(last.index) > commit_index_) return;
  const std::optional<VoterRemoval> removal = ChooseVoters();
  if (removal == last.removal) return;
  AppendEntry({}, removal);
  if (!removal || !removal->is_joint)
    host_.ReportVoterChange(last.removal->member_index, /*is_voter=*/!removal);
}

}  // namespace snapshard::replication
