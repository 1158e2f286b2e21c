#pragma once

#include <optional>
#include <string_view>

#include "sql/functions/function.h"

namespace snapshard::sql {

// With this prefix, json_to_record and the like return each row as a JSON object.
inline constexpr std::string_view kRecordScanPrefix = "scan:";
// Like "->" with a key, but returns NULL for a JSON null.
inline constexpr std::string_view kNonNullMemberFunction = "json:member";
// Parses text with the interval fields of its result type, which give a bare number its unit.
inline constexpr std::string_view kIntervalInputFunction = "json:interval";

// Reads a step of a path as an array index.
std::optional<int64_t> ParseJsonIndex(std::string_view text);

// The punctuation of json text, which differs between PostgreSQL's functions.
struct JsonLayout {
  std::string_view opening;
  std::string_view separator;
  std::string_view closing;
  bool is_object = false;
};

// Builds a value of call.result_type, json or jsonb, from call.arguments. Their types repeat
// call.argument_types. For an object they alternate keys and values.
Result<Value> BuildJson(const FunctionCall& call, const JsonLayout& layout);

}  // namespace snapshard::sql
