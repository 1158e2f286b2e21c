#pragma once

#include <memory>
#include <string>
#include <vector>

#include "cli/network_loop.h"
#include "cluster/node_status.h"
#include "rpc/node_environment.h"
#include "storage/key_value_store.h"

namespace snapshard::cli {

// One thread of a node's role.
struct NodeLoop : NetworkLoop {
  NodeLoop(const SharedConfig& config, const NodeLinkPolicy& policy,
           const LinkCredentials& credentials);

  NodeEnvironment environment;
};

// The part of a node's process that depends on its role. It is created before the loops run, and
// then used on the first one.
class Role {
 public:
  virtual ~Role() = default;

  virtual cluster::NodeStatus GetStatus() const = 0;
  virtual std::vector<std::string_view> GetMetricSubsystems() const = 0;
  // Rereads the files that `config` names, and changes nothing if it fails. Called on any thread.
  virtual Status ApplyConfig(const cluster::Config& /*config*/) { return {}; }
  // Passes the node's work to other nodes, and calls `done` when an exit disturbs no client. Called
  // once; the caller bounds the wait.
  virtual void Drain(Function<void()> done) = 0;
  // Fails if an exit now would leave work of Drain() undone that the operator must know of.
  virtual Status GetDrainStatus() const { return {}; }
  // For a member with an archive: whether its group has had a primary since its start.
  virtual bool HasKnownPrimary() const { return false; }
};

KeyValueStoreFactory CreateStoreFactory(NodeEnvironment& environment, size_t cache_size);

Result<std::unique_ptr<Role>> OpenMember(const cluster::Config& config, NodeLoop& node_loop,
                                         bool is_founding_member);
Result<std::unique_ptr<Role>> OpenCoordinator(const SharedConfig& config,
                                              const std::vector<std::unique_ptr<NodeLoop>>& loops);

}  // namespace snapshard::cli
