#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "sql/executor/execution.h"
#include "sql/functions/function.h"

namespace snapshard::sql {

struct PhysicalNode;

struct SequenceDraws {
  const FunctionDefinition* function = nullptr;
  ObjectId sequence_id = 0;
  uint64_t expected_count = 0;
};

// How a plan uses the data nodes and the session. That decides which snapshot it needs, and whether
// it can overlap other statements of its transaction.
struct PlanProperties {
  // It uses the session for nothing but sequences, and those only if it acquires locks.
  bool is_independent_of_session = false;
  // It also sends all its requests in its first ReadBatch(), under the transaction's snapshot.
  bool can_overlap = false;
  // It is one round of requests that acquire locks, and does not use the session.
  bool is_single_locking_round = false;
  // It sends a request that is no hint and acquires no lock.
  bool has_read_request = false;
  // It updates, deletes or locks rows, other than for a foreign key check.
  bool locks_existing_rows = false;
  bool uses_sequences = false;
  // It has work that can overlap the reservation of `sequence_draws`.
  bool has_initial_steps = false;
  // It is expected to read only rows that it locks by their keys, and few rows of the tables in
  // `unlocked_table_ids`. Data nodes check what it really reads.
  bool locks_other_reads = true;
  std::vector<ObjectId> unlocked_table_ids;
  std::vector<SequenceDraws> sequence_draws;  // One for each call of nextval().
};

// Returns the table whose existing rows `node` locks against writers, if any.
std::optional<std::string_view> FindLockedTableName(const PhysicalNode& node);

PlanProperties ComputePlanProperties(const ExecutablePlan& plan);

}  // namespace snapshard::sql
