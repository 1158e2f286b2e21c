// The values of a busy sequence come from a block in the manager primary's memory.

#include <gtest/gtest.h>

#include "simulation/environment/seeds.h"
#include "simulation/session/contention_fixture.h"
#include "txn/session_protocol.h"

namespace snapshard::simulation {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kDraw = "SELECT nextval('numbers')";

uint64_t GetUnloggedCount() { return GetCounterValue("coordinator_unlogged_sequence_draws_total"); }

class SequenceBlockTest : public ContentionFixture {
 protected:
  SequenceBlockTest() {
    RunSuccessfully(*client_, "CREATE SEQUENCE numbers");
    // Only a busy coordinator reads snapshots without the log.
    for (int count = 0; count < 300; ++count) {
      for (SqlClient* client : {client_.get(), other_client_.get()}) client->RunQuery("SELECT 1");
    }
  }

  // Draws `count` values on both coordinators in turn, and expects them to have no gap.
  void ExpectValues(int64_t first_value, int count, int64_t increment = 1) {
    const uint64_t initial_count = GetUnloggedCount();
    for (int index = 0; index < count; ++index) {
      ASSERT_EQ((index % 2 == 0 ? client_ : other_client_)->RunQuery(kDraw),
                fmt::format("{};SELECT 1;Z;", first_value + index * increment));
    }
    unlogged_count_ = GetUnloggedCount() - initial_count;
  }

  SimulatedNode& GetManagerPrimary() { return *cluster_.deployment.FindPrimary(GetManagerId(0)); }

