#include "datanode/heartbeat_sender.h"

#include <algorithm>

namespace snapshard::datanode {
namespace {

// After a timeout the next manager member is tried. Every second consecutive timeout doubles the
// next one, so that a manager that is merely slow is still heard.
Duration GetReplyTimeout(int timeout_count) {
  return std::chrono::milliseconds(250) * (1 << std::min(timeout_count / 2, 2));
}

}  // namespace

HeartbeatSender::HeartbeatSender(NodeEnvironment& environment,
                                 Function<group_protocol::Heartbeat()> build_heartbeat,
                                 Function<void(group_protocol::HeartbeatReply)> handle_reply)
    : build_heartbeat_(std::move(build_heartbeat)),
      handle_reply_(std::move(handle_reply)),
      link_(environment.loop, environment.network, {.role = NodeRole::kManager},
            Service::kManagerGroup, *this),
      timer_(environment.loop.CreateTimer([this] { HandleTimer(); })) {}

void HeartbeatSender::RequestHeartbeat() {
  is_heartbeat_requested_ = is_reply_pending_;
  if (is_reply_pending_ || !link_.IsOpen()) return;
  link_.Send(build_heartbeat_());
  is_reply_pending_ = true;
  timer_->Start(GetReplyTimeout(timeout_count_));
}

void HeartbeatSender::HandleOpen() {
  is_reply_pending_ = false;
  RequestHeartbeat();
}

void HeartbeatSender::HandleMessage(std::string_view message) {
  Result<group_protocol::HeartbeatReply> reply = Decode<group_protocol::HeartbeatReply>(message);
  if (!reply.IsOk()) return;  // The reply timeout replaces the link.
  is_reply_pending_ = false;
  timeout_count_ = 0;
  timer_->Start(kHeartbeatInterval);
  handle_reply_(*std::move(reply));
  if (is_heartbeat_requested_) RequestHeartbeat();
}

void HeartbeatSender::HandleClose(const Status&) { timer_->Cancel(); }

void HeartbeatSender::HandleTimer() {
  if (is_reply_pending_) {
    ++timeout_count_;
    link_.Reconnect();
  } else {
    RequestHeartbeat();
  }
}

}  // namespace snapshard::datanode
