#include "datanode/heartbeat_sender.h"

namespace snapshard::datanode {

HeartbeatSender::HeartbeatSender(NodeEnvironment& environment,
                                 Function<group_protocol::Heartbeat()> build_heartbeat,
                                 Function<void(group_protocol::HeartbeatReply)> handle_reply)
    : build_heartbeat_(std::move(build_heartbeat)),
      handle_reply_(std::move(handle_reply)),
      link_(environment.loop, environment.network, {.role = NodeRole::kManager},
            Service::kManagerGroup, *this),
      timer_(environment.loop.CreateTimer([this] { RequestHeartbeat(); })) {}

void HeartbeatSender::RequestHeartbeat() {
  is_heartbeat_requested_ = is_reply_pending_;
  if (is_reply_pending_ || !link_.IsOpen()) return;
  link_.SendRequest(build_heartbeat_());
  is_reply_pending_ = true;
  timer_->Cancel();
}

void HeartbeatSender::HandleOpen() {
  is_reply_pending_ = false;
  RequestHeartbeat();
}

void HeartbeatSender::HandleMessage(std::string_view message) {
  Result<group_protocol::HeartbeatReply> reply = Decode<group_protocol::HeartbeatReply>(message);
  if (!reply.IsOk()) return link_.Reconnect();
  is_reply_pending_ = false;
  timer_->Start(kHeartbeatInterval);
  handle_reply_(*std::move(reply));
  if (is_heartbeat_requested_) RequestHeartbeat();
}

void HeartbeatSender::HandleClose(const Status&) { timer_->Cancel(); }

}  // namespace snapshard::datanode
