// Which base backups an archive has, and which points it refuses, after faults of the archive.

#include "archive/attempt_lease.h"
#include "archive/backup_expiry.h"
#include "files/whole_file.h"
#include "simulation/base_cluster/random_resizes.h"
#include "simulation/cluster/archived_run.h"

namespace snapshard::simulation {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

void UpdateRows(SimulatedCluster& cluster) {
  CHECK_OK(cluster.Run(
      0, UpdateAllRows(cluster.GetCoordinator(0).GetClient(), cluster.GetGroupCount())));
  cluster.simulation.RunFor(1s);
}

void RestartMembers(SimulatedCluster& cluster) {
  for (SimulatedNode& node : cluster.simulation.GetNodes()) {
    if (node.GetEnvironment().node_id.role == NodeRole::kCoordinator) continue;
    node.Kill();
    CHECK_OK(node.Start());
  }
}

void HangBaseBackupWriters(SimulatedCluster& cluster, NodeId member, Duration duration) {
  for (member.index = 0; member.index < kMemberCount; ++member.index)
    cluster.GetNode(member).GetLoop().HangWorker("archive-base", duration);
}

void ResizeCluster(SimulatedCluster& cluster, GroupId group_count) {
  UpdateRows(cluster);
  const auto get_layout = [&] { return cluster.SendResizeRequest({})->layout; };
  CHECK_OK(cluster
               .SendResizeRequest({.action = ResizeRequest::Action::kStart,
                                   .base_revision = get_layout().revision,
                                   .group_count = group_count})
               .GetStatus());
  cluster.simulation.RunFor(10s);
  CHECK(!get_layout().resize && get_layout().map.group_count == group_count);
}

TEST(BaseBackupTest, FollowsTheLossOfALogObject) {
  ArchivedRun run({});
  run.options.archive.backup_interval = 240s;
  SimulatedCluster cluster(run.options);
  WaitUntilRestorable(cluster, run);
  UpdateRows(cluster);
  const archive::GroupArchive group = run.archive.GetDataArchive(0, 0);
  run.store.objects.erase(group.GetLogKey(group.ListLogRanges()->back()));
  EXPECT_THAT(PlanRestore(run.archive, {}).GetStatus().ToString(), HasSubstr("has a gap"));
  cluster.simulation.RunFor(15s);
  FinishSource(cluster, run);
  EXPECT_EQ(PlanRestore(run.archive, {})->backup_number, 2);
}

TEST(BaseBackupTest, FollowsTheReplacementOfTheArchiveByAnEarlierCopy) {
  ArchivedRun run({});
  SimulatedCluster cluster(run.options);
  WaitUntilRestorable(cluster, run);
  const auto earlier_objects = run.store.objects;
  UpdateRows(cluster);
  run.store.objects = earlier_objects;
  FinishSource(cluster, run);
  EXPECT_GT(PlanRestore(run.archive, {})->backup_number, 1);
}

// A cluster on old copies would otherwise continue an earlier head, and adopt the checkpoint.
TEST(BaseBackupTest, APartFollowsAHeadThatCoversItsCheckpoint) {
  ArchivedRun run({});
  run.options.archive.backup_interval = 1s;
  SimulatedCluster cluster(run.options);
  WaitUntilRestorable(cluster, run);
  cluster.StartWorkload();
  cluster.simulation.RunFor(10s);
  MemoryObjectStore earlier_store;
  const archive::GroupArchive group(earlier_store, run.archive.GetClusterId(), GetDataNodeId(0, 0));
  archive::BackupNumber number = 1;
  for (const auto& [key, bytes] : run.store.uploads) {
    earlier_store.objects[key] = bytes;
    if (key != group.GetManifestKey(number)) continue;
    EXPECT_GE(ReadObject<archive::LogHead>(earlier_store, group.GetHeadKey())->last_index,
              ReadObject<archive::Manifest>(earlier_store, key)->required_index);
    ++number;
  }
  EXPECT_GT(number, 4);
}

TEST(BaseBackupTest, FailedAttemptsLeaveNoChunks) {
  ArchivedRun run({});
  SimulatedCluster cluster(run.options);
  WaitUntilRestorable(cluster, run);
  run.store.failing_key_part = "data-0/chunks/";
  ASSERT_EQ(*RequestBaseBackup(run.archive), 2);
  cluster.simulation.RunFor(10s);
  EXPECT_LE(run.archive.GetDataArchive(0, 0).ListChunkKeys(2)->size(), 1);
}

TEST(BaseBackupTest, AnAttemptOutlastsTransientErrors) {
  ArchivedRun run({});
  SimulatedCluster cluster(run.options);
  WaitUntilRestorable(cluster, run);
  const archive::GroupArchive group = run.archive.GetDataArchive(0, 0);
  cluster.StartWorkload();
  ASSERT_EQ(*RequestBaseBackup(run.archive), 2);
  ASSERT_TRUE(cluster.simulation.RunUntil([&] { return !group.ListChunkKeys(2)->empty(); }, 1s));
  const std::string lease_key = group.ListChunkKeys(2)->front();
  run.store.failure_code = sql_state::kConnectionFailure;
  run.store.failure_period = 1;
  cluster.simulation.RunFor(10s);
  FinishSource(cluster, run);
  ASSERT_EQ(group.ListManifests()->back().number, 2);
  EXPECT_THAT(lease_key, testing::StartsWith(group.GetChunkPrefix(group.ListManifests()->back())));
  run.CheckLatestPointHasAllTransfers();
}

TEST(BaseBackupTest, PeriodicOnesShareOnlyStoredAndRecentChunks) {
  ArchivedRun run({});
  run.options.archive.backup_interval = 2s;
  run.options.archive.retention = 3s;
  SimulatedCluster cluster(run.options);
  if (GetActiveClusterVersion() < 6) GTEST_SKIP();
  WaitUntilRestorable(cluster, run);
  UpdateRows(cluster);
  const archive::GroupArchive group = run.archive.GetDataArchive(0, 0);
  const auto wait_for_part = [&] {
    const auto get_number = [&] { return run.archive.ListManifests()->back().number; };
    const archive::BackupNumber previous_number = get_number();
    CHECK(cluster.simulation.RunUntil([&] { return get_number() > previous_number; }, 10s));
    return group.ListManifests()->back();
  };
  std::set<uint64_t> ages;
  archive::Manifest part;
  for (int count = 0; count < 12; ++count) {
    part = wait_for_part();
    ages.insert(part.number - part.files.at(0).chunks->backup_number);
    ASSERT_EQ(run.ListDefects(), "");
  }
  EXPECT_THAT(ages, testing::ElementsAre(0, 1, 2, 3, 4, 5, 6));
  while (part.files[0].chunks->backup_number != part.number) part = wait_for_part();
  run.store.objects.erase(group.GetChunkKey(part, 1));
  part = wait_for_part();
  EXPECT_EQ(part.files[0].chunks->backup_number, part.number);
  FinishSource(cluster, run);
  run.CheckLatestPointHasAllTransfers();
}

// Two members number their files independently.
TEST(BaseBackupTest, AFileWithTheSameNameAndSizeIsSharedOnlyIfItsContentsAreEqual) {
  Simulation simulation(SimulationOptions{});
  if (GetActiveClusterVersion() < 6) GTEST_SKIP();
  SimulatedNode& node = simulation.AddNode(
      GetDataNodeId(0, 0), [](NodeEnvironment&) { return std::make_unique<int>(); });
  CHECK_OK(node.Start());
  NodeEnvironment& environment = node.GetEnvironment();
  MemoryObjectStore store;
  const archive::GroupArchive group(store, 1, node.GetId());
  const Path directory = environment.data_directory / "checkpoint";
  CHECK_OK(environment.file_system.CreateDirectories(directory));
  archive::CheckpointUploader uploader(environment, group, directory, {.object_size = 4},
                                       [] { return true; });
  std::map<std::string, std::string> files = {
      {"a", "replaced 1"}, {"b", "unchanged"}, {"c", ""}, {"d", "replaced 1"}};
  archive::Manifest part;
  for (const archive::BackupNumber number : {1, 2}) {
    if (number == 2) files["a"] = files["d"] = "replaced 2";
    for (const auto& [name, contents] : files)
      CHECK_OK(ReplaceFile(environment.file_system, directory / name, contents));
    const archive::Manifest previous_part = std::exchange(part, {.number = number});
    Task<Status> task = uploader.UploadFiles(part, previous_part.files);
    task.Start();
    CHECK(simulation.RunUntil([&] { return task.IsDone(); }, 10s));
    CHECK_OK(task.TakeResult());
    std::map<std::string, std::string> stored_files;
    CHECK_OK(VisitChunks(group, part, [&](const archive::StoredChunk& chunk) {
      stored_files[chunk.file_name] += chunk.bytes;
      return Status();
    }));
    EXPECT_EQ(stored_files, files);
  }
  EXPECT_EQ(group.ListChunkKeys(2)->size(), 6);
}

TEST(BaseBackupTest, ARestartedMemberContinuesItsAttempt) {
  ArchivedRun run({});
  SimulatedCluster cluster(run.options);
  if (GetActiveClusterVersion() < 6) GTEST_SKIP();
  WaitUntilRestorable(cluster, run);
  UpdateRows(cluster);
  const archive::GroupArchive group = run.archive.GetDataArchive(0, 0);
  ASSERT_EQ(*RequestBaseBackup(run.archive), 2);
  std::string progress_key;
  const auto has_progress = [&] {
    for (const std::string& key : std::vector(*group.ListChunkKeys(2))) {
      if (key.ends_with("progress")) progress_key = key;
    }
    return !progress_key.empty();
  };
  ASSERT_TRUE(cluster.simulation.RunUntil(has_progress, 10s));
  RestartMembers(cluster);
  FinishSource(cluster, run);
  const archive::Manifest part = group.ListManifests()->back();
  ASSERT_EQ(part.number, 2);
  EXPECT_THAT(progress_key, testing::StartsWith(group.GetChunkPrefix(part)));
  size_t chunk_count = 0;
  for (const archive::Manifest::File& file : part.files) chunk_count += file.chunks->count;
  EXPECT_EQ(group.ListChunkKeys(2)->size(), chunk_count);
  EXPECT_EQ(run.ListDefects(), "");
  run.CheckLatestPointHasAllTransfers();
}

TEST(BaseBackupTest, AResumedAttemptUploadsOnlyMissingAndChangedFiles) {
  Simulation simulation(SimulationOptions{});
  if (GetActiveClusterVersion() < 6) GTEST_SKIP();
  SimulatedNode& node = simulation.AddNode(
      GetDataNodeId(0, 0), [](NodeEnvironment&) { return std::make_unique<int>(); });
  CHECK_OK(node.Start());
  NodeEnvironment& environment = node.GetEnvironment();
  MemoryObjectStore store;
  const archive::GroupArchive group(store, 1, node.GetId());
  const Path directory = environment.data_directory / "checkpoint";
  CHECK_OK(environment.file_system.CreateDirectories(directory));
  archive::CheckpointUploader uploader(environment, group, directory, {.object_size = 1},
                                       [] { return true; });
  std::map<std::string, std::string> files;
  for (const char* name : {"a", "b", "c", "d"}) files[name] = std::string(40, *name);
  archive::Manifest part;
  const auto run_attempt = [&](uint64_t new_attempt_id) {
    for (const auto& [name, contents] : files)
      CHECK_OK(ReplaceFile(environment.file_system, directory / name, contents));
    part = {.number = 1, .attempt_id = new_attempt_id};
    archive::AttemptProgress progress;
    CHECK_OK(ResumeAttempt(group, part, progress));
    Task<Status> task = uploader.UploadFiles(part, {}, progress);
    task.Start();
    CHECK(simulation.RunUntil([&] { return task.IsDone(); }, 10s));
    return task.TakeResult();
  };
  CHECK_OK(CreateLease(group, {.number = 1, .attempt_id = 1}));
  store.failing_key_part = "-130";  // A chunk of the last file.
  ASSERT_FALSE(run_attempt(1).IsOk());
  store.failing_key_part.clear();
  const auto late_uploads = std::exchange(store.uploads, {});
  files["a"].back() = 'x';
  store.objects.erase(group.GetChunkKey(part, 41));  // Of file b.
  CHECK_OK(run_attempt(2));
  EXPECT_EQ(part.attempt_id, 1);
  const auto is_chunk = [](const auto& upload) { return !upload.first.ends_with("progress"); };
  EXPECT_EQ(std::ranges::count_if(store.uploads, is_chunk), 3 * 40);
  for (const auto& [key, bytes] : late_uploads) store.objects[key] = bytes;
  std::map<std::string, std::string> stored_files;
  CHECK_OK(VisitChunks(group, part, [&](const archive::StoredChunk& chunk) {
    stored_files[chunk.file_name] += chunk.bytes;
    return Status();
  }));
  EXPECT_EQ(stored_files, files);
}

TEST(BaseBackupTest, OnlyAnOpenAttemptOfTheSameMemberIsResumed) {
  MemoryObjectStore store;
  const archive::GroupArchive group(store, 1, GetDataNodeId(0, 0));
  const archive::Manifest attempt{.number = 2, .attempt_id = 7};
  const auto is_resumed = [&](archive::BackupNumber number, archive::AttemptProgress progress) {
    archive::Manifest part{.number = number};
    CHECK_OK(ResumeAttempt(group, part, progress));
    return part.attempt_id == attempt.attempt_id;
  };
  CHECK_OK(CreateLease(group, attempt));
  CHECK_OK(WriteProgress(group, attempt, {}));
  EXPECT_TRUE(is_resumed(2, {}));
  EXPECT_FALSE(is_resumed(3, {}));
  EXPECT_FALSE(is_resumed(2, {.member_index = 1}));
  EXPECT_FALSE(is_resumed(2, {.member_generation = 1}));
  store.objects.erase(group.GetChunkPrefix(attempt) + "lease");
  EXPECT_FALSE(is_resumed(2, {}));
  CHECK_OK(CreateLease(group, attempt));
  CHECK_OK(ConfirmLease(group, attempt));
  EXPECT_FALSE(is_resumed(2, {}));
}

// Calls `callback` before the request with the given index, as if its caller were paused there.
class InterruptedStore final : public archive::ObjectStore {
 public:
  InterruptedStore(archive::ObjectStore& store, size_t request_index, Function<void()> callback)
      : store_(store), request_index_(request_index), callback_(std::move(callback)) {}

