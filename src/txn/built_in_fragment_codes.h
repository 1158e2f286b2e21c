#pragma once

#include <string_view>

namespace snapshard {

// The codes of the fragments that every data node has, apart from those of its FragmentDecoder.

// The arguments are encoded RowWrites, which it repeats in order.
inline constexpr std::string_view kWriteRowsFragment = "write rows";
// The argument is a key. The result has its row, if any.
inline constexpr std::string_view kReadRowFragment = "read row";

}  // namespace snapshard
