#pragma once

// What DDL and the system catalog do with the query of a view.

#include <map>
#include <string>

#include "sql/binder/definition_binder.h"

namespace snapshard::sql {

// The columns of the result have the names of the query's outputs.
Result<BoundView> BindView(const ast::CreateView& view, const BindContext& context);

// Binds the query of `view` with its owner's privileges.
Result<BindResult> BindViewRows(const ViewDefinition& view, const BindContext& context);

// Resolves each of catalog.ListUnresolvedViews() as far as is possible now.
std::map<ObjectId, Result<BoundView>> ResolveViews(const Catalog& catalog);

// Returns a query with the meaning and the column names of `view` under the search path of
// `access`, both here and in PostgreSQL.
std::string FormatViewQuery(const Catalog& catalog, const AccessContext& access,
                            const ViewDefinition& view);

// Whether the query of `view` reads a column that its GROUP BY does not determine, as it does after
// the removal of a primary key on which it relied.
bool HasUngroupedColumn(const ViewDefinition& view, const BindContext& context);

// The columns of `view` with the collations that its query has now.
std::vector<NamedColumn> ListCollatedColumns(const ViewDefinition& view,
                                             const BindContext& context);

}  // namespace snapshard::sql
