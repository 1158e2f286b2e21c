#include "datanode/replica_reader.h"

#include "runtime/blocking_call.h"
#include "storage/key_range.h"

namespace snapshard::datanode {
namespace {

constexpr SliceLimit kChunkLimit{.key_count = 1024};
// A chunk is bounded in keys and in bytes.
constexpr size_t kChunkCountPerSlice = 32;

Error MakeNotStoredError() {
  return MakeError(sql_state::kObjectNotInPrerequisiteState,
                   "it has not stored all commits of the snapshot");
}

}  // namespace

void ReplicaReader::ReadSlice(Snapshot snapshot, LogIndex prepared_index, KeyRange range,
                              RowVisitor visitor, Completion done) {
  // First, because the layout of a member that lags may be that of a resize that has ended.
  if (state_.GetAppliedIndex() < prepared_index) return done(MakeNotStoredError());
  const BucketLayout& layout = state_.GetLayout();
  if (layout.resize || environment_.node_id.group >= layout.map.group_count ||
      layout.FindMap(snapshot.GetVersion()) == nullptr) {
    return done(MakeError(sql_state::kObjectInUse,
                          "groups are being added or removed, or have been since the snapshot"));
  }
  if (!state_.CanServeMap(layout.map.version) || !state_.HasStoredCommitsOf(snapshot)) {
    return done(MakeNotStoredError());
  }
  if (worker_ == nullptr) {
    worker_ = environment_.loop.CreateWorker({.name = "verify", .is_low_priority = true});
  }
  completions_.push_back(std::move(done));
  const SnapshotVersion version = snapshot.GetVersion();
  RunBlockingCall(
      *worker_,
      [this, snapshot = std::move(snapshot),
       buckets = state_.GetBuckets(state_.GetLayout().map.version), range = std::move(range),
       visitor = std::move(visitor)]() mutable {
        return VisitRows({snapshot, *buckets}, range, visitor);
      },
      [this, version](Result<KeyRange> result) { FinishSlice(version, std::move(result)); });
}

Result<KeyRange> ReplicaReader::VisitRows(const RowReader& reader, KeyRange range,
                                          RowVisitor& visitor) const {
  const RowStore& store = state_.GetRowStore();
  StoredSlice newest;
  RowRun superseded;
  std::vector<KeyValue> spare_rows;
  for (size_t count = 0; count < kChunkCountPerSlice && !IsEmpty(range); ++count) {
    KeyRange chunk = range;
    // The snapshot's commits are stored, so a finished writer that is undecided here has aborted.
    RETURN_IF_ERROR(
        store.ScanNewest(chunk, reader, kChunkLimit, ReadMode::kSequential, newest).GetStatus());
    if (state_.IsBelowHorizon(reader.snapshot.GetVersion())) {
      RETURN_IF_ERROR(store.ScanSuperseded(chunk, reader,
                                           {kChunkLimit.key_count + newest.key_count},
                                           ReadMode::kSequential, superseded));
      std::erase_if(newest.rows, [&](const KeyValue& row) { return !Contains(chunk, row.key); });
      superseded.MergeInto(chunk, newest.rows, spare_rows);
    }
    const auto tags = RowStore::ListTags(newest);
    for (const KeyValue& row : newest.rows) {
      const auto tag = tags.find(row.key);
      visitor(row, tag == tags.end() ? kUnknownBucket : tag->second);
    }
    RemovePrefix(range, chunk);
  }
  return range;
}

void ReplicaReader::FinishSlice(SnapshotVersion version, Result<KeyRange> remaining_range) {
  if (!remaining_range.IsOk()) return environment_.stop_node(remaining_range.GetStatus());
  Completion done = std::move(completions_.front());
  completions_.pop_front();
  if (state_.IsRetained(version)) return done(std::move(remaining_range));
  done(MakeError(sql_state::kSnapshotTooOld, "snapshot version {} is no longer retained", version));
}

void ReplicaReader::CancelReads() {
  worker_.reset();
  for (Completion& done : std::exchange(completions_, {})) done(MakeNotStoredError());
}

}  // namespace snapshard::datanode
