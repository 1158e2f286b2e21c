// The cost of moving and reading snapshots with 20,000 transactions in flight and one old report.
// The argument is the number of transactions per delta: at 2,000 deltas a second, 30 stands for
// 60,000 transactions a second.

#include <benchmark/benchmark.h>

#include <algorithm>
#include <functional>
#include <random>

#include "txn/snapshot_mirror.h"

namespace snapshard {
namespace {

constexpr size_t kInFlightCount = 20000;
constexpr SnapshotVersion kDeltaCount = 20000;

struct History {
  DeltaLog deltas{size_t{1} << 30};

  DeltaRange GetDeltas() const { return *deltas.GetRange(0, kDeltaCount); }
  Snapshot BuildLastSnapshot() const {
    SnapshotMirror mirror;
    CHECK_OK(mirror.ApplyDeltas(GetDeltas()));
    return mirror.GetLatest();
  }
};

// Lifetimes are exponential: each new transaction replaces a random one. The first never finishes.
History GenerateHistory(uint64_t transactions_per_delta) {
  std::mt19937_64 random(1);
  History history;
  std::vector<TransactionId> in_flight_ids;
  TransactionId xmax = kFirstTransactionId;
  for (SnapshotVersion version = 1; version <= kDeltaCount; ++version) {
    const TransactionId previous_xmax = xmax;
    Delta delta{.begin_count = transactions_per_delta};
    while (xmax < previous_xmax + delta.begin_count) {
      if (in_flight_ids.size() < kInFlightCount) {
        in_flight_ids.push_back(xmax++);
      } else {
        TransactionId& replaced = in_flight_ids[1 + random() % (kInFlightCount - 1)];
        delta.finished_ids.push_back(std::exchange(replaced, xmax++));
      }
    }
    std::ranges::sort(delta.finished_ids, std::greater());
    history.deltas.Append(EncodeDelta(delta, previous_xmax));
  }
  return history;
}

void ApplyDeltas(benchmark::State& state) {
  const History history = GenerateHistory(state.range(0));
  const double transaction_count = static_cast<double>(kDeltaCount * state.range(0));
  while (state.KeepRunning()) benchmark::DoNotOptimize(history.BuildLastSnapshot());
  state.counters["bytes_per_transaction"] = history.GetDeltas().bytes.size() / transaction_count;
  state.counters["time_per_transaction"] =
      benchmark::Counter(transaction_count, benchmark::Counter::kIsIterationInvariantRate |
                                                benchmark::Counter::kInvert);
}

void SendWholeSnapshot(benchmark::State& state) {
  const Snapshot snapshot = GenerateHistory(state.range(0)).BuildLastSnapshot();
  while (state.KeepRunning()) benchmark::DoNotOptimize(Decode<Snapshot>(Encode(snapshot)).IsOk());
  state.counters["bytes"] = Encode(snapshot).size();
}

void CheckVisibility(benchmark::State& state) {
  const Snapshot snapshot = GenerateHistory(state.range(0)).BuildLastSnapshot();
  std::minstd_rand random(1);
  while (state.KeepRunning()) {
    benchmark::DoNotOptimize(snapshot.IsVisible(1 + random() % snapshot.GetXmax()));
  }
}

BENCHMARK(ApplyDeltas)->Arg(30)->Arg(120);
BENCHMARK(SendWholeSnapshot)->Arg(30);
BENCHMARK(CheckVisibility)->Arg(30);

}  // namespace
}  // namespace snapshard
