#include "sql/types/time_zone.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/time/time.h>

#include <charconv>
#include <cmath>
#include <fstream>
#include <map>
#include <mutex>
#include <sstream>

#include "sql/types/datetime.h"
#include "sql/types/text.h"
#include "sql/types/time_zone_abbreviations.h"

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
  return FindAbbreviationOffset(rules_->zone, abbreviation_, time)
      .value_or(rules_->zone.At(time).offset);
}

int32_t TimeZone::GetOffsetAtLocalTime(int64_t local_timestamp) const {
  if (rules_ == nullptr) return fixed_offset_;
  const absl::Time local_time = ToAbslTime(local_timestamp);
  const auto instants = rules_->zone.At(absl::ToCivilSecond(local_time, absl::UTCTimeZone()));
  const absl::Time time = std::max(instants.pre, instants.post);
  return FindAbbreviationOffset(rules_->zone, abbreviation_, time)
      .value_or(absl::ToInt64Seconds(local_time - time));
}

std::string TimeZone::GetAbbreviation(int64_t timestamp) const {
  if (rules_ != nullptr) return rules_->zone.At(ToAbslTime(timestamp)).zone_abbr;
  return fixed_offset_ == 0 ? "UTC" : FormatUtcOffset(fixed_offset_);
}

bool TimeZone::RequiresDate() const {
  absl::TimeZone::CivilTransition transition;
  return rules_ != nullptr && abbreviation_ == nullptr &&
         rules_->zone.NextTransition(absl::InfinitePast(), &transition);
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
