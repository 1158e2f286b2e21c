#pragma once

#include <chrono>
#include <memory>

#include "rpc/node_environment.h"
#include "rpc/primary_link.h"
#include "txn/group_protocol.h"

namespace snapshard::datanode {

inline constexpr Duration kHeartbeatInterval = std::chrono::milliseconds(250);

// Sends heartbeats to the manager primary, one at a time. The callbacks must not destroy it.
class HeartbeatSender final : private PrimaryLinkHandler {
 public:
  HeartbeatSender(NodeEnvironment& environment,
                  Function<group_protocol::Heartbeat()> build_heartbeat,
                  Function<void(group_protocol::HeartbeatReply)> handle_reply);

  // Sends a heartbeat now, or as soon as the outstanding one is answered.
  void RequestHeartbeat();

 private:
  void HandleOpen() override;
  void HandleMessage(std::string_view message) override;
  void HandleClose(const Status& reason) override;

  Function<group_protocol::Heartbeat()> build_heartbeat_;
  Function<void(group_protocol::HeartbeatReply)> handle_reply_;
  PrimaryLink link_;
  std::unique_ptr<Timer> timer_;
  bool is_reply_pending_ = false;
  bool is_heartbeat_requested_ = false;
};

}  // namespace snapshard::datanode
