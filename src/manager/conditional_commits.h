#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "common/fields.h"
#include "txn/session_protocol.h"

namespace snapshard::manager {

// How far the log of a group has committed the entries of one term.
struct GroupPosition {
  Term term = 0;
  uint64_t index = 0;

  bool Satisfies(const session_protocol::VoteCondition& condition) const {
    return condition.term == term && condition.index <= index;
  }

  SNAPSHARD_FIELDS(term, index)
};

// The transactions that have left the in-flight list, and commit if the groups replicate their
// prepares. Every stored condition names the registered term of its group.
class ConditionalCommits {
 public:
  bool Contains(TransactionId transaction_id) const { return conditions_.contains(transaction_id); }
  std::optional<TransactionId> FindMinId() const;
  // Returns the IDs whose conditions all hold. `positions` is indexed by group.
  std::vector<TransactionId> ListSatisfiedIds(std::span<const GroupPosition> positions) const;

  // Removes the conditions that an ended term has satisfied. Returns false if one has failed, or
  // names a term whose end is no longer known.
  [[nodiscard]] bool RemoveEndedConditions(session_protocol::VoteConditions& conditions) const;
  // Requires: RemoveEndedConditions() has accepted `conditions`. Has no effect without any.
  void Add(TransactionId transaction_id, session_protocol::VoteConditions conditions);
  // Returns whether the ID was contained. It counts as committed unless its abort is recorded.
  bool Remove(TransactionId transaction_id) { return conditions_.erase(transaction_id) > 0; }
  // The registered term of `group` has ended at `end`. Removes the IDs whose outcome follows from
  // that, and returns the aborted ones.
  std::vector<TransactionId> EndTerm(GroupId group, GroupPosition end);

  SNAPSHARD_FIELDS(conditions_, term_ends_)

 private:
  absl::btree_map<TransactionId, session_protocol::VoteConditions> conditions_;
  std::map<GroupId, GroupPosition> term_ends_;  // Of the previous registered term.
};

}  // namespace snapshard::manager
