#pragma once

#include "sql/catalog/catalog.h"

namespace snapshard::sql {

const SchemaDefinition& GetTemporarySchema();

// Whether `newer` lacks a role that owns a temporary table or sequence of `catalog`. Such an object
// would count as the administrator's.
bool LacksTemporaryOwner(const Catalog& catalog, const Catalog& newer);

// Returns the change that removes the roles which `newer` lacks from the grants and policies of the
// temporary objects of `catalog`. A new role with such a name would inherit them.
CatalogChange RemoveDroppedGrantees(const Catalog& catalog, const Catalog& newer);

// Whether a temporary object, one of its indexes, or the storage of either has that ID.
bool IsTemporaryIdUsed(const Catalog& catalog, ObjectId id);

// Returns `catalog` with the removal of all temporary objects in its uncommitted change.
Result<std::shared_ptr<const Catalog>> DropTemporaryObjects(const Catalog& catalog);

}  // namespace snapshard::sql
