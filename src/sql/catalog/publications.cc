#include "sql/catalog/publications.h"

#include <algorithm>
#include <set>

#include "sql/catalog/format.h"

namespace snapshard::sql {

bool IsPublishable(const TableDefinition& table) {
  return !table.IsMaterializedView() && !IsTemporaryId(table.id);
}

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

PublishedRoute FindPublishedRoute(const Catalog& catalog, const PublicationDefinition& publication,
                                  const TableDefinition& table) {
  const TableDefinition* target = FindPublishedTable(catalog, publication, table);
  return target == nullptr ? PublishedRoute() : PublishedRoute{target->id, publication.actions};
}

bool ContinuesRoute(const TableDefinition& table, PublishedRoute later, PublishedRoute earlier) {
  return later.target_id != 0 && (earlier.actions & ~later.actions) == 0 &&
         (earlier.target_id == table.id || earlier.target_id == table.parent_id);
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
    } else if (catalog.HasUncommittedChange()) {
      const LoggedWriteState state = catalog.GetLoggedWriteState(definition.id);
      if (!catalog.IsCommitted(definition.id) || state.is_logged)
        definition.published_actions |= kLogsWrites;
      if (state.is_split) definition.published_actions |= kHasLateWrites;
    }
  };
  mark_table(table);
  std::ranges::for_each(table.partitions, mark_table);
  return table;
}

std::vector<ColumnPosition> ListEarlierKeyColumns(const Catalog& catalog,
                                                  const TableDefinition& table) {
  if (!catalog.HasUncommittedChange()) return {};
  std::set<ColumnPosition> positions = catalog.GetLoggedWriteState(table.id).key_positions;
  for (const TableDefinition& partition : table.partitions)
    positions.merge(catalog.GetLoggedWriteState(partition.id).key_positions);
  return {positions.begin(), positions.end()};
}

void VisitIndexColumns(const IndexDefinition& index,
                       absl::FunctionRef<void(ColumnPosition)> visit) {
  const auto visit_column = [&](ColumnPosition position) {
    visit(position);
    return false;
  };
  for (const IndexKey& key : index.keys) UsesAnyColumn(key.expression, visit_column);
  if (index.predicate) UsesAnyColumn(index.predicate, visit_column);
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
