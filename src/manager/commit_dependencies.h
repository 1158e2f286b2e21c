#pragma once

#include <map>
#include <set>
#include <vector>

#include "common/fields.h"
#include "txn/session_protocol.h"

namespace snapshard::manager {

// The commits that wait for a predecessor, and enough of the aborts to decide them without the
// disk.
class CommitDependencies {
 public:
  static constexpr size_t kMaxAbortCount = 1 << 14;

  struct DeferredCommit {
    session_protocol::SessionId session_id = 0;
    session_protocol::Commit commit;
    SNAPSHARD_FIELDS(session_id, commit)
  };

  void RecordAbort(TransactionId transaction_id) {
    aborted_ids_.insert(aborted_ids_.end(), transaction_id);
    if (aborted_ids_.size() > kMaxAbortCount) aborted_ids_.erase(aborted_ids_.begin());
  }
  // Requires: the transaction has finished.
  bool MayHaveAborted(TransactionId transaction_id) const {
    return aborted_ids_.contains(transaction_id) ||
           (aborted_ids_.size() == kMaxAbortCount && transaction_id < *aborted_ids_.begin());
  }

  bool HasDeferredCommits() const { return !deferred_commits_.empty(); }
  void DeferCommit(TransactionId predecessor_id, DeferredCommit commit) {
    deferred_commits_[predecessor_id].push_back(std::move(commit));
  }
  // The result includes commits whose transactions have been aborted meanwhile.
  std::vector<DeferredCommit> TakeDeferredCommits(TransactionId predecessor_id) {
    auto entry = deferred_commits_.extract(predecessor_id);
    return entry ? std::move(entry.mapped()) : std::vector<DeferredCommit>();
  }

  SNAPSHARD_FIELDS(aborted_ids_, deferred_commits_)

 private:
  std::set<TransactionId> aborted_ids_;                                    // The highest ones.
  std::map<TransactionId, std::vector<DeferredCommit>> deferred_commits_;  // By predecessor.
};

}  // namespace snapshard::manager
