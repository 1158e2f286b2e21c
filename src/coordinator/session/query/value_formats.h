#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "common/preemptible_copy.h"
#include "pgwire/frontend_messages.h"
#include "sql/types/value_io.h"

namespace snapshard {

// Requires: !value.IsNull().
inline void AppendFormattedValue(sql::Type type, const sql::Value& value, pgwire::Format format,
                                 const sql::SessionSettings& settings, std::string& output) {
  if (format == pgwire::Format::kBinary) return sql::AppendBinary(type, value, output);
  sql::AppendText(type, value, settings, output);
}

// A computation parses a larger value off the loop.
inline constexpr size_t kMaxOnLoopParseSize = size_t{64} << 10;
// For TryWithBoundedCost(): of parsing all parameters of a statement outside a computation.
inline constexpr int64_t kMaxUnpreemptedParseCost = int64_t{512} << 10;

inline Result<sql::Value> ParseFormattedValue(sql::Type type, std::optional<std::string_view> bytes,
                                              pgwire::Format format,
                                              const sql::SessionSettings& settings) {
  if (!bytes) return sql::Value();
  const auto parse = [type, format](std::string_view input,
                                    const sql::SessionSettings& input_settings) {
    if (format == pgwire::Format::kBinary) return sql::ParseBinary(type, input);
    return sql::ParseText(type, input, input_settings);
  };
  AddWork(sizeof(sql::Value) + bytes->size());
  if (bytes->size() <= kMaxOnLoopParseSize) [[likely]]
    return parse(*bytes, settings);
  std::string copy;
  AppendPreemptibly(*bytes, copy);
  return RunOffLoop(OffLoopWork::kFunctionCall,
                    [parse, copy = std::move(copy), settings] { return parse(copy, settings); });
}

inline Error AddParameterContext(const Status& status, size_t parameter_index) {
  return AddErrorContext(status, fmt::format("parameter ${}", parameter_index + 1));
}

}  // namespace snapshard
