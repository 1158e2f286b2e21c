#include "sql/expression/resolver.h"

#include <algorithm>

#include "common/codec.h"
#include "sql/expression/overload_resolution.h"
#include "sql/functions/general_functions.h"
#include "sql/functions/registry.h"
#include "sql/types/container_text.h"
#include "sql/types/record_types.h"

namespace snapshard::sql {
namespace {

using enum ExpressionKind;
using enum CoercionContext;

// Lets a construct refer to an operand several times while it is evaluated once.
class SharedOperand {
 public:
  explicit SharedOperand(ExpressionPtr operand) : operand_(std::move(operand)) {}

  ExpressionPtr GetReference() const {
    return IsRepeatable() ? operand_ : MakeExpression({.kind = kLetValue, .type = operand_->type});
  }

  Result<ExpressionPtr> Enclose(ExpressionPtr body) const {
    if (IsRepeatable()) return CheckDepth(std::move(body));
    return CheckDepth(
        MakeExpression({.kind = kLet, .type = body->type, .arguments = {operand_, body}}));
  }

 private:
  // A row stays visible because it is compared by field.
  bool IsRepeatable() const {
    return operand_->arguments.empty() ? !operand_->Has(Expression::kVolatile)
                                       : operand_->kind == kRow;
  }

  ExpressionPtr operand_;
};

Status CheckRowSizes(const Expression& left, const Expression& right) {
  if (left.arguments.size() != right.arguments.size()) {
    return MakeError(sql_state::kSyntaxError, "unequal number of entries in row expressions");
  }
  if (left.arguments.empty()) {
    return MakeError(sql_state::kFeatureNotSupported, "cannot compare rows of zero length");
  }
  return {};
}

Status CheckComparable(Type type) {
  if (type.IsComparable()) return {};
  return MakeError(sql_state::kUndefinedFunction,
                   "could not identify a comparison function for type {}",
                   type.GetElementType().ToString());
}

// A date compares with a timestamp even if no timestamp can represent it. `converted` is an operand
// of a comparison, whose type was `written_type` before its implicit conversion.
ExpressionPtr ReplaceDateConversion(Type written_type, const ExpressionPtr& converted) {
  if (!written_type.Is(TypeId::kDate) || converted->type.Is(TypeId::kDate)) return converted;
  Expression cast = *converted;
  cast.function.definition =
      FindOverloads(cast.type.Is(TypeId::kTimestamp) ? kDateAsTimestampFunctionName
                                                     : kDateAsTimestampTzFunctionName)[0];
  return MakeExpression(std::move(cast));
}

// Returns the operands of the comparison that ResolveOperator() built.
Result<std::vector<ExpressionPtr>> GetComparedOperands(const Expression& comparison) {
  if (comparison.kind == kComparison) return comparison.arguments;
  return MakeError(sql_state::kFeatureNotSupported, "comparison of nested rows is not supported");
}

// The extension citext overloads these functions, so their versions for text must not be chosen.
Status RefuseCaselessSearch(std::string_view name, std::span<const ExpressionPtr> arguments) {
  constexpr std::string_view kNames[] = {"regexp_match",
                                         "regexp_matches",
                                         "regexp_replace",
                                         "regexp_split_to_array",
                                         "regexp_split_to_table",
                                         "replace",
                                         "split_part",
                                         "strpos",
                                         "translate"};
  if (arguments.size() < 2 || std::ranges::count(kNames, name) == 0) return {};
  const std::vector<Type> types = GetTypes(arguments.first(2));
  const auto count = std::ranges::count(types, TypeId::kCitext, &Type::id);
  if (count == 0 || count + std::ranges::count(types, TypeId::kUnknown, &Type::id) < 2) return {};
  return MakeError(sql_state::kFeatureNotSupported,
                   "function {} is not supported for citext; cast its arguments to text", name);
}

bool SharesInListType(const Expression& item, Type left_type) {
  using enum TypeId;
  const auto widen = [](Type type) -> Type {
    return type.Is(kInt2) || type.Is(kInt4) ? Type(kInt8)
           : type.Is(kVarchar)              ? Type(kText)
                                            : type.WithoutModifier();
  };
  if (!item.Has(Expression::kUsesColumns) || left_type.Is(kUnknown)) return true;
  // A single numeric constant is compared with a real as double precision.
  return !left_type.Is(kFloat4) && widen(item.type) == widen(left_type);
}

// Whether converting every item of `list` to the common type is known to change no comparison.
bool IsCommonInListTypeExact(Type left_type, std::span<const ExpressionPtr> list) {
  using enum TypeId;
  std::vector<Type> types = {left_type};
  for (const ExpressionPtr& item : list) types.push_back(item->type);
  const Result<Type> common = SelectCommonType(types, "IN");
  if (!common.IsOk()) return false;
  if (common->Is(kInt4) || common->Is(kInt8) || common->Is(kNumeric)) return true;
  if (left_type.Is(kFloat8) || left_type.Is(kText) || left_type.Is(kTimestamp))
    return common->Is(left_type.id);
  return std::ranges::all_of(list, [&](const ExpressionPtr& item) {
    const Type type = item->type;
    if (left_type.Is(kVarchar)) return type.Is(kUnknown) || type.Is(kVarchar) || type.Is(kText);
    if (left_type.Is(kCitext)) return type.Is(kUnknown) || type.Is(kCitext);
    if (left_type.Is(kBpchar)) return type.Is(kUnknown) || type.Is(kVarchar) || type.Is(kBpchar);
    if (!left_type.Is(kDate)) return false;
    if (type.Is(kDate) || type.Is(kTimestamp) || IsNullLiteral(item)) return true;
    // A date ignores the time of day in a literal, and a timestamp does not.
    return type.Is(kUnknown) && item->kind == kConstant &&
           item->value.AsString().size() == std::string_view("YYYY-MM-DD").size() &&
           item->value.AsString().find_first_not_of("0123456789-") == std::string_view::npos;
  });
}

}  // namespace

bool IsNullLiteral(const ExpressionPtr& expression) {
  return expression->kind == kConstant && expression->type.Is(TypeId::kUnknown) &&
         expression->value.IsNull();
}

std::vector<Type> GetTypes(std::span<const ExpressionPtr> expressions) {
  std::vector<Type> types;
  for (const ExpressionPtr& expression : expressions) types.push_back(expression->type);
  return types;
}

Result<ExpressionPtr> CheckDepth(ExpressionPtr expression) {
  if (expression->node_count > Expression::kMaxNodeCount) {
    return MakeError(sql_state::kStatementTooComplex,
                     "expression size exceeds the limit of {} nodes", Expression::kMaxNodeCount);
  }
  if (expression->depth <= Expression::kMaxDepth) return expression;
  return MakeError(sql_state::kStatementTooComplex, "expression depth exceeds the limit of {}",
                   Expression::kMaxDepth);
}

ExpressionPtr MakeFailingCondition(const Error& error) {
  return MakeCall(
      {FindOverloads(kUnwrapResultFunctionName)[0], {TypeId::kBool, TypeId::kBytea}, TypeId::kBool},
      {MakeBoolConstant(true), MakeConstant(Value::FromString(Encode(error)), TypeId::kBytea)});
}

Result<ResolvedCall> ExpressionResolver::CoerceArguments(BoundFunction function,
                                                         std::vector<ExpressionPtr> arguments) {
  for (size_t index = 0; index < arguments.size(); ++index) {
    Type& type = function.argument_types[index];
    ASSIGN_OR_RETURN(arguments[index], CoerceArgument(arguments[index], type));
    RETURN_IF_ERROR(CheckDepth(arguments[index]).GetStatus());
    if (type.Is(TypeId::kUnknown)) type = arguments[index]->type;
  }
  return ResolvedCall{std::move(function), std::move(arguments)};
}

Result<ResolvedCall> ExpressionResolver::ResolveTypeNameCall(Type target, ExpressionPtr operand) {
  ASSIGN_OR_RETURN(operand, Coerce(std::move(operand), target, kExplicit));
  return ResolvedCall{{FindOverloads(kIdentityFunctionName)[0], {target}, target}, {operand}};
}

Result<ResolvedCall> ExpressionResolver::ResolveFunction(std::string_view name,
                                                         std::vector<ExpressionPtr> arguments,
                                                         uint32_t function_id) {
  std::optional<Type> common_type;
  if (name == "greatest" || name == "least") {
    ASSIGN_OR_RETURN(common_type,
                     CoerceToCommonType(arguments, name == "least" ? "LEAST" : "GREATEST"));
    RETURN_IF_ERROR(CheckComparable(*common_type));
  }
  RETURN_IF_ERROR(RefuseCaselessSearch(name, arguments));
  Result<BoundFunction> function = SelectFunction(name, GetTypes(arguments), function_id);
  if (function.IsOk()) {
    if (common_type) function->result_type = *common_type;
    return CoerceArguments(*std::move(function), std::move(arguments));
  }
  if (const Result<Type> type = Type::FromName(name);
      type.IsOk() && arguments.size() == 1 && CanCoerce(arguments[0]->type, *type, kExplicit)) {
    return ResolveTypeNameCall(*type, arguments[0]);
  }
  return function.GetStatus();
}

Result<ExpressionPtr> ExpressionResolver::ResolveScalarCall(std::string_view name,
                                                            std::vector<ExpressionPtr> arguments) {
  ASSIGN_OR_RETURN(ResolvedCall call, ResolveFunction(name, std::move(arguments)));
  return MakeCall(std::move(call.function), std::move(call.arguments));
}

Result<ExpressionPtr> ExpressionResolver::ResolveOperator(std::string_view name, ExpressionPtr left,
                                                          ExpressionPtr right) {
  const std::optional<Comparison> comparison = FindComparison(name);
  if (comparison && left != nullptr && left->kind == kRow && right->kind == kRow) {
    return ResolveRowComparison(*comparison, *left, *right);
  }
  std::vector<ExpressionPtr> operands = {std::move(right)};
  if (left != nullptr) operands.insert(operands.begin(), std::move(left));
  const std::vector<Type> types = GetTypes(operands);
  ASSIGN_OR_RETURN(BoundFunction function, SelectOperator(name, types));
  if (const auto interval = std::ranges::find(types, TypeId::kInterval, &Type::id);
      !comparison && function.definition->converts_arguments_to_text && interval != types.end()) {
    // Only a cast follows IntervalStyle.
    ExpressionPtr& operand = operands[interval - types.begin()];
    ASSIGN_OR_RETURN(operand, Coerce(operand, TypeId::kText, kAssignment));
    return ResolveOperator(name, operands[0], operands[1]);
  }
  ASSIGN_OR_RETURN(ResolvedCall call, CoerceArguments(std::move(function), std::move(operands)));
  if (!comparison) return MakeCall(std::move(call.function), std::move(call.arguments));
  RETURN_IF_ERROR(CheckComparable(call.arguments[0]->type));
  return MakeComparison(*comparison, ReplaceDateConversion(types[0], call.arguments[0]),
                        ReplaceDateConversion(types[1], call.arguments[1]));
}

ExpressionPtr ExpressionResolver::CompareDissimilarRows(Comparison comparison,
                                                        const Expression& left,
                                                        const Expression& right) {
  if (left.value.IsNull() && right.value.IsNull()) return nullptr;
  Error error = MakeFieldCountError();
  std::vector<ExpressionPtr> left_fields;
  std::vector<ExpressionPtr> right_fields;
  for (size_t index = 0; index < std::min(left.arguments.size(), right.arguments.size()); ++index) {
    const auto equality = ResolveOperator("=", left.arguments[index], right.arguments[index]);
    if (equality.GetStatus().HasCode(sql_state::kUndefinedFunction)) {
      const Type left_type = left.arguments[index]->type.WithoutModifier();
      const Type right_type = right.arguments[index]->type.WithoutModifier();
      error = left_type == right_type ? equality.GetStatus().GetError()
                                      : MakeFieldTypeError(left_type, right_type, index);
      break;
    }
    if (!equality.IsOk() || (*equality)->kind != kComparison) return nullptr;
    left_fields.push_back((*equality)->arguments[0]);
    right_fields.push_back((*equality)->arguments[1]);
  }
  if (left_fields.size() == std::max(left.arguments.size(), right.arguments.size())) return nullptr;
  const ExpressionPtr left_prefix = MakeRow(std::move(left_fields));
  const ExpressionPtr right_prefix = MakeRow(std::move(right_fields));
  return MakeExpression(
      {.kind = kCase,
       .type = TypeId::kBool,
       .arguments = {MakeComparison(Comparison::kNotEqual, left_prefix, right_prefix),
                     MakeComparison(comparison, left_prefix, right_prefix),
                     MakeFailingCondition(error)}});
}

Result<ExpressionPtr> ExpressionResolver::ResolveRowComparison(Comparison comparison,
                                                               const Expression& left,
                                                               const Expression& right) {
  if (ExpressionPtr result = CompareDissimilarRows(comparison, left, right))
    return CheckDepth(std::move(result));
  RETURN_IF_ERROR(CheckRowSizes(left, right));
  std::vector<ExpressionPtr> fields;
  for (size_t index = 0; index < left.arguments.size(); ++index) {
    ASSIGN_OR_RETURN(fields.emplace_back(),
                     ResolveOperator(GetOperatorName(comparison), left.arguments[index],
                                     right.arguments[index]));
  }
  if (comparison == Comparison::kEqual || fields.size() == 1) return MakeAnd(std::move(fields));
  if (comparison == Comparison::kNotEqual) return MakeOr(std::move(fields));
  Expression node{.kind = kRowComparison, .comparison = comparison, .type = TypeId::kBool};
  for (const ExpressionPtr& field : fields) {
    ASSIGN_OR_RETURN(const std::vector<ExpressionPtr> operands, GetComparedOperands(*field));
    node.arguments.insert(node.arguments.end(), operands.begin(), operands.end());
  }
  return MakeExpression(std::move(node));
}

Result<ExpressionPtr> ExpressionResolver::ResolveQuantified(std::string_view name, bool is_all,
                                                            ExpressionPtr left,
                                                            ExpressionPtr array) {
  const bool is_unknown = array->type.Is(TypeId::kUnknown);
  if (!is_unknown && GetValueKind(array->type) != ValueKind::kArray) {
    return MakeError(sql_state::kWrongObjectType,
                     "op ANY/ALL (array) requires array on right side");
  }
  const Type operand_types[] = {left->type,
                                is_unknown ? Type() : GetContainerElementType(array->type)};
  ASSIGN_OR_RETURN(BoundFunction function, SelectOperator(name, operand_types));
  if (!function.result_type.Is(TypeId::kBool)) {
    return MakeError(sql_state::kWrongObjectType,
                     "op ANY/ALL (array) requires operator to yield boolean");
  }
  if (function.argument_types[1].is_array) return MakeMultidimensionalArrayError();
  ASSIGN_OR_RETURN(left, CoerceArgument(left, function.argument_types[0]));
  ASSIGN_OR_RETURN(array, CoerceArgument(array, Type::ArrayOf(function.argument_types[1])));
  const std::optional<Comparison> comparison = FindComparison(name);
  return CheckDepth(MakeExpression(
      {.kind = is_all ? kAll : kAny,
       .comparison = comparison.value_or(Comparison::kEqual),
       .type = TypeId::kBool,
       .arguments = {ReplaceDateConversion(operand_types[0], left), std::move(array)},
       .function = comparison ? BoundFunction() : function}));
}

Result<ExpressionPtr> ExpressionResolver::ResolveIn(ExpressionPtr left,
                                                    std::vector<ExpressionPtr> list,
                                                    bool is_negated, bool is_legacy) {
  const std::string_view name = is_negated ? "<>" : "=";
  if (list.size() == 1) return ResolveOperator(name, std::move(left), list[0]);
  // As in PostgreSQL, only the items that read no column are converted to a common type. The others
  // join the array if that changes no comparison.
  const bool converts_all_items = is_legacy && IsCommonInListTypeExact(left->type, list);
  std::vector<Type> types = {left->type};
  for (const ExpressionPtr& item : list) {
    if (converts_all_items || SharesInListType(*item, left->type)) types.push_back(item->type);
  }
  const Result<Type> common = SelectCommonType(types, "IN");
  if (types.size() > 2 && common.IsOk() && !common->is_array && !common->Is(TypeId::kRecord) &&
      std::ranges::all_of(types, [&](Type type) { return CanCoerce(type, *common, kImplicit); })) {
    if (types.size() > list.size()) {
      ASSIGN_OR_RETURN(ExpressionPtr array,
                       ResolveArray(std::move(list), common->WithoutModifier()));
      return ResolveQuantified(name, is_negated, std::move(left), std::move(array));
    }
    for (ExpressionPtr& item : list) {
      if (!SharesInListType(*item, left->type)) continue;
      ASSIGN_OR_RETURN(item, Coerce(item, common->WithoutModifier(), kImplicit));
    }
  }
  const SharedOperand operand(std::move(left));
  for (ExpressionPtr& item : list) {
    ASSIGN_OR_RETURN(item, ResolveOperator(name, operand.GetReference(), std::move(item)));
  }
  return operand.Enclose(is_negated ? MakeAnd(std::move(list)) : MakeOr(std::move(list)));
}

Result<ExpressionPtr> ExpressionResolver::ResolveIsDistinct(ExpressionPtr left,
                                                            ExpressionPtr right) {
  if (left->kind == kRow && right->kind == kRow) {
    if (ExpressionPtr result = CompareDissimilarRows(Comparison::kNotEqual, *left, *right))
      return CheckDepth(std::move(result));
    RETURN_IF_ERROR(CheckRowSizes(*left, *right));
    std::vector<ExpressionPtr> fields;
    for (size_t index = 0; index < left->arguments.size(); ++index) {
      ASSIGN_OR_RETURN(fields.emplace_back(),
                       ResolveIsDistinct(left->arguments[index], right->arguments[index]));
    }
    return MakeOr(std::move(fields));
  }
  std::vector<ExpressionPtr> operands = {std::move(left), std::move(right)};
  // A comparison with the literal NULL needs no equality operator.
  if (std::ranges::none_of(operands, IsNullLiteral)) {
    ASSIGN_OR_RETURN(const ExpressionPtr equality, ResolveOperator("=", operands[0], operands[1]));
    operands = equality->arguments;
  }
  return MakeExpression({.kind = kIsDistinct, .type = TypeId::kBool, .arguments = operands});
}

Result<ExpressionPtr> ExpressionResolver::ResolveNullIf(ExpressionPtr left, ExpressionPtr right,
                                                        bool widens_dates) {
  // The result has the type in which PostgreSQL compares the left operand. It has an operator for
  // each pair of date and timestamp types.
  const Type operand_types[] = {left->type, right->type};
  ASSIGN_OR_RETURN(const BoundFunction equality, SelectOperator("=", operand_types));
  if (widens_dates || !(left->type.Is(TypeId::kDate) || left->type.Is(TypeId::kTimestamp))) {
    ASSIGN_OR_RETURN(left, Coerce(std::move(left), equality.argument_types[0], kImplicit));
  }
  const Type type = left->type;
  const SharedOperand operand(std::move(left));
  ASSIGN_OR_RETURN(ExpressionPtr condition,
                   ResolveOperator("=", operand.GetReference(), std::move(right)));
  return operand.Enclose(MakeExpression(
      {.kind = kCase,
       .type = type,
       .arguments = {std::move(condition), MakeConstant({}, type), operand.GetReference()}}));
}

Result<ExpressionPtr> ExpressionResolver::ResolveCase(ExpressionPtr operand,
                                                      std::vector<ExpressionPtr> branches,
                                                      ExpressionPtr else_result) {
  std::optional<SharedOperand> shared_operand;
  if (operand != nullptr) {
    ASSIGN_OR_RETURN(operand, CoerceUnknownToText(std::move(operand)));
    shared_operand.emplace(operand);
  }
  // The ELSE result comes first because it has the most weight in the choice of a type.
  std::vector<ExpressionPtr> results = {else_result ? std::move(else_result)
                                                    : MakeConstant({}, {})};
  for (size_t index = 0; index < branches.size(); index += 2) {
    ExpressionPtr& condition = branches[index];
    if (shared_operand) {
      ASSIGN_OR_RETURN(condition, ResolveOperator("=", shared_operand->GetReference(), condition));
    }
    ASSIGN_OR_RETURN(condition, CoerceToBoolean(condition, "CASE/WHEN"));
    results.push_back(branches[index + 1]);
  }
  ASSIGN_OR_RETURN(const Type type, CoerceToCommonType(results, "CASE"));
  for (size_t index = 1; index < results.size(); ++index) branches[2 * index - 1] = results[index];
  branches.push_back(results[0]);
  ExpressionPtr node =
      MakeExpression({.kind = kCase, .type = type, .arguments = std::move(branches)});
  return shared_operand ? shared_operand->Enclose(std::move(node)) : CheckDepth(std::move(node));
}

Result<ExpressionPtr> ExpressionResolver::ResolveCoalesce(std::vector<ExpressionPtr> operands) {
  ASSIGN_OR_RETURN(const Type type, CoerceToCommonType(operands, "COALESCE"));
  return CheckDepth(
      MakeExpression({.kind = kCoalesce, .type = type, .arguments = std::move(operands)}));
}

Result<ExpressionPtr> ExpressionResolver::ResolveArray(std::vector<ExpressionPtr> elements,
                                                       Type element_type) {
  if (std::ranges::any_of(elements, [](const auto& element) { return element->type.is_array; })) {
    return MakeMultidimensionalArrayError();
  }
  if (!element_type.Is(TypeId::kUnknown)) {
    for (ExpressionPtr& element : elements) {
      ASSIGN_OR_RETURN(element, Coerce(std::move(element), element_type, kExplicit));
    }
  } else if (elements.empty()) {
    return MakeError(sql_state::kIndeterminateDatatype, "cannot determine type of empty array");
  } else {
    ASSIGN_OR_RETURN(element_type, CoerceToCommonType(elements, "ARRAY"));
  }
  if (element_type.GetDefinition().array_oid == 0) {
    return MakeError(sql_state::kUndefinedObject, "could not find array type for data type {}",
                     element_type.ToString());
  }
  return CheckDepth(MakeExpression(
      {.kind = kArray, .type = Type::ArrayOf(element_type), .arguments = std::move(elements)}));
}

Result<ExpressionPtr> ExpressionResolver::ResolveSubscript(ExpressionPtr container,
                                                           ExpressionPtr subscript) {
  if (container->type.Is(TypeId::kJsonb)) {
    if (!CanCoerce(subscript->type, TypeId::kInt4, kImplicit) &&
        !CanCoerce(subscript->type, TypeId::kText, kImplicit)) {
      return MakeError(sql_state::kDatatypeMismatch, "subscript type {} is not supported",
                       subscript->type.WithoutModifier().ToString());
    }
    ASSIGN_OR_RETURN(subscript, Coerce(std::move(subscript), TypeId::kText, kAssignment));
    return ResolveScalarCall("jsonb_extract_path", {container, subscript});
  }
  if (container->type.Is(TypeId::kName)) {
    ASSIGN_OR_RETURN(subscript, Coerce(std::move(subscript), TypeId::kInt4, kAssignment));
    return ResolveScalarCall(kNameSubscriptFunctionName, {container, subscript});
  }
  return ResolveArrayAccess(kSubscriptFunctionName, {std::move(container), subscript});
}

Result<ExpressionPtr> ExpressionResolver::ResolveSlice(ExpressionPtr array, ExpressionPtr lower,
                                                       ExpressionPtr upper) {
  if (lower == nullptr) lower = MakeConstant(Value::FromInteger(INT32_MIN), TypeId::kInt4);
  if (upper == nullptr) upper = MakeConstant(Value::FromInteger(INT32_MAX), TypeId::kInt4);
  return ResolveArrayAccess(kSliceFunctionName, {std::move(array), lower, upper});
}

Result<ExpressionPtr> ExpressionResolver::ResolveArrayAccess(std::string_view name,
                                                             std::vector<ExpressionPtr> operands) {
  const Type array_type = operands[0]->type;
  if (GetValueKind(array_type) != ValueKind::kArray) {
    return MakeError(sql_state::kDatatypeMismatch,
                     "cannot subscript type {} because it does not support subscripting",
                     array_type.ToString());
  }
  for (ExpressionPtr& subscript : std::span(operands).subspan(1)) {
    if (!CanCoerce(subscript->type, TypeId::kInt4, kAssignment)) {
      return MakeError(sql_state::kDatatypeMismatch, "array subscript must have type integer");
    }
    ASSIGN_OR_RETURN(subscript, Coerce(std::move(subscript), TypeId::kInt4, kAssignment));
  }
  ASSIGN_OR_RETURN(ResolvedCall call, ResolveFunction(name, std::move(operands)));
  call.function.result_type.modifier = array_type.modifier;
  return MakeCall(std::move(call.function), std::move(call.arguments));
}

}  // namespace snapshard::sql
