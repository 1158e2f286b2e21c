// The member of RequestAccess that inserts many index entries at once.

#include "common/metrics.h"
#include "datanode/request_access.h"

namespace snapshard::datanode {
namespace {

constexpr size_t kBulkRowCost = 64;  // For AddWork().

Counter bulk_entry_counter("data_bulk_index_entries_total",
                           "Entries that index builds have inserted in sorted batches.");

KeyRange GetKeyRange(std::span<const BulkRow> rows) {
  return {std::string(rows.front().key), std::string(rows.back().key) + '\0'};
}

// Sets `is_free` to false for those of the rows in [begin, end) that have a version in `overlay`.
void ExcludeRecentKeys(const VersionOverlay& overlay, std::span<const BulkRow> rows, size_t begin,
                       size_t end, std::vector<bool>& is_free) {
  if (!overlay.HasVersionIn(GetKeyRange(rows.subspan(begin, end - begin)))) return;
  if (end - begin == 1) {
    is_free[begin] = false;
    return;
  }
  const size_t middle = (begin + end) / 2;
  ExcludeRecentKeys(overlay, rows, begin, middle, is_free);
  ExcludeRecentKeys(overlay, rows, middle, end, is_free);
}

}  // namespace

// The steps are those of InsertRow() for a spilled row: lock, look in the overlay, then in the
// store. Only a key without any trace takes this path.
Task<Result<std::vector<bool>>> RequestAccess::InsertUnusedKeys(std::span<const BulkRow> rows) {
  co_await request_.ResumeOnLoop();
  std::vector<bool> is_done(rows.size());
  LocalTransaction& transaction = *request_.GetTransaction();
  TransactionTable& transactions = context_.transactions;
  const bool spills_rows =
      transaction.spills != nullptr || 8 * rows.size() >= transactions.GetOptions().spill_threshold;
  // A transaction that locks first can be in a trial or a chain.
  if (rows.empty() || !spills_rows || request_.GetMessage().locks_first) co_return is_done;
  AddWork(rows.size() * kBulkRowCost);
  if (transactions.GetInheritedSpills().HasKeyIn(GetKeyRange(rows)))
    co_await transactions.GetInheritedSpills().WaitUntilStored();
  SpillQueue& spills = transactions.GetSpillQueue(transaction);
  while (spills.IsFull()) co_await transaction.changed.Wait();
  CO_RETURN_IF_ERROR(ReserveCapacity(0));

  // Nothing may preempt the request from here until it has the locks.
  std::vector<bool> is_new(rows.size());
  for (size_t index = 0; index < rows.size(); ++index) {
    const BulkRow& row = rows[index];
    is_new[index] = request_.GetBuckets()[row.bucket] &&
                    row.key.size() + row.value.size() <= max_row_size_ &&
                    transactions.GetLocks().FindFirstOwner(row.key) == nullptr &&
                    !transactions.GetUnrestoredLocks().HasKey(row.key);
  }
  for (const BulkLock& lock : transactions.GetBulkLocks()) lock.ExcludeKeys(rows, is_new);
  ExcludeRecentKeys(transactions.GetOverlay(), rows, 0, rows.size(), is_new);
  spills.LockBulkRows(rows, is_new, transactions.GetBulkLocks());

  const RowStore& store = context_.state.GetRowStore();
  co_await request_.ResumeOnWorker(context_.scan_worker);
  const Status status = store.VisitStoredKeys(rows, [&](size_t index, const RowVersion& version) {
    is_new[index] = false;
    // Writers maintain such an entry, whatever they have done since.
    if (version.value == rows[index].value && !version.undecided_command_id &&
        request_.GetBuckets()[version.bucket])
      is_done[index] = true;
  });
  co_await request_.ResumeOnLoop();
  CO_RETURN_IF_ERROR(CheckStoreStatus(status));
  spills.AddBulkRows(request_.GetMessage().command_id, rows, is_new);
  for (size_t index = 0; index < rows.size(); ++index) {
    if (is_new[index]) is_done[index] = true;
  }
  bulk_entry_counter.Increment(std::ranges::count(is_new, true));
  co_return is_done;
}

}  // namespace snapshard::datanode
