#pragma once

// SELECT, VALUES, INSERT, UPDATE and DELETE as written.

#include <memory>
#include <string>
#include <variant>
#include <vector>

#include "sql/parser/ast_expression.h"

namespace snapshard::sql::ast {

struct Identifier {
  std::string name;
  Position position = 0;
};

struct Alias {
  std::string name;  // Empty if there is no alias.
  NameList column_names;
};

struct FromItem;
using FromItemPointer = std::unique_ptr<FromItem>;
using FromList = std::vector<FromItemPointer>;

struct DerivedTable {
  QueryPointer query;
  bool is_lateral = false;
};

struct TableFunction {
  struct Column {
    std::string name;
    TypeName type;
  };
  ExpressionList calls;         // Several for ROWS FROM.
  std::vector<Column> columns;  // The column definition list of the only call.
  bool has_ordinality = false;
};

struct Join {
  enum class Kind : uint8_t { kInner, kLeft, kRight, kFull };
  Kind kind = Kind::kInner;
  FromItemPointer left;
  FromItemPointer right;
  bool is_natural = false;
  NameList using_columns;
  ExpressionPointer condition;  // Null for CROSS, NATURAL and USING.
};

struct FromItem {
  std::variant<QualifiedName, DerivedTable, TableFunction, Join> node;
  Alias alias;
};

struct SelectItem {
  ExpressionPointer expression;
  std::string alias;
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
  bool has_group_by = false;  // Also set for `GROUP BY ()`.
  ExpressionPointer having;
  std::vector<WindowDefinition> windows;
};

struct Values {
  std::vector<ExpressionList> rows;
};

// A left-associative chain of one operator: `a UNION b UNION c` has three operands.
struct SetOperation {
  enum class Kind : uint8_t { kUnion, kIntersect, kExcept };
  Kind kind = Kind::kUnion;
  bool is_all = false;
  std::vector<QueryPointer> operands;
};

// `column = value`, or `(column, ...) = value` if `is_multiple`.
struct Assignment {
  std::vector<Identifier> columns;
  bool is_multiple = false;
  ExpressionPointer value;
};

// A column or an expression of an index or of a conflict target.
struct IndexElement {
  std::string column;
  ExpressionPointer expression;
  bool is_descending = false;
  bool is_nulls_first = false;
};

struct OnConflict {
  std::vector<IndexElement> target;
  ExpressionPointer target_predicate;
  std::string constraint_name;
  std::vector<Assignment> assignments;  // Empty for DO NOTHING.
  ExpressionPointer where;
  Position position = 0;
};

// What INSERT, UPDATE and DELETE have in common.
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
};

struct Update : Modification {
  std::vector<Assignment> assignments;
  FromList from;
  ExpressionPointer where;
};

struct Delete : Modification {
  FromList from;  // USING.
  ExpressionPointer where;
};

struct CommonTableExpression {
  enum class Materialization : uint8_t { kDefault, kAlways, kNever };
  Identifier name;
  NameList column_names;
  Materialization materialization = Materialization::kDefault;
  QueryPointer query;
};

struct LockingClause {
  enum class Strength : uint8_t { kKeyShare, kShare, kNoKeyUpdate, kUpdate };
  enum class WaitPolicy : uint8_t { kWait, kSkipLocked, kNoWait };
  Strength strength = Strength::kUpdate;
  WaitPolicy wait_policy = WaitPolicy::kWait;
  std::vector<QualifiedName> tables;  // Empty for all tables.
};

struct Query {
  std::vector<CommonTableExpression> with;
  bool is_recursive = false;
  std::variant<Select, Values, SetOperation, Insert, Update, Delete> body;
  std::vector<SortItem> order_by;
  ExpressionPointer limit;
  ExpressionPointer offset;
  bool is_with_ties = false;
  std::vector<LockingClause> locking;
  // If not 0, it is shared by the equal subquery expressions of a SELECT with GROUP BY or DISTINCT.
  size_t equivalence_id = 0;

  // Returns null unless the body is an INSERT, an UPDATE or a DELETE.
  const Modification* GetModification() const {
    if (const auto* insert = std::get_if<Insert>(&body)) return insert;
    if (const auto* update = std::get_if<Update>(&body)) return update;
    return std::get_if<Delete>(&body);
  }
};

}  // namespace snapshard::sql::ast
