#pragma once

// A simulated cluster with the production SQL layer, and clients that speak the protocol to it.

#include <memory>
#include <string>
#include <string_view>

#include "net/byte_stream.h"
#include "simulation/base_cluster/base_cluster.h"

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
  int GetNoticeCount() const { return notice_count_; }  // Of all consumed messages.

 private:
  Simulation& simulation_;
  std::shared_ptr<Socket> socket_;
  int notice_count_ = 0;
};

// Authentication is off.
class SqlCluster final : public BaseCluster {
 public:
  static constexpr NodeId kCoordinatorId{NodeRole::kCoordinator};

  explicit SqlCluster(const ClusterOptions& options);
  // Two data groups and one coordinator.
  explicit SqlCluster(uint64_t seed)
      : SqlCluster({.simulation = {.seed = seed, .group_count = 2}, .coordinator_count = 1}) {}
  ~SqlCluster() override { KillNodes(); }

  // Requires: the coordinator is running.
  void AddConnection(NodeId coordinator_id, std::unique_ptr<ByteStream> stream);
  // The client has sent nothing yet.
  std::unique_ptr<SqlClient> Connect(NodeId coordinator_id = kCoordinatorId);
  // The client has sent its start-up packet.
  std::unique_ptr<SqlClient> StartLogin(NodeId coordinator_id);
  std::unique_ptr<SqlClient> LogIn(NodeId coordinator_id = kCoordinatorId);
  // Of all coordinators. Requires: they are running.
  size_t GetConnectionCount() const;

 private:
  std::unique_ptr<Application> OpenCoordinator(NodeEnvironment& environment) override;
  FragmentDecoder GetFragmentDecoder() const override;
};

}  // namespace snapshard::simulation
