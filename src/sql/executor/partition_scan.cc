#include "sql/executor/partition_scan.h"

#include "sql/catalog/partitions.h"
#include "sql/executor/stored_table.h"
#include "sql/expression/evaluator.h"

namespace snapshard::sql {
namespace {

std::unique_ptr<RowCursor> OpenCursor(ShardAccess& shard, KeyRange range, StorageId storage_id) {
  ReplaceStorageId(storage_id, range.begin);
  ReplaceStorageId(storage_id, range.end);
  return shard.OpenCursor(std::move(range));
}

class ConcatenatingCursor final : public RowCursor {
 public:
  ConcatenatingCursor(ShardAccess& shard, KeyRange range, std::vector<StorageId> storage_ids)
      : shard_(shard), range_(std::move(range)), storage_ids_(std::move(storage_ids)) {}

  Task<Result<std::span<const KeyValue>>> ReadRows(size_t max_row_count) override {
    for (; storage_index_ < storage_ids_.size(); ++storage_index_) {
      if (!cursor_) cursor_ = OpenCursor(shard_, range_, storage_ids_[storage_index_]);
      CO_ASSIGN_OR_RETURN(const auto rows, co_await cursor_->ReadRows(max_row_count));
      if (!rows.empty()) co_return rows;
      cursor_.reset();
    }
    co_return std::span<const KeyValue>();
  }

 private:
  ShardAccess& shard_;
  KeyRange range_;
  std::vector<StorageId> storage_ids_;
  size_t storage_index_ = 0;
  std::unique_ptr<RowCursor> cursor_;
};

class MergingCursor final : public RowCursor {
 public:
  MergingCursor(ShardAccess& shard, const KeyRange& range, std::span<const StorageId> storage_ids)
      : is_reverse_(range.is_reverse) {
    for (const StorageId id : storage_ids)
      drained_inputs_.push_back({OpenCursor(shard, range, id)});
  }

  Task<Result<std::span<const KeyValue>>> ReadRows(size_t max_row_count) override {
    const auto is_later = [this](const Input& left, const Input& right) {
      const int order = left.rows[0]
                            .key.substr(sizeof(StorageId))
                            .compare(right.rows[0].key.substr(sizeof(StorageId)));
      // A repeated read must return equal keys of two partitions in the same order.
      if (order == 0) return left.rows[0].key > right.rows[0].key;
      return is_reverse_ ? order < 0 : order > 0;
    };
    const size_t input_count = heap_.size() + drained_inputs_.size();
    for (; !drained_inputs_.empty(); drained_inputs_.pop_back()) {
      Input& input = drained_inputs_.back();
      CO_ASSIGN_OR_RETURN(input.rows,
                          co_await input.cursor->ReadRows(max_row_count / input_count + 1));
      if (input.rows.empty()) continue;
      heap_.push_back(std::move(input));
      std::ranges::push_heap(heap_, is_later);
    }
    // Refilling an input would invalidate the rows that it has contributed.
    for (rows_.clear();
         !heap_.empty() && drained_inputs_.empty() && rows_.size() < max_row_count;) {
      std::ranges::pop_heap(heap_, is_later);
      Input& input = heap_.back();
      rows_.push_back(input.rows[0]);
      input.rows = input.rows.subspan(1);
      if (input.rows.empty()) {
        drained_inputs_.push_back(std::move(input));
        heap_.pop_back();
      } else {
        std::ranges::push_heap(heap_, is_later);
      }
    }
    co_return std::span<const KeyValue>(rows_);
  }

 private:
  struct Input {
    std::unique_ptr<RowCursor> cursor;
    std::span<const KeyValue> rows;
  };

  bool is_reverse_;
  std::vector<Input> heap_;
  std::vector<Input> drained_inputs_;
  std::vector<KeyValue> rows_;
};

// Whether adjacent ranges hold all values from `lower` to `upper`, with which `comparison` holds.
bool AreValuesCovered(std::span<const PartitionStorage> partitions, Value lower,
                      Comparison comparison, const Value& upper) {
  for (const auto& [bound, storage_id] : partitions) {
    if (bound.is_default || !bound.values.empty() || !CanSatisfy(bound, Comparison::kEqual, lower))
      continue;
    lower = bound.upper;
    if (lower.IsNull() || (!upper.IsNull() && !CanSatisfy({.lower = lower}, comparison, upper)))
      return true;
  }
  return false;
}

}  // namespace

std::vector<PartitionStorage> ListPartitionStorage(const TableDefinition& table,
                                                   const IndexDefinition* index) {
  std::vector<PartitionStorage> result;
  result.reserve(table.partitions.size());
  for (const TableDefinition& partition : table.partitions)
    result.push_back({partition.bound, index == nullptr
                                           ? partition.storage_id
                                           : partition.FindIndex(index->id)->storage_id});
  return result;
}

std::vector<StorageId> PartitionScan::SelectStorage(const EvaluationContext& context) const {
  using enum Comparison;
  std::vector<size_t> match_counts(partitions.size());
  size_t condition_count = 0;
  Value lower;
  Value upper;
  Comparison upper_comparison = kLess;
  for (const auto& [comparison, expression, is_array] : conditions) {
    // The scan's filter reports the error if a row reaches the condition.
    const Result<Value> value = Evaluate(*expression, {}, context);
    if (!value.IsOk()) continue;
    if (value->IsNull() || (is_array && value->GetKind() != ValueKind::kArray)) return {};
    const auto add_match = [&](const PartitionStorage* partition) {
      if (partition != nullptr && match_counts[partition - partitions.data()] == condition_count)
        ++match_counts[partition - partitions.data()];
    };
    if (comparison == kEqual && is_array && !partitions.empty() &&
        !partitions[0].bound.values.empty()) {
      // FindPartition() would compare each key with each value of each list.
      const SortedValues keys(value->AsArray().elements);
      size_t listed_key_count = 0;
      for (const PartitionStorage& partition : partitions) {
        const size_t common_count = keys.CountCommonValues(partition.bound.values);
        listed_key_count += common_count;
        // The default partition is last.
        if (partition.bound.is_default ? listed_key_count < keys.GetCount() : common_count > 0)
          add_match(&partition);
      }
    } else if (comparison == kEqual) {
      for (const Value& key : is_array ? RowView(value->AsArray().elements) : RowView(&*value, 1))
        add_match(FindPartition(partitions, key));
    } else {
      for (const PartitionStorage& partition : partitions) {
        if (partition.bound.is_default || CanSatisfy(partition.bound, comparison, *value))
          add_match(&partition);
      }
      if (comparison == kGreater || comparison == kGreaterOrEqual) lower = *value;
      if (comparison == kLess || comparison == kLessOrEqual)
        std::tie(upper, upper_comparison) = std::tie(*value, comparison);
    }
    ++condition_count;
  }
  std::vector<StorageId> storage_ids;
  for (size_t index = 0; index < partitions.size(); ++index) {
    if (match_counts[index] == condition_count &&
        !(partitions[index].bound.is_default &&
          AreValuesCovered(partitions, lower, upper_comparison, upper)))
      storage_ids.push_back(partitions[index].storage_id);
  }
  return storage_ids;
}

std::unique_ptr<RowCursor> OpenPartitionCursor(ShardAccess& shard, KeyRange range,
                                               std::vector<StorageId> storage_ids,
                                               bool is_ordered) {
  if (is_ordered) return std::make_unique<MergingCursor>(shard, range, storage_ids);
  return std::make_unique<ConcatenatingCursor>(shard, std::move(range), std::move(storage_ids));
}

}  // namespace snapshard::sql
