#pragma once

// The plan that operators execute, on a coordinator or as a fragment on a data node.
//
// A Position, and a column reference in an expression, is an index into the node's input row: the
// row of its first child, or for a Join the left row followed by the right row. An outer column is
// a parameter, which an enclosing Apply sets. A node yields its input columns followed by those
// that its comment names, unless the comment says otherwise.

#include <bit>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "common/codec.h"
#include "sql/executor/partition_scan.h"
#include "sql/executor/stored_table.h"
#include "sql/plan/plan.h"
#include "sql/plan/visit_fields.h"
#include "sql/types/index_terms.h"
#include "txn/transaction.h"

namespace snapshard::sql {

// A type of its own, so that VisitFields() finds it.
struct Position {
  uint32_t index = 0;

  Position() = default;
  Position(uint32_t index) : index(index) {}
  operator uint32_t() const { return index; }

  SNAPSHARD_FIELDS(index)
};

struct OrderedPosition {
  Position position;
  SortOrder order;

  SNAPSHARD_FIELDS(position, order)
};

// The value of one column of a table.
struct ColumnSource {
  ColumnPosition table_column = 0;
  Position source;

  SNAPSHARD_FIELDS(table_column, source)
};

// Both are bigint, and NULL if absent.
struct RowLimit {
  ExpressionPtr count;
  ExpressionPtr offset;

  SNAPSHARD_FIELDS(count, offset)
};

struct ParameterBinding {
  uint32_t parameter = 0;
  Position source;

  SNAPSHARD_FIELDS(parameter, source)
};

enum class RouteKind : uint8_t {
  kAllGroups,
  kKey,       // The group to which `key` hashes.
  kKeyArray,  // The groups to which the elements of `key` hash.
  // These are for replicated tables.
  kAnyReplica,
  kFirstReplica,
  kEveryReplica,  // All groups yield the same result, of which one copy is used.
};

struct Route {
  RouteKind kind = RouteKind::kAllGroups;
  std::optional<ExpressionPtr> key;  // References no column.

  SNAPSHARD_FIELDS(kind, key)
};

namespace physical {

struct Values {
  std::vector<std::vector<ExpressionPtr>> rows;
  SNAPSHARD_FIELDS(rows)
};

// Reads a range of a table or an index, and yields `columns`, then the row key if `yields_key`.
struct Scan {
  // Values for the key columns that follow the prefix, in the order of the values and not of keys.
  struct Bound {
    std::vector<ExpressionPtr> values;
    bool is_inclusive = true;
    SNAPSHARD_FIELDS(values, is_inclusive)
  };

  // A condition on a key of a GIN index, in place of `prefix` and the bounds. The scan yields a
  // superset of its rows, in the order of their keys within a partition.
  struct TermSearch {
    uint32_t key_index = 0;
    TermOperator term_operator = TermOperator::kContains;
    ExpressionPtr operand;
    // Of the table or its partitions. They are scanned if no term restricts the rows.
    std::vector<StorageId> row_storage_ids;
    SNAPSHARD_FIELDS(key_index, term_operator, operand, row_storage_ids)
  };

  std::optional<PartitionScan> partitions;  // They replace `storage_id`.
  StorageId storage_id = 0;
  std::vector<SortOrder> key_orders;
  std::vector<ExpressionPtr> prefix;    // The values of the leading key columns.
  std::optional<uint32_t> array_index;  // That element of `prefix` is an array of alternatives.
  Bound lower;
  Bound upper;
  std::optional<ExpressionPtr> row_key;  // An encoded key, in place of all the above.
  bool is_point = false;                 // `prefix` is a whole key.
  bool is_reverse = false;
  bool fetches_rows = false;  // The keys belong to a local index, whose entries name the rows.
  bool is_repeated = false;   // It is expected to run many times in one request.
  ColumnReader columns;
  bool yields_key = false;
  // Empty, or for a scan of all keys the first key and the end of one task, without the StorageId.
  std::vector<ExpressionPtr> task_range;

