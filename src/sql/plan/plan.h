#pragma once

// The logical plan: what the binder emits and the planner rewrites.
//
// Every column that a node produces has a ColumnId that is unique within the statement, and a
// column reference in an Expression holds a ColumnId. An expression may reference
//   - the columns of its node's children,
//   - outer columns: those of an enclosing query, or of the left side of an enclosing Join,
//   - the `result` of a Subquery.
// A node passes its children's columns through unless its comment says otherwise. The order of
// columns has no meaning, and the planner removes the unused ones. An optional expression
// is a null pointer when it is absent.
//
// The plan is never encoded: SNAPSHARD_FIELDS lists the members through which VisitFields() reaches
// expressions and functions.

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "common/fields.h"
#include "sql/catalog/catalog.h"
#include "sql/expression/expression.h"
#include "sql/types/comparison.h"
#include "sql/types/type.h"
#include "txn/shard_access.h"

namespace snapshard::sql {

// An index into BoundStatement::columns.
using ColumnId = uint32_t;

struct ComputedColumn {
  ColumnId column = 0;
  ExpressionPtr expression;
  SNAPSHARD_FIELDS(expression)
};

struct SortKey {
  ExpressionPtr expression;
  SortOrder order;

  SNAPSHARD_FIELDS(expression, order)
};

struct TableReference {
  std::shared_ptr<const TableDefinition> table;
  // One per element of table->columns. The first one identifies the reference.
  std::vector<ColumnId> columns;
  std::string alias;
  // If it is set, the scan also yields the stored key of each row. Any node that yields it and
  // `columns` can then replace the TableScan below an Update or a Delete.
  std::optional<ColumnId> key_column;
};

// Nodes without children.

struct TableScan {
  TableReference source;
};

// The rows of VirtualTableSource::ReadVirtualTable(name).
struct VirtualTableScan {
  std::string name;
  std::vector<ColumnId> columns;
};

// SELECT without FROM reads one row of no columns.
struct Values {
  std::vector<ColumnId> columns;
  std::vector<std::vector<ExpressionPtr>> rows;
  SNAPSHARD_FIELDS(rows)
};

// The rows of the RowSource that the execution was started with (COPY FROM).
struct SourceScan {
  std::vector<ColumnId> columns;
};

// Reads BoundStatement::common_tables[index]. Within the recursive term of that table, it reads the
// rows of the previous iteration.
struct CommonTableScan {
  uint32_t index = 0;
  std::vector<ColumnId> columns;
  // Set by the planner if the rows can differ between two outer rows with equal values.
  bool is_volatile = false;
};

// Nodes with one child.

// Expands each row by set-returning functions, which advance in lockstep and are padded with NULL.
// For a function in FROM, the child is a Values of one empty row.
struct FunctionScan {
  struct Call {
    BoundFunction function;
    std::vector<ExpressionPtr> arguments;
    std::vector<ColumnId> columns;  // One per output column of the function.
    SNAPSHARD_FIELDS(function, arguments)
  };
  std::vector<Call> calls;
  std::optional<ColumnId> ordinality;
  SNAPSHARD_FIELDS(calls)
};

struct Filter {
  ExpressionPtr condition;
  SNAPSHARD_FIELDS(condition)
};

// Adds columns, which do not reference each other.
struct Project {
  std::vector<ComputedColumn> columns;
  SNAPSHARD_FIELDS(columns)
};

struct AggregateCall {
  ColumnId column = 0;
  BoundFunction function;
  std::vector<ExpressionPtr> arguments;
  bool is_distinct = false;
  ExpressionPtr filter;
  std::vector<SortKey> order;
  SNAPSHARD_FIELDS(function, arguments, filter, order)
};

enum class AggregateStep : uint8_t {
  kComplete,
  kPartial,  // Yields partial states.
  kFinal,    // The only argument of each call is a partial state.
};

// Yields only its keys and calls. A key that is a plain column reference keeps that column's ID, so
// that outer references to it stay valid. Without keys it yields exactly one row.
struct Aggregate {
  std::vector<ComputedColumn> keys;
  std::vector<AggregateCall> calls;
  AggregateStep step = AggregateStep::kComplete;  // A partial step may repeat a group.

