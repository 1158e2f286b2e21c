#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <string>

#include "common/node_id.h"
#include "runtime/event_loop.h"
#include "txn/history_position.h"
#include "txn/identifiers.h"

namespace snapshard::archive {

struct ArchiveOptions {
  Duration upload_interval = std::chrono::milliseconds(500);
  Duration backup_interval = std::chrono::hours(24);
  Duration retention = std::chrono::days(7);
  // Sizes in bytes.
  uint64_t max_backlog_size = uint64_t{4} << 30;  // Of the log that a member holds for the archive.
  size_t object_size = size_t{8} << 20;
  // On a manager, returns the current name of the first database. Blocks.
  std::function<std::string()> read_database_name = [] { return std::string(); };
  // On a manager, returns the current number of configured data groups, or the maximum if that is
  // unknown. Blocks.
  std::function<GroupId()> read_group_count = [] { return GroupId{0}; };
  uint32_t group_incarnation = 0;  // Exceeds that of each removed group with the same number.
  // On a data node, returns the version of its BucketMap.
  std::function<SnapshotVersion()> get_map_version = [] { return SnapshotVersion{0}; };
  // On a data node, returns the version of the last commit of any group that its group has logged.
  std::function<SnapshotVersion()> get_commit_version = [] { return SnapshotVersion{0}; };
  // On a data primary, returns the time of the managers' last reply to it, or TimePoint::min().
  std::function<TimePoint()> get_manager_reply_time = [] { return TimePoint::min(); };
  // On a data node, returns the last HistoryId that its group has logged in this term, or 0.
  std::function<HistoryId()> get_history_id;
  // The same for any term. Only LogUploader::FinishUploads() needs it.
  std::function<HistoryId()> get_last_history_id;
  // On a data node, returns the last term whose registration its group has logged, or 0.
  std::function<Term()> get_logged_term;

  // Between two reads of an object that other members write.
  Duration GetPollInterval() const { return 5 * upload_interval; }
};

}  // namespace snapshard::archive
