#include "simulation/cluster/test_fragment.h"

#include <algorithm>
#include <utility>

#include "common/codec.h"
#include "storage/key_range.h"

namespace snapshard::simulation {
namespace {

constexpr size_t kOperationCountPerChunk = 5;

std::optional<Row> DecodeRow(std::optional<std::string_view> value) {
  return value ? std::optional(*Decode<Row>(*value)) : std::nullopt;
}

ResultChunk EncodeChunk(const std::vector<Observation>& observations, bool is_last) {
  return {.bytes = Encode(observations),
          .row_count = static_cast<uint32_t>(observations.size()),
          .is_last = is_last};
}

class PointExecution final : public FragmentExecution {
 public:
  PointExecution(PointArguments arguments, uint64_t skipped_row_count, ShardAccess& access)
      : arguments_(std::move(arguments)), next_index_(skipped_row_count), access_(access) {}

  Task<Result<ResultChunk>> ProduceChunk() override {
    const size_t end_index =
        std::min(next_index_ + kOperationCountPerChunk, arguments_.operations.size());
    for (; next_index_ < end_index; ++next_index_) {
      const Operation& operation = arguments_.operations[next_index_];
      const StorageId storage_id = operation.key.index < kAccountCountPerGroup
                                       ? kAccountStorageId
                                       : arguments_.item_storage_id;
      const std::string key = GetStorageRange(storage_id).begin +
                              static_cast<char>(operation.key.group) +
                              static_cast<char>(operation.key.index);
      if (operation.type == OperationType::kRead) {
        CO_ASSIGN_OR_RETURN(const auto value, co_await access_.Read(key));
        observations_.push_back({operation.key, DecodeRow(value)});
      } else if (operation.type == OperationType::kInsert) {
        CO_RETURN_IF_ERROR(co_await Insert(operation, key));
      } else {
        CO_RETURN_IF_ERROR(co_await LockAndWrite(operation, key));
      }
    }
    co_return EncodeChunk(std::exchange(observations_, {}),
                          /*is_last=*/end_index == arguments_.operations.size());
  }

 private:
  Row CreateRow(int64_t balance) const {
    return {balance, arguments_.transaction_id, arguments_.command_id};
  }

  Task<Status> Insert(const Operation& operation, const std::string& key) {
    const Row row = CreateRow(operation.amount);
    const std::string value = Encode(row);
    CO_ASSIGN_OR_RETURN(
        const bool is_inserted,
        co_await access_.Insert(key, value, GetTestBucket(operation.key.group), {}));
    if (is_inserted) {
      observations_.push_back(
          {.key = operation.key, .is_locked = true, .is_written = true, .written_row = row});
    }
    co_return Status();
  }

  Task<Status> LockAndWrite(const Operation& operation, const std::string& key) {
    const OperationType type = operation.type;
    LockMode mode = type == OperationType::kAdd ? LockMode::kNoKeyUpdate : LockMode::kUpdate;
    if (type == OperationType::kLockShared) mode = LockMode::kShare;
    CO_ASSIGN_OR_RETURN(const LockedRow locked,
                        co_await access_.Lock(key, mode, LockWaitPolicy::kWait));
    Observation& observation =
        observations_.emplace_back(Observation{.key = operation.key,
                                               .row = DecodeRow(locked.value),
                                               .is_locked = true,
                                               .is_lock_shared = mode == LockMode::kShare});
    observation.is_written =
        observation.row && (type == OperationType::kAdd || type == OperationType::kDelete);
    if (!observation.is_written) co_return Status();
    if (type == OperationType::kDelete)
      co_return access_.Write(key, std::nullopt, GetTestBucket(operation.key.group), {});
    observation.written_row = CreateRow(observation.row->balance + operation.amount);
    co_return access_.Write(key, Encode(*observation.written_row),
                            GetTestBucket(operation.key.group), {});
  }

  PointArguments arguments_;
  size_t next_index_;
  ShardAccess& access_;
  std::vector<Observation> observations_;
};

class ScanExecution final : public FragmentExecution {
 public:
  ScanExecution(ScanArguments arguments, uint64_t skipped_row_count, ShardAccess& access)
      : arguments_(arguments), skipped_row_count_(skipped_row_count) {
    KeyRange range = GetStorageRange(arguments.storage_id);
    range.end = range.begin + static_cast<char>(arguments.group + 1);
    range.begin += static_cast<char>(arguments.group);
    range.is_reverse = arguments.is_reverse;
    cursor_ = access.OpenCursor(std::move(range));
  }

  Task<Result<ResultChunk>> ProduceChunk() override {
    while (skipped_row_count_ > 0) {
      CO_ASSIGN_OR_RETURN(const auto skipped_rows, co_await cursor_->ReadRows(skipped_row_count_));
      if (skipped_rows.empty()) co_return EncodeChunk({}, /*is_last=*/true);
      skipped_row_count_ -= skipped_rows.size();
    }
    CO_ASSIGN_OR_RETURN(const auto rows, co_await cursor_->ReadRows(arguments_.chunk_row_count));
    std::vector<Observation> observations;
    observations.reserve(rows.size());
    for (const auto& [key, value] : rows) {
      observations.push_back(
          {{arguments_.group, static_cast<uint8_t>(key.back())}, DecodeRow(value)});
    }
    co_return EncodeChunk(observations, /*is_last=*/rows.empty());
  }

 private:
  ScanArguments arguments_;
  uint64_t skipped_row_count_;
  std::unique_ptr<RowCursor> cursor_;
};

class TestFragment final : public Fragment {
 public:
  explicit TestFragment(FragmentType type) : type_(type) {}

  bool IsLargeScan() const override { return type_ == FragmentType::kLargeScan; }

  Result<std::unique_ptr<FragmentExecution>> Start(std::string_view arguments,
                                                   uint64_t skipped_row_count,
                                                   ShardAccess& access) const override {
    if (type_ == FragmentType::kPoint) {
      return std::make_unique<PointExecution>(*Decode<PointArguments>(arguments), skipped_row_count,
                                              access);
    }
    return std::make_unique<ScanExecution>(*Decode<ScanArguments>(arguments), skipped_row_count,
                                           access);
  }

 private:
  FragmentType type_;
};

}  // namespace

Result<std::shared_ptr<const Fragment>> DecodeTestFragment(std::string_view bytes) {
  return std::make_shared<TestFragment>(*Decode<FragmentType>(bytes));
}

}  // namespace snapshard::simulation
