// CREATE TABLE, TRUNCATE, and the placement of a table's rows.

#include <algorithm>

#include "sql/catalog/format.h"
#include "sql/catalog/function_versions.h"
#include "sql/catalog/partitions.h"
#include "sql/catalog/user_types.h"
#include "sql/ddl/ddl_editor.h"
#include "sql/types/enum_type.h"

namespace snapshard::sql {
namespace {

std::optional<Type> GetSerialType(const ast::TypeName& type) {
  static constexpr std::pair<std::string_view, TypeId> kSerialTypes[] = {
      {"smallserial", TypeId::kInt2}, {"serial2", TypeId::kInt2},   {"serial", TypeId::kInt4},
      {"serial4", TypeId::kInt4},     {"bigserial", TypeId::kInt8}, {"serial8", TypeId::kInt8}};
  for (const auto& [name, id] : kSerialTypes) {
    if (type.name.schema.empty() && type.name.name == name && !type.is_array) return id;
  }
  return std::nullopt;
}

bool IsDistributable(const ColumnDefinition& column) {
  return !column.is_dropped && column.type.IsComparable();
}

bool HasKeyColumn(const IndexDefinition& index, ColumnPosition position) {
  return std::ranges::count(index.keys, position, &IndexKey::GetColumn) > 0;
}

// Removes the local B-tree indexes that enforce no constraint from the target of `rewrite`, and
// returns their IDs. The store adds their entries several times faster in order of their keys.
std::vector<ObjectId> RemoveUnconstrainedIndexes(RowWork& rewrite) {
  auto& target = std::get<Insert>(rewrite.statement.root.operation).target.table;
  // A table without a committed definition is usually empty, so passes would only add latency.
  if (target->IsPartitioned() || !rewrite.catalog->IsCommitted(target->id)) return {};
  std::vector<ObjectId> index_ids;
  auto table = std::make_shared<TableDefinition>(*target);
  std::erase_if(table->indexes, [&](const IndexDefinition& index) {
    if (index.is_unique || index.is_deferrable || !index.domain_checks.empty() || index.is_global ||
        index.IsInverted() || index.state != BuildState::kValid)
      return false;
    index_ids.push_back(index.id);
    return true;
  });
  target = std::move(table);
  return index_ids;
}

}  // namespace

Status DdlEditor::CheckColumnType(const std::string& name, Type type) {
  if (type.Is(TypeId::kUnknown) || type.GetElementType().GetCategory() == TypeCategory::kPseudo) {
    return MakeError(sql_state::kInvalidTableDefinition, "column \"{}\" has pseudo-type {}", name,
                     type.ToString());
  }
  if (!type.GetElementType().IsObjectReference()) return {};
  return MakeError(sql_state::kFeatureNotSupported, "a table column of type {} is not supported",
                   type.ToString());
}

Status DdlEditor::AppendColumn(TableDefinition& table, const std::string& name, Type type) {
  if (table.FindColumn(name)) {
    return MakeError(sql_state::kDuplicateColumn, "column \"{}\" specified more than once", name);
  }
  if (table.columns.size() == kMaxColumnCount) {
    return MakeError(sql_state::kTooManyColumns, "tables can have at most {} columns",
                     kMaxColumnCount);
  }
  RETURN_IF_ERROR(CheckColumnType(name, type));
  table.columns.push_back({.name = name, .type = type});
  return {};
}

Status DdlEditor::DeclareColumn(TableDefinition& table, const ast::ColumnDefinition& column) {
  const std::optional<Type> serial_type = GetSerialType(column.type);
  if (serial_type && (column.default_value || column.generation || column.identity)) {
    return MakeError(sql_state::kSyntaxError,
                     "multiple default values specified for column \"{}\" of table \"{}\"",
                     column.name.name, table.name);
  }
  ColumnDefinition typed{.type = serial_type.value_or(Type())};
  if (!serial_type) RETURN_IF_ERROR(ResolveColumnType(column, typed));
  RETURN_IF_ERROR(AppendColumn(table, column.name.name, typed.type));
  table.columns.back().domain_id = typed.domain_id;
  table.columns.back().collation = typed.collation;
  table.columns.back().is_not_null = column.is_not_null || serial_type;
  table.columns.back().is_generated = column.generation != nullptr;
  return {};
}

Status DdlEditor::DefineColumn(TableDefinition& table, const ast::ColumnDefinition& column) {
  const ColumnPosition position = *table.FindColumn(column.name.name);
  if (GetSerialType(column.type)) return AddColumnSequence(table, position, nullptr);
  if (column.identity) return AddColumnSequence(table, position, &*column.identity);
  const ast::ExpressionPointer& node = column.generation ? column.generation : column.default_value;
  if (node == nullptr) return {};
  ASSIGN_OR_RETURN(table.columns[position].default_value, BindDefault(table, position, *node));
  return {};
}

Result<ExpressionPtr> DdlEditor::BindDefault(const TableDefinition& table, ColumnPosition position,
                                             const ast::Expression& expression) const {
  const ColumnDefinition& column = table.columns[position];
  ASSIGN_OR_RETURN(ExpressionPtr value,
                   BindRowExpression(table, expression,
                                     column.is_generated ? StoredExpressionKind::kGeneration
                                                         : StoredExpressionKind::kDefault));
  for (ColumnPosition other = 0; other < table.columns.size() && column.is_generated; ++other) {
    if (!table.columns[other].is_generated || !UsesColumn(value, other)) continue;
    return MakeError(sql_state::kInvalidObjectDefinition,
                     "cannot use generated column \"{}\" in column generation expression",
                     table.columns[other].name);
  }
  if (value->kind == ExpressionKind::kConstant && value->value.IsNull() && !column.is_generated &&
      column.domain_id == 0) {
    return nullptr;
  }
  // GetWrittenDefault() must tell a written cast from the conversion to the column's type.
  if (value->kind == ExpressionKind::kCast) {
    Expression cast = *value;
    cast.is_explicit = true;
    value = MakeExpression(std::move(cast));
  }
  ExpressionResolver resolver(nullptr, &options_.evaluation.settings, std::nullopt,
                              DateOrder::kMonthFirst, options_.access.is_strict);
  return CoerceToColumn(resolver, std::move(value), column, "default expression");
}

Status DdlEditor::SetDistribution(TableDefinition& table,
                                  const std::optional<ast::Distribution>& distribution) {
  table.is_distribution_explicit = distribution.has_value();
  if (distribution && !distribution->is_replicated) {
    const ast::Identifier& name = distribution->column;
    table.distribution_column = table.FindColumn(name.name);
    if (!table.distribution_column) {
      return MakeErrorAt(name.position, sql_state::kUndefinedColumn,
                         "column \"{}\" named in DISTRIBUTE BY does not exist", name.name);
    }
    if (const auto& column = table.columns[*table.distribution_column]; !IsDistributable(column)) {
      return MakeErrorAt(name.position, sql_state::kUndefinedObject,
                         "cannot distribute by column \"{}\": type {} has no equality operator",
                         name.name, column.type.ToString());
    }
  }
  ChooseLayout(table);
  return {};
}

void DdlEditor::ChooseLayout(TableDefinition& table) {
  if (table.parent_id != 0) {  // It has the distribution and the clustered index of its parent.
    for (IndexDefinition& index : table.indexes) index.is_global = IsGlobal(table, index);
    return;
  }
  std::optional<ColumnPosition>& column = table.distribution_column;
  if (column && !IsDistributable(table.columns[*column])) {
    column.reset();
    table.is_distribution_explicit = false;
  }
  // A key that is still being built may yet be removed, so the rows cannot depend on it.
  const IndexDefinition* primary_key = table.FindPrimaryKey();
  if (primary_key != nullptr && primary_key->state != BuildState::kValid) primary_key = nullptr;
  if (!table.is_distribution_explicit) {
    const auto first = std::ranges::find_if(table.columns, IsDistributable);
    if (primary_key != nullptr) {
      column = primary_key->keys[0].GetColumn();
    } else if (!column && first != table.columns.end()) {
      column = static_cast<ColumnPosition>(first - table.columns.begin());
    }
  }
  for (IndexDefinition& index : table.indexes) {
    index.is_global = IsGlobal(table, index);
    index.is_clustered = &index == primary_key && !index.is_global;
  }
}

bool DdlEditor::IsGlobal(const TableDefinition& table, const IndexDefinition& index) {
  if (table.IsReplicated()) return false;
  if (index.is_declared_global) return index.keys[0].GetColumn() != table.distribution_column;
  return index.is_unique && !HasKeyColumn(index, *table.distribution_column);
}

void DdlEditor::ReplaceStorage(TableDefinition& table) {
  if (table.id != new_table_id_) {
    DropStorage(*catalog_->GetTable(table.id));
    table.storage_id = AllocateIdFor(table.id);
  }
  table.erased_column_count = table.CountDroppedColumns();
  for (IndexDefinition& index : table.indexes) {
    index.function_version = kFunctionVersion;
    index.stores_terms = CanStoreTerms(index);
    if (index.NeedsRebuild()) index.state = BuildState::kValid;
    if (index.is_clustered) {
      index.storage_id = table.storage_id;
    } else {
      index.storage_id = table.id == new_table_id_ ? index.id : AllocateIdFor(table.id);
    }
  }
}

void DdlEditor::DropStorage(const TableDefinition& table) {
  std::vector<StorageId> ids = {table.storage_id};
  for (const IndexDefinition& index : table.indexes) {
    if (!index.is_clustered) ids.push_back(index.storage_id);
  }
  ApplyChange({.dropped_storage_ids = std::move(ids)});
}

void DdlEditor::RewriteTable(TableDefinition table,
                             const std::map<ColumnPosition, ExpressionPtr>& values) {
  if (table.IsPartitioned()) UpdatePartitionCopies();
  auto old_table = catalog_->GetTable(table.id);
  ChooseLayout(table);
  ReplaceStorage(table);
  std::vector<ExpressionPtr> row;
  for (ColumnPosition position = 0; position < table.columns.size(); ++position) {
    ColumnDefinition& column = table.columns[position];
    column.missing_value = {};
    row.push_back(values.contains(position) ? values.at(position)
                  : column.is_dropped       ? MakeConstant(Value(), column.type)
                                            : MakeColumn(position, column.type));
  }
  StoreTable(std::move(table));
  const ObjectId table_id = old_table->id;
  if (table_id == new_table_id_) return;
  const auto catalog = CopyCatalog();
  RowWork rewrite = PlanRewrite(catalog, std::move(old_table), row);
  const std::vector<ObjectId> index_ids = RemoveUnconstrainedIndexes(rewrite);
  AddRowWork(std::move(rewrite));
  for (const ObjectId index_id : index_ids) {
    AddRowWork(PlanIndexFill(catalog, table_id, index_id, /*range=*/std::nullopt,
                             /*earlier_pass_count=*/0));
  }
}

Status DdlEditor::Apply(const ast::CreateTable& statement) {
  ASSIGN_OR_RETURN(const auto header, PrepareRelation(statement.name, statement.has_if_not_exists));
  if (!header) return {};
  TableDefinition table{*header};
  new_table_id_ = table.storage_id = table.id;
  RETURN_IF_ERROR(SetCommitAction(table, statement.commit_action));
  const TableDefinition* source = nullptr;
  const TableDefinition* parent = nullptr;
  for (size_t index = 0; index <= statement.columns.size(); ++index) {
    if (statement.like && statement.like->column_index == index) {
      ASSIGN_OR_RETURN(source, CopyColumns(*statement.like, table));
    }
    if (index < statement.columns.size())
      RETURN_IF_ERROR(DeclareColumn(table, statement.columns[index]));
  }
  if (statement.partition_of) {
    if (statement.distribution)
      return MakeError(sql_state::kInvalidTableDefinition,
                       "a partition has the distribution of its parent");
    ASSIGN_OR_RETURN(parent, OpenPartitionedTable(statement.partition_of->table));
    table.columns = parent->columns;
    for (ColumnDefinition& column : table.columns) column = CopyForPartition(column);
  }
  if (statement.partition_column) RETURN_IF_ERROR(SetPartitionKey(table, statement));
  RETURN_IF_ERROR(SetDistribution(table, statement.distribution));
  StoreTable(table);  // A default may name it.
  for (const ast::ColumnDefinition& column : statement.columns) {
    RETURN_IF_ERROR(DefineColumn(table, column));
  }
  StoreTable(std::move(table));
  if (source != nullptr) RETURN_IF_ERROR(CopyMembers(*statement.like, *source, header->id));
  RETURN_IF_ERROR(AddConstraints(header->id, statement.constraints));
  if (parent != nullptr)
    RETURN_IF_ERROR(AttachPartition(parent->id, header->id, *statement.partition_of));
  AddEventTriggers(header->id);
  return {};
}

Status DdlEditor::Apply(const ast::CreateTableAs& statement) {
  // A column can store a parameter's type, which may have changed since the statement was prepared.
  std::vector<Type> parameter_types;
  parameter_types.reserve(options_.parameter_types.size());
  for (const Type& type : options_.parameter_types) {
    parameter_types.push_back(GetCurrentType(*catalog_, type));
    if (type.id == TypeId::kEnum &&
        catalog_->Find<UserTypeDefinition>(type.enum_type->oid) == nullptr) {
      return MakeError(sql_state::kUndefinedObject, "the type of parameter ${} no longer exists",
                       parameter_types.size());
    }
  }
  BindContext context = GetBindContext();
  context.parameter_types = parameter_types;
  context.allows_parameters = !parameter_types.empty();
  context.variables = options_.variables;
  context.defines_table = true;
  ASSIGN_OR_RETURN(BindResult query, BindQuery(*statement.query, context));
  ASSIGN_OR_RETURN(const auto header, PrepareRelation(statement.name, statement.has_if_not_exists));
  if (!header) return {};
  if (statement.column_names.size() > query.columns.size()) {
    return MakeError(sql_state::kSyntaxError, "too many column names were specified");
  }
  TableDefinition table{*header};
  table.storage_id = table.id;
  RETURN_IF_ERROR(SetCommitAction(table, statement.commit_action));
  for (size_t index = 0; index < query.columns.size(); ++index) {
    const ResultColumn& column = query.columns[index];
    const bool is_renamed = index < statement.column_names.size();
    RETURN_IF_ERROR(
        AppendColumn(table, is_renamed ? statement.column_names[index] : column.name, column.type));
    table.columns.back().domain_id = column.domain_id;
    if (const auto* domain = catalog_->Find<UserTypeDefinition>(column.domain_id))
      table.columns.back().collation = domain->collation;
  }
  RETURN_IF_ERROR(SetDistribution(table, statement.distribution));
  StoreTable(std::move(table));
  if (!statement.is_without_data)
    AddRowWork(PlanFill(CopyCatalog(), header->id, std::move(query.statement)));
  return {};
}

Status DdlEditor::Apply(const ast::Truncate& statement) {
  std::vector<ObjectId> ids;
  for (const ast::QualifiedName& name : statement.tables) {
    ASSIGN_OR_RETURN(const Relation relation, ResolveRelation(*catalog_, options_.access, name));
    if (!relation.IsWritableTable()) {
      return MakeError(sql_state::kWrongObjectType, "\"{}\" is not a table", name.name);
    }
    RETURN_IF_ERROR(CheckIncludesPartitions(name, relation));
    if (std::ranges::count(ids, relation.GetId()) == 0) ids.push_back(relation.GetId());
  }
  for (size_t index = 0; index < ids.size(); ++index) {
    TableDefinition table = CopyTable(ids[index]);
    RETURN_IF_ERROR(CheckPrivilege(*catalog_, options_.access, table, kTruncatePrivilege, "table"));
    if (std::ranges::count(ids, table.parent_id) == 0) AddTruncateTriggers(table);
    for (const TableDefinition& partition : table.partitions)
      AddTruncateTriggers(*catalog_->GetTable(partition.id));
    for (const ForeignKeyDefinition& key : table.incoming_foreign_keys) {
      if (std::ranges::count(ids, key.table_id) > 0) continue;
      const std::string child = catalog_->GetTable(key.table_id)->name;
      if (!statement.is_cascade) {
        return Error{
            .code = sql_state::kFeatureNotSupported,
            .message = "cannot truncate a table referenced in a foreign key constraint",
            .detail = fmt::format("Table \"{}\" references \"{}\".", child, table.name),
            .hint = fmt::format(
                "Truncate table \"{}\" at the same time, or use TRUNCATE ... CASCADE.", child)};
      }
      AddNotice(sql_state::kSuccessfulCompletion,
                fmt::format("truncate cascades to table \"{}\"", child));
      ids.push_back(key.table_id);
    }
    ApplyChange({.consumed_table_ids = {table.id}});
    ReplaceStorage(table);
    table.truncation_id = table.storage_id;
    StoreTable(std::move(table));
    if (!statement.is_restart_identity) continue;
    for (const ObjectId id : ListOwnedSequences(ids[index])) {
      const SequenceDefinition& sequence = *catalog_->Find<SequenceDefinition>(id);
      RETURN_IF_ERROR(CheckOwner(sequence, "sequence"));
      RestartSequence(sequence, sequence.start);
    }
  }
  return {};
}

}  // namespace snapshard::sql
