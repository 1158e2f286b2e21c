#pragma once

// Every statement other than SELECT, INSERT, UPDATE and DELETE.

#include <memory>

#include "coordinator/session/query/query_execution.h"

namespace snapshard {

// Returns null if the statement returns no rows.
std::shared_ptr<const ResultDescription> DescribeUtilityResult(
    const SessionState& session, const sql::ast::Statement& statement);

// Runs the statement of `portal`, and sets the portal's command tag and rows.
Task<Status> RunUtilityStatement(SessionState& session, Portal& portal, StatementPosition position);

}  // namespace snapshard
