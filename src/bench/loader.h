#pragma once

#include <cstdint>

#include "bench/options.h"
#include "common/status.h"

namespace snapshard::bench {

// Drops and creates the wallet's tables, and loads the accounts with parallel COPY statements.
// Prints its progress to standard error.
Status LoadAccounts(const Options& options);

// Returns the number of rows in the accounts table.
Result<uint64_t> CountAccounts(const Options& options);

}  // namespace snapshard::bench
