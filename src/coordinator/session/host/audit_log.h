#pragma once

// The audit log of one coordinator process; docs/access-control.md describes its records.

#include <atomic>
#include <chrono>
#include <cstdint>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <variant>

#include "common/status.h"
#include "files/file_system.h"

namespace snapshard {

enum class AuditEvent : uint8_t {
  kLogin,
  kFailedLogin,
  kDdl,
  kRole,
  kDenied,
  kRead,
  kWrite,
  kCommit  // Enabled with kDdl or kRole.
};

struct AuditField {
  std::string_view name;
  std::variant<std::string_view, int64_t> value;  // A string is valid UTF-8.
};

// Appends JSON lines to one file for each day, and never removes a file. Thread-safe.
class AuditLog {
 public:
  using EventMask = uint32_t;

  // Parses a comma-separated list of event names, or "none".
  static Result<EventMask> ParseEvents(std::string_view text);

  // The files are `directory`/`node_name`.audit.DATE.jsonl.
  AuditLog(Path directory, std::string node_name)
      : directory_(std::move(directory)), node_name_(std::move(node_name)) {}

  void SetEvents(EventMask events) { events_ = events; }
  bool IsEnabled(AuditEvent event) const { return (events_ >> static_cast<int>(event) & 1) != 0; }

  // The kernel has the record on return. If the file cannot be written, the record goes to the
  // node's log. Empty strings are omitted, and so is a flood of failed logins.
  void WriteRecord(AuditEvent event, std::chrono::system_clock::time_point time,
                   std::span<const AuditField> fields);

 private:
  // Returns nothing if the record must be omitted, and otherwise how many were since the last one.
  std::optional<int64_t> AdmitFailedLogin();
  Status AppendLine(const std::string& date, std::string line);

  const Path directory_;
  const std::string node_name_;
  std::atomic<EventMask> events_ = 0;
  std::mutex mutex_;               // Guards the members below.
  bool has_partial_line_ = false;  // A failed write may have left one.
  // Each recorded failed login advances it by a fixed interval.
  std::chrono::steady_clock::time_point failed_login_time_;
  int64_t omitted_login_count_ = 0;
};

}  // namespace snapshard
