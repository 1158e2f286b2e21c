#pragma once

#include <CLI/CLI.hpp>

#include "common/status.h"

namespace snapshard::cli {

// Adds `snapshard archive`, whose subcommands pass their results to `handle_result`.
void AddArchiveCommands(CLI::App& parent, void (*handle_result)(const Status&));

}  // namespace snapshard::cli
