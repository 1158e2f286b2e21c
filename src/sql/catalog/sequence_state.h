#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "common/functional.h"
#include "common/task.h"
#include "sql/catalog/definitions.h"
#include "txn/transaction.h"

namespace snapshard::sql {

// Returns the position within the bounds of `operation`, which must be a read.
Task<Result<SequencePosition>> ReadSequencePosition(TransactionService& service,
                                                    SequenceOperation operation);

// Whether the two definitions differ at most in their owners, grants and comments.
bool AreSequencesEquivalent(const SequenceDefinition& left, SequenceDefinition right);

// One session's use of sequences.
//
// A value normally costs one round trip to the manager. A statement that draws many values reserves
// them in growing blocks, and FinishStatement() returns the rest of the last block.
class SequenceState {
 public:
  using Update = Task<Result<SequencePosition>>;

  struct CurrentValues {
    std::map<ObjectId, int64_t> values;  // By sequence ID.
    ObjectId last_sequence_id = 0;
  };

  // `run_interruptibly` fails when the statement is canceled.
  SequenceState(TransactionService& service, Function<Update(Update)> run_interruptibly,
                Function<Transaction&()> get_transaction, Function<bool()> can_use_newer_definition)
      : service_(service),
        run_interruptibly_(std::move(run_interruptibly)),
        get_transaction_(std::move(get_transaction)),
        can_use_newer_definition_(std::move(can_use_newer_definition)) {}

  // These fail with 40001 if a later definition of `sequence` has been committed, unless it differs
  // only in its owner, grants or comment.
  Task<Result<int64_t>> GetNextValue(const SequenceDefinition& sequence);
  // Requires: WaitForLockRelease() has succeeded.
  Task<Status> SetValue(const SequenceDefinition& sequence, int64_t value, bool is_called);
  Task<Result<SequencePosition>> ReadPosition(const SequenceDefinition& sequence);
  // Waits while another transaction's DDL holds the lock of `sequence`, and then holds an implicit
  // lock on it until the transaction ends.
  Task<Status> WaitForLockRelease(const SequenceDefinition& sequence);
  // At READ COMMITTED, returns the later definition with which a call that has failed with `status`
  // is repeated. There is none after a rename, since the name may denote another sequence.
  std::optional<SequenceDefinition> FindNewerDefinition(const SequenceDefinition& sequence,
                                                        const Status& status);
  std::optional<int64_t> GetCurrentValue(ObjectId sequence_id) const;
  // The sequence from which a value was drawn last, or 0.
  ObjectId GetLastSequenceId() const { return current_values_->last_sequence_id; }

  // The session awaits FinishStatement() after any statement for which this is true.
  bool NeedsFinishStatement() const { return has_drawn_value_; }
  Task<> FinishStatement();
  // DISCARD SEQUENCES.
  void Discard();

  // The results of currval() and lastval(), which a retry or a restart restores. The values that
  // were drawn stay used. Later changes do not affect the returned object.
  std::shared_ptr<const CurrentValues> GetCurrentValues() const { return current_values_; }
  void RestoreCurrentValues(std::shared_ptr<const CurrentValues> values) {
    current_values_ = std::const_pointer_cast<CurrentValues>(std::move(values));
  }

 private:
  struct Block {
    SequenceOperation operation;  // The one that reserved it.
    // The values after `last_used_value` are unused.
    int64_t last_used_value = 0;
    int64_t last_reserved_value = 0;
    uint64_t statement_value_count = 0;
    int64_t cache_size = 1;  // Above 1, the block outlives a statement.
  };

  CurrentValues& GetMutableCurrentValues();
  bool CanAccessSequence(const SequenceDefinition& sequence);
  // Directly follows a successful CanAccessSequence().
  void RecordLock(const SequenceDefinition& sequence);

  TransactionService& service_;
  Function<Update(Update)> run_interruptibly_;
  Function<Transaction&()> get_transaction_;
  Function<bool()> can_use_newer_definition_;
  std::map<ObjectId, Block> blocks_;  // By counter ID.
  std::shared_ptr<CurrentValues> current_values_ = std::make_shared<CurrentValues>();
  bool has_drawn_value_ = false;
};

}  // namespace snapshard::sql
