#pragma once

#include <vector>

#include "sql/catalog/catalog.h"

namespace snapshard::sql {

// Whether `publication` names the table or its schema, or is for all tables.
bool IsPublicationMember(const PublicationDefinition& publication, const TableDefinition& table);

// Returns the table under whose name `publication` sends the changes of `table`, or null.
const TableDefinition* FindPublishedTable(const Catalog& catalog,
                                          const PublicationDefinition& publication,
                                          const TableDefinition& table);

// For TableDefinition::published_actions.
uint8_t ComputePublishedActions(const Catalog& catalog, const TableDefinition& table);

// Returns null unless an index is the replica identity.
const IndexDefinition* FindIdentityIndex(const TableDefinition& table);
// In increasing order. Empty for ReplicaIdentity::kFull too.
std::vector<ColumnPosition> ListIdentityKeyColumns(const TableDefinition& table);
bool HasReplicaIdentity(const TableDefinition& table);

}  // namespace snapshard::sql
