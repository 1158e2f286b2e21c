#include "datanode/request_meter.h"

#include <algorithm>
#include <utility>

#include "common/metrics.h"

namespace snapshard::datanode {
namespace {

using namespace std::chrono_literals;

Counter read_counter("data_read_requests_total", "Fragments without locks that this primary ran.");
Counter locking_counter("data_locking_requests_total",
                        "Fragments with writes or row locks that this primary ran.");

}  // namespace

void RequestMeter::RecordRequest(bool acquires_locks) {
  (acquires_locks ? locking_counter : read_counter).Increment();
  ++request_count_;
  if (acquires_locks) ++locking_request_count_;
}

void RequestMeter::CompleteReport(TimePoint now, PlacementReport& report) {
  const uint64_t elapsed_ms = std::max<int64_t>((now - std::exchange(start_time_, now)) / 1ms, 1);
  const auto take_rate = [&](uint64_t& count) {
    return static_cast<uint32_t>(std::exchange(count, 0) * 1000 / elapsed_ms);
  };
  report.requests_per_second = take_rate(request_count_);
  report.locking_requests_per_second = take_rate(locking_request_count_);
}

}  // namespace snapshard::datanode
