#include "archive/restore_plan.h"

#include <algorithm>

#include "archive/archive_end.h"
#include "archive/layout_records.h"
#include "archive/log_reader.h"
#include "archive/registration_index.h"
#include "archive/source_values.h"
#include "common/cluster_version.h"
#include "manager/manager_state.h"
#include "txn/standby_marker.h"

namespace snapshard::archive {
namespace {

using manager::ManagerState;

// It lasts for 9 years at a million transactions per second.
constexpr TransactionId kIdRangeSize = TransactionId{1} << 48;
// The clusters of an archive share the ranges, and may have different versions.
constexpr ClusterVersion kIdRangeVersion = 4;
// A longer time between two steps is a stop of the cluster, or a jump of the clock.
constexpr Timestamp kMaxStepIntervalUs = 5'000'000;
// An idle cluster has about five steps a second. A longer time is a stall, or a jump of the clock.
constexpr Timestamp kMaxUsualStepIntervalUs = 1'000'000;

bool HasFinished(const ManagerState& state, const std::optional<TransactionId>& id) {
  return id && *id < state.GetXmax() && !state.IsInFlight(*id);
}

std::string FormatTarget(const RestoreTarget& target) {
  if (target.time) return FormatTimestamp(*target.time);
  return fmt::format("the end of transaction {}", *target.before_transaction_id);
}

// Loads the state of the last base backup that precedes the target.
Result<Manifest> LoadBackup(const GroupArchive& archive, const RestoreTarget& target,
                            ManagerState& state) {
  ASSIGN_OR_RETURN(std::vector<Manifest> backups, archive.ListManifests());
  if (target.backup_number)
    std::erase_if(backups,
                  [&](const Manifest& backup) { return backup.number != target.backup_number; });
  if (backups.empty())
    return MakeError(sql_state::kObjectNotInPrerequisiteState,
                     "the archive has no complete base backup{}",
                     target.backup_number ? " with that number" : "");
  for (size_t index = backups.size(); index-- > 0;) {
    const Manifest& backup = backups[index];
    // A clock that was set back can have given it a time before the target.
    const bool has_clock_regressed = index > 0 && backup.time < backups[index - 1].time;
    if (target.time && (backup.time > target.time || has_clock_regressed)) continue;
    ASSIGN_OR_RETURN(state,
                     ReadObject<ManagerState>(archive.GetStore(), archive.GetChunkKey(backup, 0)));
    if (!HasFinished(state, target.before_transaction_id)) return backup;
  }
  return MakeError(sql_state::kInvalidParameterValue, "the archive starts at {}, after {}",
                   FormatTimestamp(backups.front().time), FormatTarget(target));
}

// A step after the target time whose predecessor is not.
struct TimeCrossing {
  LogIndex index = 0;
  Timestamp previous_time = 0;
  Timestamp time = 0;

