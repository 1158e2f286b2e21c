#pragma once

#include <map>
#include <memory>
#include <optional>

#include "runtime/event_loop.h"
#include "sql/catalog/catalog.h"

namespace snapshard {

// Decodes each version of a database's catalog once per loop, so that plans can compare catalogs by
// identity.
class CatalogCache {
 public:
  using CatalogResult = Result<std::shared_ptr<const sql::Catalog>>;

  CatalogCache(EventLoop& loop, ObjectId database_id)
      : loop_(loop), database_id_(database_id), decoding_finished_(loop) {}

  ObjectId GetDatabaseId() const { return database_id_; }
  // Never suspends. Returns null if `image` has a large change that is not decoded yet.
  CatalogResult FindCatalog(const CatalogImage& image) {
    if (newest_ != nullptr && newest_->GetVersion() == image.version) [[likely]]
      return newest_;
    return FindOtherCatalog(image);
  }
  // Decodes a large change on another thread, which continues if the task is destroyed.
  Task<CatalogResult> LoadCatalog(std::shared_ptr<const CatalogImage> image);
  // For the synchronous code of a computation, which is preempted while it decodes a large change.
  CatalogResult ComputeCatalog(const CatalogImage& image);
  // Returns `base` with the roles, owners and grants of `newer`, or `base` itself if none differs.
  // Repeated calls return the same object, so that its plans are reused. Fails with 40001 if the
  // uncommitted DDL of `base` has changed an object that other DDL has changed too.
  CatalogResult ApplyPrivileges(const std::shared_ptr<const sql::Catalog>& base,
                                const sql::Catalog& newer);

 private:
  struct UpdatedCatalog {
    SnapshotVersion newer_version = 0;
    std::shared_ptr<const sql::Catalog> catalog;  // Null if no privilege differs.
  };

  CatalogResult FindOtherCatalog(const CatalogImage& image);
  bool HasLargeChange(const CatalogImage& image) const;
  // Returns the cached catalog instead if that version has been added meanwhile.
  CatalogResult AddCatalog(const CatalogImage& image, CatalogResult catalog);

  EventLoop& loop_;
  const ObjectId database_id_;
  std::shared_ptr<const sql::Catalog> newest_;
  CatalogImage newest_image_;
  std::map<SnapshotVersion, std::weak_ptr<const sql::Catalog>> catalogs_;
  // The results of ApplyPrivileges(), by `base`.
  std::map<std::weak_ptr<const sql::Catalog>, UpdatedCatalog, std::owner_less<>> updated_catalogs_;
  // Set while `worker_` decodes. Its waiters keep the result alive, even if it is not the newest.
  std::shared_ptr<std::optional<CatalogResult>> pending_result_;
  Condition decoding_finished_;
  std::unique_ptr<Worker> worker_;  // Created on demand.
};

}  // namespace snapshard
