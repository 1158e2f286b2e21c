#pragma once

#include <string_view>

namespace snapshard::sql {

// (value, error): returns `value` if `error` is NULL, and otherwise fails with that encoded Error.
inline constexpr std::string_view kUnwrapResultFunctionName = "(unwrap result)";
// (value): returns `value`, which is no array. If its evaluation fails with a data exception, the
// evaluator returns an array of the encoded Error instead.
inline constexpr std::string_view kCatchErrorFunctionName = "(catch error)";
// (result): returns the value in a result of the previous function, or fails with its error.
inline constexpr std::string_view kRethrowErrorFunctionName = "(rethrow error)";
// Rounds the elements of a numeric or float array, and omits those that are NULL or exceed bigint.
inline constexpr std::string_view kIntegerKeysFunctionName = "(integer keys)";
// (pattern, is_upper): an inclusive lower or exclusive upper bound of the matches of a LIKE
// pattern. If there is no upper bound, it fails with 21000.
inline constexpr std::string_view kPatternBoundFunctionName = "(pattern bound)";
// (left, right): whether two arrays of equal lengths first differ at an odd 0-based index.
inline constexpr std::string_view kDiffersAtOddIndexFunctionName = "(differs at odd index)";

}  // namespace snapshard::sql
