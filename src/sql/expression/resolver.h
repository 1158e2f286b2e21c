#pragma once

#include <map>
#include <span>
#include <string_view>
#include <vector>

#include "sql/expression/expression.h"

namespace snapshard::sql {

// A call of any kind of function, with its arguments converted to the declared types.
struct ResolvedCall {
  BoundFunction function;
  std::vector<ExpressionPtr> arguments;
};

// Types a numeric literal as integer, bigint or numeric. A string literal is a kString constant of
// TypeId::kUnknown, and NULL is a null constant of that type.
Result<ExpressionPtr> MakeNumberLiteral(std::string_view text);
bool IsNullLiteral(const ExpressionPtr& expression);

// Returns the type to which UNION, VALUES, CASE and the like convert `types`: text if all are
// unknown. It keeps a modifier that all share. Fails with 42804, naming `construct`.
Result<Type> SelectCommonType(std::span<const Type> types, std::string_view construct);

std::vector<Type> GetTypes(std::span<const ExpressionPtr> expressions);

// Returns `expression`, or 54001 past Expression::kMaxDepth or Expression::kMaxNodeCount.
Result<ExpressionPtr> CheckDepth(ExpressionPtr expression);

// A boolean expression whose evaluation fails with `error`.
ExpressionPtr MakeFailingCondition(const Error& error);

// Builds expressions by PostgreSQL's rules for overloads and conversions, with its SQLSTATEs and
// messages. The caller adds Error::position.
class ExpressionResolver {
 public:
  // When a parameter of TypeId::kUnknown is converted, its inferred type is stored in
  // (*parameter_types)[index], if that element exists. A conflict gives 42P08.
  //
  // A literal whose value depends on the session, such as a timestamptz without an offset, is
  // converted with `settings`, which suits an expression that the catalog stores. Without them it
  // is converted at each execution, which suits a cached plan, unless it is a timestamptz that
  // depends only on the zone and `time_zone` is set.
  explicit ExpressionResolver(std::vector<Type>* parameter_types = nullptr,
                              const SessionSettings* settings = nullptr,
                              std::optional<TimeZone> time_zone = std::nullopt,
                              DateOrder date_order = DateOrder::kMonthFirst, bool is_strict = false)
      : parameter_types_(parameter_types),
        settings_(settings),
        time_zone_(time_zone),
        date_order_(date_order),
        is_strict_(is_strict) {}

  // Whether a literal has been converted with `time_zone`.
  bool UsesTimeZone() const { return uses_time_zone_; }

  struct LiteralConversion {
    Type target;
    // Null if the literal is invalid. It is text if the conversion must happen at execution.
    ExpressionPtr constant;
  };
  using LiteralConversions = std::map<ExpressionPtr, std::vector<LiteralConversion>>;
  // Records the later conversions of `literal`, one for each target type.
  void TrackLiteral(const ExpressionPtr& literal) { tracked_literals_.try_emplace(literal); }
  LiteralConversions TakeLiteralConversions() { return std::move(tracked_literals_); }

  // Converts to `target` and applies its modifier. Fails with 42846 if CanCoerce() is false.
  Result<ExpressionPtr> Coerce(ExpressionPtr operand, Type target, CoercionContext context);
  static bool CanCoerce(Type source, Type target, CoercionContext context);
  // For a condition. Fails with 42804: "argument of <construct> must be type boolean".
  Result<ExpressionPtr> CoerceToBoolean(ExpressionPtr operand, std::string_view construct);
  // Converts TypeId::kUnknown to text, as a select list does.
  Result<ExpressionPtr> CoerceUnknownToText(ExpressionPtr operand);
  // Converts `operands` in place, and returns their common type.
  Result<Type> CoerceToCommonType(std::span<ExpressionPtr> operands, std::string_view construct);

