#include "sql/ddl/ddl_editor.h"
#include "sql/ddl/restorable_definition.h"

namespace snapshard::sql {

Status DdlEditor::Apply(const ast::PolicyCommand& statement) {
  using enum ast::PolicyCommand::Kind;
  ASSIGN_OR_RETURN(const Relation relation,
                   OpenRelation(statement.table, ast::ObjectKind::kTable, statement.has_if_exists));
  if (!relation.Exists()) return {};
  TableDefinition table = *relation.table;
  auto policy = std::ranges::find(table.policies, statement.name, &PolicyDefinition::name);
  if (statement.kind == kCreate) {
    if (policy != table.policies.end())
      return MakeError(sql_state::kDuplicateObject, R"(policy "{}" for table "{}" already exists)",
                       statement.name, table.name);
    policy = table.policies.insert(
        policy, {AllocateId(), statement.name, statement.command, statement.is_permissive});
  } else if (policy == table.policies.end()) {
    return SkipOrFail(
        statement.has_if_exists,
        MakeError(sql_state::kUndefinedObject, R"(policy "{}" for table "{}" does not exist)",
                  statement.name, table.name));
  }
  if (statement.check && (policy->command == "select" || policy->command == "delete"))
    return MakeError(sql_state::kSyntaxError, "WITH CHECK cannot be applied to SELECT or DELETE");
  if (statement.condition && policy->command == "insert")
    return MakeError(sql_state::kSyntaxError, "only WITH CHECK expression allowed for INSERT");
  if (!statement.roles.empty()) policy->roles.clear();
  for (const std::string& name : statement.roles) {
    ASSIGN_OR_RETURN(policy->roles.emplace_back(), name == kPublicRole ? name : ResolveRole(name));
  }
  if (std::ranges::count(policy->roles, kPublicRole) > 0)
    policy->roles = {std::string(kPublicRole)};
  RETURN_IF_ERROR(BindPolicyExpression(table, statement.condition, policy->condition));
  RETURN_IF_ERROR(BindPolicyExpression(table, statement.check, policy->check));
  if (statement.kind == kDrop) table.policies.erase(policy);
  StoreTable(std::move(table));
  return {};
}

// Leaves `expression` unchanged if `node` is null.
Status DdlEditor::BindPolicyExpression(const TableDefinition& table,
                                       const ast::ExpressionPointer& node,
                                       ExpressionPtr& expression) const {
  if (node == nullptr) return {};
  ASSIGN_OR_RETURN(expression, BindStoredExpression(*node, StoredExpressionKind::kPolicy, table,
                                                    GetBindContext()));
  ASSIGN_OR_RETURN(expression, ExpressionResolver().CoerceToBoolean(expression, "POLICY"));
  return CheckExpressionIsRestorable(expression, StoredExpressionKind::kPolicy, table,
                                     GetBindContext());
}

void DdlEditor::RemovePoliciesIf(ObjectId table_id,
                                 absl::FunctionRef<bool(const ExpressionPtr&)> predicate) {
  TableDefinition table = CopyTable(table_id);
  const auto is_removed = [&](const PolicyDefinition& policy) {
    if (!predicate(policy.condition) && !predicate(policy.check)) return false;
    dependents_.push_back(fmt::format("policy {} on table {}", policy.name, table.name));
    return true;
  };
  if (std::erase_if(table.policies, is_removed) > 0) StoreTable(std::move(table));
}

}  // namespace snapshard::sql
