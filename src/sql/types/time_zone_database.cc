#include "sql/types/time_zone_database.h"

#include <xxhash.h>

#include <algorithm>
#include <atomic>
#include <fstream>
#include <mutex>
#include <sstream>

#include "common/codec.h"
#include "common/logging.h"

namespace snapshard::sql {
namespace {

struct Update {
  std::string base_version;  // Empty if `changes` is complete.
  TimeZoneDatabase changes;  // A removed zone has an empty file.

  SNAPSHARD_FIELDS(base_version, changes)
};

// Returns an empty string for a missing file.
std::string ReadZoneFile(const std::string& name) {
  std::ostringstream contents;
  contents << std::ifstream("/usr/share/zoneinfo/" + name).rdbuf();
  return contents.str();
}

TimeZoneDatabase ReadInstalledFiles() {
  TimeZoneDatabase database;
  std::string release;
  std::istringstream source(ReadZoneFile("tzdata.zi"));
  for (std::string line; std::getline(source, line);) {
    const bool is_release = line.starts_with("# version 2");
    if (!is_release && !line.starts_with("Z ") && !line.starts_with("L ")) continue;
    std::istringstream fields(line.substr(2));
    std::string name;
    fields >> name;
    if (line[0] != 'Z') fields >> name;
    if (is_release) {
      release = name;
    } else if (std::string file = ReadZoneFile(name); !file.empty()) {
      database.files[name] = std::move(file);
    }
  }
  const std::string bytes = Encode(database.files);
  database.version = fmt::format("{:.32}/{:04}/{:016x}", release, database.files.size(),
                                 XXH3_64bits(bytes.data(), bytes.size()));
  return database;
}

// Reads until two results are equal, because a package manager may be replacing the files.
TimeZoneDatabase ReadInstalledDatabase() {
  for (std::string previous_version;;) {
    TimeZoneDatabase database = ReadInstalledFiles();
    if (std::exchange(previous_version, database.version) == database.version) return database;
  }
}

// Every version that the process has seen. A peer can use any of them as the base of an update.
class VersionHistory {
 public:
  VersionHistory() { Add(ReadInstalledDatabase()); }

  const TimeZoneDatabase& GetLatest() const { return *latest_.load(); }

  // Returns an empty database for an unknown version.
  const TimeZoneDatabase& FindVersion(const std::string& version) const {
    const std::lock_guard lock(mutex_);
    const auto entry = databases_.find(version);
    return entry == databases_.end() ? databases_.at("") : entry->second;
  }

  // Returns whether `database` has replaced the latest version.
  bool Add(const TimeZoneDatabase& database) {
    const std::lock_guard lock(mutex_);
    databases_.try_emplace(database.version, database);
    const TimeZoneDatabase* const latest = &databases_.rbegin()->second;
    return latest_.exchange(latest) != latest;
  }

 private:
  mutable std::mutex mutex_;
  std::map<std::string, TimeZoneDatabase> databases_ = {{"", {}}};
  std::atomic<const TimeZoneDatabase*> latest_ = nullptr;
};

VersionHistory& GetHistory() {
  static auto* const history = new VersionHistory;
  return *history;
}

}  // namespace

const TimeZoneDatabase& GetTimeZoneDatabase() { return GetHistory().GetLatest(); }

std::string EncodeTimeZoneUpdate(const TimeZoneDatabase& database,
                                 const std::string& base_version) {
  const TimeZoneDatabase& base = GetHistory().FindVersion(base_version);
  Update update{base.version, {.version = database.version}};
  auto& files = update.changes.files;
  std::ranges::set_difference(database.files, base.files, std::inserter(files, files.end()));
  for (const auto& [name, file] : base.files) {
    if (!database.files.contains(name)) files[name] = "";
  }
  return Encode(update);
}

Result<std::string> ApplyTimeZoneUpdate(std::string_view encoded_update) {
  ASSIGN_OR_RETURN(Update update, Decode<Update>(encoded_update));
  TimeZoneDatabase& database = update.changes;
  if (database.version == GetTimeZoneDatabase().version) return database.version;
  const TimeZoneDatabase& base = GetHistory().FindVersion(update.base_version);
  if (base.version != update.base_version) {
    return MakeError(sql_state::kProtocolViolation, "time zone update with unknown base_version {}",
                     update.base_version);
  }
  database.files.insert(base.files.begin(), base.files.end());
  std::erase_if(database.files, [](const auto& entry) { return entry.second.empty(); });
  if (GetHistory().Add(database)) LogInfo("adopted the time zone rules {}", database.version);
  return database.version;
}

}  // namespace snapshard::sql
