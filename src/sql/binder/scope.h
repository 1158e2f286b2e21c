#pragma once

// The state of the binder within one query level. Internal to the binder.

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "common/scoped_value.h"
#include "sql/binder/collation.h"
#include "sql/binder/definition_binder.h"

namespace snapshard::sql {

// The part of a statement in which an expression appears, and what it may contain there.
struct Clause {
  enum Allowance : uint8_t {
    kSubqueries = 1,
    kAggregates = 2,
    kWindowFunctions = 4,
    kSetReturningFunctions = 8,
    kEverything = 15,
  };

  std::string_view name;  // As in "aggregate functions are not allowed in <name>".
  unsigned allowances = kSubqueries;

  bool Allows(Allowance allowance) const { return (allowances & allowance) != 0; }
};

// A column of a FROM item, or of a query's result.
struct NamedExpression {
  std::string name;
  ExpressionPtr expression;
  ast::Position position = 0;
  ObjectId domain_id = 0;   // For an output of a query: the domain that is its declared type, or 0.
  Collation collation;      // Id::kNone stands for that of its type.
  bool is_dropped = false;  // Within a view: it was dropped after the view was created.

  // The collation of a reference to this column, which is never explicit.
  Collation GetImplicitCollation() const {
    Collation result = DeriveCollation(expression->type, {&collation, 1});
    result.is_explicit = false;
    return result;
  }
};
using NamedExpressions = std::vector<NamedExpression>;

// A table that FOR UPDATE can reach, possibly through subqueries and views.
struct LockableTable {
  TableReference reference;
  bool is_nullable = false;
  bool is_permitted = false;
  ExpressionPtr update_policy;  // Null if row-level security does not apply.
};

struct LockInfo {
  std::vector<LockableTable> tables;
  std::string_view restriction;  // What prevents locking: "DISTINCT clause".
};

// A bound query. Its columns are expressions that have yet to be computed over `plan`, so that a
// consumer can still choose the type of an untyped literal.
struct BoundQuery {
  PlanNode plan;
  NamedExpressions columns;
  int level = 0;  // Columns of lower levels are outer references.
  bool has_aggregates = false;
  LockInfo lock_info;
};

// A FROM item, as names see it.
struct Range {
  std::string name;            // Empty if only its columns are visible: a join without an alias.
  ObjectId schema_id = 0;      // Set if the name may be qualified.
  std::string written_schema;  // Within a view: the qualifier, which may have been renamed since.
  uint32_t id = 0;             // In a resolved tree: ast::FromItem::range_id.
  ObjectId relation_id = 0;
  NamedExpressions columns;
  // For a table or a view, the fields of a whole-row reference: its current columns under their own
  // names, whatever the column aliases are and whenever an enclosing view was created.
  std::optional<NamedExpressions> row_fields;
  ExpressionPtr whole_row;  // If it is set, it is the result of a whole-row reference.
  std::optional<NamedExpression> system_column;  // Only its name finds it.
  bool are_columns_visible = true;  // False for the inputs of a join, which need their name.
  bool is_scalar = false;           // A function of one column, which its bare name denotes.
  bool is_nullable = false;         // An outer join can make its whole row NULL.
  bool has_not_null_column = false;
  bool is_join = false;  // As in PostgreSQL 15, an outer join pads its whole row with NULL fields.
  // If it is nullable and has no NOT NULL column: a column that is NULL only in padding rows.
  ExpressionPtr row_marker;
  bool is_lateral_forbidden = false;
  LockInfo lock_info;

  // These convert between a column and its ast::RangeColumn::index.
  const NamedExpression& GetColumn(int32_t index) const {
    return index == ast::RangeColumn::kSystemColumn ? system_column.value() : columns.at(index);
  }
  int32_t GetIndex(const NamedExpression& column) const {
    if (system_column && &column == &*system_column) return ast::RangeColumn::kSystemColumn;
    return static_cast<int32_t>(&column - columns.data());
  }
};

struct CommonTableEntry {
  enum class State : uint8_t { kUnbound, kInBody, kInNonRecursiveTerm, kInRecursiveTerm, kBound };

  const ast::CommonTableExpression* definition = nullptr;
  State state = State::kUnbound;
  uint32_t index = 0;  // In BoundStatement::common_tables.
  NamedExpressions columns;
  int height = 0;  // The nesting depth of its query.
  int self_reference_count = 0;
  int subquery_depth = 0;                             // Where it is defined.
  const CommonTableEntry* enclosing_query = nullptr;  // The innermost one that may be recursive.
  bool reads_working_table = false;                   // Of `enclosing_query`.
};

// An item of an ORDER BY.
struct SortTarget {
  size_t target_index = 0;
  SortOrder order;
};

// The outputs of a query, followed by the keys that equal none of them. ORDER BY, GROUP BY,
// DISTINCT and windows refer to them by index, so all see the type and the grouping column that one
// gets.
struct TargetList {
  explicit TargetList(NamedExpressions outputs)
      : entries(std::move(outputs)), output_count(entries.size()) {}

