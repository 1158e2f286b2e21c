#include "sql/catalog/publications.h"

#include <algorithm>

namespace snapshard::sql {

bool IsPublishable(const TableDefinition& table) { return !table.IsMaterializedView(); }

bool IsPublicationMember(const PublicationDefinition& publication, const TableDefinition& table) {
  return IsPublishable(table) &&
         (publication.is_for_all_tables || publication.member_ids.contains(table.id) ||
          publication.member_ids.contains(table.schema_id));
}

const TableDefinition* FindPublishedTable(const Catalog& catalog,
                                          const PublicationDefinition& publication,
                                          const TableDefinition& table) {
  const auto* parent = catalog.Find<TableDefinition>(table.parent_id);
  if (parent != nullptr && IsPublicationMember(publication, *parent))
    return publication.is_via_partition_root ? parent : &table;
  if (table.IsPartitioned() && !publication.is_via_partition_root) return nullptr;
  return IsPublicationMember(publication, table) ? &table : nullptr;
}

uint8_t ComputePublishedActions(const Catalog& catalog, const TableDefinition& table) {
  uint8_t actions = 0;
  for (const PublicationDefinition* publication : catalog.ListPublications()) {
    if (FindPublishedTable(catalog, *publication, table) != nullptr)
      actions |= publication->actions;
  }
  return actions;
}

TableDefinition MarkLoggedTables(const Catalog& catalog, TableDefinition table) {
  const auto mark_table = [&](TableDefinition& definition) {
    if (definition.published_actions == kCopiesSentRows || !IsPublishable(definition)) {
      definition.published_actions = 0;
    } else if (catalog.HasUncommittedChange() &&
               (!catalog.IsCommitted(definition.id) ||
                catalog.GetLoggedWriteState(definition.id).is_logged)) {
      definition.published_actions |= kLogsWrites;
    }
  };
  mark_table(table);
  std::ranges::for_each(table.partitions, mark_table);
  return table;
}

const IndexDefinition* FindIdentityIndex(const TableDefinition& table) {
  const IndexDefinition* index = nullptr;
  if (table.replica_identity == ReplicaIdentity::kDefault) index = table.FindPrimaryKey();
  if (table.replica_identity == ReplicaIdentity::kIndex)
    index = table.FindIndex(table.identity_index_id);
  return index != nullptr && index->is_unique && index->builder_id == kInvalidTransactionId
             ? index
             : nullptr;
}

std::vector<ColumnPosition> ListIdentityKeyColumns(const TableDefinition& table) {
  std::vector<ColumnPosition> positions;
  if (const IndexDefinition* index = FindIdentityIndex(table)) {
    for (const IndexKey& key : index->keys) positions.push_back(*key.GetColumn());
  }
  std::ranges::sort(positions);
  return positions;
}

bool HasReplicaIdentity(const TableDefinition& table) {
  return table.replica_identity == ReplicaIdentity::kFull || FindIdentityIndex(table) != nullptr;
}

}  // namespace snapshard::sql
