#pragma once

// The definitions of partitioned tables that the plans and fragments of this process share, by the
// SHA-256 of their encoding. All functions are thread-safe.

#include <cstddef>
#include <memory>
#include <string>
#include <string_view>

#include "sql/executor/stored_table.h"

namespace snapshard::sql {

// These overlong varints start no FragmentPlan and no TableDefinition. Cluster version 5 adds them.
// It starts a FragmentCode that has only the encoding of a shared table.
inline constexpr std::string_view kSharedTableMarker("\xfd\0", 2);
// It starts a FragmentCode in which the digests of its shared tables precede the FragmentPlan.
inline constexpr std::string_view kTableDigestsMarker("\xfe\0", 2);
// It and a digest replace the encoding of a shared table.
inline constexpr std::string_view kTableReferenceMarker("\xff\0", 2);

// A data node decodes a shared table on its loop, so a larger one stays within its fragments.
inline constexpr size_t kMaxSharedTableSizeBytes = size_t{4} << 20;

// Returns null if nothing in the process holds that table.
std::shared_ptr<const StoredTable> FindSharedTable(const std::string& digest);
// Returns `table`, or an earlier one with its digest. It can be found as long as it is held.
std::shared_ptr<const StoredTable> RegisterSharedTable(std::shared_ptr<const StoredTable> table);
// Holds `table` until a later definition of it, or other tables, replace it. The plan that has
// allocated a large table is not cached, so the next plan must find the table without it.
void RetainSharedTable(std::shared_ptr<const StoredTable> table);

}  // namespace snapshard::sql
