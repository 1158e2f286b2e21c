// What operators and their commands learn about a member. No protocol step depends on it.

#include "replication/raft.h"

namespace snapshard::replication {

GroupView Raft::GetGroupView() const {
  GroupView view;
  for (const Peer& peer : peers_) {
    const Progress& progress = peer.progress;
    view.connected_peers[peer.index] = peer.is_connected;
    view.awaited_peers[peer.index] = !peer.has_reported_term;
    view.current_standbys[peer.index] =
        IsPrimary() && peer.is_connected && !progress.is_recovering &&
        now_ - progress.reply_time < LagLimit::kMaxLag && progress.lag_limit.IsMet(now_);
  }
  return view;
}

bool Raft::IsCurrent() const {
  return IsPrimary() ||
         (primary_index_ && now_ - contact_time_ < kElectionTimeout && lag_limit_.IsMet(now_));
}

}  // namespace snapshard::replication
