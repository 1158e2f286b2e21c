#pragma once

#include <fmt/format.h>

#include <string>
#include <string_view>
#include <utility>

namespace snapshard {

enum class LogLevel { kInfo, kWarning, kError };

// Discards later records below `level`.
void SetLogLevel(LogLevel level);

// Adds `node_name` to every record. Unless `file` is empty, records and stderr go to that file,
// which is rotated at 16 MiB with three older files kept. Returns an error message, or an empty
// string. Requires: no other thread exists yet.
[[nodiscard]] std::string ConfigureLogging(std::string_view node_name, const std::string& file);

// Writes one line of logfmt, to stderr by default. Thread-safe. `message` must not contain
// passwords or row values.
void WriteLogRecord(LogLevel level, std::string_view message);

template <typename... Arguments>
void LogInfo(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  WriteLogRecord(LogLevel::kInfo, fmt::format(format, std::forward<Arguments>(arguments)...));
}

template <typename... Arguments>
void LogWarning(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  WriteLogRecord(LogLevel::kWarning, fmt::format(format, std::forward<Arguments>(arguments)...));
}

template <typename... Arguments>
void LogError(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  WriteLogRecord(LogLevel::kError, fmt::format(format, std::forward<Arguments>(arguments)...));
}

}  // namespace snapshard