  std::span<const NamedExpression> GetOutputs() const { return {entries.data(), output_count}; }
  std::vector<ExpressionPtr> GetExpressions(std::span<const size_t> indexes) const;
  std::vector<SortKey> GetSortKeys(std::span<const SortTarget> items) const;

  NamedExpressions entries;
  size_t output_count;
};

struct PendingWindowCall {
  WindowCall call;  // A RANGE bound holds only its offset.
  const ast::WindowDefinition* definition = nullptr;
  size_t visible_count = 0;       // Of the named windows that `definition` may copy.
  std::vector<size_t> partition;  // Indexes of targets.
  std::vector<SortTarget> order;
  bool can_share = false;       // See CanShareCall().
  ExpressionPtr shared_result;  // The column of an equal earlier call, or null.
};

struct PendingGroupingMask {
  ColumnId column = 0;
  std::vector<ExpressionPtr> keys;
};

struct PendingSetCall {
  FunctionScan::Call call;
  int nesting_level = 0;  // Above that of every set-returning call in its arguments.
};

struct Scope {
  explicit Scope(Scope* parent)
      : parent(parent), level(parent == nullptr ? 0 : parent->level + 1) {}

  Scope* parent;
  int level;
  Clause clause;
  std::vector<Range> ranges;
  size_t first_visible_range = 0;      // The ranges before it are out of reach for the moment.
  std::vector<TableReference> tables;  // Those that this level scans directly.
  std::deque<CommonTableEntry> common_tables;
  const std::vector<ast::WindowDefinition>* window_definitions = nullptr;

  // The calls that this level's expressions have replaced by columns.
  std::vector<AggregateCall> aggregates;
  std::vector<PendingGroupingMask> grouping_masks;
  std::vector<PendingWindowCall> window_calls;
  std::vector<PendingSetCall> set_calls;

  // The result of the first subquery with each ast::Query::equivalence_id.
  std::map<size_t, ExpressionPtr> first_subqueries;
  // The same results, by the column of each later subquery with that ID.
  std::map<ColumnId, ExpressionPtr> repeated_subqueries;
};

// As AreEqual(), but a subquery also equals its repetitions.
bool MatchesKey(const Scope& scope, const ExpressionPtr& key, const ExpressionPtr& expression);

// Whether an aggregate or window call on `inputs` may reuse the result of an equal earlier call.
bool CanShareCall(const Scope& scope, std::span<const ExpressionPtr> inputs);

// Searches `scope` and its ancestors. Returns null for an unqualified name that none has.
Result<const NamedExpression*> FindColumn(const Scope& scope, std::string_view name);
// Searches only the ranges of `scope`.
Result<const NamedExpression*> FindLocalColumn(const Scope& scope, std::string_view name);
Result<const NamedExpression*> FindRangeColumn(const Range& range, std::string_view name);
// `names` is [schema,] name. Fails with 42P01.
Result<const Range*> FindRange(const Scope& scope, const Catalog& catalog,
                               std::span<const std::string> names);
// These search `scope` and its ancestors, one of which must have the range.
const Range& GetRangeById(const Scope& scope, uint32_t id);
const Range& GetRangeOfColumn(const Scope& scope, const NamedExpression& column);
// Fails with 42712 if a range from `first_new_index` on repeats the name of one before it.
Status CheckRangeNames(std::span<const Range> ranges, size_t first_new_index);

// One row of no columns.
inline PlanNode MakeSingleRow() { return {Values{.rows = {{}}}}; }

// Compares structurally. Null pointers are equal.
inline bool AreEqual(const ExpressionPtr& left, const ExpressionPtr& right) {
  return left == right || (left != nullptr && right != nullptr && *left == *right);
}
bool AreEqual(std::span<const ExpressionPtr> left, std::span<const ExpressionPtr> right);
bool AreEqual(std::span<const SortKey> left, std::span<const SortKey> right);
// Returns an expression with the value of output `output_index` that equals no other output.
ExpressionPtr MakeUniqueOutput(ExpressionPtr expression, size_t output_index);
// Returns the index of the first element that equals `key`, or keys.size().
size_t FindKey(std::span<const ExpressionPtr> keys, const ExpressionPtr& key);
inline bool ContainsKey(std::span<const ExpressionPtr> keys, const ExpressionPtr& key) {
  return FindKey(keys, key) < keys.size();
}

}  // namespace snapshard::sql
