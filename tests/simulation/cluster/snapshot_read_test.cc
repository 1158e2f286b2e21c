// The snapshots that a busy proxy reads from the manager primary and a witness, without the log.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "coordinator/transaction/snapshot_reader.h"
#include "simulation/cluster/simulated_cluster.h"

namespace snapshard::simulation {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr MemberEpoch kEpoch{.term = 3};
constexpr Duration kStepTime = milliseconds(15);

struct RecordingHandler final : PrimaryLinkHandler {
  void HandleOpen() override {}
  void HandleMessage(std::string_view message) override { messages.emplace_back(message); }
  void HandleClose(const Status& /*reason*/) override { is_closed = true; }

  std::vector<std::string> messages;
  bool is_closed = false;
};

// Accepts links, and answers only when the test tells it to.
struct SilentManager {
  explicit SilentManager(NodeEnvironment& environment) {
    for (const Service service : {Service::kManagerSession, Service::kManagerWitness}) {
      environment.network.Listen(service, [this, service](std::unique_ptr<Link> link) {
        link->SetHandler(handler);
        links[service] = std::move(link);
      });
    }
  }

  RecordingHandler handler;
  std::map<Service, std::unique_ptr<Link>> links;
};

// A reader whose primary is member 0, and whose first witness is member 1.
class SnapshotReaderTest : public testing::Test {
 protected:
  SnapshotReaderTest() {
    for (uint16_t index = 0; index < kMemberCount; ++index) {
      CHECK_OK(simulation_
                   .AddNode(GetManagerId(index),
                            [](NodeEnvironment& environment) {
                              return std::make_unique<SilentManager>(environment);
                            })
                   .Start());
    }
    SimulatedNode& node = simulation_.AddNode(
        GetCoordinatorId(0), [](NodeEnvironment&) { return std::make_unique<int>(); });
    CHECK_OK(node.Start());
    NodeEnvironment& environment = node.GetEnvironment();
    primary_link_.emplace(environment.loop, environment.network, GetManagerId(0),
                          Service::kManagerSession, handler_);
    reader_.emplace(environment, *primary_link_, snapshots_);
    simulation_.RunFor(kStepTime);
  }

  using Read = Task<std::shared_ptr<const coordinator::SharedSnapshot>>;

  Read StartRead() {
    Read read = reader_->Read();
    read.Start();
    simulation_.RunFor(kStepTime);
    return read;
  }

  Link* GetWitnessLink(uint16_t index) {
    return simulation_.GetNodes()[index]
        .Get<SilentManager>()
        ->links[Service::kManagerWitness]
        .get();
  }

  void Answer(const MemberEpoch& primary_epoch, const std::optional<MemberEpoch>& witness_epoch) {
    reader_->HandlePrimaryEpoch(primary_epoch);
    if (witness_epoch) GetWitnessLink(1)->Send(*witness_epoch);
    simulation_.RunFor(kStepTime);
  }

