// A guessed entry of a global unique index never shows in a result.

#include "simulation/session/contention_fixture.h"

namespace snapshard::simulation {
namespace {

class GlobalKeyTest : public ContentionFixture {
 protected:
  GlobalKeyTest() {
    RunSuccessfully(*client_,
                    "CREATE TABLE wallets (id int PRIMARY KEY, handle text UNIQUE, balance int)");
  }

  // Leaves wallet 1 in coordinator 0's cache as the owner of the handle 'a'.
  void ResetWallets() {
    RunSuccessfully(*client_,
                    "DELETE FROM wallets; INSERT INTO wallets VALUES (1, 'a', 10), (2, 'b', 20)");
    RunSuccessfully(*client_, "SELECT FROM wallets WHERE handle = 'a'");
    PrefetchIds();
  }

  static constexpr std::string_view kHandleTransfer =
      "UPDATE wallets SET handle = 'c', balance = 0 WHERE id = 1; "
      "UPDATE wallets SET handle = 'a' WHERE id = 2";
};

TEST_F(GlobalKeyTest, OutdatedEntryIsReplaced) {
  const std::pair<std::string_view, std::string_view> kChanges[] = {
      {kHandleTransfer, "2;"},
      {"UPDATE wallets SET id = 3 WHERE id = 1", "3;"},
      {"DELETE FROM wallets WHERE id = 1", ""},
      {"UPDATE wallets SET balance = 1000 WHERE id = 1", ""},
  };
  // The division fails on the former owner of the handle.
  constexpr std::string_view kCondition = "100 / balance > 0 AND handle = 'a'";
  for (const auto& [change, expected_rows] : kChanges) {
    for (const std::string_view format :
         {"SELECT id FROM wallets WHERE {}", "SELECT id FROM wallets WHERE {} FOR UPDATE",
          "UPDATE wallets SET balance = 1 WHERE {} RETURNING id"}) {
      for (const std::string_view begin : {"", "BEGIN", "BEGIN ISOLATION LEVEL READ COMMITTED"}) {
        ResetWallets();
        RunSuccessfully(*other_client_, change);
        if (!begin.empty()) RunSuccessfully(*client_, begin);
        EXPECT_EQ(client_->RunQuery(fmt::format(fmt::runtime(format), kCondition)),
                  fmt::format("{}{} {};Z;", expected_rows, format.substr(0, 6),
                              expected_rows.empty() ? 0 : 1))
            << change << ", then " << format;
        if (!begin.empty()) RunSuccessfully(*client_, "COMMIT");
      }
    }
  }
}

TEST_F(GlobalKeyTest, LastStatementFindsTheRowOnTheGroupOfAWrongGuess) {
  ResetWallets();
  // Some of the consecutive IDs share a group.
  for (int wallet_id = 3; wallet_id < 20; ++wallet_id) {
    RunSuccessfully(*other_client_,
                    fmt::format("UPDATE wallets SET id = {} WHERE handle = 'a'", wallet_id));
    EXPECT_EQ(client_->RunQuery("UPDATE wallets SET balance = balance + 1 WHERE handle = 'a'"),
              "UPDATE 1;Z;");
  }
  EXPECT_EQ(client_->RunQuery("SELECT balance FROM wallets ORDER BY id"), "20;27;SELECT 2;Z;");
}

TEST_F(GlobalKeyTest, OldSnapshotIgnoresANewerEntry) {
  ResetWallets();
  const auto reader = cluster_.LogIn();
  RunSuccessfully(*reader, "BEGIN; SELECT FROM accounts");
  RunSuccessfully(*other_client_, kHandleTransfer);
  constexpr std::string_view kRead = "SELECT id FROM wallets WHERE handle = 'a'";
  EXPECT_EQ(client_->RunQuery(kRead), "2;SELECT 1;Z;");
  EXPECT_EQ(reader->RunQuery(kRead), "1;SELECT 1;Z;");
}

TEST_F(GlobalKeyTest, WaiterFollowsTheKeyToItsNewRow) {
  ResetWallets();
  RunSuccessfully(*other_client_, fmt::format("BEGIN; {}", kHandleTransfer));
  StartQuery(*client_,
             fmt::format("UPDATE wallets SET balance = balance + 1 WHERE handle = 'a'; {}; {}",
                         FormatAddition(1, -1), FormatAddition(2, 0)));
  RunSuccessfully(*other_client_, "COMMIT");
  EXPECT_EQ(client_->AwaitReplies(), "UPDATE 1;99;UPDATE 1;100;UPDATE 1;Z;");
  EXPECT_EQ(client_->RunQuery("SELECT balance FROM wallets ORDER BY id"), "0;21;SELECT 2;Z;");
}

TEST_F(GlobalKeyTest, LookUpFindsTheRowOfAnEarlierStatement) {
  ResetWallets();
  EXPECT_EQ(client_->RunQuery("INSERT INTO wallets VALUES (3, 'c', 30); "
                              "UPDATE wallets SET balance = 31 WHERE handle = 'c' RETURNING id"),
            "INSERT 0 1;3;UPDATE 1;Z;");
}

}  // namespace
}  // namespace snapshard::simulation
