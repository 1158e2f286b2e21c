// A primary receives no deltas, and must still give each request the rows of its snapshot.

#include <gtest/gtest.h>

#include "unit/datanode/test_group.h"

namespace snapshard::datanode {
namespace {

using namespace std::chrono_literals;
namespace protocol = data_protocol;

class RestrictedSnapshotTest : public testing::Test, protected TestGroup {
 protected:
  RestrictedSnapshotTest() : TestGroup({}, {.spill_threshold = 4}) {
    RunAlone("insert a 1; insert b 2");
    oldest_id_ = Begin().id;
  }

  using TestGroup::Run;
  TestTransaction Begin() { return GetManager().Begin(); }
  TestTransaction Prepare(std::string_view script) {
    TestTransaction writer = Begin();
    Run(writer, script);
    EXPECT_EQ(Await(SendPrepare(writer)), "");
    return writer;
  }

  TransactionId oldest_id_ = kInvalidTransactionId;  // It stays in flight, so xmin decides nothing.
};

TEST_F(RestrictedSnapshotTest, ExactDecisionsAnswerEveryVersionWithoutAQuery) {
  const TestTransaction writer = Prepare("update a 5");
  TestTransaction earlier = Begin();
  const SnapshotVersion version = GetManager().Finish(writer.id, true);
  TestTransaction later = Begin();
  later.snapshot = Snapshot(version, earlier.snapshot.GetXmax(), {oldest_id_, earlier.id});
  SendCommit(writer, version);
  EXPECT_EQ(Run(earlier, "read a; scan a z"), "1 a=1,b=2");
  EXPECT_EQ(Run(later, "read a; scan a z"), "5 a=5,b=2");
  EXPECT_EQ(GetStatusQueryCount() + GetWholeSnapshotCount(), 0);
}

TEST_F(RestrictedSnapshotTest, OnlyAReadThatMeetsAnUndecidedVoteAsks) {
  TestTransaction before_vote = Begin();
  Prepare("update a 5");
  TestTransaction after_vote = Begin();
  EXPECT_EQ(Run(before_vote, "read a"), "1");
  EXPECT_EQ(Run(after_vote, "read b"), "2");
  EXPECT_EQ(GetStatusQueryCount(), 0);
  EXPECT_EQ(Run(after_vote, "read a"), "1");
  EXPECT_EQ(Run(after_vote, "scan a z"), "a=1,b=2");
  EXPECT_EQ(GetStatusQueryCount(), 1);
  EXPECT_EQ(GetWholeSnapshotCount(), 0);
}

TEST_F(RestrictedSnapshotTest, AWrongAssumptionIsUndoneInEveryChunk) {
  const struct {
    std::string_view script, expected_result;
  } kTestCases[] = {
      {"read a", "5"},         {"read b; read a", "2 5"}, {"insert c 1; read a", "ok 5"},
      {"scan a z", "a=5,b=2"}, {"update a 6", "5"},       {"update b 3; update a 6", "2 5"}};
  for (const auto& [script, expected_result] : kTestCases) {
    SCOPED_TRACE(script);
    RunAlone("update a 1");
    const TestTransaction writer = Prepare("update a 5");
    GetManager().Finish(writer.id, true);
    TestTransaction reader = Begin();
    // As the manager reports it in a heartbeat reply: with a later version than the reader's.
    SendMessage(protocol::Decide{writer.id, true, ++GetManager().version});
    const int query_count = GetStatusQueryCount();
    EXPECT_EQ(Run(reader, script), expected_result);
    EXPECT_EQ(GetStatusQueryCount(), query_count + 1);
    Abort(reader);
  }
}

TEST_F(RestrictedSnapshotTest, ARequestSpillsOnlyAfterItsAssumptionsAreValidated) {
  const TestTransaction writer = Prepare("insert k00000 x");
  GetManager().Finish(writer.id, true);
  TestTransaction loader = Begin();
  SendMessage(protocol::Decide{writer.id, true, ++GetManager().version});
  EXPECT_EQ(Run(loader, "load k 100 y"), "99");
  Commit(loader);
  EXPECT_EQ(RunAlone("count k l"), "100");
}

TEST_F(RestrictedSnapshotTest, ANewPrimaryAsksForTheListOfAnOlderSnapshot) {
  const TestTransaction writer = Prepare("update a 5");
  TestTransaction older = Begin();
  Commit(writer);
  const TestTransaction undecided = Prepare("update b 6");
  Promote(GetMember((GetManager().primary_index + 1) % kMemberCount));
  EXPECT_EQ(Run(older, "read a"), "1");
  EXPECT_EQ(GetWholeSnapshotCount(), 1);
  GetManager().Finish(undecided.id, true);
  EXPECT_EQ(RunAlone("read b; read a"), "6 5");
  EXPECT_EQ(GetWholeSnapshotCount(), 1);
}

TEST_F(RestrictedSnapshotTest, ARunningRequestOutlivesTheHorizon) {
  TestTransaction writer = Begin();
  TestTransaction blocker = Begin();
  TestTransaction report = Begin();
  EXPECT_EQ(Run(blocker, "lock b update"), "2");
  const RequestId request_id = Send(report, "lock b share; read a; scan a z");
  EXPECT_EQ(Await(request_id, 10ms), "waiting");
  Run(writer, "update a 5; insert c 3");
  Commit(writer);
  GetManager().AdvanceHorizon({&report});
  GetSimulation().RunFor(2s);
  Abort(blocker);
  EXPECT_EQ(Await(request_id), "2 1 a=1,b=2");
  GetSimulation().RunFor(1s);
  EXPECT_EQ(Run(report, "scan a z"), "a=1,b=2");
  EXPECT_EQ(GetWholeSnapshotCount(), 1);
}

TEST_F(RestrictedSnapshotTest, AScanSkipsTheStoredRowsOfALaterBulkLoad) {
  TestTransaction loader = Begin();
  TestTransaction reader = Begin();
  EXPECT_EQ(Run(loader, "load k 100 x"), "100");
  EXPECT_EQ(Run(reader, "count a z"), "2");
  Commit(loader);
  EXPECT_EQ(RunAlone("count a z"), "102");
  EXPECT_EQ(Run(reader, "count a z; read k00099"), "2 none");
  EXPECT_EQ(GetWholeSnapshotCount(), 0);
}

TEST_F(RestrictedSnapshotTest, ASliceIsRepeatedIfLaterRowsHaveReachedTheStore) {
  for (const bool is_bulk_load : {true, false}) {
    SCOPED_TRACE(is_bulk_load);
    TestTransaction writer = Begin();
    TestTransaction report = Begin();
    GetPrimary().GetLoop().HangWorker("scan", 1500ms);
    const RequestId request_id =
        Send(report, is_bulk_load ? "count k l" : "count m n", {.fragment_id = kLargeFragmentId});
    EXPECT_EQ(Await(request_id, 10ms), "waiting");
    Run(writer, is_bulk_load ? "load k 100 x" : "insert m 1");
    Commit(writer);
    if (!is_bulk_load) GetManager().AdvanceHorizon({&report});
    EXPECT_EQ(Await(request_id), "0");
  }
}

}  // namespace
}  // namespace snapshard::datanode
