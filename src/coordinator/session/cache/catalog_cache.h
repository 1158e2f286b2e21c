#pragma once

#include <map>
#include <memory>

#include "sql/catalog/catalog.h"

namespace snapshard {

// Decodes each catalog version once per loop, so that plans can compare catalogs by identity.
class CatalogCache {
 public:
  Result<std::shared_ptr<const sql::Catalog>> GetCatalog(const CatalogImage& image) {
    if (newest_ != nullptr && newest_->GetVersion() == image.version) [[likely]]
      return newest_;
    std::erase_if(catalogs_, [](const auto& entry) { return entry.second.expired(); });
    if (const auto entry = catalogs_.find(image.version); entry != catalogs_.end()) {
      return entry->second.lock();
    }
    ASSIGN_OR_RETURN(auto catalog, sql::Catalog::Decode(image, newest_.get()));
    catalogs_.emplace(image.version, catalog);
    if (newest_ == nullptr || image.version > newest_->GetVersion()) newest_ = catalog;
    return catalog;
  }

 private:
  std::shared_ptr<const sql::Catalog> newest_;
  std::map<SnapshotVersion, std::weak_ptr<const sql::Catalog>> catalogs_;
};

}  // namespace snapshard
