#pragma once

// ALTER TABLE ONLY on a partitioned table. These refuse what would also change its partitions.

#include "sql/catalog/definitions.h"
#include "sql/parser/ast.h"

namespace snapshard::sql {

// Without `is_strict`, it refuses only an action that removes or converts something.
Status CheckParentOnlyAction(const TableDefinition& table, const ast::AlterTableAction& action,
                             bool is_strict);
Status CheckParentOnlyRename(const TableDefinition& table, const ast::ObjectName& object);

}  // namespace snapshard::sql
