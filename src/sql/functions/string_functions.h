#pragma once

#include <clocale>
#include <string>
#include <string_view>

#include "sql/functions/function.h"
#include "sql/types/letter_case.h"

namespace snapshard::sql {

// Takes linear time. Returns std::string_view::npos if there is no match.
size_t FindSubstring(std::string_view text, std::string_view pattern);

// An empty `delimiter` does not split.
std::vector<std::string_view> SplitText(std::string_view text, std::string_view delimiter);

std::string QuoteLiteral(std::string_view text);

}  // namespace snapshard::sql
