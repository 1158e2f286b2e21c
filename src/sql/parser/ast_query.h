#pragma once

// SELECT, VALUES, INSERT, UPDATE and DELETE as written, or resolved. These types are a stored
// format, as those of ast_expression.h are.

#include <memory>
#include <string>
#include <variant>
#include <vector>

#include "sql/parser/ast_expression.h"

namespace snapshard::sql::ast {

struct Identifier {
  std::string name;
  Position position = 0;

  SNAPSHARD_FIELDS(name)
};

struct Alias {
  std::string name;  // Empty if there is no alias.
  NameList column_names;

  SNAPSHARD_FIELDS(name, column_names)
};

struct FromItem;
using FromItemPointer = std::unique_ptr<FromItem>;
using FromList = std::vector<FromItemPointer>;

struct DerivedTable {
  QueryPointer query;
  bool is_lateral = false;

  SNAPSHARD_FIELDS(query, is_lateral)
};

struct TableFunction {
  struct Column {
    std::string name;
    TypeName type;

    SNAPSHARD_FIELDS(name, type)
  };
  ExpressionList calls;         // Several for ROWS FROM.
  std::vector<Column> columns;  // The column definition list of the only call.
  bool has_ordinality = false;

  SNAPSHARD_FIELDS(calls, columns, has_ordinality)
};

struct Join {
  enum class Kind : uint8_t { kInner, kLeft, kRight, kFull };
  // A column of USING or NATURAL.
  struct MergedColumn {
    int32_t left_index = 0;  // As RangeColumn::index.
    int32_t right_index = 0;
    uint32_t cast_type_oid = 0;  // 0 unless its value is that of one side with a conversion.

    SNAPSHARD_FIELDS(left_index, right_index, cast_type_oid)
  };
  Kind kind = Kind::kInner;
  FromItemPointer left;
  FromItemPointer right;
  bool is_natural = false;
  NameList using_columns;
  ExpressionPointer condition;               // Null for CROSS, NATURAL and USING.
  std::vector<MergedColumn> merged_columns;  // In a resolved tree, it replaces NATURAL and USING.

  SNAPSHARD_FIELDS(kind, left, right, is_natural, using_columns, condition, merged_columns)
};

// In a resolved tree: a table, a view or a sequence. The name of a WITH query stays a name.
struct RelationReference {
  uint32_t id = 0;
  QualifiedName written_name;
  // The columns that the query sees. Some may have been dropped since, but it reads none of those.
  std::vector<uint32_t> positions;
  NameList former_column_names;  // Not encoded. If it is set, it names `positions`.

  SNAPSHARD_FIELDS(id, written_name, positions)
};

struct FromItem {
  std::variant<QualifiedName, DerivedTable, TableFunction, Join, RelationReference> node;
  Alias alias;
  // These are set in a resolved tree. A user's table or view, and a join without an alias, have no
  // `column_names`.
  uint32_t range_id = 0;
  NameList column_names;

  SNAPSHARD_FIELDS(range_id, node, alias, column_names)
};

struct SelectItem {
  ExpressionPointer expression;
  std::string alias;

  SNAPSHARD_FIELDS(expression, alias)
};

// An element of GROUP BY.
struct GroupingElement {
  enum class Kind : uint8_t { kKey, kList, kRollup, kCube, kSets };
  Kind kind = Kind::kKey;  // Each kKey is the next element of Select::group_by.
  std::vector<GroupingElement> elements;

  SNAPSHARD_FIELDS(kind, elements)
};

struct Select {
  bool is_distinct = false;  // Also set for DISTINCT ON.
  ExpressionList distinct_on;
  std::vector<SelectItem> items;
  FromList from;
  ExpressionPointer where;
  ExpressionList group_by;
  // With ROLLUP, CUBE or GROUPING SETS: each set, as indexes into `group_by`.
  std::vector<std::vector<size_t>> grouping_sets;
  std::vector<GroupingElement> grouping_elements;  // The written form of `grouping_sets`.
  bool has_group_by = false;                       // Also set for `GROUP BY ()`.
  ExpressionPointer having;
  std::vector<WindowDefinition> windows;

  SNAPSHARD_FIELDS(is_distinct, distinct_on, items, from, where, group_by, grouping_sets,
                   grouping_elements, has_group_by, having, windows)
};

struct Values {
  std::vector<ExpressionList> rows;

  SNAPSHARD_FIELDS(rows)
};

// A left-associative chain of one operator: `a UNION b UNION c` has three operands.
struct SetOperation {
  enum class Kind : uint8_t { kUnion, kIntersect, kExcept };
  Kind kind = Kind::kUnion;
  bool is_all = false;
  std::vector<QueryPointer> operands;

