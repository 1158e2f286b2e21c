#pragma once

// SET CONSTRAINTS, and the checks of the constraints that a transaction has deferred.

#include "sql/catalog/access.h"
#include "sql/executor/execution.h"
#include "sql/executor/pending_checks.h"
#include "sql/parser/ast.h"

namespace snapshard::sql {

// Only changes the modes. The caller then runs the checks that have become immediate.
Status SetConstraintModes(const ast::SetConstraints& statement, const Catalog& catalog,
                          const AccessContext& access, PendingChecks& checks);

// Runs the pending checks whose mode is immediate or, if `is_commit`, all. A check looks at the
// current rows, so a violation that the transaction has repaired meanwhile does not count.
Task<Status> RunPendingChecks(PendingChecks& checks, bool is_commit, Transaction& transaction,
                              const Catalog& catalog, const SessionSettings& settings);

// Fails with 55006 if DDL has truncated or rewritten a table of a key with pending checks, whose
// values would then be outdated, or has changed what a pending trigger event depends on.
// A table that `before` lacks was created by the DDL or by one of its triggers, and is skipped.
// A unique key is no obstacle if its columns keep their types. Its checks stay pending, because a
// trigger can have inserted duplicates since.
Status CheckDdlKeepsPendingKeys(PendingChecks& checks, const Catalog& before, const Catalog& after);

}  // namespace snapshard::sql
