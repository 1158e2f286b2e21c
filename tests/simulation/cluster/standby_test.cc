// Standby clusters. A source runs first, and its uploads are repeated while the standby runs.

#include "common/cluster_version.h"
#include "simulation/base_cluster/random_resizes.h"
#include "simulation/base_cluster/random_run.h"
#include "simulation/cluster/archived_run.h"
#include "simulation/environment/seeds.h"
#include "standby/batch_reader.h"
#include "standby/promotion/promotion.h"
#include "storage/key_range.h"
#include "txn/standby_marker.h"

namespace snapshard::simulation {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr ObjectId kTableId = 1;
constexpr ObjectId kSequenceCounterId = 100;

// Returns the previous value of the sequence.
int64_t DrawSequenceValues(SimulatedCluster& cluster, uint64_t count) {
  SequencePosition position;
  const auto draw_values = [](TransactionService& service, uint64_t draw_count,
                              SequencePosition& result) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const auto transaction, co_await service.Begin());
    const SequenceOperation operation{
        .counter_id = kSequenceCounterId,
        .sequence_id = kTableId,
        .sequence_version = transaction->GetCatalog()->GetDefinitionVersion(kTableId),
        .parameters = {.maximum = 1000},
        .draw_count = draw_count};
    CO_ASSIGN_OR_RETURN(result, co_await service.UpdateSequence(operation));
    co_return Status();
  };
  CHECK_OK(
      cluster.Run(0, draw_values(cluster.GetCoordinator(0).GetClient().service, count, position)));
  return position.last_value;
}

// Returns the previous value.
uint64_t AdvanceObjectCounter(SimulatedCluster& cluster, uint64_t amount) {
  uint64_t value = 0;
  const auto advance = [](TransactionService& service, uint64_t increment,
                          uint64_t& result) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(result, co_await service.AdvanceCounter(kObjectIdCounter, increment));
    co_return Status();
  };
  CHECK_OK(cluster.Run(0, advance(cluster.GetCoordinator(0).GetClient().service, amount, value)));
  return value;
}

class StandbyRun {
 public:
  // The standby is created once the archive has `upload_count` of the source's uploads.
  StandbyRun(const ArchivedRun& source, size_t upload_count, size_t batch_size)
      : source_(source), run(source.options) {
    RepeatUploads(upload_count);
    ClusterOptions options = *run.RestoreDisks({.is_standby = true});
    options.standby_store = &run.store;
    options.standby_batch_size = batch_size;
    cluster.emplace(options);
  }

  void RepeatUploads(size_t count) {
    const auto& uploads = source_.store.uploads;
    for (; count > 0 && upload_count_ < uploads.size(); --count, ++upload_count_)
      run.store.objects[uploads[upload_count_].first] = uploads[upload_count_].second;
  }

  // Checks that a report shows whole transactions of the source, and all those of earlier reports.
  Task<Status> CheckReport(Client client, Duration pause = {}) {
    const std::set<TransactionId> earlier_ids = writer_ids_;
    RecordedTransaction report(client);
    CO_RETURN_IF_ERROR(co_await report.Begin());
    co_await Sleep(client.loop, pause);
    CO_RETURN_IF_ERROR(co_await ScanAllGroups(report, cluster->GetGroupCount()));
    rows = {report.GetRecord().reads.begin(), report.GetRecord().reads.end()};
    const std::set<TransactionId> ids = FindRequiredWriters(source_.history, rows);
    CheckTransactionsAreWhole(source_.history, rows, ids);
    CheckTransactionsAreWhole(source_.history, rows, earlier_ids);
    writer_ids_.insert(ids.begin(), ids.end());
    states.insert(ids.size());
    co_return Status();
  }

  Future StartPromotion(Coordinator& coordinator, bool is_forced) const {
    const Client client = coordinator.GetClient();
    return coordinator.Start(
        standby::PromoteStandby(client.loop, client.service, run.last_cluster_id, is_forced));
  }
  Status Promote(bool is_forced) {
    return cluster->Await(StartPromotion(cluster->GetCoordinator(0), is_forced), 30s);
  }

