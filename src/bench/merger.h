#pragma once

#include <string>
#include <vector>

#include "bench/options.h"
#include "bench/results.h"

namespace snapshard::bench {

// Merges the result files at `paths` into one run, or with `separates_runs` into one run per start
// time, in that order. Unless options.urls is empty, one pass checks the stored data against all
// runs, and its checks are added to each.
Result<std::vector<RunResult>> MergeResultFiles(const Options& options,
                                                const std::vector<std::string>& paths,
                                                bool separates_runs);

}  // namespace snapshard::bench
