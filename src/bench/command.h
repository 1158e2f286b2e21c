#pragma once

#include <CLI/CLI.hpp>

namespace snapshard::bench {

// Adds `bench wallet` and `bench merge` to `app`. They run inside app.parse(), and report a
// non-zero exit status as CLI::RuntimeError. `bench wallet` forks, so the caller must not have
// started a thread.
void AddBenchCommand(CLI::App& app);

}  // namespace snapshard::bench
