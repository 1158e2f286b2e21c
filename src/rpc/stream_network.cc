#include "rpc/stream_network.h"

#include "common/logging.h"
#include "rpc/stream_link.h"

namespace snapshard {
namespace {

constexpr size_t kMaxUnauthenticatedLinkCount = 2048;
constexpr Duration kRefusalLogInterval = std::chrono::seconds(10);

}  // namespace

StreamNetwork::StreamNetwork(EventLoop& loop, LinkCredentials credentials,
                             Function<PeerStream(NodeId)> open_stream)
    : loop_(loop),
      credentials_(std::move(credentials)),
      open_stream_(std::move(open_stream)),
      interval_timer_(loop.CreateTimer([this] { HandleInterval(); })) {}

StreamNetwork::~StreamNetwork() = default;

std::unique_ptr<Link> StreamNetwork::Connect(NodeId peer, Service service, LinkHandler& handler) {
  return ConnectOver(open_stream_(peer), peer, service, handler);
}

std::unique_ptr<Link> StreamNetwork::ConnectOver(PeerStream peer_stream, NodeId peer,
                                                 Service service, LinkHandler& handler) {
  auto link = std::make_unique<StreamLink>(*this, std::move(peer_stream.stream));
  link->SetHandler(handler);
  link->SendHello(peer, service, peer_stream.is_encrypted, std::move(peer_stream.address));
  return link;
}

void StreamNetwork::Listen(Service service, Function<void(std::unique_ptr<Link>)> accept) {
  acceptors_[service] = std::move(accept);
}

void StreamNetwork::AddStream(std::unique_ptr<LinkStream> stream) {
  if (unauthenticated_links_.size() >= kMaxUnauthenticatedLinkCount) return;
  auto link = std::make_unique<StreamLink>(*this, std::move(stream));
  StreamLink* const key = link.get();
  unauthenticated_links_.emplace(key, std::move(link));
}

void StreamNetwork::SetRoutedNetwork(Network* network) {
  unauthenticated_links_.clear();
  routed_network_ = network;
}

void StreamNetwork::Register(StreamLink& link) {
  open_links_.push_back(link);
  if (!std::exchange(is_interval_timer_started_, true)) interval_timer_->Start(kHeartbeatInterval);
}

// Links count intervals and not time. However long this process was paused or busy, it counts one
// interval, and reads its sockets before the next.
void StreamNetwork::HandleInterval() {
  LinkList remaining_links;  // A link's handler may create and destroy any link.
  remaining_links.swap(open_links_);
  while (!remaining_links.empty()) {
    auto& link = static_cast<StreamLink&>(remaining_links.front());
    remaining_links.pop_front();
    open_links_.push_back(link);
    link.HandleInterval();
  }
  is_interval_timer_started_ = !open_links_.empty();
  if (is_interval_timer_started_) interval_timer_->Start(kHeartbeatInterval);
}

void StreamNetwork::Accept(StreamLink& link, Service service) {
  auto entry = unauthenticated_links_.extract(&link);
  const auto acceptor = acceptors_.find(service);
  if (acceptor != acceptors_.end()) acceptor->second(std::move(entry.mapped()));
}

void StreamNetwork::LogRefusal(std::string_view peer_address, const Status& reason) {
  if (loop_.GetTime() < next_refusal_log_time_) return;
  next_refusal_log_time_ = loop_.GetTime() + kRefusalLogInterval;
  LogWarning("node handshake with {} failed: {}", peer_address, reason.GetError().message);
}

}  // namespace snapshard
