// Lock, check, write: a transaction never reads past the previous holder of a row that it locks.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "simulation/environment/seeds.h"
#include "simulation/session/contention_fixture.h"

namespace snapshard::simulation {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

// Accounts 1 and 2 are on different groups, and so are their entries.
constexpr std::string_view kSetup =
    "CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint);"
    "CREATE TABLE entries (account_id bigint REFERENCES accounts, id bigint, amount bigint,"
    "                      PRIMARY KEY (account_id, id));"
    "INSERT INTO accounts VALUES (1, 0), (2, 0);"
    "INSERT INTO entries VALUES (1, 1, 100), (2, 1, 100)";
constexpr std::string_view kLockAccount = "SELECT id FROM accounts WHERE id = 1 FOR UPDATE";
constexpr std::string_view kSumEntries = "SELECT sum(amount) FROM entries WHERE account_id = 1";
constexpr std::string_view kWithdrawal =
    "SELECT id FROM accounts WHERE id = 1 FOR UPDATE; INSERT INTO entries VALUES (1, 2, -100)";
constexpr std::string_view kOneRow = "1;SELECT 1;Z;";
constexpr std::string_view kConflict = "error 40001;Z;";

class LockedReadTest : public testing::Test {
 protected:
  LockedReadTest() { RunSuccessfully(*first_, kSetup); }

  // Fixes the snapshot of `second_` without reading a row.
  void BeginSecond() { RunSuccessfully(*second_, "BEGIN; SELECT 1"); }

  // Pins the snapshot of `second_`, and lets the cleanup horizon pass every commit so far.
  void RunUntilWriteBack() {
    for (int count = 0; count < 16; ++count) {
      RunSuccessfully(*first_, "SELECT 1");
      cluster_.simulation.RunFor(milliseconds(500));
    }
  }

  void RestartDataPrimaries() {
    for (const GroupId group : {0, 1}) {
      SimulatedNode& primary = *cluster_.deployment.FindPrimary({NodeRole::kData, group});
      primary.Kill();
      cluster_.simulation.RunFor(milliseconds(800));
      CHECK_OK(primary.Start());
    }
  }

