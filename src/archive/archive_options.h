#pragma once

#include <chrono>
#include <cstdint>
#include <string>

#include "runtime/event_loop.h"

namespace snapshard::archive {

struct ArchiveOptions {
  Duration upload_interval = std::chrono::milliseconds(500);
  Duration backup_interval = std::chrono::hours(24);
  Duration retention = std::chrono::days(7);
  // Sizes in bytes.
  uint64_t max_backlog_size = uint64_t{4} << 30;  // Of the log that a member holds for the archive.
  size_t object_size = size_t{8} << 20;
  std::string database_name;

  // Between two reads of an object that other members write.
  Duration GetPollInterval() const { return 5 * upload_interval; }
};

}  // namespace snapshard::archive
