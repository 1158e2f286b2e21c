// The operators through which the tasks of a Parallel receive and return their rows.

#include "sql/executor/exchange_buffer.h"
#include "sql/executor/operator_factories.h"
#include "sql/executor/row_limits.h"
#include "sql/types/key_encoding.h"
#include "sql/types/row_encoding.h"

namespace snapshard::sql {
namespace {

class ExchangeOperator final : public ReadingOperator<physical::Exchange> {
 public:
  ExchangeOperator(const physical::Exchange& operation, OperatorSetup& setup)
      : ReadingOperator(operation, setup),
        partitions_(operation.keys.empty() ? 1 : kPartitionCount),
        sent_row_(std::max<size_t>(operation.sent_columns.size(), 1)) {}

  // A block ends at a row that depends on no batch boundary, so a resent task repeats its blocks.
  Task<Status> Produce(RowBatch& batch, size_t /*row_count_hint*/) override {
    batch.Reset(GetColumnCount());
    const size_t block_size_bytes = std::min(kBlockSizeBytes, state_.memory_budget_bytes / 4);
    if (input_.NeedsFetch()) CO_RETURN_IF_ERROR(co_await input_.Fetch());
    while (input_.HasRow() && size_bytes_ <= block_size_bytes)
      CO_RETURN_IF_ERROR(AddRow(input_.TakeRow()));
    is_finished_ = input_.IsAtEnd();
    if (size_bytes_ > (is_finished_ ? 0 : block_size_bytes)) EmitBlock(batch);
    memory_charge_.SetSize(static_cast<int64_t>(2 * size_bytes_));
    co_return {};
  }

 private:
  // With its segment headers, a block then fits the window of a link's large responses.
  static constexpr size_t kBlockSizeBytes = 240 << 10;

  Status AddRow(std::span<Value> row) {
    // The low bits select the bucket, so they are not uniform within a group.
    std::string& bytes = partitions_[(HashKeys(row, operation_.keys) >> 32) % kPartitionCount];
    for (size_t index = 0; index < operation_.sent_columns.size(); ++index)
      sent_row_[index] = std::move(row[operation_.sent_columns[index]]);
    RETURN_IF_ERROR(AdmitRowEncoding(sent_row_));
    const size_t previous_size = bytes.size();
    AppendRow(sent_row_, bytes);
    size_bytes_ += bytes.size() - previous_size;
    ++row_count_;
    return {};
  }

  void EmitBlock(RowBatch& batch) {
    std::string block;
    block.reserve(std::exchange(size_bytes_, 0) + 8 * partitions_.size());
    for (uint32_t partition = 0; partition < partitions_.size(); ++partition) {
      std::string& bytes = partitions_[partition];
      if (!bytes.empty()) Encoder(block).Write(PartitionSegment{partition, bytes});
      bytes.clear();
      // Sorted input fills one partition after another.
      if (bytes.capacity() > 4 * kBlockSizeBytes / partitions_.size()) bytes.shrink_to_fit();
    }
    const std::span<Value> row = batch.AddRow();
    row[0] = Value::FromInteger(std::exchange(row_count_, 0));
    row[1] = Value::FromString(block);
  }

  std::vector<std::string> partitions_;
  Row sent_row_;
  size_t size_bytes_ = 0;
  int64_t row_count_ = 0;
  MemoryCharge memory_charge_;
};

class ExchangeScanOperator final : public NodeOperator<physical::ExchangeScan> {
 public:
  using NodeOperator::NodeOperator;

