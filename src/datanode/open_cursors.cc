#include "datanode/open_cursors.h"

#include "common/query_memory.h"

namespace snapshard::datanode {

OpenCursors::Entry::Entry(OpenCursors& cursors, TransactionId transaction_id, int64_t memory_size)
    : cursors_(cursors), transaction_id_(transaction_id), memory_size_(memory_size) {
  Usage& usage = cursors_.usages_[transaction_id_];
  ++usage.count;
  usage.memory_size += memory_size_;
}

OpenCursors::Entry::~Entry() {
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
