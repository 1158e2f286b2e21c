#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "common/hash_map.h"
#include "sql/executor/executable_plan.h"
#include "sql/executor/execution.h"
#include "sql/executor/operator.h"
#include "sql/executor/row_number_map.h"

namespace snapshard::sql {

// What EXPLAIN ANALYZE reports for a node that runs on the coordinator.
struct NodeStatistics {
  uint64_t run_count = 0;
  uint64_t row_count = 0;
  uint64_t request_count = 0;
  std::set<GroupId> groups;
  std::chrono::duration<double, std::milli> elapsed_time{};  // Including that of its children.
};

// A request that returns no rows, and whose outcome has not been read.
struct PendingWrite {
  std::unique_ptr<ResultStream> stream;
  bool is_counted = false;
  const PhysicalNode* sender = nullptr;
  uint64_t first_row_index = 0;  // Of its batch, in the input of `sender`.
  size_t size_bytes = 0;         // Of its arguments.
};

// The part of an execution's state that exists only on a coordinator.
struct CoordinatorState {
  void ReportLastRequest() {
    if (handle_last_request) std::exchange(handle_last_request, nullptr)();
  }

  const ExecutablePlan* plan = nullptr;
  StatementTransaction& transaction;
  VirtualTableSource& virtual_tables;
  RowSource* row_source = nullptr;
  bool is_last_statement = false;
  std::optional<GroupId> only_group;
  std::shared_ptr<StatementMeter> meter;  // May be null.

  CommandId command_id = 0;
  // Replaces it in the locking requests of a resumed portal, which can follow a later savepoint.
  std::optional<CommandId> lock_command_id;
  bool uses_latest_snapshot = false;
  bool is_shared_write = false;
  std::shared_ptr<const RetainedSnapshot> retained_snapshot;
  // Routes all requests of the execution.
  std::shared_ptr<const BucketMap> bucket_map = transaction.GetBucketMap(retained_snapshot.get());
  std::shared_ptr<const BucketMap> previous_bucket_map =
      transaction.FindPreviousBucketMap(*bucket_map);
  // The groups that have lost the bucket of a key that GetGroupOfKey() has routed.
  std::vector<GroupId> source_groups;
  Function<void()> handle_last_request;  // May be null.
  uint64_t row_id_count = 0;
  std::list<PendingWrite> pending_writes;  // Oldest first.
  size_t pending_write_size_bytes = 0;
  std::optional<uint64_t> failed_row_index;  // In `row_source`.
  // For each filter of `row_source`: the input indexes of its output rows.
  std::map<const PhysicalNode*, RowNumberMap> filtered_row_indexes;
  std::unique_ptr<HashMap<const PhysicalNode*, NodeStatistics>> statistics;
};

// Sets `failed_row_index` for the row `row_index` of the input of `node`, unless that is already
// set, or the row is not one of `row_source`, such as a distinct value of a foreign key.
void RecordFailedRow(const PhysicalNode& node, uint64_t row_index, ExecutionState& state);

// Reads the outcomes of the oldest pending writes, until at most `max_pending_count` remain.
Task<Status> AwaitPendingWrites(ExecutionState& state, size_t max_pending_count);

}  // namespace snapshard::sql
