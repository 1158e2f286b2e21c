#include "sql/functions/datetime_template.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>

#include "common/computation.h"
#include "common/query_memory.h"
#include "sql/types/text.h"

namespace snapshard::sql {
namespace {

using enum TemplateField;

struct Pattern {
  std::string_view name;
  TemplateField field;
  int width = 0;
};

// A pattern precedes its prefixes.
constexpr Pattern kPatterns[] = {
    {"HH24", kHour24, 2},
    {"HH12", kHour12, 2},
    {"HH", kHour12, 2},
    {"MI", kMinute, 2},
    {"SSSSS", kSecondOfDay},
    {"SSSS", kSecondOfDay},
    {"SS", kSecond, 2},
    {"MS", kFraction, 3},
    {"US", kFraction, 6},
    {"FF1", kFraction, 1},
    {"FF2", kFraction, 2},
    {"FF3", kFraction, 3},
    {"FF4", kFraction, 4},
    {"FF5", kFraction, 5},
    {"FF6", kFraction, 6},
    {"AM", kMeridiem},
    {"PM", kMeridiem},
    {"A.M.", kMeridiem},
    {"P.M.", kMeridiem},
    {"AD", kEra},
    {"BC", kEra},
    {"A.D.", kEra},
    {"B.C.", kEra},
    {"Y,YYY", kYearWithComma},
    {"YYYY", kYear, 4},
    {"YYY", kYear, 3},
    {"YY", kYear, 2},
    {"Y", kYear, 1},
    {"IYYY", kIsoYear, 4},
    {"IYY", kIsoYear, 3},
    {"IY", kIsoYear, 2},
    {"IDDD", kIsoDayOfYear, 3},
    {"ID", kIsoWeekday, 1},
    {"IW", kIsoWeek, 2},
    {"I", kIsoYear, 1},
    {"MONTH", kMonthName, 9},
    {"MON", kMonthName, 3},
    {"MM", kMonth, 2},
    {"DAY", kWeekdayName, 9},
    {"DY", kWeekdayName, 3},
    {"DDD", kDayOfYear, 3},
    {"DD", kDayOfMonth, 2},
    {"D", kWeekday, 1},
    {"WW", kWeekOfYear, 2},
    {"W", kWeekOfMonth, 1},
    {"CC", kCentury, 2},
    {"J", kJulianDay},
    {"Q", kQuarter, 1},
    {"RM", kRomanMonth, 4},
    {"TZH", kZoneHour},
    {"TZM", kZoneMinute},
    {"TZ", kZoneName},
    {"OF", kZoneOffset},
};

// Consumes `name` in upper or lower case, or capitalized if `allows_capitalized`.
std::string_view ConsumePattern(std::string_view& text, std::string_view name,
                                bool allows_capitalized = false) {
  const std::string_view prefix = text.substr(0, name.size());
  if (!absl::EqualsIgnoreCase({prefix.data(), prefix.size()}, {name.data(), name.size()}))
    return {};
  const auto is_uppercase = [](char byte) { return byte >= 'A' && byte <= 'Z'; };
  if (prefix != name &&
      std::ranges::any_of(prefix.substr(allows_capitalized ? 1 : 0), is_uppercase))
    return {};
  text.remove_prefix(prefix.size());
  return prefix;
}

bool ParseField(std::string_view& text, TemplateItem& item) {
  if (!IsLetter(text[0])) return false;
  // TM asks for localized names, which in the C locale are the English ones without padding.
  item.is_unpadded = !ConsumePattern(text, "FM").empty() || !ConsumePattern(text, "TM").empty();
  for (const auto& [name, field, width] : kPatterns) {
    if (text.empty() || absl::ascii_toupper(text[0]) != name[0]) continue;
    item.text = ConsumePattern(text, name, field == kMonthName || field == kWeekdayName);
    if (item.text.empty()) continue;
    item.field = field;
    item.width = width;
    item.ordinal_suffix = ConsumePattern(text, "TH");
    return true;
  }
  return false;
}

}  // namespace

std::vector<TemplateItem> ParseDatetimeTemplate(std::string_view text) {
  std::vector<TemplateItem> items;
  items.reserve(std::min<size_t>(text.size(), 32));
  bool is_quoted = false;
  bool is_exact = false;
  MemoryCharge memory_charge;
  while (!text.empty()) {
    memory_charge.SetSize(static_cast<int64_t>(2 * items.capacity() * sizeof(TemplateItem)));
    AddWork(sizeof(TemplateItem));
    if (TemplateItem item{.is_exact = is_exact}; !is_quoted && ParseField(text, item)) {
      items.push_back(item);
    } else if (ConsumeByte(text, '"')) {
      is_quoted = !is_quoted;
    } else if (!is_quoted && !ConsumePattern(text, "FX").empty()) {
      is_exact = true;
    } else if (!text.empty()) {
      if (text.size() > 1 && (is_quoted || text[1] == '"')) ConsumeByte(text, '\\');
      items.push_back(
          {.text = TakeCharacters(text, 1), .is_quoted = is_quoted, .is_exact = is_exact});
      ConsumeCharacter(text);
    }
  }
  return items;
}

}  // namespace snapshard::sql
