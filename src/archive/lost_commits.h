#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "archive/restore_plan.h"

namespace snapshard::archive {

struct LostCommit {
  TransactionId transaction_id = kInvalidTransactionId;
  bool is_outcome_known = true;  // If not, it may also have aborted.
  // Unknown if the managers' archived log lacks the commit. `groups` may then be incomplete.
  std::optional<Timestamp> time;
  std::vector<GroupId> groups;  // Those on which it has written or locked rows.
};

// Visits each transaction of the archive that a restore of `plan` omits, unless the managers' log
// shows that it has aborted or has written nothing. Blocks.
Status VisitLostCommits(const GroupArchive& manager_archive, const RestorePlan& plan,
                        absl::FunctionRef<Status(const LostCommit&)> visit);

}  // namespace snapshard::archive