  // Bit i: prefix[i] is NULL, and matches NULL. Any other NULL in `prefix` matches no key.
  uint32_t null_mask = 0;
  // In place of bounds: arrays of alternatives for the key columns that follow a prefix with an
  // array. The scan omits those with too many combinations, so a filter must test them too.
  std::vector<ExpressionPtr> further_arrays;
  // Bit i: further_arrays[i] has one element for each of that array, and combines only with it.
  uint32_t parallel_array_mask = 0;
  bool excludes_null = false;  // From the key column that follows the prefix, as any bound does.
  std::optional<TermSearch> term_search;

  // For EXPLAIN, and not encoded.
  std::shared_ptr<const TableDefinition> table;
  const IndexDefinition* index = nullptr;

  bool MatchesNull(size_t key_index) const {
    return key_index < 32 && (null_mask >> key_index & 1) != 0;
  }
  bool IsParallelArray(size_t further_index) const {
    return further_index < 32 && (parallel_array_mask >> further_index & 1) != 0;
  }
  // Whether it looks up a value. A NULL does not count, because most rows can have it.
  bool HasLookupKey() const { return std::ssize(prefix) > std::popcount(null_mask) || term_search; }
  bool HasKeyCondition() const {
    return !prefix.empty() || !lower.values.empty() || !upper.values.empty() || excludes_null ||
           term_search;
  }

