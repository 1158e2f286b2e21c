#include "storage/bulk_load_table.h"

#include <algorithm>

#include "storage/key_range.h"

namespace snapshard {

TransactionOutcome BulkLoadTable::GetRowOutcome(TransactionId transaction_id,
                                                CommandId command_id) const {
  const std::lock_guard lock(mutex_);
  for (const BulkLoads* loads : {&loads_, &swept_loads_}) {
    const auto entry = loads->find(transaction_id);
    if (entry == loads->end()) continue;
    const bool is_rolled_back =
        std::ranges::any_of(entry->second.rolled_back_commands, [&](const auto& commands) {
          return commands.first <= command_id && command_id <= commands.second;
        });
    return is_rolled_back ? TransactionOutcome::kAborted : entry->second.outcome;
  }
  return TransactionOutcome::kCommitted;
}

bool BulkLoadTable::IsUndecided(TransactionId transaction_id) const {
  const std::lock_guard lock(mutex_);
  const auto entry = loads_.find(transaction_id);
  return entry != loads_.end() && entry->second.outcome == TransactionOutcome::kInProgress;
}

std::vector<TransactionId> BulkLoadTable::ListUndecidedIds() const {
  const std::lock_guard lock(mutex_);
  std::vector<TransactionId> ids;
  for (const auto& [transaction_id, load] : loads_) {
    if (load.outcome == TransactionOutcome::kInProgress) ids.push_back(transaction_id);
  }
  return ids;
}

BulkLoad* BulkLoadTable::FindUndecided(TransactionId transaction_id) {
  const auto entry = loads_.find(transaction_id);
  if (entry == loads_.end()) return nullptr;
  return entry->second.outcome == TransactionOutcome::kInProgress ? &entry->second : nullptr;
}

void BulkLoadTable::AddRows(TransactionId transaction_id, TransactionId age,
                            std::string_view first_key, std::string_view last_key) {
  const std::lock_guard lock(mutex_);
  BulkLoad& load = loads_[transaction_id];
  load.age = age;
  KeyRange& range = load.key_range;
  if (IsEmpty(range) || first_key < range.begin) range.begin = first_key;
  if (last_key >= range.end) range.end.assign(last_key).push_back('\0');
  // Each write-back copies and stores the range.
  if (std::max(range.begin.size(), range.end.size()) > kMaxShortBoundSize)
    range = ShortenBounds(range);
}

void BulkLoadTable::RollBack(TransactionId transaction_id, CommandId first_command,
                             CommandId last_command) {
  const std::lock_guard lock(mutex_);
  if (BulkLoad* load = FindUndecided(transaction_id)) {
    load->rolled_back_commands.emplace_back(first_command, last_command);
  }
}

void BulkLoadTable::Decide(TransactionId transaction_id, bool is_committed) {
  const std::lock_guard lock(mutex_);
  BulkLoad* load = FindUndecided(transaction_id);
  if (load == nullptr) return;
  load->outcome = is_committed ? TransactionOutcome::kCommitted : TransactionOutcome::kAborted;
  if (is_committed && load->rolled_back_commands.empty()) loads_.erase(transaction_id);
}

std::optional<std::pair<TransactionId, KeyRange>> BulkLoadTable::FindSweep() const {
  const std::lock_guard lock(mutex_);
  for (const auto& [transaction_id, load] : loads_) {
    if (load.outcome != TransactionOutcome::kInProgress) return {{transaction_id, load.key_range}};
  }
  return std::nullopt;
}

void BulkLoadTable::RecordSweep(TransactionId transaction_id, KeyRange remaining_range) {
  const std::lock_guard lock(mutex_);
  const bool is_complete = IsEmpty(remaining_range);
  loads_.at(transaction_id).key_range = std::move(remaining_range);
  if (is_complete) swept_loads_.insert(loads_.extract(transaction_id));
}

BulkLoads BulkLoadTable::ExportLoads() const {
  const std::lock_guard lock(mutex_);
  return loads_;
}

void BulkLoadTable::ImportLoads(BulkLoads loads) {
  const std::lock_guard lock(mutex_);
  loads_ = std::move(loads);
  swept_loads_.clear();
}

}  // namespace snapshard
