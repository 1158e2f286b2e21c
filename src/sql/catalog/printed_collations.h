#pragma once

// A stored expression has no COLLATE clause. It has the variant of each function instead.

#include "sql/catalog/access.h"

namespace snapshard::sql {

// Whether a column or a domain that declares `collation_name` selects the ASCII variants.
inline bool IsAsciiCollation(std::string_view collation_name) {
  return !collation_name.empty() && collation_name != "default";
}

// Whether `expression` calls an ASCII variant.
bool UsesAsciiVariant(const Expression& expression);

// Returns `expression` with the COLLATE clauses with which its text binds the same variants. The
// result can only be printed. `has_ascii_collation` tells whether a node, such as a column, has a
// collation of its own that selects the ASCII variants.
//
// With an empty search path, as in a backup, each ASCII variant gets a clause, by which
// DumpSchema() detects it.
ExpressionPtr AddCollateClauses(const ExpressionPtr& expression, const AccessContext& access,
                                absl::FunctionRef<bool(const Expression&)> has_ascii_collation);

}  // namespace snapshard::sql