  // Checks a report, and then that the cluster is an ordinary one.
  void CheckPromotedCluster() {
    // A paused report would replace `rows`.
    for (uint16_t index = 0; index < run.options.coordinator_count; ++index)
      cluster->GetCoordinator(index).DestroyTransactions();
    const Client client = cluster->GetCoordinator(0).GetClient();
    CHECK_OK(cluster->Run(0, CheckReport(client)));
    EXPECT_FALSE(IsStandby(*client.service.GetCachedCatalog()));
    EXPECT_GT(cluster->history.attempts.back().id,
              std::ranges::max(source_.history.attempts, {}, &AttemptRecord::id).id);
    CHECK_OK(cluster->Run(0, UpdateAllRows(client, cluster->GetGroupCount())));
    const KeyRange truncated_range{GetStorageRange(kAccountStorageId).end,
                                   GetStorageRange(rows.at(kDefinitionKey)->balance).begin};
    CHECK_OK(cluster->WaitForCleanup([&](std::string_view key) {
      return Contains(truncated_range, key) || Contains(GetStorageRange(kStandbyMarkerId), key);
    }));
  }

  std::string WaitForFollowerError() {
    const Coordinator& coordinator = cluster->GetCoordinator(0);
    cluster->simulation.RunFor(10s);
    std::ignore =
        cluster->simulation.RunUntil([&] { return !coordinator.GetFollowerStatus().IsOk(); }, 10s);
    return coordinator.GetFollowerStatus().ToString();
  }

 private:
  const ArchivedRun& source_;
  size_t upload_count_ = 0;
  std::set<TransactionId> writer_ids_;

 public:
  ArchivedRun run;
  Rows rows;                // Of the last report.
  std::set<size_t> states;  // The reports' numbers of required writers.
  std::optional<SimulatedCluster> cluster;
};

// Returns the number of uploads after which no ID from before the base backup is in flight.
size_t WaitForBaseBackup(SimulatedCluster& cluster, const ArchivedRun& run) {
  WaitUntilRestorable(cluster, run);
  cluster.simulation.RunFor(2s);
  return run.store.uploads.size();
}

// No standby can be created while faults have stalled the uploads of a group. Returns the first
// number of uploads from `min_count` on at which a restore reports no stalled upload.
size_t FindRestorableUploadCount(const ArchivedRun& source, size_t min_count) {
  ArchivedRun run(source.options);
  const auto is_stalled_upload = testing::Matches(testing::ContainsRegex(
      "the archive has a gap: .*, which (a commit at .* needs|the data groups have known for)"));
  size_t count = 0;
  for (const auto& [key, bytes] : source.store.uploads) {
    if (count >= min_count &&
        !is_stalled_upload(PlanRestore(run.archive, {}).GetStatus().ToString()))
      break;
    run.store.objects[key] = bytes;
    ++count;
  }
  return count;
}

Rows ReadRows(SimulatedCluster& cluster) {
  RecordedTransaction& report = cluster.Begin(0);
  CHECK_OK(cluster.Run(0, ScanAllGroups(report, cluster.GetGroupCount())));
  return {report.GetRecord().reads.begin(), report.GetRecord().reads.end()};
}

RecordedTransaction& StartTransfer(SimulatedCluster& cluster) {
  RecordedTransaction& transfer = cluster.Begin(0);
  CHECK_OK(cluster.Run(
      0, transfer.Execute({{OperationType::kAdd, {0, 0}, 1}, {OperationType::kAdd, {1, 0}, -1}})));
  return transfer;
}

