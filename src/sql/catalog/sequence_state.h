#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "common/task.h"
#include "sql/catalog/definitions.h"
#include "txn/transaction.h"

namespace snapshard::sql {

// Returns the value that was drawn last when the sequence's counter reached `counter`, or nothing
// if none was drawn. After setval(..., false) it is the value before the next one, if that is in
// range.
std::optional<int64_t> GetLastSequenceValue(const SequenceDefinition& sequence, uint64_t counter);

// One session's use of sequences.
//
// A value normally costs one round trip to the manager. A statement that draws many values reserves
// them in growing blocks, and FinishStatement() returns the rest of the last block.
class SequenceState {
 public:
  explicit SequenceState(TransactionService& service) : service_(service) {}

  // These fail with 40001 if a later definition of `sequence` has been committed.
  Task<Result<int64_t>> GetNextValue(const SequenceDefinition& sequence);
  Task<Status> SetValue(const SequenceDefinition& sequence, int64_t value, bool is_called);
  // GetLastSequenceValue(), over all sessions.
  Task<Result<std::optional<int64_t>>> ReadLastValue(const SequenceDefinition& sequence);
  // The last value, or if there is none, the next one.
  Task<Result<int64_t>> ReadPosition(const SequenceDefinition& sequence);
  std::optional<int64_t> GetCurrentValue(ObjectId sequence_id) const;
  // The sequence from which a value was drawn last, or 0.
  ObjectId GetLastSequenceId() const { return current_values_.last_sequence_id; }

  // The session awaits FinishStatement() after any statement for which this is true.
  bool NeedsFinishStatement() const { return has_drawn_value_; }
  Task<> FinishStatement();
  // DISCARD SEQUENCES.
  void Discard();

  // A retry restores the results of currval() and lastval(). The values that were drawn stay used.
  void SetCheckpoint() { checkpoint_values_.reset(); }
  void RewindToCheckpoint();

 private:
  // The counter values in [next, end).
  struct Block {
    CounterReference counter;
    uint64_t next = 0;
    uint64_t end = 0;
    uint64_t step = 0;
    uint64_t statement_value_count = 0;
    bool is_cache = false;  // The sequence has a CACHE above 1, so the block outlives a statement.
  };

  struct CurrentValues {
    std::map<ObjectId, int64_t> values;  // By sequence ID.
    ObjectId last_sequence_id = 0;
  };

  CurrentValues& GetMutableCurrentValues();

  TransactionService& service_;
  std::map<ObjectId, Block> blocks_;  // By counter ID.
  CurrentValues current_values_;
  std::optional<CurrentValues> checkpoint_values_;  // Empty until the first change.
  bool has_drawn_value_ = false;
};

}  // namespace snapshard::sql
