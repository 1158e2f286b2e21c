#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "sql/executor/key_alternatives.h"
#include "sql/executor/operator_factories.h"
#include "sql/executor/term_cursor.h"
#include "sql/expression/evaluator.h"
#include "sql/types/key_encoding.h"

namespace snapshard::sql {
namespace {

// Keys of values other than NULL start with a byte in [kFirstValueByte, kNullLastByte).
constexpr char kFirstValueByte = '\x01';
constexpr char kNullLastByte = '\xfe';

constexpr size_t kMinPrefetchedRowCount = 32;

class ScanOperator final : public NodeOperator<physical::Scan> {
 public:
  using NodeOperator::NodeOperator;

  Task<Status> Produce(RowBatch& batch, size_t row_count_hint) override {
    batch.Reset(GetColumnCount());
    // A caller that returns for more has dropped rows, so its hint is too small.
    const size_t max_row_count =
        std::min(kBatchRowCount, std::max(row_count_hint, 2 * previous_max_row_count_));
    if (std::exchange(previous_max_row_count_, max_row_count) == 0) {
      CO_RETURN_IF_ERROR(EvaluateKeys());
      CountAccess(StorageAccessCounts::kTableScans, StorageAccessCounts::kIndexScans, 1);
    }
    for (size_t step = 0; step < kBatchRowCount && next_prefix_ < prefix_count_; ++step) {
      if (operation_.is_point) {
        std::string& key = MakePrefix(next_prefix_++);
        if (std::ranges::binary_search(state_.incremented_keys, key)) continue;
        CO_ASSIGN_OR_RETURN(auto value, co_await state_.shard->Read(key));
        for (size_t index = 1; !value && index < storage_ids_.size(); ++index) {
          ReplaceStorageId(storage_ids_[index], key);
          CO_ASSIGN_OR_RETURN(value, co_await state_.shard->Read(key));
        }
        const KeyValue entry{key, value.value_or("")};
        if (value && !operation_.fetches_rows) CO_RETURN_IF_ERROR(AddRows({&entry, 1}, batch));
        if (value && operation_.fetches_rows) {
          CO_RETURN_IF_ERROR(co_await FetchRows({&entry, 1}, batch));
        }
      } else {
        CO_RETURN_IF_ERROR(co_await ReadRange(max_row_count - batch.GetRowCount(), batch));
      }
      if (batch.IsFull(max_row_count)) break;
    }
    CountAccess(StorageAccessCounts::kTableScanRows, StorageAccessCounts::kIndexScanRows,
                batch.GetRowCount());
    is_finished_ = next_prefix_ == prefix_count_;
    co_return {};
  }

 private:
  void CountAccess(StorageAccessCounts::Kind table_kind, StorageAccessCounts::Kind index_kind,
                   uint64_t count) {
    const bool uses_index =
        operation_.HasKeyCondition() || operation_.fetches_rows || operation_.row_key;
    state_.access_counter.Add(operation_.storage_id, uses_index ? index_kind : table_kind, count);
  }

  // Leaves `prefix_count_` at 0 if a key is compared with NULL.
  Status EvaluateKeys() {
    if (operation_.row_key) {
      ASSIGN_OR_RETURN(const Value key, Evaluate(**operation_.row_key, {}, state_.context));
      if (key.GetKind() != ValueKind::kString) return {};
      head_ = key.AsString();
      prefix_count_ = 1;
      return {};
    }
    if (operation_.partitions) {
      storage_ids_ = operation_.partitions->SelectStorage(state_.context);
      if (storage_ids_.empty()) return {};
    }
    if (operation_.term_search) return EvaluateTerms(*operation_.term_search);
    StartKey(storage_ids_.empty() ? operation_.storage_id : storage_ids_[0], head_);
    Value value;
    Value array;
    for (size_t index = 0; index < operation_.prefix.size(); ++index) {
      RETURN_IF_ERROR(EvaluateInto(*operation_.prefix[index], {}, state_.context, value));
      if (value.IsNull() && !operation_.MatchesNull(index)) return {};
      const SortOrder order = operation_.key_orders[index];
      if (index == operation_.array_index) {
        array = std::move(value);
      } else {
        AppendKey(value, order,
                  index < operation_.array_index.value_or(UINT32_MAX) ? head_ : tail_);
      }
    }
    if (operation_.array_index) RETURN_IF_ERROR(EncodeAlternatives(array));
    if (!operation_.is_point) {
      ASSIGN_OR_RETURN(const bool has_range, EncodeBounds());
      if (!has_range) return {};
    }
    prefix_count_ = operation_.array_index ? alternatives_.size() : 1;
    return {};
  }