void CheckRandomStandbys(uint64_t seed_count, bool resizes_source) {
  EventCounts totals;
  ForEachSeed(seed_count, [&](uint64_t seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Random random(seed);
    ArchivedRun source(resizes_source ? GenerateResizableClusterOptions(seed)
                                      : GenerateClusterOptions(seed));
    EventCounts fault_counts;
    size_t upload_count = 0;
    Rows expected_rows;
    {
      SimulatedCluster cluster(source.options);
      upload_count = WaitForBaseBackup(cluster, source);
      FaultInjector faults(cluster.deployment);
      std::optional<RandomResizes> resizes;
      if (resizes_source) {
        cluster.history.initial_group_count = cluster.GetGroupCount();
        resizes.emplace(cluster, faults, totals);
      }
      cluster.StartWorkload();
      InjectRandomFaults(cluster, faults, fault_counts, /*gap_factor=*/resizes_source ? 8 : 1);
      if (resizes) resizes->Stop();
      FinishSource(cluster, source);
      if (resizes) ASSERT_TRUE(resizes->CheckCompletion().IsOk());
      expected_rows = ReadRows(cluster);
      DrawSequenceValues(cluster, 7);
      AdvanceObjectCounter(cluster, 5);
      cluster.simulation.RunFor(5s);
    }
    const size_t later_count = source.store.uploads.size() - upload_count;
    // A standby must start from a base backup of the source's current map.
    const size_t min_count =
        upload_count + (resizes_source ? 0 : random.GenerateBelow(later_count / 8));
    const size_t restorable_count = FindRestorableUploadCount(source, min_count);
    if (seed >= 1 && seed <= 12) ASSERT_EQ(restorable_count, min_count);
    StandbyRun standby(source, restorable_count, size_t{1} << random.GenerateBetween(12, 18));
    SimulatedCluster& cluster = *standby.cluster;
    FaultInjector faults(cluster.deployment);
    const bool is_forced = random.IsOneIn(4);  // At any time during the faults.
    bool has_faults = true;
    const std::function<void()> run_periodic_work = [&] {
      if (!has_faults) return;
      standby.RepeatUploads(random.GenerateBelow(later_count / 100 + 2));
      const NodeId node_id =
          GetCoordinatorId(random.GenerateBelow(source.options.coordinator_count));
      if (auto* coordinator = cluster.deployment.GetApplication<Coordinator>(node_id)) {
        if (is_forced && random.IsOneIn(50)) standby.StartPromotion(*coordinator, is_forced);
        coordinator->Start(
            standby.CheckReport(coordinator->GetClient(), random.IsOneIn(10) ? 8s : 0s));
      }
      cluster.simulation.Schedule(100ms, run_periodic_work);
    };
    run_periodic_work();
    standby.run.store.failure_period = random.IsOneIn(2) ? 0 : 200;
    InjectRandomFaults(cluster, faults, fault_counts, /*gap_factor=*/random.GenerateBetween(1, 4));
    has_faults = false;
    standby.run.store.failure_period = 0;
    cluster.simulation.RunFor(kWriteResumptionTimeout);

    standby.RepeatUploads(SIZE_MAX);
    const Status status = standby.Promote(/*is_forced=*/false);
    // Members that lose their logs in turn can cause a gap.
    if (status.ToString().find("the end of the archive") != std::string::npos &&
        !source.ListDefects().empty()) {
      EXPECT_THAT(standby.WaitForFollowerError(), HasSubstr("has a gap"));
      return;
    }
    if (is_forced && !status.IsOk()) {
      EXPECT_THAT(status.ToString(), HasSubstr("recovery is not in progress"));
      return standby.CheckPromotedCluster();
    }
    ASSERT_TRUE(status.IsOk()) << status.ToString() << standby.WaitForFollowerError();
    standby.CheckPromotedCluster();
    EXPECT_EQ(standby.rows, expected_rows);
    EXPECT_EQ(DrawSequenceValues(cluster, 1), 7);
    EXPECT_GE(AdvanceObjectCounter(cluster, 1), 5);
    ++totals["promotions"];
    totals["states"] += standby.states.size();
  });
  EXPECT_GT(totals["states"], 2 * totals["promotions"]);
  EXPECT_EQ(totals["resize switches"] > 0, resizes_source);
}

TEST(RandomStandbyTest, ShowsWholeTransactionsUnderTheFaultsOfBothClusters) {
  CheckRandomStandbys(12, /*resizes_source=*/false);
}

TEST(RandomStandbyTest, FollowsResizesUnderTheFaultsOfBothClusters) {
  {
    const Simulation simulation({});
  }  // It activates the version of the tests.
  if (GetActiveClusterVersion() < 6) GTEST_SKIP() << "a standby needs cluster version 6 for that";
  CheckRandomStandbys(4, /*resizes_source=*/true);
}

