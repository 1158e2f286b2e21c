// hashtext(), from which applications derive advisory locks and store keys. It has the values of a
// little-endian PostgreSQL server, which uses a variant of Bob Jenkins's lookup3.

#include <bit>

#include "sql/functions/function_set.h"

namespace snapshard::sql {
namespace {

using HashState = std::array<uint32_t, 3>;

void MixState(HashState& state) {
  for (size_t step = 0; const int rotation : {4, 6, 8, 16, 19, 4}) {
    uint32_t& previous = state[(step + 2) % 3];
    state[step % 3] = (state[step % 3] - previous) ^ std::rotl(previous, rotation);
    previous += state[++step % 3];
  }
}

int64_t HashText(std::string_view text, int64_t seed) {
  HashState state;
  state.fill(0x9e3779b9 + static_cast<uint32_t>(text.size()) + 3923095);
  if (seed != 0) {
    state[0] += static_cast<uint32_t>(seed >> 32);
    state[1] += static_cast<uint32_t>(seed);
    MixState(state);
  }
  const size_t tail_start = text.size() - text.size() % sizeof(state);
  for (size_t index = 0; index < text.size(); ++index) {
    size_t offset = index % sizeof(state);
    if (index >= tail_start && offset >= 8)
      ++offset;  // The tail skips the last word's lowest byte.
    state[offset / 4] += uint32_t{static_cast<uint8_t>(text[index])} << offset % 4 * 8;
    if ((index + 1) % sizeof(state) == 0) MixState(state);
  }
  for (size_t step = 2; const int rotation : {14, 11, 25, 16, 4, 14, 24}) {
    const uint32_t previous = state[(step + 2) % 3];
    state[step % 3] = (state[step % 3] ^ previous) - std::rotl(previous, rotation);
    ++step;
  }
  return static_cast<int64_t>(uint64_t{state[1]} << 32 | state[2]);
}

}  // namespace

void AddHashFunctions(FunctionSet& set) {
  using enum TypeId;
  set.Add("hashtext", {kText}, kInt4,
          [](std::string_view text) { return static_cast<int32_t>(HashText(text, 0)); });
  set.Add<HashText>("hashtextextended", {kText, kInt8}, kInt8);
}

}  // namespace snapshard::sql
