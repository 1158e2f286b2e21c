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
  KeyRange key_range;  // Covers its rows, except for those that a sweep of this range has removed.

  SNAPSHARD_FIELDS(age, outcome, rolled_back_commands, key_range.begin, key_range.end)
};

using BulkLoads = std::map<TransactionId, BulkLoad>;

// What remains to be removed from the store for a decided load.
struct SpillSweep {
  TransactionId transaction_id = kInvalidTransactionId;
  // Whether `range` is that of its lists (spill_key_list.h). A load that began before cluster
  // version 6 has none, and `range` then covers its rows.
  bool has_key_lists = false;
  KeyRange range;
};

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

  // Whether the store is to get a key list for each spill of this load. It is so for all of its
  // spills or for none, until they have been swept.
  bool HasKeyLists(TransactionId transaction_id) const;
  // Returns a decided load whose discarded rows or key lists may still be stored.
  std::optional<SpillSweep> FindSweep() const;
  // `sweep` has the remaining range.
  void RecordSweep(SpillSweep sweep);

  // Returns the loads that a restart must remember: those undecided, and those not swept yet.
  BulkLoads ExportLoads() const;
  // Returns the transactions for which HasKeyLists() holds, which a restart must remember too.
  std::vector<TransactionId> ExportKeyListOwners() const;
  // Requires: no read of the row store is in progress.
  void ImportLoads(BulkLoads loads, const std::vector<TransactionId>& key_list_owners);

 private:
  BulkLoad* FindUndecided(TransactionId transaction_id);

  mutable std::mutex mutex_;
  BulkLoads loads_;
  BulkLoads swept_loads_;
  std::map<TransactionId, KeyRange> key_list_ranges_;  // Without the lists that have been swept.
};

}  // namespace snapshard
