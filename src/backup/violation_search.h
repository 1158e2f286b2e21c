#pragma once

#include <string>

#include "backup/client.h"

namespace snapshard::backup {

// Runs `query`, a violation_query of snapshard_backup_steps, in the transaction of `client`.
// Returns the description of a violation, or an empty string if there is none. The transaction
// remains usable after an error of the query.
Result<std::string> FindViolation(Client& client, const std::string& query);

}  // namespace snapshard::backup
