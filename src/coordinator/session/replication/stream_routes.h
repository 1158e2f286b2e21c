#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>
#include <vector>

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
  // Another table can take the name and the keys of one that has left. So the changes are sent in
  // descending order of this, and those of the tables that remain are in round 0.
  size_t round = 0;
};

struct CommitRoutes {
  // Those of one storage are in the order of their end. One that precedes a truncation of its
  // target has no actions.
  std::vector<EndedRoute> ended_routes;
  // The tables whose truncation is sent, by ID, each with the catalog that describes it.
  std::map<ObjectId, std::shared_ptr<const sql::Catalog>> truncations;
  // If there are several rounds: each storage and target ID whose rows consumers have under that
  // name from before the commit. Any other table can take the keys that it deletes.
  std::set<std::pair<StorageId, ObjectId>> initial_routes;
};

// `change` turns `old_image`, which is decoded as `old_catalog`, into `catalog`.
Result<CommitRoutes> ComputeCommitRoutes(const PublicationFilter& filter, CatalogImage old_image,
                                         const std::shared_ptr<const sql::Catalog>& old_catalog,
                                         const CatalogChange& change,
                                         const std::shared_ptr<const sql::Catalog>& catalog);

}  // namespace snapshard