  Task<Status> Produce(RowBatch& batch, size_t /*row_count_hint*/) override {
    batch.Reset(GetColumnCount());
    if (bytes_.IsNull()) {
      CO_RETURN_IF_ERROR(EvaluateInto(*operation_.bytes, {}, state_.context, bytes_));
      if (bytes_.GetKind() != ValueKind::kString)
        co_return MakeError(sql_state::kDataCorrupted, "malformed input of a parallel task");
      remaining_bytes_ = bytes_.AsString();
    }
    Row sent_row(std::max<size_t>(operation_.sent_columns.size(), 1));
    while (!remaining_bytes_.empty() && !batch.IsFull(kBatchRowCount)) {
      CO_RETURN_IF_ERROR(ReadRow(remaining_bytes_, sent_row));
      const std::span<Value> row = batch.AddRow();
      for (size_t index = 0; index < operation_.sent_columns.size(); ++index)
        row[operation_.sent_columns[index]] = std::move(sent_row[index]);
    }
    is_finished_ = remaining_bytes_.empty();
    co_return {};
  }

 private:
  Value bytes_;
  std::string_view remaining_bytes_;
};

class SampleKeysOperator final : public NodeOperator<physical::SampleKeys> {
 public:
  using NodeOperator::NodeOperator;

  Task<Status> Produce(RowBatch& batch, size_t /*row_count_hint*/) override {
    batch.Reset(GetColumnCount());
    const std::vector<StorageId> storage_ids =
        operation_.partitions ? operation_.partitions->SelectStorage(state_.context)
                              : std::vector{operation_.storage_id};
    const size_t sampled_count = std::min(storage_ids.size(), kMaxSampledPartitionCount);
    std::vector<std::string> keys;
    for (size_t index = 0; index < sampled_count; ++index) {
      CO_RETURN_IF_ERROR(co_await AppendSampledKeys(
          storage_ids[index * storage_ids.size() / sampled_count], keys));
    }
    std::ranges::sort(keys);
    const size_t range_count = std::min<size_t>(operation_.range_count, keys.size() + 1);
    for (size_t index = 1; index < range_count; ++index)
      batch.AddRow()[0] = Value::FromString(keys[index * keys.size() / range_count]);
    is_finished_ = true;
    co_return {};
  }

 private:
  static constexpr size_t kMaxSampledPartitionCount = 16;

  Task<Status> AppendSampledKeys(StorageId storage_id, std::vector<std::string>& keys) {
    KeyRange range;
    StartKey(storage_id, range.begin);
    range.end = range.begin + kKeyUpperBound;
    CO_ASSIGN_OR_RETURN(const std::vector<std::string> stored_keys,
                        co_await state_.shard->SampleKeys(range, operation_.range_count));
    for (const std::string& key : stored_keys) {
      if (operation_.first_column.GetColumnCount() == 0) {
        keys.push_back(key.substr(sizeof(StorageId)));
      } else {
        range.begin = key;
        CO_RETURN_IF_ERROR(co_await AppendFirstColumnKey(range, keys));
      }
    }
    co_return {};
  }

  // Appends the encoded first key column of the first row of `range`, if it has one.
  Task<Status> AppendFirstColumnKey(const KeyRange& range, std::vector<std::string>& keys) {
    const std::unique_ptr<RowCursor> cursor = state_.shard->OpenCursor(range);
    CO_ASSIGN_OR_RETURN(const std::span<const KeyValue> rows, co_await cursor->ReadRows(1));
    if (rows.empty()) co_return {};
    Value value;
    CO_RETURN_IF_ERROR(operation_.first_column.Decode(rows[0].value, {&value, 1}));
    AppendKey(value, operation_.first_column_order, keys.emplace_back());
    co_return {};
  }
};

}  // namespace

OperatorPtr MakeOperator(const physical::Exchange& operation, OperatorSetup& setup) {
  return std::make_unique<ExchangeOperator>(operation, setup);
}

OperatorPtr MakeOperator(const physical::ExchangeScan& operation, OperatorSetup& setup) {
  return std::make_unique<ExchangeScanOperator>(operation, setup);
}

OperatorPtr MakeOperator(const physical::SampleKeys& operation, OperatorSetup& setup) {
  return std::make_unique<SampleKeysOperator>(operation, setup);
}

}  // namespace snapshard::sql
