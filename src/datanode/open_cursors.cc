#include "datanode/open_cursors.h"

#include "common/query_memory.h"

namespace snapshard::datanode {

OpenCursors::Entry::Entry(OpenCursors& cursors, TransactionId transaction_id, int64_t memory_size,
                          Condition& eviction)
    : cursors_(cursors),
      transaction_id_(transaction_id),
      memory_size_(memory_size),
      eviction_(eviction),
      queue_position_(cursors.eviction_queue_.end()) {
  Usage& usage = cursors_.usages_[transaction_id_];
  ++usage.count;
  usage.memory_size += memory_size_;
  // A request that fails CheckLimits() frees its own memory.
  if (usage.memory_size <= kExemptQueryMemorySize || !CheckLimits().IsOk()) return;
  std::list<Entry*>& queue = cursors_.eviction_queue_;
  int64_t evicted_size = 0;
  while (!queue.empty() && evicted_size < memory_size_ &&
         ExceedsQueryMemoryShare((cursors_.evictable_size_ + memory_size_) / 3)) {
    Entry& oldest = *queue.front();
    oldest.LeaveEvictionQueue();
    oldest.is_evicted_ = true;
    oldest.eviction_.NotifyAll();
    evicted_size += oldest.memory_size_;
  }
  queue_position_ = queue.insert(queue.end(), this);
  cursors_.evictable_size_ += memory_size_;
}

void OpenCursors::Entry::LeaveEvictionQueue() {
  std::list<Entry*>& queue = cursors_.eviction_queue_;
  if (queue_position_ == queue.end()) return;
  queue.erase(std::exchange(queue_position_, queue.end()));
  cursors_.evictable_size_ -= memory_size_;
}

OpenCursors::Entry::~Entry() {
  LeaveEvictionQueue();
  const auto usage = cursors_.usages_.find(transaction_id_);
  usage->second.memory_size -= memory_size_;
  if (--usage->second.count == 0) cursors_.usages_.erase(usage);
}

Status OpenCursors::Entry::CheckLimits() const {
  const Usage& usage = cursors_.usages_.at(transaction_id_);
  if (usage.count > kMaxCountPerTransaction) {
    return MakeError(sql_state::kProgramLimitExceeded,
                     "transaction has more than {} partly read cursors on one group",
                     kMaxCountPerTransaction);
  }
  if (ExceedsQueryMemoryShare(usage.memory_size)) return MakeQueryMemoryError();
  return {};
}

}  // namespace snapshard::datanode
