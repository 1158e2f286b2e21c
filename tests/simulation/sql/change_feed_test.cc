#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include "pgwire/frontend_messages.h"
#include "pgwire/message_writer.h"
#include "simulation/base_cluster/random_resizes.h"
#include "simulation/environment/seeds.h"
#include "simulation/sql/feed_consumer.h"
#include "simulation/sql/sql_workload.h"

namespace snapshard::simulation {
namespace {

// A member that is seeded from a checkpoint lacks the earlier log.
uint64_t CountLostLogs(EventCounts& counts) {
  return counts["erase the disk"] + counts["revert the disk"] + counts["replace the machine"] +
         counts["damage a file"] + counts["damage an unread block"];
}

Status RunWithConsumers(uint64_t seed, bool has_faults, EventCounts& counts) {
  const bool has_resizes = seed % 3 == 0;
  SqlCluster cluster(has_resizes ? GenerateResizableClusterOptions(seed)
                                 : GenerateClusterOptions(seed));
  FaultInjector faults(cluster.deployment);
  SqlWorkload workload(cluster, /*mixes_isolation_levels=*/seed % 2 == 0,
                       /*has_published_tables=*/true);
  FeedConsumer first_consumer(cluster, "first", counts);
  FeedConsumer second_consumer(cluster, "second", counts);
  std::optional<RandomResizes> resizes;
  if (has_resizes) resizes.emplace(cluster, faults, counts);
  if (has_faults) {
    cluster.simulation.RunFor(
        cluster.simulation.GetRandom().GenerateDuration({}, std::chrono::seconds(4)));
    InjectRandomFaults(cluster, faults, counts, /*gap_factor=*/4);
    RETURN_IF_ERROR(workload.CheckRecovery());
  } else {
    cluster.simulation.RunFor(std::chrono::seconds(20));
  }
  if (resizes) resizes->Stop();
  RETURN_IF_ERROR(first_consumer.Finish());
  RETURN_IF_ERROR(second_consumer.Finish());
  if (counts["feed gaps"] > 0 && CountLostLogs(counts) < kMemberCount - 1)
    return MakeViolation("feed: a slot has a gap after {} lost logs", CountLostLogs(counts));
  RETURN_IF_ERROR(workload.Finish());
  return resizes ? resizes->CheckCompletion() : Status();
}

void ExpectNoFeedViolations(uint64_t seed_count, bool has_faults) {
  EventCounts totals;
  ForEachSeed(seed_count, [&](uint64_t seed) {
    EventCounts counts;
    const Status violation = RunWithConsumers(seed, has_faults, counts);
    EXPECT_TRUE(violation.IsOk()) << "seed " << seed << ": " << violation.ToString();
    for (const auto& [name, count] : counts) totals[name] += count;
  });
  fmt::print("totals: {}\n", totals);
}

// The log has many small segments and marks, and nothing but the slot keeps it.
TEST(SlotHoldTest, KeepsTheUnconfirmedCommitsOfALaggingSlot) {
  using namespace std::chrono_literals;
  constexpr uint64_t kCommitCount = 60;
  constexpr std::string_view kCounterName = "coordinator_feed_transactions_total";
  SqlCluster cluster({.simulation = {.group_count = 1},
                      .replication = {.initial_segment_size = 512,
                                      .max_segment_size = 512,
                                      .flush_request_size = 512,
                                      .max_retained_size = 512},
                      .data_node = {.max_slot_backlog_size = 256 << 10},
                      .coordinator_count = 1});
  const auto client = cluster.LogIn();
  const auto insert_rows = [&] {
    for (uint64_t index = 0; index < kCommitCount; ++index) {
      ASSERT_EQ(client->RunQuery("INSERT INTO t VALUES (repeat('x', 500))"), "INSERT 0 1;Z;");
      cluster.simulation.RunFor(100ms);
    }
  };
  client->RunQuery("CREATE TABLE t (note text); CREATE PUBLICATION feed FOR TABLE t");
  client->RunQuery("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')");
  insert_rows();
  client->RunQuery("SELECT pg_replication_slot_advance('feed', pg_current_wal_lsn())");
  insert_rows();
  cluster.simulation.RunFor(10s);

  std::string packet;
  pgwire::MessageWriter(packet)
      .WriteInteger<uint32_t>(pgwire::kProtocolVersion)
      .WriteString("user")
      .WriteString("snapshard")
      .WriteString("replication")
      .WriteString("database")
      .WriteString("");
  const auto consumer = cluster.Connect();
  consumer->Send(packet);
  ASSERT_EQ(consumer->AwaitReplies(), "Z;");
  const uint64_t previous_count = GetCounterValue(kCounterName);
  consumer->SendQuery(
      "START_REPLICATION SLOT feed LOGICAL 0/0 (proto_version '1', publication_names 'feed')");
  cluster.simulation.RunFor(10s);
  EXPECT_EQ(GetCounterValue(kCounterName) - previous_count, kCommitCount)
      << consumer->TakeReplies();
}

TEST(RandomFeedTest, DeliversEachCommitWholeAndInOrder) {
  ExpectNoFeedViolations(18, /*has_faults=*/true);
}

TEST(RandomFeedTest, HasNoGapWithoutTheLossOfDisks) {
  ExpectNoFeedViolations(6, /*has_faults=*/false);
}

}  // namespace
}  // namespace snapshard::simulation
