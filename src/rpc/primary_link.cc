#include "rpc/primary_link.h"

#include <algorithm>

namespace snapshard {
namespace {

// The delay grows by this step with each rotation. Its limit bounds the time that a failover adds
// after the election.
constexpr Duration kRotationDelayStep = std::chrono::milliseconds(10);
constexpr Duration kMaxRotationDelay = std::chrono::milliseconds(150);
constexpr Duration kInitialReplyTimeout = std::chrono::milliseconds(250);
// A member that has answered on this connection is more likely slow than lost. This exceeds the
// election timeout, before which a silent member has no successor.
constexpr Duration kEstablishedReplyTimeout = std::chrono::milliseconds(1500);

}  // namespace

PrimaryLink::PrimaryLink(EventLoop& loop, Network& network, NodeId first_member, Service service,
                         PrimaryLinkHandler& handler)
    : loop_(loop),
      network_(network),
      peer_(first_member),
      service_(service),
      handler_(handler),
      connect_timer_(loop.CreateTimer([this] { Connect(); })),
      reply_timer_(loop.CreateTimer([this] { HandleReplyTimer(); })),
      established_timeout_(kEstablishedReplyTimeout) {
  connect_timer_->Start(Duration::zero());
}

void PrimaryLink::ReconnectToSameMember() {
  link_.reset();
  reply_timer_->Cancel();
  is_reply_expected_ = false;
  connect_timer_->Start(Duration::zero());
}

void PrimaryLink::Reconnect() {
  if (!link_) return;
  ReconnectToSameMember();
  peer_.index = (peer_.index + 1) % kMemberCount;
  ++failure_count_;
  const auto rotation_count = static_cast<int64_t>(failure_count_ / kMemberCount);
  connect_timer_->Start(failure_count_ % kMemberCount == 0
                            ? std::min(kRotationDelayStep * rotation_count, kMaxRotationDelay)
                            : Duration::zero());
}

void PrimaryLink::Connect() {
  has_received_message_ = false;
  established_timeout_ = SilenceTimeout(kEstablishedReplyTimeout);
  link_ = network_.Connect(peer_, service_, *this);
  handler_.HandleOpen();
}

void PrimaryLink::HandleReplyTimer() {
  if (transfer_monitor_.PollProgress(*link_)) return reply_timer_->Start(kEstablishedReplyTimeout);
  ++timeout_count_;
  handler_.HandleReplyTimeout();
  Reconnect();
}

// Every fourth consecutive timeout doubles the next one, so that a slow primary is still heard.
void PrimaryLink::ExpectReply() {
  if (!link_ || std::exchange(is_reply_expected_, true)) return;
  transfer_monitor_.PollProgress(*link_);  // Earlier progress does not count.
  reply_timer_->Start(has_received_message_
                          ? established_timeout_.GetDuration()
                          : std::min(kInitialReplyTimeout * (1 << std::min(timeout_count_ / 4, 3)),
                                     kEstablishedReplyTimeout));
}

void PrimaryLink::HandleMessage(std::string_view message) {
  failure_count_ = 0;
  timeout_count_ = 0;
  has_received_message_ = true;
  established_timeout_.RecordMessage(loop_.GetTime().time_since_epoch());
  reply_timer_->Cancel();
  is_reply_expected_ = false;
  handler_.HandleMessage(message);
}

void PrimaryLink::HandleClose(const Status& reason) {
  Reconnect();
  handler_.HandleClose(reason);
}

}  // namespace snapshard
