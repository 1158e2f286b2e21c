#pragma once

// Some functions that are immutable here are only stable in PostgreSQL, because they follow its
// locale or DateStyle. A new index or generated column must not use them, unless
// AccessContext::is_restoring. Tables of releases before 0.4.0 can.

#include "sql/catalog/catalog.h"

namespace snapshard::sql {

// The checks of MakeDumpCatalog() have this prefix in their names. Existing dumps contain it.
inline constexpr std::string_view kGenerationCheckPrefix = "GENERATED ALWAYS ";
inline constexpr ObjectId kFirstGenerationCheckId = 0xff000000;

// `expression` may be null.
bool IsStableInPostgresql(const ExpressionPtr& expression);

// Whether `column` is a generated column whose values a dump contains. See MakeDumpCatalog().
bool IsDumpedAsPlainColumn(const ColumnDefinition& column);

// Returns `catalog` as pg_dump sees it. PostgreSQL would refuse a table with such a generated
// column, and then its rows. So the column becomes a plain one, with the NOT VALID check `NOT
// (column::text IS DISTINCT FROM generation::type::text)`, which pg_dump adds after the rows.
// PostgreSQL enforces that check, and DdlEditor turns it back into a generated column.
//
// Releases before 0.4.0 accepted more regular expressions. A generated column with such a pattern
// gets the same form, and a check with one becomes NOT VALID, so that the rows load first.
Result<Catalog> MakeDumpCatalog(const Catalog& catalog);

}  // namespace snapshard::sql
