#pragma once

#include <cstdint>
#include <list>
#include <memory>
#include <optional>

#include "sql/executor/executable_plan.h"
#include "sql/executor/execution.h"
#include "sql/executor/operator.h"

namespace snapshard::sql {

// A request that returns no rows, and whose outcome has not been read.
struct PendingWrite {
  std::unique_ptr<ResultStream> stream;
  bool is_counted = false;
  uint64_t first_row_index = 0;  // Of its batch, in the input of the operator that sent it.
  size_t size_bytes = 0;         // Of its arguments.
};

// The part of an execution's state that exists only on a coordinator.
struct CoordinatorState {
  const ExecutablePlan* plan = nullptr;
  Transaction& transaction;
  VirtualTableSource& virtual_tables;
  RowSource* row_source = nullptr;
  bool is_last_statement = false;
  std::optional<GroupId> only_group;
  GlobalKeyCache* global_key_cache = nullptr;

  CommandId command_id = 0;
  bool uses_latest_snapshot = false;
  std::shared_ptr<const RetainedSnapshot> retained_snapshot;
  Function<void()> handle_last_request;
  bool has_sent_last_request = false;
  bool may_send_more = false;  // Overrides RemoteCall::is_last.
  bool reads_hint = false;     // As FragmentRequest::is_hint.
  const bool has_unconfirmed_snapshot = !transaction.IsSnapshotConfirmed();  // At the start.
  uint64_t row_id_count = 0;
  std::list<PendingWrite> pending_writes;  // Oldest first.
  uint64_t sent_write_count = 0;           // Including those that are no longer pending.
  size_t pending_write_size_bytes = 0;
  std::optional<uint64_t> failed_row_index;
};

// Called once the execution is known to send no further request. Idempotent.
void RecordLastRequest(CoordinatorState& coordinator);

// Reads the outcomes of the oldest pending writes, until at most `max_pending_count` remain.
Task<Status> AwaitPendingWrites(ExecutionState& state, size_t max_pending_count);

}  // namespace snapshard::sql
