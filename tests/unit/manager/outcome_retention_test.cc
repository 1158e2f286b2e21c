// A simulated manager group, with stand-ins for a proxy and for the primaries of two data groups.

#include <gtest/gtest.h>

#include "manager/manager.h"
#include "simulation/environment/deployment.h"
#include "simulation/memory_store/memory_store.h"

namespace snapshard::manager {
namespace {

using namespace std::chrono_literals;
using group_protocol::Heartbeat;
using group_protocol::HeartbeatReply;

constexpr uint64_t kRetainedOutcomeCount = 1000;
constexpr TransactionId kCommittedId = kFirstTransactionId;
constexpr TransactionId kAbortedId = kFirstTransactionId + 1;
constexpr TransactionId kXmax = kFirstTransactionId + 10'000;
constexpr NodeId kManagerId{NodeRole::kManager};
constexpr NodeId kProxyId{NodeRole::kCoordinator};

struct TestApplication final : simulation::Application {
  ReplicatedLog* GetLog() override { return manager ? &manager->GetLog() : nullptr; }

  std::unique_ptr<Manager> manager;
};

Result<std::unique_ptr<simulation::Application>> OpenNode(NodeEnvironment& environment,
                                                          const ReplicationOptions& options) {
  auto application = std::make_unique<TestApplication>();
  if (environment.node_id.role != NodeRole::kManager) return application;
  KeyValueStoreFactory open_store = CreateMemoryStoreFactory(environment.file_system);
  ASSIGN_OR_RETURN(application->manager,
                   Manager::Open(environment, options, open_store, kRetainedOutcomeCount));
  return application;
}

// Every ID below kXmax has finished, and all but kCommittedId have aborted.
class OutcomeRetentionTest : public testing::Test, private LinkHandler {
 protected:
  OutcomeRetentionTest() {
    deployment_.AddGroup(NodeRole::kManager, 0);
    for (const NodeId node_id :
         {kProxyId, NodeId{NodeRole::kData, 0}, NodeId{NodeRole::kData, 1}}) {
      deployment_.AddNode(node_id);
    }
    SendRequest(kProxyId, session_protocol::Request(OpenSession{}));
    SendBatch({.batch = {.begin_count = kXmax - kFirstTransactionId}});
    SendBatch({.batch = {.commits = {{kCommittedId}}}});
    simulation_.RunFor(5s);  // The session expires.
  }

  template <typename Request>
  const std::string& SendRequest(NodeId sender, const Request& request) {
    CHECK(
        simulation_.RunUntil([&] { return deployment_.FindPrimary(kManagerId) != nullptr; }, 10s));
    reply_.reset();
    const auto link = deployment_.GetNode(sender).GetEnvironment().network.Connect(
        deployment_.FindPrimary(kManagerId)->GetId(),
        sender == kProxyId ? Service::kManagerSession : Service::kManagerGroup, *this);
    link->Send(request);
    CHECK(simulation_.RunUntil([&] { return reply_.has_value(); }, 1s));
    return *reply_;
  }

  session_protocol::BatchApplied SendBatch(session_protocol::SubmitBatch request) {
    request.batch.session_id = session_id_;
    request.batch.sequence = ++last_sequence_;
    return std::get<session_protocol::BatchApplied>(*Decode<session_protocol::Reply>(
        SendRequest(kProxyId, session_protocol::Request(request))));
  }

  TransactionOutcome QueryOutcome(TransactionId transaction_id) {
    simulation_.RunFor(1s);
    SendRequest(kProxyId, session_protocol::Request(OpenSession{}));
    ++session_id_;
    last_sequence_ = 0;
    std::optional<TransactionOutcome> outcome;
    while (!outcome) outcome = SendBatch({.outcome_queries = {transaction_id}}).outcomes.at(0);
    return *outcome;
  }

  HeartbeatReply SendHeartbeat(GroupId group, const Heartbeat& heartbeat) {
    return *Decode<HeartbeatReply>(SendRequest({NodeRole::kData, group}, heartbeat));
  }

  // The first heartbeat of a term registers it.
  void ReportDecisions(GroupId group, Term term, TransactionId decided_before_id) {
    SendHeartbeat(group, {.term = term});
    SendHeartbeat(group, {.term = term, .decided_before_id = decided_before_id});
  }

  simulation::Simulation simulation_{{.group_count = 2}};
  simulation::Deployment deployment_{simulation_, {.initial_segment_size = 4096}, OpenNode};

 private:
  void HandleMessage(std::string_view message) override { reply_ = message; }
  void HandleClose(const Status& /*reason*/) override {}

  std::optional<std::string> reply_;
  SessionId session_id_ = 1;
  uint64_t last_sequence_ = 0;
};

TEST_F(OutcomeRetentionTest, ForgetsAllButTheLatestOutcomesOnEveryMember) {
  EXPECT_EQ(SendHeartbeat(0, {.term = 1}).xmin, kXmax);
  for (const GroupId group : {0, 1}) ReportDecisions(group, 1, kXmax);
  for (int failover_count = 0; failover_count < 2; ++failover_count) {
    // These confirm a new primary's state, and report no decisions.
    for (const GroupId group : {0, 1}) SendHeartbeat(group, {.term = 1});
    EXPECT_EQ(QueryOutcome(kCommittedId), TransactionOutcome::kForgotten);
    EXPECT_EQ(QueryOutcome(kXmax - kRetainedOutcomeCount - 1), TransactionOutcome::kForgotten);
    EXPECT_EQ(QueryOutcome(kXmax - kRetainedOutcomeCount), TransactionOutcome::kAborted);
    deployment_.FindPrimary(kManagerId)->Kill();
  }
}

TEST_F(OutcomeRetentionTest, KeepsTheOutcomesThatAnAbsentGroupCanNeed) {
  ReportDecisions(0, 1, kXmax);
  simulation_.RunFor(60s);
  EXPECT_EQ(QueryOutcome(kCommittedId), TransactionOutcome::kCommitted);

  ReportDecisions(1, 1, kXmax / 2);
  EXPECT_EQ(QueryOutcome(kXmax / 2 - 1), TransactionOutcome::kForgotten);
  EXPECT_EQ(QueryOutcome(kXmax / 2), TransactionOutcome::kAborted);
}

TEST_F(OutcomeRetentionTest, IgnoresTheReportOfADeposedPrimary) {
  ReportDecisions(0, 1, kXmax);
  ReportDecisions(1, 2, kCommittedId);
  ReportDecisions(1, 1, kXmax);
  EXPECT_EQ(QueryOutcome(kCommittedId), TransactionOutcome::kCommitted);
}

TEST_F(OutcomeRetentionTest, OnlyTheCurrentPrimaryDiscardsAForgottenTransaction) {
  for (const GroupId group : {0, 1}) ReportDecisions(group, 2, kXmax);
  ASSERT_EQ(QueryOutcome(kCommittedId), TransactionOutcome::kForgotten);
  EXPECT_TRUE(SendHeartbeat(0, {.term = 1, .unresolved_ids = {kCommittedId}})
                  .finished_transactions.empty());
  const HeartbeatReply reply = SendHeartbeat(0, {.term = 2, .unresolved_ids = {kAbortedId}});
  ASSERT_EQ(reply.finished_transactions.size(), 1);
  EXPECT_FALSE(reply.finished_transactions[0].is_committed);
}

}  // namespace
}  // namespace snapshard::manager
