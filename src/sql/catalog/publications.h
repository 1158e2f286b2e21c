#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "sql/catalog/catalog.h"

namespace snapshard::sql {

// Further bits of `published_actions`, which no table of a catalog has.
inline constexpr uint8_t kLogsWrites =
    1 << 4;  // In a plan: the table may be published at the commit.
inline constexpr uint8_t kCopiesSentRows = 1
                                           << 5;   // In a statement: the feed must omit its writes.
inline constexpr uint8_t kHasLateWrites = 1 << 6;  // In a plan: see RowChange::catalog_index.

bool IsPublishable(const TableDefinition& table);
// Whether `publication` names the table or its schema, or is for all tables.
bool IsPublicationMember(const PublicationDefinition& publication, const TableDefinition& table);

// Returns the table under whose name `publication` sends the changes of `table`, or null.
const TableDefinition* FindPublishedTable(const Catalog& catalog,
                                          const PublicationDefinition& publication,
                                          const TableDefinition& table);

PublishedRoute FindPublishedRoute(const Catalog& catalog, const PublicationDefinition& publication,
                                  const TableDefinition& table);
// Whether `later`, a route of `table`, also sends the writes that were made under `earlier`.
bool ContinuesRoute(const TableDefinition& table, PublishedRoute later, PublishedRoute earlier);

// For TableDefinition::published_actions.
uint8_t ComputePublishedActions(const Catalog& catalog, const TableDefinition& table);

// Returns `table` for a plan that writes it. It and its partitions then have `published_actions` if
// their writes must be logged for the feed, also if only later DDL of the transaction may publish
// them.
TableDefinition MarkLoggedTables(const Catalog& catalog, TableDefinition table);

// The columns of the unique indexes that `table` or a partition had before the transaction's DDL.
// A consumer may still have those indexes.
std::vector<ColumnPosition> ListEarlierKeyColumns(const Catalog& catalog,
                                                  const TableDefinition& table);
// Calls `visit` with the columns of the keys and of the predicate.
void VisitIndexColumns(const IndexDefinition& index, absl::FunctionRef<void(ColumnPosition)> visit);

// Returns null unless an index is the replica identity.
const IndexDefinition* FindIdentityIndex(const TableDefinition& table);
// In increasing order. Empty for ReplicaIdentity::kFull too.
std::vector<ColumnPosition> ListIdentityKeyColumns(const TableDefinition& table);
bool HasReplicaIdentity(const TableDefinition& table);

}  // namespace snapshard::sql
