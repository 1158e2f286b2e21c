#pragma once

#include "sql/routine/program_host.h"

namespace snapshard::sql::program {

// The request of a static statement under the current values of `variables`.
QueryRequest MakeRequest(const Program& program, const Variables& variables,
                         const Execution& statement);

// Returns the requests of `statements[0]`, which is a static Execution, and of those statements
// after it that are certain to run next with the current values of their variables, unless an error
// precedes them. `ends_call` says that no statement follows the last of `statements`.
std::vector<QueryRequest> ListCertainRequests(const Program& program, const Variables& variables,
                                              std::span<const Statement> statements, bool ends_call,
                                              ProgramHost& host);

}  // namespace snapshard::sql::program
