#pragma once

#include <map>
#include <mutex>
#include <utility>

#include "cli/shared_config.h"
#include "common/functional.h"
#include "rpc/link_policy.h"

namespace snapshard::cli {

// Decides from a node's configuration which peers it admits, and at which addresses they listen.
class NodeLinkPolicy final : public LinkPolicy {
 public:
  // Calls `stop_node`, on any thread, when a peer reports that this node has been replaced.
  NodeLinkPolicy(const SharedConfig& config, NodeId node_id,
                 Function<void(const Status&)> stop_node);

  bool IsOnSameHost(NodeId peer) const { return GetPeerConfig(peer).host == process_.host; }

  void SetClusterKeys(std::vector<std::string> keys);
  // Calls `stop_node` if the configuration requires a higher generation of this node.
  void StopNodeIfRemoved();

  std::vector<std::string> GetClusterKeys() const override;
  ProcessDescription DescribeProcess(NodeId peer) const override;
  Status CheckPeer(NodeId peer, const ProcessDescription& process) override;
  bool RequiresEncryption(NodeId peer) const override;
  bool MayCarryReplication(NodeId peer, Service service) const override;
  Address GetLinkAddress(NodeId peer) const override {
    return GetPeerConfig(peer).GetLinkAddress();
  }
  std::optional<uint64_t> FindListeningIncarnation(NodeId peer) const override;
  void RecordListeningIncarnation(NodeId peer, const Address& address,
                                  uint64_t incarnation) override;
  std::optional<std::string> BuildTimeZoneUpdate(std::string& peer_version) const override;
  Status ApplyTimeZoneUpdate(std::string_view update, std::string& peer_version) override;

 private:
  cluster::NodeConfig GetPeerConfig(NodeId peer) const;

  const SharedConfig& config_;
  const NodeId node_id_;
  ProcessDescription process_;  // As of the start: a reload does not change it.
  Function<void(const Status&)> stop_node_;

  mutable std::mutex mutex_;
  std::vector<std::string> cluster_keys_;
  // Nodes that were added or replaced after this node's configuration was written.
  std::map<NodeId, cluster::NodeConfig> newer_nodes_;
  std::map<std::pair<NodeId, Address>, uint64_t> listening_incarnations_;
};

}  // namespace snapshard::cli
