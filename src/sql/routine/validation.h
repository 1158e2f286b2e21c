#pragma once

#include "sql/catalog/routine_calls.h"
#include "sql/routine/program.h"

namespace snapshard::sql::program {

Signature GetSignature(const RoutineDefinition& routine);

// Whether the only column of the last query of a SQL function is its result, as opposed to the
// first field of that result.
bool IsWholeResult(std::span<const Type> column_types, const DataType& result);

// Checks the syntax of the body. In a SQL routine, it also binds the queries that precede any other
// statement, and checks the types of the result.
Status ValidateBody(const Catalog& catalog, const AccessContext& access,
                    const RoutineDefinition& routine);

// Whether a call can only compute its result or fail: it runs no query, sends no notice, and uses
// nothing of the session.
bool IsSelfContained(const Catalog& catalog, const RoutineDefinition& routine);

// Returns the TriggerDefinition::assigned_columns of a trigger function.
std::optional<std::set<std::string>> ListAssignedColumns(const RoutineDefinition& routine);

}  // namespace snapshard::sql::program
