// A read runs beside the request for its snapshot, which must never show. In each test the reader's
// coordinator lacks a commit of the other one when the read arrives.

#include <gtest/gtest.h>

#include "pgwire/frontend_messages.h"
#include "pgwire/message_writer.h"
#include "simulation/session/contention_fixture.h"

namespace snapshard::simulation {
namespace {

using namespace std::chrono_literals;
using pgwire::MessageWriter;

enum class Mode : uint8_t {
  kAutocommit,
  kFirstReadCommitted,
  kLaterReadCommitted,
  kSnapshot,
  // At READ COMMITTED too, with the simple query protocol.
  kFirstUnprepared,
  kLaterUnprepared,
};

uint64_t GetAcceptedCount() { return GetCounterValue("coordinator_provisional_reads_total"); }
uint64_t GetRepeatedCount() { return GetCounterValue("coordinator_repeated_reads_total"); }

class ProvisionalReadTest : public testing::TestWithParam<Mode> {
 protected:
  ProvisionalReadTest() {
    RunSuccessfully(
        *writer_,
        "CREATE TABLE t (id int PRIMARY KEY, n int, name text UNIQUE); CREATE INDEX ON t (n);"
        "INSERT INTO t SELECT id, 0, 'name' || id FROM generate_series(1, 4) id;"
        "CREATE TABLE loads (owner int, id int, PRIMARY KEY (owner, id)); CREATE SEQUENCE numbers");
  }

  // Prepares `query`, and starts the transaction of the mode.
  void PrepareRead(std::string_view query, Mode mode = GetParam()) {
    RunSuccessfully(*reader_, fmt::format("DEALLOCATE ALL; PREPARE query AS {}", query));
    if (mode >= Mode::kFirstUnprepared) unprepared_query_ = query;
    // Only a busy coordinator keeps IDs ahead of use.
    for (int count = 0; count < 300; ++count) {
      RunSuccessfully(*reader_, "SELECT 1");
      simulation_.RunFor(1ms);
    }
    if (mode == Mode::kSnapshot) RunSuccessfully(*reader_, "BEGIN");
    if (mode != Mode::kAutocommit && mode != Mode::kSnapshot)
      RunSuccessfully(*reader_, "BEGIN ISOLATION LEVEL READ COMMITTED");
    if (mode == Mode::kLaterReadCommitted || mode == Mode::kLaterUnprepared)
      RunSuccessfully(*reader_, "SELECT 1");
    simulation_.RunFor(10ms);
  }

  void SendRead() {
    if (!unprepared_query_.empty()) return reader_->SendQuery(unprepared_query_);
    std::string bytes;
    MessageWriter(bytes, pgwire::frontend::kBind)
        .WriteString("")
        .WriteString("query")
        .WriteInteger<uint16_t>(0)
        .WriteInteger<uint16_t>(0)
        .WriteInteger<uint16_t>(0);
    MessageWriter(bytes, pgwire::frontend::kExecute).WriteString("").WriteInteger<int32_t>(0);
    std::ignore = MessageWriter(bytes, pgwire::frontend::kSync);
    reader_->Send(bytes);
  }

  // Returns the replies of the prepared query, which arrives after the commit of `change`.
  std::string ReadAfterChange(std::string_view change) {
    BlockManagers();
    RunSuccessfully(*writer_, change);
    return ReadAndUnblock();
  }

  void BlockManagers() {
    for (uint16_t index = 0; index < kMemberCount; ++index)
      simulation_.Block(cluster_.GetNode(GetManagerId(index)), coordinator_);
  }

  std::string ReadAndUnblock() {
    SendRead();
    simulation_.RunFor(10ms);
    EXPECT_EQ(reader_->TakeReplies(), "") << "a reply has preceded the confirmation";
    for (uint16_t index = 0; index < kMemberCount; ++index)
      cluster_.GetNode(GetManagerId(index)).GetHost().blocked_receivers.clear();
    return reader_->AwaitReplies();
  }

