#include "sql/executor/backfill_operator.h"

#include <algorithm>

#include "sql/executor/entry_writer.h"
#include "sql/executor/row_limits.h"

namespace snapshard::sql {
namespace {

bool ScansRows(const PhysicalNode& node) {
  return node.children.empty() ? std::holds_alternative<physical::Scan>(node.operation)
                               : ScansRows(node.children[0]);
}

// The rows of a global index come from the coordinator, one in each run of a batched fragment.
class BackfillOperator final : public NodeOperator<physical::WriteEntry> {
 public:
  BackfillOperator(const physical::WriteEntry& operation, OperatorSetup& setup)
      : NodeOperator(operation, setup), input_(setup.TakeInput()) {
    rows_.Reset(GetColumnCount());
  }

  Task<Status> Produce(RowBatch& batch, size_t /*row_count_hint*/) override {
    ShardAccess& shard = *state_.shard;
    // A small build does not wait for a scan thread, whose priority is low.
    if (scans_rows_ && std::exchange(is_started_, true)) co_await shard.AcquireScanThread();
    CO_RETURN_IF_ERROR(co_await input_->Produce(batch, kMaxEntryCount));
    for (size_t index = 0; index < batch.GetRowCount(); ++index) rows_.MoveRow(batch.GetRow(index));
    batch.Reset(GetColumnCount());
    is_finished_ = input_->IsFinished();
    if (!scans_rows_ && state_.repeated_root == &node_ && !rows_.IsFull(kMaxEntryCount))
      co_return {};
    if (!scans_rows_ && rows_.GetRowCount() >= kMinWorkerRowCount)
      co_await shard.AcquireScanThread();
    for (size_t row_index = 0; row_index < rows_.GetRowCount();) {
      CO_RETURN_IF_ERROR(ComputeEntries(row_index));
      CO_RETURN_IF_ERROR(co_await WriteEntries());
    }
    rows_.Reset(GetColumnCount());
    co_await shard.ReleaseScanThread();
    co_return {};
  }

  bool Restart() override {
    is_finished_ = false;
    if (!input_->Restart()) input_ = CreateOperator(node_.children[0], state_);
    return true;
  }

 private:
  // A batch is one record of the log, and occupies the loop for about 1 ms.
  static constexpr size_t kMaxEntryCount = 4096;
  static constexpr size_t kMinWorkerRowCount = 512;
  static constexpr size_t kMaxBatchSizeBytes = 256 << 10;

  struct PendingEntry {
    IndexEntry entry;
    const StoredTable* table = nullptr;
    RowView input;  // In `rows_`.
    std::optional<size_t> bulk_index;
  };

  // It may start on a worker, and ends on the loop.
  Task<Status> WriteEntries() {
    CO_ASSIGN_OR_RETURN(const std::vector<bool> is_done,
                        co_await state_.shard->InsertUnusedKeys(bulk_rows_));
    for (const PendingEntry& pending : entries_) {
      const bool has_entry = pending.bulk_index && is_done[*pending.bulk_index];
      const IndexDefinition& index = GetIndex(*pending.table);
      if (has_entry && index.peer_storage_ids.empty()) continue;
      AssignColumns(pending.input);
      const EntryWriter writer(*pending.table, index, state_);
      Task<Status> task = has_entry
                              ? writer.CheckBackfilledPeers(pending.entry, row_, /*is_online=*/true)
                              : writer.Backfill(pending.entry, row_, /*is_online=*/true,
                                                operation_.waits_for_writers);
      CO_RETURN_IF_ERROR(co_await task);
    }
    co_return {};
  }

  const IndexDefinition& GetIndex(const StoredTable& table) const {
    return *table.GetDefinition().FindIndex(operation_.index_id);
  }

  void AssignColumns(RowView input) {
    row_.resize(operation_.table.GetDefinition().columns.size());
    for (const ColumnSource& value : operation_.values)
      row_[value.table_column] = input[value.source];
  }

  // Replaces `entries_` and `bulk_rows_` by those of `rows_` from `row_index` on, and advances
  // that.
  Status ComputeEntries(size_t& row_index) {
    entries_.clear();
    for (size_t size = 0; row_index < rows_.GetRowCount() && size < kMaxBatchSizeBytes;) {
      const RowView input = rows_.GetRow(row_index++);
      state_.AddWork(1);
      RETURN_IF_ERROR(AdmitRowEncoding(input));
      AssignColumns(input);
      ASSIGN_OR_RETURN(const StoredTable* table,
                       operation_.table.GetPartitionOfRow(row_, state_.context));
      ASSIGN_OR_RETURN(IndexEntries entries,
                       table->ComputeEntries(GetIndex(*table), row_,
                                             input[operation_.key].AsString(), state_.context));
      for (IndexEntry& entry : entries) {
        size += entry.key.size() + entry.value.size();
        entries_.push_back({std::move(entry), table, input});
      }
    }
    // The input is ordered only by the index's own keys, without the partition and the row key.
    const auto get_key = [](const PendingEntry& pending) -> auto& { return pending.entry.key; };
    if (!std::ranges::is_sorted(entries_, {}, get_key)) std::ranges::sort(entries_, {}, get_key);
    bulk_rows_.clear();
    for (PendingEntry& pending : entries_) {
      const IndexEntry& entry = pending.entry;
      // The writers of a partition's adopted index, which is valid, do not lock its entries.
      if ((!bulk_rows_.empty() && bulk_rows_.back().key == entry.key) ||
          GetIndex(*pending.table).state == BuildState::kValid)
        continue;
      pending.bulk_index = bulk_rows_.size();
      bulk_rows_.push_back({entry.key, entry.value, entry.bucket});
    }
    return {};
  }

  const bool scans_rows_ = ScansRows(node_);
  bool is_started_ = false;
  OperatorPtr input_;
  RowBatch rows_;
  Row row_;
  std::vector<PendingEntry> entries_;  // In order of key.
  std::vector<BulkRow> bulk_rows_;     // They point into `entries_`.
};

}  // namespace

OperatorPtr TryCreateBackfillOperator(const physical::WriteEntry& operation, OperatorSetup& setup) {
  if (operation.action != EntryAction::kBackfill ||
      operation.table.GetDefinition().FindIndex(operation.index_id)->state == BuildState::kValid)
    return nullptr;
  return std::make_unique<BackfillOperator>(operation, setup);
}

}  // namespace snapshard::sql
