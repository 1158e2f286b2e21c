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
class PrimaryLosses {
 public:
  // `run_time` is the time since the request was sent to the primary of `route`.
  void RecordLoss(CommandId command_id, const session_protocol::Route& route, Duration run_time) {
    Losses& losses = losses_[{route.group, command_id}];
    if (std::exchange(losses.last_term, route.term) == route.term) return;
    losses.count = run_time < kMinUnrelatedRunTime ? losses.count + 1 : 1;
  }
  // A request that was resent to `group` has got further than before.
  void RecordProgress(CommandId command_id, GroupId group) { losses_.erase({group, command_id}); }
  // Returns nothing unless the command has lost several primaries of `group` in a row.
  std::optional<Duration> GetBackoff(CommandId command_id, GroupId group) const {
    const auto entry = losses_.find({group, command_id});
    if (entry == losses_.end() || entry->second.count < 2) return std::nullopt;
    return std::chrono::seconds(
        kBackoffSeconds[std::min(entry->second.count - 2, kBackoffSeconds.size() - 1)]);
  }

 private:
  static constexpr Duration kMinUnrelatedRunTime = std::chrono::seconds(30);
  static constexpr std::array kBackoffSeconds = {2, 8, 30, 60};

  struct Losses {
    size_t count = 0;
    Term last_term = 0;
  };

  std::map<std::pair<GroupId, CommandId>, Losses> losses_;
};

}  // namespace snapshard::coordinator
