#pragma once

#include <CLI/CLI.hpp>

#include "common/status.h"

namespace snapshard::cli {

// Adds `snapshard migrate`, whose subcommands pass their results to `handle_result`.
void AddMigrateCommands(CLI::App& parent, void (*handle_result)(const Status&));

}  // namespace snapshard::cli
