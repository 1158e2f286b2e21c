#pragma once

#include <string>

#include "common/status.h"
#include "files/file_system.h"

namespace snapshard::cli {

// Runs one node until a signal ends the process, and returns only if it cannot start. SIGTERM
// drains it first, SIGINT does not, and SIGHUP reloads the nodes' addresses. It logs to stderr if
// `log_file` is empty.
Status RunNode(const Path& config_file, const std::string& name, const Path& log_file);

}  // namespace snapshard::cli
