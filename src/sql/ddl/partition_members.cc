// What a partition inherits from its partitioned table.

#include "common/cluster_version.h"
#include "sql/catalog/format.h"
#include "sql/catalog/function_versions.h"
#include "sql/catalog/partition_defects.h"
#include "sql/catalog/partitions.h"
#include "sql/ddl/ddl_editor.h"

namespace snapshard::sql {
namespace {

// Whether the own check `check` of a partition can become the copy of `original`.
bool CanAdopt(const CheckDefinition& original, const CheckDefinition& check) {
  return check.parent_id == 0 && check.builder_id == kInvalidTransactionId &&
         !original.not_null_column && check.name == original.name &&
         *check.condition == *original.condition;
}

// Makes the checks or the triggers of a partition follow `originals`. Returns an error if a check
// that it adopts is not valid, although its original is or will be.
template <typename Member>
Status InheritMembers(const std::vector<Member>& originals, std::vector<Member>& members,
                      absl::FunctionRef<ObjectId()> allocate_id) {
  Status status;
  std::vector<Member> result;
  for (const Member& original : originals) {
    auto existing = std::ranges::find(members, original.id, &Member::parent_id);
    Member& copy = result.emplace_back(original);
    if constexpr (std::same_as<Member, CheckDefinition>) {
      if (existing == members.end()) {
        existing = std::ranges::find_if(members, std::bind_front(CanAdopt, std::cref(original)));
        if (existing != members.end() && existing->state == BuildState::kNotValid &&
            original.state != BuildState::kNotValid) {
          status =
              MakeError(sql_state::kInvalidObjectDefinition,
                        R"(constraint "{}" conflicts with NOT VALID constraint on a partition)",
                        original.name);
        }
      }
      // An adopted check is no part of the build of `original`.
      if (existing != members.end() && existing->builder_id == kInvalidTransactionId) {
        copy.builder_id = kInvalidTransactionId;
        if (existing->state == BuildState::kValid) copy.state = BuildState::kValid;
      }
    }
    copy.parent_id = original.id;
    copy.id = existing == members.end() ? allocate_id() : existing->id;
    copy.comment = existing == members.end() ? "" : existing->comment;
    if (existing != members.end()) members.erase(existing);
  }
  std::ranges::copy_if(members, std::back_inserter(result),
                       [](const Member& member) { return member.parent_id == 0; });
  std::ranges::sort(result, {}, &Member::name);
  members = std::move(result);
  return status;
}

// A failed build leaves the indexes or checks that it has adopted.
template <typename Member>
void ReleaseAdoptedMembers(const std::vector<Member>& old_originals,
                           const std::vector<Member>& originals, std::vector<Member>& members) {
  for (Member& member : members) {
    const auto original = std::ranges::find(old_originals, member.parent_id, &Member::id);
    if (original != old_originals.end() && original->builder_id != member.builder_id &&
        std::ranges::count(originals, member.parent_id, &Member::id) == 0)
      member.parent_id = 0;
  }
}

// Requires: SpansPartitions(parent, index).
Status CheckSpanningKey(const TableDefinition& parent, const IndexDefinition& index) {
  // Each insertion searches all partitions, and each partition's definition lists the others.
  constexpr size_t kMaxPartitionCount = 128;
  if (index.is_deferrable || index.constraint == IndexConstraint::kPrimaryKey) {
    Error error = MakeError(
        sql_state::kFeatureNotSupported,
        R"(a primary or deferrable key of partitioned table "{}" must include its partition column)",
        parent.name);
    error.hint = "A UNIQUE constraint that is not deferrable may omit it.";
    return error;
  }
  if (GetActiveClusterVersion() < 6) {
    return MakeError(sql_state::kFeatureNotSupported,
                     R"(unique constraint on partitioned table "{}" must include its partition )"
                     "column before cluster version 6",
                     parent.name);
  }
  if (parent.partitions.size() <= kMaxPartitionCount) return {};
  return MakeError(sql_state::kProgramLimitExceeded,
                   R"(table "{}" can have at most {} partitions, because its unique key "{}" )"
                   "omits the partition column",
                   parent.name, kMaxPartitionCount, index.name);
}

// Derives the `peer_storage_ids` of `partition`, an element of `parent.partitions`. Returns whether
// they have changed.
bool UpdatePeerStorage(const TableDefinition& parent, TableDefinition& partition) {
  bool is_changed = false;
  for (IndexDefinition& index : partition.indexes) {
    const IndexDefinition* original =
        index.parent_id == 0 ? nullptr : parent.FindIndex(index.parent_id);
    std::vector<StorageId> ids;
    if (original != nullptr && SpansPartitions(parent, *original) &&
        CheckSpanningKey(parent, *original).IsOk()) {
      for (const TableDefinition& peer : parent.partitions) {
        const IndexDefinition* copy = peer.FindIndex(original->id);
        if (&peer != &partition && copy != nullptr) ids.push_back(copy->storage_id);
      }
    }
    is_changed |= index.peer_storage_ids != ids;
    index.peer_storage_ids = std::move(ids);
  }
  return is_changed;
}

bool HasPeerStorage(const TableDefinition& partition) {
  return std::ranges::any_of(partition.indexes,
                             [](const auto& index) { return !index.peer_storage_ids.empty(); });
}

bool HasDefect(const Catalog& catalog, ObjectId table_id, const PartitionDefect& defect) {
  const auto* table = catalog.Find<TableDefinition>(table_id);
  return table != nullptr && table->parent_id != 0 &&
         std::ranges::any_of(ListPartitionDefects(*catalog.GetTable(table->parent_id), *table),
                             [&](const PartitionDefect& other) {
                               return other.kind == defect.kind &&
                                      other.subject_id == defect.subject_id;
                             });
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
                           index.operator_classes, index.is_declared_global));
  };
  return describe_index(left) == describe_index(right);
}

