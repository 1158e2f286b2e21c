#pragma once

#include <string>
#include <string_view>

namespace snapshard::sql {

// Earlier releases read "2024-03-04-05:00" as a date with an offset, and stored views can have such
// a literal. Returns `text` with the space before that offset which ParseDateTime() requires.
// Returns any other `text` unchanged.
std::string SeparateDateOffset(std::string_view text);

}  // namespace snapshard::sql
