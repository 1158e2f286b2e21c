#include "common/logging.h"

#include <spdlog/sinks/rotating_file_sink.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <array>

namespace snapshard {
namespace {

constexpr size_t kMaxFileSize = size_t{16} << 20;
constexpr size_t kOlderFileCount = 3;
constexpr size_t kMaxMessageSize = 4096;

void SetRecordFormat(spdlog::logger& logger, std::string_view node_field) {
  logger.set_pattern(fmt::format("time=%Y-%m-%dT%H:%M:%S.%eZ level=%l {}message=%v", node_field),
                     spdlog::pattern_time_type::utc);
  logger.flush_on(spdlog::level::info);
}

spdlog::logger& GetLogger() {
  static const auto logger = [] {
    auto created = spdlog::stderr_logger_mt("snapshard");
    SetRecordFormat(*created, "");
    return created;
  }();
  return *logger;
}

spdlog::level::level_enum ConvertLevel(LogLevel level) {
  constexpr std::array kLevels = {spdlog::level::info, spdlog::level::warn, spdlog::level::err};
  return kLevels[static_cast<size_t>(level)];
}

}  // namespace

void SetLogLevel(LogLevel level) { GetLogger().set_level(ConvertLevel(level)); }

std::string ConfigureLogging(std::string_view node_name, const std::string& file) {
  if (!file.empty()) {
    spdlog::file_event_handlers handlers;
    handlers.after_open = [](const std::string&, FILE* stream) {
      // Both descriptors share one offset, so neither overwrites the other's output.
      dup2(fileno(stream), STDERR_FILENO);
    };
    try {
      GetLogger().sinks() = {std::make_shared<spdlog::sinks::rotating_file_sink_mt>(
          file, kMaxFileSize, kOlderFileCount, /*rotate_on_open=*/false, handlers)};
    } catch (const spdlog::spdlog_ex& error) {
      return error.what();
    }
  }
  SetRecordFormat(GetLogger(), fmt::format("node={} ", node_name));
  return {};
}

void WriteLogRecord(LogLevel level, std::string_view message) {
  GetLogger().log(ConvertLevel(level), fmt::format("{:?}", message.substr(0, kMaxMessageSize)));
}

}  // namespace snapshard