  Timestamp GetInterval() const { return time - previous_time; }
};

// Returns the index of `shortest_crossing`, which is one of `crossings`. Fails if there are several
// and none has a usual interval, because the log does not distinguish a stall from a jump.
Result<LogIndex> SelectCrossing(const std::vector<TimeCrossing>& crossings,
                                const TimeCrossing& shortest_crossing, Timestamp target_time) {
  if (crossings.size() == 1 || shortest_crossing.GetInterval() <= kMaxUsualStepIntervalUs)
    return shortest_crossing.index;
  std::string candidates;
  for (const TimeCrossing& crossing : crossings) {
    candidates +=
        fmt::format("{}between the steps at {} and {}", candidates.empty() ? "" : ", or ",
                    FormatTimestamp(crossing.previous_time), FormatTimestamp(crossing.time));
  }
  return MakeError(
      sql_state::kInvalidParameterValue,
      "the manager primary's clock has jumped across {} in both directions; that time is {}",
      FormatTimestamp(target_time), candidates);
}

// `crossing` is the first one, and may be a jump of the clock that was corrected later. Returns the
// index of the crossing at which the corrected clock has shown `target_time`.
Result<LogIndex> FindStepAfterTime(const GroupArchive& archive, TimeCrossing crossing,
                                   Timestamp target_time) {
  ASSIGN_OR_RETURN(LogReader reader, LogReader::Open(archive, crossing.index));
  const auto is_jump = [&] { return crossing.GetInterval() > kMaxStepIntervalUs; };
  std::vector<TimeCrossing> crossings = {crossing};
  std::optional<Timestamp> last_earlier_time;
  Timestamp previous_time = crossing.time;
  Timestamp usual_time_us = 0;  // The sum of the usual intervals after the crossing.
  while (reader.GetIndex() < reader.GetEndIndex()) {
    const Result<std::string_view> payload = reader.ReadEntry();
    if (IsDamageOrLoss(payload.GetStatus())) break;  // It must not prevent an earlier restore.
    RETURN_IF_ERROR(payload.GetStatus());
    const std::optional<Timestamp> time = FindStepTime(manager::DecodeStep(*payload));
    if (!time) continue;
    const Timestamp interval = *time - previous_time;
    if (interval > 0 && interval <= kMaxUsualStepIntervalUs) usual_time_us += interval;
    // A jump within the crossing, and so its correction, is at most the crossing's interval. A
    // clock that seems to have jumped there may jump again, in both directions.
    const Timestamp distance = crossing.GetInterval() > kMaxUsualStepIntervalUs
                                   ? usual_time_us
                                   : std::max(*time - target_time, -interval);
    if (!is_jump() && distance > crossing.GetInterval() && previous_time > target_time)
      return SelectCrossing(crossings, crossing, target_time);
    if (*time <= target_time) {
      last_earlier_time = time;
    } else if (previous_time <= target_time) {
      usual_time_us = 0;
      // The clock has returned by at most that interval, so it was a jump, however short.
      if (crossing.GetInterval() <= kMaxUsualStepIntervalUs) crossings.pop_back();
      crossings.push_back({reader.GetIndex(), previous_time, *time});
      crossing = std::ranges::min(crossings, {}, &TimeCrossing::GetInterval);
    }
    previous_time = *time;
  }
  if (!last_earlier_time || previous_time > target_time)
    return SelectCrossing(crossings, crossing, target_time);
  return MakeError(sql_state::kInvalidParameterValue,
                   "the manager primary's clock has jumped across {} in both directions; the last "
                   "step before that time has {}",
                   FormatTimestamp(target_time), FormatTimestamp(*last_earlier_time));
}

// Returns the number of the base backup that precedes the first step after `target_time`, if that
// step precedes base backup `end_number`.
Result<std::optional<BackupNumber>> FindBackupBeforeRegression(const GroupArchive& archive,
                                                               BackupNumber end_number,
                                                               Timestamp target_time) {
  ASSIGN_OR_RETURN(const std::vector<Manifest> backups, archive.ListManifests());
  for (size_t index = 0; index + 1 < backups.size() && backups[index].number < end_number;
       ++index) {
    const std::optional<BackupNumber> number = backups[index].number;
    if (backups[index].time > target_time) return number;
    ASSIGN_OR_RETURN(LogReader reader, LogReader::Open(archive, backups[index].index));
    while (reader.GetIndex() < backups[index + 1].index) {
      const Result<std::string_view> payload = reader.ReadEntry();
      if (IsDamageOrLoss(payload.GetStatus())) break;  // It must not prevent a later restore.
      RETURN_IF_ERROR(payload.GetStatus());
      if (FindStepTime(manager::DecodeStep(*payload)) > target_time) return number;
    }
  }
  return std::optional<BackupNumber>();
}

// Fails if the clock has passed `target_time`, in a usual interval or after `cut_index`, and has
// then returned before it by more than a usual interval. Reads all readable entries after `backup`.
Status CheckTimeIsUnambiguous(const GroupArchive& archive, const Manifest& backup,
                              LogIndex cut_index, Timestamp target_time) {
  ASSIGN_OR_RETURN(LogReader reader, LogReader::Open(archive, backup.index));
  std::optional<Timestamp> previous_time = backup.time;
  std::optional<Timestamp> max_time;        // Since the clock has passed `target_time`.
  std::optional<Timestamp> regressed_time;  // The lowest one since the clock has returned.
  bool has_passed_cut = false;
  while (reader.GetIndex() < reader.GetEndIndex() || !reader.GetGap().IsOk()) {
    const Result<std::string_view> payload = reader.ReadEntry();
    if (IsDamageOrLoss(payload.GetStatus())) {
      RETURN_IF_ERROR(reader.SkipDefect());
      previous_time.reset();
      continue;
    }
    RETURN_IF_ERROR(payload.GetStatus());
    const std::optional<Timestamp> time = FindStepTime(manager::DecodeStep(*payload));
    if (!time) continue;
    if (*time > target_time) {
      const bool is_crossing = previous_time && *previous_time <= target_time;
      const bool is_usual = is_crossing && *time - *previous_time <= kMaxUsualStepIntervalUs;
      // A clock that was behind, and whose correction is this jump, has not shown the time again.
      const bool is_correction = has_passed_cut && is_crossing && !is_usual && time >= max_time;
      if (regressed_time && !is_correction) break;
      regressed_time.reset();
      has_passed_cut = reader.GetIndex() > cut_index;
      if (max_time || is_usual || has_passed_cut) max_time = std::max(max_time, time);
    } else if (max_time && *max_time - *time > kMaxUsualStepIntervalUs) {
      regressed_time = std::min(regressed_time.value_or(*time), *time);
    }
    previous_time = time;
  }
  if (!max_time || !regressed_time) return {};
  return MakeError(sql_state::kInvalidParameterValue,
                   "{} is ambiguous: the manager primary's clock passed it, and was then set back "
                   "from {} to {}; use a --time outside that range, --before-transaction or "
                   "--latest",
                   FormatTimestamp(target_time), FormatTimestamp(*max_time),
                   FormatTimestamp(*regressed_time));
}

class Planner {
 public:
  Planner(const GroupArchive& archive, const RestoreTarget& target)
      : archive_(archive), plan_{.source_cluster_id = archive.GetClusterId(), .target = target} {}

