#include "manager/resize_driver.h"

namespace snapshard::manager {
namespace {

using namespace std::chrono_literals;

constexpr Duration kReportTimeout = 1s;
// Begins stay paused for at most this long after the drain.
constexpr std::chrono::milliseconds kSwitchTimeout = 200ms;
constexpr Duration kDrainBackoff = 3s;

void AdvancePhase(BucketLayout& layout, SnapshotVersion version) {
  Resize& resize = *layout.resize;
  if (resize.phase == ResizePhase::kCopying) {
    resize.phase = ResizePhase::kSwitched;
    resize.new_map.version = version;
    layout.map = resize.new_map;
  } else if (resize.phase == ResizePhase::kSwitched) {
    resize.phase = ResizePhase::kPurging;
  } else {
    layout.resize.reset();
  }
}

}  // namespace

Result<ChangeLayout> BuildLayoutChange(const ResizeRequest& request, const BucketLayout& layout) {
  if (request.action == ResizeRequest::Action::kCancel) {
    if (layout.IsInPhase(ResizePhase::kCopying))
      return ChangeLayout{.action = ChangeLayout::Action::kCancel,
                          .base_revision = layout.revision};
    return MakeError(sql_state::kObjectNotInPrerequisiteState,
                     "only a resize that is still copying can be cancelled");
  }
  if (request.group_count == 0 || request.group_count > kBucketCount ||
      request.options.max_rows_per_second == 0) {
    return MakeError(sql_state::kInvalidParameterValue,
                     "invalid resize: group_count is {}, and max_rows_per_second {}",
                     request.group_count, request.options.max_rows_per_second);
  }
  if (layout.resize && layout.resize->new_map.group_count != request.group_count) {
    return MakeError(sql_state::kObjectInUse, "a resize to {} groups is in progress",
                     layout.resize->new_map.group_count);
  }
  return ChangeLayout{.base_revision = layout.revision,
                      .group_count = request.group_count,
                      .options = request.options};
}

std::optional<BucketLayout> ApplyLayoutChange(BucketLayout layout, const ChangeLayout& command,
                                              SnapshotVersion version,
                                              SnapshotVersion dropped_through_version) {
  if (std::exchange(layout.revision, version) != command.base_revision) return std::nullopt;
  if (command.action == ChangeLayout::Action::kAdvance) {
    AdvancePhase(layout, version);
  } else if (command.action == ChangeLayout::Action::kCancel) {
    layout.resize->phase = ResizePhase::kCancelled;
  } else if (layout.resize) {
    layout.resize->options = command.options;
  } else {
    layout.resize = {.id = version,
                     .old_map = layout.map,
                     .new_map = layout.map.Rebalance(command.group_count),
                     .options = command.options,
                     .dropped_through_version = dropped_through_version};
  }
  return layout;
}

ResizeDriver::Actions ResizeDriver::HandleHeartbeat(GroupId group,
                                                    const group_protocol::Heartbeat& heartbeat,
                                                    const BucketLayout& layout, TimePoint now) {
  Actions actions;
  if (!layout.resize || advanced_revision_ == layout.revision) return actions;
  groups_[group] = {
      heartbeat.resize, {group, heartbeat.logged_term, heartbeat.last_write_index}, now};
  const bool advances = layout.IsInPhase(ResizePhase::kCopying)
                            ? AdvanceDrain(layout, now, actions)
                            : AreAllReadySince(layout, TimePoint::min());
  if (!advances) return actions;
  advanced_revision_ = layout.revision;
  actions.command = {.action = ChangeLayout::Action::kAdvance, .base_revision = layout.revision};
  for (GroupId active_group = 0; active_group < layout.GetActiveGroupCount(); ++active_group)
    actions.command->write_positions.push_back(groups_.at(active_group).position);
  return actions;
}

bool ResizeDriver::AdvanceDrain(const BucketLayout& layout, TimePoint now, Actions& actions) {
  const std::chrono::milliseconds drain_time(layout.resize->options.drain_ms);
  if (!drain_start_time_) {
    const auto is_unaware = [&](const auto& entry) {
      return entry.first < layout.GetActiveGroupCount() && !entry.second.report.expects_switch;
    };
    if (now < next_drain_time_ || !IsSwitchImminent(layout, now) ||
        std::ranges::any_of(groups_, is_unaware))
      return false;
    drain_start_time_ = now;
    actions.pause = {static_cast<uint32_t>((drain_time + kSwitchTimeout).count())};
  }
  if (now < *drain_start_time_ + drain_time) return false;

  if (now > *drain_start_time_ + drain_time + kReportTimeout) {
    drain_start_time_.reset();
    next_drain_time_ = now + kDrainBackoff;
    return false;
  }
  // The targets of a source that has just failed would wait for its failover.
  if (!AreAllReadySince(layout, *drain_start_time_)) return false;
  drain_start_time_.reset();
  return true;
}

bool ResizeDriver::AreAllReadySince(const BucketLayout& layout, TimePoint time) const {
  for (GroupId group = 0; group < layout.GetActiveGroupCount(); ++group) {
    const auto entry = groups_.find(group);
    if (entry == groups_.end() || entry->second.time < time ||
        entry->second.report.revision != layout.revision ||
        !entry->second.report.pending_work.empty())
      return false;
  }
  return true;
}

bool ResizeDriver::IsSwitchImminent(const BucketLayout& layout, TimePoint now) const {
  return layout.IsInPhase(ResizePhase::kCopying) &&
         (drain_start_time_ || advanced_revision_ == layout.revision ||
          AreAllReadySince(layout, now - kReportTimeout));
}

ResizeStatus ResizeDriver::BuildStatus(const BucketLayout& layout, TimePoint now) const {
  ResizeStatus status{layout};
  for (GroupId group = 0; layout.resize && group < layout.GetActiveGroupCount(); ++group) {
    const auto entry = groups_.find(group);
    ResizeReport& report =
        status.reports.emplace_back(entry == groups_.end() ? ResizeReport() : entry->second.report);
    if (entry == groups_.end() || entry->second.time < now - kReportTimeout) {
      report.pending_work = "has not reported in the last second";
    } else if (report.revision != layout.revision) {
      report.pending_work = "enters the phase";
    }
  }
  return status;
}

}  // namespace snapshard::manager