  SqlCluster cluster_{ClusterOptions{.data_node = {.spill_threshold = 8}}};
  Simulation& simulation_ = cluster_.simulation;
  SimulatedNode& coordinator_ = cluster_.GetNode(GetCoordinatorId(1));
  std::unique_ptr<SqlClient> writer_ = cluster_.LogIn(GetCoordinatorId(0));
  std::unique_ptr<SqlClient> reader_ = cluster_.LogIn(GetCoordinatorId(1));
  std::string unprepared_query_;
  const uint64_t initial_accepted_count_ = GetAcceptedCount();
  const uint64_t initial_repeated_count_ = GetRepeatedCount();
};

TEST_P(ProvisionalReadTest, IsRepeatedAfterItHasSkippedACommit) {
  const struct {
    std::string_view query, change, expected_rows;
  } kTestCases[] = {
      {"SELECT n FROM t WHERE id = 1", "UPDATE t SET n = 1 WHERE id = 1", "1;SELECT 1"},
      {"SELECT n FROM t WHERE id = 2", "DELETE FROM t WHERE id = 2", "SELECT 0"},
      {"SELECT name FROM t WHERE id = 2", "INSERT INTO t VALUES (2, 0, 'a')", "a;SELECT 1"},
      {"SELECT id FROM t WHERE id BETWEEN 5 AND 9", "INSERT INTO t VALUES (7)", "7;SELECT 1"},
      {"SELECT id FROM t WHERE id BETWEEN 1 AND 4 AND n + 0 = 5", "UPDATE t SET n = 5 WHERE id = 3",
       "3;SELECT 1"},
      {"SELECT id FROM t WHERE n = 6", "UPDATE t SET n = 6 WHERE id = 4", "4;SELECT 1"},
      {"SELECT id FROM t WHERE name = 'b'", "UPDATE t SET name = 'b' WHERE id = 4", "4;SELECT 1"},
      // The old version gives an error.
      {"SELECT 8 / n FROM t WHERE id = 2", "UPDATE t SET n = 4 WHERE id = 2", "2;SELECT 1"},
      // These rows are spilled.
      {"SELECT count(*) FROM loads WHERE owner = 1 AND id > 90",
       "INSERT INTO loads SELECT 1, generate_series(1, 100)", "10;SELECT 1"},
      {"SELECT id FROM loads WHERE owner = 2 AND id = 100",
       "INSERT INTO loads SELECT 2, generate_series(1, 100)", "100;SELECT 1"},
      // The schema with the role's name precedes `public` in the search path.
      {"SELECT name FROM t WHERE id = 1",
       "CREATE SCHEMA snapshard; CREATE VIEW snapshard.t AS SELECT 1 AS id, 'c' AS name",
       "c;SELECT 1"},
  };
  for (const auto& [query, change, expected_rows] : kTestCases) {
    SCOPED_TRACE(query);
    PrepareRead(query);
    const uint64_t repeated_count = GetRepeatedCount();
    EXPECT_EQ(ReadAfterChange(change), fmt::format("{};Z;", expected_rows));
    EXPECT_EQ(GetRepeatedCount(), repeated_count + 1);
    reader_->RunQuery("COMMIT");
  }
}

TEST_P(ProvisionalReadTest, IsAcceptedBesideOtherCommitsAndOpenWriters) {
  const auto other_writer = cluster_.LogIn(GetCoordinatorId(0));
  RunSuccessfully(*other_writer, "BEGIN; UPDATE t SET n = 9 WHERE id = 1");
  PrepareRead("SELECT n FROM t WHERE id BETWEEN 1 AND 3");
  EXPECT_EQ(ReadAfterChange("UPDATE t SET n = 1 WHERE id = 4"), "0;0;0;SELECT 3;Z;");
  EXPECT_EQ(GetAcceptedCount(), initial_accepted_count_ + 1);
  EXPECT_EQ(GetRepeatedCount(), initial_repeated_count_);
}

TEST_P(ProvisionalReadTest, IsRepeatedAfterADeposedPrimaryHasAnswered) {
  NodeId primary_id;
  int response_count = 0;
  simulation_.GetNetwork().SetObserver([&](const ObservedMessage& message) {
    if (message.service != Service::kData || message.sender.role != NodeRole::kData ||
        !std::holds_alternative<data_protocol::Response>(
            *Decode<data_protocol::Reply>(message.bytes)))
      return;
    if (response_count == 0) primary_id = message.sender;
    response_count += message.sender == primary_id;
  });
  RunSuccessfully(*reader_, "SELECT FROM t WHERE id = 1");
  PrepareRead("SELECT n FROM t WHERE id = 1");
  BlockManagers();
  SimulatedNode& primary = cluster_.GetNode(primary_id);
  for (SimulatedNode* node : cluster_.deployment.GetNodes()) {
    if (node == &coordinator_ || node == &primary) continue;
    simulation_.Block(*node, primary);
    simulation_.GetNetwork().BreakLinksBetween(node->GetHost(), primary.GetHost());
  }
  RunSuccessfully(*writer_, "UPDATE t SET n = 1 WHERE id = 1");
  EXPECT_EQ(ReadAndUnblock(), "1;SELECT 1;Z;");
  EXPECT_EQ(response_count, 2);
  EXPECT_EQ(GetRepeatedCount(), initial_repeated_count_ + 1);
}

TEST_P(ProvisionalReadTest, IsRepeatedIfItsResultIsLarge) {
  PrepareRead("SELECT n FROM t, generate_series(1, 5000) WHERE id = 1");
  EXPECT_TRUE(ReadAfterChange("UPDATE t SET n = 1 WHERE id = 4").ends_with("0;SELECT 5000;Z;"));
  EXPECT_EQ(GetRepeatedCount(), initial_repeated_count_ + 1);
}

TEST_P(ProvisionalReadTest, LongScanIsRarelyStartedProvisionally) {
  RunSuccessfully(*writer_, "INSERT INTO loads SELECT 1, generate_series(1, 3000)");
  PrepareRead("SELECT count(*) FROM loads WHERE owner = 1");
  for (int count = 0; count < 31; ++count) {
    SendRead();
    ASSERT_EQ(reader_->AwaitReplies(), "3000;SELECT 1;Z;");
  }
  EXPECT_EQ(GetAcceptedCount(), initial_accepted_count_);
  EXPECT_EQ(GetRepeatedCount(), initial_repeated_count_ + 5);
}

TEST_P(ProvisionalReadTest, QueryThatDrawsAValueRunsOnce) {
  PrepareRead("SELECT n + nextval('numbers') FROM t WHERE id = 1");
  EXPECT_EQ(ReadAfterChange("UPDATE t SET n = 100 WHERE id = 1"), "101;SELECT 1;Z;");
}

// A later query could otherwise see a commit that follows this read and precedes the snapshot.
TEST_F(ProvisionalReadTest, FirstQueryAtSnapshotIsolationAwaitsItsSnapshot) {
  PrepareRead("SELECT n FROM t WHERE id = 1", Mode::kSnapshot);
  EXPECT_EQ(ReadAfterChange("UPDATE t SET n = 1 WHERE id = 4"), "0;SELECT 1;Z;");
  EXPECT_EQ(GetAcceptedCount(), initial_accepted_count_);
  EXPECT_EQ(GetRepeatedCount(), initial_repeated_count_);
}

INSTANTIATE_TEST_SUITE_P(AllModes, ProvisionalReadTest,
                         testing::Values(Mode::kAutocommit, Mode::kFirstReadCommitted,
                                         Mode::kLaterReadCommitted, Mode::kFirstUnprepared,
                                         Mode::kLaterUnprepared));

}  // namespace
}  // namespace snapshard::simulation
