#include "sql/types/time_zone.h"

#include <absl/strings/ascii.h>
#include <absl/time/time.h>

#include <charconv>
#include <cmath>
#include <fstream>
#include <map>
#include <mutex>
#include <sstream>

#include "sql/types/datetime.h"
#include "sql/types/text.h"

namespace snapshard::sql {

struct TimeZone::Rules {
  std::string name;
  std::once_flag load_flag;
  absl::TimeZone zone;
  bool is_loaded = false;
};

namespace {

// The zones and links of the time zone database. Only these names reach Abseil, which would open
// any path.
std::vector<std::string> ReadZoneNames() {
  std::vector<std::string> names;
  std::ifstream file("/usr/share/zoneinfo/tzdata.zi");
  for (std::string line; std::getline(file, line);) {
    if (!line.starts_with("Z ") && !line.starts_with("L ")) continue;
    std::istringstream fields(line.substr(2));
    std::string name;
    fields >> name;
    if (line[0] == 'L') fields >> name;
    names.push_back(name);
  }
  return names;
}

absl::Time ToAbslTime(int64_t timestamp) {
  return absl::FromUnixSeconds(DivideFloor(timestamp, kMicrosecondsPerSecond) +
                               kUnixToTimestampSeconds);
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

Result<TimeZone> TimeZone::Load(std::string_view name) {
  const std::string lowercase_name = absl::AsciiStrToLower(std::string(name));
  if (lowercase_name == "utc") return TimeZone();
  if (const auto offset = ParseFixedOffset(name); offset) {
    return FromOffset(*offset);
  }
  static auto* const rules_by_name = [] {
    auto* table = new std::map<std::string, Rules>;
    for (const std::string& zone_name : ReadZoneNames()) {
      (*table)[absl::AsciiStrToLower(zone_name)].name = zone_name;
    }
    return table;
  }();
  if (const auto found = rules_by_name->find(lowercase_name); found != rules_by_name->end()) {
    Rules& rules = found->second;
    std::call_once(rules.load_flag,
                   [&] { rules.is_loaded = absl::LoadTimeZone(rules.name, &rules.zone); });
    TimeZone zone;
    zone.rules_ = &rules;
    if (rules.is_loaded) return zone;
  }
  return MakeError(sql_state::kInvalidParameterValue, "time zone \"{}\" not recognized", name);
}

Result<TimeZone> TimeZone::LoadWithAbbreviations(std::string_view name) {
  // In minutes east of UTC. Unlike the zones "CET" and "EST5EDT", these have no daylight saving.
  static constexpr std::pair<std::string_view, int32_t> kAbbreviations[] = {
      {"z", 0},      {"zulu", 0},    {"gmt", 0},     {"ut", 0},     {"wet", 0},    {"bst", 60},
      {"cet", 60},   {"wat", 60},    {"cest", 120},  {"eet", 120},  {"sast", 120}, {"ist", 120},
      {"eest", 180}, {"eat", 180},   {"msk", 180},   {"pkt", 300},  {"hkt", 480},  {"sgt", 480},
      {"awst", 480}, {"jst", 540},   {"kst", 540},   {"acst", 570}, {"aest", 600}, {"aedt", 660},
      {"nzst", 720}, {"nzdt", 780},  {"brt", -180},  {"adt", -180}, {"ast", -240}, {"edt", -240},
      {"est", -300}, {"cdt", -300},  {"cst", -360},  {"mdt", -360}, {"mst", -420}, {"pdt", -420},
      {"pst", -480}, {"akdt", -480}, {"akst", -540}, {"hst", -600}};
  const std::string lowercase_name = absl::AsciiStrToLower(std::string(name));
  for (const auto& [abbreviation, minutes] : kAbbreviations) {
    if (abbreviation == lowercase_name) return FromOffset(minutes * 60);
  }
  // Here an offset without a name has the POSIX sign too.
  if (!name.empty() && !IsLetter(name[0]) && name[0] != '<') {
    if (const auto offset = ParseFixedOffset(fmt::format("UTC{}", name))) {
      return FromOffset(*offset);
    }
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
  return rules_ == nullptr ? fixed_offset_ : rules_->zone.At(ToAbslTime(timestamp)).offset;
}

int32_t TimeZone::GetOffsetAtLocalTime(int64_t local_timestamp) const {
  if (rules_ == nullptr) return fixed_offset_;
  const absl::Time local_time = ToAbslTime(local_timestamp);
  const auto instants = rules_->zone.At(absl::ToCivilSecond(local_time, absl::UTCTimeZone()));
  return absl::ToInt64Seconds(local_time - std::max(instants.pre, instants.post));
}

std::string TimeZone::GetAbbreviation(int64_t timestamp) const {
  if (rules_ != nullptr) return rules_->zone.At(ToAbslTime(timestamp)).zone_abbr;
  return fixed_offset_ == 0 ? "UTC" : FormatUtcOffset(fixed_offset_);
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
