#pragma once

// A simulated cluster with the production SQL layer, and clients that speak the protocol to it.

#include <memory>
#include <string>
#include <string_view>

#include "rpc/byte_stream.h"
#include "simulation/environment/deployment.h"

namespace snapshard::simulation {

// The client's end of a connection. Destroying it closes the connection.
class SqlClient {
 public:
  struct Socket {
    ByteStreamHandler* handler = nullptr;  // Null once the server has closed.
    std::string received;
  };

  SqlClient(Simulation& simulation, std::shared_ptr<Socket> socket)
      : simulation_(simulation), socket_(std::move(socket)) {}
  SqlClient(const SqlClient&) = delete;
  ~SqlClient();

  bool IsOpen() const { return socket_->handler != nullptr; }
  void Send(std::string_view bytes);
  void SendQuery(std::string_view text);
  // Consumes the messages that have arrived. Returns the rows, tags and SQLSTATEs, each followed by
  // ";", and "Z;" for ReadyForQuery. Panics if a message is malformed.
  std::string TakeReplies();
  // Runs the simulation until ReadyForQuery, the end of the connection or a minute has passed.
  std::string AwaitReplies();
  std::string RunQuery(std::string_view text);

 private:
  Simulation& simulation_;
  std::shared_ptr<Socket> socket_;
};

// Two data groups and one coordinator, without authentication.
class SqlCluster {
 public:
  static constexpr NodeId kCoordinatorId{NodeRole::kCoordinator};

  explicit SqlCluster(uint64_t seed);
  ~SqlCluster();

  // The client has sent nothing yet.
  std::unique_ptr<SqlClient> Connect();
  std::unique_ptr<SqlClient> LogIn();
  size_t GetConnectionCount() const;

  Simulation simulation;
  Deployment deployment;
};

}  // namespace snapshard::simulation
