#include "coordinator/session/replication/stream_routes.h"

#include <algorithm>
#include <set>
#include <utility>

#include "sql/catalog/publications.h"

namespace snapshard {
namespace {

using sql::TableDefinition;
using CatalogPointer = std::shared_ptr<const sql::Catalog>;

bool SendsTruncation(const StreamRoute& route, const TableDefinition& table) {
  return route.target != nullptr && route.target->id == table.id &&
         (route.actions & sql::kPublishTruncate) != 0;
}

// Whether the rows and the logged keys of `old_table` have the same meaning in `table`.
bool HasSameRowFormat(const TableDefinition& old_table, const TableDefinition& table) {
  const auto has_same_type = [](const auto& old_column, const auto& column) {
    return column.is_dropped || old_column.type == column.type;
  };
  return std::ranges::equal(old_table.columns, table.columns, has_same_type) &&
         old_table.replica_identity == table.replica_identity &&
         ListIdentityKeyColumns(old_table) == ListIdentityKeyColumns(table);
}

using TableName = std::pair<std::string, std::string>;  // The schema's name is first.

TableName GetName(const sql::Catalog& catalog, ObjectId table_id) {
  const auto* table = catalog.Find<TableDefinition>(table_id);
  return {catalog.Find<sql::SchemaDefinition>(table->schema_id)->name, table->name};
}

// Whether `intermediate` lists new tables that join a further publication. The split follows it.
// Since cluster version 6.
bool IsJoinMarker(const IntermediateCatalog& intermediate) {
  return !intermediate.is_split && !intermediate.tables.empty() &&
         intermediate.tables.front().new_storage_id == 0;
}

class RouteTracker {
 public:
  RouteTracker(const PublicationFilter& filter, CatalogPointer old_catalog, CatalogPointer catalog)
      : filter_(filter), old_catalog_(std::move(old_catalog)), catalog_(std::move(catalog)) {}

  void AddIntermediateCatalog(const CatalogPointer& catalog, uint32_t catalog_index,
                              const IntermediateCatalog& intermediate) {
    for (const auto& [id, bytes] : intermediate.definitions) new_storage_ids_.erase(id);
    if (IsJoinMarker(intermediate)) {
      for (const auto& entry : intermediate.tables)
        AddJoinedTable(*catalog, catalog_index, entry.id);
      return;
    }
    for (const auto& entry : intermediate.tables)
      AddIntermediateTable(catalog, catalog_index, entry);
    for (const auto& [id, new_storage_id] : intermediate.tables) {
      if (new_storage_id != 0) new_storage_ids_[id] = new_storage_id;
    }
    if (intermediate.is_split) result_.rounds.split_indexes.push_back(catalog_index);
    for (const ObjectId id : intermediate.split_table_ids) {
      result_.rounds.first_split_indexes.emplace(id, catalog_index);
      first_split_catalogs_.emplace(id, catalog);
    }
  }

  void AddChangedTable(ObjectId id) {
    const auto* old_table = old_catalog_->Find<TableDefinition>(id);
    const auto* table = catalog_->Find<TableDefinition>(id);
    if (table == nullptr ||
        (old_table == nullptr ? !truncation_indexes_.contains(id)
                              : old_table->truncation_id == table->truncation_id))
      return;
    const StreamRoute route = FindStreamRoute(filter_, *catalog_, *table);
    if (SendsTruncation(route, *table)) {
      result_.truncations[id] = catalog_;
      return;
    }
    // Below cluster version 5, a commit has no intermediate catalog.
    if (old_table == nullptr || route.target == nullptr || table->IsPartitioned() ||
        old_table->parent_id != table->parent_id || !HasSameRowFormat(*old_table, *table))
      return;
    const EndedRoute ended{
        .catalog = catalog_,
        .table = table,
        .storage_id = old_table->storage_id,
        .route = route,
        .target_truncation_id = old_catalog_->GetTable(route.target->id)->truncation_id,
        .is_in_first_round = true};
    ended_routes_.try_emplace({id, old_table->truncation_id}, 1, ended);
  }

