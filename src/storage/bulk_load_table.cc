#include "storage/bulk_load_table.h"

#include <algorithm>
#include <ranges>

#include "common/cluster_version.h"
#include "storage/key_range.h"
#include "storage/spill_key_list.h"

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
  if (!loads_.contains(transaction_id) && GetActiveClusterVersion() >= 6)
    key_list_ranges_[transaction_id] = GetSpillKeyListRange(transaction_id);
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

bool BulkLoadTable::HasKeyLists(TransactionId transaction_id) const {
  const std::lock_guard lock(mutex_);
  return key_list_ranges_.contains(transaction_id);
}

std::optional<SpillSweep> BulkLoadTable::FindSweep() const {
  const std::lock_guard lock(mutex_);
  for (const auto& [transaction_id, range] : key_list_ranges_) {
    const auto entry = loads_.find(transaction_id);
    if (entry == loads_.end() || entry->second.outcome != TransactionOutcome::kInProgress)
      return SpillSweep{transaction_id, /*has_key_lists=*/true, range};
  }
  for (const auto& [transaction_id, load] : loads_) {
    if (load.outcome != TransactionOutcome::kInProgress)
      return SpillSweep{transaction_id, /*has_key_lists=*/false, load.key_range};
  }
  return std::nullopt;
}

void BulkLoadTable::RecordSweep(SpillSweep sweep) {
  const std::lock_guard lock(mutex_);
  const TransactionId id = sweep.transaction_id;
  if (!IsEmpty(sweep.range)) {
    (sweep.has_key_lists ? key_list_ranges_.at(id) : loads_.at(id).key_range) =
        std::move(sweep.range);
    return;
  }
  key_list_ranges_.erase(id);
  if (auto load = loads_.extract(id)) {
    load.mapped().key_range = {};
    swept_loads_.insert(std::move(load));
  }
}

BulkLoads BulkLoadTable::ExportLoads() const {
  const std::lock_guard lock(mutex_);
  return loads_;
}

std::vector<TransactionId> BulkLoadTable::ExportKeyListOwners() const {
  const std::lock_guard lock(mutex_);
  const auto ids = key_list_ranges_ | std::views::keys;
  return {ids.begin(), ids.end()};
}

void BulkLoadTable::ImportLoads(BulkLoads loads,
                                const std::vector<TransactionId>& key_list_owners) {
  const std::lock_guard lock(mutex_);
  loads_ = std::move(loads);
  swept_loads_.clear();
  key_list_ranges_.clear();
  for (const TransactionId id : key_list_owners) key_list_ranges_[id] = GetSpillKeyListRange(id);
}

}  // namespace snapshard
