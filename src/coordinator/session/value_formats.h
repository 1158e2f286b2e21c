#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "pgwire/frontend_messages.h"
#include "sql/types/value_io.h"

namespace snapshard {

// Requires: !value.IsNull().
inline void AppendFormattedValue(sql::Type type, const sql::Value& value, pgwire::Format format,
                                 const sql::SessionSettings& settings, std::string& output) {
  if (format == pgwire::Format::kBinary) return sql::AppendBinary(type, value, output);
  sql::AppendText(type, value, settings, output);
}

inline Result<sql::Value> ParseFormattedValue(sql::Type type, std::optional<std::string_view> bytes,
                                              pgwire::Format format,
                                              const sql::SessionSettings& settings) {
  if (!bytes) return sql::Value();
  if (format == pgwire::Format::kBinary) return sql::ParseBinary(type, *bytes);
  return sql::ParseText(type, *bytes, settings);
}

// Returns the error of `status` with `context` as its outermost context line.
inline Error AddErrorContext(const Status& status, std::string_view context) {
  Error error = status.GetError();
  error.context.append(error.context.empty() ? "" : "\n").append(context);
  error.position = 0;
  return error;
}

}  // namespace snapshard
