// PARTITION BY, and attaching and detaching partitions.

#include "sql/catalog/partitions.h"

#include "sql/catalog/user_types.h"
#include "sql/ddl/ddl_editor.h"
#include "sql/expression/bounded_evaluation.h"

namespace snapshard::sql {
namespace {

// The parent's definition, and each plan that writes through it, has a copy of every partition.
constexpr size_t kMaxPartitionCount = 1000;

bool IsKeyword(const ast::Expression& expression, const char* keyword) {
  const auto* reference = expression.GetIf<ast::ColumnReference>();
  return reference != nullptr && reference->names == ast::NameList{keyword};
}

// Returns, for each column of `table`, a reference to that of `parent`, or null if it is dropped.
Result<std::vector<ExpressionPtr>> MatchColumns(const TableDefinition& parent,
                                                const TableDefinition& table) {
  std::vector<ExpressionPtr> columns(table.columns.size());
  std::optional<ColumnPosition> previous_position;
  const auto make_mismatch_error = [&](const std::string& name) {
    return MakeError(sql_state::kDatatypeMismatch, R"(tables "{}" and "{}" differ in column "{}")",
                     parent.name, table.name, name);
  };
  for (const ColumnDefinition& column : table.columns) {
    if (!column.is_dropped && !parent.FindColumn(column.name))
      return make_mismatch_error(column.name);
  }
  for (ColumnPosition position = 0; position < parent.columns.size(); ++position) {
    const ColumnDefinition& column = parent.columns[position];
    if (column.is_dropped) continue;
    const std::optional<ColumnPosition> own_position = table.FindColumn(column.name);
    if (!own_position) return make_mismatch_error(column.name);
    const ColumnDefinition& own = table.columns[*own_position];
    if (own.type != column.type || own.domain_id != column.domain_id ||
        own.is_generated != column.is_generated || (column.is_not_null && !own.is_not_null))
      return make_mismatch_error(column.name);
    if (own_position < std::exchange(previous_position, own_position))
      return MakeError(sql_state::kFeatureNotSupported,
                       "a partition with another order of columns is not supported");
    columns[*own_position] = MakeColumn(position, column.type);
  }
  return columns;
}

// `columns` is the result of MatchColumns().
void RenumberColumns(const TableDefinition& parent, std::span<const ExpressionPtr> columns,
                     TableDefinition& table) {
  const auto renumber = [&](ExpressionPtr& expression) {
    if (expression != nullptr) expression = SubstituteColumns(expression, columns);
  };
  const auto renumber_list = [&](std::vector<ColumnPosition>& positions) {
    for (ColumnPosition& position : positions) position = columns[position]->index;
  };
  VisitStoredExpressions(table, renumber);
  for (auto& [position, grants] : std::exchange(table.column_grants, {})) {
    if (columns[position] != nullptr)
      table.column_grants[columns[position]->index] = std::move(grants);
  }
  for (const ColumnDefinition& column : std::exchange(table.columns, parent.columns)) {
    if (!column.is_dropped) table.columns[*parent.FindColumn(column.name)] = column;
  }
  for (ForeignKeyDefinition& key : table.foreign_keys) renumber_list(key.columns);
  for (IndexDefinition& index : table.indexes) renumber_list(index.included_columns);
}

bool IsSameForeignKey(const ForeignKeyDefinition& left, ForeignKeyDefinition right) {
  std::tie(right.id, right.name, right.table_id, right.comment) =
      std::tie(left.id, left.name, left.table_id, left.comment);
  return Encode(left) == Encode(right);
}

// Gives the inherited keys of `partition` the comments of the keys of `table` that they replace.
// Returns whether there is any.
bool CopyKeyComments(const TableDefinition& table, TableDefinition& partition) {
  bool is_changed = false;
  for (ForeignKeyDefinition& key : partition.foreign_keys) {
    const auto own_key =
        std::ranges::find_if(table.foreign_keys, std::bind_front(IsSameForeignKey, key));
    if (partition.OwnsKey(key) || own_key == table.foreign_keys.end() || own_key->comment.empty())
      continue;
    key.comment = own_key->comment;
    is_changed = true;
  }
  return is_changed;
}

}  // namespace

Status DdlEditor::SetPartitionKey(TableDefinition& table, const ast::CreateTable& statement) const {
  ASSIGN_OR_RETURN(table.partition_column, ResolveColumn(table, *statement.partition_column));
  table.is_list_partitioned = statement.is_list_partitioned;
  const ColumnDefinition& column = table.columns[*table.partition_column];
  if (column.is_generated)
    return MakeError(sql_state::kInvalidObjectDefinition,
                     "cannot use generated column in partition key");
  return CheckIndexKeys({{MakeColumn(*table.partition_column, column.type)}});
}

Result<const TableDefinition*> DdlEditor::OpenPartitionedTable(const ast::QualifiedName& name) {
  ASSIGN_OR_RETURN(const Relation relation, OpenRelation(name, ast::ObjectKind::kTable));
  if (relation.table->IsPartitioned()) return relation.table;
  return MakeError(sql_state::kInvalidObjectDefinition, R"(table "{}" is not partitioned)",
                   name.name);
}

Result<PartitionBound> DdlEditor::BindPartitionBound(const TableDefinition& parent,
                                                     const ast::Partition& node) const {
  if (node.values.empty()) return PartitionBound{.is_default = true};
  if (node.is_list != parent.is_list_partitioned || (!node.is_list && node.values.size() != 2))
    return MakeError(sql_state::kInvalidTableDefinition,
                     "invalid bound specification for partition key {}",
                     FormatPartitionKey(parent));
  const Error range_error =
      MakeError(sql_state::kInvalidObjectDefinition,
                "the range of a partition cannot be empty or have a NULL bound");
  const ColumnDefinition& column = parent.columns[*parent.partition_column];
  const auto* domain = catalog_->Find<UserTypeDefinition>(column.domain_id);
  Row values;
  for (const ast::ExpressionPointer& expression : node.values) {
    const bool is_lower = values.empty();
    Value& value = values.emplace_back();
    if (!node.is_list && IsKeyword(*expression, is_lower ? "minvalue" : "maxvalue")) continue;
    if (!node.is_list && IsKeyword(*expression, is_lower ? "maxvalue" : "minvalue"))
      return range_error;
    ASSIGN_OR_RETURN(const ExpressionPtr bound,
                     BindDefault(parent, *parent.partition_column, *expression));
    if (bound != nullptr && bound->Has(Expression::kAsync))
      return MakeError(
          sql_state::kFeatureNotSupported,
          "a sequence or a user-defined function is not supported in a partition bound");
    if (bound != nullptr) {
      ASSIGN_OR_RETURN(value, EvaluateWithBoundedCost(*bound, {}, options_.evaluation));
    }
    // A backup can have a bound that precedes a check, or that an earlier release has accepted.
    if (domain != nullptr && !options_.access.is_restoring) {
      const ExpressionPtr check = AddDomainChecks(*domain, MakeConstant(value, column.type));
      RETURN_IF_ERROR(EvaluateWithBoundedCost(*check, {}, options_.evaluation).GetStatus());
    }
    if (!node.is_list && value.IsNull()) return range_error;
  }
  if (node.is_list) return PartitionBound{.values = std::move(values)};
  if (!values[0].IsNull() && !values[1].IsNull() && CompareValues(values[0], values[1]) >= 0)
    return range_error;
  return PartitionBound{.lower = values[0], .upper = values[1]};
}

Status DdlEditor::ApplyPartitionAction(const ast::AlterTable& statement, const Relation& relation) {
  const ast::AlterTableAction& action = statement.actions[0];
  ASSIGN_OR_RETURN(const Relation partition, OpenRelation(action.partition.table, statement.kind));
  if (statement.kind == ast::ObjectKind::kIndex) {
    // An index of the parent has that of each partition from its creation on.
    if (partition.index->parent_id == relation.GetId()) return {};
    // A dump names equal indexes before it attaches them, so their roles may have to be exchanged.
    TableDefinition table = *partition.table;
    IndexDefinition& index =
        *std::ranges::find(table.indexes, partition.GetId(), &IndexDefinition::id);
    const auto copy =
        std::ranges::find(table.indexes, relation.GetId(), &IndexDefinition::parent_id);
    const auto is_built = [](const IndexDefinition& other) {
      return other.state == BuildState::kValid && other.builder_id == kInvalidTransactionId;
    };
    if (copy != table.indexes.end() && IsSameIndex(*copy, index) && is_built(*copy) &&
        is_built(index)) {
      // A restore matches equal indexes with those of the parent by their order.
      std::swap(*copy, index);
      std::swap(copy->parent_id, index.parent_id);
      StoreTable(std::move(table));
      return {};
    }
    return MakeError(sql_state::kObjectNotInPrerequisiteState,
                     R"(cannot attach index "{}" as a partition of index "{}")",
                     partition.GetName(), relation.GetName());
  }
  ASSIGN_OR_RETURN(const TableDefinition* parent, OpenPartitionedTable(statement.name));
  has_only_ = false;
  if (action.kind == ast::AlterTableAction::Kind::kAttachPartition)
    return AttachPartition(parent->id, partition.GetId(), action.partition);
  if (partition.table->parent_id != parent->id)
    return MakeError(sql_state::kUndefinedTable,
                     R"(relation "{}" is not a partition of relation "{}")", partition.GetName(),
                     parent->name);
  if (action.is_concurrent && options_.access.is_strict &&
      parent->partitions.back().bound.is_default)
    return MakeError(sql_state::kObjectNotInPrerequisiteState,
                     "cannot detach partitions concurrently when a default partition exists");
  DetachPartitions(parent->id, {partition.GetId()});
  TableDefinition table = CopyTable(partition.GetId());
  for (ForeignKeyDefinition key : partition.table->foreign_keys) {
    if (key.table_id != parent->id) continue;
    key.id = AllocateId();
    key.table_id = table.id;
    if (HasConstraint(table, key.name)) key.name = ChooseName(table, "", "fkey");
    table.foreign_keys.push_back(std::move(key));
  }
  StoreTable(table);
  for (const ForeignKeyDefinition& key : table.foreign_keys) {
    if (key.referenced_table_id == parent->id) AddValidation(table.id, key.id);
  }
  return {};
}

Status DdlEditor::ConformToParent(const TableDefinition& parent, TableDefinition table) {
  const auto old_table = catalog_->GetTable(table.id);
  ASSIGN_OR_RETURN(const std::vector<ExpressionPtr> columns, MatchColumns(parent, table));
  const bool has_same_positions = std::ranges::equal(
      parent.columns, table.columns, {}, &ColumnDefinition::name, &ColumnDefinition::name);
  if (!has_same_positions) {
    if (!table.triggers.empty() || !ListDependentViews(table.id).empty() ||
        !ListOwnedSequences(table.id).empty())
      return MakeError(sql_state::kFeatureNotSupported,
                       "attaching a table with triggers, views or sequences is not supported if it "
                       "and the parent differ in their dropped columns");
    RenumberColumns(parent, columns, table);
  }
  for (const CheckDefinition& check : parent.checks) {
    const auto own = std::ranges::find(table.checks, check.name, &CheckDefinition::name);
    if (own != table.checks.end() && !(*own->condition == *check.condition) &&
        table.id != new_table_id_)
      return MakeError(sql_state::kDatatypeMismatch,
                       R"(child table "{}" has different definition for check constraint "{}")",
                       table.name, check.name);
    if (own == table.checks.end() && table.id != new_table_id_ && check.state == BuildState::kValid)
      return MakeError(sql_state::kDatatypeMismatch, R"(child table is missing constraint "{}")",
                       check.name);
  }
  const IndexDefinition* key = parent.FindClusteredIndex();
  const IndexDefinition* own_key = table.FindClusteredIndex();
  const auto has_same_missing_value = [](const ColumnDefinition& left,
                                         const ColumnDefinition& right) {
    return Encode(left.missing_value) == Encode(right.missing_value);
  };
  if (has_same_positions && table.distribution_column == parent.distribution_column &&
      (key != nullptr && own_key != nullptr ? IsSameIndex(*key, *own_key) : key == own_key) &&
      std::ranges::equal(parent.columns, table.columns, has_same_missing_value))
    return {};

  if (key != nullptr && table.FindPrimaryKey() == nullptr) {
    table.indexes.push_back({.id = AllocateId(),
                             .name = ChooseIndexName(table, *key),
                             .keys = key->keys,
                             .is_unique = true,
                             .constraint = IndexConstraint::kPrimaryKey,
                             .constraint_id = AllocateId()});
  }
  table.distribution_column = parent.distribution_column;
  for (IndexDefinition& index : table.indexes) {
    index.is_global = IsGlobal(table, index);
    index.is_clustered = key != nullptr && IsSameIndex(index, *key);
  }
  ReplaceStorage(table);
  std::vector<ExpressionPtr> row;
  row.reserve(table.columns.size());
  for (const ColumnDefinition& column : table.columns)
    row.push_back(column.is_dropped ? MakeConstant({}, column.type)
                                    : MakeColumn(*old_table->FindColumn(column.name), column.type));
  StoreTable(std::move(table));
  if (old_table->id != new_table_id_) AddRowWork(PlanRewrite(CopyCatalog(), old_table, row));
  return {};
}

Status DdlEditor::AttachPartition(ObjectId parent_id, ObjectId table_id,
                                  const ast::Partition& node) {
  TableDefinition table = CopyTable(table_id);
  if (table.IsPartitioned())
    return MakeError(sql_state::kFeatureNotSupported,
                     "a partition that is partitioned itself is not supported");
  if (table.parent_id != 0)
    return MakeError(sql_state::kWrongObjectType, R"("{}" is already a partition)", table.name);
  VisitMembers(table, [&](const auto& member) {
    depends_on_build_ |= member.builder_id != kInvalidTransactionId;
  });
  RETURN_IF_ERROR(ConformToParent(*catalog_->GetTable(parent_id), std::move(table)));
  const auto standalone_table = catalog_->GetTable(table_id);
  table = *standalone_table;
  const auto has_key = [](const TableDefinition& owner, const ForeignKeyDefinition& key) {
    return std::ranges::any_of(owner.foreign_keys, std::bind_front(IsSameForeignKey, key));
  };
  if (std::erase_if(table.foreign_keys, [&](const auto& key) {
        return has_key(*catalog_->GetTable(parent_id), key);
      }) > 0)
    StoreTable(table);

  TableDefinition parent = CopyTable(parent_id);
  if (parent.partitions.size() == kMaxPartitionCount)
    return MakeError(sql_state::kProgramLimitExceeded, "a table can have at most {} partitions",
                     kMaxPartitionCount);
  ASSIGN_OR_RETURN(table.bound, BindPartitionBound(parent, node));
  const ExpressionPtr condition = MakePartitionCondition(parent, table.bound);
  for (const TableDefinition& other : parent.partitions) {
    if (HaveCommonValue(table.bound, other.bound))
      return MakeError(sql_state::kInvalidObjectDefinition,
                       R"(partition "{}" would overlap partition "{}")", table.name, other.name);
    if (other.bound.is_default)
      AddRowWork(PlanBoundValidation(CopyCatalog(), other.id, MakeNot(condition)));
  }
  if (table_id != new_table_id_)
    AddRowWork(PlanBoundValidation(CopyCatalog(), table_id, condition));
  const auto next = std::ranges::find_if(parent.partitions, [&](const TableDefinition& other) {
    return other.bound.is_default ||
           (!table.bound.upper.IsNull() &&
            CanSatisfy(other.bound, Comparison::kGreaterOrEqual, table.bound.upper));
  });
  parent.partitions.insert(next, std::move(table));
  VisitMembers(parent, [&](const auto& member) {
    depends_on_build_ |= member.builder_id != kInvalidTransactionId;
  });
  StorePartitionedTable(parent);
  if (auto partition = CopyTable(table_id); CopyKeyComments(*standalone_table, partition))
    StoreTable(std::move(partition));
  UpdatePartitionCopies();
  for (const IndexDefinition& index : CopyTable(table_id).indexes) {
    if (standalone_table->FindIndex(index.id) == nullptr || !index.peer_storage_ids.empty())
      AddValidation(table_id, index.id);
  }
  for (const ForeignKeyDefinition& key : parent.foreign_keys) {
    if (!has_key(*standalone_table, key)) AddValidation(table_id, key.id);
  }
  return {};
}

void DdlEditor::DetachPartitions(ObjectId parent_id, const std::set<ObjectId>& ids) {
  for (const ObjectId id : ids) {
    TableDefinition table = CopyTable(id);
    table.parent_id = 0;
    table.bound = {};
    table.partition_condition = nullptr;
    std::erase_if(table.incoming_foreign_keys,
                  [&](const auto& key) { return key.referenced_table_id != id; });
    std::erase_if(table.foreign_keys, [&](const auto& key) { return !table.OwnsKey(key); });
    std::erase_if(table.triggers, [](const auto& trigger) { return trigger.parent_id != 0; });
    for (IndexDefinition& index : table.indexes) {
      index.parent_id = 0;
      index.peer_storage_ids.clear();
    }
    for (CheckDefinition& check : table.checks) check.parent_id = 0;
    StoreUnchanged(id, table);
  }
  TableDefinition parent = CopyTable(parent_id);
  std::erase_if(parent.partitions,
                [&](const auto& partition) { return ids.contains(partition.id); });
  VisitMembers(parent, [&](const auto& member) {
    depends_on_build_ |= member.builder_id != kInvalidTransactionId;
  });
  StorePartitionedTable(parent);
  for (const ForeignKeyDefinition& key : parent.incoming_foreign_keys)
    AddValidation(key.table_id, key.id);
}

}  // namespace snapshard::sql
