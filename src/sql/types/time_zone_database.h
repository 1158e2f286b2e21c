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
  // The release, 1 if the version is confirmed or else 0, and a checksum of `files`. The greater
  // one of two versions is adopted. The release is empty if a file was implausible.
  std::string version;
  std::map<std::string, std::string> files;  // TZif data, by zone name.

  SNAPSHARD_FIELDS(version, files)
};

// Returns the latest version. A reference stays valid for the life of the process.
const TimeZoneDatabase& GetTimeZoneDatabase();

// Gives the rules of `version`, if this process has them, precedence over all unconfirmed rules of
// the same release.
void ConfirmTimeZoneVersion(const std::string& version);

// Encodes `database` for a process that has `base_version`.
std::string EncodeTimeZoneUpdate(const TimeZoneDatabase& database, const std::string& base_version);
// Returns the version of the update.
Result<std::string> ApplyTimeZoneUpdate(std::string_view encoded_update);

}  // namespace snapshard::sql
