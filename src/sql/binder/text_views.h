#pragma once

// The views of earlier releases, which are text. This file has every rule by which that text
// differs from today's SQL. Internal to the binder.

#include "sql/binder/query_record.h"

namespace snapshard::sql {

// Returns the query of `view`, in which only the relations and the user types are resolved.
Result<ast::QueryPointer> ParseTextView(const ViewDefinition& view, const Catalog& catalog);

// Converts a view of an earlier data directory, and the text views that it reads.
Result<BoundView> ConvertTextView(const ViewDefinition& view, const Catalog& catalog,
                                  ViewNesting& nesting);

// Resolves the query of a view in an earlier backup.
Result<BoundView> ResolveDumpedQuery(ast::Query& query, bool has_legacy_nullif,
                                     const BindContext& context);

// Earlier releases printed a relation whose columns had changed as
// `(SELECT columns FROM relation "whole row")`. Replaces each such subquery by the relation, which
// has a primary key and a whole row.
void RemoveWholeRowSubqueries(ast::Query& query, const BindContext& context);

}  // namespace snapshard::sql
