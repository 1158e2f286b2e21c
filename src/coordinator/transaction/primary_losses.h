#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <optional>
#include <utility>

#include "runtime/event_loop.h"
#include "txn/session_protocol.h"

namespace snapshard::coordinator {

// The primaries that were lost while they ran a command of one transaction. One loss is most likely
// a coincidence. If further ones follow, the command may be the cause, so it is repeated after
// growing delays, in which a supervisor can restart the lost members. A handover is no loss.
//
// The last delay tests the group without the command. Unrelated failures that are frequent enough
// to interrupt every run continue in it, and so never fail the command.
class PrimaryLosses {
 public:
  // `run_time` is the time since the request was sent to the primary of `route`. Before that, the
  // group had lost no primary for `stable_time`.
  void RecordLoss(CommandId command_id, const session_protocol::Route& route, Duration run_time,
                  Duration stable_time) {
    Losses& losses = losses_[{route.group, command_id}];
    if (std::exchange(losses.last_term, route.term) == route.term) return;
    const Duration difference = run_time - std::exchange(losses.last_run_time, run_time);
    const bool is_related =
        run_time < kMinUnrelatedRunTime || 4 * std::chrono::abs(difference) < run_time;
    losses.count = is_related ? losses.count + 1 : 1;
    losses.is_caused_by_command =
        losses.count > kLossCountBeforeTest && stable_time > GetMinStableTime(run_time);
  }
  // A request that was resent to `group` has got further than before.
  void RecordProgress(CommandId command_id, GroupId group) { losses_.erase({group, command_id}); }
  // Returns nothing unless the command has lost several primaries of `group` in a row.
  std::optional<Duration> GetBackoff(CommandId command_id, GroupId group) const {
    const auto entry = losses_.find({group, command_id});
    if (entry == losses_.end() || entry->second.count < 2) return std::nullopt;
    const Losses& losses = entry->second;
    if (losses.count < kLossCountBeforeTest)
      return std::chrono::seconds(kBackoffSeconds[losses.count - 2]);
    return GetMinStableTime(losses.last_run_time) * 4 / 3;
  }
  // Whether the group has kept its primary during the last delay, and lost it under the command.
  bool IsCausedByCommand(CommandId command_id, GroupId group) const {
    const auto entry = losses_.find({group, command_id});
    return entry != losses_.end() && entry->second.is_caused_by_command;
  }

 private:
  static constexpr Duration kMinUnrelatedRunTime = std::chrono::seconds(30);
  static constexpr std::array kBackoffSeconds = {2, 8, 30};
  static constexpr size_t kLossCountBeforeTest = 2 + kBackoffSeconds.size();

  struct Losses {
    size_t count = 0;
    Term last_term = 0;
    Duration last_run_time{};
    bool is_caused_by_command = false;
  };

  static Duration GetMinStableTime(Duration run_time) {
    return std::max(run_time, kMinUnrelatedRunTime) * 3 / 2;
  }

  std::map<std::pair<GroupId, CommandId>, Losses> losses_;
};

}  // namespace snapshard::coordinator
