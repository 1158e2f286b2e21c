#pragma once

// Builds indexes and validates constraints beside writers. Internal to DDL.

#include "sql/ddl/ddl.h"

namespace snapshard::sql {

// Whether the statement only adds indexes and constraints, none of which needs another to be built.
bool CanRunOnline(const ast::Ddl& statement);

// Runs `statement` in transactions of its own. It returns OK if the statement has taken effect,
// 08007 if that is unknown, and any other error only if it never will.
Task<Status> RunOnline(const ast::Ddl& statement, const DdlContext& context, DdlResult& result);

// Whether `statement` drops only an index whose build a coordinator has resumed. That build holds
// its table's lock, and has no session that could be canceled.
bool DropsResumedBuild(const ast::Ddl& statement, const DdlContext& context);
// Runs such a statement without that lock, in a transaction of its own.
Task<Status> DropResumedBuild(const ast::Ddl& statement, const DdlContext& context,
                              DdlResult& result);

}  // namespace snapshard::sql
