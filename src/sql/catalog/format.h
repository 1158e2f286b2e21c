#pragma once

// Prints stored definitions as SQL that recreates them under the given search path.

#include <string>

#include "sql/catalog/access.h"

namespace snapshard::sql {

// As pg_get_expr(), for a check, an index key, an index predicate or a GetWrittenDefault() of
// `table`.
std::string FormatStoredExpression(const Catalog& catalog, const AccessContext& access,
                                   const TableDefinition& table, const ExpressionPtr& expression,
                                   const SessionSettings& settings = {});

// Whether DISTRIBUTE BY was written, or CREATE TABLE would now choose another distribution.
bool NeedsDistributionClause(const TableDefinition& table);
// False for any other sequence that an identity column owns, such as that of a former serial
// column.
bool IsIdentitySequence(const Catalog& catalog, const SequenceDefinition& sequence);

// Gives each object constant its object's current name.
ExpressionPtr UpdateObjectNames(const Catalog& catalog, const AccessContext& access,
                                const ExpressionPtr& expression);
// Whether `node` is a constant that holds the OID of a relation, a user type, a schema or a role.
bool IsObjectConstant(const Expression& node);

bool IsIndexedColumn(const IndexDefinition& index, ColumnPosition position);
// In these, `expression` may be null.
bool UsesColumn(const ExpressionPtr& expression, ColumnPosition position);
bool UsesAnyColumn(const ExpressionPtr& expression,
                   absl::FunctionRef<bool(ColumnPosition)> is_included);
// The values of its regclass constants.
std::vector<ObjectId> ListNamedRelations(const ExpressionPtr& expression);

// Removes the parentheses that enclose all of `text`, if there are any.
std::string_view RemoveOuterParentheses(std::string_view text);

}  // namespace snapshard::sql
