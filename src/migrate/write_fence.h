#pragma once

// Statement triggers that refuse every write with 25006, except under session_replication_role =
// replica. At most one side is without them.

#include <chrono>
#include <string>

#include "migrate/migration.h"

namespace snapshard::migrate {

// The statements that fence a new target, within the transaction that creates its tables.
std::string MakeFenceScript(const std::vector<Table>& tables);
inline constexpr std::string_view kUnfenceTargetScript =
    "DROP FUNCTION IF EXISTS snapshard_migration.refuse_write CASCADE;";

// When these return, every transaction that has written a table has ended. They fail after
// `timeout`, and the source can then have a partial fence, as its column state.is_fenced records.
Status FenceTarget(Migration& migration, std::chrono::duration<double> timeout);
Status FenceSource(Migration& migration, std::chrono::duration<double> timeout);
Result<bool> IsSourceFenced(Connection& source);
// Leaves the triggers without effect, because dropping them would wait for all readers.
Status UnfenceSource(Connection& source);

}  // namespace snapshard::migrate
