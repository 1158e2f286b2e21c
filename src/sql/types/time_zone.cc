#include "sql/types/time_zone.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/time/internal/cctz/include/cctz/zone_info_source.h>
#include <absl/time/time.h>

#include <atomic>
#include <charconv>
#include <cmath>
#include <map>
#include <mutex>

#include "sql/types/datetime.h"
#include "sql/types/text.h"
#include "sql/types/time_zone_abbreviations.h"
#include "sql/types/time_zone_database.h"

namespace snapshard::sql {

// One zone in one version of the database.
struct TimeZone::Rules {
  // Returns null if the latest database has no such zone.
  static const Rules* FindLatest(const std::string& lowercase_name);

  // A session's handle can be older than the database.
  const absl::TimeZone& GetLatestZone() const {
    if (database == &GetTimeZoneDatabase()) return zone;
    const Rules* const latest = FindLatest(absl::AsciiStrToLower(name));
    return latest == nullptr ? zone : latest->zone;
  }

  const TimeZoneDatabase* database = nullptr;
  std::string name;
  std::once_flag load_flag;
  absl::TimeZone zone;
  bool is_loaded = false;
};

namespace {

using absl::time_internal::cctz::ZoneInfoSource;

class MemoryZoneSource final : public ZoneInfoSource {
 public:
  explicit MemoryZoneSource(std::string_view file) : unread_bytes_(file) {}

  size_t Read(void* buffer, size_t size) override {
    size = unread_bytes_.copy(static_cast<char*>(buffer), size);
    unread_bytes_.remove_prefix(size);
    return size;
  }
  int Skip(size_t size) override {
    unread_bytes_.remove_prefix(std::min(size, unread_bytes_.size()));
    return 0;
  }