  SNAPSHARD_FIELDS(partitions, storage_id, key_orders, prefix, array_index, lower, upper, row_key,
                   is_point, is_reverse, fetches_rows, is_repeated, columns, yields_key, task_range)
  SNAPSHARD_ADDED_FIELDS(AddedIn<6>(null_mask), AddedIn<6>(further_arrays),
                         AddedIn<6>(parallel_array_mask), AddedIn<6>(excludes_null),
                         AddedIn<6>(term_search))
};

// Filter, Project and Values are the only nodes that accept Expression::kAsync.
struct Filter {
  ExpressionPtr condition;
  SNAPSHARD_FIELDS(condition)
};

// Yields only `expressions`.
struct Project {
  std::vector<ExpressionPtr> expressions;
  SNAPSHARD_FIELDS(expressions)
};

// Adds the columns of each call, then the ordinality.
struct FunctionScan {
  struct Call {
    BoundFunction function;
    std::vector<Position> arguments;
    uint32_t column_count = 0;
    SNAPSHARD_FIELDS(function, arguments, column_count)
  };
  std::vector<Call> calls;
  SNAPSHARD_FIELDS(calls)
};

// Yields only the keys, then one column per call.
struct Aggregate {
  struct Call {
    BoundFunction function;
    std::vector<Position> arguments;
    std::optional<Position> filter;
    // If not empty, the rows of a group are added in this order. Requires `is_input_sorted`.
    std::vector<OrderedPosition> order;
    bool is_distinct = false;  // Skips the rows that are equal in `order`.
    SNAPSHARD_FIELDS(function, arguments, filter, order, is_distinct)
  };
  AggregateStep step = AggregateStep::kComplete;
  std::vector<Position> keys;
  std::vector<Call> calls;
  bool is_input_sorted = false;  // The rows of a group are adjacent.
  // For a partial step: a full hash table is yielded and emptied, so a group can repeat.
  bool flushes_full_table = false;
  SNAPSHARD_FIELDS(step, keys, calls, is_input_sorted, flushes_full_table)
};

// Adds one column per call. The input is sorted by `partition`, then by `order`.
struct Window {
  struct Bound {
    FrameBoundKind kind = FrameBoundKind::kCurrentRow;
    std::optional<Position> offset;  // As FrameBound::offset.
    SNAPSHARD_FIELDS(kind, offset)
  };
  struct Call {
    BoundFunction function;
    std::vector<Position> arguments;
    std::optional<Position> filter;
    FrameMode mode = FrameMode::kRange;
    Bound start;
    Bound end;
    FrameExclusion exclusion = FrameExclusion::kNone;
    SNAPSHARD_FIELDS(function, arguments, filter, mode, start, end, exclusion)
  };
  std::vector<Position> partition;
  std::vector<OrderedPosition> order;
  std::vector<Call> calls;
  SNAPSHARD_FIELDS(partition, order, calls)
};

// Stable. It may omit the rows after the first count + offset.
struct Sort {
  std::vector<OrderedPosition> keys;
  std::optional<RowLimit> limit;
  // The input is in the order of this many `keys`. Past the `limit`, or without one past the rows
  // that the consumer asks for, it is read only until they change.
  uint32_t presorted_key_count = 0;
  SNAPSHARD_FIELDS(keys, limit)
  SNAPSHARD_ADDED_FIELDS(AddedIn<6>(presorted_key_count))
};

// Keeps the first row for each value of `keys`, in the order of the input.
struct Distinct {
  std::vector<Position> keys;
  bool is_partial = false;  // A full hash table is emptied, so a key can repeat.
  SNAPSHARD_FIELDS(keys, is_partial)
};

struct Limit {
  RowLimit limit;
  std::vector<Position> tie_keys;
  bool is_partial = false;          // Keeps the first `offset` rows too, for a Limit above.
  bool counts_peer_groups = false;  // As in the logical Limit.
  SNAPSHARD_FIELDS(limit, tie_keys, is_partial)
  SNAPSHARD_ADDED_FIELDS(AddedIn<6>(counts_peer_groups))
};

// The rows of each child in turn.
struct Append {};

// Yields a prefix of its input row. Its kind is never kRight.
struct Join {
  JoinKind kind = JoinKind::kInner;
  std::vector<Position> left_keys;
  std::vector<Position> right_keys;
  std::optional<ExpressionPtr> condition;
  bool is_input_sorted = false;  // Both children are in ascending order of their keys.
  SNAPSHARD_FIELDS(kind, left_keys, right_keys, condition, is_input_sorted)
};

enum class ApplyKind : uint8_t {
  kInner,
  kLeft,
  kSemi,
  kAnti,
  kEffect,   // Yields each left row once. The right child runs only for its writes and locks.
  kCollect,  // For a RemoteApply: yields each left row once, and an array of its right rows.
};

// Whether a left row is yielded without a right row, once its run has ended.
inline bool YieldsLeftRowAlone(ApplyKind kind, bool is_matched) {
  if (kind == ApplyKind::kEffect) return true;
  return is_matched ? kind == ApplyKind::kSemi
                    : kind == ApplyKind::kLeft || kind == ApplyKind::kAnti;
}

// Runs its right child once per left row, and yields the left row followed by a prefix of the right
// row, in the order of the left rows. A row that fails `guard` is yielded once without a run.
struct Apply {
  ApplyKind kind = ApplyKind::kInner;
  std::vector<ParameterBinding> bindings;
  std::optional<ExpressionPtr> guard;
  std::vector<uint32_t> reset_buffers;  // Emptied before each run, on a coordinator only.
  // A RemoteApply with it requests no more left rows than its caller needs.
  bool avoids_read_ahead = false;
  SNAPSHARD_FIELDS(kind, bindings, guard)
};

// Feeds the rows of child 0 to child 1, an Apply, until child 2, an equivalent Join, has proved to
// be cheaper. Those two have a placeholder as their first child.
// On a coordinator, child 1 can be a chain of first children that ends with the placeholder.
struct AdaptiveJoin {
  static constexpr size_t kLocalLookupCost = 4;    // In scanned rows.
  static constexpr size_t kRemoteLookupCost = 16;  // Within a batch.

