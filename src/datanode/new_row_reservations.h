#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "datanode/local_transaction.h"

namespace snapshard::datanode {

// The locks of an outdated attempt do not cover the rows that were inserted since its snapshot. The
// next attempt sees those, and is outdated too if one of them changes before its scan gets there.
// So they are reserved as a set for each storage: a younger transaction that needs one waits for a
// lock whose key is not that of a row. NOWAIT and SKIP LOCKED ignore it, so after repeated failures
// insertions wait for it too. The runs of a READ COMMITTED statement are like such attempts.
class NewRowReservations {
 public:
  explicit NewRowReservations(LockTable& locks) : locks_(locks) {}

  // `transaction` locks first, and has locked the existing row `row_key` under `snapshot`.
  static void RecordRowLock(LocalTransaction& transaction, std::string_view row_key,
                            const GroupSnapshot& snapshot);
  // Extends the reservation `holder` to the new rows of each storage in which it has many locks, or
  // any lock if its age has made several reservations before.
  void ReserveNewRows(LocalTransaction& holder, size_t earlier_reservation_count);
  // Precedes the release of the locks of `holder`.
  void RemoveHolder(const LocalTransaction& holder);

  bool IsEmpty() const { return entries_.empty(); }
  // Returns the key whose lock a transaction of `age` must await before it locks `row_key`, or an
  // empty string. `key_writer_id` is that of the row's newest version, or empty if there is no row.
  std::string FindBlockingKey(std::string_view row_key, std::optional<TransactionId> key_writer_id,
                              TransactionId age) const;

 private:
  struct Entry {
    const LocalTransaction* holder;
    StorageId storage_id;
    std::string lock_key;
    bool blocks_insertions;
  };

  LockTable& locks_;
  std::vector<Entry> entries_;
};

}  // namespace snapshard::datanode
