#pragma once

// The net changes of consecutive source transactions. There is no I/O.

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/hash_map.h"
#include "migrate/tables.h"

namespace snapshard::migrate {

struct Field {
  std::optional<std::string_view> text;
  bool is_unchanged = false;  // The stream omits a TOAST value that an update has kept.
};
// One field for each of Table::columns.
using Tuple = std::vector<Field>;

struct RowChange {
  // The row before the batch, or empty for an insertion. If the table has a key, only that is set.
  Tuple old_row;
  Tuple new_row;  // The row after the batch, or empty for a deletion.
  uint64_t key_hash = 0;
};

class TableChanges {
 public:
  enum class Truncation : uint8_t { kNone, kTruncate, kDeleteAll };

  explicit TableChanges(const Table& table) : table_(&table) {}

  void Insert(Tuple new_row);
  // `old_row` may be empty if the table has a key, and the update keeps it.
  void Update(const Tuple& old_row, Tuple new_row);
  void Delete(const Tuple& old_row);
  // Discards the earlier changes.
  void Truncate(Truncation truncation);

  const Table& GetTable() const { return *table_; }
  // It precedes all rows.
  Truncation GetTruncation() const { return truncation_; }
  // Both tuples are empty for a row that the batch has inserted and deleted.
  const std::vector<RowChange>& GetRows() const { return rows_; }
  bool ChangesKeys() const { return changes_keys_; }
  // Whether `row` must wait for the commit of an earlier batch, whatever that has changed.
  bool IsAlwaysDependent(const RowChange& row) const {
    return table_->key_indexes.empty() ? !row.old_row.empty() : changes_keys_;
  }
  // False if no row has had a key with that hash during the batch.
  bool MayHaveKey(uint64_t key_hash) const { return key_hashes_.contains(key_hash); }
  // Equal for the tuples of one row, or of equal rows if the table has no key.
  std::string EncodeKey(const Tuple& row) const;

 private:
  // Removes the row with the key of `row` from `indexes_by_key_`, or adds an entry for a row that
  // precedes the batch. Returns its index in `rows_`.
  size_t TakeRow(const Tuple& row);
  void PutRow(size_t index);

  const Table* table_;
  Truncation truncation_ = Truncation::kNone;
  bool changes_keys_ = false;
  std::vector<RowChange> rows_;
  // The rows that exist at the end of the batch. Equal rows form a list through `equal_indexes_`.
  StringMap<size_t> indexes_by_key_;
  HashMap<size_t, size_t> equal_indexes_;
  HashSet<uint64_t> key_hashes_;
};

struct ChangeBatch {
  TableChanges& GetChanges(const Table& table) {
    return tables.try_emplace(table.id, table).first->second;
  }
  bool HasTruncation() const;

  std::deque<std::string> messages;         // The tuples point into these.
  size_t byte_count = 0;                    // An estimate of the memory.
  std::map<uint32_t, TableChanges> tables;  // By Table::id.
  uint64_t transaction_count = 0;
  // The source's position after the batch. It is unset if the batch ends within a transaction.
  std::optional<uint64_t> end_position;
};

}  // namespace snapshard::migrate
