#include "coordinator/session/host/audit_log.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/time/time.h>
#include <boost/json.hpp>
#include <fcntl.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <utility>

#include "common/logging.h"
#include "common/metrics.h"
#include "files/system_file_system.h"

namespace snapshard {
namespace {

// In the order of AuditEvent.
constexpr std::array<std::string_view, 8> kEventNames = {
    "login", "failed_login", "ddl", "role", "denied", "read", "write", "commit"};

// A client without a password must not be able to fill the disk.
constexpr std::chrono::milliseconds kFailedLoginInterval(100);
constexpr int kMaxFailedLoginBurst = 1000;

Counter omitted_login_counter("coordinator_audit_omitted_logins_total",
                              "Failed logins that exceeded the audit log's rate limit.");
Counter write_failure_counter("coordinator_audit_write_failures_total",
                              "Audit records that could not be appended to the audit log.");

}  // namespace

Result<AuditLog::EventMask> AuditLog::ParseEvents(std::string_view text) {
  EventMask events = 0;
  if (text == "none") return events;
  const auto names = std::span(kEventNames).first(static_cast<size_t>(AuditEvent::kCommit));
  std::vector<std::string> items = absl::StrSplit(std::string(text), ',');
  for (std::string& item : items) {
    absl::StripAsciiWhitespace(&item);
    const auto name = std::ranges::find(names, item);
    if (name == names.end()) {
      return MakeError(sql_state::kConfigFileError,
                       R"(audit_events has the unknown event "{}"; expected "none" or any of {})",
                       item, fmt::join(names, ", "));
    }
    events |= 1 << (name - names.begin());
    if (item == "ddl" || item == "role") events |= 1 << static_cast<int>(AuditEvent::kCommit);
  }
  return events;
}

void AuditLog::WriteRecord(AuditEvent event, std::chrono::system_clock::time_point time,
                           std::span<const AuditField> fields) {
  const std::optional<int64_t> omitted_count =
      event == AuditEvent::kFailedLogin ? AdmitFailedLogin() : 0;
  if (!omitted_count) return;
  const std::string time_text =
      absl::FormatTime("%Y-%m-%dT%H:%M:%E6SZ", absl::FromChrono(time), absl::UTCTimeZone());
  boost::json::object record{{"time", time_text},
                             {"node", node_name_},
                             {"event", kEventNames[static_cast<size_t>(event)]}};
  for (const auto& [name, value] : fields) {
    if (value != decltype(value)(std::string_view()))
      std::visit([&](auto contents) { record[name] = contents; }, value);
  }
  if (*omitted_count > 0) record["omitted_count"] = *omitted_count;
  // JSON allows these in a string, and some readers end a line at them.
  const std::string line = absl::StrReplaceAll(
      serialize(record),
      {{"\xc2\x85", "\\u0085"}, {"\xe2\x80\xa8", "\\u2028"}, {"\xe2\x80\xa9", "\\u2029"}});
  const Status status = AppendLine(time_text.substr(0, time_text.find('T')), line + "\n");
  if (status.IsOk()) return;
  write_failure_counter.Increment();
  LogError("{}; audit record: {}", status.GetError().message, line);
}

std::optional<int64_t> AuditLog::AdmitFailedLogin() {
  const std::lock_guard lock(mutex_);
  const auto now = std::chrono::steady_clock::now();
  if (failed_login_time_ - now >= kMaxFailedLoginBurst * kFailedLoginInterval) {
    omitted_login_counter.Increment();
    ++omitted_login_count_;
    return std::nullopt;
  }
  failed_login_time_ = std::max(failed_login_time_, now) + kFailedLoginInterval;
  return std::exchange(omitted_login_count_, 0);
}

// Each record opens the file, so that a log shipper may move or remove it at any time.
Status AuditLog::AppendLine(const std::string& date, std::string line) {
  const Path path = directory_ / fmt::format("{}.audit.{}.jsonl", node_name_, date);
  const int descriptor = open(path.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600);
  if (descriptor < 0) return MakeFileError("open", path);
  const absl::Cleanup close_file = [&] { close(descriptor); };
  const std::lock_guard lock(mutex_);
  if (has_partial_line_) line.insert(0, "\n");
  for (std::string_view remaining = line; !remaining.empty();) {
    const ssize_t size = write(descriptor, remaining.data(), remaining.size());
    if (size < 0) return MakeFileError("write", path);
    remaining.remove_prefix(size);
    has_partial_line_ = !remaining.empty();
  }
  return {};
}

}  // namespace snapshard
