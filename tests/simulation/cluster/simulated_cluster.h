#pragma once

#include <list>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "coordinator/transaction/distributed_transaction_service.h"
#include "simulation/base_cluster/base_cluster.h"
#include "simulation/cluster/workload.h"
#include "standby/follower.h"

namespace snapshard::simulation {

// The result of a task, once it has finished. It stays empty if the coordinator crashes first.
using Future = std::shared_ptr<std::optional<Status>>;

// A coordinator process without its SQL layer, and the clients that die with it.
class Coordinator final : public Application {
 public:
  Coordinator(NodeEnvironment& environment, const ClusterOptions& options, History& history);

  ReplicatedLog* GetLog() override { return nullptr; }
  Client GetClient(uint16_t loop_index = 0) { return {loop_, services_[loop_index], history_}; }
  // The result lives as long as the process.
  RecordedTransaction& CreateTransaction() { return transactions_.emplace_back(GetClient()); }
  // Aborts those of CreateTransaction() that are still open, and cancels the tasks of Start().
  void DestroyTransactions();
  Future Start(Task<Status> task);
  void StartClient(Task<> client);
  bool AreClientsDone() const;
  void StartFollower(NodeEnvironment& environment, archive::ObjectStore& store, size_t batch_size) {
    follower_.emplace(environment, services_.front(), store,
                      standby::FollowerOptions{.batch_size = batch_size});
  }
  const Status& GetFollowerStatus() const { return follower_->GetStatus(); }

 private:
  EventLoop& loop_;
  History& history_;
  std::deque<DistributedTransactionService> services_;
  std::list<RecordedTransaction> transactions_;
  std::list<Task<>> tasks_;
  std::list<Task<>> clients_;
  std::optional<standby::Follower> follower_;
};

// The production manager, data nodes and transaction services, with loaded accounts.
class SimulatedCluster final : public BaseCluster {
 public:
  explicit SimulatedCluster(const ClusterOptions& options = {});
  ~SimulatedCluster() override;

  // Requires: the coordinator is running.
  Coordinator& GetCoordinator(uint16_t index) const;

  // Runs the simulation until `future` has a result. Returns 57014 after `timeout`.
  Status Await(const Future& future, Duration timeout = std::chrono::seconds(10));
  Status Run(uint16_t coordinator_index, Task<Status> task) {
    return Await(GetCoordinator(coordinator_index).Start(std::move(task)));
  }
  // Panics if the transaction cannot begin.
  RecordedTransaction& Begin(uint16_t coordinator_index);

  // Runs random clients on every coordinator, also after its restarts, until Finish().
  void StartWorkload();
  const Workload& GetWorkload() const { return workload_; }

  // Requires that the faults have ended. Checks that the cluster makes progress, that every outcome
  // settles, that cleanup resumes, and that the history keeps the promises. Returns the violations.
  std::vector<std::string> Finish();

  History history;

 private:
  std::unique_ptr<Application> OpenCoordinator(NodeEnvironment& environment) override;
  FragmentDecoder GetFragmentDecoder() const override { return DecodeTestFragment; }
  void StartClients(Coordinator& coordinator);

  Status CheckWritesResume();
  Status CheckClientsFinish();
  Status CheckOutcomesSettle();
  Status CheckCleanupResumes();

  Workload workload_;
  bool is_workload_started_ = false;
};

}  // namespace snapshard::simulation