  SqlCluster cluster_{/*seed=*/1};
  std::unique_ptr<SqlClient> first_ = cluster_.LogIn();
  std::unique_ptr<SqlClient> second_ = cluster_.LogIn();
};

TEST_F(LockedReadTest, WaiterFailsAndItsRetrySeesTheEntry) {
  RunSuccessfully(*first_, fmt::format("BEGIN; {}", kWithdrawal));
  RunSuccessfully(*second_, "BEGIN");
  second_->SendQuery(kLockAccount);
  cluster_.simulation.RunFor(milliseconds(50));
  RunSuccessfully(*first_, "COMMIT");
  EXPECT_EQ(second_->AwaitReplies(), kOneRow);
  EXPECT_EQ(second_->RunQuery(kSumEntries), kConflict);
  RunSuccessfully(*second_, "ROLLBACK");
  RunSuccessfully(*second_, "BEGIN");
  EXPECT_EQ(second_->RunQuery(kLockAccount), kOneRow);
  EXPECT_EQ(second_->RunQuery(kSumEntries), "0;SELECT 1;Z;");
}

TEST_F(LockedReadTest, WholeTransactionSeesTheEntry) {
  RunSuccessfully(*first_, fmt::format("BEGIN; {}", kWithdrawal));
  second_->SendQuery(fmt::format("{}; {}", kLockAccount, kSumEntries));
  cluster_.simulation.RunFor(milliseconds(50));
  RunSuccessfully(*first_, "COMMIT");
  EXPECT_EQ(second_->AwaitReplies(), "1;SELECT 1;0;SELECT 1;Z;");
}

TEST_F(LockedReadTest, OnlyReadsOfLockedKeysSucceed) {
  const struct {
    std::string_view statement, expected_replies;
  } kTestCases[] = {
      {"SELECT amount FROM entries WHERE account_id = 1 FOR UPDATE", kConflict},
      {"SELECT amount FROM entries WHERE account_id = 1 AND id = 9 FOR UPDATE", kConflict},
      {"UPDATE accounts SET balance = 1 WHERE id = 2 AND balance > 0", kConflict},
      {"SELECT balance FROM accounts WHERE id = 2", kConflict},
      {"SELECT balance FROM accounts WHERE id = 2 FOR KEY SHARE", kConflict},
      {"SELECT 1 / balance FROM accounts WHERE id = 2", kConflict},
      {"SELECT balance FROM accounts WHERE id = 1", "0;SELECT 1;Z;"},
      {"SELECT balance FROM accounts WHERE id = 2 FOR SHARE", "0;SELECT 1;Z;"},
      {"UPDATE accounts SET balance = 1 WHERE id = 2", "UPDATE 1;Z;"},
      {"INSERT INTO entries VALUES (2, 2, 5); SELECT amount FROM entries WHERE account_id = 2 AND "
       "id = 2",
       "INSERT 0 1;5;SELECT 1;Z;"},
  };
  for (const auto& test_case : kTestCases) {
    SCOPED_TRACE(test_case.statement);
    BeginSecond();
    RunSuccessfully(*first_, kLockAccount);
    EXPECT_EQ(second_->RunQuery(kLockAccount), kOneRow);
    EXPECT_EQ(second_->RunQuery(test_case.statement), test_case.expected_replies);
    RunSuccessfully(*second_, "ROLLBACK");
  }
}

TEST_F(LockedReadTest, OnlyConflictingModesOtherThanKeyShareCount) {
  const std::array kModes = {"KEY SHARE", "SHARE", "NO KEY UPDATE", "UPDATE"};
  const std::array<std::string_view, 4> kConflicts = {"....", "..XX", ".XXX", ".XXX"};
  const auto format_lock = [&](size_t mode) {
    return fmt::format("SELECT id FROM accounts WHERE id = 1 FOR {}", kModes[mode]);
  };
  for (size_t first_mode = 0; first_mode < kModes.size(); ++first_mode) {
    for (size_t second_mode = 0; second_mode < kModes.size(); ++second_mode) {
      BeginSecond();
      RunSuccessfully(*first_, format_lock(first_mode));
      RunSuccessfully(*second_, format_lock(second_mode));
      EXPECT_EQ(second_->RunQuery(kSumEntries),
                kConflicts[first_mode][second_mode] == 'X' ? kConflict : "100;SELECT 1;Z;")
          << kModes[first_mode] << ", then " << kModes[second_mode];
      RunSuccessfully(*second_, "ROLLBACK");
    }
  }
}

TEST_F(LockedReadTest, LockFailsAfterAnEarlierRead) {
  RunSuccessfully(*second_, fmt::format("BEGIN; {}", kSumEntries));
  RunSuccessfully(*first_, kWithdrawal);
  EXPECT_EQ(second_->RunQuery("UPDATE accounts SET balance = 100 WHERE id = 1"), kConflict);
}

TEST_F(LockedReadTest, SavepointDoesNotReviveTheTransaction) {
  BeginSecond();
  RunSuccessfully(*first_, kWithdrawal);
  RunSuccessfully(*second_, fmt::format("{}; SAVEPOINT s", kLockAccount));
  EXPECT_EQ(second_->RunQuery(kSumEntries), kConflict);
  EXPECT_EQ(second_->RunQuery("ROLLBACK TO s"), kConflict);
  EXPECT_EQ(second_->RunQuery("COMMIT"), "ROLLBACK;Z;");
}

TEST_F(LockedReadTest, ReadWhoseLockWasRolledBackIsUnlocked) {
  RunSuccessfully(
      *second_, "BEGIN; SAVEPOINT s; SELECT FROM accounts WHERE id = 2 FOR UPDATE; ROLLBACK TO s");
  RunSuccessfully(*first_, kWithdrawal);
  EXPECT_EQ(second_->RunQuery(kLockAccount), kConflict);
}

TEST_F(LockedReadTest, NewPrimaryKnowsThePreviousHolder) {
  BeginSecond();
  RunSuccessfully(*first_, kLockAccount);
  RestartDataPrimaries();
  EXPECT_EQ(second_->RunQuery(kLockAccount), kOneRow);
  EXPECT_EQ(second_->RunQuery(kSumEntries), kConflict);
}

TEST_F(LockedReadTest, CleanupKeepsThePreviousHolderOfEachRow) {
  BeginSecond();
  RunSuccessfully(*first_, kLockAccount);
  RunUntilWriteBack();
  RestartDataPrimaries();
  RunSuccessfully(*second_, "SELECT FROM entries FOR UPDATE");
  EXPECT_EQ(second_->RunQuery(kLockAccount), kConflict);
}

TEST_F(LockedReadTest, RacingWithdrawalsNeverOverdraw) {
  struct Withdrawer {
    std::unique_ptr<SqlClient> client;
    size_t step = 0;
  };
  ForEachSeed(20, [&](uint64_t seed) {
    SqlCluster cluster(seed);
    const auto observer = cluster.LogIn();
    RunSuccessfully(*observer, kSetup);
    std::array<Withdrawer, 4> withdrawers;
    for (Withdrawer& withdrawer : withdrawers) {
      withdrawer.client = cluster.LogIn();
      withdrawer.client->SendQuery("BEGIN");
    }
    for (int entry_id = 2; entry_id < 2000; ++entry_id) {
      cluster.simulation.RunFor(milliseconds(1));
      auto& [client, step] = withdrawers[cluster.simulation.GetRandom().GenerateBelow(4)];
      const std::string replies = client->TakeReplies();
      if (replies.empty()) continue;
      const std::string insert = fmt::format("INSERT INTO entries VALUES (1, {}, -20)", entry_id);
      const std::array<std::string_view, 5> steps = {"BEGIN", kLockAccount, kSumEntries, insert,
                                                     "COMMIT"};
      const bool must_end = replies == kConflict || (step == 2 && std::stoi(replies) < 20);
      step = must_end ? steps.size() - 1 : (step + 1) % steps.size();
      client->SendQuery(steps[step]);
    }
    EXPECT_EQ(observer->RunQuery(kSumEntries), "0;SELECT 1;Z;") << "seed " << seed;
  });
}

}  // namespace
}  // namespace snapshard::simulation
