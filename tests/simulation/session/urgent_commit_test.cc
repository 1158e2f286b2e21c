// The commits of transactions that hold a row with many waiters, beside paced batches.

#include "simulation/session/contention_fixture.h"

namespace snapshard::simulation {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMaxBatchInterval = 24ms;

// The parameter selects `get_batch_delay` in place of `max_batch_interval`.
class UrgentCommitTest : public testing::TestWithParam<bool> {
 protected:
  UrgentCommitTest() {
    RunSuccessfully(*cluster_.LogIn(),
                    "CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint);"
                    "CREATE TABLE entries (id bigint PRIMARY KEY);"
                    "INSERT INTO accounts VALUES (1, 0), (2, 0)");
    while (writers_.size() < 300) writers_.push_back(cluster_.LogIn(GetCoordinatorId(1)));
    for (int count = 0; count < 13000; ++count) RunBackgroundLoad();
  }

  // Advances the time by 0.5 ms, in which every log gets an entry.
  void RunBackgroundLoad() {
    SqlClient& writer = *writers_[write_count_++ % writers_.size()];
    EXPECT_EQ(writer.TakeReplies().find("error"), std::string::npos);
    writer.SendQuery(fmt::format(
        "INSERT INTO entries VALUES ({0}0), ({0}1), ({0}2), ({0}3), ({0}4), ({0}5)", write_count_));
    cluster_.simulation.RunFor(500us);
  }

  void WaitForReplies(SqlClient& client) {
    std::string replies;
    for (; replies.empty(); replies = client.TakeReplies()) RunBackgroundLoad();
    EXPECT_EQ(replies.find("error"), std::string::npos) << replies;
  }

  // Returns the mean duration of the COMMIT of a transaction on two groups.
  int64_t MeasureCommitUs(int waiter_count) {
    constexpr int kTransactionCount = 20;
    Duration total_time{};
    for (int count = 0; count < kTransactionCount; ++count) {
      holder_->SendQuery("BEGIN ISOLATION LEVEL READ COMMITTED;" + FormatAddition(1, 0));
      WaitForReplies(*holder_);
      for (const auto& waiter : std::span(waiters_).first(waiter_count))
        waiter->SendQuery(
            "BEGIN ISOLATION LEVEL READ COMMITTED; SELECT FROM accounts WHERE id = 1 FOR SHARE");
      for (int step = 0; step < 100 + 2 * count; ++step) RunBackgroundLoad();
      for (const int account_id : {1, 2}) {
        holder_->SendQuery(FormatAddition(account_id, 1));
        WaitForReplies(*holder_);
      }
      const Duration start_time = cluster_.simulation.GetTime();
      holder_->SendQuery("COMMIT");
      WaitForReplies(*holder_);
      total_time += cluster_.simulation.GetTime() - start_time;
      for (const auto& waiter : std::span(waiters_).first(waiter_count)) {
        WaitForReplies(*waiter);
        waiter->SendQuery("ROLLBACK");
        WaitForReplies(*waiter);
      }
    }
    return total_time / kTransactionCount / 1us;
  }

  SqlCluster cluster_{
      {.replication = GetParam()
                          ? ReplicationOptions{.get_batch_delay = [] { return kMaxBatchInterval; }}
                          : ReplicationOptions{.max_batch_interval = kMaxBatchInterval}}};
  std::unique_ptr<SqlClient> holder_ = cluster_.LogIn();
  std::array<std::unique_ptr<SqlClient>, 3> waiters_{cluster_.LogIn(), cluster_.LogIn(),
                                                     cluster_.LogIn()};
  std::vector<std::unique_ptr<SqlClient>> writers_;
  size_t write_count_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Rules, UrgentCommitTest, testing::Bool());

TEST_P(UrgentCommitTest, OnlyAHolderWithThreeWaitersIsExemptFromPacing) {
  EXPECT_GT(MeasureCommitUs(/*waiter_count=*/2), kMaxBatchInterval / 2 / 1us);
  EXPECT_LT(MeasureCommitUs(/*waiter_count=*/3), kMaxBatchInterval / 4 / 1us);
}

}  // namespace
}  // namespace snapshard::simulation
