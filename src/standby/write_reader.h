#pragma once

#include <deque>
#include <optional>

#include "archive/log_reader.h"
#include "archive/open_writes.h"
#include "archive/registration_index.h"
#include "common/hash_map.h"
#include "manager/manager_state.h"

namespace snapshard::standby {

// Finds the rows of committed transactions in one group's archived log. Calls that return a Status
// or a Result block.
class WriteReader {
 public:
  WriteReader(const archive::GroupArchive& archive, LogIndex restart_index, size_t batch_size)
      : archive_(archive), log_(archive, restart_index), batch_size_(batch_size) {}

  Status FindNewObjects() { return log_.FindNewObjects(); }
  Status FindNewObjectsAndGap() { return log_.FindNewObjectsAndGap(); }
  const archive::GroupArchive& GetArchive() const { return archive_; }
  // Reads about `batch_size` bytes of the entries that `state` needs.
  Status ReadEntries(const manager::ManagerState& state,
                     const archive::RegistrationIndex& registrations);
  // Of the last entry that was read.
  LogIndex GetIndex() const { return log_.GetIndex(); }
  bool HasUnreadEntries() const { return log_.GetIndex() < confirmed_index_; }
  const Status& GetGap() const { return log_.GetGap(); }
  bool MayHaveGap() const { return log_.MayHaveGap(); }
  // Forgets the transactions that have finished in `snapshot`, and ignores their later records.
  void DiscardFinished(const Snapshot& snapshot);
  // It precedes each record that has been neither queued nor discarded.
  LogIndex ComputeRestartIndex() const;

  // Reads the records of one transaction in `range`, which may precede the restart index.
  Status ReadTransactionAgain(TransactionId transaction_id, archive::IndexRange range);
  // Completes the records of one transaction with the rows that the standby's restore has stored.
  // Requires: the transaction is not among `writes.prepared_ids`.
  void AddOpenWrites(TransactionId transaction_id, const archive::OpenWrites& writes);
  // Queues the rows of a commit. Requires: `write_index` <= GetIndex().
  Status QueueCommit(TransactionId transaction_id, LogIndex write_index);
  size_t GetQueuedSize() const { return queued_size_; }
  // Removes and returns the next queued RowWrites, in the order of the log.
  Result<std::string> TakeWrites();

 private:
  struct Record {
    enum class Kind : uint8_t { kPrepare, kSpill, kSpillRollback, kAbort };

    Kind kind = Kind::kPrepare;
    CommandId first_command_id = 0;
    CommandId last_command_id = 0;
    LogIndex index = 0;
    // Of its RowWrites in the entry.
    size_t offset = 0;
    size_t size = 0;
    std::string writes;     // Empty if they must be read again.
    std::string chunk_key;  // Of the object with its RowWrites, unless they are in the log.
  };

  struct LoggedTransaction {
    std::vector<Record> records;
    size_t buffered_size = 0;
  };

  // Advances `confirmed_index_` over the archived entries that `state` needs, term by term.
  Status ConfirmHistory(const manager::ManagerState& state,
                        const archive::RegistrationIndex& registrations);
  void AddEntry(std::string_view payload);
  Result<std::string_view> ReadWritesAgain(const Record& record);

  archive::GroupArchive archive_;
  archive::LogReader log_;
  size_t batch_size_;
  LogIndex confirmed_index_ = 0;
  Snapshot finished_;
  std::optional<TransactionId> selected_id_;  // The records of all others are ignored.
  HashMap<TransactionId, LoggedTransaction> transactions_;
  size_t buffered_size_ = 0;  // Of `transactions_`.
  std::deque<Record> queue_;
  bool is_queue_sorted_ = true;
  size_t queued_size_ = 0;
  std::optional<archive::LogReader> second_log_;
  std::string chunk_;                // The last one of the OpenWrites that was read.
  std::string_view second_payload_;  // The last entry of `second_log_`.
};

}  // namespace snapshard::standby
