#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "common/functional.h"
#include "rpc/byte_stream.h"
#include "rpc/node_environment.h"
#include "txn/transaction.h"

namespace snapshard {

class SessionHost;

// The session servers of one coordinator process, one per event loop. Thread-safe. It outlives
// them.
class SessionServerGroup {
 public:
  explicit SessionServerGroup(uint16_t loop_count) : hosts_(loop_count) {}

  uint16_t GetLoopCount() const { return hosts_.size(); }

 private:
  friend class SessionHost;

  std::mutex mutex_;
  std::vector<SessionHost*> hosts_;
};

struct SessionServerOptions {
  // A session's process ID holds the coordinator index, the loop index and a 16-bit counter.
  static constexpr uint16_t kMaxCoordinatorCount = 256;
  static constexpr uint16_t kMaxLoopCount = 128;

  uint16_t coordinator_count = 1;
  uint16_t loop_index = 0;
  // The role that exists in a new cluster, and its password. An empty password turns
  // authentication off for every role.
  std::string superuser_name = "snapshard";
  std::string superuser_password;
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