  // Otherwise it keeps the order of child 0, and uses child 2 only within the memory budget.
  bool may_spill = false;
  // Not encoded. The look-ups that precede the scan of the right side have this cost.
  size_t scan_start_cost = 0;
  SNAPSHARD_FIELDS(may_spill)
};

// Yields one row of one column, as Subquery describes.
struct SubqueryResult {
  SubqueryKind kind = SubqueryKind::kScalar;
  ExpressionPtr value;
  SNAPSHARD_FIELDS(kind, value)
};

// Keeps the rows of its child between the runs of an Apply, until one of `parameters` changes. With
// keys, it yields a superset of the rows whose keys equal `probes`.
struct Cache {
  uint32_t buffer = 0;
  std::vector<uint32_t> parameters;
  std::vector<Position> keys;
  std::vector<ExpressionPtr> probes;
  // Also yields rows for which the comparison is NULL, as IN needs: with one key, at most one.
  bool yields_null_comparisons = false;
  SNAPSHARD_FIELDS(buffer, parameters, keys, probes, yields_null_comparisons)
};

// Adds the encoded key of `parts`. Without parts it adds a new row ID, on a coordinator only.
struct ComputeKey {
  StorageId storage_id = 0;
  std::vector<OrderedPosition> parts;
  // The partition for the value of that part, if there is one, replaces `storage_id`.
  std::vector<PartitionStorage> partitions;
  uint32_t partition_part_index = 0;
  SNAPSHARD_FIELDS(storage_id, parts, partitions, partition_part_index)
};

enum class LockAction : uint8_t {
  kLock,
  kTryLock,  // Yields only the rows that it skips, and adds no column.
  // These keep no lock.
  kUnlock,     // Calls ShardAccess::UndoLock(), and yields no row.
  kProbeRow,   // Reads the row with ShardAccess::ProbeRow().
  kProbeLock,  // Yields only the rows whose lock is unavailable, and adds no column.
  // As kLock, but also drops a row that the current command has written. From cluster version 5.
  kLockUnwrittenRow,
  // Yields only a row that the transaction has written. It acts as kProbeRow in kKeyShare mode, and
  // otherwise as kLock. From cluster version 5.
  kFindWrittenRow,
};

// Locks an encoded key, and adds `columns` of its row. It drops a row that is missing or skipped.
struct LockKey {
  Position key;
  LockMode mode = LockMode::kUpdate;
  LockWaitPolicy policy = LockWaitPolicy::kWait;
  ColumnReader columns;
  std::string table_name;
  bool yields_missing_rows = false;  // Yields only the rows that are missing instead.
  bool is_conflict_target = false;   // Fails with 21000 if the current command wrote the row.
  LockAction action = LockAction::kLock;
  // Also yields a row that the current command has deleted, without its `columns`.
  bool yields_deleted_rows = false;
  SNAPSHARD_FIELDS(key, mode, policy, columns, table_name, yields_missing_rows, is_conflict_target,
                   action, yields_deleted_rows)
};

// Locks the key that a new row has in a unique index. Adds the row key and the distribution value
// of the row that has the key already, or two NULLs.
struct FindConflict {
  StoredTable table;
  ObjectId index_id = 0;
  std::vector<ColumnSource> values;
  LockMode existing_row_mode = LockMode::kKeyShare;  // A lock in kKeyShare mode is not kept.
  // From cluster version 5 on, this mode finds only a row of the snapshot, and keeps no lock.
  static constexpr LockMode kProbeMode = LockMode::kShare;
  SNAPSHARD_FIELDS(table, index_id, values, existing_row_mode)
};

enum class WriteKind : uint8_t { kInsert, kUpdate, kDelete };

// Writes a row and its local index entries, and enforces NOT NULL, CHECK and local uniqueness. It
// drops a row that the current command has already updated or deleted.
struct WriteRow {
  WriteKind kind = WriteKind::kInsert;
  StoredTable table;
  std::optional<Position> key;  // Absent for an insertion into a table with a clustered index.
  std::vector<ColumnSource> values;
  bool is_counted = false;  // It adds to the statement's affected row count.
  // An update that changes one of these columns only deletes the row: the plan inserts it later.
  std::vector<ColumnPosition> moving_positions;
  std::vector<ObjectId> skipped_index_ids;  // The local indexes that WriteEntry nodes maintain.
  // The change feed publishes its deletions and insertions as parts of an UPDATE.
  bool moves_rows = false;
  uint32_t catalog_index = 0;  // The RowChange::catalog_index of a table with kHasLateWrites.
  std::vector<ColumnPosition> earlier_key_positions;  // From ListEarlierKeyColumns().
  SNAPSHARD_FIELDS(kind, table, key, values, is_counted, moving_positions, skipped_index_ids)
  SNAPSHARD_ADDED_FIELDS(AddedIn<5>(moves_rows), AddedIn<5>(catalog_index),
                         AddedIn<5>(earlier_key_positions))
};

// Writes one entry of an index that is global, is being built, or that WriteRow skips.
struct WriteEntry {
  EntryAction action = EntryAction::kInsert;
  StoredTable table;
  ObjectId index_id = 0;
  Position key;
  std::vector<ColumnSource> values;
  // An online kBackfill waits for the holder of a missing entry instead of skipping it.
  bool waits_for_writers = false;
  SNAPSHARD_FIELDS(action, table, index_id, key, values)
  SNAPSHARD_ADDED_FIELDS(AddedIn<5>(waits_for_writers))
};

// Fails on its first input row. The detail is error.detail, the `values`, then `detail_suffix`.
struct RaiseError {
  Error error;
  std::vector<Position> values;
  std::vector<Type> types;
  std::string detail_suffix;
  // Only on a coordinator: the encoded key that a retry reserves, and the distribution value of its
  // group. Without that value it is the first group.
  std::optional<Position> conflict_key;
  std::optional<Position> conflict_shard_key;
  SNAPSHARD_FIELDS(error, values, types, detail_suffix, conflict_key, conflict_shard_key)
};

// The root of a stage of a Parallel. It divides its input into partitions by the hash of `keys`.
// Yields only blocks (exchange_buffer.h), as their row count and their bytes.
struct Exchange {
  std::vector<Position> keys;
  std::vector<Position> sent_columns;
  SNAPSHARD_FIELDS(keys, sent_columns)
};

// Yields the rows of some partitions of an Exchange. The columns that were not sent are NULL.
struct ExchangeScan {
  ExpressionPtr bytes;
  std::vector<uint32_t> sent_columns;
  SNAPSHARD_FIELDS(bytes, sent_columns)
};

// Yields keys, without the StorageId, that divide a table into at most `range_count` similar
// ranges.
struct SampleKeys {
  std::optional<PartitionScan> partitions;  // As in Scan. A range spans all of them.
  StorageId storage_id = 0;
  uint32_t range_count = 0;
  // Unless it has no column, each key is only a value of this one, the first of the table's key.
  ColumnReader first_column;
  SortOrder first_column_order;
  SNAPSHARD_FIELDS(partitions, storage_id, range_count, first_column, first_column_order)
};

// The base of the nodes that are never part of a fragment.
struct CoordinatorOnly {
  void EncodeTo(Encoder&) const { Panic("a fragment contains a coordinator-only node"); }
  void DecodeFrom(Decoder& decoder) { decoder.Fail(); }
};

// How to run the last child of a Remote or RemoteApply on data nodes.
struct RemoteCall {
  Route route;
  std::shared_ptr<const FragmentCode> code;
  std::vector<uint32_t> shared_parameters;
  bool uses_settings = false;
  bool acquires_locks = false;
  bool is_last = false;  // No other node of the statement sends a request after this one.
  bool has_increment_plan = false;  // As in FragmentRequest.

