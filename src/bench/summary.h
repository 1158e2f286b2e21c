#pragma once

#include <string>

#include "bench/results.h"

namespace snapshard::bench {

// One line about the latest second of `result`.
std::string FormatProgress(const RunResult& result);
// One line for each kind of failed, unsent or interrupted work. Empty if there was none.
std::string FormatWarnings(const RunResult& result);
// A table for people. Its last line holds the headline figures and the verdict.
std::string FormatText(const RunResult& result);
// The same and the time series, on one line. docs/benchmarking.md describes the members.
std::string FormatJson(const RunResult& result);

}  // namespace snapshard::bench
