#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/fields.h"
#include "common/persistent_map.h"
#include "common/status.h"
#include "txn/identifiers.h"

namespace snapshard {

// A transaction's catalog before a statement that truncates a published table, or ends the
// publication of one that the transaction has written.
struct IntermediateCatalog {
  struct Table {
    ObjectId id = 0;
    StorageId new_storage_id = 0;  // 0 unless the statement truncates it.

    SNAPSHARD_FIELDS(id, new_storage_id)
  };

  // With an upper bound on the overhead of the encoding.
  size_t ComputeSize() const {
    size_t size = 16 * (1 + definitions.size() + tables.size() + split_table_ids.size());
    for (const auto& [id, bytes] : definitions) size += bytes ? bytes->size() : 0;
    return size;
  }

  // What differs from the previous one, or from the committed catalog. A partitioned table lacks
  // the copies of its partitions. A definition that only TRUNCATE has changed is omitted.
  std::map<ObjectId, std::optional<std::string>> definitions;
  std::vector<Table> tables;  // Those that the statement affects.
  // Whether a stream can send writes from before the statement that its end would not send.
  bool is_split = false;
  // From here on, the writes to these tables have a net change between each two splits.
  std::vector<ObjectId> split_table_ids;

  SNAPSHARD_FIELDS(definitions, tables, is_split, split_table_ids)
};

// The DDL of one transaction, which takes effect in its commit step. CatalogState has the rule by
// which the manager rejects it.
struct CatalogChange {
  // An empty optional drops the object.
  std::map<ObjectId, std::optional<std::string>> definitions;
  // Their rows are removed once no snapshot from before the commit remains.
  std::vector<StorageId> dropped_storage_ids;
  // Tables whose rows, as of the transaction's snapshot, the change has read or discards.
  std::vector<ObjectId> consumed_table_ids;
  // The version of the catalog that was edited. Not encoded. By default, that of the snapshot.
  std::optional<SnapshotVersion> base_version;
  // By table ID: the other IDs under which concurrent transactions write rows that a read of that
  // table returns. It covers the partitioned tables of `definitions` and their partitions. Not
  // encoded.
  std::map<ObjectId, std::vector<ObjectId>> related_table_ids;
  // Sorted. Those of `definitions` that only mark constraints as valid, so that the writers of the
  // replaced definition may still commit.
  std::vector<ObjectId> compatible_table_ids;

  // Hashes of what the change relies on and of what it affects, besides the objects of
  // `definitions`. A change without `written_keys` conflicts with every other one.
  std::vector<uint64_t> read_keys;
  std::vector<uint64_t> written_keys;

  // For the change feed, in the order of the statements.
  std::vector<std::shared_ptr<const IntermediateCatalog>> intermediate_catalogs;

  bool IsCompatible(ObjectId id) const {
    return std::ranges::binary_search(compatible_table_ids, id);
  }

  SNAPSHARD_FIELDS(definitions, dropped_storage_ids, consumed_table_ids)
  SNAPSHARD_ADDED_FIELDS(AddedIn<5>(compatible_table_ids), AddedIn<5>(intermediate_catalogs),
                         AddedIn<6>(read_keys), AddedIn<6>(written_keys))
};

struct StoredDefinition {
  SnapshotVersion version = 0;  // Of the change that stored it.
  std::string bytes;
  // If that change was compatible, the version of the last one that was not. Otherwise 0.
  SnapshotVersion incompatible_version = 0;

  SnapshotVersion GetIncompatibleVersion() const {
    return incompatible_version != 0 ? incompatible_version : version;
  }

  SNAPSHARD_FIELDS(version, bytes)
  SNAPSHARD_ADDED_FIELDS(AddedIn<5>(incompatible_version))
};

// The difference between two images.
struct CatalogDelta {
  SnapshotVersion base_version = 0;  // 0: the empty image.
  SnapshotVersion version = 0;
  std::map<ObjectId, std::shared_ptr<const StoredDefinition>> definitions;  // Null if dropped.

  SNAPSHARD_FIELDS(base_version, version, definitions)
};

// The catalog as the manager stores it. Only the SQL layer decodes the definitions. Copies share
// their memory, and the methods take time in proportion to what differs.
struct CatalogImage {
  SnapshotVersion version = 0;  // The version of the last change.
  PersistentMap<ObjectId, std::shared_ptr<const StoredDefinition>> definitions;

  // Returns 0 if there is no such object.
  SnapshotVersion GetDefinitionVersion(ObjectId id) const;
  // Whether the object is absent, or differs from the one in the catalog of `catalog_version`.
  // It is false for a temporary object.
  bool HasChangedSince(ObjectId id, SnapshotVersion catalog_version) const;
  // The same without compatible changes: whether a write or a row lock under that catalog is
  // invalid.
  bool HasChangedIncompatiblySince(ObjectId id, SnapshotVersion catalog_version) const;

  void ApplyChange(const CatalogChange& change, SnapshotVersion new_version);
  CatalogDelta ComputeDelta(const CatalogImage& base) const;
  // Requires: delta.base_version is 0 or `version`.
  void ApplyDelta(const CatalogDelta& delta);
};

// The 40001 of a transaction that depends on an outdated definition.
Error MakeConcurrentSchemaChangeError();

}  // namespace snapshard
