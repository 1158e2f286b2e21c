#include <algorithm>

#include "sql/binder/collation.h"
#include "sql/catalog/format.h"
#include "sql/catalog/routine_calls.h"
#include "sql/catalog/user_types.h"
#include "sql/ddl/ddl_editor.h"
#include "sql/planner/analysis.h"

namespace snapshard::sql {
namespace {

void ApplyIndexDomains(const Catalog& catalog, IndexDefinition& index) {
  index.query_keys.clear();
  index.query_predicate = nullptr;
  index.domain_checks.clear();
  const auto expand_casts = [&](ExpressionPtr& expression, const ExpressionPtr& predicate) {
    expression = RemoveDomainChecks(expression);
    ExpressionPtr expanded = ExpandDomainCasts(catalog, expression);
    if (expanded != expression) {
      index.domain_checks.push_back(
          predicate ? MakeConditional(predicate, expanded, MakeConstant(Value(), expanded->type))
                    : expanded);
    }
    return expanded;
  };
  if (index.predicate) index.query_predicate = expand_casts(index.predicate, nullptr);
  for (IndexKey& key : index.keys)
    index.query_keys.push_back(expand_casts(key.expression, index.predicate));
  if (!index.domain_checks.empty()) return;
  index.query_keys.clear();
  index.query_predicate = nullptr;
}

}  // namespace

Status DdlEditor::Apply(const ast::CreateDomain& statement) {
  ASSIGN_OR_RETURN(UserTypeDefinition domain, PrepareType(statement.name));
  domain.is_domain = true;
  domain.is_not_null = statement.value.is_not_null;
  ASSIGN_OR_RETURN(domain.type, ResolveTypeName(*catalog_, options_.access, statement.value.type));
  RETURN_IF_ERROR(CheckColumnType(domain.name, domain.type));
  if (options_.access.is_strict)
    RETURN_IF_ERROR(CheckCollatable(statement.value.collation, domain.type));
  if (IsCollatable(domain.type)) domain.collation = statement.value.collation;
  RETURN_IF_ERROR(SetDomainDefault(domain, statement.value.default_value.get()));
  for (const ast::Constraint& constraint : statement.constraints)
    RETURN_IF_ERROR(AddDomainCheck(domain, constraint));
  Store(domain.id, domain);
  return {};
}

Status DdlEditor::Apply(const ast::AlterDomain& statement) {
  using enum ast::AlterTableAction::Kind;
  ASSIGN_OR_RETURN(UserTypeDefinition domain, OpenType(statement.name, ast::ObjectKind::kDomain));
  const ast::AlterTableAction& action = statement.action;
  if (action.kind == kSetDefault) {
    RETURN_IF_ERROR(SetDomainDefault(domain, action.column.default_value.get()));
  } else if (action.kind == kAddConstraint) {
    RETURN_IF_ERROR(AddDomainCheck(domain, action.constraints[0]));
  } else if (action.kind != kDropConstraint) {
    domain.is_not_null = action.kind == kSetNotNull;
  } else if (std::erase_if(domain.checks,
                           [&](const auto& check) { return check.name == action.name; }) == 0) {
    return SkipOrFail(
        action.is_conditional,
        MakeError(sql_state::kUndefinedObject, R"(constraint "{}" of domain "{}" does not exist)",
                  action.name, domain.name));
  }
  StoreDomain(domain, (action.kind == kAddConstraint && !action.constraints[0].is_not_valid) ||
                          action.kind == kSetNotNull);
  return UpdateDomainUses(domain.id);
}

Status DdlEditor::UpdateDomainUses(ObjectId domain_id) {
  Status status;
  const auto update = [&](ExpressionPtr& expression) {
    if (!status.IsOk()) return;
    Result<ExpressionPtr> updated = UpdateDomainCasts(*catalog_, expression);
    status = updated.GetStatus();
    if (status.IsOk()) expression = *std::move(updated);
  };
  for (const auto* listed : catalog_->ListDependents<UserTypeDefinition>(domain_id)) {
    UserTypeDefinition domain = *listed;
    update(domain.default_value);
    for (CheckDefinition& check : domain.checks) update(check.condition);
    RETURN_IF_ERROR(CheckDepth(AddDomainChecks(domain, MakeColumn(0, domain.type))).GetStatus());
    StoreDomain(domain, /*validates_rows=*/false);
  }
  for (const auto* listed : catalog_->ListDependents<TableDefinition>(domain_id)) {
    TableDefinition table = CopyTable(listed->id);
    VisitStoredExpressions(table, update);
    StoreTable(std::move(table));
  }
  return status;
}

Status DdlEditor::SetDomainDefault(UserTypeDefinition& domain, const ast::Expression* value) const {
  domain.default_value = nullptr;
  if (value == nullptr) return {};
  ASSIGN_OR_RETURN(domain.default_value, BindDefault(domain.MakeValueTable(), 0, *value));
  if (ListNamedRelations(domain.default_value).empty() &&
      ListCalledRoutines(domain.default_value).empty())
    return {};
  return MakeError(sql_state::kFeatureNotSupported,
                   "a sequence, a relation or a user-defined function in the default of a domain "
                   "is not supported");
}

Status DdlEditor::AddDomainCheck(UserTypeDefinition& domain, const ast::Constraint& constraint) {
  if (constraint.kind != ast::Constraint::Kind::kCheck) {
    return MakeErrorAt(constraint.position, sql_state::kSyntaxError,
                       "key constraints are not possible for domains");
  }
  const TableDefinition table = domain.MakeValueTable();
  CheckDefinition check{.id = AllocateId()};
  if (constraint.is_not_valid) check.state = BuildState::kNotValid;
  ASSIGN_OR_RETURN(check.name, GetConstraintName(table, constraint, "", "check"));
  ASSIGN_OR_RETURN(check.condition,
                   BindRowExpression(table, *constraint.check, StoredExpressionKind::kCheck));
  if (UsesType(check.condition, domain.id)) {
    return MakeError(sql_state::kFeatureNotSupported,
                     "a cast to a domain in its own check is not supported");
  }
  domain.checks.push_back(std::move(check));
  std::ranges::sort(domain.checks, {}, &CheckDefinition::name);
  return CheckDepth(AddDomainChecks(domain, MakeColumn(0, domain.type))).GetStatus();
}

void DdlEditor::StoreDomain(const UserTypeDefinition& domain, bool validates_rows) {
  UserTypeDefinition validated = domain;
  std::erase_if(validated.checks,
                [](const auto& check) { return check.state == BuildState::kNotValid; });
  Store(domain.id, domain);
  const auto tables = catalog_->ListDependents<TableDefinition>(domain.id);
  for (const TableDefinition* table : tables) StoreTable(CopyTable(table->id));
  for (const TableDefinition* table : tables) {
    if (table->IsPartitioned()) continue;  // Its partitions are among `tables`.
    for (ColumnPosition position = 0; position < table->columns.size(); ++position) {
      if (validates_rows && table->columns[position].domain_id == domain.id)
        AddRowWork(PlanDomainValidation(CopyCatalog(), table->id, position, validated));
    }
  }
}

Status DdlEditor::ResolveColumnType(const ast::ColumnDefinition& node,
                                    ColumnDefinition& column) const {
  const ast::TypeName& name = node.type;
  ASSIGN_OR_RETURN(const UserTypeDefinition* type,
                   LookUpUserType(*catalog_, options_.access, name.name));
  if (type != nullptr && type->IsComposite())
    return MakeError(sql_state::kFeatureNotSupported,
                     R"(storing composite type "{}" is not supported)", type->name);
  ASSIGN_OR_RETURN(column.type, type != nullptr
                                    ? GetValueType(*type, name)
                                    : ResolveTypeName(*catalog_, options_.access, name));
  column.domain_id = type != nullptr && type->is_domain ? type->id : 0;
  if (std::exchange(column.has_domain_default, false)) column.default_value = nullptr;
  column.collation = node.collation.empty() && type != nullptr ? type->collation : node.collation;
  return CheckCollatable(node.collation, column.type);
}

void DdlEditor::ApplyDomains(TableDefinition& table) const {
  for (IndexDefinition& index : table.indexes) ApplyIndexDomains(*catalog_, index);
  table.domain_checks.clear();
  for (ColumnPosition position = 0; position < table.columns.size(); ++position) {
    ColumnDefinition& column = table.columns[position];
    if (column.domain_id == 0) continue;
    const auto& domain = *catalog_->Find<UserTypeDefinition>(column.domain_id);
    if (column.has_domain_default || column.default_value == nullptr) {
      column.default_value = domain.default_value;
      column.has_domain_default = domain.default_value != nullptr;
    }
    const ExpressionPtr value = MakeColumn(position, column.type);
    if (ExpressionPtr check = AddDomainChecks(domain, value); check != value)
      table.domain_checks.push_back(std::move(check));
  }
}

}  // namespace snapshard::sql