  SNAPSHARD_FIELDS(kind, is_all, operands)
};

// `column = value`, or `(column, ...) = value` if `is_multiple`.
struct Assignment {
  std::vector<Identifier> columns;
  bool is_multiple = false;
  ExpressionPointer value;

  SNAPSHARD_FIELDS(columns, is_multiple, value)
};

// A column or an expression of an index or of a conflict target.
struct IndexElement {
  std::string column;
  ExpressionPointer expression;
  bool is_descending = false;
  bool is_nulls_first = false;
  std::optional<QualifiedName> operator_class;
  std::string collation;  // Empty without COLLATE.

  SNAPSHARD_FIELDS(column, expression, is_descending, is_nulls_first)
};

struct OnConflict {
  std::vector<IndexElement> target;
  ExpressionPointer target_predicate;
  std::string constraint_name;
  std::vector<Assignment> assignments;  // Empty for DO NOTHING.
  ExpressionPointer where;
  Position position = 0;

  SNAPSHARD_FIELDS(target, target_predicate, constraint_name, assignments, where)
};

// What INSERT, UPDATE, DELETE and MERGE have in common.
struct Modification {
  QualifiedName table;
  std::string alias;
  std::vector<SelectItem> returning;
};

struct Insert : Modification {
  enum class Overriding : uint8_t { kNone, kSystemValue, kUserValue };
  std::vector<Identifier> columns;
  QueryPointer source;  // Null for DEFAULT VALUES.
  Overriding overriding = Overriding::kNone;
  std::unique_ptr<OnConflict> on_conflict;

  SNAPSHARD_FIELDS(table, alias, returning, columns, source, overriding, on_conflict)
};

struct Update : Modification {
  std::vector<Assignment> assignments;
  FromList from;
  ExpressionPointer where;

  SNAPSHARD_FIELDS(table, alias, returning, assignments, from, where)
};

struct Delete : Modification {
  FromList from;  // USING.
  ExpressionPointer where;

  SNAPSHARD_FIELDS(table, alias, returning, from, where)
};

struct Merge : Modification {
  struct Clause {
    bool is_matched = false;
    ExpressionPointer condition;
    // It names the target, and has no FROM or WHERE. std::monostate is DO NOTHING.
    std::variant<std::monostate, Insert, Update, Delete> action;

    SNAPSHARD_FIELDS(is_matched, condition, action)
  };
  FromList source;  // One item.
  ExpressionPointer condition;
  std::vector<Clause> clauses;

  SNAPSHARD_FIELDS(table, alias, source, condition, clauses)
};

struct CommonTableExpression {
  enum class Materialization : uint8_t { kDefault, kAlways, kNever };
  Identifier name;
  NameList column_names;
  Materialization materialization = Materialization::kDefault;
  QueryPointer query;

  SNAPSHARD_FIELDS(name, column_names, materialization, query)
};

struct LockingClause {
  enum class Strength : uint8_t { kKeyShare, kShare, kNoKeyUpdate, kUpdate };
  enum class WaitPolicy : uint8_t { kWait, kSkipLocked, kNoWait };
  Strength strength = Strength::kUpdate;
  WaitPolicy wait_policy = WaitPolicy::kWait;
  std::vector<QualifiedName> tables;  // Empty for all tables.

  SNAPSHARD_FIELDS(strength, wait_policy, tables)
};

struct Query {
  // CALL and DO are a SELECT of the call, or of the body as a literal.
  enum class Invocation : uint8_t { kNone, kCall, kDo };

  std::vector<CommonTableExpression> with;
  bool is_recursive = false;
  std::variant<Select, Values, SetOperation, Insert, Update, Delete, Merge> body;
  std::vector<SortItem> order_by;
  ExpressionPointer limit;
  ExpressionPointer offset;
  bool is_with_ties = false;
  std::vector<LockingClause> locking;
  // If not 0, it is shared by the equal subquery expressions of a SELECT with GROUP BY or DISTINCT.
  size_t equivalence_id = 0;
  uint32_t range_id = 0;  // In a resolved tree: of the result of VALUES or of a set operation.
  Invocation invocation = Invocation::kNone;  // Never stored.

  // Returns null unless the body is an INSERT, an UPDATE, a DELETE or a MERGE.
  const Modification* GetModification() const {
    if (const auto* insert = std::get_if<Insert>(&body)) return insert;
    if (const auto* update = std::get_if<Update>(&body)) return update;
    if (const auto* merge = std::get_if<Merge>(&body)) return merge;
    return std::get_if<Delete>(&body);
  }

  SNAPSHARD_FIELDS(with, is_recursive, body, order_by, limit, offset, is_with_ties, locking,
                   equivalence_id, range_id)
};

}  // namespace snapshard::sql::ast
