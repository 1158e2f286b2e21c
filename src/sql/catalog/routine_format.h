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

// Whether a printed call of `routine` must cast an argument to its parameter's type, lest it select
// an overload. `has_parameter_type`: the argument has that type, apart from domains.
bool NeedsArgumentCast(const Catalog& catalog, const RoutineDefinition& routine,
                       bool has_parameter_type);

// (call, 'body'): in a superuser's restore, an inlined call whose function counts as having that
// body, an expression of $1, $2 and so on.
inline constexpr std::string_view kSavedCallFunctionName = "snapshard_saved_call";
// Replaces each inlined call by its body.
ExpressionPtr ExpandInlinedCalls(const ExpressionPtr& expression);

}  // namespace snapshard::sql
