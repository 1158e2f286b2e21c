#pragma once

#include <string>
#include <string_view>

#include "cluster/config.h"

namespace snapshard::cluster {

// Returns the absolute path of the cluster.toml in `directory`.
Path GetConfigFile(const Path& directory);

// Parses and validates `text`. An error names `file`, the line and the key.
Result<Config> ParseConfig(std::string_view text, const Path& file);
std::string FormatConfig(const Config& config, bool includes_settings = true);

// Merges `file` with the membership that an agent has saved beside it, if any.
Result<Config> LoadConfig(const Path& file);
// Validates `config`, and replaces config.file atomically.
Status SaveConfig(const Config& config);

}  // namespace snapshard::cluster
