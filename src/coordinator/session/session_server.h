#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "common/functional.h"
#include "rpc/byte_stream.h"
#include "rpc/node_environment.h"
#include "rpc/tls_context.h"
#include "txn/transaction.h"

namespace snapshard {

class SessionHost;

// The session servers of one coordinator process, one per event loop. Thread-safe. It outlives
// them.
class SessionServerGroup {
 public:
  explicit SessionServerGroup(uint16_t loop_count) : hosts_(loop_count) {}

  uint16_t GetLoopCount() const { return hosts_.size(); }
  // `host` is null once the loop's server is destroyed.
  void SetHost(uint16_t loop_index, SessionHost* host);
  // Runs `callback` on the given loop if its server still exists then. Returns false if it has no
  // server now.
  bool PostToHost(uint16_t loop_index, Function<void(SessionHost&)> callback);

 private:
  std::mutex mutex_;
  std::vector<SessionHost*> hosts_;
};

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

  // Returns the indexes of the cluster's current coordinators, including this one.
  Function<std::vector<uint16_t>() const> get_coordinator_indexes;
  // Asks every node for its state, within a few seconds. Without it, the view is empty.
  Function<Task<std::vector<NodeDescription>>() const> describe_nodes;
  uint16_t loop_index = 0;
  // Of this loop. It includes a few connections that serve only to report 53300 or to cancel.
  size_t max_session_count = SIZE_MAX;
  // The role that exists in a new cluster, and its password. An empty password turns
  // authentication off for every role.
  std::string superuser_name = "snapshard";
  std::string superuser_password;
  // A random secret that all coordinators share, from which an unknown role's SCRAM salt derives.
  // Any client can read such a salt, so a key that derived from a password would allow offline
  // guesses.
  std::string unknown_role_salt_key;
  // Without it, TLS is not offered.
  std::optional<TlsContext> tls_context;
  // Refuses unencrypted sessions from any address but loopback.
  bool requires_tls = true;
  // See SerialClientDetector. Off for simulated loops, whose clock stands still while they poll.
  bool allows_busy_polling = false;
  // The initial log_min_duration_statement. Zero turns the log off.
  Duration slow_statement_threshold{};
};

// Serves the PostgreSQL clients of one event loop, and listens on Service::kCoordinator, where a
// link may be given to any loop of the process. Created, used and destroyed on the loop's thread.
class SessionServer {
 public:
  // The referenced objects outlive the server.
  SessionServer(NodeEnvironment& environment, TransactionService& transaction_service,
                SessionServerGroup& group, SessionServerOptions options);
  // Closes the connections and aborts their transactions.
  ~SessionServer();

  void AddConnection(std::unique_ptr<ByteStream> stream);
  size_t GetConnectionCount() const;

  // Refuses new sessions, ends each existing one with 57P01 once it is outside a transaction, and
  // calls `on_drained` when none is left. The caller bounds the wait.
  void Drain(Function<void()> on_drained);

 private:
  std::unique_ptr<SessionHost> host_;
};

}  // namespace snapshard
