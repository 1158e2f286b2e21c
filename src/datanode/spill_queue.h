#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "common/hash_map.h"
#include "datanode/bulk_lock.h"
#include "datanode/lock_table.h"
#include "datanode/log_writer.h"
#include "storage/write_set.h"

namespace snapshard::datanode {

// The inserted rows of a large command on their way through the log to the row store, where they
// stay invisible until the transaction commits. A batch holds the locks of its rows until it is
// stored. After that the stored row, with its undecided writer, stands for the lock.
//
// The queue holds rows of one command only: a request of another command first drains it.
class SpillQueue {
 public:
  // `owner` and `history_position` are the transaction's. A batch is sealed at `batch_size` bytes.
  SpillQueue(LockOwner& owner, HistoryPosition history_position, LockTable& locks,
             LogWriter& log_writer, size_t batch_size)
      : owner_(owner),
        history_position_(history_position),
        locks_(locks),
        log_writer_(log_writer),
        batch_size_(batch_size) {}

  // Requires: the owner's last acquisition is a new lock on `key`, and the key has no version in
  // the overlay or the row store.
  void Add(CommandId command_id, const RowWrite& row);
  // Starts a batch that locks those of `rows` for which `is_free` is true, and adds its lock to
  // `bulk_locks`. Requires: nobody holds these keys, and the overlay has no version of them.
  void LockBulkRows(std::span<const BulkRow> rows, const std::vector<bool>& is_free,
                    BulkLock::List& bulk_locks);
  // Follows that call with the same `rows`. Logs those for which `is_new` is true, and unlocks the
  // others. Requires: the new ones are locked, and have no version in the row store.
  void AddBulkRows(CommandId command_id, std::span<const BulkRow> rows,
                   const std::vector<bool>& is_new);
  // Logs the rows that have been added.
  void Seal();
  // Discards the rows of `command_id` and later commands, including those that are stored.
  void RollBackToCommand(CommandId command_id);
  // The oldest record that this queue has logged has taken effect in the row store.
  void HandleRecordStored();
  void ReleaseLocks();

  bool IsEmpty() const { return open_batch_ == nullptr && sealed_batches_.empty(); }
  bool IsFull() const;
  // The bytes of the rows that are not stored yet.
  size_t GetSize() const { return sealed_size_ + rows_.size(); }
  // Whether a request of `command_id` may run before the queue is empty.
  bool AdmitsCommand(CommandId command_id) const { return command_id == command_id_; }
  bool Contains(std::string_view key) const;
  // Returns the RowChange::catalog_index of the published rows that this command has spilled to
  // the storage of `key`, if there are any.
  std::optional<uint32_t> FindCatalogIndex(CommandId command_id, std::string_view key) const;

 private:
  struct SealedBatch {
    std::unique_ptr<LockOwner> owner;
    size_t size = 0;                      // In bytes.
    std::unique_ptr<BulkLock> bulk_lock;  // Null unless it comes from AddBulkRows().
  };

  std::unique_ptr<LockOwner> CreateBatchOwner() const;
  void ReleaseBatch(SealedBatch& batch);

  LockOwner& owner_;
  const HistoryPosition history_position_;
  LockTable& locks_;
  LogWriter& log_writer_;
  const size_t batch_size_;
  std::optional<CommandId> command_id_;  // Nothing after a rollback.
  CommandId last_command_id_ = 0;        // The highest that has spilled.
  std::string rows_;                     // Of the open batch.
  std::unique_ptr<LockOwner> open_batch_;
  SealedBatch bulk_batch_;  // Between LockBulkRows() and AddBulkRows().
  std::deque<SealedBatch> sealed_batches_;
  size_t sealed_size_ = 0;
  HashMap<std::pair<CommandId, std::string>, uint32_t> catalog_indexes_;  // With a key prefix.
};

}  // namespace snapshard::datanode
