// Visibility without the whole in-flight list. One old transaction stays open, so that xmin decides
// no case.

#include <gtest/gtest.h>

#include "datanode/group_snapshot.h"
#include "unit/datanode/test_group.h"

namespace snapshard::datanode {
namespace {

using namespace std::chrono_literals;
namespace protocol = data_protocol;

class RestrictedSnapshotTest : public testing::Test, protected TestGroup {
 protected:
  RestrictedSnapshotTest() : TestGroup({}, {.spill_threshold = 2, .spill_batch_size = 1}) {
    Begin();
    RunAndCommit(Begin(), "insert a 1; insert b 2");
    GetSimulation().GetNetwork().SetObserver([this](const simulation::ObservedMessage& message) {
      if (message.service != Service::kData || message.sender.role != NodeRole::kData) return;
      const protocol::Reply reply = *Decode<protocol::Reply>(message.bytes);
      query_count_ += std::holds_alternative<protocol::StatusQuery>(reply) ? 1 : 0;
      miss_count_ += std::holds_alternative<protocol::SnapshotMiss>(reply) ? 1 : 0;
      if (const auto* response = std::get_if<protocol::Response>(&reply))
        required_version_ = response->snapshot_use.required_version;
    });
  }
  ~RestrictedSnapshotTest() override { GetSimulation().GetNetwork().SetObserver(nullptr); }

  using TestGroup::Run;
  TestTransaction Begin() { return GetManager().Begin(); }

  // Returns the decision, which has not been sent.
  protocol::Decide RunAndCommitAtManager(TestTransaction transaction, std::string_view script) {
    Run(transaction, script, {.prepares = true});
    return {.transaction_id = transaction.id,
            .is_committed = true,
            .version = GetManager().Finish(transaction.id, true),
            .is_version_exact = true};
  }

  void RunAndCommit(const TestTransaction& transaction, std::string_view script) {
    SendMessage(RunAndCommitAtManager(transaction, script));
  }

