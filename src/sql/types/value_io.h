#pragma once

// PostgreSQL's text and binary formats. DateStyle is ISO, bytea_output is hex, and floats are
// printed in their shortest exact form.

#include <string>
#include <string_view>

#include "sql/types/date_order.h"
#include "sql/types/time_zone.h"
#include "sql/types/value.h"

namespace snapshard::sql {

enum class IntervalStyle : uint8_t { kPostgres, kIso8601 };

// The session state on which the result of a function or a conversion can depend.
struct SessionSettings {
  TimeZone time_zone;
  // As timestamptz values.
  int64_t transaction_timestamp = 0;
  int64_t statement_timestamp = 0;
  IntervalStyle interval_style = IntervalStyle::kPostgres;
  DateOrder date_order = DateOrder::kMonthFirst;
  // Not encoded. As AccessContext::is_strict, for a literal, a parameter or a field of COPY. A cast
  // is never strict, because stored text can have the forms that release 0.5.0 accepted.
  bool is_strict = false;

  SNAPSHARD_FIELDS(time_zone, transaction_timestamp, statement_timestamp, interval_style,
                   date_order)
};

// Fails with 22021 unless `text` is UTF-8 without NUL bytes.
Status ValidateUtf8(std::string_view text);

// These validate their input, including its UTF-8, and apply type.modifier as an assignment does.
Result<Value> ParseText(Type type, std::string_view text, const SessionSettings& settings);
Result<Value> ParseBinary(Type type, std::string_view bytes);

// These append no length. Requires: !value.IsNull().
void AppendText(Type type, const Value& value, const SessionSettings& settings,
                std::string& output);
void AppendBinary(Type type, const Value& value, std::string& output);

// The text format, or "null", as in the detail of a constraint violation.
std::string FormatValue(Type type, const Value& value, const SessionSettings& settings = {});

// The contents of a pg_snapshot value.
struct SnapshotFields {
  int64_t xmin = 0;
  int64_t xmax = 0;
  std::vector<int64_t> in_flight_ids;  // Ascending.
};

Result<SnapshotFields> ParseSnapshotText(std::string_view text);

// Rounds, pads or checks `value` for type.modifier. An explicit cast truncates a string that is too
// long; an assignment fails with 22001.
Result<Value> ApplyModifier(Type type, Value value, bool is_explicit = false);

}  // namespace snapshard::sql
