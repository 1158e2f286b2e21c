#include "datanode/request_snapshot.h"

#include <algorithm>
#include <utility>

#include "common/metrics.h"

namespace snapshard::datanode {
namespace {

constexpr size_t kMaxWholeSnapshotCount = 16;

Counter status_query_counter("data_status_queries_total",
                             "Requests that asked which recent writers their snapshot sees.");
Counter whole_snapshot_counter("data_whole_snapshots_total",
                               "Requests that asked for the whole list of their snapshot.");

}  // namespace

RequestSnapshot::RequestSnapshot(EventLoop& loop, SnapshotSource& source,
                                 const data_protocol::Execute& message,
                                 Function<void(std::vector<TransactionId>)> send_miss)
    : writers_(source.writers_),
      send_miss_(std::move(send_miss)),
      snapshot_(message.snapshot, *this),
      answered_(loop) {
  const SnapshotVersion version = message.snapshot.version;
  source.writers_.RecordManagerVersion(version);
  source.max_xmin_ = std::max(source.max_xmin_, snapshot_.GetXmin());
  if (version >= writers_.GetMinVersion()) {
    source.restricted_snapshots_.push_back(*this);
  } else if (const Snapshot* whole = source.FindWholeSnapshot(version)) {
    HandleWholeSnapshot(*whole);
  }
}

WriterStatus RequestSnapshot::GetStatus(TransactionId transaction_id) const {
  if (is_whole_ || transaction_id < snapshot_.GetXmin() || transaction_id >= snapshot_.GetXmax()) {
    return snapshot_.IsVisible(transaction_id) ? WriterStatus::kFinished : WriterStatus::kInFlight;
  }
  return writers_.GetStatus(transaction_id, snapshot_.GetVersion());
}

bool RequestSnapshot::IsInFlight(TransactionId transaction_id) const {
  const WriterStatus status = writers_.GetStatus(transaction_id, snapshot_.GetVersion());
  if (status == WriterStatus::kUnknown &&
      (assumed_ids_.empty() || assumed_ids_.back() != transaction_id)) {
    assumed_ids_.push_back(transaction_id);
  }
  return status != WriterStatus::kFinished;
}

RequestSnapshot::ScanSnapshot RequestSnapshot::BuildScanSnapshot() const {
  if (is_whole_) return {snapshot_};
  std::vector<TransactionId> ids;
  for (const TransactionId id : writers_.GetSpillerIds()) {
    if (id < snapshot_.GetXmax() && !snapshot_.IsVisible(id)) ids.push_back(id);
  }
  return {Snapshot(snapshot_.GetVersion(), snapshot_.GetXmax(), ids), writers_.GetSpillerCount()};
}

bool RequestSnapshot::HasIdWithStatus(const std::vector<TransactionId>& ids,
                                      WriterStatus status) const {
  return std::ranges::any_of(ids, [&](TransactionId id) { return GetStatus(id) == status; });
}

Task<bool> RequestSnapshot::ValidateAssumptions() {
  if (HasIdWithStatus(assumed_ids_, WriterStatus::kUnknown)) co_await ResolveUnknownStatuses();
  if (HasIdWithStatus(assumed_ids_, WriterStatus::kFinished)) co_return false;
  assumed_ids_.clear();
  co_return true;
}

void RequestSnapshot::RequestUnknownStatuses() {
  if (is_whole_ || requested_ids_) return;
  requested_ids_ = writers_.ListUnknownIds(snapshot_.GetVersion(), snapshot_.GetXmax());
  if (requested_ids_->empty()) return;
  status_query_counter.Increment();
  send_miss_(*requested_ids_);
}

Task<> RequestSnapshot::ResolveUnknownStatuses() {
  RequestUnknownStatuses();
  if (is_whole_) co_return;
  while (HasIdWithStatus(*requested_ids_, WriterStatus::kUnknown)) co_await answered_.Wait();
  requested_ids_->clear();
}

void RequestSnapshot::RequestWhole() {
  if (is_whole_ || std::exchange(is_whole_requested_, true)) return;
  whole_snapshot_counter.Increment();
  send_miss_({});
}

Task<> RequestSnapshot::FetchWhole() {
  RequestWhole();
  while (!is_whole_) co_await answered_.Wait();
}

void RequestSnapshot::HandleWholeSnapshot(const Snapshot& snapshot) {
  if (is_whole_ || snapshot.GetVersion() != snapshot_.GetVersion()) return;
  snapshot_ = snapshot;
  is_whole_ = true;
  unlink();
  answered_.NotifyAll();
}

const Snapshot* SnapshotSource::FindWholeSnapshot(SnapshotVersion version) {
  const auto position = std::ranges::find(whole_snapshots_, version, &Snapshot::GetVersion);
  if (position == whole_snapshots_.end()) return nullptr;
  std::rotate(whole_snapshots_.begin(), position, position + 1);
  return &whole_snapshots_.front();
}

void SnapshotSource::AddWholeSnapshot(const Snapshot& snapshot) {
  if (FindWholeSnapshot(snapshot.GetVersion()) != nullptr) return;
  if (whole_snapshots_.size() == kMaxWholeSnapshotCount) whole_snapshots_.pop_back();
  whole_snapshots_.insert(whole_snapshots_.begin(), snapshot);
}

void SnapshotSource::AdvanceHorizon(SnapshotVersion horizon) {
  SnapshotVersion min_version = horizon;
  for (RequestSnapshot& snapshot : restricted_snapshots_) {
    if (snapshot.Get().GetVersion() >= horizon) continue;
    min_version = std::min(min_version, snapshot.Get().GetVersion());
    snapshot.RequestWhole();
  }
  writers_.DropThrough(min_version);
}

}  // namespace snapshard::datanode
