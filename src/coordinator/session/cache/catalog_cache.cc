#include "coordinator/session/cache/catalog_cache.h"

#include "common/computation.h"
#include "common/scoped_value.h"
#include "runtime/blocking_call.h"

namespace snapshard {
namespace {

// Definitions of this encoded size take at most about 10 ms.
constexpr size_t kMaxChangeSizeOnLoop = size_t{64} << 10;

}  // namespace

CatalogCache::CatalogResult CatalogCache::FindOtherCatalog(const CatalogImage& image) {
  if (const auto entry = catalogs_.find(image.version); entry != catalogs_.end()) {
    if (auto catalog = entry->second.lock()) return catalog;
  }
  if (HasLargeChange(image)) return nullptr;
  const ScopedValue computation(Computation::GetThreadState().computation, nullptr);
  return AddCatalog(image, sql::Catalog::Decode(image, newest_.get(), database_id_));
}

Task<CatalogCache::CatalogResult> CatalogCache::LoadCatalog(
    std::shared_ptr<const CatalogImage> image) {
  std::shared_ptr<std::optional<CatalogResult>> result;
  // One decoding runs at a time, because the next version most likely includes the same change.
  while (true) {
    CO_ASSIGN_OR_RETURN(auto catalog, FindCatalog(*image));
    if (catalog != nullptr) co_return catalog;
    if (pending_result_ == nullptr) break;
    result = pending_result_;
    co_await decoding_finished_.Wait();
  }
  result = pending_result_ = std::make_shared<std::optional<CatalogResult>>();
  if (worker_ == nullptr) worker_ = loop_.CreateWorker({"catalog", 1});
  RunBlockingCall(
      *worker_,
      [image, base = newest_, id = database_id_] {
        return sql::Catalog::Decode(*image, base.get(), id);
      },
      [this, image](CatalogResult catalog) {
        std::exchange(pending_result_, nullptr)->emplace(AddCatalog(*image, std::move(catalog)));
        decoding_finished_.NotifyAll();
      });
  co_await decoding_finished_.Wait();
  co_return **result;
}

CatalogCache::CatalogResult CatalogCache::ComputeCatalog(const CatalogImage& image) {
  ASSIGN_OR_RETURN(auto catalog, FindCatalog(image));
  if (catalog != nullptr) return catalog;
  return AddCatalog(image, sql::Catalog::Decode(image, newest_.get(), database_id_));
}

bool CatalogCache::HasLargeChange(const CatalogImage& image) const {
  size_t size = 0;
  for (const ObjectId id : image.definitions.ListDifferences(newest_image_.definitions)) {
    if (const auto* definition = image.definitions.Find(id)) size += (*definition)->bytes.size();
  }
  return size > kMaxChangeSizeOnLoop;
}

CatalogCache::CatalogResult CatalogCache::AddCatalog(const CatalogImage& image,
                                                     CatalogResult catalog) {
  if (!catalog.IsOk()) return catalog;
  std::erase_if(catalogs_, [](const auto& entry) { return entry.second.expired(); });
  if (auto cached = catalogs_[image.version].lock()) return cached;
  catalogs_[image.version] = *catalog;
  if (newest_ == nullptr || image.version > newest_image_.version) {
    newest_ = *catalog;
    newest_image_ = image;
  }
  return catalog;
}

}  // namespace snapshard
