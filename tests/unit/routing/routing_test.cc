#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <list>

#include "common/cluster_version.h"
#include "routing/routing_network.h"
#include "routing/write_pacer.h"
#include "simulation/environment/deployment.h"
#include "simulation/environment/seeds.h"

namespace snapshard::routing {
namespace {

using namespace std::chrono_literals;
using simulation::SimulatedNode;
using simulation::Simulation;

constexpr size_t kHostCount = 3;
constexpr size_t kNodeCount = 4 * kHostCount;

// One end of a link. It requires that the peer's messages arrive in order, each once.
struct Endpoint final : LinkHandler {
  void Send(size_t padding_size = 0) {
    if (link) link->Send(std::pair(sent_count++, std::string(padding_size, 'x')));
  }
  void HandleMessage(std::string_view message) override {
    using Message = std::pair<uint64_t, std::string_view>;
    EXPECT_EQ(Decode<Message>(message)->first, received_count++);
  }
  void HandleClose(const Status& /*reason*/) override { link.reset(); }

  std::unique_ptr<Link> link;
  uint64_t sent_count = 0;
  uint64_t received_count = 0;
};

struct Server {
  explicit Server(NodeEnvironment& environment) {
    for (const Service service : {Service::kData, Service::kReplication}) {
      environment.network.Listen(service, [this](std::unique_ptr<Link> link) {
        link->SetHandler(incoming.emplace_back());
        incoming.back().link = std::move(link);
      });
    }
  }

  std::list<Endpoint> incoming;
  std::list<Endpoint> outgoing;
};

// Node N is on host N % 3. So the nodes 0 to 5 have the relays, and 9 and 10 use those of 0 and 1.
struct TestNetwork {
  explicit TestNetwork(simulation::SimulationOptions options = {})
      : simulation((options.host_count = kHostCount, options)) {
    for (uint16_t index = 0; index < kNodeCount; ++index) {
      const auto create = [](NodeEnvironment& environment) {
        return std::make_unique<Server>(environment);
      };
      CHECK_OK(simulation.AddNode({NodeRole::kCoordinator, 0, index}, create).Start());
    }
  }

  SimulatedNode& GetNode(size_t index) { return simulation.GetNodes()[index]; }
  Endpoint& GetConnector() { return GetNode(9).Get<Server>()->outgoing.back(); }
  Endpoint& GetAcceptor() { return GetNode(10).Get<Server>()->incoming.back(); }

  bool Connect(Service service = Service::kData) {
    Endpoint& endpoint = GetNode(9).Get<Server>()->outgoing.emplace_back();
    endpoint.link =
        GetNode(9).GetEnvironment().network.Connect(GetNode(10).GetId(), service, endpoint);
    const std::list<Endpoint>& incoming = GetNode(10).Get<Server>()->incoming;
    const size_t previous_count = incoming.size();
    return simulation.RunUntil([&] { return incoming.size() > previous_count; }, 3s);
  }

  // Sends a message in each direction, and returns whether all have arrived within `timeout`.
  bool Exchange(Duration timeout, size_t padding_size = 0) {
    GetConnector().Send(padding_size);
    GetAcceptor().Send(padding_size);
    const auto have_all_arrived = [&] {
      return GetConnector().received_count == GetAcceptor().sent_count &&
             GetAcceptor().received_count == GetConnector().sent_count;
    };
    return simulation.RunUntil(have_all_arrived, timeout) && GetConnector().link;
  }

  // Whether the link stops while node `index` is paused, for less than the time to change routes.
  bool UsesRelayOf(size_t index) {
    GetNode(index).Pause();
    const bool has_stopped = !Exchange(100ms);
    GetNode(index).Resume();
    return Exchange(100ms) && has_stopped;
  }

  void PartitionHosts(size_t left, size_t right) {
    for (size_t first = left; first < kNodeCount; first += kHostCount) {
      for (size_t second = right; second < kNodeCount; second += kHostCount) {
        simulation.Partition(GetNode(first), GetNode(second));
      }
    }
  }

