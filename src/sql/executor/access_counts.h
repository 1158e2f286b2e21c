#pragma once

// Counts the rows that fragments read and write, for pg_stat_statements and pg_stat_user_tables.

#include <absl/container/inlined_vector.h>

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/fields.h"
#include "common/hash_map.h"
#include "common/node_id.h"
#include "txn/identifiers.h"

namespace snapshard::sql {

// The accesses to one table or index.
struct StorageAccessCounts {
  enum Kind : uint8_t {
    kTableScans,
    kTableScanRows,
    kIndexScans,
    kIndexScanRows,
    kInsertedRows,
    kUpdatedRows,
    kDeletedRows,
    kKindCount
  };

  void Add(const StorageAccessCounts& other) {
    for (size_t kind = 0; kind < kKindCount; ++kind) counts[kind] += other.counts[kind];
  }

  StorageId storage_id = 0;
  std::array<uint64_t, kKindCount> counts{};

  SNAPSHARD_FIELDS(storage_id, counts)
};

// Adds `addition` to `totals`, which then has one element for each storage, in the order of the
// IDs.
void MergeAccessCounts(const std::vector<StorageAccessCounts>& addition,
                       std::vector<StorageAccessCounts>& totals);

// On a data node: the counts of one execution since its previous chunk.
class ChunkAccessCounter {
 public:
  void Add(StorageId storage_id, StorageAccessCounts::Kind kind, uint64_t count);
  // Returns them for ResultChunk::access_counts, and starts again.
  std::string TakeEncodedCounts();

 private:
  absl::InlinedVector<StorageAccessCounts, 2> storages_;
};

// The totals of one event loop of a coordinator, by storage.
using AccessTotals = HashMap<StorageId, StorageAccessCounts>;

// On a coordinator: the work of one statement.
class StatementMeter {
 public:
  // `totals` outlives this object.
  explicit StatementMeter(AccessTotals& totals) : totals_(totals) {}

  void RecordRequest(GroupId group);
  // Also adds them to the totals. Ignores the rest of `encoded_counts` if it is malformed.
  void RecordChunk(std::string_view encoded_counts);
  void Reset() {
    read_row_count_ = 0;
    group_masks_.clear();
  }

  uint64_t GetReadRowCount() const { return read_row_count_; }
  uint64_t CountAskedGroups() const;

 private:
  AccessTotals& totals_;
  uint64_t read_row_count_ = 0;
  absl::InlinedVector<uint64_t, 2> group_masks_;
};

}  // namespace snapshard::sql
