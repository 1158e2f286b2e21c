#pragma once

#include <memory>
#include <string_view>

#include "replication/messages.h"
#include "rpc/node_environment.h"
#include "rpc/transfer_monitor.h"

namespace snapshard::replication {

class PeerLinkHandler {
 public:
  virtual void HandleLinkOpened(MemberIndex peer_index) = 0;
  virtual void HandleLinkClosed(MemberIndex peer_index) = 0;
  virtual void HandlePeerMessage(MemberIndex peer_index, const Message& message) = 0;

 protected:
  ~PeerLinkHandler() = default;
};

// The link between two members. Each connects while it has no link, the lower index much sooner.
// The higher one must try too: if it is a replacement, its peers may be linked to the old machine.
class PeerLink final : private LinkHandler {
 public:
  PeerLink(NodeEnvironment& environment, MemberIndex peer_index, PeerLinkHandler& handler);

  // Replaces the current link.
  void Accept(std::unique_ptr<Link> link);
  // Drops `message` if there is no link.
  void Send(std::string_view message);
  // As TransferMonitor::PollProgress().
  bool PollProgress();

 private:
  void HandleMessage(std::string_view bytes) override;
  void HandleClose(const Status& reason) override;
  void Connect();
  bool HasLowerIndex() const { return environment_.node_id.index < peer_id_.index; }

  NodeEnvironment& environment_;
  NodeId peer_id_;
  PeerLinkHandler& handler_;
  std::unique_ptr<Link> link_;
  TransferMonitor transfer_monitor_;
  std::unique_ptr<Timer> connect_timer_;
};

// Returns whether `peer` is another member of the group of `member`.
bool IsPeer(NodeId member, NodeId peer);
NodeId GetPeerId(NodeId member, MemberIndex peer_index);

}  // namespace snapshard::replication