  Result<RestorePlan> BuildPlan() {
    ASSIGN_OR_RETURN(LogReader reader, OpenBackup());
    ASSIGN_OR_RETURN(const bool has_reached_target, ReplaySteps(reader, reader.GetEndIndex()));
    // The jump may be the correction of a clock that had passed the target before it was set back.
    if ((has_jumped_across_target_ || is_backup_after_target_) && !plan_.target.backup_number) {
      ASSIGN_OR_RETURN(const auto number, FindBackupBeforeRegression(archive_, plan_.backup_number,
                                                                     *plan_.target.time));
      if (number) return BuildPlanFrom(*number);
    }
    if (is_backup_after_target_) {
      return MakeError(sql_state::kInvalidParameterValue,
                       "the archive starts at {}, after {}: the manager primary's clock was behind "
                       "during base backup {}",
                       FormatTimestamp(max_time_before_backup_), FormatTarget(plan_.target),
                       plan_.backup_number);
    }
    if (is_cut_before_switch_) return MakeSwitchError();
    RETURN_IF_ERROR(CheckCheckpointsPrecedeCut());
    if (plan_.target.is_standby && is_source_standby_) {
      return MakeError(sql_state::kFeatureNotSupported,
                       "a standby cannot follow cluster {:016x}, which is a standby itself",
                       plan_.source_cluster_id);
    }
    if (has_reached_target) {
      if (plan_.target.time) RETURN_IF_ERROR(CheckTargetTime(*plan_.target.time));
      return plan_;
    }
    if (!plan_.target.time && !plan_.target.before_transaction_id) {
      RETURN_IF_ERROR(CheckReachesOverdueVersion());
      return plan_;
    }
    return MakeError(sql_state::kInvalidParameterValue, "the archive ends at {}, before {}",
                     FormatTimestamp(plan_.time), FormatTarget(plan_.target));
  }

  // Returns the time of the last step before the first gap.
  Result<Timestamp> FindLastTime() {
    ASSIGN_OR_RETURN(LogReader reader, OpenBackup());
    const Status status = ReplaySteps(reader, reader.GetEndIndex()).GetStatus();
    if (!IsDamage(status)) RETURN_IF_ERROR(status);
    return plan_.time;
  }

  Result<std::vector<AddedGroup>> CheckSteps(LogIndex last_index) {
    ASSIGN_OR_RETURN(LogReader reader, OpenBackup());
    RETURN_IF_ERROR(CheckCheckpointsPrecedeCut());
    RETURN_IF_ERROR(ReplaySteps(reader, last_index).GetStatus());
    if (last_index == UINT64_MAX && !is_cut_before_switch_)
      RETURN_IF_ERROR(CheckReachesOverdueVersion());
    return added_groups_;
  }

 private:
  struct Group {
    LogReader reader;
    // Its checkpoint may have been written after the managers' one, and requires this index.
    LogIndex late_checkpoint_index = 0;
  };

  Result<RestorePlan> BuildPlanFrom(BackupNumber number) const {
    RestoreTarget target = plan_.target;
    target.backup_number = number;
    ASSIGN_OR_RETURN(RestorePlan plan, Planner(archive_, target).BuildPlan());
    plan.target = plan_.target;
    return plan;
  }

