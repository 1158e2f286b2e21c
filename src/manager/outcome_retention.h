#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "manager/command.h"
#include "manager/manager_state.h"
#include "txn/group_protocol.h"

namespace snapshard::manager {

// About a week at 60,000 transactions a second.
inline constexpr uint64_t kDefaultRetainedOutcomeCount = uint64_t{1} << 35;

// The manager primary's decision on which outcomes to forget: those that no data group can need,
// except for the latest `retained_outcome_count` IDs. It starts afresh in each term.
class OutcomeRetention {
 public:
  OutcomeRetention(GroupId group_count, uint64_t retained_outcome_count)
      : retained_outcome_count_(retained_outcome_count), decided_before_ids_(group_count) {}

  // A further group counts as having decided nothing.
  void SetGroupCount(GroupId group_count) { decided_before_ids_.resize(group_count); }
  void RecordHeartbeat(GroupId group, const group_protocol::Heartbeat& heartbeat,
                       const ManagerState& state);
  // Returns nothing until a sixty-fourth of the retained outcomes can be forgotten.
  std::optional<ForgetOutcomes> BuildCommand(const ManagerState& state,
                                             TransactionId first_retained_id) const;

 private:
  const uint64_t retained_outcome_count_;
  std::vector<TransactionId> decided_before_ids_;  // By group.
};

}  // namespace snapshard::manager
