#pragma once

#include <gmock/gmock.h>

#include <list>

#include "simulation/base_cluster/random_run.h"
#include "simulation/sql/wire_connection.h"

namespace snapshard::simulation {

// Clients that each repeat one kind of transaction, and reconnect to a random coordinator.
class ClientSet {
 public:
  using TransactionRunner = Function<Task<bool>(WireConnection&)>;  // Returns true on success.

  ClientSet(SqlCluster& cluster, EventCounts& counts)
      : cluster_(cluster),
        counts_(counts),
        disk_(cluster.simulation.GetScheduler(), {}),
        loop_(cluster.simulation.GetScheduler(), process_, disk_, {}) {}
  ~ClientSet() { process_->is_alive = false; }

  EventLoop& GetLoop() { return loop_; }

  void AddClient(Duration max_pause, TransactionRunner run_transaction) {
    tasks_.emplace_back(RunClient(max_pause, std::move(run_transaction))).Start();
  }

  // Returns whether each client has completed one further transaction.
  bool FinishClients() {
    is_stopping_ = true;
    return cluster_.simulation.RunUntil(
        [&] { return std::ranges::all_of(tasks_, &Task<>::IsDone); }, std::chrono::seconds(120));
  }

  // Returns whether the request has succeeded.
  bool CountOutcome(std::string_view name, const Response& response) {
    if (response.is_connection_lost) return false;
    const std::string code(response.error.IsOk() ? "ok" : response.error.GetError().code.GetText());
    EXPECT_THAT(code, testing::MatchesRegex("ok|40...|08007|57P.."))
        << response.error.GetError().message;
    ++counts_[fmt::format("{} {}", name, code)];
    return response.error.IsOk();
  }

 private:
  Task<> RunClient(Duration max_pause, TransactionRunner run_transaction) {
    std::unique_ptr<WireConnection> connection;
    for (bool has_succeeded = false; !has_succeeded || !is_stopping_;) {
      co_await Sleep(loop_, random_.GenerateDuration({}, max_pause));
      has_succeeded = false;
      if (connection != nullptr && connection->IsOpen()) {
        has_succeeded = co_await run_transaction(*connection);
        continue;
      }
      const NodeId coordinator_id =
          GetCoordinatorId(random_.GenerateBelow(cluster_.GetOptions().coordinator_count));
      if (!cluster_.GetNode(coordinator_id).IsRunning()) continue;
      connection = std::make_unique<WireConnection>(cluster_, loop_, coordinator_id, history_);
      co_await connection->LogIn(/*is_read_committed=*/random_.IsOneIn(2));
    }
  }

  SqlCluster& cluster_;
  EventCounts& counts_;
  Random& random_ = cluster_.simulation.GetRandom();
  std::shared_ptr<Process> process_ = std::make_shared<Process>(Process{.name = "clients"});
  SimulatedDisk disk_;
  SimulatedLoop loop_;
  History history_;
  bool is_stopping_ = false;
  std::list<Task<>> tasks_;
};

}  // namespace snapshard::simulation
