#pragma once

#include <tuple>

// Lists the members that common/codec.h encodes, in the order of the encoding.
#define SNAPSHARD_FIELDS(...)                        \
  auto GetFields() { return std::tie(__VA_ARGS__); } \
  auto GetFields() const { return std::tie(__VA_ARGS__); }
