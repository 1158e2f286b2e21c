#include "coordinator/transaction/delta_feed.h"

#include <algorithm>

#include "common/metrics.h"

namespace snapshard::coordinator {
namespace {

// About the size of a whole snapshot with 20,000 IDs in flight.
constexpr size_t kMaxDeltaSize = size_t{20} << 10;
// A transaction adds two bytes and reaches at least one group. So during the overlap each group
// expects eight requests, and gets none with a probability of 0.03%.
constexpr size_t kOverlapSizePerGroup = 16;
constexpr size_t kOverlapGrowthFactor = 4;
constexpr size_t kOverlapDecayDivisor = 1024;

Counter gap_counter("coordinator_delta_gaps_total",
                    "Requests that waited a round trip for omitted snapshot deltas.");

}  // namespace

DeltaFeed::DeltaFeed(const SnapshotCache& snapshots, GroupId group_count)
    : snapshots_(snapshots),
      min_overlap_size_(kOverlapSizePerGroup * group_count),
      overlap_size_(min_overlap_size_) {}

std::optional<data_protocol::Request> DeltaFeed::Advance(const Snapshot& snapshot) {
  if (snapshot.GetVersion() <= sent_version_) return std::nullopt;
  SnapshotVersion known_version = std::exchange(sent_version_, snapshot.GetVersion());
  if (known_version != 0) {
    known_version = snapshots_.FindEarlierUpdate(sent_version_, overlap_size_, known_version);
    overlap_size_ =
        std::max(overlap_size_ - overlap_size_ / kOverlapDecayDivisor, min_overlap_size_);
  }
  if (const auto deltas = GetDeltasAfter(known_version)) return data_protocol::AddDeltas{*deltas};
  return data_protocol::AddSnapshot{snapshot};
}

std::optional<data_protocol::Request> DeltaFeed::FillGap(SnapshotVersion mirror_version) {
  if (mirror_version >= sent_version_) return std::nullopt;
  gap_counter.Increment();
  overlap_size_ = std::min(overlap_size_ * kOverlapGrowthFactor, kMaxDeltaSize);
  if (const auto deltas = GetDeltasAfter(mirror_version)) return data_protocol::AddDeltas{*deltas};
  return std::nullopt;
}

std::optional<DeltaRange> DeltaFeed::GetDeltasAfter(SnapshotVersion version) const {
  const auto deltas = snapshots_.GetDeltas().GetRange(version, sent_version_);
  return deltas && deltas->bytes.size() <= kMaxDeltaSize ? deltas : std::nullopt;
}

}  // namespace snapshard::coordinator
