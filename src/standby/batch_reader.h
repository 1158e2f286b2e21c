#pragma once

#include <set>
#include <span>

#include "standby/step_reader.h"
#include "standby/write_reader.h"

namespace snapshard::standby {

// What consecutive steps of the source have changed, apart from their rows.
struct Batch {
  bool has_steps = false;
  std::optional<CatalogChange> catalog_change;
  std::set<ObjectId> used_table_ids;
  SequencePositions sequences;
};

// Reads the source's archive in batches. After any failure it must be discarded.
class BatchReader {
 public:
  // `workers` run the blocking calls, and must be destroyed first. A batch ends with the step that
  // gives one group `batch_size` bytes of rows.
  BatchReader(EventLoop& loop, std::span<const std::unique_ptr<Worker>> workers,
              archive::ObjectStore& store, uint64_t cluster_id, size_t batch_size)
      : loop_(loop),
        workers_(workers),
        store_(store),
        cluster_id_(cluster_id),
        batch_size_(batch_size) {}

  // Returns the batch after `progress`, and advances that. Requires: `progress` has been committed,
  // and is the result of the previous call, if any.
  Task<Result<Batch>> ReadBatch(Progress& progress);
  // Whether TakeWrites() has more rows of the last batch.
  bool HasWrites() const;
  // Returns the next RowWrites of each group of `map`, which is the standby's.
  Task<Result<std::vector<std::string>>> TakeWrites(std::shared_ptr<const BucketMap> map);
  // Returns the first ID of a range of the standby that the source cannot reach, or nothing if that
  // of `own_id` is one. The source can skip IDs.
  Task<Result<std::optional<TransactionId>>> ReserveHigherIds(TransactionId own_id);

 private:
  // The entries that a step needs, and that their group's reader has not read.
  struct MissingEntries {
    GroupId group = 0;
    archive::IndexRange range;
  };

  Status Open(Progress& progress);
  // Adds and removes readers, for the source's groups in `progress`.
  void UpdateWriteReaders(const Progress& progress);
  // Requires: the last step that was read switches the map.
  Result<std::vector<uint32_t>> FindIncarnationsAfterSwitch() const;
  Status TakeSteps(Progress& progress, Batch& batch);
  Status AddStep(const SourceStep& step, Progress& progress, Batch& batch);
  std::optional<MissingEntries> FindMissingEntries(const SourceStep& step) const;
  // Fails unless the first of `steps_` only awaits the group's next upload.
  Status CheckAwaitsUpload(const MissingEntries& missing, const Batch& batch);
  // Completes the records of the step's transactions that began before the base backup.
  Status ReadEarlyTransactions(const SourceStep& step);
  // Calls `job` with each index below `count`, and waits for all calls.
  Task<Status> RunInParallel(size_t count, std::function<Status(size_t)> job);

  EventLoop& loop_;
  const std::span<const std::unique_ptr<Worker>> workers_;
  archive::ObjectStore& store_;
  const uint64_t cluster_id_;
  const size_t batch_size_;
  std::optional<StepReader> step_reader_;
  std::deque<SourceStep> steps_;
  std::optional<archive::GroupArchive> source_;  // Of its managers.
  std::vector<uint32_t> incarnations_;           // By group of the source, like the readers.
  std::vector<WriteReader> write_readers_;
  bool has_other_map_ = false;  // Whether the source's differs from the standby's in this batch.
  bool has_started_groups_ = false;
  std::vector<SnapshotVersion> overdue_versions_;  // By group.
  TimePoint next_head_read_time_ = TimePoint::min();
};

}  // namespace snapshard::standby
