#pragma once

// The roles, settings and definitions of the source, as statements for the target.

#include <string>
#include <vector>

#include "migrate/migration.h"

namespace snapshard::migrate {

Status CheckTargetIsEmpty(Connection& target);

// Runs every statement in a transaction that it rolls back. Replaces the plan's unsupported
// statements by those that have failed or have a replacement, and returns the remaining errors.
Result<std::vector<std::string>> TrySchema(Migration& migration);

// Creates all of that, the write fence, and the migration's state at `position`, in one
// transaction.
Status CreateSchema(Migration& migration, Lsn position);

// Runs the statements that CreateSchema() has left until the rows are consistent.
Status RunDeferredStatements(Migration& migration);

// The statements that make the identity columns GENERATED ALWAYS, or BY DEFAULT, which lets the
// stream assign them.
std::string MakeIdentityScript(const std::vector<Table>& tables, bool is_always);

}  // namespace snapshard::migrate
