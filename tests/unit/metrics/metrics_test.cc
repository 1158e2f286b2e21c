#include "common/metrics.h"

#include <gmock/gmock.h>

#include <thread>
#include <vector>

namespace snapshard {
namespace {

using testing::HasSubstr;

Counter event_counter("counter_events_total", "Events.");
Gauge age_gauge("gauge_age_seconds", "Age.");
Histogram latency_histogram("histogram_latency_seconds", "Latency.");

std::string FormatSubsystem(std::string_view subsystem) { return FormatMetrics({&subsystem, 1}); }

TEST(MetricsTest, CounterSumsAllThreads) {
  std::vector<std::jthread> threads(20);
  for (std::jthread& thread : threads) {
    thread = std::jthread([] {
      for (int count = 0; count < 1000; ++count) event_counter.Increment();
    });
  }
  threads.clear();
  EXPECT_EQ(FormatSubsystem("counter"),
            "# HELP snapshard_counter_events_total Events.\n"
            "# TYPE snapshard_counter_events_total counter\n"
            "snapshard_counter_events_total 20000\n");
}

TEST(MetricsTest, SamplerRunsOnlyWhileItExists) {
  {
    const GaugeSampler sampler([] { age_gauge.Set(std::chrono::milliseconds(1500)); });
    EXPECT_THAT(FormatSubsystem("gauge"), HasSubstr("snapshard_gauge_age_seconds 1.5\n"));
  }
  age_gauge.Add(1);
  EXPECT_THAT(FormatSubsystem("gauge"), HasSubstr("snapshard_gauge_age_seconds 2.5\n"));
}

TEST(MetricsTest, HistogramBoundsAreInclusiveAndCumulative) {
  for (const int64_t duration_ns : {-1L, 32'768L, 32'769L, 1L << 35, 1L << 40}) {
    latency_histogram.Record(std::chrono::nanoseconds(duration_ns));
  }
  for (const char* sample : {R"({le="3.2768e-05"} 2)", R"({le="6.5536e-05"} 3)",
                             R"({le="34.359738368"} 4)", R"({le="+Inf"} 5)", "_count 5"}) {
    EXPECT_THAT(FormatSubsystem("histogram"), HasSubstr(sample));
  }
}

}  // namespace
}  // namespace snapshard
