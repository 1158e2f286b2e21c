#include "sql/binder/expression_resolution.h"

#include <algorithm>

#include "common/functional.h"
#include "common/planning_work.h"
#include "sql/binder/query_resolution.h"
#include "sql/catalog/catalog_functions.h"
#include "sql/functions/registry.h"
#include "sql/parser/ast_traversal.h"

namespace snapshard::sql {
namespace {

using enum ast::Logical::Kind;

ast::ExpressionPointer MakeOperator(const ast::Expression& left, const char* name,
                                    const ast::Expression& right) {
  return ast::MakeNode(ast::Operator{name, ast::CopyTree(left), ast::CopyTree(right)});
}

// These two copy the operand, so that each copy of a literal can get its own type.
ast::Logical ExpandInList(const ast::InList& node) {
  ast::Logical tests{node.is_negated ? kAnd : kOr};
  for (const ast::ExpressionPointer& element : node.elements)
    tests.operands.push_back(MakeOperator(*node.operand, node.is_negated ? "<>" : "=", *element));
  return tests;
}

ast::Logical ExpandBetween(const ast::Between& node) {
  const auto make_test = [&](const ast::Expression& first, const ast::Expression& last) {
    ast::Logical test{node.is_negated ? kOr : kAnd};
    test.operands.push_back(MakeOperator(*node.operand, node.is_negated ? "<" : ">=", first));
    test.operands.push_back(MakeOperator(*node.operand, node.is_negated ? ">" : "<=", last));
    return test;
  };
  if (!node.is_symmetric) return make_test(*node.lower, *node.upper);
  ast::Logical tests{node.is_negated ? kAnd : kOr};
  tests.operands.push_back(ast::MakeNode(make_test(*node.lower, *node.upper)));
  tests.operands.push_back(ast::MakeNode(make_test(*node.upper, *node.lower)));
  return tests;
}

// Returns the children of `node` in the order of the arguments of its bound expression.
std::vector<ast::Expression*> ListOperands(const ast::Expression& node) {
  std::vector<ast::Expression*> operands;
  const auto add = [&](const auto&... children) {
    ((children != nullptr ? operands.push_back(children.get()) : void()), ...);
  };
  std::visit(
      Overloaded{
          [&](const ast::Operator& parent) { add(parent.left, parent.right); },
          [&](const ast::IsDistinct& parent) { add(parent.left, parent.right); },
          [&](const ast::ArrayComparison& parent) { add(parent.operand, parent.array); },
          [&](const ast::FunctionCall& call) { std::ranges::for_each(call.arguments, add); },
          [&](const ast::Conditional& call) { std::ranges::for_each(call.operands, add); },
          [&](const ast::ArrayConstructor& array) { std::ranges::for_each(array.elements, add); },
          [&](const ast::Case& parent) {
            for (const auto& branch : parent.branches) add(branch.condition, branch.result);
            add(parent.else_result);
          },
          [](const auto&) {}},
      node.node);
  return operands;
}

}  // namespace

void ExpressionResolution::ResolveNode(ast::Expression& node) {
  const QueryRecord::BoundExpression* bound = record_.Find(node);
  ResolveOperation(node);
  if (bound == nullptr) return;
  if (bound->needs_cast) AddImplicitCast(node, bound->result->type);
  if (bound->needs_collate) node.node = ast::Collate{ast::MakeNode(std::move(node.node)), "C"};
}

void ExpressionResolution::ResolveOperation(ast::Expression& node) {
  AddWork(kNodeVisitCost);
  const QueryRecord::BoundExpression* bound = record_.Find(node);
  if (bound != nullptr && bound->column) {
    node.node = *bound->column;
    return;
  }
  if (auto* call = std::get_if<ast::FunctionCall>(&node.node); record_.routine_ids.contains(call)) {
    call->routine_id = record_.routine_ids.at(call);
    for (const ast::ExpressionPointer& argument : call->arguments) {
      if (const auto cast = record_.argument_casts.find(argument.get());
          cast != record_.argument_casts.end())
        AddImplicitCast(*argument, cast->second);
    }
    return;
  }
  // A set-returning call in FROM has a function, but is not an expression for the binder.
  if (auto* call = std::get_if<ast::FunctionCall>(&node.node); record_.functions.contains(call))
    call->function_id = record_.functions.at(call)->id;
  if (bound == nullptr) return;
  if (node.GetIf<ast::Literal>() != nullptr) return ResolveLiteral(node);
  if (node.GetIf<ast::FunctionCall>() != nullptr) return ResolveCall(node, *bound->result);

  if (auto* selection = std::get_if<ast::FieldSelection>(&node.node)) {
    const auto position =
        context_.catalog.FindRelation(bound->row_relation_id).FindColumn(selection->field);
    if (!position || selection->relation_id != 0) return;
    selection->relation_id = bound->row_relation_id;
    selection->column_position = *position;
  } else if (auto* collate = std::get_if<ast::Collate>(&node.node)) {
    // COLLATE has no effect on a literal that becomes another type than a string.
    const auto conversions = record_.GetConversions(node);
    if (conversions.size() != 1 ||
        conversions[0].target.GetElementType().GetCategory() == TypeCategory::kString)
      return;
    const ast::ExpressionPointer operand = std::move(collate->operand);
    node.node = std::move(operand->node);
  } else if (const auto* list = node.GetIf<ast::InList>();
             list && HasSeveralTypes(*list->operand)) {
    node.node = ExpandInList(*list);
  } else if (const auto* test = node.GetIf<ast::Between>();
             test && HasSeveralTypes(*test->operand)) {
    node.node = ExpandBetween(*test);
  } else {
    AddOperandCasts(node, *bound->result);
  }
}

void ExpressionResolution::ResolveLiteral(ast::Expression& node) {
  const auto conversions = record_.GetConversions(node);
  if (conversions.size() != 1 || conversions[0].constant == nullptr) return;
  const Type target = conversions[0].target;
  const Expression& constant = *conversions[0].constant;
  // No dependency protects a role, so each reader looks up its name.
  if (!target.IsObjectReference() || target.id == TypeId::kRegrole) {
    node.node = ast::Constant{constant.type.GetOid(), Encode(constant.value)};
    if (constant.type.WithoutModifier() != target) AddImplicitCast(node, target);
  } else if (target.id != TypeId::kRegproc && target.id != TypeId::kRegprocedure) {
    const std::optional<Value> objects = FindObjects(constant.value, target);
    if (objects) node.node = ast::Constant{target.GetOid(), Encode(*objects)};
    has_unresolved_literal_ |= !objects;
  }
}

std::optional<Value> ExpressionResolution::FindObjects(const Value& names, Type type) const {
  if (names.IsNull()) return names;
  if (type.is_array) {
    std::vector<Value> elements;
    for (const Value& name : names.AsArray().elements) {
      const std::optional<Value> object = FindObjects(name, type.GetElementType());
      if (!object) return std::nullopt;
      elements.push_back(*object);
    }
    return Value::FromArray(std::move(elements), names.AsArray().lower_bound);
  }
  const ExpressionPtr cast = *ExpressionResolver().Coerce(MakeConstant(names, TypeId::kText), type,
                                                          CoercionContext::kExplicit);
  std::optional<Value> object;
  for (const AccessContext& access : ListNameContexts()) {
    const Result<ExpressionPtr> found = FoldObjectName(context_.catalog, access, cast);
    if (!found.IsOk() || (object && object->AsInteger() != (*found)->value.AsInteger()))
      return std::nullopt;
    object = (*found)->value;
  }
  return object;
}

std::vector<AccessContext> ExpressionResolution::ListNameContexts() const {
  if (has_search_path_) return {context_.access};
  // A name is unique if all schemas, in both orders, give the same object.
  AccessContext forward{.search_path = {}, .is_administrator = true};
  for (const SchemaDefinition* schema : context_.catalog.List<SchemaDefinition>())
    forward.search_path.push_back(schema->name);
  AccessContext backward = forward;
  std::ranges::reverse(backward.search_path);
  return {forward, backward};
}

void ExpressionResolution::ResolveCall(ast::Expression& node, const Expression& result) const {
  auto& call = std::get<ast::FunctionCall>(node.node);
  const auto function = record_.functions.find(&call);
  if (function != record_.functions.end() && function->second->name != kIdentityFunctionName)
    return AddOperandCasts(node, result);
  // The name is that of a type.
  ast::ExpressionPointer operand = std::move(call.arguments[0]);
  node.node = ast::Cast{std::move(operand), {.oid = result.type.GetOid()}};
}

bool ExpressionResolution::HasSeveralTypes(const ast::Expression& operand) const {
  if (const auto* row = operand.GetIf<ast::RowConstructor>())
    return std::ranges::any_of(row->fields,
                               [&](const auto& field) { return HasSeveralTypes(*field); });
  return operand.GetIf<ast::Literal>() != nullptr && record_.GetConversions(operand).size() > 1;
}

void ExpressionResolution::AddOperandCasts(ast::Expression& node, const Expression& result) const {
  const std::vector<ast::Expression*> operands = ListOperands(node);
  for (size_t index = 0; index < std::min(operands.size(), result.arguments.size()); ++index) {
    const Expression& argument = *result.arguments[index];
    const ExpressionPtr operand = record_.FindResult(*operands[index]);
    // A written cast of ARRAY[...] converts the elements instead.
    if (argument.kind != ExpressionKind::kCast || argument.arguments[0] != operand ||
        operand->type.Is(TypeId::kUnknown) || operands[index]->GetIf<ast::ArrayConstructor>()) {
      continue;
    }
    // No written cast equals the conversion of a date that is compared with a timestamp.
    const auto written =
        ExpressionResolver().Coerce(operand, argument.type, CoercionContext::kExplicit);
    if (written.IsOk() && **written == argument) AddImplicitCast(*operands[index], argument.type);
  }
}

}  // namespace snapshard::sql
