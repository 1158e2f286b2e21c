#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "sql/executor/pending_checks.h"
#include "sql/executor/physical_plan.h"
#include "sql/executor/triggers.h"
#include "txn/table_access.h"

namespace snapshard::sql {

// Work in the command of the root. It runs whole before the root.
struct InitialStep {
  PhysicalNode node;
  // Receives the only value of an uncorrelated subquery.
  std::optional<uint32_t> parameter;
  // Otherwise, receives the rows of a WITH query that modifies a table.
  uint32_t buffer = 0;
  // Set if the statement may not evaluate the subquery. Receives NULL, or the encoded error of
  // its evaluation, which the expressions that read `parameter` then raise.
  std::optional<uint32_t> error_parameter;
};

// Inserts the rows and index entries that a modification has queued in `buffer`. It runs in the
// command of that modification, when that has ended.
struct InsertionStep {
  PhysicalNode node;
  uint32_t buffer = 0;
  ObjectId table_id = 0;
  bool follows_root = false;  // It also waits for the end of the root.
};

// Work that follows the root, for foreign keys. Each run is a command of its own.
//
// An ordered step runs once for each command that has queued rows for it: by command, then by step.
// Any other step runs once, after all of those runs.
struct DeferredStep {
  PhysicalNode node;
  uint32_t queue_buffer = 0;  // Enqueue nodes append to it.
  uint32_t input_buffer = 0;  // The queue's rows move here, where `node` reads them.
  bool is_ordered = false;
  bool runs_next = false;  // An ordered step that precedes all waiting runs.
  // It scans tables, so the writes that were sent earlier must have finished.
  bool reads_rows = false;
  bool uses_latest_snapshot = false;
  // If the transaction defers this check, the queue moves to its PendingChecks instead.
  std::optional<DeferrableCheck> deferrable_check;
  std::string owner;  // Of a referential action: the role as which it and its BEFORE triggers run.
};

struct BufferPlan {
  std::string name;
  std::optional<PhysicalNode> producer;  // Fills the buffer as far as it is read.
};

struct ExecutablePlan {
  std::vector<InitialStep> initial_steps;
  PhysicalNode root;
  std::vector<InsertionStep> insertion_steps;
  std::vector<DeferredStep> deferred_steps;
  std::vector<BufferPlan> buffers;
  TriggerPlan triggers;
  // The statement's parameters, followed by those that the plan sets.
  std::vector<std::string> parameter_names;
  size_t statement_parameter_count = 0;
  TableAccessSet table_accesses;
  bool acquires_locks = false;
  // Each read locks only the rows that it needs, in a command of its own.
  bool locks_on_demand = false;
  // Even so, an operator such as a sort or a join can keep locked rows for a later read.
  bool buffers_locked_rows = false;
  // It writes no table itself, and the input of a locking clause calls a volatile routine. Each
  // lock then has a command of its own, and so omits a row that a routine has changed.
  bool locks_after_calls = false;
  // Its affected row count is that of skipped index entries, in which the replicas can differ.
  bool counts_all_replicas = false;
  // If it is set, it runs instead if another command precedes the first lock, or under a row limit
  // below `max_row_count`.
  std::shared_ptr<const ExecutablePlan> on_demand_variant;
  ExpressionPtr max_row_count;          // Of a locking query's result. Null if it is unknown.
  bool has_limited_lock_input = false;  // The input of a locking clause ends at a LIMIT.
  bool reads_system_tables = false;
  bool returns_rows = true;
  bool depends_on_statistics = false;  // They, or the values of parameters, can give a better plan.
  // Each row passes all operators on the coordinator before the next one starts.
  bool runs_row_by_row = false;
  std::vector<PlanColumn> columns;  // By ColumnId, for EXPLAIN.
  // If it is set, it runs instead when an initial step yields NULL. Those steps have no effects.
  std::shared_ptr<const ExecutablePlan> fallback;
};

enum class FragmentResult : uint8_t { kAllRows, kFirstRow, kNoRows };

// What FragmentCode::bytes encodes.
//
// The arguments of a request are: the memory budget in KiB and the row count of the first chunk (0:
// any), as varints; SessionSettings if `uses_settings`; the values of `shared_parameters`; and if
// `is_batched`, for each run of `root` an ordinal and the values of `row_parameters`. Each row of a
// batched result follows the ordinal of its run, and an error has ordinal + 1 as its position.
struct FragmentPlan {
  PhysicalNode root;
  FragmentResult result = FragmentResult::kAllRows;  // Of each run.
  std::vector<uint32_t> shared_parameters;
  std::vector<uint32_t> row_parameters;
  uint32_t parameter_count = 0;
  bool is_batched = false;
  bool uses_settings = false;
  bool is_large_scan = false;

  SNAPSHARD_FIELDS(root, result, shared_parameters, row_parameters, parameter_count, is_batched,
                   uses_settings, is_large_scan)
};

}  // namespace snapshard::sql
