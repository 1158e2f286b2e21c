#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <memory>
#include <optional>

#include "common/task.h"
#include "runtime/event_loop.h"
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
  // The counter values in [next, end).
  struct Block {
    CounterReference counter;
    uint64_t next = 0;
    uint64_t end = 0;
    uint64_t step = 0;
    uint64_t statement_value_count = 0;
    uint64_t expected_value_count = 0;  // Of ExpectValues(), and not drawn yet.
    bool is_cache = false;  // The sequence has a CACHE above 1, so the block outlives a statement.
  };

 public:
  // What currval() and lastval() return.
  struct CurrentValues {
    std::map<ObjectId, int64_t> by_sequence_id;
    ObjectId last_sequence_id = 0;
  };
  struct Position {
    std::map<ObjectId, Block> blocks;  // By counter ID.
    CurrentValues current_values;
  };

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
  ObjectId GetLastSequenceId() const { return position_.current_values.last_sequence_id; }

  // These reserve the values of several statements and sequences in one round trip, beside other
  // requests. A value must not be older than one that the previous holder of a row lock has drawn,
  // so they are reserved again whenever Transaction::GetLockHandoverCount() has changed.
  // `transaction` is used for draws until FinishStatement().
  void ExpectValues(const SequenceDefinition& sequence, uint64_t value_count);
  void StartPrefetch(EventLoop& loop, const Transaction& transaction);
  Task<> WaitForPrefetch();

  // These undo the draws of statements whose results no client sees.
  const Position& GetPosition() const { return position_; }
  void RestorePosition(Position position) { position_ = std::move(position); }
  // These hide the draws of a statement or transaction that runs again. Its values stay used.
  const CurrentValues& GetCurrentValues() const { return position_.current_values; }
  void RestoreCurrentValues(const CurrentValues& values) { position_.current_values = values; }

  // The session awaits FinishStatement() after any statement for which this is true, or after the
  // last of several that overlap.
  bool NeedsFinishStatement() const { return has_drawn_value_; }
  Task<> FinishStatement();
  // DISCARD SEQUENCES.
  void Discard();

 private:
  struct Prefetch {
    Prefetch(EventLoop& loop, const Transaction& transaction)
        : transaction(transaction), has_finished(loop) {}

    const Transaction& transaction;
    Condition has_finished;
    uint64_t lock_handover_count = 0;
    size_t running_count = 0;
    std::list<Task<>> tasks;
  };

  void ReserveExpectedValues();
  Task<> RunPrefetch(Block previous);
  Task<Status> ReserveBlock(Block& block, uint64_t desired_size);

  TransactionService& service_;
  Position position_;
  std::unique_ptr<Prefetch> prefetch_;
  bool has_drawn_value_ = false;
};

}  // namespace snapshard::sql
