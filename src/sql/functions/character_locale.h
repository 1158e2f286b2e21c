#pragma once

#include <cwctype>

#include "common/check.h"
#include "sql/types/letter_case.h"

namespace snapshard::sql {

// The locale that defines the case and the classes of characters. See ascii_variants.h.
inline locale_t GetCharacterLocale(bool is_ascii_only) {
  if (!is_ascii_only) return GetUnicodeLocale();
  static const locale_t locale = newlocale(LC_CTYPE_MASK, "C", nullptr);
  CHECK(locale != nullptr);
  return locale;
}

// `map` is towlower_l or towupper_l.
template <typename Function>
std::string MapAsciiCharacters(std::string_view text, Function map) {
  const locale_t locale = GetCharacterLocale(/*is_ascii_only=*/true);
  return MapCharacters(text, [&](char32_t character, locale_t) { return map(character, locale); });
}

}  // namespace snapshard::sql
