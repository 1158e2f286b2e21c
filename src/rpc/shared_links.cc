#include "rpc/shared_links.h"

#include <algorithm>

namespace snapshard {
namespace {

enum class FrameType : uint8_t { kOpen, kMessage, kClose };

struct Frame {
  uint64_t channel_id = 0;
  FrameType type = FrameType::kMessage;
  std::string_view message;
  SNAPSHARD_FIELDS(channel_id, type, message)
};

Status MakeCloseStatus() {
  return MakeError(sql_state::kConnectionFailure, "the channel or its connection was closed");
}

// The accepting end of a shared connection. It owns itself until the connection closes.
class ChannelAcceptor final : private LinkHandler {
 public:
  using Accept = std::shared_ptr<Function<void(std::unique_ptr<Link>)>>;

  static void Start(std::unique_ptr<Link> link, Accept accept) {
    const auto acceptor = std::make_shared<ChannelAcceptor>();
    acceptor->link_ = std::move(link);
    acceptor->link_->SetHandler(*acceptor);
    acceptor->accept_ = std::move(accept);
    acceptor->self_ = acceptor;
  }

 private:
  struct AcceptedChannel final : Link {
    AcceptedChannel(std::shared_ptr<ChannelAcceptor> acceptor, uint64_t id)
        : acceptor(std::move(acceptor)), id(id) {
      this->acceptor->channels_[id] = this;
    }
    ~AcceptedChannel() override {
      if (acceptor->channels_.erase(id) > 0) acceptor->link_->Send(Frame{id, FrameType::kClose});
    }
    void SendBytes(std::string_view message) override {
      acceptor->link_->Send(Frame{id, FrameType::kMessage, message});
    }
    size_t GetQueuedSize() const override { return acceptor->link_->GetQueuedSize(); }
    NodeId GetPeer() const override { return acceptor->link_->GetPeer(); }
    void SetHandler(LinkHandler& new_handler) override { handler = &new_handler; }

    std::shared_ptr<ChannelAcceptor> acceptor;
    uint64_t id;
    LinkHandler* handler = nullptr;
  };

  void HandleMessage(std::string_view bytes) override {
    const Frame frame = *Decode<Frame>(bytes);
    if (frame.type == FrameType::kOpen) {
      return (*accept_)(std::make_unique<AcceptedChannel>(self_, frame.channel_id));
    }
    const auto entry = channels_.find(frame.channel_id);
    if (entry == channels_.end()) return;
    LinkHandler& handler = *entry->second->handler;
    if (frame.type == FrameType::kMessage) return handler.HandleMessage(frame.message);
    channels_.erase(entry);
    handler.HandleClose(MakeCloseStatus());
  }

  void HandleClose(const Status& reason) override {
    const auto self = std::move(self_);
    while (!channels_.empty()) {
      LinkHandler& handler = *channels_.begin()->second->handler;
      channels_.erase(channels_.begin());
      handler.HandleClose(reason);
    }
  }

  std::unique_ptr<Link> link_;
  Accept accept_;
  HashMap<uint64_t, AcceptedChannel*> channels_;
  std::shared_ptr<ChannelAcceptor> self_;
};

}  // namespace

template <typename Callback>
void SharedLinkNetwork::RunOnLoop(size_t index, Callback callback) {
  queues_[index]->Push(
      [&network = *networks_[index], callback = std::move(callback)] { callback(network); });
}

// A link as the loop that opened it sees it.
class SharedLinkNetwork::Channel final : public Link {
 public:
  Channel(SharedLinkNetwork& network, NodeId peer, LinkHandler& handler)
      : handler(&handler),
        network_(network),
        peer_(peer),
        id_(++network.channel_count_ * network.networks_.size() + network.index_) {
    network_.channels_[id_] = this;
    SendFrame(FrameType::kOpen, {});
  }
  ~Channel() override {
    if (network_.channels_.erase(id_) > 0) SendFrame(FrameType::kClose, {});
  }

  void SendBytes(std::string_view message) override { SendFrame(FrameType::kMessage, message); }
  // No sender on Service::kData asks.
  size_t GetQueuedSize() const override { return 0; }
  NodeId GetPeer() const override { return peer_; }
  void SetHandler(LinkHandler& new_handler) override { handler = &new_handler; }

  LinkHandler* handler;

