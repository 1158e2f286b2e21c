#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/fields.h"
#include "txn/identifiers.h"

namespace snapshard {

// The catalog as the manager stores it. Only the SQL layer decodes the definitions.
struct CatalogImage {
  SnapshotVersion version = 0;  // The version of the last change.
  std::map<ObjectId, std::string> definitions;

  SNAPSHARD_FIELDS(version, definitions)
};

// The DDL of one transaction, which takes effect in its commit step. The manager aborts the
// transaction if any other change was committed after its snapshot.
struct CatalogChange {
  // An empty optional drops the object.
  std::map<ObjectId, std::optional<std::string>> definitions;
  // Their rows are removed once no snapshot from before the commit remains.
  std::vector<StorageId> dropped_storage_ids;
  // Tables whose rows the DDL validated or copied under its snapshot. The manager aborts the
  // transaction if another one has committed a write to one of them since.
  std::vector<ObjectId> scanned_table_ids;

  SNAPSHARD_FIELDS(definitions, dropped_storage_ids, scanned_table_ids)
};

}  // namespace snapshard
