#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "common/fields.h"
#include "common/hash_map.h"
#include "txn/catalog_image.h"
#include "txn/session_protocol.h"

namespace snapshard::manager {

// The replicated catalog, its counters, and the rules that order DDL against writes.
class CatalogState {
 public:
  const std::shared_ptr<const CatalogImage>& GetImage() const { return image_; }

  // The storage that each version dropped, until every group has removed it.
  using DroppedStorage = std::map<SnapshotVersion, std::vector<StorageId>>;
  const DroppedStorage& GetDroppedStorage() const { return dropped_storage_; }

  // Records the writes and DDL of `commit` at `version`, or changes nothing and returns why the
  // transaction must abort.
  std::optional<session_protocol::RejectionReason> ApplyCommit(
      const session_protocol::Commit& commit, SnapshotVersion version);
  // Returns the previous value.
  uint64_t ApplyCounterOperation(const session_protocol::CounterOperation& operation);
  void ForgetDroppedStorage(SnapshotVersion through_version);

  SNAPSHARD_FIELDS(image_, object_versions_, counters_, dropped_storage_)

 private:
  struct ObjectVersions {
    SnapshotVersion definition = 0;
    SnapshotVersion last_write = 0;
    SNAPSHARD_FIELDS(definition, last_write)
  };

  std::optional<session_protocol::RejectionReason> Validate(
      const session_protocol::Commit& commit) const;
  void ApplyChange(const CatalogChange& change, SnapshotVersion version);

  std::shared_ptr<const CatalogImage> image_ = std::make_shared<CatalogImage>();
  HashMap<ObjectId, ObjectVersions> object_versions_;
  HashMap<ObjectId, uint64_t> counters_;
  DroppedStorage dropped_storage_;
};

}  // namespace snapshard::manager
