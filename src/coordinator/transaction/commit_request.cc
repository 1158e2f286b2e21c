#include "coordinator/transaction/commit_request.h"

#include <algorithm>

namespace snapshard::coordinator {

session_protocol::Commit BuildCommitRequest(TransactionId id, const SharedSnapshot& snapshot,
                                            const TableAccessSet& accesses,
                                            const CatalogChange* change) {
  session_protocol::Commit commit{.transaction_id = id,
                                  .base_version = snapshot.snapshot.GetVersion()};
  for (const TableAccess& access : accesses.GetAccesses()) {
    // No commit uses a role as a table, so the manager checks only its definition.
    if (access.kinds == TableAccess::kRole) commit.read_table_ids.push_back(access.table_id);
    if (!access.DependsOnDefinition()) continue;
    // The transaction has created the table, and has rolled that back.
    if (change != nullptr && !change->definitions.contains(access.table_id) &&
        access.catalog_version == snapshot.catalog->version &&
        snapshot.catalog->GetDefinitionVersion(access.table_id) == 0)
      continue;
    commit.used_table_ids.push_back(access.table_id);
    // The change has created the table, or else its own base version precedes the DROP.
    if (change != nullptr && change->definitions.contains(access.table_id) &&
        snapshot.catalog->GetDefinitionVersion(access.table_id) == 0)
      continue;
    if (snapshot.catalog->HasChangedIncompatiblySince(access.table_id, access.catalog_version)) {
      commit.base_version = std::min(commit.base_version, access.catalog_version);
    }
  }
  if (change == nullptr) [[likely]]
    return commit;

  if (change->base_version && *change->base_version != snapshot.catalog->version) {
    commit.base_version = std::min(commit.base_version, *change->base_version);
  }
  auto completed_change = std::make_shared<CatalogChange>(*change);
  for (const TableAccess& access : accesses.GetAccesses()) {
    if ((access.kinds & (TableAccess::kRead | TableAccess::kConflictSearch)) == 0) continue;
    const auto related = change->related_table_ids.find(access.table_id);
    const auto is_redefined = [&](ObjectId id) {
      return change->definitions.contains(id) && !change->IsCompatible(id);
    };
    if (change->IsCompatible(access.table_id) &&
        (related == change->related_table_ids.end() ||
         std::ranges::none_of(related->second, is_redefined))) {
      continue;
    }
    if (related != change->related_table_ids.end()) {
      std::ranges::copy(related->second, std::back_inserter(completed_change->consumed_table_ids));
    } else if (!change->definitions.contains(access.table_id)) {
      continue;
    }
    completed_change->consumed_table_ids.push_back(access.table_id);
  }
  commit.catalog_change = std::move(completed_change);
  return commit;
}

}  // namespace snapshard::coordinator
