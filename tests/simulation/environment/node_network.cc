#include "simulation/environment/node_network.h"

namespace snapshard::simulation {

class NodeNetwork::ObservedLink final : public Link {
 public:
  ObservedLink(NodeNetwork& owner, Service service, std::unique_ptr<Link> link)
      : owner_(owner), service_(service), link_(std::move(link)) {}

  void SendBytes(std::string_view message) override {
    if (!owner_.process_->is_alive) return;
    link_->SendBytes(message);
    owner_.network_.ObserveMessage({owner_.environment_.node_id, GetPeer(), service_, message});
  }
  size_t GetQueuedSize() const override { return link_->GetQueuedSize(); }
  size_t GetPartialInputSize() const override { return link_->GetPartialInputSize(); }
  NodeId GetPeer() const override { return link_->GetPeer(); }
  void SetHandler(LinkHandler& handler) override { link_->SetHandler(handler); }

 private:
  NodeNetwork& owner_;
  Service service_;
  std::unique_ptr<Link> link_;
};

NodeNetwork::NodeNetwork(SimulatedNetwork& network, const Host& host,
                         std::shared_ptr<Process> process, EventLoop& loop,
                         std::function<std::shared_ptr<const routing::Topology>()> get_topology)
    : network_(network),
      process_(std::move(process)),
      direct_network_(network.Attach(host, process_)),
      environment_{loop, pacing_policy_, *direct_network_, host.node_id, std::move(get_topology)},
      routing_network_(environment_, {.node_id = host.node_id, .cluster_key = "simulation"}),
      relay_(environment_) {}

std::unique_ptr<Link> NodeNetwork::Connect(NodeId peer, Service service, LinkHandler& handler) {
  return std::make_unique<ObservedLink>(*this, service,
                                        routing_network_.Connect(peer, service, handler));
}

void NodeNetwork::Listen(Service service, Function<void(std::unique_ptr<Link>)> accept) {
  routing_network_.Listen(
      service, [this, service, accept = std::move(accept)](std::unique_ptr<Link> link) mutable {
        accept(std::make_unique<ObservedLink>(*this, service, std::move(link)));
      });
}

}  // namespace snapshard::simulation
