#pragma once

// What the randomized tests of a whole cluster share.

#include <cstdint>
#include <map>
#include <string>

#include "simulation/base_cluster/base_cluster.h"
#include "simulation/environment/fault_injector.h"

namespace snapshard::simulation {

// How often each fault, result or other named event occurred.
using EventCounts = std::map<std::string, uint64_t>;

ClusterOptions GenerateClusterOptions(uint64_t seed);

// Runs `faults` for 5 to 25 s, and also interrupts the sender or the receiver of some commit steps.
// The referenced objects must outlive the rest of the simulation.
void InjectRandomFaults(BaseCluster& cluster, FaultInjector& faults, EventCounts& totals,
                        int gap_factor = 1);

// Shows in `totals` how often this process has reached the paths of ordered locks.
void CopyContentionCounters(EventCounts& totals);

}  // namespace snapshard::simulation