TEST(StandbyTest, WaitsForTheUploadsOfAGroupAcrossARestart) {
  ArchivedRun source({});
  size_t upload_count = 0;
  Rows initial_rows;
  Rows final_rows;
  {
    SimulatedCluster cluster(source.options);
    upload_count = WaitForBaseBackup(cluster, source);
    initial_rows = ReadRows(cluster);
    CHECK_OK(cluster.Run(0, StartTransfer(cluster).Commit()));
    FinishSource(cluster, source);
    final_rows = ReadRows(cluster);
  }
  StandbyRun standby(source, upload_count, 1 << 20);
  SimulatedCluster& cluster = *standby.cluster;
  auto& objects = standby.run.store.objects;
  const auto initial_objects = objects;
  standby.RepeatUploads(SIZE_MAX);
  auto final_objects = objects;
  std::erase_if(objects, [](const auto& object) {
    return object.first.find("/data-1/") != std::string::npos;
  });
  objects.insert(initial_objects.begin(), initial_objects.end());
  cluster.simulation.RunFor(5s);
  CHECK_OK(cluster.Run(0, standby.CheckReport(cluster.GetCoordinator(0).GetClient())));
  EXPECT_EQ(standby.rows, initial_rows);

  for (uint16_t index = 0; index < source.options.coordinator_count; ++index) {
    cluster.GetNode(GetCoordinatorId(index)).LosePower();
    CHECK_OK(cluster.GetNode(GetCoordinatorId(index)).Start());
  }
  objects.merge(final_objects);
  ASSERT_TRUE(standby.Promote(/*is_forced=*/false).IsOk());
  standby.CheckPromotedCluster();
  EXPECT_EQ(standby.rows, final_rows);
}

TEST(StandbyTest, AppliesTheLastCommitBeforeAFailoverThatNoGroupHasSeen) {
  ArchivedRun source({});
  size_t upload_count = 0;
  Rows expected_rows;
  {
    SimulatedCluster cluster(source.options);
    upload_count = WaitForBaseBackup(cluster, source);
    CHECK_OK(cluster.Run(0, StartTransfer(cluster).Commit()));
    expected_rows = ReadRows(cluster);
    cluster.simulation.RunFor(1s);
    for (uint16_t index = 0; index < kMemberCount; ++index) {
      for (const NodeId node_id :
           {GetDataNodeId(0, index), GetDataNodeId(1, index), GetManagerId(index)})
        cluster.GetNode(node_id).LosePower();
      CHECK_OK(cluster.GetNode(GetManagerId(index)).Start());
    }
    cluster.simulation.RunFor(10s);
    source.history = cluster.history;
  }
  StandbyRun standby(source, upload_count, 1 << 20);
  standby.RepeatUploads(SIZE_MAX);
  ASSERT_TRUE(standby.Promote(/*is_forced=*/false).IsOk());
  standby.CheckPromotedCluster();
  EXPECT_EQ(standby.rows, expected_rows);
}

TEST(StandbyTest, AppliesACommitUnderAHistoryIdThatNoGroupHasLogged) {
  ArchivedRun source({});
  size_t upload_count = 0;
  TransactionId transfer_id = kInvalidTransactionId;
  {
    SimulatedCluster cluster(source.options);
    upload_count = WaitForBaseBackup(cluster, source);
    RecordedTransaction& transfer = StartTransfer(cluster);
    transfer_id = transfer.GetRecord().id;
    cluster.deployment.FindPrimary(GetManagerId(0))->Pause();
    const Future commit = cluster.GetCoordinator(0).Start(transfer.Commit());
    cluster.simulation.RunFor(200ms);
    for (uint16_t index = 0; index < kMemberCount; ++index) {
      for (const GroupId group : {0, 1}) cluster.GetNode(GetDataNodeId(group, index)).Kill();
    }
    CHECK_OK(cluster.Await(commit, 20s));
    cluster.simulation.RunFor(1s);
    source.history = cluster.history;
  }
  StandbyRun standby(source, upload_count, 1 << 20);
  standby.RepeatUploads(SIZE_MAX);
  ASSERT_TRUE(standby.Promote(/*is_forced=*/false).IsOk());
  standby.CheckPromotedCluster();
  for (const GroupId group : {0, 1}) EXPECT_EQ(standby.rows.at({group, 0})->writer_id, transfer_id);
  EXPECT_TRUE(source.RestoreCluster({})->contains(transfer_id));
}