  Simulation simulation_{{}};
  RecordingHandler handler_;
  coordinator::SnapshotCache snapshots_{/*initial_group_count=*/1};
  std::optional<PrimaryLink> primary_link_;
  std::optional<coordinator::SnapshotReader> reader_;
};

TEST_F(SnapshotReaderTest, AcceptsEqualEpochs) {
  Read read = StartRead();
  Answer(kEpoch, kEpoch);
  EXPECT_NE(read.TakeResult(), nullptr);
}

TEST_F(SnapshotReaderTest, RejectsAnotherTerm) {
  Read read = StartRead();
  Answer(kEpoch, MemberEpoch{.term = kEpoch.term + 1});
  EXPECT_EQ(read.TakeResult(), nullptr);
}

TEST_F(SnapshotReaderTest, RejectsOtherGenerations) {
  Read read = StartRead();
  Answer({.term = kEpoch.term, .member_generations = {0, 1, 0}}, kEpoch);
  EXPECT_EQ(read.TakeResult(), nullptr);
}

TEST_F(SnapshotReaderTest, RejectsThePrimaryAlone) {
  Read read = StartRead();
  Answer(kEpoch, std::nullopt);
  simulation_.RunFor(seconds(1));
  EXPECT_EQ(read.TakeResult(), nullptr);
}

TEST_F(SnapshotReaderTest, CallerDoesNotJoinTheOutstandingRound) {
  const Read first = StartRead();
  const Read second = StartRead();
  Answer(kEpoch, kEpoch);
  EXPECT_TRUE(first.IsDone());
  ASSERT_FALSE(second.IsDone());
  Answer(kEpoch, kEpoch);
  EXPECT_TRUE(second.IsDone());
}

TEST_F(SnapshotReaderTest, LongRoundTripHasMoreRoundsThanABurst) {
  std::vector<Read> reads;
  const auto count_rounds = [&](int read_count, Duration interval) {
    for (; read_count > 0; --read_count, simulation_.RunFor(interval))
      reads.emplace_back(reader_->Read()).Start();
    simulation_.RunFor(kStepTime);
    return simulation_.GetNodes()[0].Get<SilentManager>()->handler.messages.size();
  };
  EXPECT_EQ(count_rounds(10, std::chrono::microseconds(100)), 4);
  EXPECT_EQ(count_rounds(6, milliseconds(2)), 10);
  EXPECT_EQ(count_rounds(20, milliseconds(2)), 16);
}

TEST_F(SnapshotReaderTest, EarlierReplyOfTheWitnessDoesNotCompleteALaterRound) {
  const Read first = StartRead();
  const Read second = StartRead();
  reader_->HandlePrimaryEpoch(kEpoch);
  Answer(kEpoch, kEpoch);
  EXPECT_TRUE(first.IsDone());
  EXPECT_FALSE(second.IsDone());
}

TEST_F(SnapshotReaderTest, AsksTheOtherStandbyWhenTheWitnessIsLate) {
  Read read = StartRead();
  Answer(kEpoch, std::nullopt);
  ASSERT_NE(GetWitnessLink(2), nullptr);
  GetWitnessLink(2)->Send(kEpoch);
  simulation_.RunFor(kStepTime);
  EXPECT_NE(read.TakeResult(), nullptr);
}

TEST_F(SnapshotReaderTest, LateReplyOfThePrimaryDoesNotCompleteALaterRound) {
  const Read first = StartRead();
  simulation_.RunFor(seconds(1));
  Read second = StartRead();
  if (Link* witness_link = GetWitnessLink(2)) witness_link->Send(kEpoch);
  Answer(kEpoch, std::nullopt);
  EXPECT_EQ(second.TakeResult(), nullptr);
}

// A primary that has stepped down is a standby of the same term, and could confirm its own reply.
TEST_F(SnapshotReaderTest, NeverAsksThePrimaryAsItsWitness) {
  for (int round_count = 0; round_count < 2 * kMemberCount; ++round_count) {
    const Read read = StartRead();
    Answer(kEpoch, std::nullopt);
    simulation_.RunFor(seconds(1));
  }
  EXPECT_EQ(GetWitnessLink(0), nullptr);
  EXPECT_NE(GetWitnessLink(2), nullptr);
}

std::optional<MemberEpoch> AskWitness(SimulatedCluster& cluster, uint16_t index) {
  RecordingHandler handler;
  const std::unique_ptr<Link> link =
      cluster.GetNode(GetCoordinatorId(0))
          .GetEnvironment()
          .network.Connect(GetManagerId(index), Service::kManagerWitness, handler);
  link->SendBytes("?");
  CHECK(cluster.simulation.RunUntil([&] { return handler.is_closed || !handler.messages.empty(); },
                                    seconds(1)));
  return handler.is_closed ? std::nullopt
                           : std::optional(*Decode<MemberEpoch>(handler.messages.front()));
}

TEST(WitnessTest, OnlyAStandbyThatHasRecoveredAnswers) {
  SimulatedCluster cluster;
  EXPECT_EQ(AskWitness(cluster, 0), std::nullopt);
  EXPECT_EQ(AskWitness(cluster, 1), MemberEpoch{.term = 1});
  cluster.GetNode(GetManagerId(2)).Kill();
  cluster.GetNode(GetManagerId(1)).Kill();
  CHECK_OK(cluster.GetNode(GetManagerId(1)).Start());
  EXPECT_EQ(AskWitness(cluster, 1), std::nullopt);
}

TEST(WitnessTest, ReportsAReplacement) {
  SimulatedCluster cluster;
  cluster.deployment.ReplaceMember(GetManagerId(2));
  cluster.simulation.RunFor(seconds(3));
  EXPECT_EQ(AskWitness(cluster, 1), (MemberEpoch{.term = 1, .member_generations = {0, 0, 1}}));
}

TEST(NewManagerPrimaryTest, AnswersEarlySnapshotReadsOnceItsStateIsConfirmed) {
  SimulatedCluster cluster;
  Simulation& simulation = cluster.simulation;
  simulation.RunFor(seconds(1));
  std::vector<SimulatedNode*> stopped_nodes = {&cluster.GetNode(GetManagerId(0))};
  for (SimulatedNode& node : simulation.GetNodes()) {
    if (node.GetId().role != NodeRole::kManager) stopped_nodes.push_back(&node);
  }
  for (SimulatedNode* node : stopped_nodes) node->Kill();
  simulation.RunFor(seconds(2));
  SimulatedNode& client = simulation.AddNode(
      GetCoordinatorId(9), [](NodeEnvironment&) { return std::make_unique<int>(); });
  CHECK_OK(client.Start());
  RecordingHandler handler;
  const std::unique_ptr<Link> link = client.GetEnvironment().network.Connect(
      cluster.deployment.FindPrimary(GetManagerId(0))->GetId(), Service::kManagerSession, handler);
  for (int count = 0; count < 2; ++count)
    link->Send(session_protocol::Request(session_protocol::ReadSnapshot{}));
  simulation.RunFor(seconds(1));
  EXPECT_THAT(handler.messages, testing::IsEmpty());

  for (SimulatedNode* node : stopped_nodes) CHECK_OK(node->Start());
  simulation.RunFor(seconds(5));
  EXPECT_FALSE(handler.is_closed);
  ASSERT_THAT(handler.messages, testing::SizeIs(2));
  for (const std::string& message : handler.messages) {
    EXPECT_TRUE(std::holds_alternative<session_protocol::SnapshotRead>(
        *Decode<session_protocol::Reply>(message)));
  }
}

// The standbys elect at once because their links close, while the old primary needs its timeout.
TEST(DeposedManagerTest, ServesNoStaleSnapshotToABusyProxy) {
  SimulatedCluster cluster;
  Simulation& simulation = cluster.simulation;
  int read_count = 0;
  simulation.GetNetwork().SetObserver([&](const ObservedMessage& message) {
    read_count +=
        message.service == Service::kManagerWitness && message.sender == GetCoordinatorId(0) ? 1
                                                                                             : 0;
  });
  SimulatedNode& old_primary = cluster.GetNode(GetManagerId(0));
  for (int begin_count = 0; begin_count < 300; ++begin_count) {
    cluster.Begin(0);
    simulation.RunFor(milliseconds(2));
  }
  ASSERT_GT(read_count, 10);

  for (const NodeId node_id : {GetManagerId(1), GetManagerId(2), GetCoordinatorId(1)}) {
    SimulatedNode& node = cluster.GetNode(node_id);
    simulation.Block(node, old_primary);
    simulation.GetNetwork().BreakLinksBetween(node.GetHost(), old_primary.GetHost());
    if (node_id == GetManagerId(2)) simulation.RunFor(milliseconds(50));
  }
  ASSERT_TRUE(cluster.Run(1, UpdateAllRows(cluster.GetCoordinator(1).GetClient(), 2)).IsOk());
  ASSERT_EQ(cluster.deployment.GetState(old_primary.GetId()), MemberState::kPrimary);
  read_count = 0;
  cluster.Begin(0);
  EXPECT_GT(read_count, 0);

  simulation.HealNetwork();
  EXPECT_THAT(cluster.Finish(), testing::IsEmpty());
}

}  // namespace
}  // namespace snapshard::simulation
