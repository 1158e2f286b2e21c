#include "pgwire/saslprep.h"

#include <boost/locale/utf.hpp>

#include <algorithm>
#include <iterator>
#include <map>
#include <span>
#include <utility>

namespace snapshard::pgwire {
namespace {

using Utf8 = boost::locale::utf::utf_traits<char>;

constexpr size_t kMaxNormalizedSize = size_t{64} << 10;  // Bounds the time on the event loop.

struct Mapping {
  char32_t code_point;
  char32_t value;
};

struct Composition {
  char32_t starter;
  char32_t follower;
  char32_t result;
};

// All tables are sorted. A set is the list of the code points at which membership changes.
#include "saslprep_tables.inc"

bool IsInSet(std::span<const char32_t> boundaries, char32_t code_point) {
  return (std::ranges::upper_bound(boundaries, code_point) - boundaries.begin()) % 2 == 1;
}

std::span<const Mapping> FindMappings(std::span<const Mapping> table, char32_t code_point) {
  return std::ranges::equal_range(table, code_point, {}, &Mapping::code_point);
}

char32_t GetCombiningClass(char32_t code_point) {
  const auto mappings = FindMappings(kCombiningClasses, code_point);
  return mappings.empty() ? 0 : mappings.front().value;
}

// Returns 0 if the pair has no composition.
char32_t FindComposition(char32_t starter, char32_t follower) {
  const auto found = std::ranges::equal_range(
      kCompositions, std::pair(starter, follower), {},
      [](const Composition& entry) { return std::pair(entry.starter, entry.follower); });
  return found.empty() ? 0 : found.front().result;
}

bool IsAllowed(std::u32string_view text) {
  const auto contains = [&](std::span<const char32_t> set) {
    return std::ranges::any_of(text, [&](char32_t code_point) { return IsInSet(set, code_point); });
  };
  if (text.empty() || contains(kProhibited)) return false;
  return !contains(kRightToLeft) ||
         (!contains(kLeftToRight) && IsInSet(kRightToLeft, text.front()) &&
          IsInSet(kRightToLeft, text.back()));
}

// Returns the normalization form KD.
std::u32string DecomposeText(std::u32string_view text) {
  std::u32string result;
  for (const char32_t code_point : text) {
    const auto parts = FindMappings(kDecompositions, code_point);
    if (parts.empty()) result += code_point;
    for (const Mapping& part : parts) result += part.value;
  }
  for (auto begin = result.begin(); begin != result.end();) {
    const auto end = std::ranges::find(begin + 1, result.end(), char32_t{0}, GetCombiningClass);
    std::multimap<char32_t, char32_t> by_class;  // Keeps the order within a class.
    for (auto part = begin; part != end; ++part) by_class.emplace(GetCombiningClass(*part), *part);
    for (const auto& [combining_class, code_point] : by_class) *begin++ = code_point;
  }
  return result;
}

// Converts the normalization form KD to KC.
std::u32string ComposeText(std::u32string_view text) {
  std::u32string result;
  size_t starter_index = 0;
  for (const char32_t code_point : text) {
    const char32_t combining_class = GetCombiningClass(code_point);
    const bool is_blocked = result.empty() || (starter_index + 1 < result.size() &&
                                               GetCombiningClass(result.back()) >= combining_class);
    const char32_t composition =
        is_blocked ? 0 : FindComposition(result[starter_index], code_point);
    if (composition != 0) {
      result[starter_index] = composition;
      continue;
    }
    if (combining_class == 0) starter_index = result.size();
    result += code_point;
  }
  return result;
}

}  // namespace

std::string NormalizePassword(std::string_view password) {
  if (password.size() > kMaxNormalizedSize) return std::string(password);
  std::u32string text;
  for (const char* position = password.begin(); position != password.end();) {
    // The result for invalid UTF-8 is above every code point, and therefore in kProhibited.
    const char32_t code_point = Utf8::decode(position, password.end());
    if (IsInSet(kSpaces, code_point)) {
      text += U' ';
    } else if (!IsInSet(kRemoved, code_point)) {
      text += code_point;
    }
  }
  if (!IsAllowed(text)) return std::string(password);
  std::string result;
  for (const char32_t code_point : ComposeText(DecomposeText(text)))
    Utf8::encode(code_point, std::back_inserter(result));
  return result;
}

}  // namespace snapshard::pgwire
