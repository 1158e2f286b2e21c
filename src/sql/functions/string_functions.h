#pragma once

#include <clocale>
#include <string>
#include <string_view>

#include "sql/functions/function.h"

namespace snapshard::sql {

// The locale that defines the case and the classes of characters.
locale_t GetUnicodeLocale();

// These map each character by itself, as the locale C.UTF-8 does.
std::string ConvertToLowercase(std::string_view text);
std::string ConvertToUppercase(std::string_view text);

// Takes linear time. Returns std::string_view::npos if there is no match.
size_t FindSubstring(std::string_view text, std::string_view pattern);

// An empty `delimiter` does not split.
std::vector<std::string_view> SplitText(std::string_view text, std::string_view delimiter);

std::string QuoteLiteral(std::string_view text);

}  // namespace snapshard::sql
