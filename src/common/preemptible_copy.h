#pragma once

#include <string>
#include <string_view>

#include "common/computation.h"

namespace snapshard {

// Copying this many bytes into new pages takes about 0.1 ms.
inline constexpr size_t kCopyStepSize = size_t{128} << 10;

// Passes `bytes` to `copy` in parts, and calls AddWork() between them.
template <typename Copy>
void CopyPreemptibly(std::string_view bytes, Copy copy) {
  for (; bytes.size() > kCopyStepSize; bytes.remove_prefix(kCopyStepSize)) {
    copy(bytes.substr(0, kCopyStepSize));
    AddWork(kCopyStepSize);
  }
  copy(bytes);
}

inline void AppendPreemptibly(std::string_view bytes, std::string& output) {
  if (bytes.size() > kCopyStepSize) output.reserve(output.size() + bytes.size());
  CopyPreemptibly(bytes, [&](std::string_view part) { output += part; });
}

}  // namespace snapshard
