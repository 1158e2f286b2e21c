#include "txn/snapshot_mirror.h"

#include <algorithm>
#include <ranges>

#include "common/codec.h"

namespace snapshard {
namespace {

// A table has room for this many new IDs per ID in flight, which amortizes the copy of the list to
// a fraction of an ID per transaction.
constexpr size_t kNewIdsPerBaseId = 4;
constexpr size_t kMinNewIdCapacity = 4096;

Error MakeMalformedDeltaError(SnapshotVersion version) {
  return MakeError(sql_state::kDataCorrupted, "snapshot delta {} is malformed or missing", version);
}

}  // namespace

const Snapshot* SnapshotMirror::Find(SnapshotVersion version) const {
  // Without a gap since `version`, its index follows from the latest version.
  const uint64_t distance = GetLatest().version_ - version;
  if (distance < snapshots_.size()) {
    const Snapshot& candidate = snapshots_[snapshots_.size() - 1 - distance];
    if (candidate.version_ == version) return &candidate;
  }
  const auto position = std::ranges::lower_bound(snapshots_, version, {}, &Snapshot::version_);
  return position != snapshots_.end() && position->version_ == version ? &*position : nullptr;
}

Status SnapshotMirror::ApplyDeltas(const DeltaRange& deltas) {
  Decoder decoder(deltas.bytes);
  for (SnapshotVersion version = deltas.first_version; !decoder.IsAtEnd(); ++version) {
    const auto encoded_delta = decoder.Read<std::string_view>();
    const SnapshotVersion next_version = GetLatest().version_ + 1;
    if (decoder.HasFailed() || version > next_version) return MakeMalformedDeltaError(next_version);
    if (version == next_version) RETURN_IF_ERROR(ApplyDelta(encoded_delta));
  }
  return {};
}

Status SnapshotMirror::ApplyDelta(std::string_view encoded_delta) {
  const Snapshot& previous = GetLatest();
  Snapshot next;
  next.version_ = previous.version_ + 1;
  if (!DecodeDelta(encoded_delta, previous.xmax_, delta_) ||
      std::ranges::any_of(delta_.finished_ids,
                          [&](TransactionId id) { return previous.IsVisible(id); })) {
    return MakeMalformedDeltaError(next.version_);
  }
  next.xmax_ = previous.xmax_ + delta_.begin_count;

  if (table_ == nullptr || !table_->CanRepresent(next.version_, next.xmax_)) {
    const std::vector<TransactionId> ids = previous.ListInFlightIds();
    const size_t capacity = kMinNewIdCapacity + kNewIdsPerBaseId * ids.size() + delta_.begin_count;
    table_ = std::make_shared<InFlightTable>(previous.version_, previous.xmax_, ids, capacity);
  }
  for (const TransactionId id : delta_.finished_ids) table_->Finish(id, next.version_);
  next.xmin_ = table_->FindFirstInFlight(previous.xmin_, next.xmax_, next.version_);
  next.table_ = table_;
  snapshots_.push_back(std::move(next));
  return {};
}

void SnapshotMirror::Insert(const Snapshot& snapshot) {
  const auto position =
      std::ranges::lower_bound(snapshots_, snapshot.version_, {}, &Snapshot::version_);
  if (position == snapshots_.end()) {
    table_ = nullptr;
  } else if (position->version_ == snapshot.version_) {
    return;
  }
  snapshots_.insert(position, snapshot);
}

void SnapshotMirror::DropUnretained(const Retention& retention) {
  const auto end = std::ranges::lower_bound(snapshots_.begin(), snapshots_.end() - 1,
                                            retention.horizon, {}, &Snapshot::version_);
  auto first_kept = end;
  size_t table_size = 0;
  for (Snapshot& snapshot : std::ranges::subrange(snapshots_.begin(), end) | std::views::reverse) {
    if (!std::ranges::binary_search(retention.pinned_snapshots, snapshot.version_, {},
                                    &PinnedSnapshot::version))
      continue;
    if (snapshot.table_ != nullptr && snapshot.table_ != first_kept->table_)
      table_size += snapshot.table_->GetMemorySize();
    if (table_size > kMaxPinnedTableSize) break;
    std::swap(*--first_kept, snapshot);
  }
  snapshots_.erase(snapshots_.begin(), first_kept);
}

}  // namespace snapshard