  Status CheckTargetTime(Timestamp target_time) const {
    ASSIGN_OR_RETURN(const std::vector<Manifest> backups, archive_.ListManifests());
    // The log before the plan's base backup matters only if it has a step after `target_time`.
    const bool needs_earlier_log = max_time_before_backup_ > target_time && !backups.empty();
    return CheckTimeIsUnambiguous(archive_, needs_earlier_log ? backups.front() : backup_,
                                  plan_.manager_cut.last_index, target_time);
  }

  Status CheckReachesOverdueVersion() const {
    return DescribeGap(
        CheckHasOverdueVersion(overdue_version_, plan_.manager_cut.last_index, cut_version_));
  }

  // Returns the reader of the managers' log.
  Result<LogReader> OpenBackup() {
    ASSIGN_OR_RETURN(const Manifest backup, LoadBackup(archive_, plan_.target, state_));
    backup_ = backup;
    plan_.backup_number = backup.number;
    plan_.time = backup.time;
    max_time_before_backup_ = state_.GetChangeLog().GetTimeUs();
    plan_.group_incarnations = backup.group_incarnations;
    map_version_ = backup.map_version;
    for (GroupId group = 0; group < backup.group_count; ++group) {
      ASSIGN_OR_RETURN(
          const SnapshotVersion version,
          ReadOverdueVersion(archive_.GetDataArchive(group, backup.group_incarnations[group])));
      overdue_version_ = std::max(overdue_version_, version);
    }
    ASSIGN_OR_RETURN(LogReader reader, LogReader::Open(archive_, backup.index));
    for (GroupId group = 0; group < backup.group_count; ++group) {
      ASSIGN_OR_RETURN(const Manifest part, ReadPart(group));
      RETURN_IF_ERROR(OpenGroup(group, part));
    }
    ASSIGN_OR_RETURN(const bool is_archived, AdvanceCuts(reader));
    if (!is_archived) {
      return MakeError(sql_state::kObjectNotInPrerequisiteState,
                       "the log that base backup {} needs is not archived", backup.number);
    }
    return reader;
  }

  GroupArchive GetGroupArchive(GroupId group) const {
    return archive_.GetDataArchive(group, plan_.group_incarnations[group]);
  }

  Result<Manifest> ReadPart(GroupId group) const {
    return ReadObject<Manifest>(archive_.GetStore(),
                                GetGroupArchive(group).GetManifestKey(plan_.backup_number));
  }

  Status OpenGroup(GroupId group, const Manifest& manifest) {
    ASSIGN_OR_RETURN(LogReader reader, LogReader::Open(GetGroupArchive(group), manifest.index));
    const bool may_be_late = is_cut_before_switch_ || manifest.time > plan_.time;
    groups_.push_back({std::move(reader), may_be_late ? manifest.required_index : 0});
    plan_.group_cuts.push_back({.last_index = manifest.required_index});
    if (is_cut_before_switch_) added_groups_.push_back({GetGroupArchive(group), manifest});
    return {};
  }

  // It starts from its last part that precedes the current step, or else from an empty store.
  Status OpenAddedGroup(GroupId group, Timestamp step_time) {
    ASSIGN_OR_RETURN(const auto part, GetGroupArchive(group).FindLastPart(
                                          plan_.backup_number, state_.GetRestoreIndex(group)));
    if (part && part->number <= plan_.backup_number) return OpenGroup(group, *part);
    Status status = OpenEmptyGroup(group);
    if (!IsDamageOrLoss(status) && !status.HasCode(sql_state::kObjectNotInPrerequisiteState))
      return status;
    // A part of a later base backup comes second, because its damage must not fail an earlier one.
    if (part) return OpenGroup(group, *part);
    // The managers may learn of this checkpoint's index only at the next heartbeat.
    const Result<Manifest> late_part = ReadPart(group);
    if (!IsDamageOrLoss(late_part.GetStatus())) RETURN_IF_ERROR(late_part.GetStatus());
    return late_part.IsOk() && late_part->time <= step_time ? OpenGroup(group, *late_part) : status;
  }

  Status OpenEmptyGroup(GroupId group) {
    const std::optional<Resize>& resize = state_.GetLayout()->resize;
    if (!resize) return MakeSwitchError();
    ASSIGN_OR_RETURN(const bool has_log, HasResizeRecord(GetGroupArchive(group), 0, resize->id));
    if (!has_log) return MakeSwitchError();
    RETURN_IF_ERROR(OpenGroup(group, {}));
    plan_.group_cuts[group].starts_empty = true;
    return {};
  }

