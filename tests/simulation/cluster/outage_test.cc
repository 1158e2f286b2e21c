// Single faults that never end, and how long they stop writes. Times are simulated.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/cluster/simulated_cluster.h"
#include "simulation/environment/seeds.h"

namespace snapshard::simulation {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr GroupId kGroupCount = 3;
constexpr size_t kHostPerNode = 100;
constexpr Duration kObservationTime = seconds(14);
// The outage of a group that the fault must not affect.
constexpr Duration kUnaffected = milliseconds(100);

using Fault = void (*)(SimulatedCluster&, SimulatedNode&);

void Kill(SimulatedCluster&, SimulatedNode& node) { node.Kill(); }
void CutPower(SimulatedCluster&, SimulatedNode& node) { node.LosePower(); }
void Pause(SimulatedCluster&, SimulatedNode& node) { node.Pause(); }
void Isolate(SimulatedCluster& cluster, SimulatedNode& node) { cluster.simulation.Isolate(node); }
void FailFlushes(SimulatedCluster&, SimulatedNode& node) { node.GetDisk().SetFlushesFailing(true); }
void HangFlushes(SimulatedCluster&, SimulatedNode& node) {
  node.GetDisk().HangFlushes(kObservationTime);
}
void HangStore(SimulatedCluster&, SimulatedNode& node) { node.HangStore(kObservationTime); }
void HandOver(SimulatedCluster&, SimulatedNode& node) {
  node.Get<Application>()->GetLog()->TransferPrimary(std::nullopt);
}

void BlockOutput(SimulatedCluster& cluster, SimulatedNode& node) {
  for (SimulatedNode& other : cluster.simulation.GetNodes()) cluster.simulation.Block(node, other);
}

void BlockInput(SimulatedCluster& cluster, SimulatedNode& node) {
  for (SimulatedNode& other : cluster.simulation.GetNodes()) cluster.simulation.Block(other, node);
}

template <NodeRole... kRoles>
void CutOffFrom(SimulatedCluster& cluster, SimulatedNode& node) {
  for (SimulatedNode& other : cluster.simulation.GetNodes()) {
    if (((other.GetId().role == kRoles) || ...)) cluster.simulation.Partition(node, other);
  }
}

template <Fault kFault>
void InjectInEveryGroup(SimulatedCluster& cluster, SimulatedNode& /*node*/) {
  kFault(cluster, cluster.GetNode(GetManagerId(0)));
  for (GroupId group = 0; group < kGroupCount; ++group) {
    kFault(cluster, cluster.GetNode(GetDataNodeId(group, 0)));
  }
}

// Member M of each group and coordinator M are in zone M.
void CutZonesApart(SimulatedCluster& cluster, SimulatedNode& /*node*/) {
  for (SimulatedNode& left : cluster.simulation.GetNodes()) {
    for (SimulatedNode& right : cluster.simulation.GetNodes()) {
      if (left.GetId().index == 0 && right.GetId().index == 1)
        cluster.simulation.Partition(left, right);
    }
  }
}

void CutOffFromOneCoordinator(SimulatedCluster& cluster, SimulatedNode& node) {
  cluster.simulation.Partition(node, cluster.GetNode(GetCoordinatorId(0)));
}

void CutOffFromManagerPrimary(SimulatedCluster& cluster, SimulatedNode& node) {
  cluster.simulation.Partition(node, cluster.GetNode(GetManagerId(0)));
}

template <Fault kFault>
void InjectInEveryMember(SimulatedCluster& cluster, SimulatedNode& node) {
  NodeId member = node.GetId();
  for (member.index = 0; member.index < kMemberCount; ++member.index) {
    kFault(cluster, cluster.GetNode(member));
  }
}

template <Fault... kFaults>
void InjectAll(SimulatedCluster& cluster, SimulatedNode& node) {
  (kFaults(cluster, node), ...);
}

struct OutageMeter {
  void RecordWrite(Duration now) {
    longest = std::max(longest, now - std::exchange(last_write, now));
  }

