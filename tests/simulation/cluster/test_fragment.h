#pragma once

// A minimal query language, in place of SQL: point operations and a scan of one group.

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/node_id.h"
#include "txn/shard_access.h"

namespace snapshard::simulation {

// In each group, the keys below this index are accounts. The others are items, which are stored
// apart so that they can be truncated.
inline constexpr uint8_t kAccountCountPerGroup = 8;
inline constexpr uint8_t kKeyCountPerGroup = 12;
inline constexpr StorageId kAccountStorageId = 1;

// The rows of a RowKey::group share one bucket. It starts on that group, and moves in most resizes.
inline BucketId GetTestBucket(GroupId group) { return 3840 + group; }

struct RowKey {
  GroupId group = 0;
  uint8_t index = 0;

  auto operator<=>(const RowKey&) const = default;
  SNAPSHARD_FIELDS(group, index)
};

// No two writes produce equal rows, so a read tells which write it saw.
struct Row {
  int64_t balance = 0;
  TransactionId writer_id = kInvalidTransactionId;
  CommandId command_id = 0;

  bool operator==(const Row&) const = default;
  SNAPSHARD_FIELDS(balance, writer_id, command_id)
};

enum class OperationType : uint8_t { kRead, kLockShared, kLockExclusive, kAdd, kInsert, kDelete };

struct Operation {
  OperationType type = OperationType::kRead;
  RowKey key;
  int64_t amount = 0;  // Of kAdd, or the balance of kInsert.

  SNAPSHARD_FIELDS(type, key, amount)
};

struct PointArguments {
  TransactionId transaction_id = kInvalidTransactionId;
  CommandId command_id = 0;
  StorageId item_storage_id = 0;
  std::vector<Operation> operations;

  SNAPSHARD_FIELDS(transaction_id, command_id, item_storage_id, operations)
};

struct ScanArguments {
  GroupId group = 0;
  StorageId storage_id = 0;
  uint32_t chunk_row_count = 1;
  bool is_reverse = false;

  SNAPSHARD_FIELDS(group, storage_id, chunk_row_count, is_reverse)
};

// A chunk is a vector of these. An insert that meets a row yields none.
struct Observation {
  RowKey key;
  std::optional<Row> row;
  bool is_locked = false;
  bool is_lock_shared = false;
  bool is_written = false;
  std::optional<Row> written_row;

  SNAPSHARD_FIELDS(key, row, is_locked, is_lock_shared, is_written, written_row)
};

// A fragment's code is one of these. A large scan runs on a worker.
enum class FragmentType : uint8_t { kPoint, kSmallScan, kLargeScan };

Result<std::shared_ptr<const Fragment>> DecodeTestFragment(std::string_view bytes);

}  // namespace snapshard::simulation
