#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace snapshard::sql {

// Splits a list of names in a value, such as a search path or a qualified name. An unquoted name
// becomes lower case, and can have any character but whitespace and `separator`. Returns nothing
// for a syntax error.
std::optional<std::vector<std::string>> SplitIdentifiers(std::string_view text, char separator);

}  // namespace snapshard::sql
