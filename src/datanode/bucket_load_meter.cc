#include "datanode/bucket_load_meter.h"

#include <algorithm>
#include <utility>

namespace snapshard::datanode {
namespace {

constexpr Duration kSampleDuration = std::chrono::seconds(1);

Gauge busiest_bucket_gauge("data_busiest_bucket_ratio",
                           "The busiest bucket's share of this primary's reads and writes by key, "
                           "since the previous export.");

}  // namespace

BucketLoadMeter::~BucketLoadMeter() { busiest_bucket_gauge.Set(0.0); }

void BucketLoadMeter::StartSample(ReplySender send_reply) {
  sample_senders_.push_back(std::move(send_reply));
  if (sample_senders_.size() > 1) return;
  sample_start_counts_ = counts_;
  sample_start_time_ = loop_.GetTime();
  sample_timer_->Start(kSampleDuration);
}

void BucketLoadMeter::FinishSample() {
  const std::chrono::duration<double> duration = loop_.GetTime() - sample_start_time_;
  SampleBucketLoad::Reply loads;
  for (BucketId bucket = 0; bucket <= kBucketCount; ++bucket) {
    const uint32_t read_count =
        counts_[bucket].read_count - sample_start_counts_[bucket].read_count;
    const uint32_t write_count =
        counts_[bucket].write_count - sample_start_counts_[bucket].write_count;
    if (read_count == 0 && write_count == 0) continue;
    loads.push_back({bucket < kBucketCount ? std::optional(bucket) : std::nullopt,
                     read_count / duration.count(), write_count / duration.count()});
  }
  for (ReplySender& send_reply : std::exchange(sample_senders_, {})) send_reply(loads);
}

void BucketLoadMeter::SampleGauge() {
  exported_counts_.resize(counts_.size());
  double total_count = 0;
  double max_count = 0;
  for (BucketId bucket = 0; bucket < kBucketCount; ++bucket) {
    const Counts previous = std::exchange(exported_counts_[bucket], counts_[bucket]);
    const double count = counts_[bucket].read_count - previous.read_count +
                         counts_[bucket].write_count - previous.write_count;
    total_count += count;
    max_count = std::max(max_count, count);
  }
  busiest_bucket_gauge.Set(max_count / std::max(total_count, 1.0));
}

}  // namespace snapshard::datanode