  CommitRoutes Finish() && {
    for (const auto& [id, catalog] : result_.truncations)
      truncated_ids_.emplace(GetName(*catalog, id), id);
    for (const auto& [key, routes] : ended_routes_) {
      const auto* table = catalog_->Find<TableDefinition>(key.first);
      if (table != nullptr && table->truncation_id == key.second)
        RemoveContinuedRoutes(*table, key.second, FindStreamRoute(filter_, *catalog_, *table));
      for (EndedRoute ended : routes) {
        if (PrecedesSentTruncation(ended)) {
          if (routes.size() == 1 && !catalog_->IsStorageUsed(ended.storage_id)) continue;
          ended.route.actions = 0;  // It keeps its writes from the later routes.
        }
        result_.ended_routes.push_back(std::move(ended));
      }
    }
    if (result_.rounds.split_indexes.empty()) AddUnrecordedSplit();
    DeferReplacingTables();
    return std::move(result_);
  }

 private:
  void AddJoinedTable(const sql::Catalog& catalog, uint32_t catalog_index, ObjectId table_id) {
    const auto* table = catalog.Find<TableDefinition>(table_id);
    if (table == nullptr) return;
    const ObjectId root_id = table->parent_id != 0 ? table->parent_id : table_id;
    if (old_catalog_->Find<TableDefinition>(root_id) == nullptr)
      result_.rounds.deferred_table_ids.insert(root_id);
    if (FindStreamRoute(filter_, catalog, *table).target != nullptr) return;
    AddUnroutedRange(table_id, catalog_index);
    if (!HasEndedRoute(table_id)) result_.rounds.join_indexes[table_id] = catalog_index;
  }

  // Defers each table that, after its first split, is attached or takes the name of an ended route.
  void DeferReplacingTables() {
    std::map<TableName, std::set<ObjectId>> ended_target_ids;
    for (const EndedRoute& ended : result_.ended_routes) {
      const ObjectId target_id = ended.route.target->id;
      ended_target_ids[GetName(*ended.catalog, target_id)].insert(target_id);
    }
    const auto defer_if_replacing = [&](const sql::Catalog& catalog, ObjectId table_id) {
      const auto split = first_split_catalogs_.find(table_id);
      if (split == first_split_catalogs_.end()) return;
      const auto* old_table = split->second->Find<TableDefinition>(table_id);
      const auto* table = catalog.Find<TableDefinition>(table_id);
      if (old_table == nullptr || table == nullptr) return;
      if (old_table->parent_id != table->parent_id) {
        const uint32_t split_index = result_.rounds.first_split_indexes.at(table_id);
        if (old_table->parent_id == 0 && !attachments_.contains({table->parent_id, split_index}))
          result_.rounds.deferred_table_ids.insert(table_id);
        return;
      }
      const auto target = FindStreamRoute(filter_, catalog, *table).target;
      if (target == nullptr || split->second->Find<TableDefinition>(target->id) == nullptr) return;
      const TableName name = GetName(catalog, target->id);
      const auto ids = ended_target_ids.find(name);
      if (ids != ended_target_ids.end() && ids->second.size() > ids->second.count(target->id) &&
          name != GetName(*split->second, target->id))
        result_.rounds.deferred_table_ids.insert(target->id);
    };
    for (const EndedRoute& ended : result_.ended_routes)
      defer_if_replacing(*ended.catalog, ended.table->id);
    for (const auto& [id, catalog] : first_split_catalogs_) defer_if_replacing(*catalog_, id);
  }

  void AddUnroutedRange(ObjectId table_id, uint32_t last_index) {
    result_.rounds.unrouted_ranges[{table_id, last_index}] = first_unrouted_indexes_[table_id];
  }

  bool HasEndedRoute(ObjectId table_id) const {
    const auto routes = ended_routes_.lower_bound({table_id, 0});
    return routes != ended_routes_.end() && routes->first.first == table_id;
  }

