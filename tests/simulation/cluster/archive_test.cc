// Continuous backup under the random faults, and restores of random points as new clusters.

#include <fmt/ranges.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "archive/archive_check.h"
#include "archive/base_backup_writer.h"
#include "archive/log_reader.h"
#include "archive/member_restore.h"
#include "simulation/base_cluster/random_resizes.h"
#include "simulation/base_cluster/random_run.h"
#include "simulation/cluster/archived_run.h"
#include "simulation/cluster/gap_observer.h"
#include "simulation/environment/seeds.h"
#include "storage/key_range.h"

namespace snapshard::simulation {
namespace {

using namespace std::chrono_literals;
using archive::RestorePlan;
using testing::HasSubstr;

TEST(RandomArchiveTest, RestoresWholeTransactionsDuringResizes) {
  EventCounts totals;
  ForEachSeed(8, [&](uint64_t seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Random random(seed);
    ArchivedRun run(GenerateResizableClusterOptions(seed));
    {
      SimulatedCluster cluster(run.options);
      cluster.history.initial_group_count = cluster.GetGroupCount();
      WaitUntilRestorable(cluster, run);
      FaultInjector faults(cluster.deployment);
      RandomResizes resizes(cluster, faults, totals);
      cluster.StartWorkload();
      EventCounts fault_counts;
      InjectRandomFaults(cluster, faults, fault_counts, /*gap_factor=*/8);
      resizes.Stop();
      FinishSource(cluster, run);
      ASSERT_TRUE(resizes.CheckCompletion().IsOk());
      WaitUntilRestorable(cluster, run);
    }
    run.CheckLatestPointHasAllTransfers();
    const auto writers = ListCommittedWriters(run.history);
    for (int count = 0; count < 4; ++count) {
      const TransactionId target_id = writers[random.GenerateBelow(writers.size())]->id;
      const auto ids = run.RestoreCluster({.before_transaction_id = target_id});
      ++totals[ids.IsOk() ? "restored" : "refused"];
      if (ids.IsOk()) {
        EXPECT_FALSE(ids->contains(target_id));
      } else {
        EXPECT_THAT(ids.GetStatus().ToString(),
                    testing::ContainsRegex("has switched the buckets|starts at|has a gap"));
      }
    }
  });
  fmt::print("totals: {}\n", totals);
}

// Stops `member` as SIGTERM does, except that a handover need not succeed.
void StopMember(SimulatedCluster& cluster, NodeId member, Random& random) {
  SimulatedNode& node = cluster.GetNode(member);
  if (cluster.deployment.GetState(member) == MemberState::kPrimary) {
    node.Get<Application>()->GetLog()->TransferPrimary(std::nullopt);
    cluster.simulation.RunFor(1ms * random.GenerateBelow(20));
  }
  {
    Task<> task = cluster.FinishUploads(member);
    task.Start();
    CHECK(cluster.simulation.RunUntil([&] { return task.IsDone(); }, 60s));
  }
  node.Kill();
}

TEST(RandomArchiveTest, EveryStepIsRestorableAfterAStopUnderLoad) {
  ForEachSeed(40, [&](uint64_t seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Random random(seed);
    ArchivedRun run(GenerateClusterOptions(seed));
    SimulatedCluster cluster(run.options);
    WaitUntilRestorable(cluster, run);
    cluster.StartWorkload();
    cluster.simulation.RunFor(200ms);
    std::multimap<uint64_t, NodeId> members;  // In the order of their stops.
    const bool stops_by_host = random.IsOneIn(2);
    for (const SimulatedNode* node : cluster.deployment.GetNodes()) {
      const NodeId member = node->GetId();
      if (member.role == NodeRole::kCoordinator) continue;
      members.emplace(random.GenerateBelow(100) + (stops_by_host ? 100 * member.index : 0), member);
    }
    for (const auto& [order, member] : members) {
      if (SimulatedNode* primary = cluster.deployment.FindPrimary(GetManagerId(0));
          primary != nullptr && random.IsOneIn(3))
        primary->Get<Application>()->GetLog()->TransferPrimary(std::nullopt);
      cluster.simulation.RunFor(100us * random.GenerateBelow(1 << random.GenerateBelow(12)));
      StopMember(cluster, member, random);
    }
    const Result<RestorePlan> plan = PlanRestore(run.archive, {});
    ASSERT_TRUE(plan.IsOk()) << plan.GetStatus().ToString();
    archive::LogReader reader =
        *archive::LogReader::Open(run.archive, plan->manager_cut.last_index);
    while (reader.GetIndex() < reader.GetEndIndex())
      ASSERT_EQ(reader.ReadEntry()->size(), 0) << "the plan lacks step " << reader.GetIndex();
  });
}

TEST(RandomArchiveTest, RestoresWholeTransactionsAndIssuesNewIds) {
  EventCounts totals;
  ForEachSeed(25, [&](uint64_t seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Random random(seed);
    ArchivedRun run(GenerateClusterOptions(seed));
    run.options.archive.backup_interval = 1s * (1 << random.GenerateBelow(7));
    run.options.archive.retention = random.IsOneIn(4) ? 20s : 1000h;
    std::optional<GapObserver> gaps;
    {
      SimulatedCluster cluster(run.options);
      WaitUntilRestorable(cluster, run);
      gaps.emplace(cluster, run);
      FaultInjector faults(cluster.deployment);
      cluster.StartWorkload();
      run.store.failure_period = random.IsOneIn(2) ? 0 : 20 << random.GenerateBelow(4);
      EventCounts fault_counts;
      InjectRandomFaults(cluster, faults, fault_counts);
      FinishSource(cluster, run);
    }
    run.CheckLatestPointHasAllTransfers();

    // Members that lose their logs in turn can cause a gap, and a jump of the clock an expiry.
    const std::string defects = run.ListDefects();
    EXPECT_THAT(defects, testing::MatchesRegex("([^\n]*has a gap[^\n]*\n)*"));
    gaps->ExpectUnavoidable(defects);
    const auto writers = ListCommittedWriters(run.history);
    for (int count = 0; count < 3; ++count) {
      const AttemptRecord& target = *writers[random.GenerateBelow(writers.size())];
      const auto ids = run.RestoreCluster({.before_transaction_id = target.id});
      const std::string error = ids.GetStatus().ToString();
      if (error.find("the archive starts at") != std::string::npos) {
        ++totals["expired"];
      } else if (!defects.empty() && error.find("has a gap") != std::string::npos) {
        gaps->ExpectUnavoidable(error);
        ++totals["after a gap"];
      } else {
        ASSERT_TRUE(ids.IsOk()) << error;
        ++totals["restored"];
        EXPECT_FALSE(ids->contains(target.id));
        for (const auto& [key, row] : target.reads) {
          if (row && key.index < kAccountCountPerGroup && target.snapshot.IsVisible(row->writer_id))
            EXPECT_TRUE(ids->contains(row->writer_id));
        }
      }
    }
  });
  fmt::print("totals: {}\n", totals);
}

ClusterOptions GetOptionsWithShortLogs() {
  return {.replication = {.initial_segment_size = 512,
                          .max_segment_size = 1024,
                          .flush_request_size = 1024,
                          .max_retained_size = 1024}};
}

// Runs the workload before, during and after an outage of the archive. Returns a time in each part.
std::array<archive::Timestamp, 3> RunWithOutage(ArchivedRun& run) {
  SimulatedCluster cluster(run.options);
  WaitUntilRestorable(cluster, run);
  cluster.StartWorkload();
  std::array<archive::Timestamp, 3> times{};
  for (size_t index = 0; index < times.size(); ++index) {
    run.store.failure_period = index % 2;
    const size_t commit_count = ListCommittedWriters(cluster.history).size();
    cluster.simulation.RunFor(15s);
    EXPECT_GT(ListCommittedWriters(cluster.history).size(), commit_count + 10);
    times[index] =
        archive::ConvertToTimestamp(cluster.GetNode(GetManagerId(0)).GetLoop().GetWallTime());
  }
  FinishSource(cluster, run);
  return times;
}

TEST(ArchiveTest, HoldsTheLogDuringAnOutage) {
  ArchivedRun run(GetOptionsWithShortLogs());
  size_t previous_count = 0;
  for (const archive::Timestamp time : RunWithOutage(run)) {
    const auto ids = run.RestoreCluster({.time = time});
    ASSERT_TRUE(ids.IsOk()) << ids.GetStatus().ToString();
    EXPECT_GT(ids->size(), std::exchange(previous_count, ids->size()));
  }
  EXPECT_EQ(run.ListDefects(), "");
}

TEST(ArchiveTest, ExceededBacklogCausesANamedGapAndANewBaseBackup) {
  ArchivedRun run(GetOptionsWithShortLogs());
  run.options.archive.max_backlog_size = 8192;
  const auto [before, during, after] = RunWithOutage(run);
  EXPECT_TRUE(run.RestoreCluster({.time = before - 1'000'000}).IsOk());
  EXPECT_THAT(run.RestoreCluster({.time = during}).GetStatus().ToString(),
              testing::ContainsRegex("the log of .* lacks indexes [0-9]+ to [0-9]+"));
  EXPECT_TRUE(run.RestoreCluster({.time = after}).IsOk());
  EXPECT_THAT(run.ListDefects(), HasSubstr("has a gap"));
  run.CheckLatestPointHasAllTransfers();
}

TEST(ArchiveTest, RemovesOnlyWhatTheRetentionDoesNotNeed) {
  ArchivedRun run(GetOptionsWithShortLogs());
  run.options.archive.backup_interval = 2s;
  run.options.archive.retention = 20s;
  const auto times = RunWithOutage(run);
  EXPECT_THAT(run.RestoreCluster({.time = times[0] - 5'000'000}).GetStatus().ToString(),
              HasSubstr("the archive starts at"));
  EXPECT_TRUE(run.RestoreCluster({.time = PlanRestore(run.archive, {})->time - 19'000'000}).IsOk());
  EXPECT_GT(run.archive.GetDataArchive(0, 0).ListLogRanges()->front().first_index, 100);
  EXPECT_GT(run.archive.GetDataArchive(0, 0).ListManifests()->front().number, 1);
  EXPECT_EQ(run.ListDefects(), "");
}

TEST(ArchiveTest, DamagedObjectsStopNeitherBackupsNorRestoresFromAnEarlierOne) {
  ArchivedRun run(GetOptionsWithShortLogs());
  {
    SimulatedCluster cluster(run.options);
    WaitUntilRestorable(cluster, run);
    cluster.StartWorkload();
    ASSERT_EQ(*RequestBaseBackup(run.archive), 2);
    cluster.simulation.RunFor(3s);
    for (const std::string& key : {run.archive.GetRequestKey(), run.archive.GetHeadKey()})
      run.store.objects.at(key) = "damaged";
    ASSERT_EQ(*RequestBaseBackup(run.archive), 3);
    cluster.simulation.RunFor(3s);
    run.store.objects.at(run.archive.GetManifestKey(3)) = "damaged";
    FinishSource(cluster, run);
  }
  std::vector<Status> defects;
  const archive::Manifest last_backup = run.archive.ListManifests(&defects)->back();
  EXPECT_EQ(last_backup.number, 4);
  EXPECT_EQ(defects.size(), 1);
  run.CheckLatestPointHasAllTransfers();
  run.store.objects.at(run.archive.GetChunkKey(last_backup, 0)) = "damaged";
  EXPECT_THAT(run.RestoreCluster({}).GetStatus().ToString(), HasSubstr("is damaged"));
  EXPECT_TRUE(run.RestoreCluster({.backup_number = 1}).IsOk());
}

TEST(ArchiveTest, AStandbyUploadsWhileThePrimaryCannot) {
  ArchivedRun run(GetOptionsWithShortLogs());
  {
    SimulatedCluster cluster(run.options);
    WaitUntilRestorable(cluster, run);
    cluster.deployment.FindPrimary(GetDataNodeId(0, 0))->GetLoop().HangWorker("archive-log", 1h);
    cluster.StartWorkload();
    cluster.simulation.RunFor(3s);
    FinishSource(cluster, run);
  }
  run.CheckLatestPointHasAllTransfers();
}

TEST(ArchiveTest, AReseededPrimaryCausesNoGapWhileTheArchiveIsFull) {
  ArchivedRun run(GetOptionsWithShortLogs());
  SimulatedCluster cluster(run.options);
  WaitUntilRestorable(cluster, run);
  cluster.StartWorkload();
  cluster.simulation.RunFor(10s);
  run.store.is_full = true;
  cluster.simulation.RunFor(10s);
  const NodeId member = GetDataNodeId(0, 1);
  cluster.GetNode(member).Kill();
  cluster.deployment.ReplaceMember(member);
  cluster.simulation.RunFor(3s);
  cluster.deployment.FindPrimary(member)->Get<Application>()->GetLog()->AssignPrimary(member.index);
  cluster.simulation.RunFor(5s);
  ASSERT_EQ(cluster.deployment.GetState(member), MemberState::kPrimary);
  for (const uint16_t index : {0, 2})
    cluster.GetNode(GetDataNodeId(0, index)).GetLoop().HangWorker("archive-log", 1s);
  run.store.is_full = false;
  FinishSource(cluster, run);
  EXPECT_EQ(run.ListDefects(), "");
}

// A cluster on the result of CopyDisks() must not change the archive.
void CheckOldCopiesAreRefused(ArchivedRun& run, Function<void(SimulatedCluster&)> continue_source) {
  const ClusterOptions copy_options = CopyDisks(run, std::move(continue_source));
  auto expected_objects = run.store.objects;
  SimulatedCluster copy(copy_options);
  for (int count = 0; count < 200; ++count) {
    CHECK_OK(copy.Run(0, UpdateAllRows(copy.GetCoordinator(0).GetClient(), copy.GetGroupCount())));
    copy.simulation.RunFor(100ms);
  }
  for (const auto& [key, bytes] : run.store.objects)
    ASSERT_TRUE(bytes == expected_objects[key]) << key;
}

TEST(ArchiveTest, OldCopiesDoNotContinueTheLogOfAnIdleGroup) {
  for (const Duration duration : {900ms, 5000ms}) {  // Below and above the poll interval.
    ArchivedRun run(GetOptionsWithShortLogs());
    run.options.archive.upload_interval = 500ms;
    CheckOldCopiesAreRefused(run,
                             [&](SimulatedCluster& source) { source.simulation.RunFor(duration); });
  }
}

TEST(ArchiveTest, OldCopiesCauseNoGapBeyondTheirBacklog) {
  ArchivedRun run(GetOptionsWithShortLogs());
  run.options.archive.max_backlog_size = 8192;
  CheckOldCopiesAreRefused(run, [](SimulatedCluster& source) {
    CHECK_OK(
        source.Run(0, UpdateAllRows(source.GetCoordinator(0).GetClient(), source.GetGroupCount())));
    source.simulation.RunFor(200ms);
  });
}

TEST(ArchiveTest, RestoreCombinesNoStepOfOldCopiesWithTheEntriesOfTheirSource) {
  ArchivedRun run(GetOptionsWithShortLogs());
  std::vector<LogIndex> copied_indexes;
  SimulatedCluster copy(CopyDisks(run, [&](SimulatedCluster& source) {
    for (GroupId group = 0; group < source.GetGroupCount(); ++group) {
      SimulatedNode* primary = source.deployment.FindPrimary(GetDataNodeId(group, 0));
      copied_indexes.push_back(primary->Get<Application>()->GetLog()->GetBounds().committed_index);
    }
    HangManagerUploads(source);
    RepeatUpdates(source, 50);
  }));
  RepeatUpdates(copy, 3);
  const Result<RestorePlan> plan = PlanRestore(run.archive, {});
  ASSERT_TRUE(plan.IsOk()) << plan.GetStatus().ToString();
  for (size_t group = 0; group < copied_indexes.size(); ++group)
    EXPECT_LE(plan->group_cuts[group].last_index, copied_indexes[group]);
}

// The groups are copied before an election, and the managers after it. So the copies can elect the
// member and the term that their managers have already registered.
TEST(ArchiveTest, RestoreCombinesNoStepOfOldCopiesWithTheSameTermOfTheirSource) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    ClusterOptions options = GetOptionsWithShortLogs();
    options.simulation.seed = seed;
    ArchivedRun run(options);
    ClusterOptions copy_options = run.options;
    std::vector<LogIndex> copied_indexes;
    {
      SimulatedCluster source(run.options);
      WaitUntilRestorable(source, run);
      source.simulation.RunFor(30s);
      for (SimulatedNode& node : source.simulation.GetNodes()) {
        if (node.GetId().role != NodeRole::kData) continue;
        copy_options.disk_images[node.GetId()] = node.GetDisk().CreateImage();
        node.Kill();
        CHECK_OK(node.Start());
      }
      source.simulation.RunFor(10s);
      HangManagerUploads(source);
      source.simulation.RunFor(100ms);
      for (uint16_t index = 0; index < kMemberCount; ++index) {
        const NodeId member = GetManagerId(index);
        copy_options.disk_images[member] = source.GetNode(member).GetDisk().CreateImage();
      }
      for (GroupId group = 0; group < source.GetGroupCount(); ++group) {
        ReplicatedLog* log =
            source.deployment.FindPrimary(GetDataNodeId(group, 0))->Get<Application>()->GetLog();
        copied_indexes.push_back(log->GetBounds().committed_index);
      }
      RepeatUpdates(source, 50);
    }
    copy_options.simulation.seed += 100;
    SimulatedCluster copy(copy_options);
    RepeatUpdates(copy, 3);
    const Result<RestorePlan> plan = PlanRestore(run.archive, {});
    ASSERT_TRUE(plan.IsOk()) << plan.GetStatus().ToString();
    for (size_t group = 0; group < copied_indexes.size(); ++group)
      EXPECT_LE(plan->group_cuts[group].last_index, copied_indexes[group]) << "seed=" << seed;
  }
}

