#pragma once

#include <set>
#include <vector>

#include "common/fields.h"
#include "common/hash_map.h"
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
    const auto entry = deferred_commits_.find(predecessor_id);
    if (entry == deferred_commits_.end()) return {};
    std::vector<DeferredCommit> commits = std::move(entry->second);
    deferred_commits_.erase(entry);
    return commits;
  }

  std::vector<TransactionId> ListDeferredIds() const {
    std::vector<TransactionId> ids;
    for (const auto& [predecessor_id, commits] : deferred_commits_) {
      for (const DeferredCommit& deferred : commits) ids.push_back(deferred.commit.transaction_id);
    }
    return ids;
  }

  std::vector<session_protocol::Commit> ListDeferredCommits() const {
    std::vector<session_protocol::Commit> result;
    for (const auto& [predecessor_id, commits] : deferred_commits_) {
      for (const DeferredCommit& deferred : commits) result.push_back(deferred.commit);
    }
    return result;
  }

  SNAPSHARD_FIELDS(aborted_ids_, deferred_commits_)

 private:
  std::set<TransactionId> aborted_ids_;                                   // The highest ones.
  HashMap<TransactionId, std::vector<DeferredCommit>> deferred_commits_;  // By predecessor.
};

}  // namespace snapshard::manager
