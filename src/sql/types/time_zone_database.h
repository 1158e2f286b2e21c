#pragma once

// The time zone rules of this process. It reads the machine's tzdata once, and adopts any later
// version that a peer sends. All functions are thread-safe.

#include <map>
#include <string>
#include <string_view>

#include "common/fields.h"
#include "common/status.h"

namespace snapshard::sql {

struct TimeZoneDatabase {
  // The release, the zone count and a checksum of `files`. A later version compares greater.
  std::string version;
  std::map<std::string, std::string> files;  // TZif data, by zone name.

  SNAPSHARD_FIELDS(version, files)
};

// Returns the latest version. A reference stays valid for the life of the process.
const TimeZoneDatabase& GetTimeZoneDatabase();

// Encodes `database` for a process that has `base_version`.
std::string EncodeTimeZoneUpdate(const TimeZoneDatabase& database, const std::string& base_version);
// Returns the version of the update.
Result<std::string> ApplyTimeZoneUpdate(std::string_view encoded_update);

}  // namespace snapshard::sql
