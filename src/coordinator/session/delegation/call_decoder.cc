#include "coordinator/session/delegation/call_decoder.h"

#include <deque>

#include "coordinator/session/delegation/local_call.h"
#include "crypto/crypto.h"
#include "sql/executor/fragment.h"

namespace snapshard::delegation {
namespace {

// The base of the fragments that have no plan.
class PlanlessFragment : public Fragment {
 public:
  bool IsLargeScan() const final { return false; }
  Result<std::unique_ptr<FragmentExecution>> Start(std::string_view, uint64_t,
                                                   ShardAccess&) const final {
    return MakeError(sql_state::kDataCorrupted, "a part of a delegated call is no plan fragment");
  }
};

// The links of a data node share it.
struct EncodedCatalog final : PlanlessFragment {
  std::string digest;
  std::string bytes;  // Without the marker.
};

// The catalogs of one data node. Only for its loop's thread.
class CatalogStore {
 public:
  std::shared_ptr<const EncodedCatalog> AddCatalog(std::string_view fragment_bytes) {
    const std::string digest = ComputeSha256(fragment_bytes);
    if (auto catalog = FindCatalog(digest)) return catalog;
    std::erase_if(encoded_catalogs_, [](const auto& entry) { return entry.second.expired(); });
    auto catalog = std::make_shared<EncodedCatalog>();
    catalog->digest = digest;
    catalog->bytes = fragment_bytes.substr(kCallCatalogMarker.size());
    encoded_catalogs_[digest] = catalog;
    return catalog;
  }

  // Returns null unless a link holds it.
  std::shared_ptr<const EncodedCatalog> FindCatalog(const std::string& digest) const {
    const auto entry = encoded_catalogs_.find(digest);
    return entry == encoded_catalogs_.end() ? nullptr : entry->second.lock();
  }

  // May suspend a computation, as AddWork() does.
  Result<std::shared_ptr<DecodedCatalog>> DecodeCatalog(const EncodedCatalog& encoded) {
    if (auto decoded = FindDecodedCatalog(encoded.digest)) return decoded;
    ASSIGN_OR_RETURN(const CallCatalog message, Decode<CallCatalog>(encoded.bytes));
    if (message.image.base_version != 0)
      return MakeError(sql_state::kDataCorrupted, "the catalog of a call has base_version {}",
                       message.image.base_version);
    CatalogImage image;
    image.ApplyDelta(message.image);
    auto decoded = std::make_shared<DecodedCatalog>();
    ASSIGN_OR_RETURN(decoded->catalog, sql::Catalog::Decode(image, nullptr, message.database_id));
    // A concurrent call may have decoded it too.
    if (auto other = FindDecodedCatalog(encoded.digest)) return other;
    if (decoded_catalogs_.size() == kMaxDecodedCatalogCount) decoded_catalogs_.pop_back();
    return decoded_catalogs_.emplace_front(encoded.digest, std::move(decoded)).second;
  }

 private:
  // A link keeps the catalogs of earlier versions, and their plans are much larger than they.
  static constexpr size_t kMaxDecodedCatalogCount = 4;

  std::shared_ptr<DecodedCatalog> FindDecodedCatalog(const std::string& digest) const {
    for (const auto& [candidate, catalog] : decoded_catalogs_) {
      if (candidate == digest) return catalog;
    }
    return nullptr;
  }

  std::map<std::string, std::weak_ptr<const EncodedCatalog>> encoded_catalogs_;  // By digest.
  // With their digests, the newest first.
  std::deque<std::pair<std::string, std::shared_ptr<DecodedCatalog>>> decoded_catalogs_;
};

class RoutineFragment final : public PlanlessFragment, public CallFragment {
 public:
  RoutineFragment(std::shared_ptr<CatalogStore> store,
                  std::shared_ptr<const EncodedCatalog> catalog, CallDefinition definition)
      : store_(std::move(store)),
        catalog_(std::move(catalog)),
        definition_(std::make_shared<const CallDefinition>(std::move(definition))) {}

  const CallFragment* FindCall() const override { return this; }

  Task<Result<ResultChunk>> Run(std::string_view bytes, CallAccess& access) const override {
    CO_ASSIGN_OR_RETURN(const CallArguments arguments, Decode<CallArguments>(bytes));
    const auto catalog = store_->DecodeCatalog(*catalog_);
    if (!catalog.IsOk()) co_return MakeDeclinedCallError(catalog.GetStatus().GetError().message);
    const auto* routine =
        (*catalog)->catalog->Find<sql::RoutineDefinition>(definition_->routine_id);
    if (routine == nullptr || routine->IsTrigger() ||
        std::ssize(arguments.values) <=
            std::ranges::count_if(routine->parameters, &sql::RoutineParameter::IsInput))
      co_return MakeError(sql_state::kDataCorrupted, "malformed call of routine {}",
                          definition_->routine_id);
    CO_ASSIGN_OR_RETURN(const sql::Value result,
                        co_await RunLocalCall(**catalog, definition_, arguments, access));
    if (result.GetMemorySize() > kMaxCallValueSize)
      co_return MakeDeclinedCallError("its result is too large");
    co_return ResultChunk{.bytes = Encode(result), .row_count = 1};
  }

 private:
  std::shared_ptr<CatalogStore> store_;
  std::shared_ptr<const EncodedCatalog> catalog_;
  std::shared_ptr<const CallDefinition> definition_;
};

bool IsValidMap(const BucketMap& map) {
  return map.groups.size() == kBucketCount &&
         std::ranges::all_of(map.groups, [&](GroupId group) { return group < map.group_count; });
}

}  // namespace

FragmentDecoder CreateFragmentDecoder() {
  return [store = std::make_shared<CatalogStore>()](
             std::string_view bytes) -> Result<std::shared_ptr<const Fragment>> {
    if (bytes.starts_with(kCallCatalogMarker)) return store->AddCatalog(bytes);
    if (!bytes.starts_with(kCallDefinitionMarker)) return sql::DecodeFragment(bytes);
    ASSIGN_OR_RETURN(CallDefinition definition,
                     Decode<CallDefinition>(bytes.substr(kCallDefinitionMarker.size())));
    auto catalog = store->FindCatalog(definition.catalog_digest);
    if (catalog == nullptr || !IsValidMap(definition.bucket_map))
      return MakeError(sql_state::kDataCorrupted, "invalid definition of a call of routine {}",
                       definition.routine_id);
    return std::make_shared<const RoutineFragment>(store, std::move(catalog),
                                                   std::move(definition));
  };
}

}  // namespace snapshard::delegation
