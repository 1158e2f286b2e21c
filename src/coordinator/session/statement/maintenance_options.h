#pragma once

// The options and column lists of VACUUM and ANALYZE. Only FULL has an effect.

#include "sql/catalog/catalog.h"
#include "sql/parser/ast.h"

namespace snapshard {

Status CheckMaintenanceOptions(const sql::ast::Maintenance& statement);
Status CheckAnalyzedColumns(const sql::Relation& relation, const sql::ast::NameList& names);

}  // namespace snapshard