TEST(StandbyTest, CombinesNoStepOfOldCopiesWithTheEntriesOfTheirSource) {
  ArchivedRun source({});
  size_t upload_count = 0;
  size_t source_upload_count = 0;
  {
    SimulatedCluster copy(CopyDisks(source, [&](SimulatedCluster& cluster) {
      upload_count = source.store.uploads.size();
      HangManagerUploads(cluster);
      source.history = cluster.history;
      RepeatUpdates(cluster, 50);
      source_upload_count = source.store.uploads.size();
    }));
    RepeatUpdates(copy, 3);
  }
  StandbyRun standby(source, upload_count, 1 << 20);
  const Rows expected_rows = ReadRows(*standby.cluster);
  standby.RepeatUploads(source_upload_count - upload_count);
  standby.cluster->simulation.RunFor(5s);
  standby.RepeatUploads(SIZE_MAX);
  EXPECT_EQ(standby.WaitForFollowerError(), Status().ToString());
  EXPECT_EQ(ReadRows(*standby.cluster), expected_rows);
}

TEST(StandbyTest, AppliesACommitThatBeganBeforeItsBaseBackup) {
  ArchivedRun source({.data_node = {.spill_threshold = 0}});
  size_t upload_count = 0;
  Rows expected_rows;
  {
    SimulatedCluster cluster(source.options);
    WaitForBaseBackup(cluster, source);
    RecordedTransaction& transfer = StartTransfer(cluster);
    // The checkpoint has the spilled row, and the log after it does not.
    CHECK_OK(
        cluster.Run(0, transfer.Execute({{OperationType::kInsert, {0, kAccountCountPerGroup}}})));
    CHECK_OK(RequestBaseBackup(source.archive).GetStatus());
    cluster.simulation.RunFor(10s);
    upload_count = source.store.uploads.size();
    CHECK_OK(cluster.Run(0, transfer.Commit()));
    FinishSource(cluster, source);
    expected_rows = ReadRows(cluster);
  }
  StandbyRun standby(source, upload_count, 1 << 20);
  standby.RepeatUploads(SIZE_MAX);
  auto& objects = standby.run.store.objects;
  const auto all_objects = objects;
  const archive::GroupArchive group = standby.run.archive.GetDataArchive(0, 0);
  CHECK_OK(group.RemoveObjectsBefore(0, group.ListManifests()->back().index + 1));
  objects.erase(archive::GetOpenWritesKey(standby.run.last_cluster_id, 0));
  EXPECT_THAT(standby.WaitForFollowerError(), HasSubstr("began before the standby's base backup"));
  objects.insert(all_objects.begin(), all_objects.end());
  objects.erase(archive::GetOpenWritesKey(standby.run.last_cluster_id, 0));
  ASSERT_TRUE(standby.Promote(/*is_forced=*/false).IsOk());
  standby.CheckPromotedCluster();
  EXPECT_EQ(standby.rows, expected_rows);
}

// Commits a writer whose first spill only the checkpoint and the earlier log have. `upload_count`
// becomes the number of uploads before its last row.
void CommitLongWriter(ArchivedRun& source, size_t& upload_count, Rows& expected_rows) {
  SimulatedCluster cluster(source.options);
  WaitForBaseBackup(cluster, source);
  RecordedTransaction& transfer = StartTransfer(cluster);
  uint8_t row_index = kAccountCountPerGroup;
  // The spill of a row is logged at the next command.
  const auto insert_row = [&] {
    CHECK_OK(cluster.Run(0, transfer.Execute({{OperationType::kInsert, {0, row_index++}}})));
  };
  for (int count = 0; count < 2; ++count) {
    insert_row();
    CHECK_OK(RequestBaseBackup(source.archive).GetStatus());
    cluster.simulation.RunFor(10s);
  }
  // The flush of the previous checkpoint lets this one start after the first spill.
  CHECK_OK(RequestBaseBackup(source.archive).GetStatus());
  cluster.simulation.RunFor(10s);
  insert_row();
  cluster.simulation.RunFor(2s);
  upload_count = source.store.uploads.size();
  insert_row();
  CHECK_OK(cluster.Run(0, transfer.Commit()));
  cluster.simulation.RunFor(5s);  // FinishSource() would overwrite the rows.
  source.history = cluster.history;
  expected_rows = ReadRows(cluster);
}

