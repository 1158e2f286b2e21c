#pragma once

#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "cluster/config.h"
#include "cluster/node_status.h"
#include "rpc/node_environment.h"
#include "rpc/stream_network.h"
#include "rpc/system_event_loop.h"

namespace snapshard::cli {

// The configuration of a running node, which SIGHUP replaces. Thread-safe.
class SharedConfig {
 public:
  explicit SharedConfig(cluster::Config config) { Set(std::move(config)); }

  std::shared_ptr<const cluster::Config> Get() const {
    const std::lock_guard lock(mutex_);
    return config_;
  }

  void Set(cluster::Config config) {
    const std::lock_guard lock(mutex_);
    config_ = std::make_shared<const cluster::Config>(std::move(config));
  }

 private:
  mutable std::mutex mutex_;
  std::shared_ptr<const cluster::Config> config_;
};

// One thread of a node.
struct NodeLoop {
  NodeLoop(const SharedConfig& config, NodeId node_id, const std::string& cluster_key);

  std::unique_ptr<SystemEventLoop> loop = SystemEventLoop::Create();
  StreamNetwork network;
  NodeEnvironment environment;
};

// The part of a node's process that depends on its role. It is created before the loops run, and
// then used on the first one.
class Role {
 public:
  virtual ~Role() = default;

  virtual cluster::NodeStatus GetStatus() const = 0;
  virtual std::vector<std::string_view> GetMetricSubsystems() const = 0;
  // Passes the node's work to other nodes, and calls `done` when an exit disturbs no client. Called
  // once; the caller bounds the wait.
  virtual void Drain(Function<void()> done) = 0;
};

Result<std::unique_ptr<Role>> OpenMember(const cluster::Config& config, NodeLoop& node_loop,
                                         bool is_founding_member);
Result<std::unique_ptr<Role>> OpenCoordinator(const SharedConfig& config,
                                              const std::vector<std::unique_ptr<NodeLoop>>& loops);

}  // namespace snapshard::cli
