#pragma once

#include <string_view>

namespace snapshard::sql {

// (value, error): returns `value` if `error` is NULL, and otherwise fails with that encoded Error.
inline constexpr std::string_view kUnwrapResultFunctionName = "(unwrap result)";

}  // namespace snapshard::sql
