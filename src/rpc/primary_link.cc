#include "rpc/primary_link.h"

#include <algorithm>

namespace snapshard {
namespace {

// The delay grows by this step with each rotation. Its limit bounds the time that a failover adds
// after the election.
constexpr Duration kRotationDelayStep = std::chrono::milliseconds(10);
constexpr Duration kMaxRotationDelay = std::chrono::milliseconds(150);
constexpr Duration kInitialReplyTimeout = std::chrono::milliseconds(250);

}  // namespace

PrimaryLink::PrimaryLink(EventLoop& loop, Network& network, NodeId first_member, Service service,
                         PrimaryLinkHandler& handler)
    : network_(network),
      peer_(first_member),
      service_(service),
      handler_(handler),
      connect_timer_(loop.CreateTimer([this] { Connect(); })),
      reply_timer_(loop.CreateTimer([this] {
        ++timeout_count_;
        Reconnect();
      })) {
  connect_timer_->Start(Duration::zero());
}

void PrimaryLink::Reconnect() {
  if (!link_) return;
  link_.reset();
  reply_timer_->Cancel();
  peer_.index = (peer_.index + 1) % kMemberCount;
  ++failure_count_;
  const auto rotation_count = static_cast<int64_t>(failure_count_ / kMemberCount);
  connect_timer_->Start(failure_count_ % kMemberCount == 0
                            ? std::min(kRotationDelayStep * rotation_count, kMaxRotationDelay)
                            : Duration::zero());
}

void PrimaryLink::Connect() {
  link_ = network_.Connect(peer_, service_, *this);
  handler_.HandleOpen();
}

// Every second consecutive timeout doubles the next one, so that a slow primary is still heard.
void PrimaryLink::StartReplyTimer() {
  reply_timer_->Start(kInitialReplyTimeout * (1 << std::min(timeout_count_ / 2, 3)));
}

void PrimaryLink::HandleMessage(std::string_view message) {
  failure_count_ = 0;
  timeout_count_ = 0;
  reply_timer_->Cancel();
  handler_.HandleMessage(message);
}

void PrimaryLink::HandleClose(const Status& reason) {
  Reconnect();
  handler_.HandleClose(reason);
}

}  // namespace snapshard