  // Whether it can be split into a partial and a final step.
  bool HasPartialStates() const {
    return std::ranges::all_of(
        calls, [](const AggregateCall& call) { return !call.is_distinct && call.order.empty(); });
  }
  SNAPSHARD_FIELDS(keys, calls)
};

enum class FrameMode : uint8_t { kRange, kRows, kGroups };
enum class FrameBoundKind : uint8_t {
  kUnboundedPreceding,
  kPreceding,
  kCurrentRow,
  kFollowing,
  kUnboundedFollowing
};
enum class FrameExclusion : uint8_t { kNone, kCurrentRow, kGroup, kTies };

struct FrameBound {
  FrameBoundKind kind = FrameBoundKind::kCurrentRow;
  // For kPreceding and kFollowing. In kRows and kGroups, a bigint that is the same for all rows. In
  // kRange, the current row's sort key plus or minus the offset: see sql/functions/range_bounds.h.
  ExpressionPtr offset;

  SNAPSHARD_FIELDS(kind, offset)
};

struct WindowFrame {
  FrameMode mode = FrameMode::kRange;
  FrameBound start{.kind = FrameBoundKind::kUnboundedPreceding};
  FrameBound end;
  FrameExclusion exclusion = FrameExclusion::kNone;

  SNAPSHARD_FIELDS(mode, start, end, exclusion)
};

struct WindowCall {
  ColumnId column = 0;
  BoundFunction function;  // An aggregate or a window function.
  std::vector<ExpressionPtr> arguments;
  ExpressionPtr filter;
  WindowFrame frame;
  SNAPSHARD_FIELDS(function, arguments, filter, frame)
};

// One node per distinct pair of `partition` and `order`.
struct Window {
  std::vector<ExpressionPtr> partition;
  std::vector<SortKey> order;
  std::vector<WindowCall> calls;
  SNAPSHARD_FIELDS(partition, order, calls)
};

// Project, Filter, Distinct, LockRows, Limit and FunctionScan preserve the order of their input.
struct Sort {
  std::vector<SortKey> keys;
  SNAPSHARD_FIELDS(keys)
};

// Keeps the first row for each value of `keys`: DISTINCT (below Sort) and DISTINCT ON (above it).
struct Distinct {
  std::vector<ExpressionPtr> keys;
  SNAPSHARD_FIELDS(keys)
};

// The expressions are bigint, and reference no column of the child. NULL means absent.
struct Limit {
  ExpressionPtr count;
  ExpressionPtr offset;
  std::vector<SortKey> tie_keys;  // WITH TIES.
  // It then has no count and no offset. Only conditions that cannot reveal a row move below it.
  bool is_security_barrier = false;
  bool counts_peer_groups = false;  // Adjacent rows that are equal in `tie_keys` count as one.
  SNAPSHARD_FIELDS(count, offset, tie_keys)
};

// FOR UPDATE and its relatives. It belongs above Sort and below Limit.
struct LockRows {
  struct Target {
    TableReference table;  // A copy from a TableScan below.
    LockMode mode = LockMode::kUpdate;
    LockWaitPolicy policy = LockWaitPolicy::kWait;
  };
  std::vector<Target> targets;
  bool is_partly_read = false;  // Set by the planner if its consumer may stop before the last row.

