#include "common/logging.h"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <array>

namespace snapshard {
namespace {

spdlog::logger& GetLogger() {
  static const auto logger = spdlog::stderr_logger_mt("snapshard");
  return *logger;
}

spdlog::level::level_enum ConvertLevel(LogLevel level) {
  constexpr std::array kLevels = {spdlog::level::info, spdlog::level::warn, spdlog::level::err};
  return kLevels[static_cast<size_t>(level)];
}

}  // namespace

void SetLogLevel(LogLevel level) { GetLogger().set_level(ConvertLevel(level)); }

void WriteLogRecord(LogLevel level, std::string_view message) {
  GetLogger().log(ConvertLevel(level), message);
}

}  // namespace snapshard
