// Chains of undecided transactions on one group, through the data protocol.

#include <gtest/gtest.h>

#include "unit/datanode/test_group.h"

namespace snapshard::datanode {
namespace {

using namespace std::chrono_literals;
namespace protocol = data_protocol;
using enum protocol::LockRelease;

class CommitChainTest : public testing::Test, protected TestGroup {
 protected:
  CommitChainTest() { RunAlone("insert a 0"); }

  using TestGroup::Run;
  TestTransaction Begin() { return GetManager().Begin(); }

  RequestId SendWhole(TestTransaction& transaction, std::string_view script,
                      protocol::LockRelease lock_release = kAtPrepare, uint64_t age_offset = 0) {
    const RequestId request_id = Send(
        transaction, script, {.age_offset = age_offset, .prepares = true, .locks_first = true});
    SendProceed(transaction, lock_release);
    return request_id;
  }

  void SendProceed(const TestTransaction& transaction, protocol::LockRelease lock_release) {
    SendMessage(protocol::Proceed{.transaction_id = transaction.id,
                                  .policy = protocol::ContentionPolicy::kChaining,
                                  .lock_release = lock_release});
  }

  // The transactions write 1, 2 and so on.
  std::vector<TestTransaction> BuildChain(int length) {
    std::vector<TestTransaction> chain;
    for (int index = 0; index < length; ++index) {
      EXPECT_EQ(
          Await(SendWhole(chain.emplace_back(Begin()), fmt::format("update a {}", index + 1))),
          std::to_string(index));
    }
    return chain;
  }

  // Commits the transactions in order, and sends their decisions in reverse.
  std::string CommitAndReadStoredRow(const std::vector<TestTransaction>& chain) {
    for (const TestTransaction& transaction : chain) GetManager().Finish(transaction.id, true);
    for (auto transaction = chain.rbegin(); transaction != chain.rend(); ++transaction) {
      SendMessage(protocol::Decide{transaction->id, true, GetManager().version});
    }
    std::string value = RunAlone("read a");
    GetManager().AdvanceHorizon();
    GetSimulation().RunFor(1s);
    EXPECT_EQ(RunAlone("read a"), value);
    return value;
  }

