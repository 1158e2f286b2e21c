// An open loop of whole transactions that each credit two of a few hot rows, across a failover.

#include "simulation/session/contention_fixture.h"

namespace snapshard::simulation {
namespace {

using namespace std::chrono_literals;

constexpr int kClientCount = 2000;
constexpr int kRatePerMillisecond = 4;

class HotRowFailoverTest : public testing::TestWithParam<GroupId> {
 protected:
  HotRowFailoverTest() {
    RunSuccessfully(*cluster_.LogIn(),
                    "CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint);"
                    "INSERT INTO accounts SELECT generate_series(0, 50020), 0");
    while (clients_.size() < kClientCount)
      clients_.push_back(cluster_.LogIn(GetCoordinatorId(clients_.size() % 2)));
  }

  std::string GenerateTransfer() {
    const auto generate_update = [&](int first_id, int id_count, int amount) {
      return FormatAddition(first_id + cluster_.simulation.GetRandom().GenerateBelow(id_count),
                            amount) +
             ";";
    };
    std::string query = generate_update(20, 50'000, -2);
    query += generate_update(0, 10, 1);
    return query + generate_update(10, 10, 1);
  }

  // Returns the number of commits.
  int RunTraffic(std::chrono::milliseconds duration) {
    int commit_count = 0;
    for (; duration > 0ms; duration -= 1ms, cluster_.simulation.RunFor(1ms)) {
      unsent_count_ += kRatePerMillisecond;
      for (int index = 0; index < kClientCount; ++index) {
        if (is_busy_[index]) {
          const std::string replies = clients_[index]->TakeReplies();
          if (replies.empty()) continue;
          EXPECT_EQ(replies.find("error"), std::string::npos) << replies;
          ++commit_count;
        }
        is_busy_[index] = unsent_count_ > 0;
        if (unsent_count_ == 0) continue;
        --unsent_count_;
        clients_[index]->SendQuery(GenerateTransfer());
      }
    }
    return commit_count;
  }

  SqlCluster cluster_{{.simulation = {.group_count = 16, .packet_delay = {4ms, 12ms, 100}}}};
  std::vector<std::unique_ptr<SqlClient>> clients_;
  std::array<bool, kClientCount> is_busy_{};
  int unsent_count_ = 0;
};

TEST_P(HotRowFailoverTest, FullRateReturnsWithinHalfASecond) {
  RunTraffic(750ms);
  const uint64_t initial_abort_count = GetCounterValue("data_dependent_aborts_total");
  cluster_.deployment.FindPrimary(GetDataNodeId(GetParam(), 0))->Kill();
  RunTraffic(500ms);
  EXPECT_GT(GetCounterValue("data_dependent_aborts_total"), initial_abort_count + 100);
  EXPECT_GT(RunTraffic(250ms), 200 * kRatePerMillisecond);
}

TEST_P(HotRowFailoverTest, PlannedHandoverAbortsNothing) {
  RunTraffic(750ms);
  const uint64_t initial_abort_count = GetCounterValue("coordinator_aborts_total");
  SimulatedNode* const primary = cluster_.deployment.FindPrimary(GetDataNodeId(GetParam(), 0));
  primary->Get<Application>()->GetLog()->AssignPrimary((primary->GetId().index + 1) % kMemberCount);
  EXPECT_GT(RunTraffic(750ms), 700 * kRatePerMillisecond);
  EXPECT_NE(cluster_.deployment.FindPrimary(GetDataNodeId(GetParam(), 0)), primary);
  EXPECT_EQ(GetCounterValue("coordinator_aborts_total"), initial_abort_count);
}

INSTANTIATE_TEST_SUITE_P(, HotRowFailoverTest, testing::Values(1, 3));

}  // namespace
}  // namespace snapshard::simulation
