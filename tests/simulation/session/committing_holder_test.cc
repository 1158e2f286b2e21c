// READ COMMITTED statements on a row whose holder has requested its commit.

#include "simulation/session/contention_fixture.h"

namespace snapshard::simulation {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kBegin = "BEGIN ISOLATION LEVEL READ COMMITTED";
constexpr std::string_view kUpdated = "UPDATE 1;Z;";
constexpr std::string_view kLock = "SELECT balance FROM accounts WHERE id = 1 FOR UPDATE";

std::string FormatIncrement(int amount) {
  return fmt::format("UPDATE accounts SET balance = balance + {} WHERE id = 1", amount);
}

// The parameter says whether the holder commits.
class CommittingHolderTest : public ContentionFixture, public testing::WithParamInterface<bool> {
 protected:
  CommittingHolderTest() { RunSuccessfully(*client_, "CREATE TABLE entries (id int PRIMARY KEY)"); }

  // Runs `query` in a transaction whose commit cannot reach the managers.
  void StartHolder(std::string_view query) {
    RunSuccessfully(*other_client_,
                    fmt::format("{}; INSERT INTO entries VALUES (2); {}", kBegin, query));
    for (uint16_t index = 0; index < kMemberCount; ++index)
      simulation_.Block(holder_coordinator_, cluster_.GetNode(GetManagerId(index)));
    StartQuery(*other_client_, "COMMIT");
  }

  void EndHolder() {
    if (!GetParam()) holder_coordinator_.Kill();
    simulation_.HealNetwork();
    if (GetParam()) {
      EXPECT_EQ(other_client_->AwaitReplies(), "COMMIT;Z;");
    } else {
      CHECK_OK(holder_coordinator_.Start());  // The new process ends the old one's manager session.
    }
  }

  void ExpectWaitForHolder(std::string_view query, std::string_view after_commit,
                           std::string_view after_abort) {
    const auto client = cluster_.LogIn();
    RunSuccessfully(*client, kBegin);
    StartQuery(*client, query);
    EXPECT_EQ(client->TakeReplies(), "");
    EndHolder();
    EXPECT_EQ(client->AwaitReplies(), GetParam() ? after_commit : after_abort);
    const auto expect_entry_count = [&](auto& reader) {
      EXPECT_EQ(reader.RunQuery("SELECT count(*) FROM entries"),
                GetParam() ? "1;SELECT 1;Z;" : "0;SELECT 1;Z;");
    };
    expect_entry_count(*client_);
    if (!after_commit.starts_with("error")) expect_entry_count(*client);
  }

  SimulatedNode& holder_coordinator_ = cluster_.GetNode(GetCoordinatorId(1));
};

INSTANTIATE_TEST_SUITE_P(, CommittingHolderTest, testing::Bool());

TEST_P(CommittingHolderTest, UpdateWaits) {
  StartHolder(FormatIncrement(-60));
  ExpectWaitForHolder(FormatIncrement(1), kUpdated, kUpdated);
}

TEST_P(CommittingHolderTest, UpdateWaitsForAHolderWithoutAWrite) {
  StartHolder(kLock);
  ExpectWaitForHolder(FormatIncrement(1), kUpdated, kUpdated);
}

TEST_P(CommittingHolderTest, CheckThatFailsAfterTheCommitWaits) {
  StartHolder(FormatIncrement(-60));
  ExpectWaitForHolder(FormatIncrement(-60), "error 23514;Z;", kUpdated);
}

TEST_P(CommittingHolderTest, ReturnedBalanceWaits) {
  StartHolder(FormatIncrement(-60));
  ExpectWaitForHolder(FormatAddition(1, 1), "41;UPDATE 1;Z;", "101;UPDATE 1;Z;");
}

TEST_P(CommittingHolderTest, UpdateOfADeletedRowWaits) {
  StartHolder("DELETE FROM accounts WHERE id = 1");
  ExpectWaitForHolder(FormatIncrement(1), "UPDATE 0;Z;", kUpdated);
}

TEST_P(CommittingHolderTest, LockingReadWaits) {
  StartHolder(kLock);
  ExpectWaitForHolder(kLock, "100;SELECT 1;Z;", "100;SELECT 1;Z;");
}

TEST_P(CommittingHolderTest, LockingReadInTheModeOfAnUpdateWaits) {
  StartHolder(kLock);
  ExpectWaitForHolder("SELECT 1 FROM accounts WHERE id = 1 FOR NO KEY UPDATE", "1;SELECT 1;Z;",
                      "1;SELECT 1;Z;");
}

TEST_P(CommittingHolderTest, DeleteWaitsForAHolderWithoutAWrite) {
  StartHolder(kLock);
  ExpectWaitForHolder("DELETE FROM accounts WHERE id = 1 RETURNING id", "1;DELETE 1;Z;",
                      "1;DELETE 1;Z;");
}

TEST_P(CommittingHolderTest, LockingSubqueryOfAnUpdateWaits) {
  StartHolder(kLock);
  ExpectWaitForHolder(fmt::format("UPDATE accounts SET balance = ({}) WHERE id = 1", kLock),
                      kUpdated, kUpdated);
}

TEST_P(CommittingHolderTest, SubqueryBesideALockSeesTheHolder) {
  StartHolder(kLock);
  ExpectWaitForHolder("SELECT (SELECT count(*) FROM entries) FROM accounts WHERE id = 1 FOR UPDATE",
                      "1;SELECT 1;Z;", "0;SELECT 1;Z;");
}

TEST_P(CommittingHolderTest, DuplicateKeyOfTheHolderWaits) {
  StartHolder(FormatIncrement(-60));
  ExpectWaitForHolder("INSERT INTO entries VALUES (2)", "error 23505;Z;", "INSERT 0 1;Z;");
}

}  // namespace
}  // namespace snapshard::simulation
