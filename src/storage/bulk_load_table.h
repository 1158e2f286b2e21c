#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "common/fields.h"
#include "txn/identifiers.h"
#include "txn/shard_access.h"

namespace snapshard {

// A transaction that has spilled inserted rows to the row store before its outcome was known.
struct BulkLoad {
  TransactionId age = kInvalidTransactionId;
  TransactionOutcome outcome = TransactionOutcome::kInProgress;
  std::vector<std::pair<CommandId, CommandId>> rolled_back_commands;  // Inclusive ranges.
  KeyRange key_range;  // Covers its rows, except for those that have been swept.

  SNAPSHARD_FIELDS(age, outcome, rolled_back_commands, key_range.begin, key_range.end)
};

using BulkLoads = std::map<TransactionId, BulkLoad>;

// Tells which spilled rows are not committed. A reader consults it after reading the row, and a
// load with discarded rows is remembered until the process ends, so no reader can take a row that
// was swept meanwhile for a committed one. Thread-safe.
class BulkLoadTable {
 public:
  // Returns kAborted also for the row of a command that was rolled back.
  TransactionOutcome GetRowOutcome(TransactionId transaction_id, CommandId command_id) const;
  bool IsUndecided(TransactionId transaction_id) const;
  // In ascending order. Unlike ExportLoads(), it copies no key.
  std::vector<TransactionId> ListUndecidedIds() const;

  // `first_key` and `last_key` bound the new rows. The load keeps ShortenBounds() of its range.
  void AddRows(TransactionId transaction_id, TransactionId age, std::string_view first_key,
               std::string_view last_key);
  // These have no effect for a transaction that is not an undecided load.
  void RollBack(TransactionId transaction_id, CommandId first_command, CommandId last_command);
  void Decide(TransactionId transaction_id, bool is_committed);

  // Returns a decided load whose discarded rows may still be stored, with their range.
  std::optional<std::pair<TransactionId, KeyRange>> FindSweep() const;
  void RecordSweep(TransactionId transaction_id, KeyRange remaining_range);

  // Returns the loads that a restart must remember: those undecided, and those not swept yet.
  BulkLoads ExportLoads() const;
  // Requires: no read of the row store is in progress.
  void ImportLoads(BulkLoads loads);

 private:
  BulkLoad* FindUndecided(TransactionId transaction_id);

  mutable std::mutex mutex_;
  BulkLoads loads_;
  BulkLoads swept_loads_;
};

}  // namespace snapshard
