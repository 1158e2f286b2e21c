#pragma once

// Expressions as written. Names are case-folded but not resolved. The binder turns such a tree into
// a resolved one (see binder/query_resolution.h), which the catalog stores. So the fields, the
// enumerators and the variant alternatives here are a stored format: see docs/formats.md.

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "common/fields.h"

namespace snapshard::sql::ast {

// A 1-based byte offset in the parsed text, as in Error::position. 0 if there is none.
using Position = uint32_t;

struct Expression;
struct Query;
using ExpressionPointer = std::unique_ptr<Expression>;
using ExpressionList = std::vector<ExpressionPointer>;
using QueryPointer = std::unique_ptr<Query>;
using NameList = std::vector<std::string>;

struct QualifiedName {
  std::string schema;  // Empty if the name is unqualified.
  std::string name;
  Position position = 0;
  bool has_only = false;

  std::string ToString() const { return schema.empty() ? name : schema + "." + name; }

  SNAPSHARD_FIELDS(schema, name)
};

struct TypeName {
  QualifiedName name;  // SQL spellings are normalized: `integer` is pg_catalog.int4.
  std::vector<int32_t> modifiers;
  bool is_array = false;
  // In a resolved tree, these replace the members above.
  uint32_t oid = 0;
  int32_t type_modifier = -1;

  SNAPSHARD_FIELDS(oid, type_modifier, name, modifiers, is_array)
};

struct SortItem {
  ExpressionPointer expression;
  bool is_descending = false;
  bool is_nulls_first = false;

  SNAPSHARD_FIELDS(expression, is_descending, is_nulls_first)
};

struct FrameBound {
  enum class Kind : uint8_t {
    kUnboundedPreceding,
    kPreceding,
    kCurrentRow,
    kFollowing,
    kUnboundedFollowing
  };
  Kind kind = Kind::kCurrentRow;
  ExpressionPointer offset;

  SNAPSHARD_FIELDS(kind, offset)
};

struct WindowDefinition {
  enum class FrameUnit : uint8_t { kRange, kRows, kGroups };
  enum class FrameExclusion : uint8_t { kNoOthers, kCurrentRow, kGroup, kTies };

  std::string name;       // `WINDOW name AS`, or `OVER name`.
  std::string base_name;  // `OVER (base_name ...)`.
  ExpressionList partition_by;
  std::vector<SortItem> order_by;
  bool has_frame = false;
  FrameUnit unit = FrameUnit::kRange;
  FrameBound start{.kind = FrameBound::Kind::kUnboundedPreceding};
  FrameBound end;
  FrameExclusion exclusion = FrameExclusion::kNoOthers;
  Position position = 0;

  SNAPSHARD_FIELDS(name, base_name, partition_by, order_by, has_frame, unit, start, end, exclusion)
};

struct Literal {
  // kNumber is any number that does not fit in int4. A boolean's text is "true" or "false".
  enum class Kind : uint8_t { kNull, kBoolean, kInteger, kNumber, kString };
  Kind kind = Kind::kNull;
  std::string text;

  SNAPSHARD_FIELDS(kind, text)
};

// `a`, `t.a`, `s.t.a`; with `is_star`, `*`, `t.*`, `s.t.*`.
struct ColumnReference {
  NameList names;
  bool is_star = false;

  SNAPSHARD_FIELDS(names, is_star)
};

// In a resolved tree: the value of a string literal.
struct Constant {
  uint32_t type_oid = 0;
  std::string encoded_value;

  SNAPSHARD_FIELDS(type_oid, encoded_value)
};

// In a resolved tree: a column of the FROM item or the query that has `range_id`.
struct RangeColumn {
  static constexpr int32_t kWholeRow = -1;
  static constexpr int32_t kSystemColumn = -2;

  uint32_t range_id = 0;
  int32_t index = 0;

  SNAPSHARD_FIELDS(range_id, index)
};

struct Parameter {
  uint32_t number = 0;  // 1 for $1.

  SNAPSHARD_FIELDS(number)
};

// Also LIKE (`~~`), ILIKE (`~~*`) and SIMILAR TO (`~`).
struct Operator {
  std::string name;
  ExpressionPointer left;  // Null for a prefix operator.
  ExpressionPointer right;

  SNAPSHARD_FIELDS(name, left, right)
};

struct Logical {
  enum class Kind : uint8_t { kAnd, kOr, kNot };
  Kind kind = Kind::kAnd;
  ExpressionList operands;

  SNAPSHARD_FIELDS(kind, operands)
};

// `operand IS [NOT] NULL`, and so on.
struct IsTest {
  enum class Kind : uint8_t { kNull, kTrue, kFalse, kUnknown };
  Kind kind = Kind::kNull;
  bool is_negated = false;
  ExpressionPointer operand;

  SNAPSHARD_FIELDS(kind, is_negated, operand)
};

struct IsDistinct {
  bool is_negated = false;
  ExpressionPointer left;
  ExpressionPointer right;

