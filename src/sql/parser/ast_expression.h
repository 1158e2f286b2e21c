#pragma once

// Expressions as written. Names are case-folded but not resolved.

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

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

  std::string ToString() const { return schema.empty() ? name : schema + "." + name; }
};

struct TypeName {
  QualifiedName name;  // SQL spellings are normalized: `integer` is pg_catalog.int4.
  std::vector<int32_t> modifiers;
  bool is_array = false;
};

struct SortItem {
  ExpressionPointer expression;
  bool is_descending = false;
  bool is_nulls_first = false;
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
};

struct Literal {
  // kNumber is any number that does not fit in int4. A boolean's text is "true" or "false".
  enum class Kind : uint8_t { kNull, kBoolean, kInteger, kNumber, kString };
  Kind kind = Kind::kNull;
  std::string text;
};

// `a`, `t.a`, `s.t.a`; with `is_star`, `*`, `t.*`, `s.t.*`.
struct ColumnReference {
  NameList names;
  bool is_star = false;
};

struct Parameter {
  uint32_t number = 0;  // 1 for $1.
};

// Also LIKE (`~~`), ILIKE (`~~*`) and SIMILAR TO (`~`).
struct Operator {
  std::string name;
  ExpressionPointer left;  // Null for a prefix operator.
  ExpressionPointer right;
};

struct Logical {
  enum class Kind : uint8_t { kAnd, kOr, kNot };
  Kind kind = Kind::kAnd;
  ExpressionList operands;
};

// `operand IS [NOT] NULL`, and so on.
struct IsTest {
  enum class Kind : uint8_t { kNull, kTrue, kFalse, kUnknown };
  Kind kind = Kind::kNull;
  bool is_negated = false;
  ExpressionPointer operand;
};

struct IsDistinct {
  bool is_negated = false;
  ExpressionPointer left;
  ExpressionPointer right;
};

struct Between {
  bool is_negated = false;
  bool is_symmetric = false;
  ExpressionPointer operand;
  ExpressionPointer lower;
  ExpressionPointer upper;
};

struct InList {
  bool is_negated = false;
  ExpressionPointer operand;
  ExpressionList elements;
};

// `operand operator_name ANY (array)`, or ALL.
struct ArrayComparison {
  std::string operator_name;
  bool is_all = false;
  ExpressionPointer operand;
  ExpressionPointer array;
};

struct Cast {
  ExpressionPointer operand;
  TypeName type;
};

struct Collate {
  ExpressionPointer operand;
  std::string collation;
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
};

// A function without parentheses, in lower case: current_timestamp, current_user.
struct ValueFunction {
  std::string name;
  std::optional<int32_t> precision;
};

struct Conditional {
  enum class Kind : uint8_t { kCoalesce, kNullIf, kGreatest, kLeast };
  Kind kind = Kind::kCoalesce;
  ExpressionList operands;
};

struct Case {
  struct Branch {
    ExpressionPointer condition;
    ExpressionPointer result;
  };
  ExpressionPointer operand;  // Null in the searched form.
  std::vector<Branch> branches;
  ExpressionPointer else_result;  // May be null.
};

struct ArrayConstructor {
  ExpressionList elements;
};

struct RowConstructor {
  ExpressionList fields;
};

// `operand[lower]`, or the slice `operand[lower:upper]`, in which either bound may be null.
struct Subscript {
  ExpressionPointer operand;
  bool is_slice = false;
  ExpressionPointer lower;
  ExpressionPointer upper;
};

// `(operand).field`.
struct FieldSelection {
  ExpressionPointer operand;
  std::string field;
};

struct Subquery {
  enum class Kind : uint8_t { kScalar, kExists, kAny, kAll, kArray };
  Kind kind = Kind::kScalar;
  ExpressionPointer operand;  // For kAny and kAll. IN is `= ANY`.
  std::string operator_name;
  QueryPointer query;
};

// GROUPING(keys).
struct GroupingMask {
  ExpressionList keys;
};

// The keyword DEFAULT in VALUES or SET.
struct DefaultValue {};

struct Expression {
  std::variant<Literal, ColumnReference, Parameter, Operator, Logical, IsTest, IsDistinct, Between,
               InList, ArrayComparison, Cast, Collate, FunctionCall, ValueFunction, Conditional,
               Case, ArrayConstructor, RowConstructor, Subscript, FieldSelection, Subquery,
               GroupingMask, DefaultValue>
      node;
  Position position = 0;

  // Returns null if the node is of another kind.
  template <typename Node>
  const Node* GetIf() const {
    return std::get_if<Node>(&node);
  }
};

}  // namespace snapshard::sql::ast
