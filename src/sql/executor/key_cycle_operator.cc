// The operator that refuses an update whose rows exchange their unique keys.

#include "common/hash_map.h"
#include "sql/executor/operator_factories.h"

namespace snapshard::sql {
namespace {

class KeyCycleOperator final : public NodeOperator<physical::CheckKeyCycles> {
 public:
  KeyCycleOperator(const physical::CheckKeyCycles& operation, OperatorSetup& setup)
      : NodeOperator(operation, setup),
        input_(setup.TakeInput()),
        old_row_(operation.table.GetDefinition().columns.size()),
        new_row_(old_row_.size()) {
    new_values_.Reset(operation.new_values.size());
  }

  Task<Status> Produce(RowBatch& batch, size_t row_count_hint) override {
    CO_RETURN_IF_ERROR(co_await input_->Produce(batch, row_count_hint));
    // An undetected cycle leaves valid rows, so the rows beyond the memory budget are ignored.
    for (size_t index = 0; index < batch.GetRowCount() && size_bytes_ < state_.memory_budget_bytes;
         ++index)
      CO_RETURN_IF_ERROR(AddRow(batch.GetRow(index)));
    memory_charge_.SetSize(static_cast<int64_t>(size_bytes_));
    is_finished_ = input_->IsFinished();
    co_return is_finished_&& new_values_.GetRowCount() > 1 ? CheckRows() : Status();
  }

 private:
  struct TakenKey {
    std::string key;
    const IndexDefinition* index = nullptr;
  };

  Status AddRow(RowView row) {
    if (row[operation_.old_key].IsNull()) return {};
    for (const ColumnSource& value : operation_.old_values)
      old_row_[value.table_column] = row[value.source];
    const size_t row_index = taken_keys_.size();
    std::vector<TakenKey> taken_keys;
    for (const ColumnSource& value : operation_.new_values)
      new_row_[value.table_column] = row[value.source];
    const StoredTable& table = operation_.table;
    const size_t old_size_bytes = size_bytes_;
    for (const ObjectId id : operation_.index_ids) {
      state_.AddWork(kWorkPerKey);
      const IndexDefinition& index = *table.GetDefinition().FindIndex(id);
      ASSIGN_OR_RETURN(auto old_entry, table.ComputeEntry(index, old_row_, "", state_.context));
      ASSIGN_OR_RETURN(auto new_entry, table.ComputeEntry(index, new_row_, "", state_.context));
      if (old_entry && new_entry && old_entry->key == new_entry->key) continue;
      if (old_entry && old_entry->is_unique) {
        size_bytes_ += kKeyOverheadBytes + old_entry->key.size();
        releasing_rows_.emplace(std::move(old_entry->key), row_index);
      }
      if (new_entry && new_entry->is_unique) {
        size_bytes_ += kKeyOverheadBytes + new_entry->key.size();
        taken_keys.push_back({std::move(new_entry->key), &index});
      }
    }
    if (size_bytes_ == old_size_bytes) return {};
    taken_keys_.push_back(std::move(taken_keys));
    const std::span<Value> values = new_values_.AddRow();
    std::ranges::transform(operation_.new_values, values.begin(),
                           [&](const ColumnSource& value) { return row[value.source]; });
    size_bytes_ += GetMemorySize(values);
    return {};
  }

  // A depth-first search, from each row to the rows that release its new keys.
  Status CheckRows() {
    std::vector<bool> is_on_path(taken_keys_.size());
    std::vector<size_t> path;
    for (size_t first_row = 0; first_row < taken_keys_.size(); ++first_row) {
      for (path = {first_row}; !path.empty();) {
        state_.AddWork(kWorkPerKey);
        std::vector<TakenKey>& keys = taken_keys_[path.back()];
        is_on_path[path.back()] = !keys.empty();
        if (keys.empty()) {
          path.pop_back();
          continue;
        }
        const TakenKey taken = std::move(keys.back());
        keys.pop_back();
        const auto releaser = releasing_rows_.find(taken.key);
        if (releaser == releasing_rows_.end()) continue;
        if (is_on_path[releaser->second] ||
            (operation_.is_ordered && releaser->second > path.back()))
          return MakeDuplicateError(path.back(), *taken.index);
        path.push_back(releaser->second);
      }
    }
    return {};
  }

  Error MakeDuplicateError(size_t row_index, const IndexDefinition& index) {
    const RowView values = new_values_.GetRow(row_index);
    for (size_t position = 0; position < values.size(); ++position)
      new_row_[operation_.new_values[position].table_column] = values[position];
    return operation_.table.MakeDuplicateError(index, new_row_, /*is_backfill=*/false,
                                               state_.context);
  }

  static constexpr size_t kWorkPerKey = 4;
  static constexpr size_t kKeyOverheadBytes = 80;

  OperatorPtr input_;
  Row old_row_;
  Row new_row_;
  // These two have one element for each row that changes a key.
  std::vector<std::vector<TakenKey>> taken_keys_;
  RowBatch new_values_;
  HashMap<std::string, size_t> releasing_rows_;  // By encoded key.
  size_t size_bytes_ = 0;
  MemoryCharge memory_charge_;
};

}  // namespace

OperatorPtr MakeOperator(const physical::CheckKeyCycles& operation, OperatorSetup& setup) {
  return std::make_unique<KeyCycleOperator>(operation, setup);
}

}  // namespace snapshard::sql
