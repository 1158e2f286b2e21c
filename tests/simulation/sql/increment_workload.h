#pragma once

#include "simulation/sql/client_set.h"
#include "simulation/sql/increment_history.h"

namespace snapshard::simulation {

// Updates, reads and locks a few wallets whose columns are reservable, at every isolation level,
// directly and through routines, beside DDL. Each read also compares a wallet with its postings.
class IncrementWorkload {
 public:
  // Creates the schema, and starts the clients.
  IncrementWorkload(SqlCluster& cluster, EventCounts& counts);

  // Requires that the faults have ended. Stops the clients, and returns the first violation.
  Status Finish();

 private:
  struct Step;
  class TransactionRunner;

  int64_t GenerateInteger(int64_t low, int64_t high) {
    return low + static_cast<int64_t>(random_.GenerateBelow(high - low + 1));
  }
  std::string GenerateKeyCondition(std::string_view id);
  Step GenerateUpdate(int64_t wallet_id, bool is_interactive);
  Step GenerateRead(int64_t wallet_id);
  Task<bool> RunTransaction(WireConnection& connection);
  Task<bool> RunStatement(const char* name, const char* text, WireConnection& connection);
  Task<bool> RunSchemaChange(WireConnection& connection);
  Task<bool> ReadFinalState(WireConnection& connection);

  SqlCluster& cluster_;
  EventCounts& counts_;
  Random& random_ = cluster_.simulation.GetRandom();
  const bool is_partitioned_ = random_.IsOneIn(4);
  // One in this many operations needs an exclusive lock, and as many transactions are one-shot.
  const uint64_t exclusive_period_ = uint64_t{4} << random_.GenerateBelow(5);
  IncrementHistory history_;
  EventNumber last_event_ = 0;
  int64_t last_token_ = 0;
  size_t schema_change_count_ = 0;
  Status violation_;
  ClientSet clients_{cluster_, counts_};
};

}  // namespace snapshard::simulation
