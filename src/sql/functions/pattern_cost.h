#pragma once

#include <cstddef>
#include <string_view>

#include "common/status.h"

namespace snapshard::sql {

// The steps that the regular expression `pattern` takes per byte of text in the worst case: the
// characters that it matches, with each bound expanded. Accepts any bytes.
size_t EstimateMatchStepsPerByte(std::string_view pattern);

// RE2 cannot be interrupted, so this refuses with 54000 a match that could take minutes.
Status CheckMatchCost(std::string_view pattern, size_t text_size);

}  // namespace snapshard::sql