TEST(StandbyTest, AppliesTheRowsThatOnlyTheLogBeforeItsBaseBackupHas) {
  ArchivedRun source({.data_node = {.spill_threshold = 0}});
  size_t upload_count = 0;
  Rows expected_rows;
  CommitLongWriter(source, upload_count, expected_rows);
  StandbyRun standby(source, upload_count, 1 << 20);
  standby.RepeatUploads(SIZE_MAX);
  standby.run.store.objects.erase(archive::GetOpenWritesKey(standby.run.last_cluster_id, 0));
  ASSERT_TRUE(standby.Promote(/*is_forced=*/false).IsOk());
  standby.CheckPromotedCluster();
  EXPECT_EQ(standby.rows, expected_rows);
}

TEST(StandbyTest, AppliesACommitThatBeganBeforeTheArchivedLog) {
  ArchivedRun source({.data_node = {.spill_threshold = 0}});
  size_t upload_count = 0;
  Rows expected_rows;
  CommitLongWriter(source, upload_count, expected_rows);
  StandbyRun standby(source, upload_count, 1 << 20);
  standby.RepeatUploads(SIZE_MAX);
  for (GroupId number = 0; number < standby.cluster->GetGroupCount(); ++number) {
    const archive::GroupArchive group = standby.run.archive.GetDataArchive(number, 0);
    CHECK_OK(group.RemoveObjectsBefore(0, group.ListManifests()->back().index + 1));
  }
  ASSERT_TRUE(standby.Promote(/*is_forced=*/false).IsOk());
  standby.CheckPromotedCluster();
  EXPECT_EQ(standby.rows, expected_rows);
}

TEST(StandbyTest, ConcurrentPromotionsEnd) {
  ArchivedRun source(GenerateClusterOptions(/*seed=*/332));
  size_t upload_count = 0;
  {
    SimulatedCluster cluster(source.options);
    upload_count = WaitForBaseBackup(cluster, source);
  }
  StandbyRun standby(source, upload_count, 1 << 20);
  SimulatedCluster& cluster = *standby.cluster;
  cluster.simulation.RunFor(10s);
  for (int count = 0; count < 40; ++count) {
    standby.StartPromotion(cluster.GetCoordinator(count % source.options.coordinator_count),
                           /*is_forced=*/true);
    cluster.simulation.RunFor(13ms);
  }
  cluster.simulation.RunFor(20s);
  EXPECT_THAT(standby.Promote(/*is_forced=*/false).ToString(),
              HasSubstr("recovery is not in progress"));
}

TEST(StandbyTest, FollowsAfterACommitBetweenItsBaseBackupAndItsCreation) {
  ArchivedRun source({});
  size_t upload_count = 0;
  {
    SimulatedCluster cluster(source.options);
    WaitForBaseBackup(cluster, source);
    RecordedTransaction& transfer = StartTransfer(cluster);
    CHECK_OK(RequestBaseBackup(source.archive).GetStatus());
    cluster.simulation.RunFor(10s);
    CHECK_OK(cluster.Run(0, transfer.Commit()));
    cluster.simulation.RunFor(3s);
    upload_count = source.store.uploads.size();
    CHECK_OK(cluster.Run(0, StartTransfer(cluster).Commit()));
    FinishSource(cluster, source);
  }
  StandbyRun standby(source, upload_count, 1 << 20);
  standby.RepeatUploads(SIZE_MAX);
  ASSERT_TRUE(standby.Promote(/*is_forced=*/false).IsOk());
  standby.CheckPromotedCluster();
}

void ExpectPromotionIsRefused(StandbyRun& standby, const std::string& follower_error) {
  standby.RepeatUploads(SIZE_MAX);
  EXPECT_THAT(standby.WaitForFollowerError(), HasSubstr(follower_error));
  EXPECT_THAT(standby.Promote(/*is_forced=*/false).ToString(), HasSubstr("the end of the archive"));
}

TEST(StandbyTest, IsNotPromotedIfAGroupEndsLongBeforeTheManagers) {
  ArchivedRun source({});
  size_t upload_count = 0;
  {
    SimulatedCluster cluster(source.options);
    upload_count = WaitForBaseBackup(cluster, source);
    for (uint16_t index = 0; index < kMemberCount; ++index)
      cluster.GetNode(GetDataNodeId(1, index)).GetLoop().HangWorker("archive-log", 1h);
    CHECK_OK(cluster.Run(0, StartTransfer(cluster).Commit()));
    cluster.simulation.RunFor(10s);
  }
  StandbyRun standby(source, upload_count, 1 << 20);
  ExpectPromotionIsRefused(standby, "data-1 lacks indexes");
}