void DdlEditor::StorePartitionedTable(TableDefinition parent) {
  changed_parent_ids_.insert(parent.id);
  outdated_parent_ids_.erase(parent.id);
  const auto old_parent = catalog_->GetTable(parent.id);
  const ColumnDefinition& key = parent.columns[*parent.partition_column];
  const ColumnDefinition& old_key =
      old_parent == nullptr ? key : old_parent->columns[*parent.partition_column];
  // Another domain could reject a bound.
  if (key.is_dropped || key.type != old_key.type || key.domain_id != old_key.domain_id) {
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
    ReleaseAdoptedMembers(old_parent->indexes, parent.indexes, partition.indexes);
    ReleaseAdoptedMembers(old_parent->checks, parent.checks, partition.checks);
    InheritColumns(parent, partition);
    InheritIndexes(*old_parent, parent, partition);
    const auto allocate_id = [&] { return AllocateId(); };
    for (const Status& status : {InheritMembers(parent.checks, partition.checks, allocate_id),
                                 InheritMembers(row_triggers, partition.triggers, allocate_id)}) {
      if (!status.IsOk()) inheritance_status_ = status;
    }
    InheritForeignKeys(parent, partition);
    ApplyDomains(partition);
    if (Encode(partition) != Encode(*catalog_->GetTable(copy.id)))
      StoreUnchanged(copy.id, partition);
    copy = std::move(partition);
  }
  StoreUnchanged(parent.id, parent);
  if (std::ranges::any_of(parent.indexes, std::bind_front(SpansPartitions, std::cref(parent))) ||
      std::ranges::any_of(parent.partitions, HasPeerStorage))
    outdated_parent_ids_.insert(parent.id);
}

void DdlEditor::UpdatePartitionCopies() {
  for (const ObjectId id : std::exchange(outdated_parent_ids_, {})) {
    if (catalog_->Find<TableDefinition>(id) == nullptr) continue;
    TableDefinition parent = CopyTable(id);
    for (TableDefinition& copy : parent.partitions) copy = CopyTable(copy.id);
    for (TableDefinition& copy : parent.partitions) {
      if (UpdatePeerStorage(parent, copy)) StoreUnchanged(copy.id, copy);
    }
    StoreUnchanged(id, std::move(parent));
  }
}

std::vector<ObjectId> DdlEditor::ListPartitionIds(ObjectId table_id) const {
  std::vector<ObjectId> ids;
  for (const TableDefinition& partition : catalog_->Find<TableDefinition>(table_id)->partitions)
    ids.push_back(partition.id);
  return ids;
}

// A partition keeps its own default, identity, comment and NOT NULL. An action that changes those
// is applied to each partition.
void DdlEditor::InheritColumns(const TableDefinition& parent, TableDefinition& partition) {
  for (ColumnPosition position = 0; position < parent.columns.size(); ++position) {
    ColumnDefinition column = CopyForPartition(parent.columns[position]);
    if (position >= partition.columns.size()) {
      partition.columns.push_back(std::move(column));
      continue;
    }
    ColumnDefinition& own = partition.columns[position];
    if (column.is_dropped) {
      std::erase_if(partition.checks,
                    [&](const auto& check) { return UsesColumn(check.condition, position); });
    } else {
      column.comment = own.comment;
      column.is_not_null |= own.is_not_null;
      if (column.is_generated == own.is_generated) {
        column.identity = own.identity;
        column.default_value = own.default_value;
        column.has_domain_default = own.has_domain_default;
      }
    }
    own = std::move(column);
  }
}

