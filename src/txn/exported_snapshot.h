#pragma once

#include <optional>
#include <string>

#include "txn/retention.h"

namespace snapshard {

// The manager's copy of an exported snapshot, which outlives the exporter's coordinator.
struct ExportedSnapshot {
  TransactionId transaction_id = kInvalidTransactionId;
  int32_t process_id = 0;
  std::optional<ObjectId> login_role_id;
  PinnedSnapshot pin;
  SnapshotVersion catalog_version = 0;
  std::string bytes;  // An encoded Snapshot.
  // Whether the manager session that exported it has expired.
  bool is_orphaned = false;

  SNAPSHARD_FIELDS(transaction_id, process_id, login_role_id, pin, catalog_version, bytes,
                   is_orphaned)
};

}  // namespace snapshard
