#pragma once

#include <fmt/format.h>

#include <source_location>
#include <string_view>

namespace snapshard {

// Logs `message` and aborts the process. For broken invariants, never for bad input.
[[noreturn]] void Panic(std::string_view message,
                        std::source_location location = std::source_location::current());

}  // namespace snapshard

// Assertions are enabled in every build.
#define CHECK(...)                               \
  (__builtin_expect(!!(__VA_ARGS__), 1) ? void() \
                                        : ::snapshard::Panic("check failed: " #__VA_ARGS__))

#define SNAPSHARD_CHECK_COMPARISON(left, comparison, right)                                       \
  do {                                                                                            \
    const auto& check_left = (left);                                                              \
    const auto& check_right = (right);                                                            \
    if (!(check_left comparison check_right)) [[unlikely]] {                                      \
      ::snapshard::Panic(fmt::format("check failed: {} ({} and {})",                              \
                                     #left " " #comparison " " #right, check_left, check_right)); \
    }                                                                                             \
  } while (false)

#define CHECK_EQ(left, right) SNAPSHARD_CHECK_COMPARISON(left, ==, right)
#define CHECK_NE(left, right) SNAPSHARD_CHECK_COMPARISON(left, !=, right)
#define CHECK_LT(left, right) SNAPSHARD_CHECK_COMPARISON(left, <, right)
#define CHECK_LE(left, right) SNAPSHARD_CHECK_COMPARISON(left, <=, right)
#define CHECK_GT(left, right) SNAPSHARD_CHECK_COMPARISON(left, >, right)
#define CHECK_GE(left, right) SNAPSHARD_CHECK_COMPARISON(left, >=, right)
