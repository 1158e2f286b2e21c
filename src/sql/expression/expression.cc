#include "sql/expression/expression.h"

#include <algorithm>

#include "common/planning_work.h"
#include "sql/functions/registry.h"
#include "sql/functions/user_type_functions.h"
#include "sql/types/comparison.h"

namespace snapshard::sql {
namespace {

using enum ExpressionKind;

constexpr std::string_view kOperatorNames[] = {"=", "<>", "<", "<=", ">", ">="};
// A shorter array is searched linearly.
constexpr size_t kMinSortedArraySize = 9;

unsigned GetOwnProperties(const Expression& node) {
  if (node.kind == kColumn)
    return Expression::kUsesColumns | (node.is_volatile_column ? Expression::kVolatile : 0);
  if (node.kind == kParameter) return Expression::kUsesParameters;
  if (node.kind == kLetValue) return Expression::kUsesLetValue;
  const FunctionDefinition* function = node.function.definition;
  if (function == nullptr) return 0;
  unsigned properties = 0;
  if (function->volatility != Volatility::kImmutable) properties |= Expression::kUsesSettings;
  if (function->volatility == Volatility::kVolatile) properties |= Expression::kVolatile;
  const auto has_stable_text = [](Type type) {
    const std::optional<Cast> cast = FindCast(type, TypeId::kText);
    return cast && cast->function != nullptr &&
           cast->function->volatility != Volatility::kImmutable;
  };
  if (function->converts_arguments_to_text &&
      std::ranges::any_of(node.function.argument_types, has_stable_text)) {
    properties |= Expression::kUsesSettings;
  }
  if (function->is_coordinator_only) properties |= Expression::kCoordinatorOnly;
  if (std::holds_alternative<AsyncFunction>(function->implementation)) {
    properties |= Expression::kAsync | Expression::kCoordinatorOnly;
  }
  return properties;
}

Value SortMembershipArray(const Expression& node) {
  const Comparison membership = node.kind == kAny ? Comparison::kEqual : Comparison::kNotEqual;
  const Expression& array = *node.arguments[1];
  if (node.function.definition != nullptr || node.comparison != membership ||
      array.type.id == TypeId::kRecord || array.kind != kConstant ||
      array.value.GetKind() != ValueKind::kArray ||
      array.value.AsArray().elements.size() < kMinSortedArraySize) {
    return {};
  }
  Row elements = array.value.AsArray().elements;
  std::ranges::sort(elements, ValueLess());
  return Value::FromArray(std::move(elements));
}

void ComputeDerivedMembers(Expression& node) {
  AddPlanningWork(kNodeCreationCost + node.arguments.size());
  unsigned properties = GetOwnProperties(node);
  node.depth = 1;
  node.node_count = 1;
  for (const ExpressionPtr& argument : node.arguments) {
    const bool is_let_body = node.kind == kLet && &argument == &node.arguments[1];
    properties |= argument->properties & ~(is_let_body ? Expression::kUsesLetValue : 0);
    node.depth = std::max(node.depth, argument->depth + 1);
    node.node_count =
        std::min(node.node_count + argument->node_count, Expression::kMaxNodeCount + 1);
  }
  node.properties = properties;
  if (node.kind == kAny || node.kind == kAll) node.value = SortMembershipArray(node);
}

bool HasValidArgumentCount(const Expression& node) {
  const size_t count = node.arguments.size();
  switch (node.kind) {
    case kConstant:
    case kColumn:
    case kParameter:
    case kLetValue:
      return count == 0;
    case kCast:
    case kNot:
    case kIsNull:
    case kIsNotNull:
      return count == 1;
    case kComparison:
    case kIsDistinct:
    case kAny:
    case kAll:
    case kLet:
      return count == 2;
    case kRowComparison:
      return count > 0 && count % 2 == 0;
    case kCase:
      return count % 2 == 1;
    case kAnd:
    case kOr:
    case kCoalesce:
      return count > 0;
    case kCall:
      return node.function.definition != nullptr;
    case kArray:
    case kRow:
      return true;
  }
  return false;
}

bool IsWellFormed(const Expression& node) {
  if (!HasValidArgumentCount(node) || node.comparison > Comparison::kGreaterOrEqual ||
      std::ranges::count(node.arguments, nullptr) > 0) {
    return false;
  }
  if (node.kind == kRow && node.value.GetKind() == ValueKind::kRecord)
    return node.value.AsRecord().fields.size() == node.arguments.size();
  if (node.kind == kRow && !node.value.IsNull()) {
    return node.value.GetKind() == ValueKind::kArray &&
           node.value.AsArray().elements.size() == node.arguments.size();
  }
  const FunctionDefinition* function = node.function.definition;
  return function == nullptr ||
         (!function->IsAggregate() && !function->IsWindow() && !function->IsSetReturning() &&
          node.function.argument_types.size() == node.arguments.size());
}

ExpressionPtr MakePredicate(ExpressionKind kind, std::vector<ExpressionPtr> arguments) {
  return MakeExpression({.kind = kind, .type = TypeId::kBool, .arguments = std::move(arguments)});
}

ExpressionPtr MakeConnective(ExpressionKind kind, std::vector<ExpressionPtr> operands) {
  if (operands.empty()) return MakeBoolConstant(kind == kAnd);
  if (operands.size() == 1) return operands[0];
  std::vector<ExpressionPtr> flattened;
  for (ExpressionPtr& operand : operands) {
    if (operand->kind == kind) {
      flattened.insert(flattened.end(), operand->arguments.begin(), operand->arguments.end());
    } else {
      flattened.push_back(std::move(operand));
    }
  }
  return MakePredicate(kind, std::move(flattened));
}

}  // namespace

Comparison CommuteComparison(Comparison comparison) {
  using enum Comparison;
  constexpr Comparison kCommuted[] = {kEqual,          kNotEqual, kGreater,
                                      kGreaterOrEqual, kLess,     kLessOrEqual};
  return kCommuted[static_cast<int>(comparison)];
}

std::string_view GetOperatorName(Comparison comparison) {
  return kOperatorNames[static_cast<int>(comparison)];
}

std::optional<Comparison> FindComparison(std::string_view operator_name) {
  const auto* found = std::ranges::find(kOperatorNames, operator_name);
  if (found == std::end(kOperatorNames)) return std::nullopt;
  return static_cast<Comparison>(found - kOperatorNames);
}

bool Expression::operator==(const Expression& other) const {
  AddPlanningWork(kNodeVisitCost);
  const auto are_equal = [](const ExpressionPtr& left, const ExpressionPtr& right) {
    return left == right || *left == *right;
  };
  return kind == other.kind && depth == other.depth && index == other.index &&
         comparison == other.comparison && is_explicit == other.is_explicit && type == other.type &&
         value == other.value && function == other.function &&
         std::ranges::equal(arguments, other.arguments, are_equal);
}

void Expression::EncodeTo(Encoder& encoder) const {
  AddPlanningWork(kNodeVisitCost);
  encoder.Write(std::tie(kind, comparison, is_explicit, index, type, arguments, function));
  if (kind == kConstant || kind == kRow) encoder.Write(value);
}

void Expression::DecodeFrom(Decoder& decoder) {
  auto fields = std::tie(kind, comparison, is_explicit, index, type, arguments, function);
  decoder.Read(fields);
  if (kind == kConstant || kind == kRow) decoder.Read(value);
  if (decoder.HasFailed() || !IsWellFormed(*this)) {
    *this = {};
    return decoder.Fail();
  }
  ComputeDerivedMembers(*this);
}

ExpressionPtr MakeExpression(Expression node) {
  ComputeDerivedMembers(node);
  return std::make_shared<const Expression>(std::move(node));
}

ExpressionPtr MakeConstant(Value value, Type type) {
  return MakeExpression({.kind = kConstant, .type = type, .value = std::move(value)});
}

ExpressionPtr MakeBoolConstant(bool value) {
  return MakeConstant(Value::FromBool(value), TypeId::kBool);
}

ExpressionPtr MakeColumn(uint32_t index, Type type) {
  return MakeExpression({.kind = kColumn, .index = index, .type = type});
}

ExpressionPtr MakeParameter(uint32_t index, Type type) {
  return MakeExpression({.kind = kParameter, .index = index, .type = type});
}

ExpressionPtr MakeCall(BoundFunction function, std::vector<ExpressionPtr> arguments) {
  if (function.definition->name == kIdentityFunctionName) return arguments[0];
  return MakeExpression({.kind = kCall,
                         .type = function.result_type,
                         .arguments = std::move(arguments),
                         .function = std::move(function)});
}

ExpressionPtr MakeComparison(Comparison comparison, ExpressionPtr left, ExpressionPtr right) {
  return MakeExpression({.kind = kComparison,
                         .comparison = comparison,
                         .type = TypeId::kBool,
                         .arguments = {std::move(left), std::move(right)}});
}

ExpressionPtr MakeNot(ExpressionPtr operand) { return MakePredicate(kNot, {std::move(operand)}); }

ExpressionPtr MakeIsNull(ExpressionPtr operand) {
  return MakePredicate(kIsNull, {std::move(operand)});
}

ExpressionPtr MakeIsNotNull(ExpressionPtr operand) {
  return MakePredicate(kIsNotNull, {std::move(operand)});
}

ExpressionPtr MakeBooleanTest(ExpressionPtr operand, bool expected) {
  return MakeNot(MakePredicate(kIsDistinct, {std::move(operand), MakeBoolConstant(expected)}));
}

ExpressionPtr MakeAnd(std::vector<ExpressionPtr> operands) {
  return MakeConnective(kAnd, std::move(operands));
}

ExpressionPtr MakeOr(std::vector<ExpressionPtr> operands) {
  return MakeConnective(kOr, std::move(operands));
}

ExpressionPtr MakeRow(std::vector<ExpressionPtr> fields, std::span<const std::string> field_names) {
  Row names;
  for (const std::string& name : field_names) names.push_back(Value::FromString(name));
  return MakeExpression({.kind = kRow,
                         .type = TypeId::kRecord,
                         .value = names.empty() ? Value() : Value::FromArray(std::move(names)),
                         .arguments = std::move(fields)});
}

ExpressionPtr CollateRow(const Expression& row, std::vector<size_t> ascii_only_indexes) {
  Record description = DescribeRow(row);
  description.fields.resize(row.arguments.size());
  description.ascii_only_indexes = std::move(ascii_only_indexes);
  Expression node = row;
  node.value = Value::FromRecord(std::move(description));
  return MakeExpression(std::move(node));
}

// `value` is NULL, an array of the names, or a record of NULLs with the names and the collations.
Record DescribeRow(const Expression& row) {
  Record record;
  for (const ExpressionPtr& field : row.arguments) record.types.push_back(field->type);
  if (row.value.GetKind() == ValueKind::kRecord) {
    record.names = row.value.AsRecord().names;
    record.ascii_only_indexes = row.value.AsRecord().ascii_only_indexes;
  } else if (!row.value.IsNull()) {
    for (const Value& name : row.value.AsArray().elements)
      record.names.emplace_back(name.AsString());
  }
  return record;
}

std::vector<ExpressionPtr> SplitConjuncts(const ExpressionPtr& predicate) {
  if (predicate == nullptr || (predicate->kind == kConstant && predicate->value.IsTrue()))
    return {};
  return predicate->kind == kAnd ? predicate->arguments : std::vector{predicate};
}

const ExpressionPtr& SkipRelabeling(const ExpressionPtr& expression) {
  const bool is_relabeling = expression->kind == kCast &&
                             expression->function.definition == nullptr &&
                             expression->type.modifier == Type::kNoModifier;
  return is_relabeling ? SkipRelabeling(expression->arguments[0]) : expression;
}

bool IsInlinedCall(const Expression& node) {
  return node.kind == ExpressionKind::kCall &&
         node.function.definition->name == kInlinedRoutineFunctionName;
}

bool IsRoutineCall(const Expression& node) {
  if (node.kind != kCall) return false;
  const std::string& name = node.function.definition->name;
  return name == kVolatileRoutineFunctionName || name == kStableRoutineFunctionName;
}

void VisitExpression(const Expression& root, absl::FunctionRef<void(const Expression&)> visit) {
  AddPlanningWork(kNodeVisitCost);
  visit(root);
  for (const ExpressionPtr& argument : root.arguments) VisitExpression(*argument, visit);
}

ExpressionPtr RewriteExpression(const ExpressionPtr& root,
                                absl::FunctionRef<ExpressionPtr(const ExpressionPtr&)> replace) {
  AddPlanningWork(kNodeVisitCost);
  if (ExpressionPtr replacement = replace(root)) return replacement;
  std::vector<ExpressionPtr> arguments = root->arguments;
  for (ExpressionPtr& argument : arguments) argument = RewriteExpression(argument, replace);
  return ReplaceArguments(root, std::move(arguments));
}

ExpressionPtr ReplaceArguments(const ExpressionPtr& node, std::vector<ExpressionPtr> arguments) {
  if (arguments == node->arguments) return node;
  Expression copy = *node;
  copy.arguments = std::move(arguments);
  return MakeExpression(std::move(copy));
}

ExpressionPtr SubstituteLetValue(const ExpressionPtr& body, const Value& value) {
  return RewriteExpression(body, [&](const ExpressionPtr& node) -> ExpressionPtr {
    if (!node->Has(Expression::kUsesLetValue)) return node;
    if (node->kind == kLetValue) return MakeConstant(value, node->type);
    if (node->kind != kLet) return nullptr;
    return ReplaceArguments(node,
                            {SubstituteLetValue(node->arguments[0], value), node->arguments[1]});
  });
}

}  // namespace snapshard::sql
