#pragma once

// An operator's requests to a data primary. They belong to no transaction.

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "common/fields.h"
#include "txn/identifiers.h"

namespace snapshard {

// Advances the erasure of the values that no snapshot from `version` on can see. It is repeated
// until the reply, which says what the erasure waits for, is empty.
struct EraseDeletedValues {
  using Reply = std::optional<std::string>;

  SnapshotVersion version = 0;
  // Unique. All values that the version cannot see were written before the first request with it.
  TransactionId erasure_id = kInvalidTransactionId;
  SNAPSHARD_FIELDS(version, erasure_id)
};

struct EstimateStorageSize {
  using Reply = uint64_t;  // The uncompressed bytes of its keys and values.

  StorageId storage_id = 0;
  SNAPSHARD_FIELDS(storage_id)
};

struct HotKey {
  std::string key;
  double writes_per_second = 0;
  double locks_per_second = 0;      // Without a write.
  std::vector<std::string> values;  // Those of a few of its writes, unless they are large.
  SNAPSHARD_FIELDS(key, writes_per_second, locks_per_second)
  SNAPSHARD_ADDED_FIELDS(AddedIn<6>(values))
};

// Finds the keys that most transactions prepare within the next second.
struct SampleHotKeys {
  using Reply = std::vector<HotKey>;
};

struct BucketLoad {
  std::optional<BucketId> bucket;  // None for ranges and for the rows of replicated tables.
  double reads_per_second = 0;
  double writes_per_second = 0;
  SNAPSHARD_FIELDS(bucket, reads_per_second, writes_per_second)
};

// Counts the accesses to each bucket within the next second.
struct SampleBucketLoad {
  using Reply = std::vector<BucketLoad>;

  SNAPSHARD_ADDED_IN(6)
};

// Adjacent rows of a table, in their stored encoding.
struct SampledBlock {
  double row_weight = 0;  // The number of the table's rows that each of them represents.
  std::vector<std::string> rows;
  SNAPSHARD_FIELDS(row_weight, rows)
};

// Reads about `row_count` rows that are spread evenly over some storages, for the planner. They
// belong to no snapshot.
struct SampleRows {
  using Reply = std::vector<SampledBlock>;

  std::vector<StorageId> storage_ids;
  uint32_t row_count = 0;
  SNAPSHARD_FIELDS(storage_ids, row_count)
  SNAPSHARD_ADDED_IN(6)
};

using GroupCommand = std::variant<EraseDeletedValues, EstimateStorageSize, SampleHotKeys,
                                  SampleBucketLoad, SampleRows>;

}  // namespace snapshard