  SNAPSHARD_FIELDS(route)
};

// Yields the rows of its child from all groups of the route.
struct Remote : CoordinatorOnly {
  RemoteCall call;
  std::vector<OrderedPosition> merge_keys;  // If not empty, the order of each group's rows.
  // The key of a kKeyArray route is a parameter, of which a group needs only its own elements.
  bool partitions_key_array = false;
  // Each row is costly to find, so a group first sends only its expected share of a merged page.
  bool divides_first_chunk = false;
  SNAPSHARD_FIELDS(call)
};

// An Apply whose right child runs on data nodes, with one request per group and batch of rows.
struct RemoteApply : CoordinatorOnly {
  Apply apply;
  RemoteCall call;
  SNAPSHARD_FIELDS(apply, call)
};

// Yields the rows of its last child, the serial plan, in any order. Each other child is the
// fragment of a stage, which runs as many tasks. The serial plan runs only if a stage has an
// unsuitable size.
struct Parallel : CoordinatorOnly {
  static constexpr size_t kTaskCountPerGroup = 8;  // That run at the same time.

  struct Input {
    uint32_t stage_index = 0;  // Of an earlier stage, which no other input names.
    uint32_t parameter = 0;    // Of the ExchangeScan.
    bool is_broadcast = false;
    // The rows of one partition may go to different tasks. True for at most one input of a stage.
    bool is_divisible = false;
  };
  struct KeySplit {
    RemoteCall sample_call;  // Of a SampleKeys below an Exchange.
    // Of Scan::task_range.
    uint32_t begin_parameter = 0;
    uint32_t end_parameter = 0;
  };
  // It reads either tables on the groups of its route, or inputs that are not broadcast.
  struct Stage {
    RemoteCall call;
    std::vector<Input> inputs;
    std::optional<KeySplit> key_split;
    uint64_t min_row_count = 0;  // For a smaller result, the serial plan's look-ups are cheaper.
  };