  // count(*) is "count" without arguments. Pass a scalar function's result to MakeCall().
  // GREATEST and LEAST are the functions "greatest" and "least".
  // Unless `function_id` is 0, only that overload is a candidate.
  Result<ResolvedCall> ResolveFunction(std::string_view name, std::vector<ExpressionPtr> arguments,
                                       uint32_t function_id = 0);
  // Requires: every overload of `name` is a scalar function.
  Result<ExpressionPtr> ResolveScalarCall(std::string_view name,
                                          std::vector<ExpressionPtr> arguments);
  // `left` is null for a prefix operator. LIKE is "~~". Two kRow operands are compared by field.
  Result<ExpressionPtr> ResolveOperator(std::string_view name, ExpressionPtr left,
                                        ExpressionPtr right);
  // `left name ANY (array)`, or ALL.
  Result<ExpressionPtr> ResolveQuantified(std::string_view name, bool is_all, ExpressionPtr left,
                                          ExpressionPtr array);
  // With `is_legacy`, all items share a common type, as they did in data formats 1 and 2,
  // provided that the result is equivalent.
  Result<ExpressionPtr> ResolveIn(ExpressionPtr left, std::vector<ExpressionPtr> list,
                                  bool is_negated, bool is_legacy = false);
  Result<ExpressionPtr> ResolveIsDistinct(ExpressionPtr left, ExpressionPtr right);
  // With `widens_dates`, a date or timestamp result takes the type of `right` if that is wider.
  Result<ExpressionPtr> ResolveNullIf(ExpressionPtr left, ExpressionPtr right,
                                      bool widens_dates = false);
  // `branches` alternates WHEN and THEN expressions. `operand` and `else_result` may be null.
  Result<ExpressionPtr> ResolveCase(ExpressionPtr operand, std::vector<ExpressionPtr> branches,
                                    ExpressionPtr else_result);
  Result<ExpressionPtr> ResolveCoalesce(std::vector<ExpressionPtr> operands);
  // ARRAY[...]. For ARRAY[...]::type[], pass that element type; otherwise it is inferred.
  Result<ExpressionPtr> ResolveArray(std::vector<ExpressionPtr> elements, Type element_type = {});
  // container[subscript], of an array or jsonb.
  Result<ExpressionPtr> ResolveSubscript(ExpressionPtr container, ExpressionPtr subscript);
  // array[lower:upper]. An omitted bound is null.
  Result<ExpressionPtr> ResolveSlice(ExpressionPtr array, ExpressionPtr lower, ExpressionPtr upper);

 private:
  Result<ExpressionPtr> CoerceUnknown(ExpressionPtr operand, Type target);
  Result<ExpressionPtr> CoerceLiteral(const Value& literal, Type target);
  // An implicit conversion that omits a relabeling.
  Result<ExpressionPtr> CoerceArgument(const ExpressionPtr& operand, Type target);
  Result<ResolvedCall> CoerceArguments(BoundFunction function,
                                       std::vector<ExpressionPtr> arguments);
  Result<ResolvedCall> ResolveTypeNameCall(Type target, ExpressionPtr operand);
  // ALTER TABLE changes the fields of a whole row under a view, so fields that cannot be paired
  // fail only the evaluation of rows that are equal before them. Returns null if there are none, or
  // if both operands are row constructors.
  ExpressionPtr CompareDissimilarRows(Comparison comparison, const Expression& left,
                                      const Expression& right);
  Result<ExpressionPtr> ResolveRowComparison(Comparison comparison, const Expression& left,
                                             const Expression& right);

  Result<ExpressionPtr> ResolveArrayAccess(std::string_view name,
                                           std::vector<ExpressionPtr> operands);

  std::vector<Type>* parameter_types_;
  const SessionSettings* settings_;
  std::optional<TimeZone> time_zone_;
  DateOrder date_order_;
  bool is_strict_;  // As in SessionSettings.
  bool uses_time_zone_ = false;
  LiteralConversions tracked_literals_;
};

}  // namespace snapshard::sql
