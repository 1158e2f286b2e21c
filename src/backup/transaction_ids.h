#pragma once

#include <string>

#include "backup/client.h"

namespace snapshard::backup {

// Moves the cluster's transaction IDs beyond all that the source of a backup with `snapshot` can
// have issued. Returns once no transaction has, or can get, a lower ID.
Status SkipSourceTransactionIds(Client& client, const std::string& snapshot);

}  // namespace snapshard::backup
