#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "runtime/event_loop.h"
#include "txn/session_protocol.h"

namespace snapshard::coordinator {

// The primaries that were lost while they ran a command of one transaction. One loss is most likely
// a coincidence. If the successor is lost soon afterwards, the command may be the cause, so the
// coordinator stops repeating it and leaves the decision to the client. A handover is no loss.
class PrimaryLosses {
 public:
  void RecordLoss(CommandId command_id, const session_protocol::Route& route, TimePoint now) {
    std::erase_if(losses_, [&](const Loss& loss) { return now - loss.time >= kRetentionTime; });
    for (const Loss& loss : losses_) {
      if (loss.command_id != command_id || loss.route.group != route.group) continue;
      if (loss.route.member_index != route.member_index) repeated_command_id_ = command_id;
      return;
    }
    losses_.push_back({command_id, route, now});
  }
  // A request that was resent to `group` has got further than before.
  void RecordProgress(GroupId group) {
    std::erase_if(losses_, [&](const Loss& loss) { return loss.route.group == group; });
  }
  // The latest command that has lost two primaries in a row.
  std::optional<CommandId> GetRepeatedCommandId() const { return repeated_command_id_; }

 private:
  // Long enough for a supervisor to restart the lost member, so that the group keeps its majority.
  static constexpr Duration kRetentionTime = std::chrono::seconds(30);

  struct Loss {
    CommandId command_id = 0;
    session_protocol::Route route;
    TimePoint time;
  };

  std::vector<Loss> losses_;
  std::optional<CommandId> repeated_command_id_;
};

}  // namespace snapshard::coordinator
