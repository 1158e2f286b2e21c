#include "datanode/spill_queue.h"

#include <algorithm>

#include "storage/write_set.h"

namespace snapshard::datanode {
namespace {

constexpr size_t kMaxSealedBatchCount = 16;
constexpr size_t kMaxSealedSize = size_t{2} << 20;  // A batch can be one wide row.

}  // namespace

std::unique_ptr<LockOwner> SpillQueue::CreateBatchOwner() const {
  return std::make_unique<LockOwner>(LockOwner{
      .transaction_id = owner_.transaction_id, .age = owner_.age, .link_id = owner_.link_id});
}

void SpillQueue::ReleaseBatch(SealedBatch& batch) {
  batch.bulk_lock.reset();
  if (batch.owner != nullptr) locks_.ReleaseAfter(*batch.owner, 0);
}

void SpillQueue::LockBulkRows(std::span<const BulkRow> rows, const std::vector<bool>& is_free,
                              BulkLock::List& bulk_locks) {
  ReleaseBatch(bulk_batch_);  // Its request has failed.
  bulk_batch_.owner = CreateBatchOwner();
  bulk_batch_.bulk_lock = std::make_unique<BulkLock>(*bulk_batch_.owner, rows, is_free);
  bulk_locks.push_back(*bulk_batch_.bulk_lock);
}

void SpillQueue::AddBulkRows(CommandId command_id, std::span<const BulkRow> rows,
                             const std::vector<bool>& is_new) {
  Seal();
  SealedBatch batch = std::exchange(bulk_batch_, {});
  batch.bulk_lock->RetainKeys(is_new, locks_);
  Encoder encoder(rows_);
  for (size_t index = 0; index < rows.size(); ++index) {
    const BulkRow& row = rows[index];
    if (is_new[index])
      encoder.Write(RowWrite{.key = row.key, .value = row.value, .bucket = row.bucket});
  }
  if (rows_.empty()) return;
  command_id_ = command_id;
  last_command_id_ = std::max(last_command_id_, command_id);
  open_batch_ = std::move(batch.owner);
  Seal();
  sealed_batches_.back().bulk_lock = std::move(batch.bulk_lock);
}

void SpillQueue::Add(CommandId command_id, const RowWrite& row) {
  if (open_batch_ == nullptr) open_batch_ = CreateBatchOwner();
  command_id_ = command_id;
  last_command_id_ = std::max(last_command_id_, command_id);
  LockTable::TransferLastLock(owner_, *open_batch_);
  Encoder(rows_).Write(row);
  if (row.change.IsPublished()) {
    catalog_indexes_[{command_id, std::string(row.key.substr(0, sizeof(StorageId)))}] =
        row.change.catalog_index;
  }
  if (rows_.size() >= batch_size_) Seal();
}

void SpillQueue::Seal() {
  if (open_batch_ == nullptr) return;
  log_writer_.Append(SpillRecord{.transaction_id = owner_.transaction_id,
                                 .age_offset = owner_.transaction_id - owner_.age,
                                 .command_id = *command_id_,
                                 .rows = rows_,
                                 .history_position = history_position_});
  sealed_batches_.push_back({std::move(open_batch_), rows_.size()});
  sealed_size_ += rows_.size();
  rows_.clear();
  if (rows_.capacity() > kMaxSealedSize) rows_.shrink_to_fit();
}

void SpillQueue::RollBackToCommand(CommandId command_id) {
  if (command_id > last_command_id_) return;
  Seal();
  log_writer_.Append(SpillRollbackRecord{owner_.transaction_id, command_id, last_command_id_});
  sealed_batches_.push_back({std::make_unique<LockOwner>()});
  command_id_.reset();
}

void SpillQueue::HandleRecordStored() {
  ReleaseBatch(sealed_batches_.front());
  sealed_size_ -= sealed_batches_.front().size;
  sealed_batches_.pop_front();
}

void SpillQueue::ReleaseLocks() {
  ReleaseBatch(bulk_batch_);
  if (open_batch_ != nullptr) sealed_batches_.push_back({std::move(open_batch_)});
  while (!sealed_batches_.empty()) HandleRecordStored();
}

bool SpillQueue::IsFull() const {
  return sealed_batches_.size() >= kMaxSealedBatchCount || sealed_size_ >= kMaxSealedSize;
}

bool SpillQueue::Contains(std::string_view key) const {
  const LockOwner* holder = locks_.FindFirstOwner(key);
  if (holder != nullptr)
    return holder != &owner_ && holder->transaction_id == owner_.transaction_id;
  return std::ranges::any_of(sealed_batches_, [&](const SealedBatch& batch) {
    return batch.bulk_lock != nullptr && batch.bulk_lock->HasKey(key);
  });
}

std::optional<uint32_t> SpillQueue::FindCatalogIndex(CommandId command_id,
                                                     std::string_view key) const {
  const auto entry =
      catalog_indexes_.find(std::pair(command_id, std::string(key.substr(0, sizeof(StorageId)))));
  return entry == catalog_indexes_.end() ? std::nullopt : std::optional(entry->second);
}

}  // namespace snapshard::datanode
