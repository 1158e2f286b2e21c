#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "cluster/config.h"
#include "routing/topology.h"

namespace snapshard::cli {

// The configuration of a running node, which SIGHUP replaces. Thread-safe.
class SharedConfig {
 public:
  explicit SharedConfig(cluster::Config config) { Set(std::move(config)); }

  std::shared_ptr<const cluster::Config> Get() const {
    const std::lock_guard lock(mutex_);
    return config_;
  }

  std::shared_ptr<const routing::Topology> GetTopology() const {
    const std::lock_guard lock(mutex_);
    return topology_;
  }

  void Set(cluster::Config config) {
    std::map<NodeId, std::string> hosts;
    for (const auto& [node_id, node] : config.nodes) hosts[node_id] = node.host;
    const std::lock_guard lock(mutex_);
    config_ = std::make_shared<const cluster::Config>(std::move(config));
    topology_ = std::make_shared<const routing::Topology>(hosts);
  }

 private:
  mutable std::mutex mutex_;
  std::shared_ptr<const cluster::Config> config_;
  std::shared_ptr<const routing::Topology> topology_;
};

}  // namespace snapshard::cli
