#pragma once

#include <string>

#include "sql/catalog/access.h"

namespace snapshard::sql {

// In a view, `(SELECT columns FROM relation "whole row")` is the relation itself with other visible
// columns: it has its primary key and its whole row, and the select list uses no column.
inline constexpr std::string_view kWholeRowAlias = "whole row";

// Returns a query with the meaning of `view` under the search path of `access`. It is the written
// one, except that each relation has its current name, and if necessary its original name and
// columns.
std::string FormatViewQuery(const Catalog& catalog, const AccessContext& access,
                            const ViewDefinition& view);

}  // namespace snapshard::sql
