#include "coordinator/transaction/snapshot_cache.h"

namespace snapshard::coordinator {
namespace {

// For FindFinishVersion().
constexpr SnapshotVersion kRetainedVersionCount = 1024;

}  // namespace

void SnapshotCache::Update(const std::variant<DeltaRange, Snapshot>& update,
                           const CatalogDelta* catalog) {
  if (const auto* deltas = std::get_if<DeltaRange>(&update)) {
    CHECK_OK(mirror_.ApplyDeltas(*deltas));
  } else {
    const auto& snapshot = std::get<Snapshot>(update);
    CHECK_GE(snapshot.GetVersion(), GetLatest().GetVersion());
    mirror_.Insert(snapshot);
  }
  const SnapshotVersion version = GetLatest().GetVersion();
  mirror_.DropUnretained({.horizon = version - std::min(version, kRetainedVersionCount)});
  if (catalog == nullptr) return;
  auto image = std::make_shared<CatalogImage>(*catalog_);
  image->ApplyDelta(*catalog);
  catalog_ = std::move(image);
}

std::shared_ptr<const SharedSnapshot> SnapshotCache::ShareLatest(TimePoint now) {
  auto shared = std::make_shared<SharedSnapshot>();
  shared->snapshot = GetLatest();
  shared->catalog = catalog_;
  shared->bucket_map = ShareBucketMap(GetLatest().GetVersion());
  shared->route_revision = route_revision_;
  shared->creation_time = now;
  in_use_.push_back(*shared);
  return shared;
}

std::shared_ptr<const BucketMap> SnapshotCache::ShareBucketMap(SnapshotVersion version) const {
  const BucketMap* map = layout_->FindMap(version);
  return {layout_, map != nullptr ? map : &layout_->map};
}

void SnapshotCache::PinImportedSnapshot(PinnedSnapshot pin,
                                        std::weak_ptr<const RetainedSnapshot> user) {
  std::erase_if(imported_pins_, [](const auto& entry) { return entry.second.expired(); });
  imported_pins_.emplace_back(pin, std::move(user));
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
  for (const auto& [pin, user] : imported_pins_) {
    if (!user.expired()) retention.AddPin(pin);
  }
  return retention;
}

}  // namespace snapshard::coordinator