  bool HasRunCallback() const { return request_count_ > request_index_; }

  Result<std::string> Read(const std::string& key) override { return StartRequest().Read(key); }
  Status Write(const std::string& key, std::string_view bytes, archive::WriteMode mode) override {
    return StartRequest().Write(key, bytes, mode);
  }
  Result<std::vector<std::string>> List(const std::string& prefix) override {
    return StartRequest().List(prefix);
  }
  Status Remove(const std::string& key) override { return StartRequest().Remove(key); }

 private:
  archive::ObjectStore& StartRequest() {
    if (request_count_++ == request_index_) callback_();
    return store_;
  }

  archive::ObjectStore& store_;
  const size_t request_index_;
  Function<void()> callback_;
  size_t request_count_ = 0;
};

// Returns a part whose only file is the chunk of part 1.
archive::Manifest MakeSharingPart(archive::BackupNumber number) {
  return {.number = number,
          .attempt_id = 1,
          .files = {{"table", 1, archive::Manifest::FileChunks{1, 1, 1, 1}}}};
}

void PublishSharingPart(const archive::GroupArchive& group, archive::BackupNumber number) {
  CHECK_OK(WriteObject(group.GetStore(), group.GetManifestKey(number), MakeSharingPart(number)));
}

void ExpirePartsBefore(const archive::GroupArchive& group, archive::BackupNumber number) {
  archive::BackupExpiry expiry(group, {});
  CHECK_OK(expiry.RemoveExpiredObjects({{.number = number, .group_incarnations = {0}}}, {}));
}

TEST(BaseBackupTest, APausedExpiryKeepsTheChunksThatLaterPartsShare) {
  const Simulation simulation(SimulationOptions{});
  if (GetActiveClusterVersion() < 6) GTEST_SKIP();
  for (size_t request_index = 0;; ++request_index) {
    MemoryObjectStore store;
    const archive::GroupArchive group(store, 1, GetDataNodeId(0, 0));
    const std::string chunk_key = group.GetChunkKey(MakeSharingPart(1), 1);
    CHECK_OK(WriteObject(store, chunk_key, true));
    for (const archive::BackupNumber number : {1, 2}) PublishSharingPart(group, number);
    InterruptedStore paused_store(store, request_index, [&] {
      PublishSharingPart(group, 3);
      ExpirePartsBefore(group, 3);
    });
    ExpirePartsBefore({paused_store, 1, GetDataNodeId(0, 1)}, 2);
    EXPECT_TRUE(store.objects.contains(chunk_key)) << "request_index=" << request_index;
    if (!paused_store.HasRunCallback()) break;
  }
}

// The writer of part 1 has stopped before the removal of its lease.
TEST(BaseBackupTest, TheRemovalOfAttemptsKeepsTheSharedChunksOfAnExpiredPart) {
  const Simulation simulation(SimulationOptions{});
  if (GetActiveClusterVersion() < 6) GTEST_SKIP();
  const auto expire_part = [](const archive::GroupArchive& group) { ExpirePartsBefore(group, 2); };
  const auto remove_attempts = [](const archive::GroupArchive& group) {
    CHECK_OK(RemoveUnfinishedAttempts(group));
  };
  for (const bool pauses_expiry : {false, true}) {
    for (size_t request_index = 0;; ++request_index) {
      MemoryObjectStore store;
      const archive::GroupArchive group(store, 1, GetDataNodeId(0, 0));
      const std::string chunk_key = group.GetChunkKey(MakeSharingPart(1), 1);
      CHECK_OK(CreateLease(group, MakeSharingPart(1)));
      CHECK_OK(WriteObject(store, chunk_key, true));
      CHECK_OK(ConfirmLease(group, MakeSharingPart(1)));
      for (const archive::BackupNumber number : {1, 2}) PublishSharingPart(group, number);
      InterruptedStore paused_store(store, request_index, [&] {
        pauses_expiry ? remove_attempts(group) : expire_part(group);
      });
      const archive::GroupArchive paused_group(paused_store, 1, GetDataNodeId(0, 1));
      pauses_expiry ? expire_part(paused_group) : remove_attempts(paused_group);
      EXPECT_TRUE(store.objects.contains(chunk_key))
          << "pauses_expiry=" << pauses_expiry << ", request_index=" << request_index;
      if (!paused_store.HasRunCallback()) break;
    }
  }
}

TEST(BaseBackupTest, AnAttemptIsEitherRemovedOrPublished) {
  const Simulation simulation(SimulationOptions{});  // It activates the cluster version.
  MemoryObjectStore store;
  const archive::GroupArchive group(store, 1, GetDataNodeId(0, 0));
  const archive::Manifest revoked{.number = 1, .attempt_id = 1};
  const archive::Manifest confirmed{.number = 1, .attempt_id = 2};
  const archive::Manifest without_lease{.number = 1, .attempt_id = 3};
  ASSERT_TRUE(CreateLease(group, revoked).IsOk() && CreateLease(group, confirmed).IsOk());
  for (const archive::Manifest& attempt : {revoked, confirmed, without_lease})
    CHECK_OK(WriteObject(store, group.GetChunkKey(attempt, 1), true));
  CHECK_OK(ConfirmLease(group, confirmed));
  store.is_full = true;
  CHECK_OK(RemoveUnfinishedAttempts(group));
  store.is_full = false;
  EXPECT_FALSE(store.objects.contains(group.GetChunkKey(revoked, 1)));
  EXPECT_TRUE(ConfirmLease(group, revoked).HasCode(sql_state::kObjectInUse));
  EXPECT_TRUE(store.objects.contains(group.GetChunkKey(confirmed, 1)));
  EXPECT_TRUE(store.objects.contains(group.GetChunkKey(without_lease, 1)));
}

TEST(BaseBackupTest, LatestPointIsRefusedIfAGroupEndsLongBeforeTheManagers) {
  ArchivedRun run({});
  SimulatedCluster cluster(run.options);
  WaitUntilRestorable(cluster, run);
  cluster.simulation.RunFor(2s);
  for (uint16_t index = 0; index < kMemberCount; ++index)
    cluster.GetNode(GetDataNodeId(1, index)).GetLoop().HangWorker("archive-log", 1h);
  UpdateRows(cluster);
  EXPECT_EQ(run.ListDefects(), "");
  cluster.simulation.RunFor(8s);
  EXPECT_THAT(PlanRestore(run.archive, {}).GetStatus().ToString(),
              testing::ContainsRegex("data-1 lacks indexes .* last restorable time"));
  EXPECT_THAT(run.ListDefects(), HasSubstr("data-1 lacks indexes"));
}

TEST(BaseBackupTest, LatestPointIsRefusedIfTheManagersStopUploadingAtAFailover) {
  ArchivedRun run({});
  SimulatedCluster cluster(run.options);
  WaitUntilRestorable(cluster, run);
  cluster.simulation.RunFor(2s);
  for (uint16_t index = 0; index < kMemberCount; ++index)
    cluster.GetNode(GetManagerId(index)).Kill();
  for (uint16_t index = 0; index < kMemberCount; ++index) {
    CHECK_OK(cluster.GetNode(GetManagerId(index)).Start());
    cluster.GetNode(GetManagerId(index)).GetLoop().HangWorker("archive-log", 1h);
  }
  cluster.simulation.RunFor(8s);
  EXPECT_EQ(run.ListDefects(), "");
  UpdateRows(cluster);
  cluster.simulation.RunFor(6s);
  EXPECT_THAT(PlanRestore(run.archive, {}).GetStatus().ToString(),
              HasSubstr("the log of manager lacks"));
}

TEST(BaseBackupTest, LatestPointIsRefusedIfTheManagersStopUploadingAtRestartsOfAllMembers) {
  ArchivedRun run({});
  SimulatedCluster cluster(run.options);
  WaitUntilRestorable(cluster, run);
  cluster.simulation.RunFor(2s);
  // After the second restart, no group has logged the HistoryId of the managers' head.
  for (int count = 0; count < 2; ++count) {
    RestartMembers(cluster);
    for (uint16_t index = 0; index < kMemberCount; ++index)
      cluster.GetNode(GetManagerId(index)).GetLoop().HangWorker("archive-log", 1h);
    cluster.simulation.RunFor(8s);
    EXPECT_EQ(run.ListDefects(), "");
  }
  UpdateRows(cluster);
  cluster.simulation.RunFor(6s);
  EXPECT_THAT(PlanRestore(run.archive, {}).GetStatus().ToString(),
              HasSubstr("the log of manager lacks"));
}

TEST(BaseBackupTest, UnfinishedAttemptIsRemovedFromAFullArchiveAfterARestartOfAllMembers) {
  ArchivedRun run({});
  SimulatedCluster cluster(run.options);
  WaitUntilRestorable(cluster, run);
  const archive::GroupArchive group = run.archive.GetDataArchive(0, 0);
  ASSERT_TRUE(CreateLease(group, {.number = 2, .attempt_id = 1}).IsOk());
  run.store.is_full = true;
  RestartMembers(cluster);
  cluster.simulation.RunFor(8s);
  UpdateRows(cluster);
  cluster.simulation.RunFor(8s);
  EXPECT_THAT(*group.ListChunkKeys(2), testing::IsEmpty());
}

TEST(BaseBackupTest, AttemptThatAwaitsItsLogIsRemovedFromAFullArchive) {
  ArchivedRun run({});
  SimulatedCluster cluster(run.options);
  WaitUntilRestorable(cluster, run);
  const archive::GroupArchive group = run.archive.GetDataArchive(0, 0);
  for (uint16_t index = 0; index < kMemberCount; ++index)
    cluster.GetNode(GetDataNodeId(0, index)).GetLoop().HangWorker("archive-log", 3s);
  cluster.StartWorkload();
  cluster.simulation.RunFor(1s);
  ASSERT_EQ(*RequestBaseBackup(run.archive), 2);
  ASSERT_TRUE(cluster.simulation.RunUntil([&] { return !group.ListChunkKeys(2)->empty(); }, 1s));
  cluster.simulation.RunFor(500ms);
  ASSERT_FALSE(run.store.objects.contains(group.GetManifestKey(2)));
  run.store.is_full = true;
  // No standby uploads without the managers' new HistoryId, so none removes the attempt.
  for (uint16_t index = 0; index < kMemberCount; ++index) {
    cluster.GetNode(GetManagerId(index)).Kill();
    CHECK_OK(cluster.GetNode(GetManagerId(index)).Start());
  }
  for (const uint16_t index : {1, 2})
    cluster.GetNode(GetDataNodeId(0, index)).GetLoop().HangWorker("archive-log", 10s);
  cluster.simulation.RunFor(20s);
  EXPECT_THAT(*group.ListChunkKeys(2), testing::IsEmpty());
}

TEST(BaseBackupTest, LatestPointIsRestorableIfTheGroupsOutliveTheManagers) {
  ArchivedRun run({});
  SimulatedCluster cluster(run.options);
  WaitUntilRestorable(cluster, run);
  for (uint16_t index = 0; index < kMemberCount; ++index)
    cluster.GetNode(GetManagerId(index)).GetLoop().HangWorker("archive-log", 1h);
  UpdateRows(cluster);
  cluster.simulation.RunFor(1s);
  for (uint16_t index = 0; index < kMemberCount; ++index)
    cluster.GetNode(GetManagerId(index)).Kill();
  cluster.simulation.RunFor(20s);
  EXPECT_EQ(run.ListDefects(), "");
  EXPECT_TRUE(PlanRestore(run.archive, {}).IsOk());
}

TEST(BaseBackupTest, APartThatWasWrittenAfterTheManagersIsRefused) {
  ArchivedRun run({});
  SimulatedCluster cluster(run.options);
  WaitUntilRestorable(cluster, run);
  cluster.simulation.RunFor(1s);
  const archive::Timestamp time = PlanRestore(run.archive, {})->time - 1;
  UpdateRows(cluster);
  ASSERT_EQ(*RequestBaseBackup(run.archive), 2);
  cluster.simulation.RunFor(5s);
  const archive::GroupArchive group = run.archive.GetDataArchive(1, 0);
  CHECK_OK(WriteObject(run.store, group.GetManifestKey(1), group.ListManifests()->back()));
  const std::string expected_error = "the part of data-1 in base backup 1 was written after";
  EXPECT_THAT(PlanRestore(run.archive, {.time = time}).GetStatus().ToString(),
              HasSubstr(expected_error));
  EXPECT_THAT(run.ListDefects(), HasSubstr(expected_error));
}

TEST(BaseBackupTest, RestoresTheCommitsAfterAResizeWithoutALaterOne) {
  for (const GroupId group_count : {1, 3}) {
    ArchivedRun run({});
    {
      SimulatedCluster cluster(run.options);
      cluster.history.initial_group_count = cluster.GetGroupCount();
      WaitUntilRestorable(cluster, run);
      for (uint16_t index = 0; index < kMemberCount; ++index)
        cluster.GetNode(GetManagerId(index)).GetLoop().HangWorker("archive-base", 1h);
      cluster.deployment.AddGroup(NodeRole::kData, 2);
      cluster.StartWorkload();
      CHECK_OK(cluster
                   .SendResizeRequest({.action = ResizeRequest::Action::kStart,
                                       .group_count = group_count,
                                       .options = {.max_rows_per_second = 10}})
                   .GetStatus());
      cluster.simulation.RunFor(20s);
      FinishSource(cluster, run);
    }
    const archive::RestorePlan plan = *PlanRestore(run.archive, {});
    EXPECT_EQ(plan.backup_number, 1);
    EXPECT_EQ(plan.group_cuts.size(), group_count);
    run.CheckLatestPointHasAllTransfers();
  }
}

TEST(BaseBackupTest, RestoresAGroupThatWasAddedDuringAnOutageFromItsLog) {
  ArchivedRun run({.replication = {.initial_segment_size = 512,
                                   .max_segment_size = 1024,
                                   .flush_request_size = 1024,
                                   .max_retained_size = 1024}});
  run.options.archive.backup_interval = 120s;  // An expiry follows every 5 s.
  {
    SimulatedCluster cluster(run.options);
    cluster.history.initial_group_count = cluster.GetGroupCount();
    WaitUntilRestorable(cluster, run);
    run.store.failure_period = 1;
    cluster.deployment.AddGroup(NodeRole::kData, 2);
    cluster.StartWorkload();
    CHECK_OK(cluster
                 .SendResizeRequest({.action = ResizeRequest::Action::kStart,
                                     .group_count = 3,
                                     .options = {.max_rows_per_second = 10}})
                 .GetStatus());
    cluster.simulation.RunFor(20s);
    FinishSource(cluster, run);
    cluster.simulation.RunFor(40s);
  }
  ASSERT_EQ(run.archive.ListManifests()->back().group_count, 3);
  const Result<archive::RestorePlan> plan = PlanRestore(run.archive, {.backup_number = 1});
  ASSERT_TRUE(plan.IsOk()) << plan.GetStatus().ToString();
  EXPECT_TRUE(plan->group_cuts.at(2).starts_empty);
  const auto ids = run.RestoreCluster({.backup_number = 1});
  ASSERT_TRUE(ids.IsOk()) << ids.GetStatus().ToString();
  EXPECT_EQ(*ids, *run.RestoreCluster({}));
}

TEST(BaseBackupTest, RestoresAnAddedGroupFromItsPartOfAnExpiredOne) {
  for (const bool is_removed : {false, true}) {
    SCOPED_TRACE(fmt::format("is_removed is {}", is_removed));
    ArchivedRun run({});
    run.options.archive.backup_interval = 120s;  // An expiry follows every 5 s.
    run.options.archive.retention = 60s;
    const archive::GroupArchive group = run.archive.GetDataArchive(2, 0);
    {
      SimulatedCluster cluster(run.options);
      cluster.history.initial_group_count = cluster.GetGroupCount();
      WaitUntilRestorable(cluster, run);
      cluster.simulation.RunFor(6s);
      cluster.deployment.AddGroup(NodeRole::kData, 2);
      HangBaseBackupWriters(cluster, GetDataNodeId(2, 0), 1h);
      cluster.simulation.RunFor(2s);
      // The group's part thus follows several log objects.
      for (uint16_t index = 0; index < kMemberCount; ++index) {
        cluster.GetNode(GetDataNodeId(2, index)).Kill();
        CHECK_OK(cluster.GetNode(GetDataNodeId(2, index)).Start());
      }
      HangBaseBackupWriters(cluster, GetDataNodeId(2, 0), 5s);
      cluster.simulation.RunFor(13s);
      ASSERT_GT(group.ListLogRanges()->at(0).first_index, 1);

      // Its next round has read the old bucket map, and continues after the switch.
      HangBaseBackupWriters(cluster, GetDataNodeId(2, 0), is_removed ? 1h : 18s);
      ASSERT_EQ(*RequestBaseBackup(run.archive), 2);
      cluster.simulation.RunFor(3s);
      HangBaseBackupWriters(cluster, GetManagerId(0), 30s);
      ResizeCluster(cluster, 3);
      if (is_removed) ResizeCluster(cluster, 2);
      FinishSource(cluster, run);
      ASSERT_TRUE(cluster.simulation.RunUntil(
          [&] { return !run.store.objects.contains(run.archive.GetManifestKey(1)); }, 70s));
      cluster.simulation.RunFor(10s);
    }
    EXPECT_EQ(run.ListDefects(), "");
    const auto ids = run.RestoreCluster({.backup_number = 2});
    ASSERT_TRUE(ids.IsOk()) << ids.GetStatus().ToString();
    EXPECT_EQ(*ids, *run.RestoreCluster({}));
    run.store.objects.erase(group.GetChunkKey(group.ListManifests()->front(), 1));
    EXPECT_THAT(run.ListDefects(), testing::ContainsRegex("base backup 2: .*data-2/chunks"));
  }
}

TEST(BaseBackupTest, RestoresAnAddedGroupFromItsPartOfAnIncompleteOne) {
  ArchivedRun run({});
  const archive::GroupArchive group = run.archive.GetDataArchive(2, 0);
  {
    SimulatedCluster cluster(run.options);
    cluster.history.initial_group_count = cluster.GetGroupCount();
    WaitUntilRestorable(cluster, run);
    HangBaseBackupWriters(cluster, GetManagerId(0), 1h);
    ASSERT_EQ(*RequestBaseBackup(run.archive), 2);
    cluster.deployment.AddGroup(NodeRole::kData, 2);
    ASSERT_TRUE(cluster.simulation.RunUntil(
        [&] { return run.store.objects.contains(group.GetManifestKey(2)); }, 30s));
    ResizeCluster(cluster, 3);
    FinishSource(cluster, run);
  }
  const Result<archive::RestorePlan> plan = PlanRestore(run.archive, {});
  ASSERT_TRUE(plan.IsOk()) << plan.GetStatus().ToString();
  EXPECT_EQ(plan->backup_number, 1);
  EXPECT_TRUE(plan->group_cuts.at(2).starts_empty);
  EXPECT_EQ(run.ListDefects(), "");
  run.CheckLatestPointHasAllTransfers();
  run.store.objects.erase(group.GetChunkKey(group.ListManifests()->front(), 1));
  EXPECT_EQ(run.ListDefects(), "");
  run.CheckLatestPointHasAllTransfers();
}

// Adds a group that writes no part. If `restarts_managers`, an expiry precedes the resize.
void AddGroupWithoutPart(ArchivedRun& run, bool restarts_managers) {
  SimulatedCluster cluster(run.options);
  cluster.history.initial_group_count = cluster.GetGroupCount();
  WaitUntilRestorable(cluster, run);
  cluster.deployment.AddGroup(NodeRole::kData, 2);
  HangBaseBackupWriters(cluster, GetDataNodeId(2, 0), 1h);
  cluster.simulation.RunFor(3s);
  ASSERT_FALSE(run.archive.GetDataArchive(2, 0).ListLogRanges()->empty());
  for (uint16_t index = 0; restarts_managers && index < kMemberCount; ++index) {
    cluster.GetNode(GetManagerId(index)).Kill();
    CHECK_OK(cluster.GetNode(GetManagerId(index)).Start());
  }
  cluster.simulation.RunFor(5s);
  ResizeCluster(cluster, 3);
  FinishSource(cluster, run);
}

TEST(BaseBackupTest, AnExpiryKeepsTheLogOfAGroupThatHasNotJoinedYet) {
  ArchivedRun run({});
  AddGroupWithoutPart(run, /*restarts_managers=*/true);
  run.CheckLatestPointHasAllTransfers();
}

TEST(BaseBackupTest, TheLogOfACanceledGroupWithoutAPartExpires) {
  ArchivedRun run({});
  run.options.archive.backup_interval = 10s;
  run.options.archive.retention = 10s;
  SimulatedCluster cluster(run.options);
  WaitUntilRestorable(cluster, run);
  cluster.deployment.AddGroup(NodeRole::kData, 2);
  HangBaseBackupWriters(cluster, GetDataNodeId(2, 0), 1h);
  CHECK_OK(cluster
               .SendResizeRequest({.action = ResizeRequest::Action::kStart,
                                   .group_count = 3,
                                   .options = {.max_rows_per_second = 1, .drain_ms = 60'000}})
               .GetStatus());
  cluster.simulation.RunFor(3s);
  CHECK_OK(cluster
               .SendResizeRequest({.action = ResizeRequest::Action::kCancel,
                                   .base_revision = cluster.SendResizeRequest({})->layout.revision})
               .GetStatus());
  cluster.simulation.RunFor(3s);
  for (uint16_t index = 0; index < kMemberCount; ++index)
    cluster.GetNode(GetDataNodeId(2, index)).Kill();
  const archive::GroupArchive group = run.archive.GetDataArchive(2, 0);
  ASSERT_FALSE(group.ListLogRanges()->empty());
  cluster.simulation.RunFor(30s);
  EXPECT_TRUE(group.ListLogRanges()->empty());
}

TEST(BaseBackupTest, TheCheckReadsTheLogOfAnAddedGroup) {
  ArchivedRun run({});
  AddGroupWithoutPart(run, /*restarts_managers=*/false);
  EXPECT_EQ(run.ListDefects(), "");
  const archive::GroupArchive group = run.archive.GetDataArchive(2, 0);
  const std::vector<archive::IndexRange> ranges = *group.ListLogRanges();
  const std::string key = group.GetLogKey(ranges[ranges.size() - 2]);
  run.store.objects[key] = "damaged";
  EXPECT_THAT(run.ListDefects(), HasSubstr(key));
  run.store.objects.erase(group.GetLogKey(ranges.front()));
  EXPECT_THAT(run.ListDefects(), HasSubstr("has switched the buckets"));
}

TEST(BaseBackupTest, ACorrectedJumpOfTheClockDoesNotDenoteATime) {
  const Simulation simulation(SimulationOptions{});  // It activates the cluster version.
  constexpr archive::Timestamp kTargetTimeMs = 1000;
  const struct {
    std::string_view name;
    std::vector<archive::Timestamp> step_times_ms;
    LogIndex expected_last_index;
  } kTestCases[] = {
      {"no jump", {500, 900, 1100, 1300, 1500}, 2},
      {"a jump and a stall", {500, 1300, 520, 540, 4000, 4200}, 4},
      {"a jump and a longer usual interval", {900, 1050, 920, 940, 1140, 1340}, 4},
      {"two jumps and a stall", {500, 1300, 520, 1400, 540, 9000}, 5},
      {"a regression that exceeds the interval", {900, 1100, 100, 300, 4000}, 1},
  };
  for (const auto& test_case : kTestCases) {
    SCOPED_TRACE(test_case.name);
    MemoryObjectStore store;
    const archive::GroupArchive archive(store, 1, GetManagerId(0));
    const archive::Manifest backup{.number = 1};
    CHECK_OK(WriteObject(store, archive.GetManifestKey(1), backup));
    CHECK_OK(WriteObject(store, archive.GetChunkKey(backup, 0), manager::ManagerState()));
    archive::LogObject object;
    for (const archive::Timestamp time_ms : test_case.step_times_ms) {
      const manager::Command command = manager::RecordRestoreBounds{1000 * time_ms};
      object.entries.push_back({.payload = Encode(command)});
    }
    CHECK_OK(WriteObject(store, archive.GetLogKey({1, object.entries.size()}), object));
    const auto plan = PlanRestore(archive, {.time = 1000 * kTargetTimeMs});
    ASSERT_TRUE(plan.IsOk()) << plan.GetStatus().ToString();
    EXPECT_EQ(plan->manager_cut.last_index, test_case.expected_last_index);
  }
}

TEST(BaseBackupTest, ATimeThatTheClockHasShownTwiceIsRefused) {
  const Simulation simulation(SimulationOptions{});  // It activates the cluster version.
  constexpr archive::Timestamp kTargetTimeMs = 5000;
  const struct {
    std::string_view name;
    std::vector<archive::Timestamp> step_times_ms;
    std::optional<LogIndex> expected_last_index{};  // Absent if the time is ambiguous.
    LogIndex second_backup_index = 0;
    LogIndex lost_index = 0;
    LogIndex damaged_index = 0;
  } kTestCases[] = {
      {"two usual crossings", {4900, 5100, 6000, 7000, 4000, 4900, 5100}},
      {"a stall and a usual crossing", {3500, 5100, 6000, 7000, 7100, 4900, 5100}},
      {"a usual crossing and a stall", {4900, 5100, 6000, 9000, 4000, 6000}},
      {"an end before the second crossing", {4900, 5100, 6000, 7000, 4000}},
      {"a base backup between the crossings", {4900, 5100, 7000, 4000, 4900, 5100}, {}, 4},
      {"a base backup before the regression", {4900, 5100, 7000, 4000, 4900, 5100}, {}, 3},
      {"a loss before the regression", {4900, 5100, 6000, 7000, 4900, 5100}, {}, 0, 4},
      {"damage before the regression", {4900, 5100, 6000, 7000, 4900, 5100}, {}, 0, 0, 4},
      {"a loss and damage after the cut", {4900, 5100, 5300, 5500, 5700, 5900}, 1, 0, 3, 5},
      {"a small correction", {4900, 5100, 5400, 5800, 4900, 5100}, 1},
      {"a regression that stays after the target", {4900, 5100, 9000, 5200}, 1},
      {"a corrected regression", {4900, 5100, 7000, 1000, 1200, 7400}, 1},
      {"a corrected jump before a base backup", {3000, 9000, 3400, 4900, 5100}, 4, 3},
  };
  for (const auto& test_case : kTestCases) {
    SCOPED_TRACE(test_case.name);
    MemoryObjectStore store;
    const archive::GroupArchive archive(store, 1, GetManagerId(0));
    manager::ManagerState state;
    const auto write_backup = [&](const archive::Manifest& backup) {
      CHECK_OK(WriteObject(store, archive.GetManifestKey(backup.number), backup));
      CHECK_OK(WriteObject(store, archive.GetChunkKey(backup, 0), state));
    };
    write_backup({.number = 1});
    LogIndex index = 0;
    for (const archive::Timestamp time_ms : test_case.step_times_ms) {
      ++index;
      const manager::Command command = manager::RecordRestoreBounds{1000 * time_ms};
      archive::LogObject object;
      object.entries.push_back({.payload = Encode(command)});
      state.ApplyStep(manager::DecodeStep(object.entries.back().payload));
      const std::string key = archive.GetLogKey({index, index});
      if (index == test_case.damaged_index) {
        store.objects[key] = "damaged";
      } else if (index != test_case.lost_index) {
        CHECK_OK(WriteObject(store, key, object));
      }
      if (index != test_case.second_backup_index) continue;
      archive::Manifest backup{.number = 2, .time = 1000 * time_ms};
      backup.index = index;
      write_backup(backup);
    }
    const auto plan = PlanRestore(archive, {.time = 1000 * kTargetTimeMs});
    if (!test_case.expected_last_index) {
      EXPECT_THAT(plan.GetStatus().ToString(), HasSubstr("is ambiguous"));
      continue;
    }
    ASSERT_TRUE(plan.IsOk()) << plan.GetStatus().ToString();
    EXPECT_EQ(plan->manager_cut.last_index, test_case.expected_last_index);
  }
}

TEST(BaseBackupTest, TheFirstRetainedOneHasNoRegressedTime) {
  constexpr archive::Timestamp kDayUs = std::chrono::microseconds(24h).count();
  MemoryObjectStore store;
  const archive::GroupArchive archive(store, 1, GetManagerId(0));
  archive::BackupNumber number = 0;
  for (const int day : {9, 10, 5, 6, 13}) {
    const archive::Manifest backup{.number = ++number, .time = kDayUs * day};
    CHECK_OK(WriteObject(store, archive.GetManifestKey(number), backup));
  }
  archive::BackupExpiry expiry(archive, {});
  const auto find_first_retained = [&](int day) {
    CHECK_OK(expiry.RemoveExpiredObjects(*archive.ListManifests(),
                                         {day * kDayUs, TimePoint() + day * 24h}));
    return archive.ListManifests()->front().number;
  };
  EXPECT_EQ(find_first_retained(13), 1);
  EXPECT_EQ(find_first_retained(19), 2);
  EXPECT_EQ(find_first_retained(20), 5);
}

TEST(BaseBackupTest, AJumpOfTheWallClockDoesNotEndTheRetention) {
  constexpr archive::Timestamp kDayUs = std::chrono::microseconds(24h).count();
  MemoryObjectStore store;
  const archive::GroupArchive archive(store, 1, GetManagerId(0));
  for (archive::BackupNumber number = 1; number <= 5; ++number) {
    const archive::Manifest backup{.number = number, .time = kDayUs * static_cast<int>(number)};
    CHECK_OK(WriteObject(store, archive.GetManifestKey(number), backup));
  }
  archive::BackupExpiry expiry(archive, {});
  const auto find_first_retained = [&](Duration steady_time) {
    CHECK_OK(expiry.RemoveExpiredObjects(*archive.ListManifests(),
                                         {400 * kDayUs, TimePoint() + steady_time}));
    return archive.ListManifests()->front().number;
  };
  EXPECT_EQ(find_first_retained(0h), 1);
  EXPECT_EQ(find_first_retained(4 * 24h), 3);
}

}  // namespace
}  // namespace snapshard::simulation
