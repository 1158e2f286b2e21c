// Enums, and what they have in common with domains.

#include "sql/catalog/user_types.h"

#include <algorithm>
#include <numeric>

#include "sql/catalog/routine_calls.h"
#include "sql/ddl/ddl_editor.h"
#include "sql/ddl/restorable_definition.h"
#include "sql/functions/registry.h"
#include "sql/functions/user_type_functions.h"
#include "sql/parser/parser.h"
#include "sql/types/enum_type.h"

namespace snapshard::sql {
namespace {

constexpr size_t kMaxLabelCount = 1000;
// That many labels fit on either side of the first one.

Status CheckNewLabel(const EnumType& type, const std::string& text) {
  if (text.size() > kMaxNameSize) {
    return MakeError(sql_state::kInvalidName, R"(enum label "{}" is longer than {} bytes)", text,
                     kMaxNameSize);
  }
  if (std::ranges::count(type.labels, text, &EnumLabel::text) == 0) return {};
  return MakeError(sql_state::kDuplicateObject, R"(enum label "{}" already exists)", text);
}

Result<size_t> FindLabel(const EnumType& type, const std::string& text) {
  const auto label = std::ranges::find(type.labels, text, &EnumLabel::text);
  if (label != type.labels.end()) return label - type.labels.begin();
  return MakeError(sql_state::kInvalidParameterValue, R"("{}" is not an existing enum label)",
                   text);
}

Status InsertLabel(EnumType& type, size_t index, const std::string& text) {
  std::vector<EnumLabel>& labels = type.labels;
  RETURN_IF_ERROR(CheckNewLabel(type, text));
  if (labels.size() == kMaxLabelCount) {
    return MakeError(sql_state::kProgramLimitExceeded, "an enum can have at most {} labels",
                     kMaxLabelCount);
  }
  const uint32_t rank = labels.empty() ? EnumLabel::kFirstRank
                        : index == 0   ? labels.front().rank - EnumLabel::kRankStep
                        : index == labels.size()
                            ? labels.back().rank + EnumLabel::kRankStep
                            : std::midpoint(labels[index - 1].rank, labels[index].rank);
  if (index > 0 && rank == labels[index - 1].rank) {
    return MakeError(sql_state::kProgramLimitExceeded,
                     R"(no further enum label fits between "{}" and "{}")", labels[index - 1].text,
                     labels[index].text);
  }
  labels.insert(labels.begin() + index, {rank, text});
  return {};
}

}  // namespace

Status DdlEditor::CheckTypeNameIsFree(ObjectId schema_id, const std::string& name) const {
  // In PostgreSQL, a table or a view is also a type.
  const Relation relation = catalog_->FindRelation(schema_id, name);
  if (catalog_->FindType(schema_id, name) == nullptr && !relation.IsTable() &&
      relation.view == nullptr)
    return {};
  return MakeError(sql_state::kDuplicateObject, R"(type "{}" already exists)", name);
}

Result<UserTypeDefinition> DdlEditor::PrepareType(const ast::QualifiedName& name) {
  ASSIGN_OR_RETURN(const SchemaDefinition* schema, ResolveCreationSchema(name));
  RETURN_IF_ERROR(CheckTypeNameIsFree(schema->id, name.name));
  return UserTypeDefinition{{AllocateId(), schema->id, name.name, options_.access.role}};
}

Result<UserTypeDefinition> DdlEditor::OpenType(const ast::QualifiedName& name,
                                               ast::ObjectKind kind) const {
  ASSIGN_OR_RETURN(const UserTypeDefinition* type,
                   LookUpUserType(*catalog_, options_.access, name));
  if (type == nullptr) {
    RETURN_IF_ERROR(ResolveTypeName(*catalog_, options_.access, {name}).GetStatus());
    return MakeError(sql_state::kWrongObjectType, "type {} is built in", name.ToString());
  }
  if (kind == ast::ObjectKind::kDomain && !type->is_domain) {
    return MakeError(sql_state::kWrongObjectType, R"("{}" is not a domain)", name.name);
  }
  RETURN_IF_ERROR(CheckOwner(*type, "type"));
  return *type;
}

Status DdlEditor::Apply(const ast::CreateEnum& statement) {
  ASSIGN_OR_RETURN(const UserTypeDefinition definition, PrepareType(statement.name));
  EnumType type{definition.id, AllocateId(), QuoteIdentifier(definition.name)};
  for (const std::string& text : statement.labels)
    RETURN_IF_ERROR(InsertLabel(type, type.labels.size(), text));
  StoreEnum(definition, type, /*changes_label_text=*/false);
  return {};
}

Status DdlEditor::Apply(const ast::AlterEnum& statement) {
  ASSIGN_OR_RETURN(const UserTypeDefinition definition,
                   OpenType(statement.name, ast::ObjectKind::kType));
  if (definition.is_domain || definition.IsComposite())
    return MakeError(sql_state::kWrongObjectType, "{} is not an enum", definition.name);
  EnumType type = *definition.type.enum_type;
  size_t index = type.labels.size();
  if (statement.old_label) {
    ASSIGN_OR_RETURN(index, FindLabel(type, *statement.old_label));
  }
  if (const Status status = CheckNewLabel(type, statement.label); !status.IsOk()) {
    return SkipOrFail(statement.has_if_not_exists && status.HasCode(sql_state::kDuplicateObject),
                      status.GetError());
  }
  if (statement.neighbor) {
    ASSIGN_OR_RETURN(index, FindLabel(type, *statement.neighbor));
    index += statement.is_after_neighbor ? 1 : 0;
  }
  if (statement.old_label) {
    type.labels[index].text = statement.label;
  } else {
    RETURN_IF_ERROR(InsertLabel(type, index, statement.label));
  }
  StoreEnum(definition, type, statement.old_label.has_value());
  return {};
}

Status DdlEditor::Apply(const ast::SetTypeOwner& statement) {
  ASSIGN_OR_RETURN(UserTypeDefinition type,
                   OpenType(statement.object.relation, statement.object.kind));
  RETURN_IF_ERROR(ChangeOwner(type, statement.owner));
  Store(type.id, type);
  return {};
}

Status DdlEditor::RenameType(const ast::ObjectName& object, const std::string& schema,
                             const std::string& name) {
  ASSIGN_OR_RETURN(UserTypeDefinition definition, OpenType(object.relation, object.kind));
  if (schema.empty()) {
    definition.name = name;
  } else {
    ASSIGN_OR_RETURN(const SchemaDefinition* target,
                     ResolveCreationSchema({schema, definition.name}));
    if (std::exchange(definition.schema_id, target->id) == target->id) return {};
  }
  RETURN_IF_ERROR(CheckTypeNameIsFree(definition.schema_id, definition.name));
  if (definition.IsComposite()) {
    Store(definition.id, definition);
    return {};
  }
  if (definition.is_domain) {
    StoreDomain(definition, /*validates_rows=*/false);
  } else {
    EnumType type = *definition.type.enum_type;
    type.sql_name = QuoteIdentifier(definition.name);
    StoreEnum(definition, type, /*changes_label_text=*/false);
  }
  return {};
}

void DdlEditor::StoreEnum(UserTypeDefinition definition, const EnumType& type,
                          bool changes_label_text) {
  definition.type = type.ToType();
  Store(definition.id, definition);
  const auto get_current_type = [&](Type old_type) { return GetCurrentType(*catalog_, old_type); };
  const auto update = [&](ExpressionPtr& expression) {
    expression = ReplaceEnumTypes(expression, get_current_type);
  };
  for (const auto* listed : catalog_->ListDependents<UserTypeDefinition>(type.oid)) {
    UserTypeDefinition domain = *listed;
    domain.type = get_current_type(domain.type);
    update(domain.default_value);
    for (CheckDefinition& check : domain.checks) update(check.condition);
    StoreDomain(domain, /*validates_rows=*/false);
  }
  // The rewrite of a parent covers its partitions, which must have their new expressions by then.
  auto tables = catalog_->ListDependents<TableDefinition>(type.oid);
  std::set<ObjectId> table_ids;
  for (const TableDefinition* table : tables) table_ids.insert(table->id);
  std::ranges::sort(tables, {},
                    [](const auto* table) { return std::pair(table->IsPartitioned(), table->id); });
  for (const auto* listed : tables) {
    TableDefinition table = CopyTable(listed->id);
    VisitStoredExpressions(table, update);
    std::map<ColumnPosition, ExpressionPtr> values;
    for (ColumnPosition position = 0; position < table.columns.size(); ++position) {
      ColumnDefinition& column = table.columns[position];
      if (column.is_dropped || column.type.GetElementType().GetOid() != type.oid) continue;
      column.type = get_current_type(column.type);
      values[position] =
          MakeCall({FindOverloads(kUpdateLabelsFunctionName)[0], {column.type}, column.type},
                   {MakeColumn(position, column.type)});
    }
    if (changes_label_text && !table_ids.contains(table.parent_id)) {
      RewriteTable(std::move(table), values);
    } else {
      StoreTable(std::move(table));
    }
  }
}

void DdlEditor::RemoveType(ObjectId id) {
  if (!removed_ids_.insert(id).second) return;
  for (const auto* listed : catalog_->ListDependents<UserTypeDefinition>(id)) {
    if (removed_ids_.contains(listed->id)) continue;
    UserTypeDefinition domain = *catalog_->Find<UserTypeDefinition>(listed->id);
    if (drop_targets_.contains(domain.id) || domain.type.GetElementType().GetOid() == id ||
        UsesType(domain.default_value, id)) {
      RemoveDependent(domain.id);
    } else if (std::erase_if(domain.checks, [&](const auto& check) {
                 return UsesType(check.condition, id);
               }) > 0) {
      dependents_.push_back("a check of type " + domain.name);
      StoreDomain(domain, /*validates_rows=*/false);
    }
  }
  for (const auto* view : catalog_->ListDependents<ViewDefinition>(id)) RemoveDependent(view->id);
  for (const auto* table : catalog_->ListDependents<TableDefinition>(id)) {
    if (table->IsMaterializedView()) RemoveDependent(table->id);
  }
  // A partition loses an inherited column or member through its parent.
  auto tables = catalog_->ListDependents<TableDefinition>(id);
  std::ranges::sort(
      tables, {}, [](const auto* table) { return std::pair(!table->IsPartitioned(), table->id); });
  for (const auto* table : tables) RemoveTypeUses(table->id, id);
  RemoveDependentRoutines(id);
  ApplyChange({.definitions = {{id, std::nullopt}}});
}

void DdlEditor::RemoveTypeUses(ObjectId table_id, ObjectId type_id) {
  const auto uses_type = [&](const ExpressionPtr& expression) {
    return UsesType(expression, type_id);
  };
  RemovePoliciesIf(table_id, [&](const ExpressionPtr& expression) {
    return uses_type(expression) || std::ranges::count(ListCalledRoutines(expression), type_id) > 0;
  });
  RemoveTriggersIf(table_id, [&](const auto& trigger) { return uses_type(trigger.condition); });
  const auto original = catalog_->GetTable(table_id);
  for (ColumnPosition position = 0; position < original->columns.size(); ++position) {
    const ColumnDefinition& column = original->columns[position];
    if (catalog_->GetTable(table_id)->columns[position].is_dropped) continue;
    if (column.domain_id == type_id || column.type.GetElementType().GetOid() == type_id ||
        (column.is_generated && uses_type(column.default_value))) {
      dependents_.push_back(fmt::format("column {} of table {}", column.name, original->name));
      RemoveColumn(table_id, position);
    }
  }
  for (const IndexDefinition& index : CopyTable(table_id).indexes) {
    if (uses_type(index.predicate) ||
        std::ranges::any_of(index.keys, uses_type, &IndexKey::expression))
      RemoveDependent(index.id);
  }
  TableDefinition table = CopyTable(table_id);
  size_t removed_count = std::erase_if(
      table.checks, [&](const CheckDefinition& check) { return uses_type(check.condition); });
  for (ColumnDefinition& column : table.columns) {
    if (!uses_type(column.default_value)) continue;
    column.default_value = nullptr;
    ++removed_count;
  }
  if (removed_count > 0) dependents_.push_back("a check or a default of table " + table.name);
  StoreTable(std::move(table));
}

}  // namespace snapshard::sql