TEST(StandbyTest, IsNotPromotedIfTheManagersEndLongBeforeTheGroups) {
  ArchivedRun source({});
  size_t upload_count = 0;
  {
    SimulatedCluster cluster(source.options);
    upload_count = WaitForBaseBackup(cluster, source);
    for (uint16_t index = 0; index < kMemberCount; ++index)
      cluster.GetNode(GetManagerId(index)).GetLoop().HangWorker("archive-log", 1h);
    CHECK_OK(cluster.Run(
        0, UpdateAllRows(cluster.GetCoordinator(0).GetClient(), cluster.GetGroupCount())));
    cluster.simulation.RunFor(4s);
    EXPECT_EQ(source.ListDefects(), "");
    cluster.simulation.RunFor(3s);
  }
  EXPECT_THAT(source.ListDefects(), HasSubstr("the log of manager lacks"));
  EXPECT_THAT(PlanRestore(source.archive, {}).GetStatus().ToString(),
              HasSubstr("last restorable time"));
  StandbyRun standby(source, upload_count, 1 << 20);
  ExpectPromotionIsRefused(standby, "the log of manager lacks");
}

TEST(StandbyTest, ReadsACommitThatItsBaseBackupHasDeferred) {
  manager::ManagerState state;
  const auto apply_command = [&](const manager::Command& command) {
    return state.ApplyStep({&command, 1});
  };
  const manager::SessionId session_id = apply_command(manager::OpenSession{}).opened_session_ids[0];
  const TransactionId first_id = state.GetXmax();
  apply_command(manager::Batch{.session_id = session_id, .sequence = 1, .begin_count = 2});
  apply_command(
      manager::Batch{.session_id = session_id,
                     .sequence = 2,
                     .commits = {{.transaction_id = first_id + 1, .predecessor_ids = {first_id}}}});
  const manager::Command last_command = manager::Batch{
      .session_id = session_id, .sequence = 3, .commits = {{.transaction_id = first_id}}};

  MemoryObjectStore store;
  const archive::GroupArchive managers(store, 1, GetManagerId(0));
  const archive::Manifest backup{.number = 1, .index = 3};
  CHECK_OK(WriteObject(store, managers.GetManifestKey(1), backup));
  CHECK_OK(WriteObject(store, managers.GetChunkKey(backup, 0), state));
  CHECK_OK(WriteObject(store, managers.GetLogKey({4, 4}),
                       archive::LogObject{.entries = {{1, Encode(last_command)}}}));
  auto reader = standby::StepReader::Open(managers, {.backup_number = 1}, "source-state", 3);
  std::deque<standby::SourceStep> steps;
  CHECK_OK(reader->ReadSteps(3, 1 << 20, steps));
  ASSERT_EQ(steps.size(), 1);
  EXPECT_EQ(steps[0].commits.size(), 2);
}

TEST(StandbyTest, FollowsWhileItCannotWriteToTheArchive) {
  ArchivedRun source({});
  size_t upload_count = 0;
  Rows expected_rows;
  {
    SimulatedCluster cluster(source.options);
    upload_count = WaitForBaseBackup(cluster, source);
    cluster.StartWorkload();
    cluster.simulation.RunFor(5s);
    FinishSource(cluster, source);
    expected_rows = ReadRows(cluster);
  }
  StandbyRun standby(source, upload_count, 4096);
  standby.run.store.is_full = true;
  standby.RepeatUploads(SIZE_MAX);
  standby.cluster->simulation.RunFor(20s);
  ASSERT_TRUE(standby.Promote(/*is_forced=*/false).IsOk());
  standby.CheckPromotedCluster();
  EXPECT_EQ(standby.rows, expected_rows);
}

