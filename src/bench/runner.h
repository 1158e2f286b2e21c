#pragma once

#include "bench/options.h"
#include "bench/results.h"

namespace snapshard::bench {

// Runs the workload in child processes, prints a progress line per second to standard error, and
// returns the merged, unverified result. Requires: the calling process has only one thread.
Result<RunResult> RunWorkload(const Options& options);

}  // namespace snapshard::bench
