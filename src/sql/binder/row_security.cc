#include "sql/binder/statement_binder.h"
#include "sql/functions/registry.h"
#include "sql/functions/user_type_functions.h"

namespace snapshard::sql {
namespace {

// Combines the policies of one table for one role. Its results reference column positions.
struct PolicyCombiner {
  ExpressionPtr Combine(Privilege command, bool is_new_row, bool reads_columns) const {
    std::vector<ExpressionPtr> alternatives;
    std::vector<ExpressionPtr> requirements;
    for (const PolicyDefinition& policy : table.policies) {
      const ExpressionPtr& condition = is_new_row && policy.check ? policy.check : policy.condition;
      if (condition != nullptr &&
          (policy.command == "all" ||
           policy.command == kPrivilegeNames[std::countr_zero<unsigned>(command)]) &&
          IsPolicyForRole(catalog, access, policy))
        (policy.is_permissive ? alternatives : requirements).push_back(condition);
    }
    requirements.push_back(MakeOr(std::move(alternatives)));
    if (reads_columns)
      requirements.push_back(
          Combine(kSelectPrivilege, /*is_new_row=*/false, /*reads_columns=*/false));
    return MakeAnd(std::move(requirements));
  }

  // The same, but it fails instead of yielding FALSE or NULL.
  ExpressionPtr Enforce(Privilege command, bool is_new_row, bool reads_columns) const {
    return MakeCall({FindOverloads(kEnforcePolicyFunctionName).front(),
                     {TypeId::kBool, TypeId::kText},
                     TypeId::kBool},
                    {Combine(command, is_new_row, reads_columns),
                     MakeConstant(Value::FromString(table.name), TypeId::kText)});
  }

  const Catalog& catalog;
  const AccessContext& access;
  const TableDefinition& table;
};

}  // namespace

bool StatementBinder::IsSubjectToRowSecurity(const TableDefinition& table) const {
  return sql::IsSubjectToRowSecurity(catalog_, *access_, table);
}

Status StatementBinder::CheckRowSecurityIsAllowed(const TableDefinition& table) {
  RecordRelationUse(table.id);
  if (access_->allows_row_security || !IsSubjectToRowSecurity(table)) return {};
  return MakeError(sql_state::kInsufficientPrivilege,
                   R"(query would be affected by row-level security policy for table "{}")",
                   table.name);
}

ExpressionPtr StatementBinder::BuildPolicyCondition(const TableReference& source, Privilege command,
                                                    bool reads_columns) const {
  if (!IsSubjectToRowSecurity(*source.table)) return nullptr;
  const PolicyCombiner policies{catalog_, *access_, *source.table};
  return SubstituteColumns(policies.Combine(command, /*is_new_row=*/false, reads_columns),
                           statement_.MakeReferences(source.columns));
}

Status StatementBinder::HideRows(Privilege command, bool reads_columns, PlanNode& plan) {
  if (!plan.children.empty()) return HideRows(command, reads_columns, plan.children[0]);
  const TableReference& source = std::get<TableScan>(plan.operation).source;
  RETURN_IF_ERROR(CheckRowSecurityIsAllowed(*source.table));
  ExpressionPtr condition = BuildPolicyCondition(source, command, reads_columns);
  if (condition == nullptr) return {};
  AddParent(plan, Filter{std::move(condition)});
  AddParent(plan, Limit{.is_security_barrier = true});
  return {};
}

Status StatementBinder::AddPolicyChecks(bool reads_columns, TableReference& target,
                                        OnConflict* conflict) {
  RETURN_IF_ERROR(CheckRowSecurityIsAllowed(*target.table));
  if (!IsSubjectToRowSecurity(*target.table)) return {};
  const auto table = std::make_shared<TableDefinition>(*target.table);
  const PolicyCombiner policies{catalog_, *access_, *table};
  table->insertion_check = policies.Enforce(kInsertPrivilege, /*is_new_row=*/true, reads_columns);
  table->update_check = policies.Enforce(kUpdatePrivilege, /*is_new_row=*/true, reads_columns);
  target.table = table;
  if (conflict == nullptr || conflict->assignments.empty()) return {};
  const ExpressionPtr is_visible =
      SubstituteColumns(policies.Enforce(kUpdatePrivilege, /*is_new_row=*/false, reads_columns),
                        statement_.MakeReferences(conflict->existing_columns));
  conflict->condition = MakeExpression(
      {.kind = ExpressionKind::kCase,
       .type = TypeId::kBool,
       .arguments = {is_visible, conflict->condition ? conflict->condition : MakeBoolConstant(true),
                     MakeBoolConstant(false)}});
  return {};
}

}  // namespace snapshard::sql