TEST(StandbyTest, CommitsNoEmptyBatchDuringAReplay) {
  ArchivedRun source({});
  {
    SimulatedCluster cluster(source.options);
    WaitForBaseBackup(cluster, source);
    cluster.StartWorkload();
    cluster.simulation.RunFor(3s);
    FinishSource(cluster, source);
  }
  StandbyRun standby(source, SIZE_MAX, 4096);
  standby.run.store.is_full = true;  // So each new reader starts at the base backup.
  SimulatedCluster& cluster = *standby.cluster;
  cluster.simulation.RunFor(20s);
  cluster.GetNode(GetCoordinatorId(1)).Kill();
  cluster.GetNode(GetCoordinatorId(0)).Kill();
  CHECK_OK(cluster.GetNode(GetCoordinatorId(0)).Start());
  const auto check_progress = [](TransactionService& service, uint64_t id) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const auto state, co_await standby::StandbyTransaction::Begin(service, id));
    EXPECT_TRUE(state->progress.is_caught_up);
    co_return Status();
  };
  for (int count = 0; count < 100; ++count) {
    cluster.simulation.RunFor(100ms);
    CHECK_OK(cluster.Run(0, check_progress(cluster.GetCoordinator(0).GetClient().service,
                                           standby.run.last_cluster_id)));
  }
}

// Reads batches, and fails if one assigns a sequence that the previous Progress cannot reset.
Task<Status> CheckAssignmentIsReversible(EventLoop& loop, ArchivedRun& run,
                                         int64_t previous_value) {
  std::array<std::unique_ptr<Worker>, 1> workers = {loop.CreateWorker({.name = "standby"})};
  standby::BatchReader reader(loop, workers, run.store, run.last_cluster_id, 1 << 20);
  for (standby::Progress progress; !progress.is_caught_up;) {
    standby::SequencePositions committed = progress.sequences;
    CO_ASSIGN_OR_RETURN(const standby::Batch batch, co_await reader.ReadBatch(progress));
    if (!batch.sequences.contains(kSequenceCounterId)) continue;
    EXPECT_EQ(committed[kSequenceCounterId].last_value, previous_value);
    co_return Status();
  }
  co_return MakeViolation("no batch assigns the sequence");
}

TEST(StandbyTest, RecordsASequenceBeforeABatchMovesItBack) {
  const auto reset_sequence = [](TransactionService& service) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const auto transaction, co_await service.Begin());
    const SequenceOperation operation{
        .counter_id = kSequenceCounterId,
        .sequence_id = kTableId,
        .sequence_version = transaction->GetCatalog()->GetDefinitionVersion(kTableId),
        .new_position = SequencePosition{1, true}};
    co_return (co_await service.UpdateSequence(operation)).GetStatus();
  };
  ArchivedRun source({});
  size_t upload_count = 0;
  {
    SimulatedCluster cluster(source.options);
    DrawSequenceValues(cluster, 7);
    upload_count = WaitForBaseBackup(cluster, source);
    CHECK_OK(cluster.Run(0, reset_sequence(cluster.GetCoordinator(0).GetClient().service)));
    FinishSource(cluster, source);
  }
  StandbyRun standby(source, upload_count, 1 << 20);
  standby.RepeatUploads(SIZE_MAX);
  EventLoop& loop = standby.cluster->GetCoordinator(0).GetClient().loop;
  CHECK_OK(standby.cluster->Run(0, CheckAssignmentIsReversible(loop, standby.run, 7)));
}

TEST(StandbyTest, FollowsAResizeOrStopsAtItBelowVersion6) {
  ArchivedRun source({});
  size_t upload_count = 0;
  Rows expected_rows;
  {
    SimulatedCluster cluster(source.options);
    upload_count = WaitForBaseBackup(cluster, source);
    CHECK_OK(cluster.Run(0, StartTransfer(cluster).Commit()));
    expected_rows = ReadRows(cluster);
    source.history = cluster.history;
    CHECK_OK(cluster.SendResizeRequest({.action = ResizeRequest::Action::kStart, .group_count = 1})
                 .GetStatus());
    cluster.simulation.RunFor(20s);
    CHECK_OK(cluster.Run(0, StartTransfer(cluster).Commit()));
    if (GetActiveClusterVersion() >= 6) {
      expected_rows = ReadRows(cluster);
      source.history = cluster.history;
    }
    cluster.simulation.RunFor(1s);
  }
  StandbyRun standby(source, upload_count, 1 << 20);
  standby.RepeatUploads(SIZE_MAX);
  const bool stops_at_resize = GetActiveClusterVersion() < 6;
  if (stops_at_resize) ExpectPromotionIsRefused(standby, "resized to 1 groups");
  ASSERT_TRUE(standby.Promote(/*is_forced=*/stops_at_resize).IsOk());
  standby.CheckPromotedCluster();
  EXPECT_EQ(standby.rows, expected_rows);
}

}  // namespace
}  // namespace snapshard::simulation
