#pragma once

// The boundary between a data node and a delegated call: a routine that runs on the primary as the
// only request of a one-shot READ COMMITTED transaction. datanode/calls.md has the rules.

#include <vector>

#include "txn/transaction.h"

namespace snapshard {

// The errors of such a request that no client sees. The transaction is retried,
inline constexpr SqlState kOutdatedCall = sql_state::kObjectInUse;  // with a new snapshot, or
inline constexpr SqlState kDeclinedCall =
    sql_state::kObjectNotInPrerequisiteState;  // with the call on the coordinator.

inline Error MakeDeclinedCallError(std::string_view reason) {
  return MakeError(kDeclinedCall, "the call cannot run on a data node: {}", reason);
}

// Whether a fragment has failed with a deadlock, a conflict or the lock timeout. The request then
// fails with that error, like an ordinary one.
inline bool IsLockFailure(const Status& status) {
  return status.HasCode(sql_state::kSerializationFailure) ||
         status.HasCode(sql_state::kDeadlockDetected) ||
         status.HasCode(sql_state::kLockNotAvailable);
}

// What the data node does for one run of a call. One task is outstanding at a time, and ends on the
// loop's thread. Any error ends the run.
class CallAccess {
 public:
  virtual TransactionId GetTransactionId() const = 0;
  virtual GroupId GetGroup() const = 0;
  // Returns a command ID above that of the request and all earlier results.
  virtual CommandId StartCommand() = 0;

  // These enclose the fragments of each query. Its result counts only if FinishQuery() returns
  // true. With `may_restart` it can instead undo the query's writes, advance the call's snapshot
  // and return false, and the query then runs again.
  virtual void StartQuery(bool acquires_locks) = 0;
  virtual Task<Result<bool>> FinishQuery(bool may_restart) = 0;
  // Returns all chunks of `fragment`, the decoded `request.code`. It uses only the arguments, the
  // commands and `acquires_locks` of `request`.
  virtual Task<Result<std::vector<ResultChunk>>> RunFragment(const Fragment& fragment,
                                                             const FragmentRequest& request) = 0;

 protected:
  ~CallAccess() = default;
};

class CallFragment {
 public:
  // Returns the whole result. `arguments` and `access` outlive the task.
  virtual Task<Result<ResultChunk>> Run(std::string_view arguments, CallAccess& access) const = 0;

 protected:
  ~CallFragment() = default;
};

}  // namespace snapshard