  // Returns whether it has reached the target, rather than the end of the archive.
  Result<bool> ReplaySteps(LogReader& reader, LogIndex last_index) {
    const RestoreTarget& target = plan_.target;
    bool is_time_known = true;
    LogIndex target_index = 0;  // Of the first step after target.time, once that is known.
    while (reader.GetIndex() < std::min(last_index, reader.GetEndIndex())) {
      ASSIGN_OR_RETURN(const std::string_view payload, reader.ReadEntry());
      if (payload.empty()) continue;
      const std::vector<manager::Command> commands = manager::DecodeStep(payload);
      const std::optional<Timestamp> time = FindStepTime(commands);
      const bool is_later = target.time && time > target.time;
      if (is_later && target_index == 0) {
        ASSIGN_OR_RETURN(target_index, FindTargetIndex({reader.GetIndex(), plan_.time, *time}));
      }
      if (is_later && reader.GetIndex() >= target_index) {
        if (is_time_known) return true;
        return MakeError(
            sql_state::kInvalidParameterValue,
            "the log has no times from {} to {}: the manager primary had no archive_location",
            FormatTimestamp(plan_.time), FormatTimestamp(*time));
      }
      registrations_.RecordStep(commands, state_);
      state_.ApplyStep(commands);
      if (HasFinished(state_, target.before_transaction_id)) return true;
      if (state_.GetStateLossReporter()) return false;
      if (HasSwitchedBuckets()) {
        is_cut_before_switch_ = true;
        // The targets may still need the sources' commits.
        if (follows_switch_ && state_.GetLayout()->IsInPhase(ResizePhase::kSwitched)) continue;
        RETURN_IF_ERROR(FollowSwitch(time.value_or(plan_.time)));
      }
      ASSIGN_OR_RETURN(const bool is_archived, AdvanceCuts(reader));
      if (!is_archived) return false;
      is_cut_before_switch_ = false;
      is_time_known = time.has_value();
      plan_.time = time.value_or(plan_.time);
    }
    if (reader.GetIndex() == reader.GetEndIndex()) RETURN_IF_ERROR(DescribeGap(reader.GetGap()));
    return false;
  }

  // Returns the index of the first step after the target time, given the first crossing.
  Result<LogIndex> FindTargetIndex(const TimeCrossing& crossing) {
    const Timestamp target_time = *plan_.target.time;
    ASSIGN_OR_RETURN(const LogIndex index, FindStepAfterTime(archive_, crossing, target_time));
    if (index != crossing.index) return index;
    has_jumped_across_target_ = crossing.GetInterval() > kMaxStepIntervalUs;
    is_backup_after_target_ =
        target_time < max_time_before_backup_ && max_time_before_backup_ <= crossing.time;
    return index;
  }

  // Returns false, and changes nothing, if a group's archived log ends before the state needs.
  Result<bool> AdvanceCuts(const LogReader& manager_reader) {
    for (size_t group = 0; group < groups_.size(); ++group) {
      ASSIGN_OR_RETURN(const bool is_archived, HasRequiredEntries(group));
      if (is_archived) continue;
      const LogReader& reader = groups_[group].reader;
      RETURN_IF_ERROR(DescribeGap(reader.GetGap()));
      const LogIndex index = GetRequiredIndex(group);
      RETURN_IF_ERROR(DescribeGap(
          CheckIsArchiveEnd(reader.GetArchive(), {std::min(reader.GetEndIndex() + 1, index), index},
                            {manager_reader.GetIndex(), manager_reader.GetEndIndex()})));
      return false;
    }
    for (size_t group = 0; group < groups_.size(); ++group) {
      if (state_.GetRestoreIndex(group) >= groups_[group].late_checkpoint_index)
        groups_[group].late_checkpoint_index = 0;
      LogCut& cut = plan_.group_cuts[group];
      cut.last_index = GetRequiredIndex(group);
      cut.term = std::max(cut.term, state_.GetRegisteredTerm(group));
    }
    plan_.manager_cut.last_index = manager_reader.GetIndex();
    plan_.first_id = state_.GetXmax();
    cut_version_ = state_.GetVersion();
    is_source_standby_ = IsStandby(state_.GetCatalog().GetImage());
    return true;
  }

