#pragma once

#include <memory>
#include <string_view>

#include "common/hash_map.h"
#include "datanode/commit_chains.h"
#include "datanode/contention_estimator.h"
#include "datanode/escrow.h"

namespace snapshard::datanode {

// The escrows of the rows with increment locks, and the transactions' parts in them. A state
// machine without I/O. See increments.md.
class IncrementTable {
 public:
  IncrementTable(LockTable& locks, CommitChains& chains, const ContentionEstimator& estimator)
      : locks_(locks), chains_(chains), estimator_(estimator) {}

  bool HasEscrow(std::string_view key) const { return escrows_.contains(key); }
  // Returns the escrow of `key`, which lasts until `transaction` releases that lock or ends.
  // Requires: `transaction` has just acquired the increment lock of `key`.
  Escrow& JoinEscrow(LocalTransaction& transaction, std::string_view key);
  // Requires: `escrow` is one of the transaction's, and admits `increment`.
  static void AddIncrement(LocalTransaction& transaction, Escrow& escrow,
                           std::shared_ptr<const RowIncrement> increment, CommandId command_id);
  // Undoes the increments after the first `increment_count`, and keeps their locks.
  static void TruncateIncrements(LocalTransaction& transaction, size_t increment_count);
  // The same for a rollback. It keeps the locks only for the repetition of a statement.
  void RollBackIncrements(LocalTransaction& transaction, size_t increment_count, bool keeps_locks);
  // Releases the increment lock of `key`, if the transaction has it without an increment.
  void ReleaseUnusedLock(LocalTransaction& transaction, std::string_view key);
  void ReleaseUnusedLocks(LocalTransaction& transaction);

  // Whether another transaction uses a row that `transaction` has incremented, or is likely to.
  bool IsContended(const LocalTransaction& transaction) const;
  // Buffers the write of the pending increments of `key`, if there are any, as one of `command_id`.
  // Requires: the transaction has locked `key` exclusively, and has not written it.
  Status WriteRow(LocalTransaction& transaction, std::string_view key, CommandId command_id);
  // Locks and writes all rows with pending increments, behind their chains. Requires: the
  // transaction sends no further locking request, and its claims are next or not contended.
  Status WriteAllRows(LocalTransaction& transaction);
  // Reverts WriteAllRows(), if it was called. Requires: no lock was passed on, and no prepare with
  // those writes can commit.
  void UndoWrites(LocalTransaction& transaction);
  // Follows the queueing of the decision for the log, and precedes the release of the claims.
  void EndTransaction(LocalTransaction& transaction, bool is_committed);

 private:
  struct SharedEscrow {
    explicit SharedEscrow(std::string_view key) : escrow(key) {}

    Escrow escrow;
    size_t transaction_count = 0;
  };

  void LeaveEscrow(const Escrow& escrow);
  // `previous` is the version that the increments follow.
  Status WriteIncrements(LocalTransaction& transaction, const Escrow& escrow,
                         const RowVersion& previous, CommandId command_id);

  LockTable& locks_;
  CommitChains& chains_;
  const ContentionEstimator& estimator_;
  HashMap<std::string_view, std::unique_ptr<SharedEscrow>> escrows_;  // The keys are theirs.
};

}  // namespace snapshard::datanode
