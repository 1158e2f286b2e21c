#pragma once

#include <vector>

#include "datanode/bucket_load_meter.h"
#include "datanode/erasure_driver.h"
#include "runtime/lifetime.h"
#include "storage/version_overlay.h"

namespace snapshard::datanode {

// Runs the GroupCommands of a primary.
class CommandHandler {
 public:
  using ReplySender = Function<void(const Result<std::string>& encoded_reply)>;

  CommandHandler(EventLoop& loop, const GroupState& state, const VersionOverlay& overlay,
                 ReplicatedLog& log, LogWriter& log_writer, Worker& scan_worker,
                 Worker& sampling_worker)
      : loop_(loop),
        state_(state),
        overlay_(overlay),
        log_(log),
        scan_worker_(scan_worker),
        sampling_worker_(sampling_worker),
        erasure_driver_(state, log, log_writer) {}

  ErasureDriver& GetErasureDriver() { return erasure_driver_; }
  BucketLoadMeter& GetBucketLoadMeter() { return bucket_load_meter_; }
  void RunCommand(const GroupCommand& command, ReplySender send_reply);

 private:
  void Run(const EraseDeletedValues& command, ReplySender send_reply);
  void Run(const EstimateStorageSize& command, ReplySender send_reply);
  void Run(const SampleHotKeys& command, ReplySender send_reply);
  void Run(const SampleBucketLoad& command, ReplySender send_reply);
  void Run(const SampleRows& command, ReplySender send_reply);
  void FinishSample();

  EventLoop& loop_;
  const GroupState& state_;
  const VersionOverlay& overlay_;
  const ReplicatedLog& log_;
  Worker& scan_worker_;
  // A statement can wait for SampleRows, so it has the normal priority, unlike `scan_worker_`.
  Worker& sampling_worker_;
  ErasureDriver erasure_driver_;
  BucketLoadMeter bucket_load_meter_{loop_};
  // A sample is read from the log, so transactions do no work for it. Requests share a running one.
  std::vector<ReplySender> sample_senders_;
  LogIndex sample_start_index_ = 0;
  TimePoint sample_start_time_;
  std::unique_ptr<Timer> sample_timer_ = loop_.CreateTimer([this] { FinishSample(); });
  Lifetime lifetime_;
};

}  // namespace snapshard::datanode
