#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/status.h"
#include "files/file_system.h"

namespace snapshard::backup {

struct Options {
  std::vector<std::string> urls;  // Of a superuser. The connections are spread over them.
  Path directory;
  size_t job_count = 8;
  bool is_single_database = false;      // A backup omits the other databases.
  std::optional<std::string> database;  // Replaces that of the URLs.
  std::string key_file;                 // Empty if the backup is not encrypted.
};

// In a backup, it has the backup of each other database.
inline constexpr const char* kDatabasesDirectoryName = "databases";

// Writes the schema and all rows of one snapshot into a new or empty directory, and each other
// database into a subdirectory. If a restore would
// omit a definition, it completes the backup and then fails.
Status BackUp(const Options& options);

// Loads a backup into an empty cluster. Changes nothing unless every file is intact.
Status Restore(const Options& options);

}  // namespace snapshard::backup