 private:
  void SendFrame(FrameType type, std::string_view message);

  SharedLinkNetwork& network_;
  NodeId peer_;
  ChannelId id_;
};

// The connecting end of a shared connection, on the loop that owns it.
class SharedLinkNetwork::Connection final : private LinkHandler {
 public:
  Connection(SharedLinkNetwork& network, NodeId peer)
      : network_(network), link_(network.direct_network_.Connect(peer, Service::kData, *this)) {}

  static void SendFrame(SharedLinkNetwork& network, NodeId peer, const Frame& frame) {
    std::unique_ptr<Connection>& connection = network.connections_[peer];
    if (frame.type == FrameType::kOpen) {
      if (connection == nullptr) connection = std::make_unique<Connection>(network, peer);
      connection->channel_ids_.insert(frame.channel_id);
    }
    if (connection == nullptr || !connection->channel_ids_.contains(frame.channel_id)) return;
    if (frame.type == FrameType::kClose) connection->channel_ids_.erase(frame.channel_id);
    connection->link_->Send(frame);
  }

 private:
  static void Deliver(SharedLinkNetwork& network, const Frame& frame) {
    const auto entry = network.channels_.find(frame.channel_id);
    if (entry == network.channels_.end()) return;
    LinkHandler& handler = *entry->second->handler;
    if (frame.type == FrameType::kMessage) return handler.HandleMessage(frame.message);
    network.channels_.erase(entry);
    handler.HandleClose(MakeCloseStatus());
  }

  void Forward(const Frame& frame) {
    const size_t index = frame.channel_id % network_.networks_.size();
    if (index == network_.index_) return Deliver(network_, frame);
    network_.RunOnLoop(
        index, [id = frame.channel_id, type = frame.type, message = std::string(frame.message)](
                   SharedLinkNetwork& network) { Deliver(network, {id, type, message}); });
  }

  void HandleMessage(std::string_view bytes) override {
    const Frame frame = *Decode<Frame>(bytes);
    if (frame.type == FrameType::kClose) channel_ids_.erase(frame.channel_id);
    Forward(frame);
  }

  void HandleClose(const Status& /*reason*/) override {
    const auto self = std::move(network_.connections_[link_->GetPeer()]);
    for (const ChannelId id : channel_ids_) Forward({id, FrameType::kClose});
  }

  SharedLinkNetwork& network_;
  std::unique_ptr<Link> link_;
  HashSet<ChannelId> channel_ids_;
};

void SharedLinkNetwork::Channel::SendFrame(FrameType type, std::string_view message) {
  const size_t owner_index = peer_.group % network_.networks_.size();
  if (owner_index == network_.index_) {
    return Connection::SendFrame(network_, peer_, {id_, type, message});
  }
  network_.RunOnLoop(owner_index, [peer = peer_, id = id_, type,
                                   message = std::string(message)](SharedLinkNetwork& owner) {
    Connection::SendFrame(owner, peer, {id, type, message});
  });
}

SharedLinkNetwork::SharedLinkNetwork(EventLoop& loop, Network& direct_network)
    : loop_(loop), direct_network_(direct_network) {}

SharedLinkNetwork::~SharedLinkNetwork() = default;

void SharedLinkNetwork::SetPeers(const std::vector<SharedLinkNetwork*>& networks) {
  networks_ = networks;
  index_ = std::ranges::find(networks, this) - networks.begin();
  for (SharedLinkNetwork* network : networks) {
    queues_.push_back(std::make_unique<LoopQueue>(loop_, network->loop_));
  }
}

std::unique_ptr<Link> SharedLinkNetwork::Connect(NodeId peer, Service service,
                                                 LinkHandler& handler) {
  if (service != Service::kData) return direct_network_.Connect(peer, service, handler);
  return std::make_unique<Channel>(*this, peer, handler);
}

void SharedLinkNetwork::Listen(Service service, Function<void(std::unique_ptr<Link>)> accept) {
  if (service != Service::kData) return direct_network_.Listen(service, std::move(accept));
  direct_network_.Listen(service, [shared_accept = std::make_shared<decltype(accept)>(
                                       std::move(accept))](std::unique_ptr<Link> link) {
    ChannelAcceptor::Start(std::move(link), shared_accept);
  });
}

}  // namespace snapshard
