#pragma once

// Runs a planned statement on a coordinator.

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "common/task.h"
#include "sql/executor/calling_statement.h"
#include "sql/executor/row_batch.h"
#include "sql/functions/evaluation_context.h"
#include "sql/types/value.h"
#include "txn/transaction.h"

namespace snapshard::sql {

class Catalog;

// The result of PlanStatement(). Immutable, and shared by any number of executions.
struct ExecutablePlan;
class PendingChecks;
class StatementMeter;

// Whether the plan writes or locks rows, which a READ ONLY transaction must refuse.
bool AcquiresLocks(const ExecutablePlan& plan);
const TableAccessSet& GetTableAccesses(const ExecutablePlan& plan);

class VirtualTableSource {
 public:
  // Returns all rows of a system table, with all of its columns.
  virtual Task<Result<std::vector<Row>>> ReadVirtualTable(std::string_view name) = 0;

 protected:
  ~VirtualTableSource() = default;
};

// The input of COPY FROM.
class RowSource {
 public:
  // Appends `max_row_count` rows to the empty `batch`, or fewer if they are large or the last.
  virtual Task<Status> ReadRows(RowBatch& batch, size_t max_row_count) = 0;
  virtual bool IsAtEnd() const = 0;
  // Precedes each run of a statement that may run again.
  virtual void Rewind() {}

 protected:
  ~RowSource() = default;
};

// Everything that these refer to outlives the Execution.
struct ExecutionArguments {
  StatementTransaction& transaction;
  VirtualTableSource& virtual_tables;
  // Copied, as are its parameters, which have the types BoundStatement::parameter_types.
  const EvaluationContext& context;
  RowSource* row_source = nullptr;
  // The caller reads the whole result and then commits, with no other statement in between.
  bool is_last_statement = false;
  bool collects_statistics = false;  // EXPLAIN ANALYZE.
  // What one sort, join or aggregate may hold in memory before it spills to disk.
  size_t memory_budget_bytes = size_t{64} << 20;
  // Restricts a scan of all groups to this one. Only for a plan that reads one whole table.
  std::optional<GroupId> only_group;
  // DDL validates, indexes or copies rows with it, and itself declares what it depends on. It runs
  // under the snapshot of the last Transaction::TakeLatestSnapshot().
  bool is_row_work = false;
  bool is_part_of_ddl = false;  // Row work, or the query of CREATE TABLE AS.
  // The snapshot was taken just before the first read, so it shows which lock holders have
  // finished.
  bool has_current_snapshot = false;
  // The transaction's, created on demand. If this is null, no check is deferred.
  std::unique_ptr<PendingChecks>* pending_checks = nullptr;
  // For a query that locks and does not write: an earlier command, under which it reads. It omits
  // the rows that the transaction has written since. Requires: !is_last_statement.
  std::optional<CommandId> read_command_id;
  // As in FragmentRequest. The caller has already waited for the plan's tables.
  std::shared_ptr<const RetainedSnapshot> retained_snapshot;
  bool is_shared_write = false;  // As in FragmentRequest.
  // The first rows are locked one at a time, in the order of the result. Requires:
  // HasOnDemandVariant(), and the first read has no row limit.
  bool locks_in_order = false;
  std::shared_ptr<const Catalog>
      catalog;  // Of the plan, for the routines that it calls. May be null.
  std::shared_ptr<StatementMeter> meter;  // May be null.
};

// One run of a plan. It calls Transaction::StartCommand() and RecordTableAccess() itself. After an
// error the caller destroys it, and rolls back to a command that it started earlier, or aborts.
// Several executions of one transaction may be open at once (cursors).
class Execution {
 public:
  // Sends nothing yet, but fixes which of the transaction's own writes the statement sees.
  static std::unique_ptr<Execution> Start(std::shared_ptr<const ExecutablePlan> plan,
                                          const ExecutionArguments& arguments);

  virtual ~Execution() = default;

  // Replaces `batch` with the next rows, whose columns are BoundStatement::output_columns. Leaves
  // it empty only if IsFinished() afterwards. Data nodes produce rows only as fast as they are
  // read. A plan that acquires locks does all of its work in the first call, so it can be abandoned
  // later, unless it only locks rows and `needed_row_count` is a row limit. Requires:
  // !IsFinished(), and no earlier error. The coordinator evaluates the select list and volatile
  // conditions for at most `needed_row_count` rows. That is positive, except in the first call for
  // a locking cursor, where 0 only waits for its tables and `batch` starts empty.
  virtual Task<Status> ReadRows(RowBatch& batch, uint64_t needed_row_count) = 0;
  Task<Status> ReadBatch(RowBatch& batch) { return ReadRows(batch, UINT64_MAX); }
  // `handler` is called within ReadBatch() once the execution only awaits requests that acquire
  // locks and that it has sent. It must not run an execution. Requires: this is a result of
  // Start().
  virtual void SetLastRequestHandler(Function<void()> /*handler*/) {
    Panic("the execution cannot report its last request");
  }
  // Whether all rows have been returned. It can become true with the last rows.
  virtual bool IsFinished() const = 0;
  // Whether the last ReadRows() may have locked or written rows that only a later one returns.
  virtual bool HasLockedRowsAhead() const = 0;
  // The count for the command tag of INSERT, UPDATE, DELETE and COPY FROM. Requires: IsFinished().
  virtual uint64_t GetAffectedRowCount() const = 0;

  // After an error of COPY FROM without WHERE: the 0-based index of the source row that violated a
  // constraint, if the error belongs to one row.
  virtual std::optional<uint64_t> GetFailedRowIndex() const = 0;

  // Returns the lines of EXPLAIN. Call it without reading for plain EXPLAIN, and once IsFinished()
  // for EXPLAIN ANALYZE.
  virtual std::vector<std::string> Explain() = 0;
};

}  // namespace snapshard::sql
