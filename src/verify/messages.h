#pragma once

// The requests of `snapshard cluster verify` to a data node. A node keeps no state between them.

#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "replication/replicated_log.h"
#include "sql/executor/stored_table.h"
#include "txn/shard_access.h"
#include "txn/snapshot.h"
#include "verify/record_digest.h"

namespace snapshard::verify {

// The records that a scan derives from what it reads.
enum class RecordKind : uint8_t {
  kStored,         // The rows or the index entries themselves.
  kExpectedEntry,  // The entries that an index must have for the rows.
  kInvalidRow,     // The rows that cannot be decoded, or whose key or group is not theirs.
};

struct RecordSetId {
  RecordKind kind = RecordKind::kStored;
  StorageId storage_id = 0;  // For kExpectedEntry, that of the index.

  auto operator<=>(const RecordSetId&) const = default;
  SNAPSHARD_FIELDS(kind, storage_id)
};

using RecordDigests = std::map<RecordSetId, RecordDigest>;

// Answered by a PositionReply.
struct PositionRequest {};

struct PositionReply {
  Term term = 0;
  bool is_primary = false;
  LogIndex applied_index = 0;
  SNAPSHARD_FIELDS(term, is_primary, applied_index)
};

// Scans a bounded prefix of `range`. Answered by a ScanReply.
struct ScanRequest {
  Snapshot snapshot;
  LogIndex prepared_index = 0;  // As in ReplicaReader::ReadSlice().
  sql::StoredTable table;
  StorageId storage_id = 0;  // Of `table` or of one of its indexes.
  KeyRange range;            // Within that storage.
  RecordFilter filter;
  std::optional<RecordSetId> selected_id;  // The only set to compute. By default, all.
  SNAPSHARD_FIELDS(snapshot, prepared_index, table, storage_id, range.begin, range.end, filter,
                   selected_id)
};

struct ScanReply {
  RecordDigests digests;
  KeyRange remaining_range;
  SNAPSHARD_FIELDS(digests, remaining_range.begin, remaining_range.end)
};

using Request = std::variant<PositionRequest, ScanRequest>;

}  // namespace snapshard::verify
