#pragma once

// One session's exported snapshots, oldest first, without I/O.

#include <span>
#include <vector>

#include "txn/exported_snapshot.h"

namespace snapshard::manager {

// Adds `new_snapshots`, and removes those that `retention` lacks. The current catalog has
// `catalog_version`.
void UpdateExportedSnapshots(std::span<const ExportedSnapshot> new_snapshots,
                             const Retention& retention, SnapshotVersion catalog_version,
                             std::vector<ExportedSnapshot>& snapshots);

// `undo` reverts the catalog change that has just been applied.
void ExtendCatalogUndos(const CatalogDelta& undo, std::vector<ExportedSnapshot>& snapshots);

}  // namespace snapshard::manager
