#include "coordinator/transaction/snapshot_cache.h"

namespace snapshard::coordinator {
namespace {

constexpr size_t kRetainedDeltaSize = size_t{1} << 18;
constexpr size_t kRetainedUpdateCount = 64;

}  // namespace

SnapshotCache::SnapshotCache() : deltas_(kRetainedDeltaSize) {}

void SnapshotCache::Update(const std::variant<DeltaRange, Snapshot>& update,
                           const CatalogDelta* catalog) {
  if (const auto* deltas = std::get_if<DeltaRange>(&update)) {
    CHECK_OK(mirror_.ApplyDeltas(*deltas));
    deltas_.AppendRange(*deltas);
  } else {
    const auto& snapshot = std::get<Snapshot>(update);
    CHECK_GE(snapshot.GetVersion(), GetLatest().GetVersion());
    mirror_.Insert(snapshot);
    deltas_.Reset(snapshot.GetVersion());
  }
  const SnapshotVersion version = GetLatest().GetVersion();
  mirror_.DropUnretained({.horizon = version});
  if (update_versions_.empty() || update_versions_.back() < version)
    update_versions_.push_back(version);
  if (update_versions_.size() > kRetainedUpdateCount) update_versions_.pop_front();
  if (catalog == nullptr) return;
  auto image = std::make_shared<CatalogImage>(*catalog_);
  image->ApplyDelta(*catalog);
  catalog_ = std::move(image);
}

SnapshotVersion SnapshotCache::FindEarlierUpdate(SnapshotVersion version, size_t delta_size,
                                                 SnapshotVersion min_version) const {
  const auto last = std::make_reverse_iterator(std::ranges::lower_bound(update_versions_, version));
  for (auto update = last; update != update_versions_.rend() && *update > min_version; ++update) {
    const std::optional<DeltaRange> deltas = deltas_.GetRange(*update, *last);
    if (deltas && deltas->bytes.size() >= delta_size) return *update;
  }
  return min_version;
}

std::shared_ptr<const SharedSnapshot> SnapshotCache::ShareLatest(TimePoint now) {
  auto shared = std::make_shared<SharedSnapshot>();
  shared->snapshot = GetLatest();
  shared->catalog = catalog_;
  shared->creation_time = now;
  in_use_.push_back(*shared);
  return shared;
}

Retention SnapshotCache::ComputeRetention(TimePoint now) const {
  Retention retention{.horizon = GetLatest().GetVersion()};
  for (const SharedSnapshot& shared : in_use_) {
    if (now - shared.creation_time < kPinAge) {
      retention.horizon = shared.snapshot.GetVersion();
      break;
    }
    retention.pinned_snapshots.push_back({shared.snapshot.GetVersion(), shared.snapshot.GetXmax()});
  }
  return retention;
}

}  // namespace snapshard::coordinator