  uint64_t unlogged_count_ = 0;  // Of the last ExpectValues().
};

TEST_F(SequenceBlockTest, LeavesNoGapBesideOtherOperations) {
  const struct {
    std::string_view query, expected_reply;
    int64_t next_value, increment = 1;
  } kSteps[] = {
      {"SELECT last_value FROM numbers", "200;", 201},
      {"SELECT setval('numbers', 1000)", "1000;", 1001},
      {"SELECT setval('numbers', 5, false)", "5;", 5},
      {"SELECT max(nextval('numbers')) FROM generate_series(1, 100)", "304;", 305},
      {"GRANT USAGE ON SEQUENCE numbers TO PUBLIC", "GRANT", 505},
      {"ALTER SEQUENCE numbers INCREMENT 3", "ALTER", 707, 3},
      {"ALTER SEQUENCE numbers INCREMENT -1 RESTART 9000", "ALTER", 9000, -1},
  };
  ExpectValues(1, 200);
  for (const auto& [query, expected_reply, next_value, increment] : kSteps) {
    SCOPED_TRACE(query);
    EXPECT_GE(unlogged_count_, 150);
    EXPECT_TRUE(client_->RunQuery(query).starts_with(expected_reply));
    ExpectValues(next_value, 200, increment);
  }
}

TEST_F(SequenceBlockTest, ReadCommittedInsertTakesTwoRoundTrips) {
  constexpr Duration kRoundTrip = 10ms;
  constexpr std::string_view kInsert = "INSERT INTO orders (account_id) VALUES (1) RETURNING id";
  RunSuccessfully(*client_,
                  "CREATE TABLE orders (id bigint PRIMARY KEY DEFAULT nextval('numbers'), "
                  "account_id bigint REFERENCES accounts)");
  ExpectValues(1, 200);
  RunSuccessfully(*client_, fmt::format("BEGIN ISOLATION LEVEL READ COMMITTED; {}", kInsert));
  cluster_.GetNode(GetCoordinatorId(0)).GetHost().extra_delay = kRoundTrip;
  for (int value = 202; value < 210; ++value) {
    const Duration start_time = simulation_.GetTime();
    EXPECT_EQ(client_->RunQuery(kInsert), fmt::format("{};INSERT 0 1;Z;", value));
    EXPECT_LT(simulation_.GetTime() - start_time, 3 * kRoundTrip);
  }
}

TEST_F(SequenceBlockTest, ReadCommittedInsertUsesTheLatestCatalog) {
  constexpr std::string_view kInsert =
      "INSERT INTO orders VALUES (nextval('numbers')) RETURNING id";
  RunSuccessfully(*client_, "CREATE TABLE orders (id bigint PRIMARY KEY)");
  RunSuccessfully(*client_, fmt::format("BEGIN ISOLATION LEVEL READ COMMITTED; {}", kInsert));
  // The schema with the role's name precedes `public` in the search path.
  RunSuccessfully(*other_client_,
                  "CREATE SCHEMA snapshard; CREATE SEQUENCE snapshard.numbers START 70");
  EXPECT_EQ(client_->RunQuery(kInsert), "70;INSERT 0 1;Z;");
}

TEST_F(SequenceBlockTest, EndsAtTheMaximum) {
  RunSuccessfully(*client_, "ALTER SEQUENCE numbers MAXVALUE 5000");
  ExpectValues(1, 5000);
  EXPECT_GT(unlogged_count_, 100);
  EXPECT_EQ(client_->RunQuery(kDraw), "error 2200H;Z;");
  RunSuccessfully(*client_, "ALTER SEQUENCE numbers CYCLE");
  ExpectValues(1, 5000);
  ExpectValues(1, 10);
}

TEST_F(SequenceBlockTest, IdleSequenceHasNoGapAfterAFailover) {
  ExpectValues(1, 200);
  simulation_.RunFor(1s);
  GetManagerPrimary().Kill();
  ExpectValues(201, 10);
}

TEST_F(SequenceBlockTest, DeposedPrimaryIssuesNoValue) {
  RunSuccessfully(*client_, "BEGIN; SELECT 1");
  ExpectValues(1, 200);
  // The other members elect a primary at once, and only coordinator 0 still reaches the old one.
  SimulatedNode& primary = GetManagerPrimary();
  primary.Pause();
  for (SimulatedNode* node : cluster_.deployment.GetNodes()) {
    if (node->GetId() == GetCoordinatorId(0) || node == &primary) continue;
    simulation_.Block(*node, primary);
    simulation_.GetNetwork().BreakLinksBetween(node->GetHost(), primary.GetHost());
  }
  const int64_t value = std::stoll(other_client_->RunQuery(kDraw));
  EXPECT_GT(value, 201);

  int answer_count = 0;
  simulation_.GetNetwork().SetObserver([&](const ObservedMessage& message) {
    if (message.service != Service::kManagerSession || message.sender != primary.GetId()) return;
    const auto reply = *Decode<session_protocol::Reply>(message.bytes);
    const auto* read = std::get_if<session_protocol::SnapshotRead>(&reply);
    answer_count += read != nullptr && !read->previous_sequence_positions.empty() &&
                    read->previous_sequence_positions[0];
  });
  client_->SendQuery(kDraw);
  primary.Resume();
  EXPECT_EQ(std::stoll(client_->AwaitReplies()), value + 1);
  EXPECT_EQ(answer_count, 1);
}

// Each value must exceed all that were returned before its query was sent.
TEST(RandomSequenceTest, ValuesAreUniqueAndOrderedAcrossFailovers) {
  struct Client {
    std::unique_ptr<SqlClient> connection;
    int64_t lower_bound = 0;
    std::string replies;
  };
  const uint64_t initial_count = GetUnloggedCount();
  ForEachSeed(6, [](uint64_t seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Random random(seed);
    SqlCluster cluster(ClusterOptions{.simulation = {.seed = seed, .group_count = 1}});
    RunSuccessfully(*cluster.LogIn(), "CREATE SEQUENCE numbers");
    std::vector<Client> clients(6);
    for (size_t index = 0; index < clients.size(); ++index) {
      clients[index].connection = cluster.LogIn(GetCoordinatorId(index % 2));
      clients[index].connection->SendQuery(kDraw);
    }
    std::set<int64_t> values = {0};
    SimulatedNode* interrupted_node = nullptr;
    for (int step = 1; step <= 8000; ++step) {
      cluster.simulation.RunFor(1ms);
      if (step % 1000 == 0 && interrupted_node != nullptr) {
        SimulatedNode& node = *std::exchange(interrupted_node, nullptr);
        if (node.IsRunning()) {
          node.Resume();
        } else {
          CHECK_OK(node.Start());
        }
      } else if (step % 1000 == 0) {
        interrupted_node = cluster.deployment.FindPrimary(GetManagerId(0));
        if (interrupted_node != nullptr)
          random.IsOneIn(2) ? interrupted_node->Kill() : interrupted_node->Pause();
      }
      for (auto& [connection, lower_bound, replies] : clients) {
        replies += connection->TakeReplies();
        if (!replies.ends_with("Z;")) continue;
        if (!replies.starts_with("error")) {
          ASSERT_GT(std::stoll(replies), lower_bound);
          ASSERT_TRUE(values.insert(std::stoll(replies)).second) << replies;
        }
        replies.clear();
        lower_bound = *values.rbegin();
        connection->SendQuery(random.IsOneIn(200)
                                  ? "SELECT max(nextval('numbers')) FROM generate_series(1, 5)"
                                  : kDraw);
      }
    }
  });
  EXPECT_GT(GetUnloggedCount(), initial_count + 1000);
}

}  // namespace
}  // namespace snapshard::simulation