  int query_count_ = 0;
  int miss_count_ = 0;
  SnapshotVersion required_version_ = 0;
};

TEST_F(RestrictedSnapshotTest, AnExactDecisionOrALaterVoteNeedsNoQuery) {
  TestTransaction writer = Begin();
  TestTransaction before = Begin();
  EXPECT_EQ(Run(before, "read b"), "2");
  const protocol::Decide decision = RunAndCommitAtManager(writer, "update a 5");
  EXPECT_EQ(Run(before, "read a"), "1");
  SendMessage(decision);
  TestTransaction after = Begin();
  EXPECT_EQ(Run(before, "read a; scan a z"), "1 a=1,b=2");
  EXPECT_EQ(Run(after, "read a; scan a z"), "5 a=5,b=2");
  EXPECT_EQ(query_count_ + miss_count_, 0);
}

TEST_F(RestrictedSnapshotTest, AsksAboutAWriterWithoutAnExactDecision) {
  const std::tuple<std::string_view, std::string_view, std::string_view> kTestCases[] = {
      {"read a", "1", "5"},
      {"scan a z", "a=1,b=2", "a=5,b=2"},
      {"lock a update", "40001 a", "5"},
      {"lock a keyshare", "1", "5"}};
  for (const bool sends_decision : {false, true}) {
    for (const auto& [script, expected_before, expected_after] : kTestCases) {
      SCOPED_TRACE(script);
      RunAndCommit(Begin(), "update a 1");
      const TestTransaction writer = Begin();
      TestTransaction before = Begin();
      RunAndCommitAtManager(writer, "update a 5");
      TestTransaction after = Begin();
      Abort(Begin());
      if (sends_decision) SendMessage(protocol::Decide{writer.id, true, GetManager().version});
      EXPECT_EQ(Await(Send(after, script), 100ms), expected_after);
      Abort(after);
      EXPECT_EQ(Run(before, script), expected_before);
      Abort(before);
    }
  }
  EXPECT_EQ(miss_count_, 0);
}

TEST_F(RestrictedSnapshotTest, AWriterCanFinishInTheVersionAfterItsVote) {
  const TestTransaction writer = Begin();
  const protocol::Decide decision = RunAndCommitAtManager(writer, "update a 5");
  TestTransaction reader{kFirstTransactionId,
                         Snapshot(decision.version, writer.id + 1, {kFirstTransactionId})};
  GetManager().snapshots[decision.version] = reader.snapshot;
  EXPECT_EQ(Run(reader, "read a"), "5");
}

TEST_F(RestrictedSnapshotTest, ALateRequestDoesNotChangeTheStatusOfACommittedWriter) {
  for (const bool is_version_exact : {false, true}) {
    RunAndCommit(Begin(), "update a 1");
    TestTransaction writer = Begin();
    TestTransaction before = Begin();
    protocol::Decide decision = RunAndCommitAtManager(writer, "update a 5");
    decision.is_version_exact = is_version_exact;
    SendMessage(decision);
    TestTransaction after = Begin();
    EXPECT_EQ(Run(after, "read b"), "2");
    EXPECT_EQ(Run(writer, "update b 9", {.prepares = true}), "2");
    SendMessage(protocol::Decide{writer.id});
    EXPECT_EQ(Run(before, "read a"), "1");
    EXPECT_EQ(Run(after, "read a; read b"), "5 2");
  }
}

TEST_F(RestrictedSnapshotTest, AsksAboutAnInheritedWriter) {
  TestTransaction writer = Begin();
  Run(writer, "update a 5", {.prepares = true});
  Promote(GetMember(1));
  TestTransaction before = Begin();
  EXPECT_EQ(Run(before, "read a"), "1");
  GetManager().Finish(writer.id, true);
  TestTransaction after = Begin();
  EXPECT_EQ(Run(after, "read a"), "5");
  EXPECT_EQ(miss_count_, 0);
}

TEST_F(RestrictedSnapshotTest, AWriterThatHasWithdrawnItsVoteStaysInFlightAndSeesItsSpills) {
  TestTransaction writer = Begin();
  Run(writer, "update a 5");
  EXPECT_EQ(Await(SendPrepare(writer)), "");
  SendMessage(protocol::WithdrawPrepare{writer.id});
  TestTransaction before = Begin();
  writer.snapshot = before.snapshot;  // As at READ COMMITTED.
  Run(writer, "update a 6; load k 20 1");
  EXPECT_EQ(Run(writer, "count k l; read k00019"), "20 1");
  RunAndCommitAtManager(writer, "update b 7");
  TestTransaction after = Begin();
  EXPECT_EQ(Run(after, "count k l; scan a c"), "20 a=6,b=7");
  EXPECT_EQ(Run(before, "count k l; scan a c"), "0 a=1,b=2");
}

TEST_F(RestrictedSnapshotTest, ASnapshotSeparatesTheMembersOfAChainThatOneDecisionHasCommitted) {
  TestTransaction chain[] = {Begin(), Begin()};
  for (const int index : {0, 1}) {
    const RequestId request_id = Send(chain[index], index == 0 ? "update a 5" : "update a 6",
                                      {.prepares = true, .locks_first = true});
    SendMessage(protocol::Proceed{chain[index].id, protocol::ContentionPolicy::kChaining,
                                  protocol::LockRelease::kAtPrepare});
    EXPECT_EQ(Await(request_id), index == 0 ? "1" : "5");
  }
  TestTransaction before = Begin();
  GetManager().Finish(chain[0].id, true);
  TestTransaction between = Begin();
  SendMessage(protocol::Decide{.transaction_id = chain[1].id,
                               .is_committed = true,
                               .version = GetManager().Finish(chain[1].id, true),
                               .is_version_exact = true});
  GetManager().AdvanceHorizon({&before, &between});
  GetSimulation().RunFor(5s);
  EXPECT_EQ(Run(between, "scan a z; read a"), "a=5,b=2 5");
  EXPECT_EQ(Run(before, "read a; scan a z"), "1 a=1,b=2");
  EXPECT_EQ(miss_count_, 0);
}

TEST_F(RestrictedSnapshotTest, InheritedSpillsFollowADecisionFromAHeartbeat) {
  TestTransaction committed_loader = Begin();
  TestTransaction aborted_loader = Begin();
  Run(committed_loader, "load k 20 1", {.prepares = true});
  Run(aborted_loader, "load m 20 1", {.prepares = true});
  Promote(GetMember(1));
  TestTransaction before = Begin();
  GetManager().Finish(committed_loader.id, true);
  GetManager().Finish(aborted_loader.id, false);
  TestTransaction after = Begin();
  Abort(Begin());
  GetManager().AdvanceHorizon({&before, &after});
  GetSimulation().RunFor(5s);
  EXPECT_EQ(Run(after, "count k l; count m n; read m00019"), "20 0 none");
  EXPECT_EQ(Run(before, "read k00019; count k n"), "none 0");
  EXPECT_EQ(miss_count_, 0);
}

TEST_F(RestrictedSnapshotTest, NowaitWaitsForAHolderThatHadCommittedByTheLatestVersion) {
  TestTransaction holder = Begin();
  TestTransaction transaction = Begin();
  Run(holder, "lock a update", {.prepares = true});
  EXPECT_EQ(
      Run(transaction, "lock a update skip", {.latest_version = Begin().snapshot.GetVersion()}),
      "skipped");
  GetManager().Finish(holder.id, true);
  EXPECT_EQ(
      Run(transaction, "lock a update nowait", {.latest_version = Begin().snapshot.GetVersion()}),
      "1");
}

TEST_F(RestrictedSnapshotTest, ALockMarkerRequiresANewerSnapshotOnlyIfItsHolderWasInFlight) {
  const TestTransaction holder = Begin();
  TestTransaction before = Begin();
  RunAndCommitAtManager(holder, "lock a update");
  TestTransaction after = Begin();
  const SnapshotVersion decision_version = Begin().snapshot.GetVersion();
  SendMessage(protocol::Decide{holder.id, true, decision_version});
  EXPECT_EQ(Run(after, "lock a share"), "1");
  EXPECT_EQ(required_version_, 0U);
  EXPECT_EQ(Run(before, "lock a share"), "1");
  EXPECT_EQ(required_version_, decision_version);
}

TEST_F(RestrictedSnapshotTest, SpilledRowsAreVisibleOnlyAfterTheirCommit) {
  const TestTransaction loader = Begin();
  TestTransaction before = Begin();
  RunAndCommitAtManager(loader, "load k 20 1");
  TestTransaction after = Begin();
  EXPECT_EQ(Run(after, "count k00010 l; read k00019"), "10 1");
  EXPECT_EQ(Run(before, "read k00019; count k l"), "none 0");
}

TEST_F(RestrictedSnapshotTest, APinnedSnapshotNeedsNoWholeList) {
  const TestTransaction writer = Begin();
  TestTransaction report = Begin();
  RunAndCommit(writer, "update a 5; delete b; insert c 3");
  GetManager().AdvanceHorizon({&report});
  GetSimulation().RunFor(5s);
  EXPECT_EQ(Run(report, "read a; read b; read c; scan a z"), "1 2 none a=1,b=2");
  EXPECT_EQ(Run(report, "update b 7"), "40001 b");
  EXPECT_EQ(query_count_ + miss_count_, 0);
}

TEST_F(RestrictedSnapshotTest, ASnapshotFromBeforeAPromotionIsSentOnce) {
  const TestTransaction writer = Begin();
  TestTransaction report = Begin();
  RunAndCommit(writer, "update a 5");
  GetManager().AdvanceHorizon({&report});
  GetSimulation().RunFor(1s);
  Promote(GetMember(1));
  for (int read_count = 0; read_count < 3; ++read_count) {
    EXPECT_EQ(Run(report, "read a"), "1");
    GetSimulation().RunFor(1s);
  }
  EXPECT_EQ(miss_count_, 1);
}

TEST_F(RestrictedSnapshotTest, ARecentSnapshotFromBeforeAPromotionNeedsNoWholeList) {
  const TestTransaction writer = Begin();
  TestTransaction before = Begin();
  protocol::Decide decision = RunAndCommitAtManager(writer, "update a 5; delete b");
  TestTransaction after = Begin();
  decision.version = GetManager().Finish(Begin().id, false);
  decision.is_version_exact = false;
  SendMessage(decision);
  GetSimulation().RunFor(1s);
  Promote(GetMember(1));
  EXPECT_EQ(Run(after, "read a; scan a z"), "5 a=5");
  EXPECT_EQ(Run(before, "read a; scan a z"), "1 a=1,b=2");
  GetManager().AdvanceHorizon({&before});
  GetSimulation().RunFor(5s);
  EXPECT_EQ(Run(before, "read a; scan a z"), "1 a=1,b=2");
  EXPECT_EQ(Run(before, "update a 7"), "40001 a");
  EXPECT_EQ(miss_count_, 0);
}

TEST_F(RestrictedSnapshotTest, ABulkLoadOfAnEarlierPrimaryStaysInvisible) {
  TestTransaction writer = Begin();
  TestTransaction before = Begin();
  RunAndCommit(writer, "load k 20 1");
  GetSimulation().RunFor(1s);
  Promote(GetMember(1));
  EXPECT_EQ(Run(before, "scan a z"), "a=1,b=2");
  EXPECT_EQ(miss_count_, 1);
}

TEST(RecentWritersTest, AReaderKeepsItsWritersAndAStoredWriterInvalidatesItsScan) {
  constexpr TransactionId kWriterId = 5;
  RecentWriters writers;
  writers.RecordStartVersion(1);
  std::optional<GroupSnapshot> snapshot(std::in_place, writers,
                                        SnapshotHeader{.version = 2, .xmax = 10, .xmin_offset = 9});
  const ScanSnapshot scan_snapshot = snapshot->BuildScanSnapshot();
  writers.AddWriter(kWriterId);
  writers.RecordManagerVersion(2);
  writers.RecordVote(kWriterId);
  writers.RecordCommit(kWriterId, /*version=*/3);
  EXPECT_TRUE(scan_snapshot.IsValid());

  writers.AdvanceHorizon({.horizon = 3});
  EXPECT_FALSE(scan_snapshot.IsValid());
  EXPECT_FALSE(snapshot->BuildScanSnapshot().snapshot.IsVisible(kWriterId));
  EXPECT_EQ(snapshot->GetStatus(kWriterId), WriterStatus::kInFlight);

  snapshot.reset();
  writers.AdvanceHorizon({.horizon = 3});
  EXPECT_TRUE(writers.ListStoredIds(/*version=*/2, 1, 10).empty());
  writers.AdvanceHorizon({.horizon = 3, .pinned_snapshots = {{.version = 2, .xmax = 10}}});
  EXPECT_FALSE(writers.CoversVersion(2));
}

TEST(RecentWritersTest, ALongReportKeepsOnlyItsOwnListWhichNewScansIgnore) {
  constexpr PinnedSnapshot kReport{.version = 2, .xmax = 10};
  constexpr TransactionId kEndId = 10'000;
  RecentWriters writers;
  writers.RecordStartVersion(1);
  for (TransactionId id = 7; id < kEndId; ++id) {
    id % 2 == 0 ? writers.AddSpiller(id) : writers.AddWriter(id);
    writers.RecordVote(id);
    writers.RecordCommit(id, /*version=*/id);
    writers.AdvanceHorizon({.horizon = id, .pinned_snapshots = {kReport}});
  }
  EXPECT_EQ(writers.ListUnknownIds(kReport.version).size(), 3U);
  EXPECT_EQ(writers.ListStoredIds(kReport.version, 1, kEndId),
            (std::vector<TransactionId>{7, 8, 9}));
  EXPECT_TRUE(writers.ListStoredIds(/*version=*/kEndId - 1, 1, kEndId).empty());
}

}  // namespace
}  // namespace snapshard::datanode
