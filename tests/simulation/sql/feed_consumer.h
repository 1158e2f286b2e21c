#pragma once

#include "simulation/base_cluster/random_run.h"
#include "simulation/session/harness/sql_cluster.h"
#include "simulation/sql/feed_replica.h"

namespace snapshard::simulation {

// A subscriber to all tables, on a machine that no fault affects. It copies them, and then streams
// through random coordinators, with pauses, late confirmations and comparisons with new snapshots.
class FeedConsumer {
 public:
  FeedConsumer(SqlCluster& cluster, std::string slot_name, EventCounts& totals);
  ~FeedConsumer();

  // Requires that the faults have ended. Waits for a last comparison, and drops the slot.
  Status Finish();

 private:
  class Connection;

  Task<> Run();
  Task<Status> RunSession(Connection& connection);
  Task<Status> CopyTables(Connection& connection);
  // Returns the position of the new slot.
  Task<Result<Lsn>> ReadSlotSnapshot(Connection& connection, std::string slot_clause,
                                     FeedReplica::Snapshot& snapshot);
  Task<Status> DropSlot(Connection& connection);
  Task<Status> StreamChanges(Connection& connection);

  SqlCluster& cluster_;
  Random& random_ = cluster_.simulation.GetRandom();
  const std::string slot_name_;  // Also that of its publication.
  EventCounts& totals_;
  std::shared_ptr<Process> process_;
  SimulatedDisk disk_;
  SimulatedLoop loop_;
  std::optional<FeedReplica> replica_;
  uint64_t snapshot_count_ = 0;
  bool is_finishing_ = false;
  bool has_final_snapshot_ = false;
  Status violation_;
  Task<> task_;
};

}  // namespace snapshard::simulation
