#pragma once

#include <fmt/format.h>

#include <string_view>
#include <utility>

namespace snapshard {

enum class LogLevel { kInfo, kWarning, kError };

// Discards later records below `level`.
void SetLogLevel(LogLevel level);

// Thread-safe. `message` must not contain passwords or row values.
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