TEST(ArchiveTest, NoStepReliesOnATermWhoseRegistrationItsGroupHasNotLogged) {
  ArchivedRun run(GetOptionsWithShortLogs());
  SimulatedCluster cluster(run.options);
  WaitUntilRestorable(cluster, run);
  for (uint16_t index = 0; index < kMemberCount; ++index) {
    for (const NodeId member : {GetDataNodeId(1, index), GetManagerId(index)})
      cluster.GetNode(member).Kill();
  }
  for (uint16_t index = 0; index < kMemberCount; ++index)
    CHECK_OK(cluster.GetNode(GetManagerId(index)).Start());
  cluster.simulation.RunFor(10s);
  const auto get_route = [&] {
    const auto backups = *run.archive.ListManifests();
    auto state = *archive::ReadObject<manager::ManagerState>(
        run.store, run.archive.GetChunkKey(backups.back(), 0));
    for (auto reader = *archive::LogReader::Open(run.archive, backups.back().index);
         reader.GetIndex() < reader.GetEndIndex();)
      state.ApplyStep(manager::DecodeStep(*reader.ReadEntry()));
    return *state.FindRoute(1);
  };
  const Term previous_term = get_route().term;
  // The group's new primary registers, but receives the reply only after its standbys have stopped.
  for (uint16_t index = 0; index < kMemberCount; ++index)
    CHECK_OK(cluster.GetNode(GetDataNodeId(1, index)).Start());
  const auto find_primary = [&] { return cluster.deployment.FindPrimary(GetDataNodeId(1, 0)); };
  CHECK(cluster.simulation.RunUntil([&] { return find_primary() != nullptr; }, 30s));
  const NodeId primary_id = find_primary()->GetId();
  for (uint16_t index = 0; index < kMemberCount; ++index) {
    if (index != primary_id.index) cluster.GetNode(GetDataNodeId(1, index)).Kill();
  }
  cluster.simulation.RunFor(3s);
  ASSERT_GT(get_route().term, previous_term);
  Random random(1);
  StopMember(cluster, primary_id, random);
  RecordedTransaction& insertion = cluster.Begin(0);
  CHECK_OK(
      cluster.Run(0, insertion.Execute({{OperationType::kInsert, {0, kAccountCountPerGroup}}})));
  CHECK_OK(cluster.Run(0, insertion.Commit()));
  cluster.simulation.RunFor(1s);
  const auto plan = PlanRestore(run.archive, {.before_transaction_id = insertion.GetRecord().id});
  EXPECT_TRUE(plan.IsOk()) << plan.GetStatus().ToString();
}

// No commit follows the removal, so only the groups' reported indexes include it in the restore.
TEST(ArchiveTest, RestoresTheRemovalOfStorageThatTheManagerHasForgotten) {
  ArchivedRun run(GetOptionsWithShortLogs());
  {
    SimulatedCluster cluster(run.options);
    WaitUntilRestorable(cluster, run);
    RecordedTransaction& insertion = cluster.Begin(0);
    CHECK_OK(
        cluster.Run(0, insertion.Execute({{OperationType::kInsert, {0, kAccountCountPerGroup}}})));
    CHECK_OK(cluster.Run(0, insertion.Commit()));
    RecordedTransaction& truncation = cluster.Begin(0);
    truncation.ChangeSchema(SchemaChange::kTruncateItems);
    CHECK_OK(cluster.Run(0, truncation.Commit()));
    cluster.simulation.RunFor(20s);
    run.history = cluster.history;
  }
  run.CheckLatestPointHasAllTransfers();
}

}  // namespace
}  // namespace snapshard::simulation
