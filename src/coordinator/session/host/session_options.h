#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "common/functional.h"
#include "common/node_id.h"
#include "coordinator/session/host/login_policy.h"
#include "runtime/event_loop.h"

namespace snapshard {

class AuditLog;

// A row of the view snapshard_nodes.
struct NodeDescription {
  NodeId node_id;
  std::string role;
  std::string state;
  std::string address;
};

struct SessionServerOptions {
  // A session's process ID holds the coordinator index, the loop index and a 16-bit counter.
  static constexpr uint16_t kMaxCoordinatorCount = 256;
  static constexpr uint16_t kMaxLoopCount = 128;
  // A loop's connections beyond `max_session_count`, which get as far as their start-up packet.
  // libpq shows no error that precedes the TLS handshake, and a cancel request must work on a full
  // coordinator.
  static constexpr size_t kMaxExcessConnectionCount = 64;

  // Returns the indexes of the cluster's current coordinators, including this one.
  Function<std::vector<uint16_t>() const> get_coordinator_indexes;
  // Asks every node for its state, within a few seconds. Without it, the view is empty.
  Function<Task<std::vector<NodeDescription>>() const> describe_nodes;
  uint64_t cluster_id = 0;
  uint16_t loop_index = 0;
  // Further logins on this loop get 53300.
  size_t max_session_count = SIZE_MAX;
  // A login with any other name gets 3D000.
  std::string database_name = "snapshard";
  // The role that exists in a new cluster.
  std::string superuser_name = "snapshard";
  Function<std::shared_ptr<const LoginPolicy>() const> get_login_policy = [] {
    return std::make_shared<const LoginPolicy>();
  };
  AuditLog* audit_log = nullptr;  // Null if there is none. It outlives the server.
  // See SerialClientDetector. Off for simulated loops, whose clock stands still while they poll.
  bool allows_busy_polling = false;
  // The initial log_min_duration_statement. Zero turns the log off.
  Duration slow_statement_threshold{};
};

}  // namespace snapshard
