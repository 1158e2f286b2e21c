#include "common/logging.h"

#include <spdlog/sinks/rotating_file_sink.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <mutex>
#include <optional>

namespace snapshard {
namespace {

constexpr size_t kMaxFileSize = size_t{16} << 20;
constexpr size_t kOlderFileCount = 3;
constexpr size_t kMaxMessageSize = 4096;

// After a failed rotation, spdlog's sink writes to a null FILE*. This one discards it after any
// failure, and writes to stderr, which is the last open file, until it can open a new one.
class ReopeningFileSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  explicit ReopeningFileSink(std::string path) : path_(std::move(path)) { OpenFile(); }

 private:
  using Clock = std::chrono::steady_clock;
  // spdlog sleeps for 50 ms in each failed attempt.
  static constexpr std::chrono::seconds kReopenInterval{5};

  void OpenFile() {
    spdlog::file_event_handlers handlers;
    handlers.after_open = [](const std::string&, FILE* stream) {
      // Both descriptors share one offset, so neither overwrites the other's output.
      dup2(fileno(stream), STDERR_FILENO);
    };
    file_sink_.emplace(path_, kMaxFileSize, kOlderFileCount, /*rotate_on_open=*/false, handlers);
    file_sink_->set_formatter(formatter_->clone());
  }

  void sink_it_(const spdlog::details::log_msg& message) override {
    try {
      if (!file_sink_ && Clock::now() >= reopen_time_) OpenFile();
      if (file_sink_) return file_sink_->log(message);
    } catch (const spdlog::spdlog_ex& error) {
      file_sink_.reset();
      reopen_time_ = Clock::now() + kReopenInterval;
      WriteToStderr({"", spdlog::level::err, fmt::format("{:?}", std::string_view(error.what()))});
    }
    WriteToStderr(message);
  }

  void flush_() override {
    if (file_sink_) file_sink_->flush();
  }

  void set_formatter_(std::unique_ptr<spdlog::formatter> formatter) override {
    formatter_ = std::move(formatter);
    if (file_sink_) file_sink_->set_formatter(formatter_->clone());
  }

  void WriteToStderr(const spdlog::details::log_msg& message) {
    spdlog::memory_buf_t record;
    formatter_->format(message, record);
    std::ignore = write(STDERR_FILENO, record.data(), record.size());
  }

  const std::string path_;
  std::optional<spdlog::sinks::rotating_file_sink_st> file_sink_;
  Clock::time_point reopen_time_;
};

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
    try {
      GetLogger().sinks() = {std::make_shared<ReopeningFileSink>(file)};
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
