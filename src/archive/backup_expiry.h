#pragma once

#include <functional>
#include <map>
#include <vector>

#include "archive/archive_options.h"
#include "archive/layout.h"

namespace snapshard::archive {

// Removes one group's objects that no retained base backup needs. The managers decide which ones
// are retained, by removing their manifests. Its calls block.
class BackupExpiry {
 public:
  // The caller's state at one moment.
  struct Observation {
    Timestamp wall_time = 0;
    TimePoint steady_time;
    GroupId active_group_count = 0;  // Only for the managers.
  };

  BackupExpiry(const GroupArchive& archive, const ArchiveOptions& options)
      : archive_(archive),
        backup_interval_(options.backup_interval),
        retention_(options.retention),
        read_group_count_(options.read_group_count) {}

  // `backups` are the managers' manifests, and are not empty.
  Status RemoveExpiredObjects(std::vector<Manifest> backups, const Observation& now);

 private:
  // Returns the last one that precedes the retention period, or else the first.
  BackupNumber SelectFirstRetained(const std::vector<Manifest>& backups, const Observation& now);
  // Removes the objects of the groups that have left, and are in none of the retained `backups`.
  Status RemoveRetiredGroups(const std::vector<Manifest>& backups, GroupId active_group_count);

  const GroupArchive archive_;
  const Duration backup_interval_;
  const Duration retention_;
  const std::function<GroupId()> read_group_count_;
  std::map<BackupNumber, TimePoint> creation_times_;  // On the steady clock.
  BackupNumber first_retained_number_ = 0;            // As of the last removal.
};

}  // namespace snapshard::archive