  Simulation simulation;
};

TEST(RoutingTest, DeliversMessagesOfEverySize) {
  TestNetwork network;
  ASSERT_TRUE(network.Connect());
  for (size_t size = 1; size < 40'000'000; size *= 7) ASSERT_TRUE(network.Exchange(2s, size));
}

TEST(RoutingTest, GridHintCrossesOneTrunkAndThenExpires) {
  TestNetwork network;
  ASSERT_TRUE(network.Connect());
  const auto get_policy = [&](size_t index) -> PacingPolicy& {
    return static_cast<simulation::NodeNetwork&>(network.GetNode(index).GetEnvironment().network)
        .GetPacingPolicy();
  };
  const auto run_exchanges = [&](Duration duration) {
    for (Duration time{}; time < duration; time += 10ms) {
      ASSERT_TRUE(network.Exchange(100ms));
      network.simulation.RunFor(10ms);
    }
  };
  const EventLoop& source_loop = network.GetNode(0).GetEnvironment().loop;
  const EventLoop& target_loop = network.GetNode(1).GetEnvironment().loop;
  get_policy(0).RecordPeerHints({.local_grid = {.request = TimePoint::max()}},
                                source_loop.GetTime());
  run_exchanges(20ms);
  EXPECT_EQ(get_policy(1).GetBatchDelay(target_loop.GetTime()) > 0ms,
            GetActiveClusterVersion() >= 6);
  run_exchanges(2 * PacingPolicy::kGridDuration);
  EXPECT_EQ(get_policy(1).GetBatchDelay(target_loop.GetTime()), 0ms);
  EXPECT_EQ(get_policy(0).GetHints().remote_grid.request, TimePoint());

  get_policy(0).RecordPeerHints({.local_grid = {TimePoint::max(), TimePoint::max()}},
                                source_loop.GetTime());
  run_exchanges(20ms);
  const GridDeadlines& deadlines = get_policy(1).GetHints().remote_grid;
  EXPECT_EQ(deadlines.veto > target_loop.GetTime(), GetActiveClusterVersion() >= 6);
  run_exchanges(2 * PacingPolicy::kGridDuration);
  EXPECT_LE(deadlines.veto, target_loop.GetTime());
  EXPECT_EQ(get_policy(0).GetHints().remote_grid.veto, TimePoint());
}

TEST(RoutingTest, LinkSurvivesItsRelaysAndReturnsToThem) {
  const struct {
    std::string_view name;
    void (SimulatedNode::*fault)();
    Duration bound;
  } kTestCases[] = {{"kill", &SimulatedNode::Kill, 50ms},
                    {"pause", &SimulatedNode::Pause, 700ms},
                    {"power loss", &SimulatedNode::LosePower, 700ms}};
  for (const auto& test_case : kTestCases) {
    for (const std::vector<size_t>& relays : {std::vector<size_t>{0}, {1}, {0, 4}, {0, 1, 3, 4}}) {
      SCOPED_TRACE(testing::Message() << test_case.name << testing::PrintToString(relays));
      TestNetwork network;
      ASSERT_TRUE(network.Connect());
      EXPECT_TRUE(network.UsesRelayOf(relays.front()));
      for (const size_t index : relays) (network.GetNode(index).*test_case.fault)();
      EXPECT_TRUE(network.Exchange(test_case.bound));
      network.simulation.RunFor(5s);
      for (const size_t index : relays) {
        network.GetNode(index).Resume();
        CHECK_OK(network.GetNode(index).Start());
      }
      network.simulation.RunFor(4s);
      EXPECT_TRUE(network.UsesRelayOf(relays.front()));
    }
  }
}

TEST(RoutingTest, LinkSurvivesBothRelaysJustAfterALateAnswer) {
  for (const Service service : {Service::kData, Service::kReplication}) {
    for (const size_t late_index : {1, 10}) {
      TestNetwork network;
      ASSERT_TRUE(network.Connect(service));
      network.GetNode(late_index).Pause();
      network.GetConnector().Send();
      network.simulation.RunFor(late_index == 1 ? 2100ms : 900ms);
      network.GetNode(late_index).Resume();
      network.simulation.RunFor(500ms);
      for (const size_t index : {1, 4}) network.GetNode(index).Pause();
      EXPECT_TRUE(network.Exchange(700ms)) << "late node " << late_index;
    }
  }
}

TEST(RoutingTest, CrashOfAnEndClosesTheLinkAtOnce) {
  for (const std::vector<size_t>& nodes : {std::vector<size_t>{9}, {10}, {0, 3, 9}, {1, 4, 10}}) {
    SCOPED_TRACE(testing::PrintToString(nodes));
    TestNetwork network;
    ASSERT_TRUE(network.Connect());
    const Endpoint& survivor = nodes.back() == 9 ? network.GetAcceptor() : network.GetConnector();
    for (const size_t index : nodes) network.GetNode(index).Kill();
    EXPECT_TRUE(network.simulation.RunUntil([&] { return !survivor.link; }, 30ms));
  }
}

TEST(RoutingTest, RelaysDoNotHideAPausedEnd) {
  TestNetwork network;
  ASSERT_TRUE(network.Connect());
  network.GetNode(10).Pause();
  EXPECT_TRUE(network.simulation.RunUntil([&] { return !network.GetConnector().link; }, 2600ms));
}

TEST(RoutingTest, ForwardsThroughAThirdHostOnlyDuringAPartition) {
  for (const bool is_established : {false, true}) {
    TestNetwork network;
    const auto is_forwarded = [&](size_t node, size_t peer) {
      const Network& links = network.GetNode(node).GetEnvironment().network;
      return links.FindForwarder(network.GetNode(peer).GetId()).has_value();
    };
    if (is_established) ASSERT_TRUE(network.Connect());
    network.PartitionHosts(0, 1);
    if (!is_established) ASSERT_TRUE(network.Connect());
    EXPECT_TRUE(network.Exchange(700ms));
    network.simulation.RunFor(10s);
    EXPECT_TRUE(is_forwarded(9, 10) && is_forwarded(10, 9));
    network.simulation.HealNetwork();
    network.simulation.RunFor(3s);
    EXPECT_FALSE(is_forwarded(9, 10) || is_forwarded(10, 9));
    EXPECT_TRUE(network.UsesRelayOf(0));
  }
}

TEST(RoutingTest, ForwardedLinkUsesOnlyTheConnectionsBetweenRelays) {
  TestNetwork network;
  network.PartitionHosts(0, 1);
  ASSERT_TRUE(network.Connect());
  for (size_t host = 0; host < kHostCount; ++host)
    EXPECT_TRUE(network.UsesRelayOf(host) || network.UsesRelayOf(host + kHostCount)) << host;
}

TEST(RoutingTest, LinkSurvivesAPartitionWithoutBothRelaysOfAnEnd) {
  for (const auto fault : {&SimulatedNode::Kill, &SimulatedNode::Pause}) {
    for (const size_t host : {0, 1}) {
      for (const Duration delay : {0s, 3s, 20s}) {
        SCOPED_TRACE(testing::Message() << "host " << host << ", " << delay / 1s << " s");
        TestNetwork network;
        ASSERT_TRUE(network.Connect());
        for (const size_t index : {host, host + kHostCount}) (network.GetNode(index).*fault)();
        network.simulation.RunFor(delay);
        network.PartitionHosts(0, 1);
        EXPECT_TRUE(network.Exchange(700ms));
        EXPECT_TRUE(network.Connect());
      }
    }
  }
}

TEST(RoutingTest, LinkSkipsAPausedFallbackForwarder) {
  for (const size_t paused_forwarder : {8, 11}) {
    SCOPED_TRACE(paused_forwarder);
    TestNetwork network;
    ASSERT_TRUE(network.Connect());
    network.PartitionHosts(0, 1);
    for (const size_t index : {0, 3}) network.GetNode(index).Pause();
    network.GetNode(paused_forwarder).Pause();
    EXPECT_TRUE(network.Exchange(1200ms));
  }
}

// Counts connections, none of which is ever answered.
struct SilentNetwork final : Network {
  struct SilentLink final : Link {
    void SendBytes(std::string_view /*message*/) override {}
    NodeId GetPeer() const override { return {}; }
    void SetHandler(LinkHandler& /*handler*/) override {}
  };