  bool SkipsLockedRows() const {
    return std::ranges::count(targets, LockWaitPolicy::kSkip, &Target::policy) > 0;
  }
};

// In the next three nodes, values are already cast to the column's type and modifier, and defaults
// are filled in. The executor enforces all constraints. RETURNING is a Project above the node.

struct Assignment {
  uint32_t position = 0;  // In the table's columns.
  ExpressionPtr value;
  SNAPSHARD_FIELDS(value)
};

// Its expressions reference `existing_columns` and `excluded_columns`, each one per table column.
struct OnConflict {
  // The IDs of the unique indexes, including the primary key, on which a conflict is handled.
  std::vector<ObjectId> arbiter_indexes;
  std::vector<ColumnId> existing_columns;
  std::vector<ColumnId> excluded_columns;
  std::vector<Assignment> assignments;  // Empty for DO NOTHING.
  ExpressionPtr condition;
  SNAPSHARD_FIELDS(assignments, condition)
};

// Yields only target.columns, which are new IDs for the stored row.
struct Insert {
  TableReference target;
  std::vector<ExpressionPtr> values;  // One per table column.
  std::optional<OnConflict> on_conflict;
  SNAPSHARD_FIELDS(values, on_conflict)
};

// `target` is a copy from a TableScan below. Yields the child's columns and `new_columns`.
struct Update {
  TableReference target;
  std::vector<Assignment> assignments;
  std::vector<ColumnId> new_columns;  // The stored row, one per table column.
  SNAPSHARD_FIELDS(assignments)
};

// `target` is a copy from a TableScan below.
struct Delete {
  TableReference target;
};

// Writes the missing entries of an index for the rows of its child, a TableScan of `target`. Fails
// with 23505 on a duplicate in a unique index. The affected row count is the number of rows that it
// skipped because their unique key changed since the snapshot; they need another run.
struct BuildIndex {
  TableReference target;
  ObjectId index_id = 0;
  bool waits_for_writers = false;    // As in physical::WriteEntry.
  std::optional<RowKeyRange> range;  // Of the rows. Nothing for all.
};

// Nodes with two children.

enum class JoinKind : uint8_t { kInner, kLeft, kRight, kFull, kSemi, kAnti };

// The right child may reference the left child's columns (LATERAL) unless the kind is kRight or
// kFull. kSemi and kAnti yield only the left columns.
struct Join {
  JoinKind kind = JoinKind::kInner;
  ExpressionPtr condition;
  SNAPSHARD_FIELDS(condition)
};

enum class SetOperationKind : uint8_t { kUnion, kIntersect, kExcept };

// Yields only `columns`. Corresponding input columns have the same type.
struct SetOperation {
  SetOperationKind kind = SetOperationKind::kUnion;
  bool keeps_duplicates = false;
  std::vector<ColumnId> columns;
  std::vector<ColumnId> left_columns;
  std::vector<ColumnId> right_columns;
};

struct PlanNode {
  std::variant<Values, TableScan, VirtualTableScan, SourceScan, CommonTableScan, FunctionScan,
               Filter, Project, Aggregate, Window, Sort, Distinct, Limit, LockRows, Insert, Update,
               Delete, BuildIndex, Join, SetOperation>
      operation;
  std::vector<PlanNode> children;
  bool is_optimized = false;  // Set by the planner, so that it visits a subtree once.
  // Set by the planner if the conditions above may have copies of a column that is computed only
  // from this node's rows.
  bool guards_outer_conditions = false;
};

enum class SubqueryKind : uint8_t {
  kScalar,  // `value` of the only row; NULL without a row; 21000 with several.
  kExists,
  kAny,    // The three-valued OR of `value` over all rows. IN is kAny; x > ALL is NOT (x <= ANY).
  kArray,  // The array of `value` over all rows, in their order.
  kSmallArray,  // As kArray, but NULL if it is too large to be sent to every group.
};

// A subquery in an expression. The expression holds only a column reference to `result`.
struct Subquery {
  ColumnId result = 0;
  SubqueryKind kind = SubqueryKind::kScalar;
  PlanNode plan;
  // Absent for kExists. References columns of `plan`, and outer columns.
  ExpressionPtr value;
  // Set by the planner if the subquery must not run unless a row needs its result.
  bool is_lazy = false;
};

// A WITH query. One that modifies a table runs whole before the root, even if nothing reads it.
struct CommonTable {
  std::string name;
  PlanNode plan;  // If it is recursive, a SetOperation whose right child is the recursive term.
  std::vector<ColumnId> columns;
  bool is_recursive = false;
  bool is_materialized = false;  // AS MATERIALIZED.
  bool is_counted = false;       // The rows that it modifies count as the statement's.
};

struct PlanColumn {
  std::string name;  // For EXPLAIN.
  Type type;
};

struct BoundStatement {
  ColumnId AddColumn(std::string name, Type type) {
    columns.push_back({.name = std::move(name), .type = type});
    return static_cast<ColumnId>(columns.size() - 1);
  }
  ExpressionPtr MakeReference(ColumnId column) const {
    return MakeColumn(column, columns[column].type);
  }
  std::vector<ExpressionPtr> MakeReferences(std::span<const ColumnId> ids) const {
    std::vector<ExpressionPtr> references;
    references.reserve(ids.size());
    for (const ColumnId id : ids) references.push_back(MakeReference(id));
    return references;
  }

  PlanNode root;
  std::vector<ColumnId> output_columns;  // Empty for a modification without RETURNING.
  std::vector<PlanColumn> columns;
  std::vector<Type> parameter_types;
  // Those of all nesting levels, in any order.
  std::vector<Subquery> subqueries;
  std::vector<CommonTable> common_tables;
  ObjectId merge_table_id = 0;  // The target, if the statement is a MERGE.
};

}  // namespace snapshard::sql
