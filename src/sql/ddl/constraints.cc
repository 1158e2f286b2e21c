// Indexes, keys, checks and foreign keys.

#include <fmt/ranges.h>

#include <algorithm>

#include "common/cluster_version.h"
#include "common/computation.h"
#include "sql/binder/collation.h"
#include "sql/catalog/extensions.h"
#include "sql/catalog/format.h"
#include "sql/catalog/function_versions.h"
#include "sql/catalog/grants.h"
#include "sql/catalog/operator_classes.h"
#include "sql/catalog/partitions.h"
#include "sql/catalog/portable_definitions.h"
#include "sql/catalog/routine_calls.h"
#include "sql/catalog/user_types.h"
#include "sql/ddl/ddl_editor.h"
#include "sql/ddl/restorable_definition.h"
#include "sql/expression/bounded_evaluation.h"
#include "sql/expression/evaluator.h"
#include "sql/expression/inlined_index_expression.h"
#include "sql/functions/registry.h"
#include "sql/functions/user_type_functions.h"
#include "sql/parser/parser.h"
#include "sql/types/index_terms.h"

namespace snapshard::sql {
namespace {

constexpr size_t kMaxIndexKeyCount = 32;  // As in PostgreSQL.
constexpr size_t kBindCostPerColumn = 1000;

// `description` follows the column's name in an error.
Result<std::vector<ColumnPosition>> ResolveColumns(const TableDefinition& table,
                                                   const ast::NameList& names,
                                                   std::string_view description) {
  std::vector<ColumnPosition> positions;
  for (const std::string& name : names) {
    const std::optional<ColumnPosition> position = table.FindColumn(name);
    if (!position) {
      return MakeError(sql_state::kUndefinedColumn, "column \"{}\" {}does not exist", name,
                       description);
    }
    positions.push_back(*position);
  }
  return positions;
}

std::vector<ColumnPosition> GetKeyColumns(const IndexDefinition& index) {
  std::vector<ColumnPosition> positions;
  positions.reserve(index.keys.size());
  for (const IndexKey& key : index.keys) {
    positions.push_back(key.GetColumn().value_or(std::numeric_limits<ColumnPosition>::max()));
  }
  return positions;
}

std::string GetKeyName(const TableDefinition& table, const Expression& key) {
  if (key.kind == ExpressionKind::kColumn) return table.columns[key.index].name;
  if (key.kind == ExpressionKind::kCast) return GetKeyName(table, *key.arguments[0]);
  if (IsInlinedCall(key)) return std::string(key.arguments[0]->value.AsString());
  if (key.kind == ExpressionKind::kCoalesce) return "coalesce";
  const bool is_named_call =
      key.kind == ExpressionKind::kCall && std::isalpha(key.function.definition->name[0]) != 0;
  if (is_named_call && key.function.definition->name == kCheckDomainFunctionName)
    return GetKeyName(table, *key.arguments[0]);
  return is_named_call ? key.function.definition->name : "expr";
}

Result<const IndexDefinition*> FindReferencedIndex(const TableDefinition& parent,
                                                   const std::vector<ColumnPosition>& columns) {
  const IndexDefinition* match = nullptr;
  for (const IndexDefinition& index : parent.indexes) {
    if (!index.is_unique || index.predicate != nullptr || index.state != BuildState::kValid)
      continue;
    const bool is_match = columns.empty()
                              ? index.constraint == IndexConstraint::kPrimaryKey
                              : std::ranges::is_permutation(GetKeyColumns(index), columns);
    if (is_match && (match == nullptr || index.is_clustered)) match = &index;
  }
  if (match != nullptr) return match;
  for (const IndexDefinition& index : parent.indexes) {
    if (!index.is_deferrable || !std::ranges::is_permutation(GetKeyColumns(index), columns))
      continue;
    return MakeError(sql_state::kObjectNotInPrerequisiteState,
                     "cannot use a deferrable unique constraint for referenced table \"{}\"",
                     parent.name);
  }
  if (columns.empty()) {
    return MakeError(sql_state::kUndefinedObject,
                     "there is no primary key for referenced table \"{}\"", parent.name);
  }
  return MakeError(sql_state::kInvalidForeignKey,
                   "there is no unique constraint matching given keys for referenced table \"{}\"",
                   parent.name);
}

// Whether `condition` holds for every row in which the column at `position` has `value`.
bool IsSatisfiedByValue(const TableDefinition& table, ColumnPosition position, const Value& value,
                        const ExpressionPtr& condition, const EvaluationContext& context) {
  for (ColumnPosition other = 0; other < table.columns.size(); ++other) {
    if (other != position && UsesColumn(condition, other)) return false;
  }
  Row row(table.columns.size());
  row[position] = value;
  const Result<Value> result = EvaluateWithBoundedCost(*condition, row, context);
  return result.IsOk() && (result->IsNull() || result->AsBool());
}

// Refuses an action that would assign a generated column.
Status CheckReferentialActions(const TableDefinition& table, const ForeignKeyDefinition& key) {
  using enum ReferentialAction;
  const bool updates_row = (key.on_update != kNoAction && key.on_update != kRestrict) ||
                           key.on_delete == kSetNull || key.on_delete == kSetDefault;
  for (const ColumnPosition position : key.columns) {
    if (!updates_row || !table.columns[position].is_generated) continue;
    return MakeError(sql_state::kFeatureNotSupported,
                     "a referential action that changes generated column \"{}\" is not supported",
                     table.columns[position].name);
  }
  return {};
}

Status SetTiming(ForeignKeyDefinition& key, const ast::Constraint& constraint) {
  key.is_deferrable = constraint.is_deferrable;
  key.is_initially_deferred = constraint.is_initially_deferred;
  if (!key.is_deferrable || !key.is_match_full || key.columns.size() == 1) return {};
  return MakeError(sql_state::kFeatureNotSupported,
                   "DEFERRABLE with MATCH FULL on several columns is not supported");
}

// A stored value must not depend on the session that wrote it.
ExpressionPtr UseDefaultIntervalStyle(const ExpressionPtr& expression) {
  return RewriteExpression(expression, [](const ExpressionPtr& node) {
    if (node->kind != ExpressionKind::kCast || node->arguments[0]->type.id != TypeId::kInterval ||
        !node->Has(Expression::kUsesSettings)) {
      return ExpressionPtr();
    }
    Expression cast = *node;
    cast.function.definition = GetImmutableCast(cast.function.definition);
    cast.arguments[0] = UseDefaultIntervalStyle(cast.arguments[0]);
    return MakeExpression(std::move(cast));
  });
}

Status CheckIndexElement(const ast::IndexElement& element, const IndexKey& key) {
  const Type type = key.expression->type;
  if (type.id == TypeId::kRecord && element.expression != nullptr &&
      element.expression->GetIf<ast::ColumnReference>() == nullptr)
    return MakeError(sql_state::kInvalidTableDefinition, "an index key cannot have pseudo-type {}",
                     type.ToString());
  return CheckCollatable(element.collation, type);
}

// `method` is not "gin". The pattern classes order bytewise, as every index does here.
Status CheckOperatorClass(const ast::IndexElement& element, Type type, std::string_view method) {
  if (!element.operator_class) return {};
  const std::string& name = element.operator_class->name;
  if (name.ends_with("_pattern_ops") || name == GetDefaultClassName(type, method)) return {};
  return MakeError(sql_state::kFeatureNotSupported,
                   R"(operator class "{}" is not supported for data type {})", name,
                   type.WithoutModifier().ToString());
}

// Returns the entry of IndexDefinition::collations, or an empty string.
std::string GetKeyCollation(const TableDefinition& table, const ast::IndexElement& element,
                            const IndexKey& key) {
  const auto* clause =
      element.expression == nullptr ? nullptr : element.expression->GetIf<ast::Collate>();
  const std::string& name =
      element.collation.empty() && clause != nullptr ? clause->collation : element.collation;
  const std::optional<ColumnPosition> position = key.GetColumn();
  const std::string own_name = position ? table.columns[*position].collation : "";
  return name == (own_name.empty() ? "default" : own_name) || !IsCollatable(key.expression->type)
             ? ""
             : name;
}

// `expression` may be null. Returns null unless it is a cast.
const ast::Expression* FindCastOperand(const ast::Expression* expression) {
  const auto* cast = expression == nullptr ? nullptr : expression->GetIf<ast::Cast>();
  return cast == nullptr ? nullptr : cast->operand.get();
}

}  // namespace

Status DdlEditor::CheckIndexKeys(const std::vector<IndexKey>& keys) {
  if (keys.size() > kMaxIndexKeyCount) {
    return MakeError(sql_state::kTooManyColumns, "cannot use more than {} columns in an index",
                     kMaxIndexKeyCount);
  }
  for (const IndexKey& key : keys) {
    const Type type = key.expression->type;
    if (type.IsComparable() && !type.Is(TypeId::kUnknown)) continue;
    return MakeError(sql_state::kUndefinedObject,
                     "data type {} has no default operator class for access method \"btree\"",
                     type.ToString());
  }
  return {};
}

void DdlEditor::AddRowWork(RowWork work) {
  for (const ObjectId id : work.scanned_table_ids) AddAffectedTable(id);
  row_work_.push_back(std::move(work));
}

void DdlEditor::AddValidation(ObjectId table_id, ObjectId member_id) {
  if (table_id == new_table_id_ || IsOnline()) return;
  for (RowWork& work : PlanValidation(CopyCatalog(), table_id, member_id))
    AddRowWork(std::move(work));
}

Result<ExpressionPtr> DdlEditor::BindRowExpression(const TableDefinition& table,
                                                   const ast::Expression& expression,
                                                   StoredExpressionKind kind,
                                                   bool was_stable) const {
  using enum StoredExpressionKind;
  AddWork(kBindCostPerColumn * table.columns.size());
  ASSIGN_OR_RETURN(ExpressionPtr value,
                   BindStoredExpression(expression, kind, table, GetBindContext()));
  if (kind == kCheck && value->Has(Expression::kCoordinatorOnly)) {
    return MakeError(sql_state::kFeatureNotSupported,
                     "a function that reads the session or the catalog is not supported in a check "
                     "constraint");
  }
  if (catalog_->Find<TableDefinition>(table.id) == nullptr && RemoveInlinedBodies(value) != value)
    return MakeError(sql_state::kFeatureNotSupported,
                     "user-defined functions are not supported in a domain");
  if (kind == kConversion) return value;
  if (kind == kIndexKey || kind == kIndexPredicate) value = RemoveDomainChecks(value);
  if (kind != kCheck && kind != kDefault) value = UseDefaultIntervalStyle(value);
  // As in PostgreSQL, a generated column trusts a function's IMMUTABLE.
  const bool is_immutable =
      !value->Has(Expression::kVolatile | Expression::kCoordinatorOnly) &&
      !RemoveInlinedBodies(value)->Has(Expression::kUsesSettings) &&
      (was_stable || options_.access.is_restoring || !IsStableInPostgresql(value));
  if (is_immutable && (kind == kIndexKey || kind == kIndexPredicate)) {
    ASSIGN_OR_RETURN(value, MakeSessionIndependent(value));
  }
  if (kind == kCheck || kind == kDefault || is_immutable) {
    RETURN_IF_ERROR(CheckExpressionIsRestorable(value, kind, table, GetBindContext()));
    return value;
  }
  if (kind == kGeneration) {
    return MakeError(sql_state::kInvalidObjectDefinition, "generation expression is not immutable");
  }
  return MakeError(sql_state::kInvalidObjectDefinition,
                   "functions in index {} must be marked IMMUTABLE",
                   kind == kIndexKey ? "expression" : "predicate");
}

Result<IndexKey> DdlEditor::BindIndexKey(const TableDefinition& table,
                                         const ast::IndexElement& element) const {
  IndexKey key{.order = {element.is_descending, element.is_nulls_first}};
  if (element.expression != nullptr) {
    ASSIGN_OR_RETURN(key.expression, BindRowExpression(table, *element.expression,
                                                       StoredExpressionKind::kIndexKey));
  } else {
    ASSIGN_OR_RETURN(const auto positions, ResolveColumns(table, {element.column}, ""));
    key.expression = MakeColumn(positions[0], table.columns[positions[0]].type);
  }
  return key;
}

Status DdlEditor::Apply(const ast::CreateIndex& statement) {
  ASSIGN_OR_RETURN(const Relation relation, OpenRelation(statement.table, std::nullopt));
  if (!relation.IsTable())
    return MakeError(sql_state::kWrongObjectType, R"("{}" is not a table)", relation.GetName());
  TableDefinition table = *relation.table;
  RETURN_IF_ERROR(CheckPrivilege(*catalog_, options_.access,
                                 *catalog_->Find<SchemaDefinition>(table.schema_id),
                                 kCreatePrivilege, "schema"));
  IndexDefinition index{.name = statement.name,
                        .is_unique = statement.is_unique,
                        .is_nulls_not_distinct = statement.is_nulls_not_distinct,
                        .method = statement.method,
                        .is_declared_global = statement.is_global};
  if (statement.is_global && GetActiveClusterVersion() < 6)
    return MakeError(sql_state::kFeatureNotSupported, "WITH (global) needs cluster version 6");

  for (const ast::IndexElement& element : statement.elements) {
    ASSIGN_OR_RETURN(index.keys.emplace_back(), BindIndexKey(table, element));
    const IndexKey& key = index.keys.back();
    if (options_.access.is_strict) RETURN_IF_ERROR(CheckIndexElement(element, key));
    if (std::string collation = GetKeyCollation(table, element, key);
        !collation.empty() && GetActiveClusterVersion() >= 6)
      index.collations[index.keys.size() - 1] = std::move(collation);
    if (index.method != "gin") {
      RETURN_IF_ERROR(CheckOperatorClass(element, key.expression->type, index.method));
      continue;
    }
    const ast::QualifiedName name = element.operator_class.value_or(ast::QualifiedName());
    const SchemaDefinition* schema =
        name.name == "gin_trgm_ops" ? FindExtensionSchema(*catalog_, "pg_trgm") : nullptr;
    index.operator_classes.push_back(
        (schema == nullptr ? "" : QuoteIdentifier(schema->name) + ".") + name.name);
  }
  if (!index.IsInverted()) RETURN_IF_ERROR(CheckIndexKeys(index.keys));
  ASSIGN_OR_RETURN(index.included_columns, ResolveColumns(table, statement.included_columns, ""));

  if (statement.predicate != nullptr) {
    ASSIGN_OR_RETURN(index.predicate, BindRowExpression(table, *statement.predicate,
                                                        StoredExpressionKind::kIndexPredicate));
  }
  if (index.name.empty()) index.name = ChooseIndexName(table, index);
  ReleaseUnnamedIndexName(table, index.name);
  if (const IndexDefinition* other = catalog_->FindRelation(table.schema_id, index.name).index;
      other != nullptr && other->state == BuildState::kBuilding) {
    // IF NOT EXISTS must not report success for a build that may yet fail.
    return MakeError(sql_state::kObjectInUse, "index \"{}\" is being built", index.name);
  }
  if (const Status status = CheckRelationNameIsFree(table.schema_id, index.name); !status.IsOk()) {
    return SkipOrFail(statement.has_if_not_exists, status.GetError());
  }
  const auto has_terms = [](const IndexKey& key) { return HasTerms(key.expression->type); };
  if (index.IsInverted() && (!CanStoreTerms(index) || std::ranges::none_of(index.keys, has_terms)))
    AddNotice(
        sql_state::kSuccessfulCompletion,
        fmt::format(R"(GIN index "{}" is only recorded: it has no entries, and no query uses it)",
                    index.name));
  AddIndex(table, std::move(index));
  return {};
}

Status DdlEditor::Apply(const ast::Reindex& statement) {
  ASSIGN_OR_RETURN(const Relation relation,
                   OpenRelation(statement.object.relation, statement.object.kind));
  const TableDefinition& root = *relation.table;
  std::vector<std::pair<ObjectId, ObjectId>> rebuilt_ids;  // Table, then index.
  for (TableDefinition table : root.IsPartitioned() ? root.partitions : std::vector{root}) {
    const size_t previous_count = rebuilt_ids.size();
    for (IndexDefinition& index : table.indexes) {
      if (index.is_clustered || index.state != BuildState::kValid ||
          (relation.index != nullptr && table.FindIndex(relation.GetId()) != &index))
        continue;
      ApplyChange(
          {.dropped_storage_ids = {std::exchange(index.storage_id, AllocateIdFor(index.id))}});
      index.stores_terms = CanStoreTerms(index);
      rebuilt_ids.emplace_back(table.id, index.id);
    }
    if (rebuilt_ids.size() > previous_count) StoreTable(table);
  }
  for (const auto& [table_id, index_id] : rebuilt_ids) AddValidation(table_id, index_id);
  return {};
}

std::string DdlEditor::ChooseIndexName(const TableDefinition& table,
                                       const IndexDefinition& index) const {
  if (index.constraint == IndexConstraint::kPrimaryKey) return ChooseName(table, "", "pkey");
  ast::NameList names;
  for (const IndexKey& key : index.keys)
    names.push_back(GetKeyName(table, *RemoveDomainCasts(key.expression)));
  for (const ColumnPosition position : index.included_columns)
    names.push_back(table.columns[position].name);
  return ChooseName(table, fmt::to_string(fmt::join(names, "_")),
                    index.constraint == IndexConstraint::kUnique ? "key" : "idx");
}

void DdlEditor::AddIndex(TableDefinition& table, IndexDefinition index) {
  if (NameInheritedIndex(table, index)) return;
  const ObjectId table_id = table.id;
  const ObjectId index_id = index.storage_id = index.id = AllocateId();
  const bool is_primary_key = index.constraint == IndexConstraint::kPrimaryKey;
  index.is_global = IsGlobal(table, index);
  index.function_version = kFunctionVersion;
  index.stores_terms = CanStoreTerms(index);
  InitializeState(index);
  table.indexes.push_back(std::move(index));
  // The primary key decides where and in which order the rows are stored.
  if (is_primary_key && !IsOnline()) {
    RewriteTable(std::move(table));
    table = CopyTable(table_id);
    return;
  }
  if (is_primary_key) {
    AddNotice(
        sql_state::kSuccessfulCompletion,
        fmt::format("table \"{}\" is in use, so its primary key is built as a secondary index",
                    table.name));
  }
  StoreUnlessNew(table);
  AddValidation(table_id, index_id);
}

Status DdlEditor::AddConstraints(ObjectId table_id, std::span<const ast::Constraint> constraints) {
  using enum ast::Constraint::Kind;
  // A foreign key may reference a key of the same statement.
  for (const auto kind : {kCheck, kPrimaryKey, kUnique, kForeignKey}) {
    if (std::ranges::count(constraints, kind, &ast::Constraint::kind) == 0) continue;
    TableDefinition table = CopyTable(table_id);
    for (const ast::Constraint& constraint : constraints) {
      if (constraint.kind != kind) continue;
      AddWork(kBindCostPerColumn * table.columns.size());
      const auto add = kind == kCheck        ? &DdlEditor::AddCheck
                       : kind == kForeignKey ? &DdlEditor::AddForeignKey
                                             : &DdlEditor::AddKey;
      RETURN_IF_ERROR((this->*add)(table, constraint));
      // Storing a foreign key may have changed `incoming_foreign_keys`.
      if (table_id != new_table_id_) table = CopyTable(table_id);
    }
    if (table_id == new_table_id_) StoreTable(std::move(table));
  }
  return {};
}

Result<std::string> DdlEditor::GetConstraintName(const TableDefinition& table,
                                                 const ast::Constraint& constraint,
                                                 std::string_view detail,
                                                 std::string_view suffix) const {
  // As in PostgreSQL. A renamed table can then become a partition of a new one with its old name.
  if (constraint.name.empty())
    return ChooseName(table, detail, suffix, /*is_unique_in_schema=*/true);
  RETURN_IF_ERROR(CheckConstraintNameIsFree(table, constraint.name));
  return constraint.name;
}

Status DdlEditor::CheckConstraintNameIsFree(const TableDefinition& table, std::string_view name) {
  if (!HasConstraint(table, name)) return {};
  return MakeError(sql_state::kDuplicateObject,
                   "constraint \"{}\" for relation \"{}\" already exists", name, table.name);
}

Status DdlEditor::AddKey(TableDefinition& table, const ast::Constraint& constraint) {
  if (constraint.is_deferrable &&
      (constraint.kind == ast::Constraint::Kind::kPrimaryKey || constraint.is_nulls_not_distinct ||
       !constraint.index_name.empty())) {
    return MakeErrorAt(
        constraint.position, sql_state::kFeatureNotSupported,
        "DEFERRABLE with PRIMARY KEY, NULLS NOT DISTINCT or USING INDEX is not supported");
  }
  if (!constraint.index_name.empty()) return AddKeyUsingIndex(std::move(table), constraint);
  const bool is_primary = constraint.kind == ast::Constraint::Kind::kPrimaryKey;
  ASSIGN_OR_RETURN(const auto positions,
                   ResolveColumns(table, constraint.columns, "named in key "));
  if (const IndexDefinition* key = table.FindPrimaryKey();
      is_primary && key != nullptr && !(key->is_unnamed && GetKeyColumns(*key) == positions)) {
    return MakeErrorAt(constraint.position, sql_state::kInvalidTableDefinition,
                       "multiple primary keys for table \"{}\" are not allowed", table.name);
  }
  IndexDefinition index{
      .is_unique = !constraint.is_deferrable,
      .is_nulls_not_distinct = constraint.is_nulls_not_distinct,
      .constraint = is_primary ? IndexConstraint::kPrimaryKey : IndexConstraint::kUnique,
      .is_deferrable = constraint.is_deferrable,
      .is_initially_deferred = constraint.is_initially_deferred};
  for (const ColumnPosition position : positions) {
    ColumnDefinition& column = table.columns[position];
    if (std::ranges::count(positions, position) > 1) {
      return MakeErrorAt(constraint.position, sql_state::kDuplicateColumn,
                         "column \"{}\" appears twice in {} constraint", column.name,
                         is_primary ? "primary key" : "unique");
    }
    column.is_not_null |= is_primary && !IsOnline();
    index.keys.push_back({MakeColumn(position, column.type)});
  }
  RETURN_IF_ERROR(CheckIndexKeys(index.keys));
  // CREATE TABLE merges repeated keys.
  const auto is_same_key = [&](const IndexDefinition& other) {
    return GetKeyColumns(other) == positions && other.is_deferrable == index.is_deferrable &&
           other.is_initially_deferred == index.is_initially_deferred &&
           other.is_nulls_not_distinct == index.is_nulls_not_distinct;
  };
  if (table.id == new_table_id_ && constraint.name.empty() &&
      std::ranges::any_of(table.indexes, is_same_key)) {
    return {};
  }
  ReleaseUnnamedIndexName(table, constraint.name);
  RETURN_IF_ERROR(CheckRelationNameIsFree(table.schema_id, constraint.name));
  RETURN_IF_ERROR(CheckConstraintNameIsFree(table, constraint.name));
  index.name = constraint.name.empty() ? ChooseIndexName(table, index) : constraint.name;
  index.constraint_id = AllocateId();
  AddIndex(table, std::move(index));
  for (size_t key = 0; key < positions.size() && is_primary; ++key) {
    RETURN_IF_ERROR(SetNotNull(CopyTable(table.id), positions[key]));
  }
  return {};
}

Status DdlEditor::AddKeyUsingIndex(TableDefinition table, const ast::Constraint& constraint) {
  const auto make_error = [&](SqlState code, std::string_view reason) {
    return MakeErrorAt(constraint.position, code, "index \"{}\" {}", constraint.index_name, reason);
  };
  if (table.id == new_table_id_) {
    return make_error(sql_state::kFeatureNotSupported, "cannot be used in CREATE TABLE");
  }
  const auto index =
      std::ranges::find(table.indexes, constraint.index_name, &IndexDefinition::name);
  if (index == table.indexes.end()) {
    return catalog_->FindRelation(table.schema_id, constraint.index_name).Exists()
               ? make_error(sql_state::kObjectNotInPrerequisiteState, "belongs to another table")
               : make_error(sql_state::kUndefinedObject, "does not exist");
  }
  if (index->constraint != IndexConstraint::kNone) {
    return make_error(sql_state::kObjectNotInPrerequisiteState,
                      "is already associated with a constraint");
  }
  if (index->state != BuildState::kValid) {
    return make_error(sql_state::kObjectNotInPrerequisiteState, "is not valid");
  }
  const auto is_plain = [](const IndexKey& key) {
    return key.GetColumn() && !key.order.is_descending && !key.order.is_nulls_first;
  };
  if (!index->is_unique || index->predicate != nullptr ||
      !std::ranges::all_of(index->keys, is_plain) ||
      (options_.access.is_strict && !index->collations.empty())) {
    return make_error(sql_state::kWrongObjectType,
                      "is not a unique index of all rows, by columns in their default order");
  }
  if (!index->included_columns.empty()) {
    return make_error(sql_state::kFeatureNotSupported,
                      "has INCLUDE, which is not supported in a constraint");
  }
  if (!constraint.name.empty() && constraint.name != index->name) {
    RETURN_IF_ERROR(CheckRelationNameIsFree(table.schema_id, constraint.name));
    index->name = constraint.name;
  }
  RETURN_IF_ERROR(CheckConstraintNameIsFree(table, index->name));
  index->collations.clear();
  index->constraint = IndexConstraint::kUnique;
  index->constraint_id = AllocateId();
  StoreTable(std::move(table));
  return {};
}

// Reverses MakeDumpCatalog(). The rows keep their values, as they do in a backup.
Status DdlEditor::RestoreGeneratedColumn(TableDefinition& table,
                                         const ast::Constraint& constraint) {
  const Error error = MakeError(
      sql_state::kReservedName,
      "constraint name \"{}\" is reserved for the dump of a generated column", constraint.name);
  const auto* negation = constraint.check->GetIf<ast::Logical>();
  const auto* test =
      negation == nullptr ? nullptr : negation->operands[0]->GetIf<ast::IsDistinct>();
  if (test == nullptr) return error;
  const ast::Expression* target = FindCastOperand(test->left.get());
  const ast::Expression* generation = FindCastOperand(FindCastOperand(test->right.get()));
  if (target == nullptr || generation == nullptr) return error;
  ASSIGN_OR_RETURN(const ExpressionPtr reference,
                   BindRowExpression(table, *target, StoredExpressionKind::kGeneration));
  if (reference->kind != ExpressionKind::kColumn) return error;
  ColumnDefinition& column = table.columns[reference->index];
  const auto reads_column = [&](const ColumnDefinition& other) {
    return UsesColumn(other.default_value, reference->index);
  };
  if ((column.default_value != nullptr && !column.has_domain_default) ||
      std::ranges::any_of(table.columns, reads_column))
    return error;
  column.is_generated = true;
  column.has_domain_default = false;
  ASSIGN_OR_RETURN(column.default_value, BindDefault(table, reference->index, *generation));
  for (const ForeignKeyDefinition& key : table.foreign_keys)
    RETURN_IF_ERROR(CheckReferentialActions(table, key));
  StoreUnlessNew(table);
  return {};
}

Status DdlEditor::AddCheck(TableDefinition& table, const ast::Constraint& constraint) {
  if (constraint.name.starts_with(kGenerationCheckPrefix))
    return RestoreGeneratedColumn(table, constraint);
  if (constraint.is_no_inherit && table.IsPartitioned() && options_.access.is_strict)
    return MakeError(sql_state::kInvalidTableDefinition,
                     R"(cannot add NO INHERIT constraint to partitioned table "{}")", table.name);
  CheckDefinition check{.id = AllocateId(),
                        .is_no_inherit = constraint.is_no_inherit && !table.IsPartitioned() &&
                                         GetActiveClusterVersion() >= 6};
  ASSIGN_OR_RETURN(check.condition,
                   BindRowExpression(table, *constraint.check, StoredExpressionKind::kCheck));
  std::set<std::string_view> column_names;
  VisitExpression(*check.condition, [&](const Expression& node) {
    if (node.kind == ExpressionKind::kColumn) column_names.insert(table.columns[node.index].name);
  });
  ASSIGN_OR_RETURN(check.name, GetConstraintName(
                                   table, constraint,
                                   column_names.size() == 1 ? *column_names.begin() : "", "check"));
  InitializeState(check, constraint.is_not_valid);
  table.checks.push_back(check);
  StoreUnlessNew(table);
  const bool is_satisfied =
      uniform_column_ &&
      IsSatisfiedByValue(table, uniform_column_->position, uniform_column_->value, check.condition,
                         options_.evaluation);
  if (!constraint.is_not_valid && !is_satisfied) AddValidation(table.id, check.id);
  return {};
}

Status DdlEditor::AddForeignKey(TableDefinition& table, const ast::Constraint& constraint) {
  static constexpr std::string_view kDescription = "referenced in foreign key constraint ";
  ASSIGN_OR_RETURN(const Relation relation,
                   ResolveRelation(*catalog_, options_.access, constraint.referenced_table));
  if (!relation.IsWritableTable()) {
    return MakeError(sql_state::kWrongObjectType, "referenced relation \"{}\" is not a table",
                     relation.GetName());
  }
  const TableDefinition& parent = *relation.table;
  RETURN_IF_ERROR(
      CheckAnyColumnPrivilege(*catalog_, options_.access, relation, kReferencesPrivilege));
  ForeignKeyDefinition key{.id = AllocateId(),
                           .table_id = table.id,
                           .referenced_table_id = parent.id,
                           .is_match_full = constraint.is_match_full,
                           .on_update = static_cast<ReferentialAction>(constraint.on_update),
                           .on_delete = static_cast<ReferentialAction>(constraint.on_delete)};
  ASSIGN_OR_RETURN(key.name,
                   GetConstraintName(table, constraint,
                                     fmt::to_string(fmt::join(constraint.columns, "_")), "fkey"));
  ASSIGN_OR_RETURN(key.columns, ResolveColumns(table, constraint.columns, kDescription));
  ASSIGN_OR_RETURN(key.referenced_columns,
                   ResolveColumns(parent, constraint.referenced_columns, kDescription));
  ASSIGN_OR_RETURN(const IndexDefinition* index,
                   FindReferencedIndex(parent, key.referenced_columns));
  if (SpansPartitions(parent, *index)) {
    return MakeError(sql_state::kFeatureNotSupported,
                     R"(a foreign key cannot reference "{}", which omits the partition column)",
                     index->name);
  }
  key.referenced_index_id = index->id;
  if (key.referenced_columns.empty()) key.referenced_columns = GetKeyColumns(*index);
  RETURN_IF_ERROR(CheckColumnPrivileges(*catalog_, options_.access, relation,
                                        key.referenced_columns, kReferencesPrivilege));
  if (key.columns.size() != key.referenced_columns.size()) {
    return MakeError(sql_state::kInvalidForeignKey,
                     "number of referencing and referenced columns for foreign key disagree");
  }
  RETURN_IF_ERROR(CheckForeignKeyTypes(key));
  RETURN_IF_ERROR(CheckReferentialActions(table, key));
  RETURN_IF_ERROR(SetTiming(key, constraint));
  InitializeState(key, constraint.is_not_valid);
  table.foreign_keys.push_back(key);
  const bool is_satisfied = uniform_column_ && uniform_column_->value.IsNull();
  StoreUnlessNew(table);
  if (!constraint.is_not_valid && !is_satisfied) AddValidation(key.table_id, key.id);
  return {};
}

Status DdlEditor::AlterConstraint(TableDefinition table, const ast::Constraint& constraint) {
  if (!HasConstraint(table, constraint.name))
    return MakeMissingConstraintError(table, constraint.name);
  const auto key =
      std::ranges::find(table.foreign_keys, constraint.name, &ForeignKeyDefinition::name);
  if (key == table.foreign_keys.end()) {
    return MakeError(sql_state::kWrongObjectType,
                     R"(constraint "{}" of relation "{}" is not a foreign key constraint)",
                     constraint.name, table.name);
  }
  RETURN_IF_ERROR(SetTiming(*key, constraint));
  StoreTable(std::move(table));
  return {};
}

Status DdlEditor::CheckForeignKeyTypes(const ForeignKeyDefinition& key) const {
  const auto child = catalog_->GetTable(key.table_id);
  const auto parent = catalog_->GetTable(key.referenced_table_id);
  for (size_t index = 0; index < key.columns.size(); ++index) {
    const ColumnDefinition& left = child->columns[key.columns[index]];
    const ColumnDefinition& right = parent->columns[key.referenced_columns[index]];
    const Result<ExpressionPtr> equality = ExpressionResolver().ResolveOperator(
        "=", MakeColumn(0, left.type), MakeColumn(1, right.type));
    const auto is_unconverted = [](const ExpressionPtr& operand) {
      return SkipRelabeling(operand)->kind == ExpressionKind::kColumn;
    };
    if (equality.IsOk() && (*equality)->kind == ExpressionKind::kComparison &&
        std::ranges::all_of((*equality)->arguments, is_unconverted)) {
      continue;
    }
    const bool is_unsupported =
        equality.IsOk() &&
        ExpressionResolver::CanCoerce(left.type, right.type, CoercionContext::kImplicit);
    return Error{
        .code = is_unsupported ? sql_state::kFeatureNotSupported : sql_state::kDatatypeMismatch,
        .message =
            is_unsupported
                ? "a foreign key between types that need a conversion is not supported"
                : fmt::format("foreign key constraint \"{}\" cannot be implemented", key.name),
        .detail = fmt::format("Key columns \"{}\" and \"{}\" are of incompatible types: {} and {}.",
                              left.name, right.name, left.type.ToString(), right.type.ToString())};
  }
  return {};
}

}  // namespace snapshard::sql
