#include "runtime/stall_monitor.h"

#include <algorithm>
#include <cmath>

namespace snapshard {
namespace {

using namespace std::chrono_literals;

// A thread waits this long for a core that about 10, or about 40, other threads keep busy.
constexpr Duration kMinStallDuration = 40ms;
constexpr Duration kMinLongStallDuration = 150ms;
constexpr Duration kMaxSampleWeight = 1s;
constexpr std::chrono::duration<double> kAveragingTime = 2s;
// A sample misses the part of a stall before its deadline, so the interval is short after a stall.
constexpr Duration kMinInterval = 5ms;
constexpr Duration kMaxInterval = 150ms;
constexpr double kMaxIdleFraction = 0.01;

}  // namespace

StallMonitor::StallMonitor(EventLoop& loop)
    : loop_(loop), timer_(loop.CreateTimer([this] { FinishSample(); })) {
  StartSample();
}

// A fixed interval could always end between two periodic pauses.
void StallMonitor::StartSample() {
  start_time_ = loop_.GetTime();
  interval_ = kMinInterval;
  if (stalled_fraction_ <= kMaxIdleFraction)
    interval_ += Duration(loop_.GenerateRandom() % (kMaxInterval - kMinInterval).count());
  timer_->Start(interval_);
}

void StallMonitor::FinishSample() {
  const Duration duration = loop_.GetTime() - start_time_;
  const std::chrono::duration<double> delay = duration - interval_;
  const double fraction = delay >= kMinStallDuration ? delay / duration : 0;
  const double weight = 1 - std::exp(-std::min(duration, kMaxSampleWeight) / kAveragingTime);
  stalled_fraction_ += weight * (fraction - stalled_fraction_);
  long_stall_fraction_ +=
      weight * ((delay >= kMinLongStallDuration ? fraction : 0) - long_stall_fraction_);
  StartSample();
}

}  // namespace snapshard
