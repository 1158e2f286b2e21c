#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "common/metrics.h"
#include "runtime/event_loop.h"
#include "txn/group_command.h"

namespace snapshard::datanode {

// Counts a primary's accesses to each bucket. Only for the loop's thread.
class BucketLoadMeter {
 public:
  using ReplySender = Function<void(const SampleBucketLoad::Reply&)>;

  explicit BucketLoadMeter(EventLoop& loop) : loop_(loop) {}
  ~BucketLoadMeter();

  // A `bucket` from kBucketCount on stands for a range, or a row that is in no single bucket.
  void RecordRead(BucketId bucket) { ++counts_[std::min(bucket, kBucketCount)].read_count; }
  void RecordWrite(BucketId bucket) { ++counts_[std::min(bucket, kBucketCount)].write_count; }
  // Sends the rates of the next second. Requests share a running sample.
  void StartSample(ReplySender send_reply);

 private:
  // They wrap around.
  struct Counts {
    uint32_t read_count = 0;
    uint32_t write_count = 0;
  };

  void FinishSample();
  void SampleGauge();

  EventLoop& loop_;
  std::vector<Counts> counts_{kBucketCount + 1};
  std::vector<Counts> sample_start_counts_;
  TimePoint sample_start_time_;
  std::vector<ReplySender> sample_senders_;
  std::unique_ptr<Timer> sample_timer_ = loop_.CreateTimer([this] { FinishSample(); });
  std::vector<Counts> exported_counts_;
  GaugeSampler gauge_sampler_{[this] { SampleGauge(); }};
};

}  // namespace snapshard::datanode