  // Continues with the groups of the new map.
  Status FollowSwitch(Timestamp step_time) {
    if (!follows_switch_) return MakeSwitchError();
    const BucketMap& map = state_.GetLayout()->map;
    ASSIGN_OR_RETURN(const auto backups, archive_.ListManifests());
    const auto next_backup = std::ranges::find(backups, map.version, &Manifest::map_version);
    while (groups_.size() > map.group_count) groups_.pop_back();
    plan_.group_cuts.resize(groups_.size());
    plan_.group_incarnations.resize(groups_.size());
    for (GroupId group = groups_.size(); group < map.group_count; ++group) {
      ASSIGN_OR_RETURN(const uint32_t incarnation,
                       next_backup != backups.end()
                           ? Result<uint32_t>(next_backup->group_incarnations[group])
                           : FindAddedIncarnation(group));
      plan_.group_incarnations.push_back(incarnation);
      RETURN_IF_ERROR(OpenAddedGroup(group, step_time));
    }
    map_version_ = map.version;
    return {};
  }

  // Returns the incarnation of `group` that the current resize has added.
  Result<uint32_t> FindAddedIncarnation(GroupId group) const {
    ASSIGN_OR_RETURN(const auto last_incarnations, archive_.ListGroupIncarnations(group + 1));
    Status status = MakeSwitchError();
    for (uint32_t incarnation = last_incarnations[group] + 1; incarnation-- > 0;) {
      const Result<bool> is_added = IsAddedByResize(archive_.GetDataArchive(group, incarnation));
      if (is_added.IsOk() && *is_added) return incarnation;
      if (!IsDamageOrLoss(is_added.GetStatus())) RETURN_IF_ERROR(is_added.GetStatus());
      if (!is_added.IsOk()) status = DescribeGap(is_added.GetStatus());
    }
    return status.GetError();
  }

  Result<bool> IsAddedByResize(const GroupArchive& archive) const {
    const BucketLayout& layout = *state_.GetLayout();
    if (!layout.resize) return false;
    Result<bool> has_record = HasResizeRecord(archive, 0, layout.resize->id);
    if (has_record.IsOk() && *has_record) return true;
    // The log before a part may be damaged, expired, or never archived.
    ASSIGN_OR_RETURN(const std::vector<Manifest> parts, archive.ListManifests());
    for (const Manifest& part : parts) {
      if (part.number <= plan_.backup_number && part.map_version == layout.map.version) return true;
      has_record = HasResizeRecord(archive, part.index, layout.resize->id);
      if (has_record.IsOk() ? *has_record : !IsDamageOrLoss(has_record.GetStatus())) break;
    }
    return has_record;
  }

  Error MakeSwitchError() const {
    return MakeError(sql_state::kObjectNotInPrerequisiteState,
                     "a resize to {} groups has switched the buckets, so base backup {} does not "
                     "restore this point; the last restorable time before it is {}",
                     state_.GetLayout()->map.group_count, plan_.backup_number,
                     FormatTimestamp(plan_.time - 1));
  }

  bool HasSwitchedBuckets() const {
    return state_.GetLayout() != nullptr && state_.GetLayout()->map.version != map_version_;
  }

  LogIndex GetRequiredIndex(GroupId group) const {
    return std::max(plan_.group_cuts[group].last_index, state_.GetRestoreIndex(group));
  }

  Result<bool> HasRequiredEntries(GroupId group) {
    LogReader& reader = groups_[group].reader;
    const LogIndex index = GetRequiredIndex(group);
    if (index > reader.GetEndIndex()) return false;
    bool is_confirmed = index == plan_.group_cuts[group].last_index;
    if (!is_confirmed) {
      const SnapshotVersion version = registrations_.FindRegistration(group, index, state_).version;
      ASSIGN_OR_RETURN(is_confirmed, reader.ConfirmHistoryFrom(index, version, state_));
    }
    return is_confirmed;
  }

  // An added group writes its part at any time, and earlier releases replaced a lost one.
  Status CheckCheckpointsPrecedeCut() const {
    for (const Group& group : groups_) {
      if (group.late_checkpoint_index == 0) continue;
      return MakeError(
          sql_state::kDataCorrupted, "the part of {} in base backup {} was written after {}",
          group.reader.GetArchive().GetName(), plan_.backup_number, FormatTimestamp(plan_.time));
    }
    return {};
  }

