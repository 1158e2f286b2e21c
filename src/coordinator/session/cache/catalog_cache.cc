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
  if (pending_result_ == nullptr) worker_ = nullptr;  // An idle database keeps no thread.
  co_return **result;
}

CatalogCache::CatalogResult CatalogCache::ComputeCatalog(const CatalogImage& image) {
  ASSIGN_OR_RETURN(auto catalog, FindCatalog(image));
  if (catalog != nullptr) return catalog;
  return AddCatalog(image, sql::Catalog::Decode(image, newest_.get(), database_id_));
}

CatalogCache::CatalogResult CatalogCache::ApplyPrivileges(
    const std::shared_ptr<const sql::Catalog>& base, const sql::Catalog& newer) {
  const auto entry = updated_catalogs_.find(base);
  if (entry != updated_catalogs_.end() && entry->second.newer_version == newer.GetVersion())
    return entry->second.catalog != nullptr ? entry->second.catalog : base;
  for (const auto& [id, bytes] : base->GetUncommittedChange().definitions) {
    if (base->IsCommitted(id) && newest_image_.HasChangedSince(id, base->GetVersion()))
      return MakeConcurrentSchemaChangeError();
  }
  const CatalogChange change = base->ComputePrivilegeChange(newer);
  std::shared_ptr<sql::Catalog> updated;
  if (!change.definitions.empty()) {
    updated = std::make_shared<sql::Catalog>(*base);
    RETURN_IF_ERROR(updated->Apply(change));
  }
  std::erase_if(updated_catalogs_, [](const auto& other) { return other.first.expired(); });
  updated_catalogs_[base] = {newer.GetVersion(), updated};
  return updated != nullptr ? updated : base;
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
