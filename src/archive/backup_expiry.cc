#include "archive/backup_expiry.h"

#include <algorithm>
#include <ranges>

#include "archive/attempt_lease.h"
#include "archive/layout_records.h"
#include "manager/manager_state.h"

namespace snapshard::archive {
namespace {

using std::chrono::microseconds;

// Returns the one of `parts` from which a restore of `backup` can start a group that joins later.
// If it returns null, that restore can need the group's whole log.
const Manifest* FindPartBeforeSwitch(const std::vector<Manifest>& parts, const Manifest& backup) {
  for (const Manifest& part : parts | std::views::reverse) {
    if (part.number <= backup.number && part.map_version <= backup.map_version) return &part;
  }
  return nullptr;
}

// Whether a restore from `backup` can replay the log of `archive`, which has `parts`, to a later
// bucket map that includes its group.
Result<bool> IsRestorableFromLog(const GroupArchive& archive, const std::vector<Manifest>& parts,
                                 const Manifest& backup) {
  const Manifest* part = FindPartBeforeSwitch(parts, backup);
  const auto layout = FindLoggedLayout(archive, part != nullptr ? part->index : 0,
                                       [&](const BucketLayout& candidate) {
                                         return candidate.map.version > backup.map_version &&
                                                candidate.map.group_count > archive.GetGroup();
                                       });
  if (IsDamageOrLoss(layout.GetStatus())) return false;
  RETURN_IF_ERROR(layout.GetStatus());
  return layout->has_value();
}

// Whether the group of `archive`, which has no part, may have started after `backup`. It may then
// still join, and need its whole log.
Result<bool> MayBeNewGroup(const GroupArchive& archive, const Manifest& backup) {
  ASSIGN_OR_RETURN(const auto ranges, archive.ListLogRanges());
  if (!ranges.empty() && std::ranges::min(ranges, {}, &IndexRange::first_index).first_index > 1)
    return false;
  const auto layout = FindLoggedLayout(archive, 0, [&](const BucketLayout& candidate) {
    return candidate.GetActiveGroupCount() > archive.GetGroup();
  });
  if (IsDamageOrLoss(layout.GetStatus())) return false;
  RETURN_IF_ERROR(layout.GetStatus());
  if (!*layout) return true;
  const auto state = ReadObject<manager::ManagerState>(
      archive.GetStore(), archive.GetManagerArchive().GetChunkKey(backup, 0));
  if (IsDamageOrLoss(state.GetStatus())) return true;
  RETURN_IF_ERROR(state.GetStatus());
  return (*layout)->revision > state->GetVersion();
}

}  // namespace

Status BackupExpiry::RemoveExpiredObjects(std::vector<Manifest> backups, const Observation& now) {
  const BackupNumber number =
      archive_.IsManagerArchive() ? SelectFirstRetained(backups, now) : backups.front().number;
  if (number == first_retained_number_) return {};
  const auto has_expired = [&](const Manifest& manifest) { return manifest.number < number; };
  ASSIGN_OR_RETURN(auto manifests, archive_.ListManifests());
  if (manifests.empty() || has_expired(manifests.back())) return {};
  BackupNumber first_part_number = number;
  bool needs_whole_log = false;
  if (!archive_.IsManagerArchive() && !archive_.IsAmong(backups.front().group_incarnations)) {
    const Manifest* part = FindPartBeforeSwitch(manifests, backups.front());
    needs_whole_log = part == nullptr;
    if (part != nullptr) first_part_number = part->number;
  }
  std::erase_if(manifests, [&](const Manifest& part) { return part.number < first_part_number; });
  RETURN_IF_ERROR(MakeAttemptsIrrevocable(archive_, first_part_number));
  // A second listing could miss all parts, if another member has expired them since.
  RETURN_IF_ERROR(archive_.RemoveObjectsBefore(
      first_part_number,
      needs_whole_log ? 0 : std::ranges::min(manifests, {}, &Manifest::index).index, manifests));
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
  // A configured group without buckets can still join, even if it is stopped.
  ASSIGN_OR_RETURN(const auto current_incarnations, archive_.ListGroupIncarnations(std::max(
                                                        active_group_count, read_group_count_())));
  for (const GroupArchive& archive : archives) {
    const auto includes_group = [&](const Manifest& backup) {
      return archive.IsAmong(backup.group_incarnations);
    };
    if (archive.IsAmong(current_incarnations) || std::ranges::any_of(backups, includes_group))
      continue;
    // A group that runs without buckets still writes its parts, and removes its own objects.
    ASSIGN_OR_RETURN(const auto parts, archive.ListManifests());
    if (!parts.empty() && parts.back().number >= number) continue;
    if (parts.empty()) {
      ASSIGN_OR_RETURN(const bool may_be_new, MayBeNewGroup(archive, backups.front()));
      if (may_be_new) continue;
    }
    ASSIGN_OR_RETURN(const bool is_restorable,
                     IsRestorableFromLog(archive, parts, backups.front()));
    if (!is_restorable) RETURN_IF_ERROR(archive.RemoveObjectsBefore(number, UINT64_MAX));
  }
  return {};
}

}  // namespace snapshard::archive
