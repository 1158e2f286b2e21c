#pragma once

#include <cstdint>
#include <string_view>

#include "bench/options.h"
#include "bench/results.h"

namespace snapshard::bench {

inline constexpr std::string_view kBeginSnapshotSql = "BEGIN ISOLATION LEVEL REPEATABLE READ";

// Returns an error unless `total` and `account_count` are those of the freshly loaded `dataset`.
Status CheckTotal(const Dataset& dataset, uint64_t total, uint64_t account_count);

// Streams the three tables under one snapshot, and adds the checks final_total, ledger and
// acknowledged_writes to `result`. Other load may be running. Memory does not grow with the ledger.
// If no server can be read within the transaction timeout, the three checks fail.
void VerifyStoredData(const Options& options, RunResult& result);

}  // namespace snapshard::bench