void DdlEditor::InheritForeignKeys(const TableDefinition& parent, TableDefinition& partition) {
  std::vector<ForeignKeyDefinition> copies = parent.foreign_keys;
  for (ForeignKeyDefinition& copy : copies) {
    const auto old = std::ranges::find(partition.foreign_keys, copy.id, &ForeignKeyDefinition::id);
    copy.comment = old == partition.foreign_keys.end() ? "" : old->comment;
  }
  std::erase_if(partition.foreign_keys,
                [&](const ForeignKeyDefinition& key) { return !partition.OwnsKey(key); });
  std::ranges::move(copies, std::back_inserter(partition.foreign_keys));
  std::erase_if(partition.incoming_foreign_keys, [&](const ForeignKeyDefinition& key) {
    return key.referenced_table_id == parent.id;
  });
  std::ranges::copy(parent.incoming_foreign_keys,
                    std::back_inserter(partition.incoming_foreign_keys));
}

void DdlEditor::AdoptForeignKeys(const TableDefinition& parent) {
  for (const ObjectId id : ListPartitionIds(parent.id)) {
    const auto is_adopted = [&](const ForeignKeyDefinition& own_key) {
      return own_key.table_id == id &&
             std::ranges::any_of(parent.foreign_keys, [&](const auto& key) {
               return key.builder_id == kInvalidTransactionId && AdoptsForeignKey(key, own_key);
             });
    };
    if (std::ranges::none_of(catalog_->Find<TableDefinition>(id)->foreign_keys, is_adopted))
      continue;
    TableDefinition partition = CopyTable(id);
    for (const ForeignKeyDefinition& own_key : partition.foreign_keys) {
      if (!is_adopted(own_key)) continue;
      for (ForeignKeyDefinition& key : partition.foreign_keys) {
        if (key.table_id == parent.id && key.name == own_key.name) key.comment = own_key.comment;
      }
    }
    std::erase_if(partition.foreign_keys, is_adopted);
    StoreTable(std::move(partition));
  }
}

void DdlEditor::InheritIndexes(const TableDefinition& old_parent, const TableDefinition& parent,
                               TableDefinition& partition) {
  const bool is_rewritten = parent.storage_id != old_parent.storage_id;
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
      copy.stores_terms = CanStoreTerms(copy);
      // The catalog does not have the parent's new indexes yet.
      TableDefinition name_scope = partition;
      if (partition.schema_id == parent.schema_id)
        std::ranges::copy(parent.indexes, std::back_inserter(name_scope.indexes));
      copy.name =
          has_only_ ? ChooseName(name_scope, "", "unnamed") : ChooseIndexName(name_scope, copy);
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
      ApplyChange({.dropped_storage_ids = {
                       std::exchange(existing->storage_id, AllocateIdFor(partition.id))}});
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

void DdlEditor::ReleaseUnnamedIndexName(TableDefinition& table, const std::string& name) {
  const auto index = std::ranges::find(table.indexes, name, &IndexDefinition::name);
  if (!options_.access.is_restoring || index == table.indexes.end() || !index->is_unnamed) return;
  index->name = ChooseName(table, "", "unnamed");
  StoreTable(table);
}

Status DdlEditor::CheckPartitionedTables(const Catalog& old_catalog) const {
  for (const ObjectId id : changed_parent_ids_) {
    const auto* parent = catalog_->Find<TableDefinition>(id);
    if (parent == nullptr) continue;
    RETURN_IF_ERROR(inheritance_status_);
    for (const IndexDefinition& index : parent->indexes) {
      if (SpansPartitions(*parent, index)) RETURN_IF_ERROR(CheckSpanningKey(*parent, index));
    }
    for (const TableDefinition& partition : parent->partitions) {
      for (const PartitionDefect& defect : ListPartitionDefects(*parent, partition)) {
        // The backup of an earlier release can have these defects.
        const bool is_restored = options_.access.is_restoring &&
                                 (defect.kind == PartitionDefect::Kind::kGeneration ||
                                  defect.kind == PartitionDefect::Kind::kDuplicateConstraintName);
        if (!is_restored && !HasDefect(old_catalog, partition.id, defect)) return defect.error;
      }
    }
  }
  return {};
}

}  // namespace snapshard::sql
