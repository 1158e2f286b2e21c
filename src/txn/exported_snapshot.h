#pragma once

#include <optional>
#include <string>

#include "txn/catalog_image.h"
#include "txn/retention.h"

namespace snapshard {

// The manager's copy of an exported snapshot, which outlives the exporter's coordinator.
struct ExportedSnapshot {
  // In bytes, for all exports of one manager session.
  static constexpr size_t kMaxCatalogUndoSize = size_t{4} << 20;

  size_t ComputeCatalogUndoSize() const {
    if (!catalog_undo) return 0;
    size_t size = 0;
    for (const auto& [id, definition] : catalog_undo->definitions)
      size += sizeof(StoredDefinition) + (definition != nullptr ? definition->bytes.size() : 0);
    return size;
  }

  TransactionId transaction_id = kInvalidTransactionId;
  int32_t process_id = 0;
  std::optional<ObjectId> login_role_id;
  PinnedSnapshot pin;
  SnapshotVersion catalog_version = 0;
  std::string bytes;  // An encoded Snapshot.
  // Whether the manager session that exported it has expired.
  bool is_orphaned = false;
  // Turns each catalog from `catalog_version` up to its base_version into the snapshot's.
  std::optional<CatalogDelta> catalog_undo;

  SNAPSHARD_FIELDS(transaction_id, process_id, login_role_id, pin, catalog_version, bytes,
                   is_orphaned)
  SNAPSHARD_ADDED_FIELDS(AddedIn<6>(catalog_undo))
};

}  // namespace snapshard
