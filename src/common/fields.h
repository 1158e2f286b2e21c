#pragma once

#include <tuple>

// Lists the members that common/codec.h encodes, in the order of the encoding.
#define SNAPSHARD_FIELDS(...)                        \
  auto GetFields() { return std::tie(__VA_ARGS__); } \
  auto GetFields() const { return std::tie(__VA_ARGS__); }

// Lists the members that a stored struct gained after its SNAPSHARD_FIELDS were released. The list
// may only be appended to. A member that an older encoding lacks keeps its default initializer.
#define SNAPSHARD_ADDED_FIELDS(...)                       \
  auto GetAddedFields() { return std::tie(__VA_ARGS__); } \
  auto GetAddedFields() const { return std::tie(__VA_ARGS__); }
