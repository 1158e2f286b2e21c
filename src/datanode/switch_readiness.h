#pragma once

#include <optional>
#include <string_view>

#include "datanode/resize_context.h"

namespace snapshard::datanode {

// The bytes of commits that a source may have left to export, or a target to write back, at the
// switch. The targets serve nothing during that work.
inline constexpr size_t kMaxSwitchBacklogSize = size_t{16} << 20;

// Decides whether a primary may report that it is ready for the switch, apart from its exports, and
// keeps that report true until the manager has received the next one.
class SwitchReadiness {
 public:
  SwitchReadiness(ResizeContext& context, Function<void()>& request_heartbeat)
      : context_(context), request_heartbeat_(request_heartbeat) {}

  // As ResizeReport::pending_work. Requires: the applied layout is in the phase kCopying.
  std::string_view FindPendingWork() const;
  // Whether the switch waits for this member's write-back.
  bool IsWaitingForWriteBack() const;
  // Whether the group knows that the switch is imminent, and has applied its last CleanupRecord.
  bool ExpectsSwitch() const;
  bool IsSwitchImminent() const { return imminent_index_.has_value(); }
  // Whether a bulk load has just ended. The next one may start before a periodic heartbeat.
  bool MayBeBrieflyReady() const;

  void RunPeriodicWork();
  // One heartbeat is unanswered at a time.
  void RecordHeartbeat() { sent_vote_size_ = vote_size_; }
  void HandleHeartbeatReply(bool is_switch_imminent);

  // Follows the start of a prepare, and precedes its vote, during the phase kCopying. If the
  // manager's last report omits many bytes of votes, it returns once the manager has one that
  // includes `transaction`. Its commit then follows the switch and is rejected, or delays the
  // switch.
  Task<> WaitUntilReported(const LocalTransaction& transaction);

 private:
  bool IsCopyingTarget() const;
  bool HasLargeUndecidedWrites() const;
  bool HasUndecidedLoad() const;

  ResizeContext& context_;
  Function<void()>& request_heartbeat_;
  // The last proposed index when the switch became imminent, or nothing if it is not.
  std::optional<LogIndex> imminent_index_;
  TimePoint next_sample_time_ = TimePoint::min();
  std::optional<TimePoint> last_load_time_;  // When a bulk load was last seen undecided.
  LogIndex sampled_edit_index_ = 0;
  // The bytes that WaitUntilReported() has counted: now, at the last heartbeat, and at the last one
  // that was answered.
  uint64_t vote_size_ = 0;
  uint64_t sent_vote_size_ = 0;
  uint64_t reported_vote_size_ = 0;
};

}  // namespace snapshard::datanode
