#pragma once

#include <clocale>
#include <string>
#include <string_view>

#include "sql/types/text.h"

namespace snapshard::sql {

// The locale that defines the case and the classes of characters.
locale_t GetUnicodeLocale();

// These map each character by itself, as the locale C.UTF-8 does.
std::string ConvertToLowercase(std::string_view text);
std::string ConvertToUppercase(std::string_view text);
// Compares the results of ConvertToLowercase() bytewise.
int CompareLowercase(std::string_view left, std::string_view right);

template <typename Function>
std::string MapCharacters(std::string_view text, Function map) {
  std::string result;
  while (!text.empty()) AppendCharacter(map(ConsumeCharacter(text), GetUnicodeLocale()), result);
  return result;
}

}  // namespace snapshard::sql
