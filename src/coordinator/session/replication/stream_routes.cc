#include "coordinator/session/replication/stream_routes.h"

#include <algorithm>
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

class RouteTracker {
 public:
  RouteTracker(const PublicationFilter& filter, CatalogPointer old_catalog, CatalogPointer catalog)
      : filter_(filter), old_catalog_(std::move(old_catalog)), catalog_(std::move(catalog)) {}

  void AddIntermediateTable(const CatalogPointer& catalog, size_t catalog_index,
                            const IntermediateCatalog::Table& entry) {
    const auto* table = catalog->Find<TableDefinition>(entry.id);
    if (table == nullptr) return;
    const StreamRoute route = FindStreamRoute(filter_, *catalog, *table);
    if (route.target == nullptr) return;
    if (entry.is_truncated && SendsTruncation(route, *table)) {
      truncation_indexes_[table->id] = catalog_index;
      // A consumer can also have the rows of an earlier table with that name.
      if (old_catalog_->Find<TableDefinition>(table->id) != nullptr ||
          old_catalog_->FindRelation(table->schema_id, table->name).Exists())
        result_.truncations[table->id] = catalog;
    }
    if (table->IsPartitioned()) return;
    RemoveContinuedRoutes(*table, route);
    ended_routes_[{table->id, table->truncation_id}].push_back(
        {catalog, table, table->storage_id, route, catalog_index, route.target->truncation_id});
  }

  void AddChangedTable(ObjectId id) {
    const auto* old_table = old_catalog_->Find<TableDefinition>(id);
    const auto* table = catalog_->Find<TableDefinition>(id);
    if (old_table == nullptr || table == nullptr ||
        old_table->truncation_id == table->truncation_id)
      return;
    const StreamRoute route = FindStreamRoute(filter_, *catalog_, *table);
    if (SendsTruncation(route, *table)) {
      result_.truncations[id] = catalog_;
      return;
    }
    // Below cluster version 5, a commit has no intermediate catalog.
    if (route.target == nullptr || table->IsPartitioned() ||
        old_table->parent_id != table->parent_id || !HasSameRowFormat(*old_table, *table))
      return;
    const EndedRoute ended{
        .catalog = catalog_,
        .table = table,
        .storage_id = old_table->storage_id,
        .route = route,
        .target_truncation_id = old_catalog_->GetTable(route.target->id)->truncation_id};
    ended_routes_.try_emplace({id, old_table->truncation_id}, 1, ended);
  }

  CommitRoutes Finish() && {
    for (const auto& [id, catalog] : result_.truncations)
      truncated_ids_.emplace(GetName(*catalog, id), id);
    for (const auto& [key, routes] : ended_routes_) {
      const auto* table = catalog_->Find<TableDefinition>(key.first);
      if (table != nullptr && table->truncation_id == key.second)
        RemoveContinuedRoutes(*table, FindStreamRoute(filter_, *catalog_, *table));
      for (EndedRoute ended : routes) {
        // No consumer can have a table that exists only within the transaction.
        const ObjectId target_id = ended.route.target->id;
        if (catalog_->Find<TableDefinition>(target_id) == nullptr &&
            old_catalog_->Find<TableDefinition>(target_id) == nullptr)
          continue;
        if (PrecedesSentTruncation(ended)) {
          if (routes.size() == 1 && !catalog_->IsStorageUsed(ended.storage_id)) continue;
          ended.route.actions = 0;  // It keeps its writes from the later routes.
        }
        result_.ended_routes.push_back(std::move(ended));
      }
    }
    AssignRounds();
    return std::move(result_);
  }

 private:
  // Whether `catalog` sends the rows of `ended.table` under the name that they have in `ended`.
  bool HasSameTarget(const sql::Catalog& catalog, const EndedRoute& ended) const {
    const auto* table = catalog.Find<TableDefinition>(ended.table->id);
    if (table == nullptr || table->storage_id != ended.storage_id) return false;
    const StreamRoute route = FindStreamRoute(filter_, catalog, *table);
    return route.target != nullptr &&
           GetName(catalog, route.target->id) == GetName(*ended.catalog, ended.route.target->id);
  }

  // Tables that one catalog has under the same name share no key, so they need only one round.
  void AssignRounds() {
    std::multimap<size_t, EndedRoute*> routes_by_index;
    for (EndedRoute& ended : result_.ended_routes) {
      if (ended.route.actions != 0 && !HasSameTarget(*catalog_, ended))
        routes_by_index.emplace(ended.catalog_index, &ended);
    }
    size_t round_count = 0;
    const sql::Catalog* round_catalog = nullptr;
    for (const auto& [index, ended] : routes_by_index) {
      if (round_catalog == nullptr ||
          (round_catalog != ended->catalog.get() && !HasSameTarget(*round_catalog, *ended))) {
        ++round_count;
        round_catalog = ended->catalog.get();
      }
      ended->round = round_count;
    }
    for (const auto& [index, ended] : routes_by_index)
      ended->round = round_count + 1 - ended->round;
    if (round_count > 0) RecordInitialRoutes();
  }

  void RecordInitialRoutes() {
    const auto record_route = [&](const EndedRoute& route) {
      if (route.route.target != nullptr && HasSameTarget(*old_catalog_, route))
        result_.initial_routes.emplace(route.storage_id, route.route.target->id);
    };
    std::ranges::for_each(result_.ended_routes, record_route);
    for (const TableDefinition* table : catalog_->List<TableDefinition>())
      record_route(
          {catalog_, table, table->storage_id, FindStreamRoute(filter_, *catalog_, *table)});
  }

  void RemoveContinuedRoutes(const TableDefinition& table, const StreamRoute& route) {
    const auto routes = ended_routes_.find({table.id, table.truncation_id});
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
  std::multimap<TableName, ObjectId> truncated_ids_;  // By the name that is sent.
  CommitRoutes result_;
};

}  // namespace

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
  for (size_t index = 0; index < change.intermediate_catalogs.size(); ++index) {
    const IntermediateCatalog& entry = *change.intermediate_catalogs[index];
    image.ApplyChange({.definitions = entry.definitions}, image.version + 1);
    ASSIGN_OR_RETURN(intermediate, sql::Catalog::Decode(image, intermediate.get()));
    for (const IntermediateCatalog::Table& table : entry.tables)
      tracker.AddIntermediateTable(intermediate, index, table);
  }
  for (const auto& [id, bytes] : change.definitions) tracker.AddChangedTable(id);
  return std::move(tracker).Finish();
}

}  // namespace snapshard
