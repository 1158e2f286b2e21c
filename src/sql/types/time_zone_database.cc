#include "sql/types/time_zone_database.h"

#include <absl/strings/str_replace.h>
#include <boost/endian/arithmetic.hpp>
#include <fmt/ranges.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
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

// Containers often mount another zone on /etc/localtime, which is a link to the file of Etc/UTC.
std::string BuildUtcFile() {
  using namespace std::string_literals;
  // RFC 8536, version 1: one local time type, with 4 bytes of designations.
  return "TZif" + std::string(32, '\0') + "\0\0\0\1\0\0\0\4\0\0\0\0\0\0UTC\0"s;
}

// Returns the offset before the first transition, which is that of the first local time type.
std::optional<int32_t> FindInitialOffset(std::string_view file) {
  using Count = boost::endian::big_uint32_t;
  struct Header {
    std::array<char, 20> magic_and_version;
    Count ut_indicator_count, standard_indicator_count, leap_second_count, transition_count,
        type_count, designation_size;
  };
  const auto read_at = [&](uint64_t offset, auto& value) {
    return offset < file.size() &&
           file.copy(reinterpret_cast<char*>(&value), sizeof(value), offset) == sizeof(value);
  };
  // The data of version 1, with times of 4 bytes, may be a placeholder.
  Header header{};
  if (!read_at(0, header)) return std::nullopt;
  const uint64_t header_offset = sizeof(Header) + uint64_t{header.transition_count} * 5 +
                                 uint64_t{header.type_count} * 6 + header.designation_size +
                                 uint64_t{header.leap_second_count} * 8 +
                                 header.standard_indicator_count + header.ut_indicator_count;
  boost::endian::big_int32_t offset_seconds{};
  if (!read_at(header_offset, header) ||
      !read_at(header_offset + sizeof(Header) + uint64_t{header.transition_count} * 9,
               offset_seconds)) {
    return std::nullopt;
  }
  return offset_seconds;
}

// Parses [-]hours[:minutes[:seconds]].
int32_t ParseSourceOffset(const std::string& text) {
  int32_t hours = 0, minutes = 0, seconds = 0;
  char separator = 0;
  std::istringstream(text) >> hours >> separator >> minutes >> separator >> seconds;
  return hours * 3600 + (text.starts_with('-') ? -1 : 1) * (minutes * 60 + seconds);
}

// tzdata.zi is the source of the files. Most zones start with the mean solar time of their city, so
// that offset shows whether a file is that of another zone.
TimeZoneDatabase ReadInstalledFiles(std::vector<std::string>& implausible_names) {
  TimeZoneDatabase database;
  std::string release;
  implausible_names.clear();
  std::istringstream source(ReadZoneFile("tzdata.zi"));
  for (std::string line; std::getline(source, line);) {
    if (!line.starts_with("# version 2") && !line.starts_with("Z ") && !line.starts_with("L "))
      continue;
    std::string kind, name, value;
    std::istringstream(line) >> kind >> name >> value;
    if (kind == "#") {
      release = value;
    } else if (kind == "L") {
      if (database.files.contains(name)) database.files[value] = database.files[name];
    } else if (name == "Etc/UTC") {
      database.files[name] = BuildUtcFile();
    } else if (std::string file = ReadZoneFile(name);
               FindInitialOffset(file) == ParseSourceOffset(value)) {
      database.files[name] = std::move(file);
    } else if (!file.empty() || name.find('/') != std::string::npos) {
      // Some distributions package the names without an area, such as CET, separately.
      implausible_names.push_back(name);
    }
  }
  const std::string bytes = Encode(database.files);
  database.version = fmt::format("{:.32}/0/{:016x}", implausible_names.empty() ? release : "",
                                 XXH3_64bits(bytes.data(), bytes.size()));
  return database;
}

// Reads until two results are equal, because a package manager may be replacing the files.
TimeZoneDatabase ReadInstalledDatabase() {
  std::vector<std::string> implausible_names;
  for (std::string previous_version;;) {
    TimeZoneDatabase database = ReadInstalledFiles(implausible_names);
    if (std::exchange(previous_version, database.version) != database.version) continue;
    if (!implausible_names.empty()) {
      LogWarning(
          "the time zone files of {} are missing or differ from tzdata.zi; using the rules of "
          "another host",
          fmt::join(implausible_names, ", "));
    }
    return database;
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

  // Returns whether `database` has changed the rules.
  bool Add(const TimeZoneDatabase& database) {
    const std::lock_guard lock(mutex_);
    databases_.try_emplace(database.version, database);
    const TimeZoneDatabase* const latest = &databases_.rbegin()->second;
    const TimeZoneDatabase* const previous = latest_.exchange(latest);
    return previous != nullptr && previous->files != latest->files;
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

void ConfirmTimeZoneVersion(const std::string& version) {
  const std::string confirmed_version = absl::StrReplaceAll(version, {{"/0/", "/1/"}});
  if (confirmed_version <= GetTimeZoneDatabase().version) return;
  const TimeZoneDatabase& database =
      GetHistory().FindVersion(absl::StrReplaceAll(version, {{"/1/", "/0/"}}));
  if (!database.version.empty()) GetHistory().Add({confirmed_version, database.files});
}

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
