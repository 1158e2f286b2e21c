#include "replication/peer_link.h"

#include <utility>

#include "common/logging.h"

namespace snapshard::replication {
namespace {

constexpr Duration kLowerIndexDelay = std::chrono::milliseconds(100);
constexpr Duration kHigherIndexDelay = std::chrono::seconds(1);
// More than a sender needs for progress. The standbys of a slow primary thus campaign before it
// does, and it cannot win with its longer log.
constexpr size_t kMinInputSizePerPoll = size_t{256} << 10;

}  // namespace

PeerLink::PeerLink(NodeEnvironment& environment, MemberIndex peer_index, PeerLinkHandler& handler)
    : environment_(environment),
      peer_id_(GetPeerId(environment.node_id, peer_index)),
      handler_(handler),
      connect_timer_(environment.loop.CreateTimer([this] { Connect(); })) {
  connect_timer_->Start(HasLowerIndex() ? Duration::zero() : kHigherIndexDelay);
}

void PeerLink::Accept(std::unique_ptr<Link> link) {
  connect_timer_->Cancel();
  link_ = std::move(link);
  link_->SetHandler(*this);
  transfer_monitor_ = {};
  handler_.HandleLinkOpened(peer_id_.index);
}

void PeerLink::Send(std::string_view message) {
  if (link_ != nullptr) link_->SendBytes(message);
}

bool PeerLink::PollProgress() {
  return link_ != nullptr && transfer_monitor_.PollProgress(*link_, kMinInputSizePerPoll);
}

void PeerLink::HandleMessage(std::string_view bytes) {
  const Result<Message> message = Decode<Message>(bytes);
  if (message.IsOk()) return handler_.HandlePeerMessage(peer_id_.index, *message);
  LogWarning("closing the link to {}: {}", peer_id_.GetName(), message.GetStatus().ToString());
  HandleClose(message.GetStatus());
}

void PeerLink::HandleClose(const Status& /*reason*/) {
  link_.reset();
  transfer_monitor_ = {};
  connect_timer_->Start(HasLowerIndex() ? kLowerIndexDelay : kHigherIndexDelay);
  handler_.HandleLinkClosed(peer_id_.index);
}

void PeerLink::Connect() {
  link_ = environment_.network.Connect(peer_id_, Service::kReplication, *this);
  handler_.HandleLinkOpened(peer_id_.index);
}

bool IsPeer(NodeId member, NodeId peer) {
  return peer != member && peer.index < kMemberCount && peer == GetPeerId(member, peer.index);
}

NodeId GetPeerId(NodeId member, MemberIndex peer_index) {
  return {member.role, member.group, peer_index};
}

}  // namespace snapshard::replication
