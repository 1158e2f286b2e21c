#include "manager/exported_snapshots.h"

#include <algorithm>

namespace snapshard::manager {
namespace {

// Beyond this size, a session's latest exports are not stored.
constexpr size_t kMaxExportedSize = size_t{1} << 20;
constexpr size_t kMinExportedSize = 1024;  // It bounds their number.

void LimitCatalogUndos(std::vector<ExportedSnapshot>& snapshots) {
  size_t total_size = 0;
  for (ExportedSnapshot& snapshot : snapshots) {
    const size_t size = snapshot.ComputeCatalogUndoSize();
    if (total_size + size <= ExportedSnapshot::kMaxCatalogUndoSize) {
      total_size += size;
    } else {
      snapshot.catalog_undo.reset();
    }
  }
}

}  // namespace

void UpdateExportedSnapshots(std::span<const ExportedSnapshot> new_snapshots,
                             const Retention& retention, SnapshotVersion catalog_version,
                             std::vector<ExportedSnapshot>& snapshots) {
  for (const ExportedSnapshot& snapshot : new_snapshots) {
    auto stored =
        std::ranges::find(snapshots, snapshot.transaction_id, &ExportedSnapshot::transaction_id);
    if (stored == snapshots.end()) {
      stored = snapshots.insert(stored, snapshot);
    } else if (!stored->catalog_undo) {
      stored->catalog_undo = snapshot.catalog_undo;
    }
    // It misses a change that the exporter did not know.
    if (stored->catalog_undo && stored->catalog_undo->base_version != catalog_version)
      stored->catalog_undo.reset();
  }
  size_t size = 0;
  std::erase_if(snapshots, [&](const ExportedSnapshot& snapshot) {
    if (!retention.ContainsVersions(snapshot.pin)) return true;
    size += kMinExportedSize + snapshot.bytes.size();
    return size > kMaxExportedSize;
  });
  if (!new_snapshots.empty()) LimitCatalogUndos(snapshots);
}

void ExtendCatalogUndos(const CatalogDelta& undo, std::vector<ExportedSnapshot>& snapshots) {
  for (ExportedSnapshot& snapshot : snapshots) {
    if (!snapshot.catalog_undo) continue;
    // An object that has changed before keeps its earlier definition.
    snapshot.catalog_undo->definitions.insert(undo.definitions.begin(), undo.definitions.end());
    snapshot.catalog_undo->base_version = undo.base_version;
  }
  LimitCatalogUndos(snapshots);
}

}  // namespace snapshard::manager
