#pragma once

#include <list>

#include "simulation/base_cluster/random_run.h"
#include "simulation/sql/recording_client.h"
#include "simulation/sql/temporary_table_client.h"
#include "simulation/sql/transaction_generator.h"

namespace snapshard::simulation {

// Random SQL clients on a machine of their own, which no fault affects.
class SqlWorkload {
 public:
  // Creates the schema, and starts the clients. With `mixes_isolation_levels`, most of them use
  // READ COMMITTED.
  SqlWorkload(SqlCluster& cluster, bool mixes_isolation_levels, bool has_published_tables = false);
  ~SqlWorkload() { process_->is_alive = false; }

  // Adds clients that call functions, and gives all clients increments of reservable columns.
  void AddCallsAndIncrements();
  void AddTemporaryTableClients();
  bool HasHotRowClients() const { return has_hot_row_clients_; }

  // These require that the faults have ended, and return the first violation.
  //
  // Checks that writes resume. Then promotes each data member in turn, and reads all its rows.
  Status CheckRecovery();
  // Stops the clients, and checks that they finish, that the history keeps the promises, and that
  // cleanup resumes.
  Status Finish();
  // Counts the outcomes of the transactions that insert or update, and the SQLSTATEs of the
  // statements.
  void CountResults(EventCounts& totals) const;

 private:
  void StartClients(bool mixes_isolation_levels);
  RecordingClient& AddClient(const ClientOptions& options);
  Task<> RunClient(RecordingClient& client, Statements (TransactionGenerator::*generate)(),
                   Duration max_think_time);
  // All clients that run this start their bursts at the same instants.
  Task<> RunBursts(RecordingClient& client, Statements (TransactionGenerator::*generate)());
  Task<> RunCalls(RecordingClient& client);
  Task<> RunTemporaryTableClient(TemporaryTableClient& client);
  // Begins so many transactions that the coordinator takes IDs ahead of use, which enables
  // provisional snapshots and those that are read without the log.
  Task<> RunEmptyTransactions(RecordingClient& client);
  Task<> RunTransaction(RecordingClient& client, Statements statements);
  // Starts a client that runs transactions from `generate` until one has committed.
  const Task<>& StartCommit(Function<Statements()> generate,
                            std::optional<uint16_t> coordinator_index = {});
  // Returns false if `task` has not finished within `timeout`.
  bool AwaitTask(const Task<>& task, Duration timeout = kWriteResumptionTimeout);

  Status CheckWritesResume();
  Status CheckClientsFinish();
  Status PromoteMembers(uint16_t member_index);
  Status ReadAllRows();
  Status CloseConnections();

  SqlCluster& cluster_;
  std::shared_ptr<Process> process_;
  SimulatedDisk disk_;
  SimulatedLoop loop_;
  History history_;
  TransactionGenerator generator_;
  bool is_stopped_ = false;
  bool has_hot_row_clients_ = false;
  bool has_counters_ = false;
  std::list<RecordingClient> clients_;
  std::list<TemporaryTableClient> temporary_table_clients_;
  uint64_t temporary_table_check_count_ = 0;
  std::list<Task<>> tasks_;
};

}  // namespace snapshard::simulation
