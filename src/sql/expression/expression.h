#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "sql/functions/function.h"

namespace snapshard::sql {

struct Expression;
using ExpressionPtr = std::shared_ptr<const Expression>;

// The comments list Expression::arguments.
enum class ExpressionKind : uint8_t {
  kConstant,
  kColumn,     // row[index]
  kParameter,  // context.parameters[index]; $1 has index 0.
  kCall,       // A scalar function or operator.
  kCast,       // [operand]. Applies `function` if there is one, then type.modifier.
  // [left, right]. Compares with CompareValues(): the operands need no conversion, so either can be
  // encoded as a key of the other, or hashed to its bucket.
  kComparison,
  // [left, right]...: `(left, ...) comparison (right, ...)` for an ordering comparison. The first
  // pair that is not equal decides. Each pair is as for kComparison.
  kRowComparison,
  kIsDistinct,  // [left, right], with operands as for kComparison.
  kAnd,         // Two or more.
  kOr,          // Two or more.
  kNot,         // [operand]
  kIsNull,      // [operand]. On a record: every field is NULL.
  kIsNotNull,   // [operand]. On a record: no field is NULL.
  kCase,        // [condition, result]..., else_result
  kCoalesce,    // One or more.
  // [left, array]: `left op ANY (array)` and `left op ALL (array)`, and so IN and NOT IN lists. The
  // operator is `function` if there is one; else `comparison`, with operands as for kComparison.
  kAny,
  kAll,
  kArray,     // The elements.
  kRow,       // The fields. `value` has the rest, for DescribeRow().
  kLet,       // [value, body]: evaluates `value` once, for the kLetValue nodes of `body`.
  kLetValue,  // The value of the innermost kLet whose body contains this node.
};

enum class Comparison : uint8_t {
  kEqual,
  kNotEqual,
  kLess,
  kLessOrEqual,
  kGreater,
  kGreaterOrEqual,
};

// Returns c such that `a comparison b` is `b c a`.
Comparison CommuteComparison(Comparison comparison);
std::string_view GetOperatorName(Comparison comparison);
std::optional<Comparison> FindComparison(std::string_view operator_name);

// A node of a typed scalar expression. Immutable, so trees share subtrees and threads share trees.
// Aggregates, window functions, set-returning functions and subqueries are not expressions: the
// plan computes them, and an expression reads their results as columns or parameters.
//
// Create nodes with the functions below, which compute the derived members, or with
// ExpressionResolver, which also checks types.
struct Expression {
  // Each property holds for a node if it holds for any node of its subtree.
  enum Property : uint8_t {
    kUsesColumns = 1,
    kUsesParameters = 2,
    kUsesSettings = 4,  // It is not immutable.
    kVolatile = 8,
    kCoordinatorOnly = 16,
    kAsync = 32,  // It requires EvaluateAsync(). Implies kCoordinatorOnly.
    kUsesLetValue = 64,
  };

  // ExpressionResolver refuses a deeper or larger tree with 54001.
  static constexpr uint32_t kMaxDepth = 1000;
  static constexpr uint32_t kMaxNodeCount = 1 << 22;

  ExpressionKind kind = ExpressionKind::kConstant;
  Comparison comparison = Comparison::kEqual;
  // For a written kCast that applies a modifier, or that is the root of a column's default. Other
  // written casts equal the implicit ones.
  bool is_explicit = false;
  // For a kColumn that is the result of a subquery with a volatile call. Never encoded.
  bool is_volatile_column = false;
  uint8_t properties = 0;
  uint32_t index = 0;
  Type type;
  // For kAny and kAll over a long constant array, MakeExpression() stores its sorted elements here.
  Value value;
  std::vector<ExpressionPtr> arguments;
  BoundFunction function;
  uint32_t depth = 1;
  // Counts a shared subtree at each use, as a traversal does. Saturates above kMaxNodeCount.
  uint32_t node_count = 1;

  // Whether any of the properties in `mask` holds.
  bool Has(unsigned mask) const { return (properties & mask) != 0; }

  // Structural equality.
  bool operator==(const Expression& other) const;
  void EncodeTo(Encoder& encoder) const;
  void DecodeFrom(Decoder& decoder);
};

// Computes the derived members of `node`.
ExpressionPtr MakeExpression(Expression node);

// These do not check or convert types.
ExpressionPtr MakeConstant(Value value, Type type);
ExpressionPtr MakeBoolConstant(bool value);
ExpressionPtr MakeColumn(uint32_t index, Type type);
ExpressionPtr MakeParameter(uint32_t index, Type type);
ExpressionPtr MakeCall(BoundFunction function, std::vector<ExpressionPtr> arguments);
ExpressionPtr MakeComparison(Comparison comparison, ExpressionPtr left, ExpressionPtr right);
ExpressionPtr MakeNot(ExpressionPtr operand);
ExpressionPtr MakeIsNull(ExpressionPtr operand);
ExpressionPtr MakeIsNotNull(ExpressionPtr operand);
// `operand IS TRUE` or `operand IS FALSE`.
ExpressionPtr MakeBooleanTest(ExpressionPtr operand, bool expected);
// These flatten nested nodes. One operand is returned itself, and none gives TRUE or FALSE.
ExpressionPtr MakeAnd(std::vector<ExpressionPtr> operands);
ExpressionPtr MakeOr(std::vector<ExpressionPtr> operands);
// `field_names` is empty or has one name per field.
ExpressionPtr MakeRow(std::vector<ExpressionPtr> fields,
                      std::span<const std::string> field_names = {});
// Returns `row`, a kRow, with Record::ascii_only_indexes. Requires cluster version 6.
ExpressionPtr CollateRow(const Expression& row, std::vector<size_t> ascii_only_indexes);
// Returns the result of a kRow without Record::fields.
Record DescribeRow(const Expression& row);

// The operands of an AND, or else the predicate itself. None for a null pointer or TRUE.
std::vector<ExpressionPtr> SplitConjuncts(const ExpressionPtr& predicate);

// Skips the casts that change neither the value nor its key, such as varchar to text and integer to
// bigint.
const ExpressionPtr& SkipRelabeling(const ExpressionPtr& expression);

// Whether `node` calls a function or a procedure of the catalog.
bool IsRoutineCall(const Expression& node);
// The same for a call whose second argument is the function's body, and is its result.
bool IsInlinedCall(const Expression& node);

// Calls `visit` on every node, parents first.
void VisitExpression(const Expression& root, absl::FunctionRef<void(const Expression&)> visit);

// Calls `replace` on each node, parents first. A non-null result replaces that subtree and is not
// visited. Unchanged subtrees are shared with `root`.
ExpressionPtr RewriteExpression(const ExpressionPtr& root,
                                absl::FunctionRef<ExpressionPtr(const ExpressionPtr&)> replace);

// Returns `node` itself if `arguments` are its own.
ExpressionPtr ReplaceArguments(const ExpressionPtr& node, std::vector<ExpressionPtr> arguments);

// Replaces the kLetValue nodes that refer to the kLet whose body is `body`.
ExpressionPtr SubstituteLetValue(const ExpressionPtr& body, const Value& value);

// SQL text in the style of EXPLAIN and pg_get_expr(): "((balance + 1) > 0)". A node for which
// `needs_collate` returns true gets COLLATE "C".
std::string FormatExpression(
    const Expression& expression, absl::FunctionRef<std::string(uint32_t index)> format_column,
    const SessionSettings& settings = {},
    absl::FunctionRef<bool(const Expression&)> needs_collate = [](const Expression&) {
      return false;
    });

}  // namespace snapshard::sql
