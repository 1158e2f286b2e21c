#pragma once

#include <deque>
#include <memory>

#include "datanode/group_state.h"

namespace snapshard::datanode {

// Reads a snapshot's rows from the store of one member, which may be a standby, on a worker of low
// priority. It uses no overlay, and instead requires that the snapshot's commits have been stored.
class ReplicaReader {
 public:
  // Called on the worker, with views that are valid only during the call.
  using RowVisitor = Function<void(const KeyValue&, BucketId)>;
  // Receives the rest of the range.
  using Completion = Function<void(Result<KeyRange>)>;

  ReplicaReader(NodeEnvironment& environment, const GroupState& state)
      : environment_(environment), state_(state) {}

  // Visits a bounded prefix of `range`. `prepared_index` is an index up to which the log has the
  // prepares of all commits in `snapshot`. Fails with 55000 until this member has stored those
  // commits, and with 72000 if the snapshot is not retained.
  void ReadSlice(Snapshot snapshot, LogIndex prepared_index, KeyRange range, RowVisitor visitor,
                 Completion done);
  const BucketMap& GetBucketMap() const { return state_.GetLayout().map; }

  // Waits for the running slice, and fails all outstanding ones with 55000.
  void CancelReads();

 private:
  Result<KeyRange> VisitRows(const RowReader& reader, KeyRange range, RowVisitor& visitor) const;
  void FinishSlice(SnapshotVersion version, Result<KeyRange> remaining_range);

  NodeEnvironment& environment_;
  const GroupState& state_;
  std::deque<Completion> completions_;
  std::unique_ptr<Worker> worker_;  // Null until the first read.
};

}  // namespace snapshard::datanode
