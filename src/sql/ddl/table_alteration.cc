#include <algorithm>

#include "common/cluster_version.h"
#include "sql/binder/collation.h"
#include "sql/catalog/format.h"
#include "sql/catalog/portable_definitions.h"
#include "sql/catalog/triggers.h"
#include "sql/catalog/user_types.h"
#include "sql/ddl/ddl_editor.h"
#include "sql/ddl/parent_only.h"
#include "sql/ddl/restorable_definition.h"
#include "sql/expression/bounded_evaluation.h"
#include "sql/expression/evaluator.h"
#include "sql/functions/missing_names.h"

namespace snapshard::sql {
namespace {

using ActionKind = ast::AlterTableAction::Kind;

constexpr SqlState kInvalidColumnDefinition("42611");

// Whether every stored value of `source` is a valid value of `target` as it is.
bool IsWidening(Type source, Type target) {
  using enum TypeId;
  if (source == target) return true;
  if (source.is_array || target.is_array) return false;
  if (source.id == kInt2 || source.id == kInt4) return target.id == kInt4 || target.id == kInt8;
  const bool is_unbounded = target.modifier == Type::kNoModifier;
  if (source.id == kNumeric) return target.id == kNumeric && is_unbounded;
  const bool is_longer = source.modifier != Type::kNoModifier && target.modifier >= source.modifier;
  return (source.id == kText || source.id == kVarchar) &&
         (target.id == kText || target.id == kVarchar) && (is_unbounded || is_longer);
}

// Whether `expression`, which may be null, was bound when a column of `table` had another type
// or collation.
bool UsesRetypedColumn(const ExpressionPtr& expression, const TableDefinition& old_table,
                       const TableDefinition& table) {
  if (expression == nullptr) return false;
  bool is_found = false;
  VisitExpression(*expression, [&](const Expression& node) {
    is_found |= node.kind == ExpressionKind::kColumn &&
                (node.type != table.columns[node.index].type ||
                 old_table.columns[node.index].collation != table.columns[node.index].collation);
  });
  return is_found;
}

bool IsInComputedIndex(const TableDefinition& table, ColumnPosition position) {
  return std::ranges::any_of(table.indexes, [&](const IndexDefinition& index) {
    return UsesColumn(index.predicate, position) ||
           std::ranges::any_of(index.keys, [&](const IndexKey& key) {
             return !key.GetColumn() && UsesColumn(key.expression, position);
           });
  });
}

// PostgreSQL runs the actions of a statement by pass, and in the written order within each.
enum class Pass : uint8_t {
  kDrop,
  kSetType,
  kAddColumn,
  kSetNotNull,
  kAddKeyUsingIndex,
  kAddKey,
  kSetDefault,
  kAddOtherConstraint,
  kOther,
};

Pass GetPass(const ast::Constraint& constraint) {
  using enum ast::Constraint::Kind;
  if (constraint.kind != kPrimaryKey && constraint.kind != kUnique)
    return Pass::kAddOtherConstraint;
  return constraint.index_name.empty() ? Pass::kAddKey : Pass::kAddKeyUsingIndex;
}

Pass GetPass(const ast::AlterTableAction& action) {
  using enum ActionKind;
  switch (action.kind) {
    case kDropColumn:
    case kDropConstraint:
    case kDropIdentity:
    case kDropNotNull:
      return Pass::kDrop;
    case kSetType:
      return Pass::kSetType;
    case kAddColumn:
      return Pass::kAddColumn;
    case kSetNotNull:
      return Pass::kSetNotNull;
    case kSetDefault:
      return action.column.default_value == nullptr ? Pass::kDrop : Pass::kSetDefault;
    case kAddIdentity:
      return Pass::kSetDefault;
    case kAddConstraint:
      return GetPass(action.constraints[0]);
    case kAlterConstraint:
    case kValidateConstraint:
    case kDistributeByHash:
    case kDistributeByReplication:
    case kSetTriggerMode:
    case kAttachPartition:
    case kDetachPartition:
    case kEraseDroppedColumns:
    case kEnableRowSecurity:
    case kDisableRowSecurity:
    case kForceRowSecurity:
    case kExemptOwnerFromRowSecurity:
    case kSetReplicaIdentity:
    case kSetIdentity:
    case kSetOwner:
    case kSetReservable:
    case kResetReservable:
      return Pass::kOther;
  }
  Panic("invalid AlterTableAction::Kind");
}

struct AlterationStep {
  const ast::AlterTableAction* action = nullptr;
  const ast::Constraint* column_constraint = nullptr;  // If set, the step adds only this part.
};

// The steps that follow the type changes.
std::multimap<Pass, AlterationStep> ListLaterSteps(std::span<const ast::AlterTableAction> actions) {
  std::multimap<Pass, AlterationStep> steps;
  for (const ast::AlterTableAction& action : actions) {
    if (action.kind != ActionKind::kAddColumn) continue;
    for (const ast::Constraint& constraint : action.constraints)
      steps.insert({GetPass(constraint), {&action, &constraint}});
  }
  for (const ast::AlterTableAction& action : actions) {
    if (GetPass(action) > Pass::kSetType) steps.insert({GetPass(action), {&action}});
  }
  return steps;
}

Status CheckPlainColumn(const TableDefinition& table, const ColumnDefinition& column) {
  if (column.identity == IdentityKind::kNone && !column.is_generated) return {};
  return MakeError(sql_state::kSyntaxError, "column \"{}\" of relation \"{}\" is {} column",
                   column.name, table.name, column.is_generated ? "a generated" : "an identity");
}

}  // namespace

Status DdlEditor::Apply(const ast::AlterTable& statement) {
  if (statement.kind == ast::ObjectKind::kType) return AlterCompositeType(statement);
  const bool is_any_kind = statement.kind == ast::ObjectKind::kTable;
  ASSIGN_OR_RETURN(
      const Relation relation,
      OpenRelation(statement.name, is_any_kind ? std::nullopt : std::optional(statement.kind),
                   statement.has_if_exists));
  if (!relation.Exists()) return {};
  for (const ast::AlterTableAction& action : statement.actions) {
    // The grammar admits no other action beside these.
    if (action.kind == ActionKind::kAttachPartition || action.kind == ActionKind::kDetachPartition)
      return ApplyPartitionAction(statement, relation);
    if (relation.view != nullptr && action.kind == ActionKind::kSetDefault)
      return MakeError(sql_state::kFeatureNotSupported, "a default in a view is not supported");
    if (statement.name.has_only && relation.IsTable())
      RETURN_IF_ERROR(CheckParentOnlyAction(*relation.table, action, options_.access.is_strict));
    if (!relation.IsWritableTable() &&
        (action.kind != ActionKind::kSetOwner || relation.index != nullptr))
      return MakeError(sql_state::kWrongObjectType, "\"{}\" is not a table", relation.GetName());
  }
  const ObjectId table_id = relation.GetId();
  if (relation.IsTable()) RETURN_IF_ERROR(ApplyDropsAndTypeChanges(table_id, statement.actions));
  for (const auto& [pass, step] : ListLaterSteps(statement.actions)) {
    if (step.column_constraint == nullptr) {
      RETURN_IF_ERROR(ApplyAction(table_id, *step.action));
    } else if (const auto added = added_columns_.find(step.action); added != added_columns_.end()) {
      const ScopedValue uniform_column(uniform_column_, added->second);
      RETURN_IF_ERROR(AddConstraints(table_id, {step.column_constraint, 1}));
    }
  }
  return {};
}

Status DdlEditor::ApplyAction(ObjectId table_id, const ast::AlterTableAction& action) {
  if (action.kind == ActionKind::kSetOwner)
    return SetOwner(catalog_->FindRelation(table_id), action.name);
  TableDefinition table = CopyTable(table_id);
  if (action.kind == ActionKind::kAddColumn) return AddColumn(std::move(table), action);
  if (action.kind == ActionKind::kSetTriggerMode) return SetTriggerMode(std::move(table), action);
  if (action.kind == ActionKind::kAddConstraint)
    return AddConstraints(table_id, action.constraints);
  if (action.kind == ActionKind::kDropConstraint) return DropConstraint(table_id, action);
  if (action.kind == ActionKind::kAlterConstraint) {
    return AlterConstraint(std::move(table), action.constraints[0]);
  }
  if (action.kind == ActionKind::kValidateConstraint) {
    return ValidateConstraint(std::move(table), action.name);
  }
  if (action.kind == ActionKind::kSetReplicaIdentity)
    return SetReplicaIdentity(std::move(table), action);
  if (action.kind == ActionKind::kEraseDroppedColumns) {
    RewriteTable(std::move(table));
    return {};
  }
  if (action.kind >= ActionKind::kEnableRowSecurity &&
      action.kind <= ActionKind::kExemptOwnerFromRowSecurity) {
    (action.kind < ActionKind::kForceRowSecurity ? table.has_row_security
                                                 : table.forces_row_security) =
        action.kind == ActionKind::kEnableRowSecurity ||
        action.kind == ActionKind::kForceRowSecurity;
    StoreTable(std::move(table));
    return {};
  }
  if (const bool is_replicated = action.kind == ActionKind::kDistributeByReplication;
      is_replicated || action.kind == ActionKind::kDistributeByHash) {
    if (!action.name.empty()) RETURN_IF_ERROR(ResolveColumn(table, action.name).GetStatus());
    table.distribution_column.reset();
    RETURN_IF_ERROR(SetDistribution(table, ast::Distribution{is_replicated, {action.name}}));
    RewriteTable(std::move(table), {});
    return {};
  }
  const Result<ColumnPosition> position = ResolveColumn(table, action.name);
  if (!position.IsOk()) {
    return SkipOrFail(action.kind == ActionKind::kDropColumn && action.is_conditional,
                      position.GetStatus().GetError());
  }
  if (action.kind == ActionKind::kDropColumn)
    return DropColumn(table_id, *position, action.is_cascade);
  if (action.kind == ActionKind::kSetReservable || action.kind == ActionKind::kResetReservable)
    return SetReservable(std::move(table), *position, action.kind == ActionKind::kSetReservable);
  if (action.kind == ActionKind::kSetNotNull) return SetNotNull(std::move(table), *position);
  RETURN_IF_ERROR(AlterColumn(std::move(table), *position, action));
  // As in PostgreSQL 15, a partition does not inherit an identity.
  if (action.kind != ActionKind::kDropNotNull &&
      (action.kind != ActionKind::kSetDefault || has_only_))
    return {};
  for (const ObjectId id : ListPartitionIds(table_id))
    RETURN_IF_ERROR(AlterColumn(CopyTable(id), *position, action));
  return {};
}

// The actions that read no rows.
Status DdlEditor::AlterColumn(TableDefinition table, ColumnPosition position,
                              const ast::AlterTableAction& action) {
  ColumnDefinition& column = table.columns[position];
  const auto make_state_error = [&](std::string_view reason) {
    return MakeError(sql_state::kObjectNotInPrerequisiteState,
                     "column \"{}\" of relation \"{}\" {}", column.name, table.name, reason);
  };
  if (action.kind == ActionKind::kAddIdentity) {
    if (!column.is_not_null)
      return make_state_error("must be declared NOT NULL before identity can be added");
    if (column.default_value != nullptr) return make_state_error("already has a default value");
    RETURN_IF_ERROR(AddColumnSequence(table, position, &*action.column.identity));
    StoreTable(std::move(table));
    return {};
  }
  if (action.kind == ActionKind::kSetIdentity) {
    if (column.identity == IdentityKind::kNone)
      return make_state_error("is not an identity column");
    column.identity =
        action.column.identity->is_always ? IdentityKind::kAlways : IdentityKind::kByDefault;
    StoreTable(std::move(table));
    return {};
  }
  if (action.kind == ActionKind::kDropIdentity) {
    if (column.identity == IdentityKind::kNone) {
      return SkipOrFail(action.is_conditional, make_state_error("is not an identity column"));
    }
    column.identity = IdentityKind::kNone;
    const ObjectId sequence_id =
        ListNamedRelations(std::exchange(column.default_value, nullptr))[0];
    StoreTable(table);
    RemoveObject(sequence_id);
    return CheckDependents("the sequence of column " + column.name, false);
  }
  if (action.kind == ActionKind::kSetDefault) {
    RETURN_IF_ERROR(CheckPlainColumn(table, column));
    column.default_value = nullptr;
    column.has_domain_default = false;
    if (action.column.default_value != nullptr) {
      ASSIGN_OR_RETURN(column.default_value,
                       BindDefault(table, position, *action.column.default_value));
    }
  } else {
    if (column.identity != IdentityKind::kNone) return CheckPlainColumn(table, column);
    const IndexDefinition* key = table.FindPrimaryKey();
    if (key != nullptr && std::ranges::count(key->keys, position, &IndexKey::GetColumn) > 0) {
      return MakeError(sql_state::kInvalidTableDefinition, "column \"{}\" is in a primary key",
                       column.name);
    }
    column.is_not_null = false;
  }
  StoreTable(std::move(table));
  return {};
}

Status DdlEditor::AddColumn(TableDefinition table, const ast::AlterTableAction& action) {
  const ObjectId table_id = table.id;
  const std::string& name = action.column.name.name;
  if (table.parent_id != 0 && !table.FindColumn(name))
    return MakeError(sql_state::kWrongObjectType, R"(cannot add a column to partition "{}")",
                     table.name);
  if (table.FindColumn(name)) {
    return SkipOrFail(
        action.is_conditional,
        MakeError(sql_state::kDuplicateColumn, "column \"{}\" of relation \"{}\" already exists",
                  name, table.name));
  }
  RETURN_IF_ERROR(CheckNotSystemColumn(name));
  const auto position = static_cast<ColumnPosition>(table.columns.size());
  RETURN_IF_ERROR(DeclareColumn(table, action.column));
  // Until the existing rows have their value, they read as NULL.
  const bool is_not_null = std::exchange(table.columns.back().is_not_null, false);
  RETURN_IF_ERROR(DefineColumn(table, action.column));
  ApplyDomains(table);

  ColumnDefinition& column = table.columns.back();
  const ExpressionPtr value = column.default_value;
  if (value != nullptr &&
      (column.is_generated || value->Has(Expression::kVolatile | Expression::kAsync))) {
    StoreTable(table);
    column.is_not_null = is_not_null;
    RewriteTable(table, {{position, value}});
    added_columns_[&action] = std::nullopt;
  } else {
    if (value != nullptr) {
      ASSIGN_OR_RETURN(column.missing_value,
                       EvaluateWithBoundedCost(*value, {}, options_.evaluation));
    }
    column.is_not_null = is_not_null && !column.missing_value.IsNull();
    StoreTable(table);
    if (const auto* domain = catalog_->Find<UserTypeDefinition>(column.domain_id)) {
      const ExpressionPtr check =
          AddDomainChecks(*domain, MakeConstant(column.missing_value, column.type));
      if (!Evaluate(*check, {}, options_.evaluation).IsOk())
        AddRowWork(PlanDomainValidation(CopyCatalog(), table_id, position, *domain));
    }
    if (is_not_null) RETURN_IF_ERROR(SetNotNull(table, position));
    added_columns_[&action] = UniformColumn{position, column.missing_value};
  }
  return {};
}

Status DdlEditor::SetReservable(TableDefinition table, ColumnPosition position,
                                bool is_reservable) {
  if (std::exchange(table.columns[position].is_reservable, is_reservable) == is_reservable)
    return {};
  RETURN_IF_ERROR(CheckClusterVersionIsActive(6));
  if (table.parent_id != 0) {
    return MakeError(sql_state::kInvalidTableDefinition,
                     R"(column "{}" of partition "{}" inherits the option "reservable")",
                     table.columns[position].name, table.name);
  }
  StoreTable(std::move(table));
  return {};
}

Status DdlEditor::SetNotNull(TableDefinition table, ColumnPosition position) {
  ColumnDefinition& column = table.columns[position];
  if (column.is_not_null) return {};
  CheckDefinition check{.id = AllocateId(),
                        .name = ChooseName(table, column.name, "not_null"),
                        .condition = MakeIsNotNull(MakeColumn(position, column.type)),
                        .not_null_column = position};
  InitializeState(check);
  table.checks.push_back(check);
  StoreTable(table);
  if (IsOnline()) return {};
  AddValidation(table.id, check.id);
  table.checks.pop_back();
  column.is_not_null = true;
  StoreTable(std::move(table));
  return {};
}

// As in PostgreSQL, all conversions read the old row, and only the new row must satisfy the
// constraints.
Status DdlEditor::ApplyDropsAndTypeChanges(ObjectId table_id,
                                           std::span<const ast::AlterTableAction> actions) {
  auto old_table = catalog_->GetTable(table_id);
  std::map<ColumnPosition, const ast::AlterTableAction*> changes;
  std::map<ColumnPosition, ExpressionPtr> values;
  for (const ast::AlterTableAction& action : actions) {
    if (action.kind != ActionKind::kSetType) continue;
    ASSIGN_OR_RETURN(const ColumnPosition position, ResolveColumn(*old_table, action.name));
    if (!changes.emplace(position, &action).second) {
      return MakeError(sql_state::kFeatureNotSupported, "cannot alter type of column \"{}\" twice",
                       action.name);
    }
    ASSIGN_OR_RETURN(values[position], action.conversion == nullptr
                                           ? MakeColumn(position, old_table->columns[position].type)
                                           : BindRowExpression(*old_table, *action.conversion,
                                                               StoredExpressionKind::kConversion));
  }
  // A column that a conversion reads stays until after the rewrite.
  const auto drops_conversion_input = [&](const ast::AlterTableAction& action) {
    const auto position = old_table->FindColumn(action.name);
    return action.kind == ActionKind::kDropColumn && position && !values.contains(*position) &&
           std::ranges::any_of(
               values, [&](const auto& entry) { return UsesColumn(entry.second, *position); });
  };
  std::vector<const ast::AlterTableAction*> later_actions;
  for (const ast::AlterTableAction& action : actions) {
    if (drops_conversion_input(action)) {
      later_actions.push_back(&action);
    } else if (GetPass(action) == Pass::kDrop) {
      RETURN_IF_ERROR(ApplyAction(table_id, action));
    }
  }
  if (changes.empty()) return {};

  old_table = catalog_->GetTable(table_id);
  TableDefinition table = *old_table;
  bool needs_rewrite = false;
  const auto changes_values = [&](ColumnPosition position) {
    return changes[position]->conversion != nullptr ||
           !IsWidening(old_table->columns[position].type, table.columns[position].type);
  };
  for (auto& [position, value] : values) {
    RETURN_IF_ERROR(ResolveColumn(table, changes[position]->name).GetStatus());  // If dropped.
    RETURN_IF_ERROR(SetColumnType(table, position, *changes[position]));
    ASSIGN_OR_RETURN(value, ConvertToNewType(value, table.columns[position], "column"));
    needs_rewrite |= changes_values(position) || IsInComputedIndex(table, position);
  }
  RETURN_IF_ERROR(RebindExpressions(*old_table, table));
  std::vector<std::shared_ptr<const TableDefinition>> old_tables = {old_table};
  for (const ObjectId id : ListPartitionIds(table_id)) {
    const TableDefinition& old_partition = *old_tables.emplace_back(catalog_->GetTable(id));
    TableDefinition partition = old_partition;
    for (const auto& [position, action] : changes) {
      RETURN_IF_ERROR(SetColumnType(partition, position, *action));
      needs_rewrite |= IsInComputedIndex(partition, position);
    }
    RETURN_IF_ERROR(RebindExpressions(old_partition, partition));
    StoreTable(std::move(partition));
  }
  if (needs_rewrite) {
    RewriteTable(table, values);
  } else {
    StoreTable(table);
  }
  for (const auto& old_definition : old_tables) {
    if (!needs_rewrite) ValidateWidenedTable(*old_definition);
    for (const auto& [position, value] : values) {
      RETURN_IF_ERROR(RecheckForeignKeys(*old_definition, position, changes_values(position),
                                         /*includes_inherited=*/old_definition == old_table));
    }
  }
  for (const auto* action : later_actions) RETURN_IF_ERROR(ApplyAction(table_id, *action));
  return {};
}

Status DdlEditor::SetColumnType(TableDefinition& table, ColumnPosition position,
                                const ast::AlterTableAction& action) {
  if (std::ranges::any_of(table.triggers,
                          [&](const auto& trigger) { return UsesColumn(trigger, position); }))
    return MakeError(sql_state::kFeatureNotSupported,
                     "cannot alter type of a column used in a trigger definition");
  if (std::ranges::any_of(table.policies, [&](const auto& policy) {
        return UsesColumn(policy.condition, position) || UsesColumn(policy.check, position);
      }))
    return MakeError(sql_state::kFeatureNotSupported,
                     "cannot alter type of a column used in a policy definition");
  const bool is_generation_input = std::ranges::any_of(
      table.columns, [&](const auto& other) { return UsesColumn(other.default_value, position); });
  if (is_generation_input || !ListDependentViews(table.id, position).empty()) {
    return MakeError(sql_state::kFeatureNotSupported, "cannot alter type of a column used by a {}",
                     is_generation_input ? "generated column" : "view or rule");
  }
  ColumnDefinition& column = table.columns[position];
  if (column.is_generated && action.conversion != nullptr) {
    return MakeError(kInvalidColumnDefinition,
                     "cannot specify USING when altering type of generated column \"{}\"",
                     column.name);
  }
  RETURN_IF_ERROR(ResolveColumnType(action.column, column));
  RETURN_IF_ERROR(CheckColumnType(column.name, column.type));
  if (column.default_value != nullptr) {
    ASSIGN_OR_RETURN(column.default_value,
                     ConvertToNewType(column.GetWrittenDefault(), column, "default for column"));
  }
  if (column.identity == IdentityKind::kNone) return {};
  for (const ObjectId id : ListNamedRelations(column.default_value)) {
    SequenceDefinition sequence = *catalog_->Find<SequenceDefinition>(id);
    RETURN_IF_ERROR(ApplySequenceOptions(sequence, {.type = action.column.type}, false));
    Store(id, sequence);
  }
  return {};
}

// The values stay, but an operator can have another result for the new type.
void DdlEditor::ValidateWidenedTable(const TableDefinition& old_table) {
  const TableDefinition& table = *catalog_->Find<TableDefinition>(old_table.id);
  if (table.IsPartitioned()) return;  // Each partition has the domains and a copy of each check.
  for (ColumnPosition position = 0; position < table.columns.size(); ++position) {
    const auto* domain = catalog_->Find<UserTypeDefinition>(table.columns[position].domain_id);
    if (domain != nullptr && domain->id != old_table.columns[position].domain_id)
      AddRowWork(PlanDomainValidation(CopyCatalog(), table.id, position, *domain));
  }
  for (const CheckDefinition& check : old_table.checks) {
    if (check.state != BuildState::kNotValid &&
        UsesRetypedColumn(check.condition, old_table, table))
      AddValidation(table.id, check.id);
  }
}

Result<ExpressionPtr> DdlEditor::ConvertToNewType(ExpressionPtr value,
                                                  const ColumnDefinition& column,
                                                  std::string_view description) const {
  if (!ExpressionResolver::CanCoerce(value->type, column.type, CoercionContext::kAssignment)) {
    return MakeError(sql_state::kDatatypeMismatch,
                     "{} \"{}\" cannot be cast automatically to type {}", description, column.name,
                     column.type.WithoutModifier().ToString());
  }
  return ExpressionResolver(nullptr, &options_.evaluation.settings)
      .Coerce(std::move(value), column.type, CoercionContext::kAssignment);
}

Status DdlEditor::RecheckForeignKeys(const TableDefinition& table, ColumnPosition position,
                                     bool changes_values, bool includes_inherited) {
  for (const auto& [keys, columns] :
       {std::pair(&table.foreign_keys, &ForeignKeyDefinition::columns),
        std::pair(&table.incoming_foreign_keys, &ForeignKeyDefinition::referenced_columns)}) {
    for (const ForeignKeyDefinition& key : *keys) {
      const bool is_inherited = !table.OwnsKey(key) && key.referenced_table_id != table.id;
      if (std::ranges::count(key.*columns, position) == 0 || (is_inherited && !includes_inherited))
        continue;
      RETURN_IF_ERROR(CheckForeignKeyTypes(key));
      if (changes_values && key.state != BuildState::kNotValid) AddValidation(key.table_id, key.id);
    }
  }
  return {};
}

// Operators are resolved by type, so each expression that reads the column goes through SQL text.
Status DdlEditor::RebindExpressions(const TableDefinition& old_table,
                                    TableDefinition& table) const {
  const auto rebind = [&](ExpressionPtr& expression, StoredExpressionKind kind) -> Status {
    if (!UsesRetypedColumn(expression, old_table, table)) return {};
    ASSIGN_OR_RETURN(const auto statement,
                     ReparseExpression(expression, old_table, GetBindContext()));
    ASSIGN_OR_RETURN(expression, BindRowExpression(table, GetReparsedExpression(*statement), kind,
                                                   IsStableInPostgresql(expression)));
    return {};
  };
  const auto rebind_all = [&]() -> Status {
    for (CheckDefinition& check : table.checks) {
      RETURN_IF_ERROR(rebind(check.condition, StoredExpressionKind::kCheck));
    }
    for (IndexDefinition& index : table.indexes) {
      RETURN_IF_ERROR(rebind(index.predicate, StoredExpressionKind::kIndexPredicate));
      for (IndexKey& key : index.keys) {
        RETURN_IF_ERROR(rebind(key.expression, StoredExpressionKind::kIndexKey));
      }
      std::erase_if(index.collations, [&](const auto& entry) {
        return !IsCollatable(index.keys[entry.first].expression->type);
      });
      if (!index.IsInverted()) RETURN_IF_ERROR(CheckIndexKeys(index.keys));
    }
    return {};
  };
  Status status = rebind_all();
  if (status.IsOk()) return status;
  Error error = status.GetError();
  error.position = 0;  // It refers to the generated text.
  return error;
}

Status DdlEditor::ValidateConstraint(TableDefinition table, const std::string& name) {
  if (!HasConstraint(table, name)) return MakeMissingConstraintError(table, name);
  if (std::ranges::count(table.checks, name, &CheckDefinition::name) == 0 &&
      std::ranges::count(table.foreign_keys, name, &ForeignKeyDefinition::name) == 0) {
    return MakeError(sql_state::kWrongObjectType,
                     R"(constraint "{}" of relation "{}" is not a foreign key or check constraint)",
                     name, table.name);
  }
  ObjectId member_id = 0;
  VisitConstraints(table, [&](auto& member) {
    if (member.name != name) return;
    depends_on_build_ |= member.builder_id != kInvalidTransactionId;
    if (member.state != BuildState::kNotValid) return;
    member.state = BuildState::kValid;
    member_id = member.id;
  });
  if (member_id == 0) return {};
  StoreTable(table);
  AddValidation(table.id, member_id);
  return {};
}

Status DdlEditor::SetOwner(const Relation& relation, const std::string& owner) {
  ASSIGN_OR_RETURN(const std::string role, ResolveRole(owner));
  const SequenceDefinition* sequence = relation.sequence;
  if (sequence != nullptr && sequence->owning_table_id != 0 && sequence->owner != role) {
    return Error{.code = sql_state::kFeatureNotSupported,
                 .message = fmt::format(R"(cannot change owner of sequence "{}")", sequence->name),
                 .detail = fmt::format(R"(Sequence "{}" is linked to table "{}".)", sequence->name,
                                       catalog_->GetTable(sequence->owning_table_id)->name)};
  }
  std::vector<ObjectId> ids = ListOwnedSequences(relation.GetId());
  ids.push_back(relation.GetId());
  for (const ObjectId id : ids) {
    const Relation owned = catalog_->FindRelation(id);
    OwnedObject header = owned.GetOwnedObject();
    RETURN_IF_ERROR(ChangeOwner(header, role));
    StoreObject(owned, header);
  }
  return {};
}

}  // namespace snapshard::sql
