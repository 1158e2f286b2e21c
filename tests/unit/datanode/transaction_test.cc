// Transactions on a healthy group, through the data protocol.

#include <gtest/gtest.h>

#include "datanode/request_access.h"
#include "unit/datanode/test_group.h"

namespace snapshard::datanode {
namespace {

using namespace std::chrono_literals;
namespace protocol = data_protocol;

class TransactionTest : public testing::Test, protected TestGroup {
 protected:
  TransactionTest() { RunAlone("insert a 1; insert b 2; insert c 3"); }

  using TestGroup::Run;
  TestTransaction Begin() { return GetManager().Begin(); }
};

TEST_F(TransactionTest, SeesOwnWritesOfEarlierCommandsOnly) {
  TestTransaction transaction = Begin();
  EXPECT_EQ(Run(transaction, "update a 5; delete b; insert d 4; scan a z"), "1 2 ok a=1,b=2,c=3");
  EXPECT_EQ(Run(transaction, "rscan a z; read b; insert d 0; insert b 6"),
            "d=4,c=3,a=5 none exists ok");
  EXPECT_EQ(RunAlone("scan a z"), "a=1,b=2,c=3");
  Commit(transaction);
  EXPECT_EQ(RunAlone("scan a z"), "a=5,b=6,c=3,d=4");
}

TEST_F(TransactionTest, ASmallResponseOvertakesLargeOnes) {
  const std::string large_value(size_t{64} << 10, 'x');
  RunAlone("insert d " + large_value);
  TestTransaction transaction = Begin();
  std::vector<protocol::RequestId> large_reads(200);
  for (protocol::RequestId& request_id : large_reads) request_id = Send(transaction, "read d");
  EXPECT_EQ(Run(transaction, "read a"), "1");
  EXPECT_EQ(Await(large_reads.back(), 0s).substr(0, 10), "waiting");
  for (const protocol::RequestId request_id : large_reads) {
    EXPECT_TRUE(Await(request_id) == large_value);
  }
}

TEST_F(TransactionTest, JudgesConflictsByTheSnapshot) {
  const struct {
    std::string_view concurrent_script, script, expected_result;
  } kTestCases[] = {
      {"update a 2", "update a 3", "40001 a"},
      {"update a 2", "lock a share", "40001 a"},
      {"update a 2", "lock a keyshare", "1"},
      {"lock a update; update a 2", "lock a keyshare", "40001 a"},
      {"lock a update", "update a 3", "1"},
      {"delete a", "update a 3", "40001 a"},
      {"delete a", "insert a 3", "40001 a"},
      {"delete a", "lock a keyshare", "40001 a"},
      {"insert d 1", "insert d 2", "exists"},
      {"insert d 1", "lock d keyshare", "40001 d"},
      {"erase d", "lock d update", "40001 d"},
  };
  for (const auto& test_case : kTestCases) {
    for (const bool is_written_back : {false, true}) {
      SCOPED_TRACE(fmt::format("{}, then {}, is_written_back={}", test_case.concurrent_script,
                               test_case.script, is_written_back));
      RunAlone("delete d; insert a 1; update a 1");
      TestTransaction transaction = Begin();
      RunAlone(test_case.concurrent_script);
      if (is_written_back) GetManager().AdvanceHorizon({&transaction});
      GetSimulation().RunFor(1s);
      EXPECT_EQ(Run(transaction, test_case.script), test_case.expected_result);
      Abort(transaction);
    }
  }
}

TEST_F(TransactionTest, ReportsTheLastSharedHolderWhateverTheOrderOfDecisions) {
  const auto required_version = std::make_shared<SnapshotVersion>();
  GetSimulation().GetNetwork().SetObserver([=](const simulation::ObservedMessage& message) {
    if (message.service != Service::kData || message.sender.role != NodeRole::kData) return;
    const auto reply = *Decode<protocol::Reply>(message.bytes);
    if (const auto* response = std::get_if<protocol::Response>(&reply)) {
      *required_version = response->snapshot_use.required_version;
    }
  });
  for (const int write_back_count : {0, 1, 2}) {
    TestTransaction last = Begin();
    TestTransaction first = Begin();
    Run(last, "lock a share", {.prepares = true});
    Run(first, "lock a share", {.prepares = true});
    TestTransaction reader = Begin();  // Its snapshot retains both markers.
    const SnapshotVersion first_version = GetManager().Finish(first.id, true);
    TestTransaction locker = Begin();
    const SnapshotVersion last_version = GetManager().Finish(last.id, true);
    SendMessage(protocol::Decide{last.id, true, last_version});
    // The manager's answers must not bring the first decision meanwhile.
    if (write_back_count > 1) GetManager().is_committed_by_id.erase(first.id);
    if (write_back_count > 0) GetManager().AdvanceHorizon({&reader, &locker});
    if (write_back_count > 1) GetSimulation().RunFor(1s);
    SendMessage(protocol::Decide{first.id, true, first_version});
    GetSimulation().RunFor(1s);
    EXPECT_EQ(Run(locker, "lock a update"), "1");
    EXPECT_EQ(*required_version, last_version) << "write_back_count " << write_back_count;
    Abort(locker);
    Abort(reader);
  }
}

TEST_F(TransactionTest, DeletionOfAnIndexEntryWaitsForTheDecisionOfItsBuild) {
  TestTransaction build = Begin();
  Run(build, "insert entry 1", {.prepares = true});
  const SnapshotVersion version = GetManager().Finish(build.id, true);
  GetManager().is_committed_by_id.erase(build.id);  // No heartbeat brings the decision.
  TestTransaction deleter = Begin();
  const RequestId request_id = Send(deleter, "erase entry", {.prepares = true});
  EXPECT_EQ(Await(request_id), "waiting");
  SendMessage(protocol::Decide{build.id, true, version});
  EXPECT_EQ(Await(request_id), "ok");
}

TEST_F(TransactionTest, SecondWriterWaitsForTheOutcome) {
  for (const bool is_committed : {false, true}) {
    TestTransaction older = Begin();
    TestTransaction younger = Begin();
    EXPECT_EQ(Run(younger, "update a 7"), "1");
    const RequestId request_id = Send(older, "update a 8");
    EXPECT_EQ(Await(request_id), "waiting");
    is_committed ? Commit(younger) : Abort(younger);
    EXPECT_EQ(Await(request_id), is_committed ? "40001 a" : "1");
    Abort(older);
  }
}

TEST_F(TransactionTest, DeadlockFailsTheCommandOfTheYoungerTransaction) {
  TestTransaction older = Begin();
  TestTransaction younger = Begin();
  Run(older, "update a 7");
  Run(younger, "update b 7");
  const RequestId victim_id = Send(younger, "update a 8");
  const RequestId queued_id = Send(younger, "update c 8", {.prepares = true});
  EXPECT_EQ(Await(victim_id), "waiting");
  const RequestId survivor_id = Send(older, "update b 8");
  EXPECT_EQ(Await(victim_id, 150ms), "40P01 a");
  EXPECT_EQ(Await(queued_id), "40P01");
  EXPECT_EQ(Await(survivor_id), "waiting");
  Abort(younger);
  EXPECT_EQ(Await(survivor_id), "2");
}

TEST_F(TransactionTest, FirstProbesFollowTheEarliestHolderOfASharedLock) {
  TestTransaction older = Begin();
  TestTransaction later_holder = Begin();
  TestTransaction younger = Begin();
  Run(older, "update b 7");
  Run(younger, "lock a share");
  Run(later_holder, "lock a share");
  Send(older, "update a 8");
  // Probes follow all holders only after 50 ms.
  EXPECT_EQ(Await(Send(younger, "update b 8"), 40ms), "40P01 b");
}

TEST_F(TransactionTest, LaterHolderOfASharedLockDoesNotHideADeadlock) {
  TestTransaction older = Begin();
  TestTransaction later_holder = Begin();
  TestTransaction younger = Begin();
  Run(older, "update b 7");
  Run(younger, "lock a share");
  Run(later_holder, "lock a share");
  EXPECT_EQ(Await(Send(older, "update a 8")), "waiting");
  EXPECT_EQ(Await(Send(younger, "update b 8"), 150ms), "40P01 b");
}

TEST_F(TransactionTest, EarlierHoldersOfSharedLocksDoNotHideADeadlock) {
  TestTransaction older = Begin();
  for (int count = 0; count < 100; ++count) {
    TestTransaction unrelated = Begin();
    Run(unrelated, "lock a share; lock b share");
  }
  TestTransaction younger = Begin();
  Run(older, "lock b share");
  Run(younger, "lock a share");
  const RequestId survivor_id = Send(older, "update a 8");
  EXPECT_EQ(Await(Send(younger, "update b 8"), 150ms), "40P01 b");
  EXPECT_EQ(Await(survivor_id), "waiting");
}

TEST_F(TransactionTest, RetryGetsTheRowThatIsReservedWhileItQueuesBehindAnother) {
  TestTransaction older = Begin();
  TestTransaction retry = Begin();
  TestTransaction writer = Begin();
  TestTransaction sharer = Begin();
  Run(writer, "lock a nokey");
  Run(sharer, "lock a keyshare");
  const RequestId older_id = Send(older, "lock a update");
  const RequestId retry_id = Send(retry, "lock a update");
  EXPECT_EQ(Await(SendReserveRow(retry.id, "a")), "waiting");
  Abort(writer);
  Abort(sharer);
  EXPECT_EQ(Await(retry_id), "1");
  EXPECT_EQ(Await(older_id), "waiting");
}

TEST_F(TransactionTest, AppliesWaitPoliciesAndTimeout) {
  TestTransaction waiter = Begin();
  TestTransaction holder = Begin();
  Run(holder, "update a 7");
  EXPECT_EQ(Run(waiter, "lock a share skip; lock a keyshare nowait"), "skipped 1");
  EXPECT_EQ(Run(waiter, "lock a share nowait"), "55P03");
  SendMessage(protocol::RollBackToCommand{waiter.id, 2});
  const RequestId request_id = Send(waiter, "lock a share", {.lock_timeout_ms = 500});
  EXPECT_EQ(Await(request_id, 400ms), "waiting");
  EXPECT_EQ(Await(request_id, 400ms), "55P03");
}

TEST_F(TransactionTest, DuplicateInsertWaitsOnlyForWriters) {
  TestTransaction inserter = Begin();
  TestTransaction holder = Begin();
  Run(holder, "lock a keyshare; lock b update; delete c; lock d update");
  EXPECT_EQ(Run(inserter, "insert a 0; insert b 0"), "exists exists");
  TestTransaction other_inserter = Begin();
  const RequestId deleted_id = Send(inserter, "insert c 0");
  const RequestId absent_id = Send(other_inserter, "insert d 0");
  EXPECT_EQ(Await(deleted_id), "waiting");
  EXPECT_EQ(Await(absent_id), "waiting");
  Abort(holder);
  EXPECT_EQ(Await(deleted_id), "exists");
  EXPECT_EQ(Await(absent_id), "ok");
}

TEST_F(TransactionTest, SkipsNoRowOfAFinishedTransactionWhoseDecisionIsLost) {
  TestTransaction holder = Begin();
  Run(holder, "lock a update", {.prepares = true});
  GetManager().Finish(holder.id, true);
  EXPECT_EQ(RunAlone("lock a update skip"), "1");
}

TEST(LockReleaseTest, SkipsNoRowThatAwaitsItsRelease) {
  for (const bool is_savepoint : {false, true}) {
    TestGroup group({}, {.lock_slice_count = 1});
    TestTransaction holder = group.GetManager().Begin();
    TestTransaction locker = group.GetManager().Begin();
    group.Run(locker, "read a");
    group.Run(holder, "lock a update; load b 2000 1");
    is_savepoint ? group.SendMessage(protocol::RollBackToCommand{holder.id, 1})
                 : group.Abort(holder);
    EXPECT_EQ(group.Run(locker, "lock a update skip"), "none") << "is_savepoint " << is_savepoint;
  }
}

TEST(PrepareTest, SmallPartsShareRoundTrips) {
  TestGroup group({.packet_delay = {10ms}}, {.lock_slice_count = 1});
  TestTransaction transaction = group.GetManager().Begin();
  group.Run(transaction, "load a 400 1");
  EXPECT_EQ(group.Await(group.SendPrepare(transaction), 2s), "");
}

TEST_F(TransactionTest, RollsBackWritesAndLocksOfLaterCommands) {
  TestTransaction transaction = Begin();
  Run(transaction, "update a 5");
  EXPECT_EQ(Run(transaction, "update a 6; delete b; fail"), "22012");
  EXPECT_EQ(Await(SendPrepare(transaction)), "22012");
  SendMessage(protocol::RollBackToCommand{transaction.id, 2});
  EXPECT_EQ(Run(transaction, "scan a z"), "a=5,b=2,c=3");
  EXPECT_EQ(RunAlone("lock a share skip; update b 9"), "skipped 2");
  Commit(transaction);
  EXPECT_EQ(RunAlone("scan a z"), "a=5,b=9,c=3");
}

TEST_F(TransactionTest, RunsPipelinedRequestsInOrderAroundCancelledOnes) {
  TestTransaction transaction = Begin();
  TestTransaction holder = Begin();
  Run(holder, "lock a update");
  const RequestId first_id = Send(transaction, "update a 5");
  SendMessage(protocol::Cancel{Send(transaction, "update b 5")});
  const RequestId read_id = Send(transaction, "scan a z");
  EXPECT_EQ(Await(read_id), "waiting");
  Abort(holder);
  EXPECT_EQ(Await(first_id), "1");
  EXPECT_EQ(Await(read_id), "a=5,b=2,c=3");
}

TEST_F(TransactionTest, ReaderWaitsOnlyForPreparedWritesThatHaveLeftItsList) {
  TestTransaction writer = Begin();
  Run(writer, "update a 5; delete b; insert d 4", {.prepares = true});
  EXPECT_EQ(RunAlone("scan a z"), "a=1,b=2,c=3");

  GetSimulation().Isolate(GetManagerNode());
  const SnapshotVersion version = GetManager().Finish(writer.id, true);
  TestTransaction reader = Begin();
  const std::map<RequestId, std::string_view> expected_results = {
      {Send(reader, "read a"), "5"},
      {Send(reader, "scan b c"), ""},
      {Send(reader, "rscan c z", {.fragment_id = kLargeFragmentId}), "d=4,c=3"}};
  EXPECT_EQ(Run(reader, "read c"), "3");
  for (const auto& [request_id, result] : expected_results) {
    EXPECT_EQ(Await(request_id, 100ms), "waiting");
  }
  SendMessage(protocol::Decide{writer.id, true, version});
  for (const auto& [request_id, result] : expected_results) EXPECT_EQ(Await(request_id), result);
}

TEST_F(TransactionTest, SequentialClientMeetsNoConflictWhenTheDecisionIsLost) {
  TestTransaction first = Begin();
  Run(first, "update a 5", {.prepares = true});
  GetManager().Finish(first.id, true);
  TestTransaction second = Begin();
  EXPECT_EQ(Await(Send(second, "update b 6; update a 6"), 150ms), "2 5");
}

TEST_F(TransactionTest, ReservationKeepsTheRowForTheRetry) {
  TestTransaction holder = Begin();
  TestTransaction first_attempt = Begin();
  Run(holder, "update a 5");
  Abort(first_attempt);
  const RequestId reservation_id = SendReserveRow(first_attempt.id, "a");
  const RequestId next_reservation_id = SendReserveRow(first_attempt.id + 100, "a");
  EXPECT_EQ(Await(reservation_id), "waiting");
  Commit(holder);
  EXPECT_EQ(Await(reservation_id), "");
  EXPECT_EQ(RunAlone("lock a update skip"), "skipped");

  TestTransaction retry = Begin();
  EXPECT_EQ(Run(retry, "update a 6", {.age_offset = retry.id - first_attempt.id}), "5");
  EXPECT_EQ(Await(next_reservation_id), "waiting");
  SendMessage(protocol::ReleaseRows{first_attempt.id});
  Commit(retry);
  EXPECT_EQ(Await(next_reservation_id), "");
}

TEST_F(TransactionTest, ClosedLinkReleasesAllButPreparedTransactions) {
  TestTransaction active = Begin();
  TestTransaction prepared = Begin();
  Run(active, "update a 5");
  Run(prepared, "update b 5", {.prepares = true});
  EXPECT_EQ(Await(SendReserveRow(100, "c")), "");
  Connect();
  EXPECT_EQ(RunAlone("lock a update skip; lock b update skip; lock c update skip"), "1 skipped 3");
  EXPECT_EQ(Run(active, "read a"), "40001!");
}

TEST_F(TransactionTest, ResolvesOrphansThroughTheManager) {
  TestTransaction active = Begin();
  TestTransaction aborted = Begin();
  TestTransaction committed = Begin();
  Run(active, "update a 5");
  Run(aborted, "update b 5", {.prepares = true});
  Run(committed, "update c 5", {.prepares = true});
  GetManager().Finish(active.id, false);
  GetManager().Finish(aborted.id, false);
  GetManager().Finish(committed.id, true);
  GetSimulation().RunFor(1s);
  EXPECT_EQ(RunAlone("lock a update skip; lock b update skip; lock c update skip"), "1 2 5");
}

TEST_F(TransactionTest, LateRequestLeavesNothingBehind) {
  TestTransaction unnoticed = Begin();
  TestTransaction noticed = Begin();
  Abort(unnoticed);
  EXPECT_EQ(Run(unnoticed, "update a 5", {.prepares = true}), "1");
  Abort(noticed);
  RunAlone("read c");  // Brings a snapshot that shows it as finished.
  EXPECT_EQ(Run(noticed, "update b 5"), "40001!");
  GetSimulation().RunFor(1s);
  EXPECT_EQ(RunAlone("lock a update skip; lock b update skip"), "1 2");
}

TEST_F(TransactionTest, RefusesOversizedRow) {
  TestTransaction transaction = Begin();
  EXPECT_EQ(Run(transaction, "insert d " + std::string(kMaxRowSize, 'x')), "54000");
}

TEST_F(TransactionTest, PreparesTheLockOfAKeyOfTheMaximumSize) {
  const std::string key(kMaxRowSize - sizeof(StorageId), 'x');
  EXPECT_EQ(RunAlone("lock " + key + " update"), "none");
}

TEST_F(TransactionTest, SurvivesBadMessages) {
  TestTransaction transaction = Begin();
  SendMessage(protocol::DefineFragment{5, "malformed"});
  EXPECT_EQ(Run(transaction, "read a", {.fragment_id = 5}), "XX001");
  for (const protocol::Request& message : std::vector<protocol::Request>{
           protocol::Execute{.fragment_id = 99}, protocol::Open{GetManager().registered_term}}) {
    SendMessage(message);
    EXPECT_EQ(Run(transaction, "read a"), "closed");
    Connect();
    EXPECT_EQ(Run(transaction, "read a"), "1");
  }
}

TEST(SpillTest, DeadlockThroughASpilledRowIsDetected) {
  TestGroup group({}, {.spill_threshold = 0});
  TestTransaction older = group.GetManager().Begin();
  TestTransaction younger = group.GetManager().Begin();
  EXPECT_EQ(group.Run(older, "lock a update"), "none");
  EXPECT_EQ(group.Run(younger, "insert b 1"), "ok");
  EXPECT_EQ(group.Await(group.Send(older, "insert b 2")), "waiting");
  EXPECT_EQ(group.Run(younger, "lock a update"), "40P01 a");
}

// Every inserted row is spilled in a batch of its own.
class SpilledRowTest : public testing::Test, protected TestGroup {
 protected:
  SpilledRowTest() : TestGroup({}, {.spill_threshold = 0, .spill_batch_size = 1}) {}

