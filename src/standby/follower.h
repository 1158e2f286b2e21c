#pragma once

#include "common/metrics.h"
#include "standby/batch_reader.h"

namespace snapshard::standby {

struct FollowerOptions {
  Duration poll_interval = std::chrono::milliseconds(100);
  size_t batch_size = size_t{2} << 20;  // As in BatchReader.
};

// A coordinator's part of a standby cluster. It applies the source's archive unless another one
// does so. It ends once it finds that the cluster is no standby.
class Follower {
 public:
  Follower(NodeEnvironment& environment, TransactionService& service, archive::ObjectStore& store,
           const FollowerOptions& options = {});

  // Of the last attempt to apply a batch.
  const Status& GetStatus() const { return status_; }

 private:
  Task<> Run();
  // Returns the delay before the next round, or nothing if the cluster is no standby.
  Task<Result<std::optional<Duration>>> RunRound();
  // Whether another coordinator has committed a batch recently.
  bool IsOtherFollowerActive(const Progress& progress);
  Task<Status> ApplyBatch(StandbyTransaction& standby);
  Task<Status> WriteRows(StandbyTransaction& standby);
  // Destroys the transaction once a promotion has redefined the marker.
  Task<> AbortAtPromotion(StandbyTransaction& standby);

  NodeEnvironment& environment_;
  TransactionService& service_;
  archive::ObjectStore& store_;
  const FollowerOptions options_;
  std::optional<BatchReader> reader_;
  uint64_t batch_count_ = 0;  // Of the last Progress that was read or committed.
  TimePoint takeover_time_ = TimePoint::min();
  TimePoint next_empty_batch_time_ = TimePoint::min();
  std::optional<archive::Timestamp> applied_time_;
  Status status_;
  GaugeSampler sampler_;
  Task<> task_;
  std::vector<std::unique_ptr<Worker>> workers_;  // Last, because their jobs use the other members.
};

}  // namespace snapshard::standby
