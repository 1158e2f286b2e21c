// What a partition inherits from its partitioned table.

#include "sql/catalog/format.h"
#include "sql/catalog/partitions.h"
#include "sql/ddl/ddl_editor.h"

namespace snapshard::sql {
namespace {

// Makes the checks or the triggers of a partition follow `originals`. It adopts one of equal name.
template <typename Member>
void InheritMembers(const std::vector<Member>& originals, std::vector<Member>& members,
                    absl::FunctionRef<ObjectId()> allocate_id) {
  std::vector<Member> result;
  for (const Member& original : originals) {
    auto existing = std::ranges::find(members, original.id, &Member::parent_id);
    if (existing == members.end()) {
      existing = std::ranges::find_if(members, [&](const Member& member) {
        return std::same_as<Member, CheckDefinition> && member.name == original.name &&
               *member.condition == *original.condition;
      });
    }
    Member& copy = result.emplace_back(original);
    copy.parent_id = original.id;
    copy.id = existing == members.end() ? allocate_id() : existing->id;
    copy.comment = existing == members.end() ? "" : existing->comment;
    if (existing != members.end()) members.erase(existing);
  }
  std::ranges::copy_if(members, std::back_inserter(result),
                       [](const Member& member) { return member.parent_id == 0; });
  std::ranges::sort(result, {}, &Member::name);
  members = std::move(result);
}

void InheritForeignKeys(const TableDefinition& parent, TableDefinition& partition) {
  std::erase_if(partition.foreign_keys,
                [&](const ForeignKeyDefinition& key) { return !partition.OwnsKey(key); });
  std::ranges::copy(parent.foreign_keys, std::back_inserter(partition.foreign_keys));
  std::erase_if(partition.incoming_foreign_keys, [&](const ForeignKeyDefinition& key) {
    return key.referenced_table_id == parent.id;
  });
  std::ranges::copy(parent.incoming_foreign_keys,
                    std::back_inserter(partition.incoming_foreign_keys));
}

Error MakeUnsupportedError(const TableDefinition& partition, std::string_view feature) {
  return MakeError(sql_state::kFeatureNotSupported, R"({} is not supported for partition "{}")",
                   feature, partition.name);
}

Status CheckPartition(const TableDefinition& parent, const TableDefinition& partition) {
  const auto follows_column = [](const ColumnDefinition& original, const ColumnDefinition& copy) {
    return original.name == copy.name && original.type == copy.type &&
           original.domain_id == copy.domain_id && (copy.is_not_null || !original.is_not_null);
  };
  if (!std::ranges::equal(parent.columns, partition.columns, follows_column) ||
      parent.distribution_column != partition.distribution_column)
    return MakeError(sql_state::kInvalidTableDefinition,
                     R"(cannot change the inherited columns or the distribution of partition "{}")",
                     partition.name);
  const auto count_copies = [](const auto& members) {
    return std::ranges::count_if(members, [](const auto& member) { return member.parent_id != 0; });
  };
  if (count_copies(partition.indexes) != std::ssize(parent.indexes) ||
      count_copies(partition.triggers) !=
          std::ranges::count_if(parent.triggers, [](const auto& trigger) {
            return trigger.Has(TriggerDefinition::kRow);
          }))
    return MakeError(sql_state::kDependentObjectsStillExist,
                     R"(cannot drop an inherited index or trigger of partition "{}")",
                     partition.name);
  std::vector<ForeignKeyDefinition> inherited_keys = partition.foreign_keys;
  std::erase_if(inherited_keys, [&](const auto& key) { return partition.OwnsKey(key); });
  if (count_copies(partition.checks) != std::ssize(parent.checks) ||
      Encode(inherited_keys) != Encode(parent.foreign_keys))
    return MakeError(sql_state::kInvalidTableDefinition,
                     R"(cannot change an inherited constraint of partition "{}")", partition.name);
  if (std::ranges::adjacent_find(partition.checks, {}, &CheckDefinition::name) !=
          partition.checks.end() ||
      std::ranges::adjacent_find(partition.triggers, {}, &TriggerDefinition::name) !=
          partition.triggers.end())
    return MakeError(sql_state::kDuplicateObject,
                     R"(partition "{}" has another constraint or trigger of that name)",
                     partition.name);
  // A write through the parent plans none of these.
  for (const TriggerDefinition& trigger : partition.triggers) {
    const auto original =
        std::ranges::find(parent.triggers, trigger.parent_id, &TriggerDefinition::id);
    if (trigger.Has(TriggerDefinition::kRow) &&
        (original == parent.triggers.end() || original->firing_mode != trigger.firing_mode))
      return MakeUnsupportedError(partition, "a row trigger that differs from the parent's");
  }
  if (std::ranges::any_of(partition.indexes, [](const auto& index) {
        return index.is_deferrable || (index.is_global && index.parent_id == 0);
      }))
    return MakeUnsupportedError(
        partition, "a deferrable unique key, or an own one without the distribution column,");
  if (partition.incoming_foreign_keys.size() != parent.incoming_foreign_keys.size())
    return MakeUnsupportedError(partition, "a direct reference by a foreign key");
  return {};
}

}  // namespace

ColumnDefinition DdlEditor::CopyForPartition(ColumnDefinition column) {
  // As in PostgreSQL 15, only an insertion into the parent draws from its identity.
  if (std::exchange(column.identity, IdentityKind::kNone) != IdentityKind::kNone)
    column.default_value = nullptr;
  column.comment.clear();
  return column;
}

bool DdlEditor::IsSameIndex(const IndexDefinition& left, const IndexDefinition& right) {
  const auto describe_index = [](const IndexDefinition& index) {
    return Encode(std::tie(index.keys, index.included_columns, index.predicate, index.is_unique,
                           index.is_nulls_not_distinct, index.constraint, index.method,
                           index.operator_classes));
  };
  return describe_index(left) == describe_index(right);
}

void DdlEditor::StorePartitionedTable(TableDefinition parent) {
  changed_parent_ids_.insert(parent.id);
  const auto old_parent = catalog_->GetTable(parent.id);
  const ColumnDefinition& key = parent.columns[*parent.partition_column];
  if (old_parent != nullptr &&
      (key.is_dropped || key.type != old_parent->columns[*parent.partition_column].type)) {
    inheritance_status_ =
        MakeError(sql_state::kInvalidTableDefinition,
                  R"(cannot drop or alter the partition key of table "{}")", parent.name);
  }
  std::vector<TriggerDefinition> row_triggers = parent.triggers;
  std::erase_if(row_triggers,
                [](const auto& trigger) { return !trigger.Has(TriggerDefinition::kRow); });
  for (TableDefinition& copy : parent.partitions) {
    TableDefinition partition = CopyTable(copy.id);
    partition.parent_id = parent.id;
    partition.bound = copy.bound;
    partition.partition_condition = MakePartitionCondition(parent, copy.bound);
    InheritColumns(*old_parent, parent, partition);
    InheritIndexes(*old_parent, parent, partition);
    InheritMembers(parent.checks, partition.checks, [&] { return AllocateId(); });
    InheritMembers(row_triggers, partition.triggers, [&] { return AllocateId(); });
    InheritForeignKeys(parent, partition);
    ApplyDomains(partition);
    if (Encode(partition) != Encode(*catalog_->GetTable(copy.id)))
      StoreUnchanged(copy.id, partition);
    copy = std::move(partition);
  }
  StoreUnchanged(parent.id, parent);
}

void DdlEditor::InheritColumns(const TableDefinition& old_parent, const TableDefinition& parent,
                               TableDefinition& partition) {
  for (ColumnPosition position = 0; position < parent.columns.size(); ++position) {
    ColumnDefinition column = CopyForPartition(parent.columns[position]);
    if (position >= partition.columns.size()) {
      partition.columns.push_back(std::move(column));
      continue;
    }
    const ColumnDefinition& previous = old_parent.columns[position];
    ColumnDefinition& own = partition.columns[position];
    const auto uses_column = [&](const ForeignKeyDefinition& key) {
      return partition.OwnsKey(key) && std::ranges::count(key.columns, position) > 0;
    };
    if ((column.is_dropped != own.is_dropped || column.type != own.type) &&
        (!ListDependentViews(partition.id, position).empty() || !partition.policies.empty() ||
         std::ranges::any_of(partition.foreign_keys, uses_column)))
      inheritance_status_ = MakeUnsupportedError(
          partition, "changing a column that its own view, policy or foreign key may use");
    if (column.is_dropped) {
      std::erase_if(partition.checks,
                    [&](const auto& check) { return UsesColumn(check.condition, position); });
    } else {
      column.comment = own.comment;
      if (column.is_not_null == previous.is_not_null) column.is_not_null = own.is_not_null;
      if (has_only_ || own.identity != IdentityKind::kNone ||
          (column.type == own.type &&
           Encode(parent.columns[position].default_value) == Encode(previous.default_value))) {
        column.identity = own.identity;
        column.default_value = own.default_value;
        column.has_domain_default = own.has_domain_default;
      }
    }
    own = std::move(column);
  }
  if (const Status status = RebindExpressions(*catalog_->GetTable(partition.id), partition);
      !status.IsOk())
    inheritance_status_ = status;
}

void DdlEditor::InheritIndexes(const TableDefinition& old_parent, const TableDefinition& parent,
                               TableDefinition& partition) {
  const bool is_rewritten = parent.storage_id != old_parent.storage_id;
  for (IndexDefinition& index : partition.indexes) {
    // A failed build leaves the index that it has adopted.
    const IndexDefinition* original = old_parent.FindIndex(index.parent_id);
    if (original != nullptr && parent.FindIndex(original->id) == nullptr &&
        original->builder_id != index.builder_id)
      index.parent_id = 0;
  }
  std::erase_if(partition.indexes, [&](const IndexDefinition& index) {
    bool is_removed = index.parent_id != 0 && parent.FindIndex(index.parent_id) == nullptr;
    for (ColumnPosition position = 0; position < parent.columns.size(); ++position)
      is_removed |= parent.columns[position].is_dropped && IsIndexedColumn(index, position);
    if (is_removed && !is_rewritten) ApplyChange({.dropped_storage_ids = {index.storage_id}});
    return is_removed;
  });
  for (IndexDefinition copy : parent.indexes) {
    copy.parent_id = copy.id;
    auto existing = std::ranges::find(partition.indexes, copy.id, &IndexDefinition::parent_id);
    if (existing == partition.indexes.end()) {
      existing = std::ranges::find_if(partition.indexes, [&](const IndexDefinition& index) {
        return index.parent_id == 0 && index.state == BuildState::kValid &&
               IsSameIndex(index, copy);
      });
    }
    if (existing == partition.indexes.end()) {
      if (copy.constraint == IndexConstraint::kPrimaryKey && partition.FindPrimaryKey() != nullptr)
        inheritance_status_ =
            MakeError(sql_state::kInvalidTableDefinition,
                      R"(multiple primary keys for table "{}" are not allowed)", partition.name);
      copy.id = AllocateId();
      copy.storage_id = copy.is_clustered ? partition.storage_id : copy.id;
      if (copy.constraint_id != 0) copy.constraint_id = AllocateId();
      copy.is_unnamed = has_only_;
      copy.name =
          has_only_ ? ChooseName(partition, "", "unnamed") : ChooseIndexName(partition, copy);
      copy.comment = copy.constraint_comment = "";
      partition.indexes.push_back(std::move(copy));
      continue;
    }
    existing->parent_id = copy.id;
    existing->is_clustered = copy.is_clustered;
    const IndexDefinition* previous = old_parent.FindIndex(copy.id);
    if (previous == nullptr || !previous->NeedsRebuild() || is_rewritten) continue;
    existing->state = copy.state;
    existing->function_version = copy.function_version;
    if (previous->storage_id != copy.storage_id)
      ApplyChange({.dropped_storage_ids = {std::exchange(existing->storage_id, AllocateId())}});
  }
  partition.distribution_column = parent.distribution_column;
  partition.is_distribution_explicit = parent.is_distribution_explicit;
  ChooseLayout(partition);
  if (!is_rewritten) return;
  ApplyChange({.consumed_table_ids = {partition.id}});
  ReplaceStorage(partition);
  if (parent.truncation_id != old_parent.truncation_id)
    partition.truncation_id = partition.storage_id;
}

bool DdlEditor::NameInheritedIndex(TableDefinition& table, const IndexDefinition& index) {
  for (IndexDefinition& inherited : table.indexes) {
    if (!inherited.is_unnamed || !IsSameIndex(inherited, index)) continue;
    inherited.name = index.name;
    inherited.is_unnamed = false;
    StoreTable(table);
    return true;
  }
  return false;
}

Status DdlEditor::CheckPartitionedTables() const {
  for (const ObjectId id : changed_parent_ids_) {
    const auto* parent = catalog_->Find<TableDefinition>(id);
    if (parent == nullptr) continue;
    RETURN_IF_ERROR(inheritance_status_);
    for (const IndexDefinition& index : parent->indexes) {
      if ((index.is_unique || index.is_deferrable) &&
          std::ranges::count(index.keys, parent->partition_column, &IndexKey::GetColumn) == 0)
        return MakeError(
            sql_state::kFeatureNotSupported,
            R"(unique constraint on partitioned table "{}" must include its partition column)",
            parent->name);
    }
    for (const TableDefinition& partition : parent->partitions)
      RETURN_IF_ERROR(CheckPartition(*parent, partition));
  }
  return {};
}

}  // namespace snapshard::sql