  void FailOver() {
    GetPrimary().Kill();
    GetSimulation().RunFor(300ms);
    Connect();
  }
};

TEST_F(CommitChainTest, CommitDecidesItsPredecessorsFirst) {
  EXPECT_EQ(CommitAndReadStoredRow(BuildChain(3)), "3");
}

TEST_F(CommitChainTest, NewPrimaryKeepsTheOrderAndDoesNotExtendTheChain) {
  const std::vector<TestTransaction> chain = BuildChain(3);
  FailOver();
  SendMessage(protocol::WithdrawPrepare{chain[1].id});
  EXPECT_EQ(RunAlone("lock a update skip"), "skipped");
  for (const TestTransaction& member : chain) SendProceed(member, kAtPrepare);
  TestTransaction next = Begin();
  EXPECT_EQ(Await(SendWhole(next, "update a 4"), 50ms), "waiting");
  Abort(next);
  EXPECT_EQ(CommitAndReadStoredRow(chain), "3");
}

TEST_F(CommitChainTest, PreparesInOneLogEntryAreOrderedByPosition) {
  TestTransaction holder = Begin();
  const TestTransaction first_attempt = Begin();
  TestTransaction second = Begin();
  TestTransaction first = Begin();
  Run(holder, "lock a update");
  const RequestId first_id =
      SendWhole(first, "update a 1", kAtPrepare, first.id - first_attempt.id);
  const RequestId second_id = SendWhole(second, "update a 2");
  EXPECT_EQ(Await(second_id, 50ms), "waiting");
  Abort(holder);
  EXPECT_EQ(Await(first_id), "0");
  EXPECT_EQ(Await(second_id), "1");
  EXPECT_EQ(CommitAndReadStoredRow({first, second}), "2");
}

TEST_F(CommitChainTest, AbortOrWithdrawalClosesTheChainUntilAllDependentsHaveAborted) {
  for (const bool is_withdrawn : {false, true}) {
    const std::vector<TestTransaction> chain = BuildChain(4);
    is_withdrawn ? SendMessage(protocol::WithdrawPrepare{chain[1].id}) : Abort(chain[1]);
    EXPECT_EQ(Await(SendPrepare(chain[1])), "40001!");
    TestTransaction next = Begin();
    const RequestId request_id = SendWhole(next, "update a 5");
    if (is_withdrawn) Abort(chain[1]);
    Abort(chain[3]);
    EXPECT_EQ(Await(request_id, 50ms), "waiting");
    Abort(chain[2]);
    EXPECT_EQ(Await(request_id, 50ms), "1");
    Abort(chain[0]);
    Abort(next);
  }
}

// The coordinator may have cancelled the request that found the predecessor, and use earlier
// results.
TEST_F(CommitChainTest, DependentOfAnAbortedTransactionKeepsItsLocks) {
  const std::vector<TestTransaction> chain = BuildChain(1);
  TestTransaction dependent = Begin();
  Await(SendWhole(dependent, "lock b update; update a 2"));
  Abort(chain[0]);
  EXPECT_EQ(RunAlone("lock b update skip"), "skipped");
}

TEST_F(CommitChainTest, PrepareAloneDoesNotPassALockOn) {
  TestTransaction first = Begin();
  TestTransaction second = Begin();
  EXPECT_EQ(Await(SendWhole(first, "update a 1", kAtDecision)), "0");
  const RequestId request_id = SendWhole(second, "update a 2");
  EXPECT_EQ(Await(request_id, 50ms), "waiting");
  SendProceed(first, kAtPrepare);
  EXPECT_EQ(Await(request_id), "1");
}

TEST_F(CommitChainTest, TransactionThatCannotCommitDoesNotHoldTheChainUp) {
  BuildChain(1);
  TestTransaction failing = Begin();
  TestTransaction dry_run = Begin();
  TestTransaction last = Begin();
  EXPECT_EQ(Await(SendWhole(failing, "update a 7; fail"), 50ms), "22012 a");
  EXPECT_EQ(Run(dry_run, "update a 8", {.locks_first = true, .is_dry_run = true}), "0");
  EXPECT_EQ(Await(SendWhole(last, "update a 2"), 50ms), "1");
}

TEST_F(CommitChainTest, FailedTransactionKeepsItsRowAndClaimIfItMayChainElsewhere) {
  for (const bool may_chain_elsewhere : {false, true}) {
    const std::vector<TestTransaction> chain = BuildChain(1);
    const auto send_ordered = [&](TestTransaction& transaction, std::string_view script) {
      const RequestId request_id =
          Send(transaction, script, {.prepares = true, .locks_first = true});
      EXPECT_EQ(Await(request_id, 10ms), "waiting");
      SendMessage(protocol::Proceed{transaction.id, protocol::ContentionPolicy::kOrdered,
                                    kAtPrepare, /*timestamp=*/0, may_chain_elsewhere});
      return request_id;
    };
    TestTransaction failing = Begin();
    EXPECT_EQ(Await(send_ordered(failing, "update a 7; fail"), 50ms).substr(0, 5), "22012");
    TestTransaction next = Begin();
    EXPECT_EQ(Await(SendWhole(next, "update a 2"), 50ms), may_chain_elsewhere ? "waiting" : "1");
    for (const TestTransaction& transaction : {next, failing, chain[0]}) Abort(transaction);
  }
}

TEST_F(CommitChainTest, OtherWriterWaitsForTheChainAndIsServedBeforeYoungerOnes) {
  const std::vector<TestTransaction> chain = BuildChain(1);
  TestTransaction interactive = Begin();
  TestTransaction younger = Begin();
  const RequestId interactive_id = Send(interactive, "update a 7");
  EXPECT_EQ(Await(interactive_id, 50ms), "waiting");
  const RequestId younger_id = SendWhole(younger, "update a 2");
  EXPECT_EQ(Await(younger_id, 50ms), "waiting");
  Commit(chain[0]);
  EXPECT_EQ(Await(interactive_id), "40001 a");
  EXPECT_EQ(Await(younger_id), "1");
}

TEST_F(CommitChainTest, ResponseHasTheTimestampOfThePredecessor) {
  constexpr protocol::OrderTimestamp kTimestamp = 12345;
  SendMessage(protocol::Proceed{BuildChain(1)[0].id, protocol::ContentionPolicy::kChaining,
                                kAtPrepare, kTimestamp});
  protocol::OrderTimestamp timestamp = 0;
  GetSimulation().GetNetwork().SetObserver([&](const simulation::ObservedMessage& message) {
    if (message.service != Service::kData || message.sender.role != NodeRole::kData) return;
    const auto reply = *Decode<protocol::Reply>(message.bytes);
    if (const auto* response = std::get_if<protocol::Response>(&reply))
      timestamp = response->timestamp;
  });
  TestTransaction next = Begin();
  EXPECT_EQ(Await(SendWhole(next, "update a 2")), "1");
  EXPECT_EQ(timestamp, kTimestamp);
  GetSimulation().GetNetwork().SetObserver(nullptr);
}

TEST_F(CommitChainTest, LengthIsBounded) {
  std::vector<TestTransaction> transactions(1025);
  std::ranges::generate(transactions, [&] { return Begin(); });
  std::vector<RequestId> request_ids;
  for (TestTransaction& transaction : transactions) {
    transaction.snapshot = transactions.back().snapshot;
    request_ids.push_back(SendWhole(transaction, "update a 1"));
  }
  EXPECT_EQ(Await(request_ids[1023], 100ms), "1");
  EXPECT_EQ(Await(request_ids[1024], 100ms), "waiting");
  Commit(transactions[0]);
  EXPECT_EQ(Await(request_ids[1024], 100ms), "1");
}

}  // namespace
}  // namespace snapshard::datanode
