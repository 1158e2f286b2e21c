#pragma once

#include "simulation/base_cluster/random_run.h"
#include "txn/bucket_layout.h"

namespace snapshard::simulation {

// As GenerateClusterOptions(), with batches so small that a copy needs many.
ClusterOptions GenerateResizableClusterOptions(uint64_t seed);

// Adds two groups without buckets. Until Stop(), it starts one resize after the other, cancels
// some, and interrupts a primary after some changes of phase.
class RandomResizes {
 public:
  // The referenced objects and this one must outlive the rest of the simulation.
  RandomResizes(BaseCluster& cluster, FaultInjector& faults, EventCounts& totals);

  void Stop() { is_stopped_ = true; }
  // Requires that the faults and the clients have ended. Waits until the last resize has, and until
  // no member stores a row of another group.
  Status CheckCompletion();

 private:
  void Poll();
  void InterruptPrimary();
  Status CheckRowPlacement(const BucketMap& map) const;

  BaseCluster& cluster_;
  FaultInjector& faults_;
  EventCounts& totals_;
  const GroupId max_group_count_;
  SnapshotVersion revision_ = 0;
  bool is_stopped_ = false;
};

}  // namespace snapshard::simulation
