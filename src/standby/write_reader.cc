#include "standby/write_reader.h"

#include <algorithm>

#include "datanode/log_record.h"
#include "storage/write_set.h"
#include "txn/temporary_ids.h"

namespace snapshard::standby {
namespace {

constexpr size_t kMaxBufferedBatchCount = 16;
constexpr size_t kRequestCountPerBatch = 4;

}  // namespace

Status WriteReader::ReadEntries(const manager::ManagerState& state,
                                const archive::RegistrationIndex& registrations) {
  RETURN_IF_ERROR(ConfirmHistory(state, registrations));
  for (size_t size = 0; size < batch_size_ && HasUnreadEntries();) {
    ASSIGN_OR_RETURN(const std::string_view payload, log_.ReadEntry());
    AddEntry(payload);
    size += payload.size();
  }
  return {};
}

Status WriteReader::ConfirmHistory(const manager::ManagerState& state,
                                   const archive::RegistrationIndex& registrations) {
  const GroupId group = archive_.GetGroup();
  const LogIndex last_index = std::min(log_.GetEndIndex(), state.GetRestoreIndex(group));
  confirmed_index_ = std::max(confirmed_index_, log_.GetIndex());
  while (confirmed_index_ < last_index) {
    const LogIndex index = confirmed_index_ + 1;
    const auto registration = registrations.FindRegistration(group, index, state);
    ASSIGN_OR_RETURN(const bool is_confirmed,
                     log_.ConfirmHistoryFrom(index, registration.version, state));
    if (!is_confirmed) break;
    confirmed_index_ = std::min(last_index, registration.last_index);
  }
  return {};
}

void WriteReader::AddEntry(std::string_view payload) {
  const auto add_record = [&](TransactionId id, Record record, std::string_view writes = {}) {
    if (finished_.IsVisible(id) || selected_id_.value_or(id) != id) return;
    LoggedTransaction& transaction = transactions_[id];
    record.index = log_.GetIndex();
    record.offset = writes.empty() ? 0 : writes.data() - payload.data();
    record.size = writes.size();
    if (transaction.buffered_size < batch_size_ &&
        buffered_size_ < kMaxBufferedBatchCount * batch_size_) {
      record.writes = writes;
      transaction.buffered_size += writes.size();
      buffered_size_ += writes.size();
    }
    transaction.records.push_back(std::move(record));
  };
  using enum Record::Kind;
  const Overloaded visit_record{
      [&](const datanode::PrepareRecord& record) {
        add_record(record.transaction_id, {kPrepare}, record.writes);
      },
      [&](const datanode::SpillRecord& record) {
        add_record(record.transaction_id, {kSpill, record.command_id}, record.rows);
      },
      [&](const datanode::SpillRollbackRecord& record) {
        add_record(record.transaction_id,
                   {kSpillRollback, record.first_command_id, record.last_command_id});
      },
      [&](const datanode::DecisionRecord& record) {
        if (!record.is_committed) add_record(record.transaction_id, {kAbort});
      },
      [](const auto& /*record*/) {}};
  VisitRecords<datanode::LogRecord>(
      payload, [&](const datanode::LogRecord& record) { std::visit(visit_record, record); });
}

void WriteReader::DiscardFinished(const Snapshot& snapshot) {
  finished_ = snapshot;
  erase_if(transactions_, [&](const auto& entry) {
    if (!snapshot.IsVisible(entry.first)) return false;
    buffered_size_ -= entry.second.buffered_size;
    return true;
  });
}

LogIndex WriteReader::ComputeRestartIndex() const {
  LogIndex index = log_.GetIndex();
  for (const auto& [id, transaction] : transactions_) {
    if (!transaction.records.empty())
      index = std::min(index, transaction.records.front().index - 1);
  }
  return index;
}

Status WriteReader::ReadTransactionAgain(TransactionId transaction_id, archive::IndexRange range) {
  WriteReader reader(archive_, range.first_index - 1, /*batch_size=*/0);
  reader.selected_id_ = transaction_id;
  RETURN_IF_ERROR(reader.FindNewObjects());
  while (reader.GetIndex() < range.last_index) {
    ASSIGN_OR_RETURN(const std::string_view payload, reader.log_.ReadEntry());
    reader.AddEntry(payload);
  }
  for (auto& [id, transaction] : reader.transactions_)
    transactions_[id].records = std::move(transaction.records);
  return {};
}

void WriteReader::AddOpenWrites(TransactionId transaction_id, const archive::OpenWrites& writes) {
  const auto chunks = writes.spills.find(transaction_id);
  if (chunks == writes.spills.end()) return;
  // The chunks replace the spills up to the cut, and follow each abort and rollback until then.
  std::vector<Record>& records = transactions_[transaction_id].records;
  std::vector<Record> kept_records;
  for (Record& record : records) {
    if (!record.chunk_key.empty()) continue;
    if (record.index > writes.cut_index || record.kind == Record::Kind::kPrepare) {
      kept_records.push_back(std::move(record));
    } else if (record.kind == Record::Kind::kAbort) {
      kept_records.clear();
    }
  }
  records.clear();
  // With offset 0, they precede each record of the log after the checkpoint.
  const LogIndex index = writes.checkpoint_index + 1;
  for (const auto& [key, command_id, size] : chunks->second)
    records.push_back({.kind = Record::Kind::kSpill,
                       .first_command_id = command_id,
                       .index = index,
                       .size = size,
                       .chunk_key = key});
  std::ranges::move(kept_records, std::back_inserter(records));
}

Status WriteReader::QueueCommit(TransactionId transaction_id, LogIndex write_index) {
  const auto entry = transactions_.find(transaction_id);
  if (entry == transactions_.end()) {
    return MakeError(sql_state::kDataCorrupted,
                     "the archived log of {} lacks the writes of transaction {} up to index {}",
                     archive_.GetName(), transaction_id, write_index);
  }
  const ptrdiff_t first_position = std::ssize(queue_);
  for (Record& record : entry->second.records) {
    // It stems from a late request.
    if (record.index > write_index && record.chunk_key.empty()) break;
    if (record.kind == Record::Kind::kPrepare || record.kind == Record::Kind::kSpill) {
      if (record.size > 0) queue_.push_back(std::move(record));
      continue;
    }
    const auto is_undone = [&](const Record& earlier) {
      return record.kind == Record::Kind::kAbort ||
             (earlier.kind == Record::Kind::kSpill &&
              earlier.first_command_id >= record.first_command_id &&
              earlier.first_command_id <= record.last_command_id);
    };
    queue_.erase(std::remove_if(queue_.begin() + first_position, queue_.end(), is_undone),
                 queue_.end());
  }
  for (auto record = queue_.begin() + first_position; record != queue_.end(); ++record)
    queued_size_ += record->size;
  is_queue_sorted_ = false;
  buffered_size_ -= entry->second.buffered_size;
  transactions_.erase(entry);
  return {};
}

Result<std::string> WriteReader::TakeWrites() {
  if (!std::exchange(is_queue_sorted_, true)) {
    std::ranges::sort(queue_, {},
                      [](const Record& record) { return std::pair(record.index, record.offset); });
  }
  std::string writes;
  for (; !queue_.empty() && writes.size() <= batch_size_ / kRequestCountPerBatch;
       queue_.pop_front()) {
    std::string_view record_writes = queue_.front().writes;
    if (record_writes.empty()) {
      ASSIGN_OR_RETURN(record_writes, ReadWritesAgain(queue_.front()));
    }
    queued_size_ -= record_writes.size();
    // No catalog change would drop the rows of a temporary table.
    VisitRecords<RowWrite>(record_writes, [&](const RowWrite& write) {
      if (!IsTemporaryKey(write.key)) Encoder(writes).Write(write);
    });
  }
  if (queue_.empty()) second_log_.reset();
  return writes;
}

Result<std::string_view> WriteReader::ReadWritesAgain(const Record& record) {
  if (!record.chunk_key.empty()) {
    ASSIGN_OR_RETURN(chunk_, archive::ReadObjectBody(archive_.GetStore(), record.chunk_key));
    if (chunk_.size() == record.size) return std::string_view(chunk_);
    return MakeError(sql_state::kDataCorrupted, "archive object {} has {} bytes instead of {}",
                     record.chunk_key, chunk_.size(), record.size);
  }
  if (!second_log_)
    RETURN_IF_ERROR(second_log_.emplace(archive_, record.index - 1).FindNewObjects());
  while (second_log_->GetIndex() < record.index) {
    ASSIGN_OR_RETURN(second_payload_, second_log_->ReadEntry());
  }
  return second_payload_.substr(record.offset, record.size);
}

}  // namespace snapshard::standby