  Status EvaluateTerms(const physical::Scan::TermSearch& search) {
    ASSIGN_OR_RETURN(const Value operand, Evaluate(*search.operand, {}, state_.context));
    TermQuery query = MakeTermQuery(search.term_operator, operand);
    if (query.MatchesEveryValue()) {
      fetches_rows_ = false;
      StartKey(search.row_storage_ids[0], head_);
      GetReader().StartCursor(
          OpenPartitionCursor(*state_.shard, {head_, head_ + kKeyUpperBound, operation_.is_reverse},
                              search.row_storage_ids, /*is_ordered=*/false));
    } else if (!query.terms.empty()) {
      if (storage_ids_.empty()) storage_ids_ = {operation_.storage_id};
      GetReader().StartCursor(OpenTermCursor(*state_.shard, storage_ids_, search.key_index,
                                             std::move(query), operation_.is_reverse));
    } else {
      return {};
    }
    is_range_started_ = true;
    prefix_count_ = 1;
    return {};
  }

  Status EncodeAlternatives(const Value& array) {
    KeyAlternatives keys(array, operation_.key_orders[*operation_.array_index]);
    for (size_t index = 0; index < operation_.further_arrays.size(); ++index) {
      ASSIGN_OR_RETURN(const Value next,
                       Evaluate(*operation_.further_arrays[index], {}, state_.context));
      if (!keys.Extend(tail_, next, operation_.key_orders[operation_.prefix.size() + index],
                       operation_.IsParallelArray(index)))
        break;
      tail_.clear();
    }
    alternatives_ = keys.TakeSortedKeys(memory_charge_);
    if (operation_.is_reverse) std::ranges::reverse(alternatives_);
    return {};
  }

  // Returns false if the range is empty.
  Result<bool> EncodeBounds() {
    if (!operation_.task_range.empty()) return EvaluateTaskRange();
    if (operation_.lower.values.empty() && operation_.upper.values.empty()) {
      if (operation_.excludes_null) begin_suffix_ = kFirstValueByte;
      end_suffix_ = operation_.excludes_null ? kNullLastByte : kKeyUpperBound;
      return true;
    }
    const bool is_descending = operation_.key_orders[operation_.prefix.size()].is_descending;
    ASSIGN_OR_RETURN(
        const bool has_begin,
        EncodeBound(is_descending ? operation_.upper : operation_.lower, false, begin_suffix_));
    ASSIGN_OR_RETURN(
        const bool has_end,
        EncodeBound(is_descending ? operation_.lower : operation_.upper, true, end_suffix_));
    return has_begin && has_end && begin_suffix_ < end_suffix_;
  }

  Result<bool> EvaluateTaskRange() {
    ASSIGN_OR_RETURN(const Value begin, Evaluate(*operation_.task_range[0], {}, state_.context));
    ASSIGN_OR_RETURN(const Value end, Evaluate(*operation_.task_range[1], {}, state_.context));
    if (begin.GetKind() != ValueKind::kString || end.GetKind() != ValueKind::kString)
      return MakeError(sql_state::kDataCorrupted, "malformed key range of a parallel task");
    begin_suffix_ = begin.AsString();
    end_suffix_ = end.AsString();
    return begin_suffix_ < end_suffix_;
  }

  // Returns false if no row can satisfy `bound`.
  Result<bool> EncodeBound(const physical::Scan::Bound& bound, bool is_end, std::string& suffix) {
    if (bound.values.empty()) {
      suffix = is_end ? kNullLastByte : kFirstValueByte;
      return true;
    }
    for (size_t index = 0; index < bound.values.size(); ++index) {
      ASSIGN_OR_RETURN(const Value value, Evaluate(*bound.values[index], {}, state_.context));
      // A bound of several columns is inclusive, so any prefix of it is a bound too.
      if (value.IsNull() && index > 0) break;
      if (value.IsNull()) return false;
      AppendKey(value, operation_.key_orders[operation_.prefix.size() + index], suffix);
    }
    if (bound.is_inclusive == is_end) suffix += kKeyUpperBound;
    return true;
  }

