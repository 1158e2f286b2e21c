#pragma once

#include <map>
#include <optional>

#include "manager/command.h"
#include "runtime/event_loop.h"
#include "txn/bucket_layout.h"
#include "txn/group_protocol.h"

namespace snapshard::manager {

// Validates a request other than kGetStatus against `layout`.
Result<ChangeLayout> BuildLayoutChange(const ResizeRequest& request, const BucketLayout& layout);

// Returns the layout that `command` yields at `version`, or nothing if it has no effect.
// `dropped_through_version` is as in Resize.
std::optional<BucketLayout> ApplyLayoutChange(BucketLayout layout, const ChangeLayout& command,
                                              SnapshotVersion version,
                                              SnapshotVersion dropped_through_version);

// The manager primary's decisions on when a resize enters its next phase. It has no I/O, and starts
// afresh in each term. Its timeouts affect only the number of transactions that the switch aborts.
class ResizeDriver {
 public:
  struct Actions {
    std::optional<ChangeLayout> command;
    std::optional<session_protocol::PauseBegins> pause;  // For every proxy.
  };

  // Requires: the heartbeat has the group's registered term.
  Actions HandleHeartbeat(GroupId group, const group_protocol::Heartbeat& heartbeat,
                          const BucketLayout& layout, TimePoint now);
  // Whether each active group has recently reported that it is ready for the switch, or the switch
  // can still follow from such reports.
  bool IsSwitchImminent(const BucketLayout& layout, TimePoint now) const;
  ResizeStatus BuildStatus(const BucketLayout& layout, TimePoint now) const;

 private:
  struct GroupProgress {
    ResizeReport report;
    session_protocol::WritePosition position;
    TimePoint time;
  };

  bool AreAllReadySince(const BucketLayout& layout, TimePoint time) const;
  // Returns whether the switch is due.
  bool AdvanceDrain(const BucketLayout& layout, TimePoint now, Actions& actions);

  std::map<GroupId, GroupProgress> groups_;
  std::optional<TimePoint> drain_start_time_;
  TimePoint next_drain_time_ = TimePoint::min();
  SnapshotVersion advanced_revision_ = 0;  // A command has been proposed for this one.
};

}  // namespace snapshard::manager
