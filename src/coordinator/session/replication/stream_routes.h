#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "common/hash_map.h"
#include "sql/catalog/catalog.h"

// Decides under which table and definition a stream sends a commit's writes. No I/O.

namespace snapshard {

// The publications of a stream. `ids[index]` counts only in a catalog that lacks `names[index]`.
struct PublicationFilter {
  std::vector<std::string> names;
  std::vector<ObjectId> ids;
};

// What a stream sends of one table.
struct StreamRoute {
  std::shared_ptr<const sql::TableDefinition> target;  // The table itself, its parent, or null.
  uint8_t actions = 0;
};

StreamRoute FindStreamRoute(const PublicationFilter& filter, const sql::Catalog& catalog,
                            const sql::TableDefinition& table);

// The route of a transaction's earlier writes to one storage, which its final catalog lacks.
struct EndedRoute {
  std::shared_ptr<const sql::Catalog> catalog;  // It owns `table`.
  const sql::TableDefinition* table = nullptr;
  StorageId storage_id = 0;
  StreamRoute route;
  // In CatalogChange::intermediate_catalogs. It applies to no write with a higher one.
  size_t catalog_index = 0;
  StorageId target_truncation_id = 0;  // That of `route.target` when the route ended.
  bool is_in_first_round = false;      // No intermediate catalog describes it.
};

// Divides a commit's writes at its splits (IntermediateCatalog::is_split). Round 0 is sent first.
struct CommitRounds {
  // `route_end_index` is the `catalog_index` of the ended route, or SIZE_MAX for the final one.
  size_t GetRound(const sql::TableDefinition& table, uint32_t catalog_index,
                  size_t route_end_index) const;
  size_t GetLastRound() const;
  // Whether the stream omits a write, because it has had no route for its table until then.
  bool PrecedesRoute(ObjectId table_id, uint32_t catalog_index) const;
  // Whether the stream had no route for the table at a write with `catalog_index`.
  bool IsUnrouted(ObjectId table_id, uint32_t catalog_index) const;

  std::vector<uint32_t> split_indexes;  // In CatalogChange::intermediate_catalogs, ascending.
  // By table, the first split that applies to it. The other tables are in the last round.
  HashMap<ObjectId, uint32_t> first_split_indexes;
  // By committed table, the last split before the stream's first route for it.
  HashMap<ObjectId, uint32_t> unrouted_indexes;
  // The ranges of `catalog_index` without a route. From a table and a last index to the first one.
  std::map<std::pair<ObjectId, uint32_t>, uint32_t> unrouted_ranges;
  // By new table, the last join marker before the stream's first route for it.
  HashMap<ObjectId, uint32_t> join_indexes;
  // The new tables of the join markers, or their new parents, and the tables that replace another
  // one after a split. Their parts are deferred to the end of their route, because they can have
  // taken the name or the keys of another table.
  std::set<ObjectId> deferred_table_ids;
};

struct CommitRoutes {
  // Those of one storage are in the order of their end. One that precedes a truncation of its
  // target has no actions.
  std::vector<EndedRoute> ended_routes;
  // The tables whose truncation is sent, by ID, each with the catalog that describes it.
  std::map<ObjectId, std::shared_ptr<const sql::Catalog>> truncations;
  CommitRounds rounds;
};

// `change` turns `old_image`, which is decoded as `old_catalog`, into `catalog`.
Result<CommitRoutes> ComputeCommitRoutes(const PublicationFilter& filter, CatalogImage old_image,
                                         const std::shared_ptr<const sql::Catalog>& old_catalog,
                                         const CatalogChange& change,
                                         const std::shared_ptr<const sql::Catalog>& catalog);

}  // namespace snapshard
