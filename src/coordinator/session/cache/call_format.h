#pragma once

// The fragments and the arguments of a delegated call. Cluster version 6 adds them.

#include "common/cluster_version.h"
#include "sql/catalog/access.h"
#include "sql/planner/row_counts.h"
#include "sql/types/value_io.h"
#include "txn/transaction.h"

namespace snapshard {

inline constexpr ClusterVersion kDelegatedCallVersion = 6;

// As those of sql/executor/shared_tables.h, these overlong varints start no FragmentPlan.
inline constexpr std::string_view kCallCatalogMarker("\xfb\0", 2);
inline constexpr std::string_view kCallDefinitionMarker("\xfc\0", 2);

// Each link of each coordinator carries it once for each version.
inline constexpr size_t kMaxCallCatalogSize = size_t{512} << 10;
inline constexpr size_t kMaxCallValueSize = size_t{256} << 10;  // Of the arguments, or the result.

// It follows kCallCatalogMarker, and is a dependency of each CallDefinition.
struct CallCatalog {
  ObjectId database_id = 0;
  CatalogDelta image;  // From the empty one.
  SNAPSHARD_FIELDS(database_id, image)
};

// It follows kCallDefinitionMarker.
struct CallDefinition {
  std::string catalog_digest;  // The SHA-256 of the fragment with the CallCatalog.
  ObjectId routine_id = 0;
  sql::AccessContext access;
  BucketMap bucket_map;
  // The TableAccess::kinds that the coordinator records before the call. It may have no others.
  std::map<ObjectId, uint8_t> access_kinds;
  std::map<StorageId, uint64_t> row_counts;  // For the planner.
  SNAPSHARD_FIELDS(catalog_digest, routine_id, access, bucket_map, access_kinds, row_counts)
};

// The result of the request is one encoded sql::Value.
struct CallArguments {
  sql::SessionSettings settings;
  uint64_t memory_budget_bytes = 0;
  bool is_ascii_call = false;
  std::vector<sql::Value> values;  // Those of the call in routine_calls.h, after the routine's ID.
  SNAPSHARD_FIELDS(settings, memory_budget_bytes, is_ascii_call, values)
};

}  // namespace snapshard
