#pragma once

// What the ProgramHost of a session and that of a delegated call have in common.

#include "coordinator/session/cache/statement_cache.h"
#include "sql/routine/program_host.h"

namespace snapshard {

// `null_row` is the second argument of the call, as in routine_calls.h.
sql::DataType GetExpectedResultType(const sql::Catalog& catalog,
                                    const sql::RoutineDefinition& routine,
                                    const sql::Value& null_row);
// Gives that type the ID of the routine's row type, if it has the same columns in `caller_catalog`.
void RestoreRowTypeId(const sql::Catalog& caller_catalog, const sql::RoutineDefinition& routine,
                      sql::DataType& result_type);

// Whether a data node runs a call of `routine` by `caller`. It keeps one role, one set of settings
// and no read views.
bool CanNestInDelegatedCall(const sql::RoutineDefinition& routine,
                            const sql::RoutineDefinition& caller);

// As sql::CheckCallPrivileges() under `privileges`, for the checks that the domain has in
// `catalog`.
Status CheckDomainPrivileges(const sql::Catalog& catalog, const sql::Catalog& privileges,
                             const sql::AccessContext& access, ObjectId domain_id,
                             std::vector<ObjectId>& grant_ids);

// Returns a result without rows. `description` is null for a statement that returns none.
sql::program::QueryResult CreateQueryResult(const ResultDescription* description,
                                            const sql::program::QueryRequest& request,
                                            size_t memory_budget_bytes);
// Sets the members of `result` that follow from the plan of its query.
void DescribePlan(const sql::Catalog& catalog, const PlannedStatement& plan,
                  const sql::program::QueryRequest& request, sql::program::QueryResult& result);

}  // namespace snapshard