  using TestGroup::Run;

  TestTransaction first_ = GetManager().Begin();
  TestTransaction second_ = GetManager().Begin();
  TestTransaction loader_ = GetManager().Begin();
};

TEST_F(SpilledRowTest, RollbackResumesOnlyTheWaitersOfItsCommands) {
  Run(loader_, "insert a 1");
  Run(loader_, "insert b 1");
  GetSimulation().RunFor(1s);
  const RequestId first_id = Send(first_, "insert a 2");
  const RequestId second_id = Send(second_, "insert b 2");
  EXPECT_EQ(Await(second_id), "waiting");
  SendMessage(protocol::RollBackToCommand{loader_.id, 2});
  EXPECT_EQ(Await(second_id), "ok");
  EXPECT_EQ(Await(first_id), "waiting");
  EXPECT_EQ(Run(loader_, "lock b update skip"), "skipped");
  Commit(loader_);
  EXPECT_EQ(Await(first_id), "exists");
}

TEST_F(SpilledRowTest, WriterLocksItsRowWhileOlderTransactionsWait) {
  Run(loader_, "insert a 1");
  const RequestId first_id = Send(first_, "insert a 2");
  const RequestId second_id = Send(second_, "insert a 3");
  EXPECT_EQ(Run(loader_, "update a 4"), "1");
  Abort(loader_);
  EXPECT_EQ(Await(first_id), "ok");
  EXPECT_EQ(Await(second_id), "waiting");
  Commit(first_);
  EXPECT_EQ(Await(second_id), "exists");
}

TEST_F(SpilledRowTest, WaitEndsAtTheLockTimeout) {
  Run(loader_, "insert a 1");
  GetSimulation().RunFor(1s);
  EXPECT_EQ(Run(first_, "insert a 2", {.lock_timeout_ms = 500}), "55P03");
}

}  // namespace
}  // namespace snapshard::datanode
