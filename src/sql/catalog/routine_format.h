#pragma once

#include "sql/catalog/access.h"

// Prints functions and procedures as SQL. A name has its schema unless the search path finds it.

namespace snapshard::sql {

// `type_id` is as in routine_definition.h. Returns nothing if there is no such type.
std::optional<std::string> FormatTypeId(const Catalog& catalog, const AccessContext& access,
                                        ObjectId type_id);

using RoutineFormatter = std::string(const Catalog& catalog, const AccessContext& access,
                                     const RoutineDefinition& routine);

RoutineFormatter FormatRoutineName;
RoutineFormatter FormatInputTypes;          // "integer,text".
RoutineFormatter FormatRoutineSignature;    // As a regprocedure.
RoutineFormatter FormatRoutineParameters;   // As pg_get_function_arguments().
RoutineFormatter FormatIdentityParameters;  // As pg_get_function_identity_arguments().
RoutineFormatter FormatRoutineResult;       // As pg_get_function_result().
RoutineFormatter FormatRoutineDefinition;   // As pg_get_functiondef().

}  // namespace snapshard::sql
