#pragma once

// Prometheus metrics. Define one at namespace scope in the file that updates it:
//
//   Counter commit_counter("coordinator_commits_total", "Transactions that committed.");
//
// Its name starts with the subsystem ("coordinator", "manager", "data" or "replication"), which
// selects the nodes that export it; the export adds "snapshard_". Updates are thread-safe, and cost
// one or two relaxed atomic additions. Product logic never reads a metric, so the nodes of a
// simulation can share them.

#include <array>
#include <atomic>
#include <chrono>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "common/functional.h"

namespace snapshard {

// Has static storage duration, as do its name and help text.
class Metric {
 public:
  Metric(const Metric&) = delete;
  Metric& operator=(const Metric&) = delete;

 protected:
  // Threads add to separate cache lines.
  static constexpr size_t kShardCount = 16;
  static size_t GetShardIndex() {
    static std::atomic<size_t> thread_count;
    thread_local const size_t index = thread_count++ % kShardCount;
    return index;
  }

  Metric(std::string_view name, std::string_view type, std::string_view help);
  ~Metric() = default;

 private:
  friend std::string FormatMetrics(std::span<const std::string_view> subsystems);
  virtual void AppendSamples(std::string_view full_name, std::string& output) const = 0;

  std::string_view type_;
  std::string_view help_;
};

// The name ends with "_total".
class Counter final : public Metric {
 public:
  Counter(std::string_view name, std::string_view help) : Metric(name, "counter", help) {}

  void Increment(uint64_t amount = 1) {
    shards_[GetShardIndex()].value.fetch_add(amount, std::memory_order_relaxed);
  }

 private:
  struct alignas(64) Shard {
    std::atomic<uint64_t> value;
  };

  void AppendSamples(std::string_view full_name, std::string& output) const override;

  std::array<Shard, kShardCount> shards_;
};

// A node with one event loop uses Set(), and the loops of a coordinator use Add().
class Gauge final : public Metric {
 public:
  Gauge(std::string_view name, std::string_view help) : Metric(name, "gauge", help) {}

  void Set(double value) { value_.store(value, std::memory_order_relaxed); }
  // For a name that ends with "_seconds".
  void Set(std::chrono::duration<double> value) { Set(value.count()); }
  // Keeps the maximum of the values.
  void RaiseTo(std::chrono::duration<double> value) {
    double current = value_.load(std::memory_order_relaxed);
    while (current < value.count() && !value_.compare_exchange_weak(current, value.count())) {
    }
  }
  void Add(double amount) { value_.fetch_add(amount, std::memory_order_relaxed); }

 private:
  void AppendSamples(std::string_view full_name, std::string& output) const override;

  std::atomic<double> value_;
};

// Counts durations in buckets whose bounds double from 2^15 ns (33 us) to 2^35 ns (34 s). The name
// ends with "_seconds".
class Histogram final : public Metric {
 public:
  Histogram(std::string_view name, std::string_view help) : Metric(name, "histogram", help) {}

  void Record(std::chrono::nanoseconds duration);

 private:
  static constexpr int kFirstBoundExponent = 15;
  static constexpr int kBoundCount = 21;

  struct alignas(64) Shard {
    std::atomic<uint64_t> sum_ns;
    std::array<std::atomic<uint64_t>, kBoundCount + 1> counts;
  };

  void AppendSamples(std::string_view full_name, std::string& output) const override;

  std::array<Shard, kShardCount> shards_;
};

// While it exists, `sample` runs before each export, on the node's first event loop, to set gauges
// that would be costly to keep current.
class GaugeSampler {
 public:
  explicit GaugeSampler(Function<void()> sample);
  GaugeSampler(const GaugeSampler&) = delete;
  GaugeSampler& operator=(const GaugeSampler&) = delete;
  ~GaugeSampler();

 private:
  Function<void()> sample_;
};

// Returns the metrics of `subsystems` in Prometheus's text format, sorted by name.
std::string FormatMetrics(std::span<const std::string_view> subsystems);

}  // namespace snapshard