  std::vector<Stage> stages;         // The last one yields the result.
  size_t task_input_size_bytes = 0;  // A task receives partitions until they have this size.
};

// Reads a buffer of the execution: a WITH query, a working table or a queue.
struct BufferScan : CoordinatorOnly {
  uint32_t buffer = 0;
  bool is_partly_read = false;  // As in CommonTableScan.
};

// Appends `values` to a buffer for each row that satisfies `condition`.
struct Enqueue : CoordinatorOnly {
  uint32_t buffer = 0;
  ExpressionPtr condition;
  std::vector<Position> values;
  SNAPSHARD_FIELDS(condition, values)
};

// Yields child 0, then child 1 repeatedly, with the previous iteration's rows in `working_buffer`.
struct RecursiveUnion : CoordinatorOnly {
  uint32_t working_buffer = 0;
  bool keeps_duplicates = false;
};

// Ends each batch before a row that has the same non-null values in one of `keys` as an earlier row
// of that batch, or after every row if there are no keys. The nodes above finish with a batch
// before they read the next, so the row then sees the effects of the earlier one.
struct SplitBatches : CoordinatorOnly {
  std::vector<std::vector<Position>> keys;
  SNAPSHARD_FIELDS(keys)
};

// Yields the rows that ApplyKind::kCollect has put into an array.
struct CollectedScan : CoordinatorOnly {
  ExpressionPtr rows;
  SNAPSHARD_FIELDS(rows)
};

// A semi or anti join that searches for the matches of a batch of left rows at once, and keeps
// their order. Child 1 is a chain of look-ups whose lowest node stands for left rows, each followed
// by its ordinal, a limit on its candidates, and the limit of its previous run or 0. It yields the
// ordinal, whether a candidate matches, and whether the limit was reached. A row that reached it
// without a match runs again.
struct BatchedSemiJoin : CoordinatorOnly {
  bool is_anti = false;
  int64_t first_limit = 1;
};

struct SourceScan : CoordinatorOnly {};

struct VirtualTableScan : CoordinatorOnly {
  std::string name;
};

}  // namespace physical

struct PhysicalNode {
  using Operation = std::variant<
      physical::Values, physical::Scan, physical::Filter, physical::Project, physical::FunctionScan,
      physical::Aggregate, physical::Window, physical::Sort, physical::Distinct, physical::Limit,
      physical::Append, physical::Join, physical::Apply, physical::AdaptiveJoin,
      physical::SubqueryResult, physical::Cache, physical::ComputeKey, physical::LockKey,
      physical::FindConflict, physical::WriteRow, physical::WriteEntry, physical::RaiseError,
      physical::Remote, physical::RemoteApply, physical::BufferScan, physical::Enqueue,
      physical::RecursiveUnion, physical::SplitBatches, physical::CollectedScan,
      physical::SourceScan, physical::VirtualTableScan, physical::Exchange, physical::ExchangeScan,
      physical::SampleKeys, physical::Parallel, physical::BatchedSemiJoin>;

  Operation operation;
  std::vector<PhysicalNode> children;
  std::vector<ColumnId> columns;  // Of the output. Operators use only their number.
  // Not encoded. Over all groups, for one run. Negative if it is unknown.
  float estimated_row_count = -1;

  // Also finds the estimate below a node that keeps the number of rows.
  float GetEstimatedRowCount() const {
    const bool keeps_row_count = std::holds_alternative<physical::Remote>(operation) ||
                                 std::holds_alternative<physical::Project>(operation);
    return keeps_row_count && estimated_row_count < 0 ? children[0].GetEstimatedRowCount()
                                                      : estimated_row_count;
  }

  SNAPSHARD_FIELDS(operation, children, columns)
};

}  // namespace snapshard::sql
