#pragma once

#include <boost/intrusive/list.hpp>

#include <memory>
#include <variant>

#include "runtime/event_loop.h"
#include "txn/bucket_layout.h"
#include "txn/catalog_image.h"
#include "txn/delta.h"
#include "txn/retention.h"
#include "txn/snapshot_mirror.h"
#include "txn/transaction.h"

namespace snapshard::coordinator {

// A snapshot that has been in use for this long is pinned.
// Data nodes keep the row versions above the horizon in memory, and write those of a pinned
// snapshot to disk. So this bounds their memory, and should exceed nearly every transaction.
inline constexpr std::chrono::seconds kPinAge{5};

// The snapshot and catalog that the transactions of one batch share. Cleanup keeps the row
// versions that the snapshot can see for as long as this object exists.
struct SharedSnapshot
    : RetainedSnapshot,
      boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  Snapshot snapshot;
  std::shared_ptr<const CatalogImage> catalog;
  std::shared_ptr<const BucketMap> bucket_map;
  uint64_t route_revision = 0;  // Differs between snapshots that may have different primaries.
  TimePoint creation_time;
};

// A proxy's copy of the manager's state: the latest snapshot and catalog, and the snapshots that
// are in use.
class SnapshotCache {
 public:
  explicit SnapshotCache(GroupId initial_group_count)
      : layout_(CreateInitialLayout(initial_group_count)) {}

  const BucketMap& GetBucketMap() const { return layout_->map; }
  const BucketLayout& GetLayout() const { return *layout_; }
  // Returns the current map in place of one that no retained snapshot has.
  std::shared_ptr<const BucketMap> ShareBucketMap(SnapshotVersion version) const;
  // Precedes the Update() that came with it.
  void SetLayout(std::shared_ptr<const BucketLayout> layout) { layout_ = std::move(layout); }
  void RecordRouteChange() { ++route_revision_; }

  const Snapshot& GetLatest() const { return mirror_.GetLatest(); }
  const std::shared_ptr<const CatalogImage>& GetCatalog() const { return catalog_; }
  // Returns nothing unless the transaction has finished recently.
  std::optional<SnapshotVersion> FindFinishVersion(TransactionId transaction_id) const {
    return mirror_.FindFinishVersion(transaction_id);
  }

  // A null `catalog` means that it has not changed.
  // Requires: deltas start right after the latest version, and a snapshot is not below it.
  void Update(const std::variant<DeltaRange, Snapshot>& update, const CatalogDelta* catalog);
  std::shared_ptr<const SharedSnapshot> ShareLatest(TimePoint now);
  // Pins a snapshot of another transaction while `user` exists.
  void PinImportedSnapshot(PinnedSnapshot pin, std::weak_ptr<const RetainedSnapshot> user);
  // Pins the snapshots that have been in use for long, so that the horizon can pass them.
  Retention ComputeRetention(TimePoint now) const;

 private:
  SnapshotMirror mirror_;
  std::shared_ptr<const BucketLayout> layout_;
  std::shared_ptr<const CatalogImage> catalog_ = std::make_shared<CatalogImage>();
  uint64_t route_revision_ = 0;
  // Oldest first.
  boost::intrusive::list<SharedSnapshot, boost::intrusive::constant_time_size<false>> in_use_;
  std::vector<std::pair<PinnedSnapshot, std::weak_ptr<const RetainedSnapshot>>> imported_pins_;
};

}  // namespace snapshard::coordinator