  Duration last_write{};
  Duration longest{};
};

Task<Status> WriteRepeatedly(Client client, RowKey key, Simulation& simulation, OutageMeter& meter,
                             Duration interval = milliseconds(20)) {
  while (true) {
    RecordedTransaction transaction(client);
    Status status = co_await transaction.Begin();
    if (status.IsOk()) status = co_await transaction.Execute({{OperationType::kAdd, key}}, true);
    if (status.IsOk()) status = co_await transaction.Commit();
    if (status.IsOk()) meter.RecordWrite(simulation.GetTime());
    co_await Sleep(client.loop, interval);
  }
}

struct OutageCase {
  std::string_view name;
  NodeId node_id;
  Fault fault;
  Duration bound;
  // Whether the bound also applies to the groups other than 0.
  bool affects_all_groups = node_id.role == NodeRole::kManager;
};

// Returns the longest time that a coordinator went without a write to an affected group.
Duration MeasureOutage(const OutageCase& test_case, size_t host_count, uint64_t seed) {
  SimulatedCluster cluster(
      {.simulation = {.seed = seed, .group_count = kGroupCount, .host_count = host_count}});
  Simulation& simulation = cluster.simulation;
  simulation.RunFor(seconds(2));
  std::map<RowKey, OutageMeter> meters;
  for (uint8_t index = 0; index < 2; ++index) {
    Coordinator& coordinator = cluster.GetCoordinator(index);
    for (GroupId group = 0; group < kGroupCount; ++group) {
      const RowKey key{group, index};
      meters[key].last_write = simulation.GetTime();
      coordinator.Start(WriteRepeatedly(coordinator.GetClient(), key, simulation, meters[key]));
    }
  }
  const Future report = cluster.GetCoordinator(0).Start(RunReport(
      cluster.GetCoordinator(0).GetClient(), kGroupCount, {.pause_per_chunk = milliseconds(900)}));

  simulation.RunFor(simulation.GetRandom().GenerateDuration(seconds(1), seconds(2)));
  test_case.fault(cluster, cluster.GetNode(test_case.node_id));
  simulation.RunFor(kObservationTime);

  Duration outage{};
  for (auto& [key, meter] : meters) {
    meter.RecordWrite(simulation.GetTime());
    const bool is_affected = key.group == 0 || test_case.affects_all_groups;
    EXPECT_LE(meter.longest.count(), (is_affected ? test_case.bound : kUnaffected).count());
    outage = std::max(outage, meter.longest);
  }
  EXPECT_EQ(cluster.Await(report).ToString(), "OK");

  simulation.HealNetwork();
  for (SimulatedNode& node : simulation.GetNodes()) {
    node.GetDisk().SetFlushesFailing(false);
    node.Resume();
    CHECK_OK(node.Start());
  }
  EXPECT_THAT(cluster.Finish(), testing::IsEmpty());
  return outage;
}

void MeasureOutages(std::span<const OutageCase> test_cases, size_t host_count) {
  for (const OutageCase& test_case : test_cases) {
    Duration longest{};
    ForEachSeed(2, [&](uint64_t seed) {
      SCOPED_TRACE(fmt::format("{}, {} hosts, seed {}", test_case.name, host_count, seed));
      longest = std::max(longest, MeasureOutage(test_case, host_count, seed));
    });
    fmt::print("{:6} ms  {}\n", longest / milliseconds(1), test_case.name);
  }
}

TEST(OutageTest, BusyPrimaryIsReplacedSoonerButNotAfterAShortStall) {
  for (const NodeId node_id : {GetDataNodeId(0, 0), GetManagerId(0)}) {
    SCOPED_TRACE(node_id.GetName());
    SimulatedCluster cluster({.simulation = {.group_count = 1, .host_count = kHostPerNode}});
    Simulation& simulation = cluster.simulation;
    simulation.RunFor(seconds(2));
    OutageMeter meter{.last_write = simulation.GetTime()};
    Coordinator& coordinator = cluster.GetCoordinator(0);
    for (uint8_t index = 0; index < 2; ++index) {
      coordinator.Start(
          WriteRepeatedly(coordinator.GetClient(), {0, index}, simulation, meter, milliseconds(1)));
    }
    SimulatedNode& primary = cluster.GetNode(node_id);
    const auto pause_primary = [&](Duration duration) {
      simulation.RunFor(seconds(3));
      primary.Pause();
      simulation.RunFor(duration);
      primary.Resume();
      simulation.RunFor(seconds(1));
    };
    pause_primary(milliseconds(350));
    EXPECT_EQ(cluster.deployment.FindPrimary(node_id), &primary);
    pause_primary(seconds(3));
    EXPECT_LE(meter.longest / milliseconds(1), 1150);
    fmt::print("{:6} ms  {}\n", meter.longest / milliseconds(1), node_id.GetName());
  }
}

TEST(OutageTest, WritesResumeAndAReportSurvives) {
  constexpr Duration kCrash = seconds(1);
  constexpr Duration kSilent = seconds(2);
  // The primary still leads its group, and somebody else has to notice that it is useless.
  constexpr Duration kPartial = seconds(4);
  const NodeId data = GetDataNodeId(0, 0);
  const NodeId manager = GetManagerId(0);
  using enum NodeRole;
  const OutageCase kTestCases[] = {
      {"data primary hands over", data, HandOver, kUnaffected},
      {"data primary killed", data, Kill, kCrash},
      {"data primary fails to flush", data, FailFlushes, kCrash},
      {"data primary loses power", data, CutPower, kSilent},
      {"data primary paused", data, Pause, kSilent},
      {"data primary isolated", data, Isolate, kSilent},
      {"data primary cannot send", data, BlockOutput, kSilent},
      {"data primary cannot receive", data, BlockInput, kSilent},
      {"data primary hangs in a flush", data, HangFlushes, kSilent},
      {"data primary cut off from the manager", data, CutOffFrom<kManager>, kPartial},
      {"data primary cut off from the coordinators", data, CutOffFrom<kCoordinator>, kPartial},
      {"data primary cut off from both", data, CutOffFrom<kManager, kCoordinator>, kPartial},
      {"data standby killed", GetDataNodeId(0, 1), Kill, kUnaffected},
      {"data standby paused", GetDataNodeId(0, 1), Pause, kUnaffected},
      {"data standby hangs in a flush", GetDataNodeId(0, 1), HangFlushes, kUnaffected},
      {"manager primary hands over", manager, HandOver, kUnaffected},
      {"manager primary killed", manager, Kill, kCrash},
      {"manager primary fails to flush", manager, FailFlushes, kCrash},
      {"manager primary loses power", manager, CutPower, kSilent},
      {"manager primary paused", manager, Pause, kSilent},
      {"manager primary isolated", manager, Isolate, kSilent},
      {"manager primary cannot send", manager, BlockOutput, kSilent},
      {"manager primary cannot receive", manager, BlockInput, kSilent},
      {"manager primary hangs in a flush", manager, HangFlushes, kSilent},
      {"manager primary's store hangs", manager, HangStore, kUnaffected},
      {"manager primary cut off from the coordinators", manager, CutOffFrom<kCoordinator>,
       kPartial},
      {"manager primary cut off from the data nodes", manager, CutOffFrom<kData>, kPartial},
      {"manager standby paused", GetManagerId(1), Pause, kUnaffected},
      {"every primary killed", manager, InjectInEveryGroup<Kill>, kCrash},
      {"every primary paused", manager, InjectInEveryGroup<Pause>, kSilent},
  };
  for (const size_t host_count : {size_t{1}, kHostPerNode}) MeasureOutages(kTestCases, host_count);
}

TEST(OutageTest, WritesResumeUnderAPartialPartition) {
  constexpr Duration kBound = seconds(2);
  const NodeId data = GetDataNodeId(0, 0);
  const NodeId manager = GetManagerId(0);
  const OutageCase kTestCases[] = {
      {"two zones cut apart", manager, CutZonesApart, kBound},
      {"data primary cut off from one coordinator", data, CutOffFromOneCoordinator, kBound},
      {"data group cut off from one coordinator", data,
       InjectInEveryMember<CutOffFromOneCoordinator>, kBound},
      {"manager primary cut off from one coordinator", manager, CutOffFromOneCoordinator, kBound},
      {"managers cut off from one coordinator", manager,
       InjectInEveryMember<CutOffFromOneCoordinator>, kBound},
      {"data group cut off from all coordinators", data,
       InjectInEveryMember<CutOffFrom<NodeRole::kCoordinator>>, kBound},
      {"data group cut off from the manager primary, and its primary killed", data,
       InjectAll<InjectInEveryMember<CutOffFromManagerPrimary>, Kill>, kBound},
  };
  MeasureOutages(kTestCases, kHostPerNode);
}

// With five hosts, this standby has the relay of two other groups' members.
TEST(OutageTest, LosingARelayCostsLessThanAFailover) {
  const NodeId relay = GetDataNodeId(0, 1);
  const OutageCase kTestCases[] = {
      {"relay killed", relay, Kill, kUnaffected, true},
      {"relay paused", relay, Pause, milliseconds(800), true},
  };
  MeasureOutages(kTestCases, 5);
}

}  // namespace
}  // namespace snapshard::simulation
