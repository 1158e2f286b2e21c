#pragma once

#include <string>
#include <string_view>

#include "cluster/config.h"

namespace snapshard::cluster {

// Returns the absolute path of the cluster.toml in `directory`.
Path GetConfigFile(const Path& directory);

// Parses and validates `text`. An error names `file`, the line and the key.
Result<Config> ParseConfig(std::string_view text, const Path& file);
std::string FormatConfig(const Config& config);

Result<Config> LoadConfig(const Path& file);
// Validates `config`, and replaces config.file atomically.
Status SaveConfig(const Config& config);

}  // namespace snapshard::cluster