  std::string& MakePrefix(size_t index) {
    if (!operation_.array_index) return head_;
    return prefix_.assign(head_).append(alternatives_[index]).append(tail_);
  }

  RangeReader& GetReader() {
    if (operation_.is_repeated)
      return state_.range_readers.try_emplace(&operation_, *state_.shard).first->second;
    return own_reader_ ? *own_reader_ : own_reader_.emplace(*state_.shard);
  }

  Task<Status> ReadRange(size_t max_row_count, RowBatch& batch) {
    RangeReader& reader = GetReader();
    if (!std::exchange(is_range_started_, true)) {
      const std::string& prefix = MakePrefix(next_prefix_);
      KeyRange range{.begin = prefix + begin_suffix_,
                     .end = prefix + end_suffix_,
                     .is_reverse = operation_.is_reverse};
      if (storage_ids_.size() > 1) {
        reader.StartCursor(OpenPartitionCursor(*state_.shard, std::move(range), storage_ids_,
                                               operation_.partitions->is_ordered));
      } else {
        reader.StartRange(std::move(range));
      }
    }
    CO_ASSIGN_OR_RETURN(const std::span<const KeyValue> entries,
                        co_await reader.ReadRows(max_row_count));
    if (entries.empty()) {
      is_range_started_ = false;
      ++next_prefix_;
    }
    if (fetches_rows_) co_return co_await FetchRows(entries, batch);
    co_return AddRows(entries, batch);
  }

  Task<Status> FetchRows(std::span<const KeyValue> index_entries, RowBatch& batch) {
    row_keys_.resize(index_entries.size());
    for (size_t index = 0; index < index_entries.size(); ++index) {
      std::string_view bytes = index_entries[index].value;
      CO_RETURN_IF_ERROR(ReadRow(bytes, {&row_keys_[index], 1}));
    }
    if (row_keys_.size() >= kMinPrefetchedRowCount) {
      std::vector<std::string_view> keys;
      keys.reserve(row_keys_.size());
      for (const Value& key : row_keys_) keys.push_back(key.AsString());
      co_await state_.shard->PrefetchRows(keys);
    }
    for (const Value& key : row_keys_) {
      CO_ASSIGN_OR_RETURN(const auto value, co_await state_.shard->Read(key.AsString()));
      if (!value) {
        co_return MakeError(sql_state::kDataCorrupted, "an entry of index storage {} has no row",
                            operation_.storage_id);
      }
      const KeyValue row{key.AsString(), *value};
      CO_RETURN_IF_ERROR(AddRows({&row, 1}, batch));
    }
    co_return {};
  }

  Status AddRows(std::span<const KeyValue> entries, RowBatch& batch) const {
    const size_t index = batch.GetRowCount();
    batch.Resize(index + entries.size());
    if (operation_.yields_key) {
      for (size_t offset = 0; offset < entries.size(); ++offset) {
        batch.GetRow(index + offset).back() = Value::FromString(entries[offset].key);
      }
    }
    return operation_.columns.GetDecoder().DecodeRows(entries, batch.GetRow(index).data(),
                                                      batch.GetColumnCount());
  }

  size_t previous_max_row_count_ = 0;
  std::vector<StorageId> storage_ids_;  // Of the selected partitions.
  // A prefix is `head_`, or with an array `head_`, one of `alternatives_` and `tail_`.
  std::string head_;
  std::vector<std::string> alternatives_;
  MemoryCharge memory_charge_;
  std::string tail_;
  std::string prefix_;
  size_t prefix_count_ = 0;
  size_t next_prefix_ = 0;
  std::string begin_suffix_;
  std::string end_suffix_;
  absl::InlinedVector<Value, 1> row_keys_;  // Of the index entries that are being fetched.
  std::optional<RangeReader> own_reader_;
  bool is_range_started_ = false;
  bool fetches_rows_ = operation_.fetches_rows;
};

}  // namespace

OperatorPtr MakeOperator(const physical::Scan& operation, OperatorSetup& setup) {
  return std::make_unique<ScanOperator>(operation, setup);
}

}  // namespace snapshard::sql
