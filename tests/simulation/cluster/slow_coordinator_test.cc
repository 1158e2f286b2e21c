// A coordinator that runs only between pauses, and whose clients write a hot row. Times are
// simulated.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/cluster/simulated_cluster.h"
#include "simulation/environment/seeds.h"

namespace snapshard::simulation {
namespace {

using namespace std::chrono_literals;

constexpr RowKey kHotRow{0, 0};
constexpr int kLongReadCount = 30;
constexpr Duration kFaultDuration = 16s;

struct DutyCycle {
  Duration pause_duration;
  Duration run_duration;
};

enum class ClientKind : uint8_t { kOneShot, kInteractive, kLong };
constexpr std::array kClientKindNames = {"one-shot", "interactive", "long interactive"};

struct CommitRecorder {
  void RecordTime(Duration now) {
    longest_gap = std::max(longest_gap, now - std::exchange(last_time, now));
  }

  Duration last_time{};
  Duration longest_gap{};
  bool is_stopped = false;
};

Task<Status> TransferFromHotRow(RecordedTransaction& transaction, ClientKind kind, RowKey target) {
  const Operation debit{OperationType::kAdd, kHotRow, -1};
  const Operation credit{OperationType::kAdd, target, 1};
  if (kind == ClientKind::kOneShot) {
    transaction.GetTransaction().MarkOneShot();
    transaction.GetRecord().is_whole = true;
    CO_RETURN_IF_ERROR(co_await transaction.Execute({debit, credit}, /*is_final=*/true));
  } else {
    transaction.GetTransaction().ExposeId();
    CO_RETURN_IF_ERROR(co_await transaction.Execute({debit}));
    for (int index = 0; kind == ClientKind::kLong && index < kLongReadCount; ++index)
      CO_RETURN_IF_ERROR(co_await transaction.Execute({{OperationType::kRead, target}}));
    CO_RETURN_IF_ERROR(co_await transaction.Execute({credit}));
  }
  co_return co_await transaction.Commit();
}

// The retries reserve the hot row.
Task<> RunTransfers(Client client, ClientKind kind, RowKey target, Simulation& simulation,
                    CommitRecorder& recorder) {
  while (!recorder.is_stopped) {
    RecordedTransaction transaction(client);
    Status status = co_await transaction.Begin();
    while (status.IsOk()) {
      status = co_await TransferFromHotRow(transaction, kind, target);
      if (status.IsOk()) recorder.RecordTime(simulation.GetTime());
      if (!status.HasCode(sql_state::kSerializationFailure)) break;
      status =
          co_await (transaction.GetTransaction().CanRetry(status) ? transaction.Retry()
                                                                  : transaction.RetryAsClient());
    }
    co_await Sleep(client.loop, 50ms);
  }
}

void ThrottleCoordinators(SimulatedCluster& cluster, const std::vector<uint16_t>& indexes,
                          DutyCycle cycle, Duration duration) {
  const Duration end_time = cluster.simulation.GetTime() + duration;
  while (cluster.simulation.GetTime() < end_time) {
    for (const uint16_t index : indexes) cluster.GetNode(GetCoordinatorId(index)).Pause();
    cluster.simulation.RunFor(cycle.pause_duration);
    for (const uint16_t index : indexes) cluster.GetNode(GetCoordinatorId(index)).Resume();
    cluster.simulation.RunFor(cycle.run_duration);
  }
}

bool ShouldDivertClients(SimulatedCluster& cluster, uint16_t index) {
  return static_cast<DistributedTransactionService&>(
             cluster.GetCoordinator(index).GetClient().service)
      .ShouldDivertClients();
}

// Returns the longest time without a commit of coordinator 0.
Duration MeasureOutage(DutyCycle cycle, ClientKind kind, uint64_t seed,
                       int slow_client_count = 48) {
  SimulatedCluster cluster(
      {.simulation = {.seed = seed, .group_count = 2, .host_count = seed % 2 == 0 ? 1U : 100U},
       .loop_count = 2});
  Simulation& simulation = cluster.simulation;
  CommitRecorder healthy_recorder{.last_time = simulation.GetTime()};
  CommitRecorder slow_recorder;
  Coordinator& healthy = cluster.GetCoordinator(0);
  healthy.StartClient(
      RunTransfers(healthy.GetClient(), kind, {1, 0}, simulation, healthy_recorder));
  Coordinator& slow = cluster.GetCoordinator(1);
  for (int index = 0; index < slow_client_count; ++index) {
    const RowKey target{1, static_cast<uint8_t>(1 + index % (kAccountCountPerGroup - 1))};
    slow.StartClient(
        RunTransfers(slow.GetClient(index % 2), kind, target, simulation, slow_recorder));
  }
  simulation.RunFor(1s);
  ThrottleCoordinators(cluster, {1}, cycle, kFaultDuration);
  healthy_recorder.RecordTime(simulation.GetTime());
  const Duration outage = healthy_recorder.longest_gap;
  healthy_recorder.is_stopped = slow_recorder.is_stopped = true;
  EXPECT_THAT(cluster.Finish(), testing::IsEmpty());
  return outage;
}

TEST(SlowCoordinatorTest, OtherCoordinatorsKeepWritingItsHotRow) {
  constexpr DutyCycle kCycles[] = {{60ms, 200us},   {90ms, 10ms},    {140ms, 200us},
                                   {200ms, 200us},  {500ms, 1ms},    {1200ms, 1ms},
                                   {1200ms, 600ms}, {1850ms, 200us}, {2500ms, 1ms}};
  for (const DutyCycle cycle : kCycles) {
    for (const ClientKind kind :
         {ClientKind::kOneShot, ClientKind::kInteractive, ClientKind::kLong}) {
      const std::string name =
          fmt::format("pauses of {} ms, runs of {} us, {} clients", cycle.pause_duration / 1ms,
                      cycle.run_duration / 1us, kClientKindNames.at(static_cast<size_t>(kind)));
      Duration longest_outage{};
      ForEachSeed(2, [&](uint64_t seed) {
        SCOPED_TRACE(fmt::format("{}, seed {}", name, seed));
        const Duration outage = MeasureOutage(cycle, kind, seed);
        EXPECT_LT(outage / 1ms, kWriteResumptionTimeout / 1ms);
        longest_outage = std::max(longest_outage, outage);
      });
      fmt::print("{:6} ms  {}\n", longest_outage / 1ms, name);
    }
  }
}

// Each attempt of the healthy client waits for about a second, and then gets 40001.
TEST(SlowCoordinatorTest, ASeriesOfShortWaitsCountsAsOne) {
  ForEachSeed(14, [](uint64_t seed) {
    const Duration outage =
        MeasureOutage({90ms, 10ms}, ClientKind::kLong, seed, /*slow_client_count=*/70);
    EXPECT_LT(outage / 1ms, kWriteResumptionTimeout / 1ms) << "seed " << seed;
    fmt::print("{:6} ms  seed {}\n", outage / 1ms, seed);
  });
}

TEST(SlowCoordinatorTest, TheAgeOfAWaiterIsNoBlockingTime) {
  constexpr DutyCycle kCycle{80ms, 4ms};
  SimulatedCluster cluster({.coordinator_count = 3});
  RecordedTransaction& holder = cluster.Begin(1);
  RecordedTransaction& waiter = cluster.Begin(0);
  ASSERT_TRUE(cluster.Run(1, holder.Execute({{OperationType::kAdd, kHotRow}})).IsOk());
  ASSERT_TRUE(cluster.Run(0, waiter.Execute({{OperationType::kAdd, {0, 1}}})).IsOk());
  ThrottleCoordinators(cluster, {1}, kCycle, 6s);
  cluster.GetCoordinator(0).Start(waiter.Execute({{OperationType::kAdd, kHotRow}}));
  ThrottleCoordinators(cluster, {1}, kCycle, 1s);
  EXPECT_TRUE(ShouldDivertClients(cluster, 1));
  const Status status = cluster.Run(1, holder.Commit());
  EXPECT_TRUE(status.IsOk()) << status.ToString();
}

TEST(SlowCoordinatorTest, AbortsALockHolderOnlyIfItIsSlowerThanItsWaiter) {
  const struct {
    std::string_view name;
    std::vector<uint16_t> throttled_indexes;
    DutyCycle cycle;
    std::optional<uint16_t> waiter_index;
    bool expects_commit, expects_diversion;
    Duration duration = 10s;
  } kTestCases[] = {
      {"a slow holder blocks another coordinator", {1}, {300ms, 10ms}, 0, false, true},
      {"it blocks nobody", {1}, {300ms, 10ms}, std::nullopt, true, true},
      {"it blocks only its own client", {1}, {300ms, 10ms}, 1, true, true},
      {"the waiter is slow", {0}, {300ms, 10ms}, 0, true, false},
      {"all coordinators are slow", {0, 1, 2}, {300ms, 10ms}, 0, true, false},
      {"most coordinators are slow", {1, 2}, {300ms, 10ms}, 0, false, false},
      {"the holder runs for half of the time", {1}, {500ms, 500ms}, 0, true, false},
      {"the holder shares its core with ten threads", {1}, {30ms, 3ms}, 0, true, false},
      {"short stalls, and a wait of 3.8 s", {1}, {80ms, 4ms}, 0, true, true, 3800ms},
      {"short stalls, and a wait of 5 s", {1}, {80ms, 4ms}, 0, false, true, 5s},
      {"long stalls, and a wait of 3.8 s", {1}, {300ms, 10ms}, 0, false, true, 3800ms},
      {"the holder has rare long pauses", {1}, {1500ms, 3s}, 0, true, false},
  };
  for (const auto& test_case : kTestCases) {
    SCOPED_TRACE(test_case.name);
    SimulatedCluster cluster({.coordinator_count = 3});
    RecordedTransaction& holder = cluster.Begin(1);
    ASSERT_TRUE(cluster.Run(1, holder.Execute({{OperationType::kAdd, kHotRow}})).IsOk());
    if (const auto index = test_case.waiter_index) {
      cluster.GetCoordinator(*index).Start(
          cluster.Begin(*index).Execute({{OperationType::kAdd, kHotRow}}));
    }
    ThrottleCoordinators(cluster, test_case.throttled_indexes, test_case.cycle, test_case.duration);
    EXPECT_EQ(ShouldDivertClients(cluster, 1), test_case.expects_diversion);
    const Status status = cluster.Run(1, holder.Commit());
    EXPECT_TRUE(test_case.expects_commit ? status.IsOk()
                                         : status.HasCode(sql_state::kSerializationFailure))
        << status.ToString();
    cluster.simulation.RunFor(5s);
    EXPECT_FALSE(ShouldDivertClients(cluster, 1));
  }
}

}  // namespace
}  // namespace snapshard::simulation
