#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>
#include <string_view>
#include <utility>
#include <vector>

#include "rpc/network.h"
#include "simulation/environment/scheduler.h"

namespace snapshard::simulation {

// What the network knows of a machine. A replacement has the same node ID, but another Host.
struct Host {
  NodeId node_id;
  bool has_power = true;
  // Packets to these hosts are lost, and retransmitted until they pass or the link closes.
  std::set<const Host*> blocked_receivers;
  // A filter refuses new connections from these hosts.
  std::set<const Host*> refused_connectors;
  // Added to the delay of each packet that the host sends.
  Duration extra_delay{};
};

struct ObservedMessage {
  NodeId sender;
  NodeId receiver;
  Service service = Service::kReplication;
  std::string_view bytes;
};

// A message on a connection, below the routing layer.
struct ObservedPacket {
  NodeId sender;
  NodeId receiver;
  size_t size = 0;
  bool extends_previous_packet = false;  // The connection has been written at the same instant.
};

// Links with the behavior of TCP and of the production heartbeats: a killed process closes its
// links, while a partition, a pause or a power loss makes them time out.
class SimulatedNetwork {
 public:
  SimulatedNetwork(Scheduler& scheduler, DelayDistribution packet_delay)
      : scheduler_(scheduler), packet_delay_(packet_delay) {}

  // Makes `host` the target of later connections to its node ID.
  void AssignAddress(const Host& host) { addresses_[host.node_id] = &host; }
  std::unique_ptr<Network> Attach(const Host& host, std::shared_ptr<Process> process);

  // Resets the links of `host`, each with a probability of 1 / `period`. Messages in flight are
  // lost.
  void BreakLinks(const Host& host, uint64_t period = 1);
  void BreakLinksBetween(const Host& host, const Host& peer_host);
  // `observer` is called after a message has been queued, and may inject faults.
  void SetObserver(Function<void(const ObservedMessage&)> observer) {
    observer_ = std::move(observer);
  }
  void SetPacketObserver(Function<void(const ObservedPacket&)> observer) {
    packet_observer_ = std::move(observer);
  }
  void ObserveMessage(const ObservedMessage& message);

 private:
  class Endpoint;
  class ProcessNetwork;
  class SimulatedLink;

  void BreakLinksIf(const Host& host, Function<bool(const Endpoint&)> is_selected);

  Scheduler& scheduler_;
  DelayDistribution packet_delay_;
  std::map<NodeId, const Host*> addresses_;
  std::deque<Host> absent_hosts_;  // Refuse connections to nodes that the simulation lacks.
  std::map<const Host*, ProcessNetwork*> attachments_;  // Never iterated.
  Function<void(const ObservedMessage&)> observer_;
  Function<void(const ObservedPacket&)> packet_observer_;
};

}  // namespace snapshard::simulation