  void AddIntermediateTable(const CatalogPointer& catalog, size_t catalog_index,
                            const IntermediateCatalog::Table& entry) {
    const auto* table = catalog->Find<TableDefinition>(entry.id);
    if (table == nullptr) return;
    if (table->IsPartitioned() && entry.new_storage_id == 0)
      attachments_.emplace(entry.id, catalog_index);
    const StreamRoute route = FindStreamRoute(filter_, *catalog, *table);
    if (route.target == nullptr) {
      if (entry.new_storage_id != 0) return;
      AddUnroutedRange(entry.id, catalog_index);
      if (IsCommittedAndUnrouted(entry.id))
        result_.rounds.unrouted_indexes[entry.id] = catalog_index;
      return;
    }
    if (entry.new_storage_id == 0) first_unrouted_indexes_[entry.id] = catalog_index + 1;
    if (entry.new_storage_id != 0 && SendsTruncation(route, *table)) {
      truncation_indexes_[table->id] = catalog_index;
      result_.truncations[table->id] = catalog;
    }
    if (table->IsPartitioned()) return;
    const StorageId truncation_id = GetNewStorageId(table->id, table->truncation_id);
    RemoveContinuedRoutes(*table, truncation_id, route);
    ended_routes_[{table->id, truncation_id}].push_back(
        {catalog, table, GetNewStorageId(table->id, table->storage_id), route, catalog_index,
         GetNewStorageId(route.target->id, route.target->truncation_id)});
  }

  // Whether the table precedes the commit, and the stream has had no route for it so far.
  bool IsCommittedAndUnrouted(ObjectId table_id) const {
    const auto* table = old_catalog_->Find<TableDefinition>(table_id);
    return table != nullptr && FindStreamRoute(filter_, *old_catalog_, *table).target == nullptr &&
           !HasEndedRoute(table_id);
  }

  // Returns `recorded_id`, from the table's intermediate definition, unless a truncation followed.
  StorageId GetNewStorageId(ObjectId table_id, StorageId recorded_id) const {
    const auto entry = new_storage_ids_.find(table_id);
    return entry == new_storage_ids_.end() ? recorded_id : entry->second;
  }

  // Below cluster version 5, the writes to a truncated table's committed storage come first. Those
  // to the other partitions join them, because a row can have moved from there.
  void AddUnrecordedSplit() {
    std::set<ObjectId> parent_ids;
    for (const EndedRoute& ended : result_.ended_routes) {
      if (!ended.is_in_first_round) continue;
      result_.rounds.split_indexes = {0};
      if (ended.table->parent_id != 0) parent_ids.insert(ended.table->parent_id);
    }
    for (const ObjectId parent_id : parent_ids) {
      for (const TableDefinition& partition : catalog_->GetTable(parent_id)->partitions) {
        if (old_catalog_->IsStorageUsed(partition.storage_id))
          result_.rounds.first_split_indexes.emplace(partition.id, 0);
      }
    }
  }

  void RemoveContinuedRoutes(const TableDefinition& table, StorageId truncation_id,
                             const StreamRoute& route) {
    const auto routes = ended_routes_.find({table.id, truncation_id});
    if (route.target == nullptr || routes == ended_routes_.end()) return;
    std::erase_if(routes->second, [&](const EndedRoute& ended) {
      return ContinuesRoute(table, {route.target->id, route.actions},
                            {ended.route.target->id, ended.route.actions});
    });
  }

  bool PrecedesTruncationOfTable(const EndedRoute& ended, ObjectId id) const {
    const auto index = truncation_indexes_.find(id);
    return index != truncation_indexes_.end() && index->second >= ended.catalog_index;
  }

  bool PrecedesSentTruncation(const EndedRoute& ended) const {
    const ObjectId id = ended.route.target->id;
    if (PrecedesTruncationOfTable(ended, id)) return true;
    // A subscriber identifies a table by its name, which another table may have taken.
    const auto [first, last] = truncated_ids_.equal_range(GetName(*ended.catalog, id));
    if (std::any_of(first, last, [&](const auto& entry) {
          const ObjectId other_id = entry.second;
          return other_id != id && (result_.truncations.at(other_id) == catalog_ ||
                                    PrecedesTruncationOfTable(ended, other_id));
        }))
      return true;
    const auto truncation = result_.truncations.find(id);
    return truncation != result_.truncations.end() && truncation->second == catalog_ &&
           catalog_->Find<TableDefinition>(id)->truncation_id != ended.target_truncation_id;
  }

