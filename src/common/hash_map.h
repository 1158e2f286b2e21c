#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include <functional>
#include <string>
#include <string_view>

namespace snapshard {

// Open-addressing tables: an insertion invalidates references. Unlike Abseil's, their iteration
// order depends only on their history, which a replayable simulation requires. For the same
// reason, never iterate over a table whose keys are pointers.
template <typename Key, typename Value, typename Hash = boost::hash<Key>>
using HashMap = boost::unordered_flat_map<Key, Value, Hash>;

template <typename Key, typename Hash = boost::hash<Key>>
using HashSet = boost::unordered_flat_set<Key, Hash>;

struct StringHash {
  using is_transparent = void;
  size_t operator()(std::string_view text) const { return std::hash<std::string_view>()(text); }
};

// Accepts a std::string_view in lookups.
template <typename Value>
using StringMap = boost::unordered_flat_map<std::string, Value, StringHash, std::equal_to<>>;

}  // namespace snapshard