  SNAPSHARD_FIELDS(is_negated, left, right)
};

struct Between {
  bool is_negated = false;
  bool is_symmetric = false;
  ExpressionPointer operand;
  ExpressionPointer lower;
  ExpressionPointer upper;

  SNAPSHARD_FIELDS(is_negated, is_symmetric, operand, lower, upper)
};

struct InList {
  bool is_negated = false;
  ExpressionPointer operand;
  ExpressionList elements;

  SNAPSHARD_FIELDS(is_negated, operand, elements)
};

// `operand operator_name ANY (array)`, or ALL.
struct ArrayComparison {
  std::string operator_name;
  bool is_all = false;
  ExpressionPointer operand;
  ExpressionPointer array;

  SNAPSHARD_FIELDS(operator_name, is_all, operand, array)
};

struct Cast {
  ExpressionPointer operand;
  TypeName type;
  bool is_implicit = false;  // The resolution has added it.

  SNAPSHARD_FIELDS(operand, type, is_implicit)
};

struct Collate {
  ExpressionPointer operand;
  std::string collation;

  SNAPSHARD_FIELDS(operand, collation)
};

struct FunctionCall {
  QualifiedName name;
  ExpressionList arguments;
  NameList argument_names;  // Of the last arguments, for `name => value`.
  bool is_star = false;
  bool is_distinct = false;
  bool is_within_group = false;  // `order_by` comes from WITHIN GROUP.
  std::vector<SortItem> order_by;
  ExpressionPointer filter;
  std::unique_ptr<WindowDefinition> window;
  uint32_t function_id = 0;  // In a resolved tree: the overload.
  uint32_t routine_id = 0;   // Or else the function in the catalog.

  SNAPSHARD_FIELDS(function_id, name, arguments, argument_names, is_star, is_distinct,
                   is_within_group, order_by, filter, window)
  SNAPSHARD_ADDED_FIELDS(routine_id)
};

// A function without parentheses, in lower case: current_timestamp, current_user.
struct ValueFunction {
  std::string name;
  std::optional<int32_t> precision;

  SNAPSHARD_FIELDS(name, precision)
};

struct Conditional {
  enum class Kind : uint8_t { kCoalesce, kNullIf, kGreatest, kLeast };
  Kind kind = Kind::kCoalesce;
  ExpressionList operands;

  SNAPSHARD_FIELDS(kind, operands)
};

struct Case {
  struct Branch {
    ExpressionPointer condition;
    ExpressionPointer result;

    SNAPSHARD_FIELDS(condition, result)
  };
  ExpressionPointer operand;  // Null in the searched form.
  std::vector<Branch> branches;
  ExpressionPointer else_result;  // May be null.

  SNAPSHARD_FIELDS(operand, branches, else_result)
};

struct ArrayConstructor {
  ExpressionList elements;

  SNAPSHARD_FIELDS(elements)
};

struct RowConstructor {
  ExpressionList fields;

  SNAPSHARD_FIELDS(fields)
};

// `operand[lower]`, or the slice `operand[lower:upper]`, in which either bound may be null.
struct Subscript {
  ExpressionPointer operand;
  bool is_slice = false;
  ExpressionPointer lower;
  ExpressionPointer upper;
  bool continues_slice = false;  // `operand` is a slice without parentheses.

  SNAPSHARD_FIELDS(operand, is_slice, lower, upper, continues_slice)
};

// `(operand).field`.
struct FieldSelection {
  ExpressionPointer operand;
  std::string field;
  // In a resolved tree, if `operand` is the whole row of a table or a view: the field's column.
  uint32_t relation_id = 0;
  uint32_t column_position = 0;

  SNAPSHARD_FIELDS(operand, field, relation_id, column_position)
};

struct Subquery {
  enum class Kind : uint8_t { kScalar, kExists, kAny, kAll, kArray };
  Kind kind = Kind::kScalar;
  ExpressionPointer operand;  // For kAny and kAll. IN is `= ANY`.
  std::string operator_name;
  QueryPointer query;

  SNAPSHARD_FIELDS(kind, operand, operator_name, query)
};

// GROUPING(keys).
struct GroupingMask {
  ExpressionList keys;

  SNAPSHARD_FIELDS(keys)
};

// The keyword DEFAULT in VALUES or SET.
struct DefaultValue {};

struct Expression {
  std::variant<Literal, ColumnReference, Parameter, Operator, Logical, IsTest, IsDistinct, Between,
               InList, ArrayComparison, Cast, Collate, FunctionCall, ValueFunction, Conditional,
               Case, ArrayConstructor, RowConstructor, Subscript, FieldSelection, Subquery,
               GroupingMask, DefaultValue, Constant, RangeColumn>
      node;
  Position position = 0;

  // Returns null if the node is of another kind.
  template <typename Node>
  const Node* GetIf() const {
    return std::get_if<Node>(&node);
  }

  SNAPSHARD_FIELDS(node)
};

}  // namespace snapshard::sql::ast
