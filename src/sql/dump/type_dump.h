#pragma once

#include "sql/dump/table_dump.h"

namespace snapshard::sql {

// Dumps an enum or a domain, but not its comment or owner.
void DumpType(const Catalog& catalog, const UserTypeDefinition& type, TableStatements statements);

}  // namespace snapshard::sql