  Status DescribeGap(const Status& status) const {
    if (!IsDamage(status)) return status;
    Error error = status.GetError();
    error.message +=
        fmt::format("; the last restorable time before it is {}", FormatTimestamp(plan_.time - 1));
    return error;
  }

  const GroupArchive archive_;
  RestorePlan plan_;
  Manifest backup_;
  ManagerState state_;
  RegistrationIndex registrations_;
  SnapshotVersion map_version_ = 0;
  SnapshotVersion cut_version_ = 0;
  SnapshotVersion overdue_version_ = 0;
  Timestamp max_time_before_backup_ = 0;
  bool has_jumped_across_target_ = false;
  // The crossing has only returned the clock to a time that it had shown before the base backup.
  bool is_backup_after_target_ = false;
  bool follows_switch_ = !plan_.target.is_standby;  // A standby keeps the map of its base backup.
  bool is_cut_before_switch_ = false;
  bool is_source_standby_ = false;  // At the cut.
  std::vector<Group> groups_;
  std::vector<AddedGroup> added_groups_;  // At each switch so far.
};

Status CheckNewCluster(const GroupArchive& manager_archive, const RestorePlan& plan,
                       const NewCluster& new_cluster) {
  if (plan.group_cuts.size() != new_cluster.group_count) {
    return MakeError(sql_state::kInvalidParameterValue,
                     "the new cluster has {} groups, but the archived one has {}",
                     new_cluster.group_count, plan.group_cuts.size());
  }
  ASSIGN_OR_RETURN(const auto backup,
                   ReadObject<Manifest>(manager_archive.GetStore(),
                                        manager_archive.GetManifestKey(plan.backup_number)));
  if (backup.database_name == new_cluster.database_name) return {};
  return MakeError(sql_state::kInvalidParameterValue,
                   R"(the new cluster has database_name "{}", but the archived one has "{}")",
                   new_cluster.database_name, backup.database_name);
}

// Fails if the cluster's managers have started to archive their log.
Status CheckClusterIsNew(ObjectStore& store, uint64_t cluster_id) {
  ASSIGN_OR_RETURN(const auto archives, ListClusters(store));
  if (std::ranges::count(archives, cluster_id, &GroupArchive::GetClusterId) == 0) return {};
  return MakeError(sql_state::kInvalidParameterValue,
                   "cluster {:016x} has written to the archive; a restore needs the "
                   "configuration of a new cluster",
                   cluster_id);
}

std::string GetRestoredMemberPrefix(uint64_t cluster_id) {
  return fmt::format("{:016x}/restored/", cluster_id);
}

}  // namespace

Result<RestorePlan> PlanRestore(const GroupArchive& manager_archive, const RestoreTarget& target) {
  return Planner(manager_archive, target).BuildPlan();
}

Result<RestoreTarget> FindLastRestorableTarget(const GroupArchive& manager_archive) {
  ASSIGN_OR_RETURN(const Timestamp time, Planner(manager_archive, {}).FindLastTime());
  // A time denotes a step only if the archive has a later one.
  const RestoreTarget target{.time = time};
  return PlanRestore(manager_archive, target).IsOk() ? target : RestoreTarget{.time = time - 1};
}

Result<bool> HasCurrentBaseBackup(const GroupArchive& manager_archive, GroupId group_count,
                                  std::optional<SnapshotVersion> map_version) {
  ASSIGN_OR_RETURN(const auto backups, manager_archive.ListManifests());
  const auto follows_gaps = [&](const GroupArchive& archive) {
    const auto head = ReadObject<LogHead>(archive.GetStore(), archive.GetHeadKey());
    const auto part =
        ReadObject<Manifest>(archive.GetStore(), archive.GetManifestKey(backups.back().number));
    return head.IsOk() && part.IsOk() && part->index >= head->start_index;
  };
  bool is_continuous = !backups.empty() && backups.back().group_count == group_count &&
                       follows_gaps(manager_archive);
  for (GroupId group = 0; is_continuous && group < group_count; ++group) {
    is_continuous = follows_gaps(
        manager_archive.GetDataArchive(group, backups.back().group_incarnations.at(group)));
  }
  if (!is_continuous) return false;
  if (map_version) return backups.back().map_version >= *map_version;
  // A group that has joined since then may have left again. An earlier one has only earlier parts.
  ASSIGN_OR_RETURN(const auto archives, manager_archive.ListDataArchives());
  for (const GroupArchive& archive : archives) {
    if (archive.IsAmong(backups.back().group_incarnations)) continue;
    ASSIGN_OR_RETURN(const auto parts, archive.ListManifests());
    if (parts.empty() || parts.back().number >= backups.back().number) return false;
  }
  return true;
}

Result<std::vector<AddedGroup>> CheckStepsAreRestorable(const GroupArchive& manager_archive,
                                                        BackupNumber number, LogIndex last_index) {
  return Planner(manager_archive, {.backup_number = number}).CheckSteps(last_index);
}

Status CheckExclusiveCreation(ObjectStore& store) {
  const std::string key = "id-ranges/0";
  RETURN_IF_ERROR(CreateOrReadObject(store, key, uint64_t{0}, kIdRangeVersion).GetStatus());
  Status status =
      WriteObjectBody(store, key, Encode(uint64_t{0}), WriteMode::kCreate, kIdRangeVersion);
  if (status.HasCode(sql_state::kDuplicateObject)) return {};
  RETURN_IF_ERROR(status);
  return MakeError(sql_state::kFeatureNotSupported,
                   "a restore needs an object store with conditional writes (If-None-Match)");
}

TransactionId ComputeMinFirstId(TransactionId source_xmax) {
  return ((source_xmax + kIdRangeSize / 2) / kIdRangeSize + 1) * kIdRangeSize;
}

Result<TransactionId> ReserveIdRange(ObjectStore& store, TransactionId source_xmax,
                                     uint64_t cluster_id) {
  for (uint64_t number = ComputeMinFirstId(source_xmax) / kIdRangeSize;
       number < INT64_MAX / kIdRangeSize; ++number) {
    ASSIGN_OR_RETURN(const uint64_t owner_id,
                     CreateOrReadObject(store, fmt::format("id-ranges/{}", number), cluster_id,
                                        kIdRangeVersion));
    if (owner_id == cluster_id) return number * kIdRangeSize;
  }
  return MakeError(sql_state::kProgramLimitExceeded, "no range of transaction IDs is left above {}",
                   source_xmax);
}

Status CheckMembersAreNew(ObjectStore& store, uint64_t cluster_id,
                          const std::vector<NodeId>& members) {
  ASSIGN_OR_RETURN(const auto names, store.List(GetRestoredMemberPrefix(cluster_id)));
  const auto is_recorded = [&](NodeId member) {
    return std::ranges::binary_search(names, member.GetName());
  };
  // Without any record, an earlier release has restored the cluster.
  if (!names.empty() && std::ranges::none_of(members, is_recorded)) return {};
  return CheckClusterIsNew(store, cluster_id);
}

Status RecordRestoredMember(ObjectStore& store, uint64_t cluster_id, NodeId member) {
  return WriteObject(store, GetRestoredMemberPrefix(cluster_id) + member.GetName(), true);
}

Result<RestorePlan> RegisterRestore(const GroupArchive& manager_archive,
                                    const RestoreTarget& target, const NewCluster& new_cluster,
                                    std::optional<RestorePlan> new_plan) {
  const uint64_t cluster_id = new_cluster.id;
  ObjectStore& store = manager_archive.GetStore();
  const std::string key = GetOriginKey(cluster_id);
  ASSIGN_OR_RETURN(std::optional<RestorePlan> plan, FindObject<RestorePlan>(store, key));
  if (!plan) {
    RETURN_IF_ERROR(CheckClusterIsNew(store, cluster_id));
    plan = std::move(new_plan);
    if (!plan) {
      ASSIGN_OR_RETURN(plan, PlanRestore(manager_archive, target));
    }
    RETURN_IF_ERROR(CheckNewCluster(manager_archive, *plan, new_cluster));
    RETURN_IF_ERROR(SkipSourceValues(manager_archive, *plan));
    RETURN_IF_ERROR(CheckExclusiveCreation(store));
    ASSIGN_OR_RETURN(plan->first_id, ReserveIdRange(store, plan->first_id, cluster_id));
    ASSIGN_OR_RETURN(plan, CreateOrReadObject(store, key, *plan));
  }
  if (plan->source_cluster_id == manager_archive.GetClusterId() && plan->target == target) {
    RETURN_IF_ERROR(CheckNewCluster(manager_archive, *plan, new_cluster));
    return *plan;
  }
  return MakeError(sql_state::kInvalidParameterValue,
                   "the new cluster already has another source or target: cluster {:016x} at {}; "
                   "create a new configuration to change it",
                   plan->source_cluster_id, FormatTimestamp(plan->time));
}

}  // namespace snapshard::archive
