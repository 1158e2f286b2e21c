#include "sql/types/letter_case.h"

#include <cwctype>

#include "common/check.h"

namespace snapshard::sql {

locale_t GetUnicodeLocale() {
  static const locale_t locale = newlocale(LC_CTYPE_MASK, "C.UTF-8", nullptr);
  CHECK(locale != nullptr);
  return locale;
}

std::string ConvertToLowercase(std::string_view text) { return MapCharacters(text, towlower_l); }

std::string ConvertToUppercase(std::string_view text) { return MapCharacters(text, towupper_l); }

int CompareLowercase(std::string_view left, std::string_view right) {
  const locale_t locale = GetUnicodeLocale();
  while (!left.empty() && !right.empty()) {
    const auto order = static_cast<int>(towlower_l(ConsumeCharacter(left), locale) -
                                        towlower_l(ConsumeCharacter(right), locale));
    if (order != 0) return order;
  }
  return left.compare(right);
}

}  // namespace snapshard::sql
