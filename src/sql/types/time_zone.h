#pragma once

#include <cstdint>
#include <string_view>

#include "common/codec.h"
#include "common/status.h"

namespace snapshard::sql {

// The time from 1970-01-01 to 2000-01-01, the origin of timestamps.
inline constexpr int64_t kUnixToTimestampSeconds = 946'684'800;
inline constexpr int64_t kUnixToTimestampMicroseconds = kUnixToTimestampSeconds * 1'000'000;

inline constexpr int32_t kMaxUtcOffsetSeconds = 168 * 3600;  // Exclusive.

// A handle to an interned time zone; trivially copyable. The default is UTC.
class TimeZone {
 public:
  TimeZone() = default;

  // Accepts what SET TIME ZONE does: an IANA name in any case, a POSIX offset ("UTC+3", west
  // positive) or a number of hours (east positive). Fails with 22023. Thread-safe.
  static Result<TimeZone> Load(std::string_view name);
  // For AT TIME ZONE and timestamp input, which also accept abbreviations such as "PST".
  static Result<TimeZone> LoadWithAbbreviations(std::string_view name);
  // Requires: |seconds_east| < kMaxUtcOffsetSeconds.
  static TimeZone FromOffset(int32_t seconds_east);

  // The canonical spelling, as SHOW prints it.
  std::string GetName() const;

  // Seconds east of UTC at the instant `timestamp`.
  int32_t GetOffsetAtInstant(int64_t timestamp) const;
  // The same for a local time. A skipped time has the offset before the transition, and a repeated
  // time the offset after it.
  int32_t GetOffsetAtLocalTime(int64_t local_timestamp) const;
  std::string GetAbbreviation(int64_t timestamp) const;
  // Whether it is a named zone whose offset depends on the date.
  bool RequiresDate() const;

  bool operator==(const TimeZone&) const = default;
  void EncodeTo(Encoder& encoder) const;
  void DecodeFrom(Decoder& decoder);

 private:
  struct Rules;

  const Rules* rules_ = nullptr;  // Null for a fixed offset.
  int32_t fixed_offset_ = 0;
  // If it is set, the offset is the one that this abbreviation had in `rules_`. It is not encoded:
  // the zone of a session is never an abbreviation.
  const std::string* abbreviation_ = nullptr;
};

}  // namespace snapshard::sql
