#pragma once

#include <string_view>

namespace snapshard::sql {

// (value, error): returns `value` if `error` is NULL, and otherwise fails with that encoded Error.
inline constexpr std::string_view kUnwrapResultFunctionName = "(unwrap result)";
// Rounds the elements of a numeric or float array, and omits those that are NULL or exceed bigint.
inline constexpr std::string_view kIntegerKeysFunctionName = "(integer keys)";

}  // namespace snapshard::sql