 private:
  std::string_view unread_bytes_;
};

// Abseil calls OpenZoneSource() on the thread of absl::LoadTimeZone(), and passes it only the name.
thread_local std::string_view loading_zone_file;

std::unique_ptr<ZoneInfoSource> OpenZoneSource(
    const std::string& /*name*/,
    const std::function<std::unique_ptr<ZoneInfoSource>(const std::string&)>& /*fallback*/) {
  return std::make_unique<MemoryZoneSource>(std::exchange(loading_zone_file, {}));
}

absl::Time ToAbslTime(int64_t timestamp) {
  return absl::FromUnixSeconds(DivideFloor(timestamp, kMicrosecondsPerSecond) +
                               kUnixToTimestampSeconds);
}

// Returns the offset of the last use of `abbreviation` up to `time`, or else of its first use.
std::optional<int32_t> FindAbbreviationOffset(const absl::TimeZone& zone,
                                              const std::string* abbreviation, absl::Time time) {
  if (abbreviation == nullptr) return std::nullopt;
  for (const bool is_backward : {true, false}) {
    absl::TimeZone::CivilTransition transition;
    for (absl::Time probe = time;;) {
      if (const auto info = zone.At(probe); info.zone_abbr == *abbreviation) return info.offset;
      if (!(is_backward ? zone.PrevTransition(probe + absl::Seconds(1), &transition)
                        : zone.NextTransition(probe, &transition))) {
        break;
      }
      // The transition is at the end of a skipped range of local times or in a repeated one.
      const absl::Time next = zone.At(std::min(transition.from, transition.to)).trans -
                              absl::Seconds(is_backward ? 1 : 0);
      if (is_backward ? next >= probe : next <= probe) break;
      probe = next;
    }
  }
  return std::nullopt;
}

Error MakeUnknownZoneError(std::string_view name) {
  return MakeError(sql_state::kInvalidParameterValue, "time zone \"{}\" not recognized", name);
}

// Parses "3", "-5.5" (hours east) or "UTC+3", "<+05:30>-05:30", "+05:30" (POSIX: hours west).
std::optional<int32_t> ParseFixedOffset(std::string_view name) {
  std::string_view number = name;
  ConsumeByte(number, '+');
  double hours = 0;
  const auto [end, error] = std::from_chars(number.begin(), number.end(), hours);
  if (error == std::errc() && end == number.end()) {
    if (!(std::abs(hours) * 3600 < kMaxUtcOffsetSeconds)) return std::nullopt;
    return static_cast<int32_t>(hours * 3600);
  }
  if (name.starts_with('<')) name.remove_prefix(name.find('>') + 1);
  ConsumeWhile(name, IsLetter);
  const bool is_east = ConsumeSign(name);
  int32_t offset = 0;
  for (const int32_t unit : {3600, 60, 1}) {
    const std::string_view digits = ConsumeWhile(name, IsDigit);
    if (digits.empty() || digits.size() > 3) return std::nullopt;
    offset += std::stoi(std::string(digits)) * unit;
    if (!ConsumeByte(name, ':')) break;
  }
  if (!name.empty() || offset >= kMaxUtcOffsetSeconds) return std::nullopt;
  return is_east ? offset : -offset;
}

}  // namespace

const TimeZone::Rules* TimeZone::Rules::FindLatest(const std::string& lowercase_name) {
  using Tables = std::map<const TimeZoneDatabase*, std::map<std::string, Rules>>;
  static auto* const tables = new Tables;
  static std::mutex tables_mutex;
  static std::atomic<Tables::value_type*> cached_table;

  const TimeZoneDatabase& database = GetTimeZoneDatabase();
  Tables::value_type* table = cached_table;
  if (table == nullptr || table->first != &database) {
    const std::lock_guard lock(tables_mutex);
    table = &*tables->try_emplace(&database).first;
    if (table->second.empty()) {
      for (const auto& [name, file] : database.files) {
        Rules& rules = table->second[absl::AsciiStrToLower(name)];
        rules.database = &database;
        rules.name = name;
      }
    }
    cached_table = table;
  }
  const auto entry = table->second.find(lowercase_name);
  if (entry == table->second.end()) return nullptr;
  Rules& rules = entry->second;
  std::call_once(rules.load_flag, [&] {
    loading_zone_file = database.files.at(rules.name);
    // Abseil caches each zone under the name that it is given.
    rules.is_loaded = absl::LoadTimeZone(database.version + "/" + rules.name, &rules.zone);
  });
  return rules.is_loaded ? &rules : nullptr;
}

Result<TimeZone> TimeZone::Load(std::string_view name) {
  const std::string lowercase_name = absl::AsciiStrToLower(std::string(name));
  if (lowercase_name == "utc") return TimeZone();
  if (const auto offset = ParseFixedOffset(name); offset) {
    return FromOffset(*offset);
  }
  TimeZone zone;
  zone.rules_ = Rules::FindLatest(lowercase_name);
  if (zone.rules_ != nullptr) return zone;
  return MakeUnknownZoneError(name);
}

Result<TimeZone> TimeZone::LoadWithAbbreviations(std::string_view name) {
  struct Meaning {
    int32_t offset_minutes = 0;
    const char* zone_name = nullptr;
  };
  static const auto* const meanings = [] {
    auto* table = new std::map<std::string, Meaning>;
    const auto add = [&](const char* names, Meaning meaning) {
      for (const absl::string_view word : absl::StrSplit(names, ' ')) table->emplace(word, meaning);
    };
    for (const auto& [minutes, names] : kFixedAbbreviations)
      add(names, {.offset_minutes = minutes});
    for (const auto& [zone, names] : kHistoricalAbbreviations) add(names, {.zone_name = zone});
    return table;
  }();
  if (const auto found = meanings->find(absl::AsciiStrToUpper(std::string(name)));
      found != meanings->end()) {
    if (found->second.zone_name == nullptr) return FromOffset(found->second.offset_minutes * 60);
    ASSIGN_OR_RETURN(TimeZone zone, Load(found->second.zone_name));
    zone.abbreviation_ = &found->first;
    return zone;
  }
  // Here an offset without a name has the POSIX sign too.
  if (!name.empty() && !IsLetter(name[0]) && name[0] != '<') {
    if (const auto offset = ParseFixedOffset(fmt::format("UTC{}", name))) {
      return FromOffset(*offset);
    }
    return MakeUnknownZoneError(name);
  }
  return Load(name);
}

TimeZone TimeZone::FromOffset(int32_t seconds_east) {
  TimeZone zone;
  zone.fixed_offset_ = seconds_east;
  return zone;
}

std::string TimeZone::GetName() const {
  if (rules_ != nullptr) return rules_->name;
  if (fixed_offset_ == 0) return "UTC";
  return fmt::format("<{}>{}", FormatUtcOffset(fixed_offset_), FormatUtcOffset(-fixed_offset_));
}

int32_t TimeZone::GetOffsetAtInstant(int64_t timestamp) const {
  if (rules_ == nullptr) return fixed_offset_;
  const absl::Time time = ToAbslTime(timestamp);
  const absl::TimeZone& zone = rules_->GetLatestZone();
  return FindAbbreviationOffset(zone, abbreviation_, time).value_or(zone.At(time).offset);
}

int32_t TimeZone::GetOffsetAtLocalTime(int64_t local_timestamp) const {
  if (rules_ == nullptr) return fixed_offset_;
  const absl::Time local_time = ToAbslTime(local_timestamp);
  const absl::TimeZone& zone = rules_->GetLatestZone();
  const auto instants = zone.At(absl::ToCivilSecond(local_time, absl::UTCTimeZone()));
  const absl::Time time = std::max(instants.pre, instants.post);
  return FindAbbreviationOffset(zone, abbreviation_, time)
      .value_or(absl::ToInt64Seconds(local_time - time));
}

std::string TimeZone::GetAbbreviation(int64_t timestamp) const {
  if (rules_ != nullptr) return rules_->GetLatestZone().At(ToAbslTime(timestamp)).zone_abbr;
  return fixed_offset_ == 0 ? "UTC" : FormatUtcOffset(fixed_offset_);
}

bool TimeZone::RequiresDate() const {
  absl::TimeZone::CivilTransition transition;
  return rules_ != nullptr && abbreviation_ == nullptr &&
         rules_->GetLatestZone().NextTransition(absl::InfinitePast(), &transition);
}

void TimeZone::EncodeTo(Encoder& encoder) const {
  encoder.Write(rules_ == nullptr ? std::string_view() : rules_->name);
  encoder.Write(fixed_offset_);
}

void TimeZone::DecodeFrom(Decoder& decoder) {
  const auto [name, offset] = decoder.Read<std::pair<std::string_view, int32_t>>();
  const Result<TimeZone> zone = name.empty() ? FromOffset(offset) : Load(name);
  if (!zone.IsOk() || offset <= -kMaxUtcOffsetSeconds || offset >= kMaxUtcOffsetSeconds)
    return decoder.Fail();
  *this = *zone;
}

}  // namespace snapshard::sql

// Overrides Abseil's weak definition, which opens the machine's files.
absl::time_internal::cctz_extension::ZoneInfoSourceFactory
    absl::time_internal::cctz_extension::zone_info_source_factory = snapshard::sql::OpenZoneSource;
