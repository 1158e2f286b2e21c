#include "archive/backup_expiry.h"

#include <algorithm>
#include <ranges>

#include "archive/layout_records.h"

namespace snapshard::archive {
namespace {

using std::chrono::microseconds;

// Whether a restore from `backup` can replay the log of `archive` from its first entry to a later
// bucket map that includes its group.
Result<bool> IsRestorableFromLog(const GroupArchive& archive, const Manifest& backup) {
  const auto layout = FindLoggedLayout(archive, 0, [&](const BucketLayout& candidate) {
    return candidate.map.version > backup.map_version &&
           candidate.map.group_count > archive.GetGroup();
  });
  if (IsDamageOrLoss(layout.GetStatus())) return false;
  RETURN_IF_ERROR(layout.GetStatus());
  return layout->has_value();
}

}  // namespace

Status BackupExpiry::RemoveExpiredObjects(std::vector<Manifest> backups, const Observation& now) {
  const BackupNumber number =
      archive_.IsManagerArchive() ? SelectFirstRetained(backups, now) : backups.front().number;
  if (number == first_retained_number_) return {};
  const auto has_expired = [&](const Manifest& manifest) { return manifest.number < number; };
  ASSIGN_OR_RETURN(auto manifests, archive_.ListManifests());
  std::erase_if(manifests, has_expired);
  if (manifests.empty()) return {};
  // A restore from the first base backup replays the whole log of a group that has joined since
  // then, unless that group has written its part before the switch.
  const bool needs_whole_log = !archive_.IsManagerArchive() &&
                               !archive_.IsAmong(backups.front().group_incarnations) &&
                               (manifests.front().number != number ||
                                manifests.front().map_version > backups.front().map_version);
  RETURN_IF_ERROR(archive_.RemoveObjectsBefore(
      number, needs_whole_log ? 0 : std::ranges::min(manifests, {}, &Manifest::index).index));
  if (archive_.IsManagerArchive()) {
    std::erase_if(backups, has_expired);
    RETURN_IF_ERROR(RemoveRetiredGroups(backups, now.active_group_count));
  }
  first_retained_number_ = number;
  return {};
}

BackupNumber BackupExpiry::SelectFirstRetained(const std::vector<Manifest>& backups,
                                               const Observation& now) {
  creation_times_.erase(creation_times_.begin(), creation_times_.lower_bound(backups[0].number));
  // A longer time without a base backup may be a jump of the wall clock.
  TimePoint creation_time = now.steady_time;
  Timestamp later_time = now.wall_time;
  for (const Manifest& backup : backups | std::views::reverse) {
    creation_time -= std::clamp<Duration>(
        microseconds(std::exchange(later_time, backup.time) - backup.time), {}, backup_interval_);
    creation_times_.try_emplace(backup.number, creation_time);
  }
  BackupNumber number = backups.front().number;
  Timestamp max_past_time = INT64_MIN;
  for (const Manifest& backup : backups) {
    // Only the earlier ones show a restore by time that the clock was behind at this one.
    if (backup.time < max_past_time) continue;
    if (backup.time <= now.wall_time) max_past_time = backup.time;
    if (microseconds(now.wall_time - backup.time) >= retention_ &&
        now.steady_time - creation_times_.at(backup.number) >= retention_)
      number = backup.number;
  }
  return number;
}

Status BackupExpiry::RemoveRetiredGroups(const std::vector<Manifest>& backups,
                                         GroupId active_group_count) {
  const BackupNumber number = backups.front().number;
  ASSIGN_OR_RETURN(const auto archives, archive_.ListDataArchives());
  ASSIGN_OR_RETURN(const auto active_incarnations,
                   archive_.ListGroupIncarnations(active_group_count));
  for (const GroupArchive& archive : archives) {
    const auto includes_group = [&](const Manifest& backup) {
      return archive.IsAmong(backup.group_incarnations);
    };
    if (archive.IsAmong(active_incarnations) || std::ranges::any_of(backups, includes_group))
      continue;
    // A group that runs without buckets still writes its parts, and removes its own objects.
    ASSIGN_OR_RETURN(const auto parts, archive.ListManifests());
    if (!parts.empty() && parts.back().number >= number) continue;
    ASSIGN_OR_RETURN(const bool is_restorable, IsRestorableFromLog(archive, backups.front()));
    if (!is_restorable) RETURN_IF_ERROR(archive.RemoveObjectsBefore(number, UINT64_MAX));
  }
  return {};
}

}  // namespace snapshard::archive