  std::unique_ptr<Link> Connect(NodeId, Service, LinkHandler&) override {
    ++connection_count;
    return std::make_unique<SilentLink>();
  }
  void Listen(Service, Function<void(std::unique_ptr<Link>)>) override {}

  int connection_count = 0;
};

TEST(RoutingTest, StalledChannelsOpenFewConnections) {
  constexpr GroupId kGroupCount = 64;
  TestNetwork network;
  const NodeEnvironment& environment = network.GetNode(0).GetEnvironment();
  std::map<NodeId, std::string> hosts = {{environment.node_id, "coordinator"}};
  for (GroupId group = 0; group < kGroupCount; ++group) {
    for (uint16_t index = 0; index < kMemberCount; ++index) {
      hosts[{NodeRole::kData, group, index}] = std::to_string((group + index) % 24);
    }
  }
  auto topology = std::make_shared<const Topology>(hosts);
  SilentNetwork sockets;
  PacingPolicy pacing_policy;
  RoutingNetwork links(
      {environment.loop, pacing_policy, sockets, environment.node_id, [&] { return topology; }},
      {});
  std::list<Endpoint> endpoints;
  for (GroupId group = 0; group < kGroupCount; ++group) {
    Endpoint& endpoint = endpoints.emplace_back();
    endpoint.link = links.Connect({NodeRole::kData, group}, Service::kData, endpoint);
  }
  network.simulation.RunFor(2s);
  EXPECT_LE(sockets.connection_count, 25);
}

TEST(RoutingTest, WindowShrinksAfterALateAcknowledgement) {
  TestNetwork network;
  ASSERT_TRUE(network.Connect());
  ASSERT_TRUE(network.Exchange(100ms));
  network.GetNode(9).GetHost().extra_delay = 250ms;
  network.GetConnector().Send(10'000'000);
  network.simulation.RunFor(300ms);
  const size_t queued_size = network.GetConnector().link->GetQueuedSize();
  network.simulation.RunFor(1s);
  EXPECT_THAT(queued_size - network.GetConnector().link->GetQueuedSize(),
              testing::AllOf(testing::Gt(0), testing::Lt(8000)));
  network.GetNode(9).GetHost().extra_delay = {};
  EXPECT_TRUE(network.Exchange(1s));
}

TEST(RoutingTest, WindowAdaptsToALongerRoundTrip) {
  for (const Duration round_trip : {60ms, 100ms, 140ms, 250ms, 400ms}) {
    TestNetwork network;
    ASSERT_TRUE(network.Connect());
    ASSERT_TRUE(network.Exchange(100ms));
    network.GetNode(9).GetHost().extra_delay = round_trip;
    EXPECT_TRUE(network.Exchange(2s + 25 * round_trip, 3'000'000)) << round_trip / 1ms << " ms";
  }
}

TEST(RoutingTest, WindowGrowsOverALongRoundTrip) {
  for (const Duration round_trip : {10ms, 45ms, 90ms, 140ms}) {
    TestNetwork network;
    network.GetNode(9).GetHost().extra_delay = round_trip;
    ASSERT_TRUE(network.Connect());
    EXPECT_TRUE(network.Exchange(25 * round_trip, 3'000'000)) << round_trip / 1ms << " ms";
  }
}

TEST(RoutingTest, LinkAvoidsAThrottledRelay) {
  for (const Duration pause_duration : {420ms, 450ms, 490ms, 700ms}) {
    SCOPED_TRACE(pause_duration / 1ms);
    TestNetwork network;
    ASSERT_TRUE(network.Connect());
    for (int cycle = 0; cycle < 40; ++cycle) {
      const Duration resume_time = network.simulation.GetTime() + pause_duration;
      network.GetNode(1).Pause();
      EXPECT_TRUE(network.Exchange(50ms) || cycle < 2) << "cycle " << cycle;
      network.simulation.RunFor(resume_time - network.simulation.GetTime());
      network.GetNode(1).Resume();
      network.Exchange(3ms);
      network.simulation.RunFor(3ms);
    }
    network.simulation.RunFor(3s);
    EXPECT_TRUE(network.UsesRelayOf(1));
  }
}

TEST(RoutingTest, DoesNotForwardReplication) {
  TestNetwork network;
  network.PartitionHosts(0, 1);
  EXPECT_FALSE(network.Connect(Service::kReplication));
}

TEST(RoutingTest, BulkTransferLeavesTheSharedConnection) {
  TestNetwork network;
  ASSERT_TRUE(network.Connect());
  ASSERT_TRUE(network.Exchange(1s, 2'000'000));
  network.simulation.RunFor(200ms);
  EXPECT_FALSE(network.UsesRelayOf(0));
  network.simulation.RunFor(4s);
  EXPECT_TRUE(network.UsesRelayOf(0));
}

TEST(RoutingTest, DeliversAPrefixUnderRandomFaults) {
  uint64_t received_count = 0;
  simulation::ForEachSeed(100, [&](uint64_t seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    TestNetwork network(simulation::GenerateSimulationOptions(seed, 1));
    Simulation& simulation = network.simulation;
    simulation::Random& random = simulation.GetRandom();
    ASSERT_TRUE(network.Connect());
    for (int step = 0; step < 300; ++step) {
      SimulatedNode& other_node = network.GetNode(random.GenerateBelow(9));
      SimulatedNode& any_node = network.GetNode(random.GenerateBelow(kNodeCount));
      if (random.IsOneIn(10)) other_node.Kill();
      if (random.IsOneIn(20)) other_node.LosePower();
      if (random.IsOneIn(2)) CHECK_OK(other_node.Start());
      random.IsOneIn(10) ? any_node.Pause() : any_node.Resume();
      if (random.IsOneIn(3)) simulation.GetNetwork().BreakLinks(any_node.GetHost(), 2);
      if (random.IsOneIn(3)) simulation.Block(any_node, other_node);
      if (random.IsOneIn(40)) network.PartitionHosts(0, 1);
      if (random.IsOneIn(20)) simulation.HealNetwork();
      if (!network.GetConnector().link && !network.GetNode(9).IsPaused()) network.Connect();
      for (Endpoint* endpoint : {&network.GetConnector(), &network.GetAcceptor()}) {
        endpoint->Send(random.IsOneIn(50) ? 600'000 : random.GenerateBelow(100));
      }
      simulation.RunFor(random.GenerateDuration({}, random.IsOneIn(2) ? 1ms : 200ms));
    }
    simulation.HealNetwork();
    for (SimulatedNode& node : simulation.GetNodes()) node.Resume();
    simulation.RunFor(5s);
    if (!network.GetConnector().link) ASSERT_TRUE(network.Connect());
    EXPECT_TRUE(network.Exchange(1s));
    for (const Endpoint& endpoint : network.GetNode(10).Get<Server>()->incoming) {
      received_count += endpoint.received_count;
    }
  });
  EXPECT_GT(received_count, 0);
}

// A link from a coordinator to a data node. Each node has its own host.
struct LargeClusterTest : testing::Test {
  LargeClusterTest() {
    for (uint16_t index = 1; index < Topology::kMaxSmallHostCount; ++index)
      AddServer({NodeRole::kCoordinator, 0, index});
    for (SimulatedNode& node : simulation.GetNodes()) CHECK_OK(node.Start());
    connector = &coordinator.Get<Server>()->outgoing.emplace_back();
    connector->link =
        coordinator.GetEnvironment().network.Connect(member.GetId(), Service::kData, *connector);
    simulation.RunFor(1s);
    acceptor = &member.Get<Server>()->incoming.back();
  }

  SimulatedNode& AddServer(NodeId node_id) {
    return simulation.AddNode(node_id, [](NodeEnvironment& environment) {
      return std::make_unique<Server>(environment);
    });
  }

  Simulation simulation{{.host_count = 1000}};
  SimulatedNode& coordinator = AddServer({NodeRole::kCoordinator});
  SimulatedNode& member = AddServer({NodeRole::kData});
  Endpoint* connector = nullptr;
  Endpoint* acceptor = nullptr;
};

TEST_F(LargeClusterTest, SparseMessagesCarryTheAcknowledgements) {
  constexpr int kMessageCount = 200;
  const auto exchange_messages = [&] {
    for (int index = 0; index < kMessageCount; ++index) {
      (index % 2 == 0 ? connector : acceptor)->Send();
      simulation.RunFor(90ms);
    }
  };
  exchange_messages();
  int packet_count = 0;
  simulation.GetNetwork().SetPacketObserver([&](const simulation::ObservedPacket& packet) {
    packet_count += packet.sender == packet.receiver || packet.extends_previous_packet ? 0 : 1;
  });
  exchange_messages();
  simulation.GetNetwork().SetPacketObserver(nullptr);
  EXPECT_GE(packet_count, kMessageCount);
  EXPECT_LE(packet_count, kMessageCount + 4);
}

TEST_F(LargeClusterTest, LinkSurvivesAPartition) {
  simulation.Partition(coordinator, member);
  connector->Send();
  EXPECT_TRUE(simulation.RunUntil([&] { return acceptor->received_count == 1; }, 900ms));
}

TEST_F(LargeClusterTest, IdleLinkSurvivesAPartition) {
  simulation.Partition(coordinator, member);
  simulation.RunFor(10s);
  EXPECT_TRUE(connector->link && acceptor->link);
}

TEST_F(LargeClusterTest, CrashClosesTheLinkAtOnce) {
  member.Kill();
  EXPECT_TRUE(simulation.RunUntil([&] { return !connector->link; }, 30ms));
}

TEST_F(LargeClusterTest, LinkSurvivesARefusalIfAllForwardersAreSlow) {
  for (SimulatedNode& node : simulation.GetNodes()) {
    if (&node != &coordinator && &node != &member) node.Pause();
  }
  coordinator.GetHost().refused_connectors = {&member.GetHost()};
  member.GetHost().refused_connectors = {&coordinator.GetHost()};
  simulation.GetNetwork().BreakLinksBetween(coordinator.GetHost(), member.GetHost());
  connector->Send();
  simulation.RunFor(900ms);
  for (SimulatedNode& node : simulation.GetNodes()) node.Resume();
  EXPECT_TRUE(simulation.RunUntil([&] { return acceptor->received_count == 1; }, 500ms));
}

TEST(WritePacerTest, LimitsWritesByTheRoundTrips) {
  const struct {
    std::vector<Duration> round_trips;
    int expected_write_count;
  } kTestCases[] = {{{}, 1000},
                    {{100us}, 1000},
                    {{2ms}, 101},
                    {{2ms, 30ms}, 101},
                    {{80ms}, 51},
                    {{1ms, 6ms, 6ms}, 51},
                    {{1ms, 6ms, 6ms, 6ms, 6ms, 3ms, 3ms, 3ms}, 101},
                    {{500us, 30ms, 30ms}, 101},
                    {{100us, 6ms, 6ms}, 1000}};
  for (const auto& test_case : kTestCases) {
    WritePacer pacer;
    for (const Duration round_trip : test_case.round_trips) pacer.RecordRoundTrip(round_trip);
    int write_count = 0;
    for (TimePoint now(1s); now < TimePoint(1100ms); now += 100us) {
      if (pacer.GetDelay(now) > Duration::zero()) continue;
      pacer.RecordWrite(now);
      ++write_count;
    }
    EXPECT_EQ(write_count, test_case.expected_write_count);
  }
}

}  // namespace
}  // namespace snapshard::routing
