// What operators and their commands learn about a member. No protocol step depends on it.

#include "replication/raft.h"

namespace snapshard::replication {

GroupView Raft::GetGroupView() const {
  GroupView view;
  for (const Peer& peer : peers_) {
    view.connected_peers[peer.index] = peer.is_connected;
    view.awaited_peers[peer.index] = !has_learned_terms_ && IsReportAwaited(peer);
    view.current_standbys[peer.index] =
        IsPrimary() && IsStandbyCurrent(peer) && IsVoter(peer.index);
  }
  if (const std::optional<MemberIndex> non_voter = FindNonVoter()) view.non_voters.set(*non_voter);
  return view;
}

bool Raft::IsCurrent() const {
  return IsPrimary() || (primary_index_ && IsVoter(member_index_) &&
                         now_ - contact_time_ < kElectionTimeout && lag_limit_.IsMet(now_));
}

}  // namespace snapshard::replication
