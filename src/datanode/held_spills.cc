#include "datanode/held_spills.h"

#include <algorithm>
#include <iterator>

namespace snapshard::datanode {

void HeldSpills::AddSpill(const Spill& spill) {
  const auto load = undecided_loads_.find(spill.transaction_id);
  if (load == undecided_loads_.end()) return;
  if (size_ + spill.rows->size() > kMaxSize) return DropLoad(spill.transaction_id);
  size_ += spill.rows->size();
  load->second.push_back(spill);
}

void HeldSpills::RollBack(TransactionId transaction_id, CommandId first_command_id,
                          CommandId last_command_id) {
  const auto load = undecided_loads_.find(transaction_id);
  if (load == undecided_loads_.end()) return;
  std::erase_if(load->second, [&](const Spill& spill) {
    if (spill.command_id < first_command_id || spill.command_id > last_command_id) return false;
    size_ -= spill.rows->size();
    return true;
  });
}

void HeldSpills::CommitLoad(TransactionId transaction_id, LogIndex decision_index) {
  CommittedLoads& loads = committed_loads_[decision_index];
  if (const auto load = undecided_loads_.extract(transaction_id)) {
    std::ranges::move(load.mapped(), std::back_inserter(loads.spills));
  } else {
    loads.is_complete = false;
  }
}

void HeldSpills::DropLoad(TransactionId transaction_id) {
  if (const auto load = undecided_loads_.extract(transaction_id)) SubtractSize(load.mapped());
}

void HeldSpills::ReleaseThrough(LogIndex decision_index) {
  while (!committed_loads_.empty() && committed_loads_.begin()->first <= decision_index) {
    SubtractSize(committed_loads_.begin()->second.spills);
    committed_loads_.erase(committed_loads_.begin());
  }
}

const std::vector<Spill>* HeldSpills::FindCommittedSpills(LogIndex decision_index) const {
  const auto entry = committed_loads_.find(decision_index);
  return entry != committed_loads_.end() && entry->second.is_complete ? &entry->second.spills
                                                                      : nullptr;
}

void HeldSpills::SubtractSize(const std::vector<Spill>& spills) {
  for (const Spill& spill : spills) size_ -= spill.rows->size();
}

}  // namespace snapshard::datanode