  const PublicationFilter& filter_;
  const CatalogPointer old_catalog_;
  const CatalogPointer catalog_;
  // By the ID and the `truncation_id` of the table, which a rewrite keeps.
  std::map<std::pair<ObjectId, StorageId>, std::vector<EndedRoute>> ended_routes_;
  // By table: the index of the intermediate catalog before its last published truncation.
  std::map<ObjectId, size_t> truncation_indexes_;
  // By table: the storage of a truncation that has followed its last intermediate definition.
  std::map<ObjectId, StorageId> new_storage_ids_;
  // By table: the index after the last split before which the stream had a route for it.
  std::map<ObjectId, uint32_t> first_unrouted_indexes_;
  std::map<ObjectId, CatalogPointer> first_split_catalogs_;  // By table.
  std::multimap<TableName, ObjectId> truncated_ids_;         // By the name that is sent.
  // The parent and the index of each split that attaches a committed table. It applies to all
  // partitions, so their earlier deletions are in the same part.
  std::set<std::pair<ObjectId, size_t>> attachments_;
  CommitRoutes result_;
};

}  // namespace

size_t CommitRounds::GetRound(const TableDefinition& table, uint32_t catalog_index,
                              size_t route_end_index) const {
  const auto find_part = [&](size_t index) -> size_t {
    return std::ranges::lower_bound(split_indexes, index) - split_indexes.begin();
  };
  const auto first_split = first_split_indexes.find(table.id);
  const size_t part = first_split == first_split_indexes.end()
                          ? split_indexes.size()
                          : find_part(std::max(catalog_index, first_split->second));
  if (deferred_table_ids.empty()) return part;
  // Each part of the other tables has a range of rounds before it and one after it.
  const size_t range_size = split_indexes.size() + 1;
  if (!deferred_table_ids.contains(table.id) && !deferred_table_ids.contains(table.parent_id))
    return (3 * part + 1) * range_size;
  // The deletions of a partition's siblings can be in the part that ends its route.
  const bool follows_part = route_end_index == SIZE_MAX || table.parent_id != 0;
  return (3 * find_part(route_end_index) + (follows_part ? 2 : 0)) * range_size + part;
}

size_t CommitRounds::GetLastRound() const {
  const size_t part_count = split_indexes.size() + 1;
  return (deferred_table_ids.empty() ? part_count : 3 * part_count * part_count) - 1;
}

bool CommitRounds::PrecedesRoute(ObjectId table_id, uint32_t catalog_index) const {
  const auto entry = unrouted_indexes.find(table_id);
  return entry != unrouted_indexes.end() && catalog_index <= entry->second;
}

bool CommitRounds::IsUnrouted(ObjectId table_id, uint32_t catalog_index) const {
  const auto range = unrouted_ranges.lower_bound({table_id, catalog_index});
  return range != unrouted_ranges.end() && range->first.first == table_id &&
         range->second <= catalog_index;
}

StreamRoute FindStreamRoute(const PublicationFilter& filter, const sql::Catalog& catalog,
                            const TableDefinition& table) {
  StreamRoute route;
  for (size_t index = 0; index < filter.names.size(); ++index) {
    const sql::PublicationDefinition* publication = catalog.FindPublication(filter.names[index]);
    if (publication == nullptr)
      publication = catalog.Find<sql::PublicationDefinition>(filter.ids[index]);
    if (publication == nullptr) continue;
    const TableDefinition* target = FindPublishedTable(catalog, *publication, table);
    if (target == nullptr) continue;
    route.actions |= publication->actions;
    if (route.target == nullptr || target != &table) route.target = catalog.GetTable(target->id);
  }
  return route;
}

Result<CommitRoutes> ComputeCommitRoutes(const PublicationFilter& filter, CatalogImage old_image,
                                         const CatalogPointer& old_catalog,
                                         const CatalogChange& change,
                                         const CatalogPointer& catalog) {
  RouteTracker tracker(filter, old_catalog, catalog);
  CatalogImage image = std::move(old_image);
  CatalogPointer intermediate = old_catalog;
  for (uint32_t index = 0; index < change.intermediate_catalogs.size(); ++index) {
    const IntermediateCatalog& entry = *change.intermediate_catalogs[index];
    if (!entry.definitions.empty()) {
      image.ApplyChange({.definitions = entry.definitions}, image.version + 1);
      ASSIGN_OR_RETURN(intermediate, sql::Catalog::Decode(image, intermediate.get()));
    }
    tracker.AddIntermediateCatalog(intermediate, index, entry);
  }
  for (const auto& [id, bytes] : change.definitions) tracker.AddChangedTable(id);
  return std::move(tracker).Finish();
}

}  // namespace snapshard
