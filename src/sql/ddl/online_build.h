#pragma once

// Builds indexes and validates constraints beside writers. Internal to DDL.

#include "sql/ddl/ddl.h"

namespace snapshard::sql {

// Whether the statement only adds indexes and constraints, none of which needs another to be built.
bool CanRunOnline(const ast::Ddl& statement);

// Runs `statement` in transactions of its own. It returns OK if the statement has taken effect,
// 08007 if that is unknown, and any other error only if it never will.
Task<Status> RunOnline(const ast::Ddl& statement, const DdlContext& context, DdlResult& result);

}  // namespace snapshard::sql
