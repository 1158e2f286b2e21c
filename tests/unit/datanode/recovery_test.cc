// Cleanup, bulk loads, failover and restarts, through the data protocol.

#include <gtest/gtest.h>

#include "unit/datanode/script_fragment.h"
#include "unit/datanode/test_group.h"

namespace snapshard::datanode {
namespace {

using namespace std::chrono_literals;
namespace protocol = data_protocol;

class GroupTest : public testing::Test, protected TestGroup {
 protected:
  GroupTest() { RunAlone("insert a 1; insert b 2; insert c 3"); }

  using TestGroup::Run;
  TestTransaction Begin() { return GetManager().Begin(); }

  void RunCleanup(const std::vector<const TestTransaction*>& pinned_transactions = {}) {
    GetSimulation().RunFor(300ms);
    GetManager().AdvanceHorizon(pinned_transactions);
    GetSimulation().RunFor(3s);
  }

  void ExpectStoredKeyCounts(size_t row_count, size_t history_count) {
    for (int index = 0; index < kMemberCount; ++index) {
      EXPECT_EQ(CountStoredKeys(index, Keyspace::kRows), row_count) << "member " << index;
      EXPECT_EQ(CountStoredKeys(index, Keyspace::kHistory), history_count) << "member " << index;
    }
  }

  void FailOver() {
    simulation::SimulatedNode& primary = GetPrimary();
    primary.Kill();
    Connect();
    CHECK_OK(primary.Start());
    GetSimulation().RunFor(2s);
  }

  void CutPower() {
    for (int index = 0; index < kMemberCount; ++index) GetMember(index).LosePower();
    for (int index = 0; index < kMemberCount; ++index) CHECK_OK(GetMember(index).Start());
    Connect();
  }
};

TEST_F(GroupTest, KeepsOneOldVersionPerRowForAPinnedSnapshot) {
  TestTransaction report = Begin();
  for (int round = 0; round < 3; ++round) {
    RunAlone(fmt::format("update a {0}0; insert d 4; update d {0}{1}", round,
                         round == 0 ? "; delete b" : ""));
    RunCleanup({&report});
  }
  ExpectStoredKeyCounts(3, 2);
  CutPower();
  EXPECT_EQ(Run(report, "scan a z; read b; read d"), "a=1,b=2,c=3 2 none");
  RunCleanup();
  ExpectStoredKeyCounts(3, 0);
  EXPECT_EQ(RunAlone("scan a z"), "a=20,c=3,d=2");
}

TEST_F(GroupTest, LapsedSnapshotNeverReturns) {
  TestTransaction report = Begin();
  const Retention early_retention = GetManager().retention;
  RunAlone("update a 5");
  RunCleanup();
  RunAlone("update b 5");
  RunCleanup({&report});
  EXPECT_EQ(Run(report, "read a"), "72000");
  GetManager().retention = early_retention;
  CutPower();
  GetSimulation().RunFor(1s);
  EXPECT_EQ(Run(report, "scan a z"), "72000");
}

TEST_F(GroupTest, SnapshotThatLapsesDuringARequestFails) {
  TestTransaction transaction = Begin();
  TestTransaction holder = Begin();
  Run(holder, "lock a update");
  const RequestId request_id = Send(transaction, "lock a update; read b");
  RunAlone("update b 5");
  RunCleanup();
  Abort(holder);
  EXPECT_EQ(Await(request_id), "72000");
}

TEST_F(GroupTest, RemovesDroppedStorage) {
  RunCleanup();
  ExpectStoredKeyCounts(3, 0);
  RunAlone("insert d 4");
  GetManager().dropped_storage_ids[GetManager().version] = kScriptStorageId;
  RunCleanup();
  ExpectStoredKeyCounts(0, 0);
}

TEST_F(GroupTest, IdleGroupWritesNothing) {
  RunCleanup();
  bool has_written = false;
  GetPrimary().GetDisk().ScheduleCrash(0, [&] { has_written = true; });
  for (int round = 0; round < 3; ++round) {
    Abort(Begin());
    RunCleanup();
  }
  EXPECT_FALSE(has_written);
}

TEST_F(GroupTest, PreparedTransactionSurvivesAFlushAndPowerLoss) {
  TestTransaction transaction = Begin();
  Run(transaction, "update a 5; lock b share", {.prepares = true});
  RunAlone("load k 3000 value");
  RunCleanup({&transaction});
  CutPower();
  EXPECT_EQ(RunAlone("lock a share skip; lock b nokey skip; lock b share skip; count k l"),
            "skipped skipped 2 3000");
  GetManager().Finish(transaction.id, true);
  EXPECT_EQ(RunAlone("read a"), "5");
}

TEST_F(GroupTest, FailoverKeepsUnloggedDecisionAndDropsActiveTransaction) {
  TestTransaction active = Begin();
  Run(active, "update a 5");
  RunAlone("update b 6");
  EXPECT_EQ(RunAlone("read b"), "6");
  FailOver();
  EXPECT_EQ(Run(active, "read a"), "40001!");
  EXPECT_EQ(RunAlone("scan a z"), "a=1,b=6,c=3");
}

TEST_F(GroupTest, HandsOverOnlyIfAStandbyReachesTheManager) {
  const Term term = GetManager().registered_term;
  GetSimulation().Isolate(GetManagerNode());
  GetSimulation().RunFor(10s);
  GetSimulation().HealNetwork();
  GetSimulation().RunFor(5s);
  EXPECT_EQ(GetManager().registered_term, term);

  const uint16_t primary_index = GetManager().primary_index;
  GetSimulation().Partition(GetPrimary(), GetManagerNode());
  EXPECT_TRUE(
      GetSimulation().RunUntil([&] { return GetManager().primary_index != primary_index; }, 5s));
}

TEST_F(GroupTest, HandsOverWhenCoordinatorsCannotReachIt) {
  const uint16_t primary_index = GetManager().primary_index;
  GetManager().is_primary_unreachable = true;
  EXPECT_TRUE(
      GetSimulation().RunUntil([&] { return GetManager().primary_index != primary_index; }, 5s));
}

TEST_F(GroupTest, SpilledRowsAreStoredButInvisibleUntilTheCommit) {
  TestTransaction older = Begin();
  TestTransaction load = Begin();
  TestTransaction younger = Begin();
  EXPECT_EQ(Run(load, "load k 20000 1; insert k19999 2; insert k05000 2; count k l"),
            "20000 exists exists 0");
  EXPECT_EQ(Run(load, "count k l; update k10000 3; delete k10001"), "20000 1 1");
  EXPECT_GT(CountStoredKeys(GetManager().primary_index, Keyspace::kRows), 15000);
  EXPECT_EQ(RunAlone("count k l; read k12000"), "0 none");
  EXPECT_EQ(Run(younger, "insert k12000 2", {.lock_timeout_ms = 100}), "55P03");
  const RequestId request_id = Send(older, "insert k13000 2");
  EXPECT_EQ(Await(request_id), "waiting");

  Commit(load);
  EXPECT_EQ(Await(request_id), "exists");
  EXPECT_EQ(Run(older, "count k l"), "0");
  EXPECT_EQ(RunAlone("count k l; scan k09999 k10003"), "19999 k09999=1,k10000=3,k10002=1");
}

TEST_F(GroupTest, DiscardedSpilledRowsAreSwept) {
  TestTransaction aborted = Begin();
  Run(aborted, "load k 30000 1");
  Abort(aborted);
  TestTransaction rolled_back = Begin();
  EXPECT_EQ(Run(rolled_back, "load k 9000 2"), "9000");
  Run(rolled_back, "load l 9000 2");
  SendMessage(protocol::RollBackToCommand{rolled_back.id, 2});
  EXPECT_EQ(Run(rolled_back, "count l m; load l 6000 3"), "0 6000");
  Commit(rolled_back);
  EXPECT_EQ(RunAlone("count k m; read k08000; read l05000"), "15000 2 3");
  RunCleanup();
  ExpectStoredKeyCounts(15003, 0);
}

TEST_F(GroupTest, BulkLoadsAreResolvedAfterPowerLoss) {
  TestTransaction unprepared = Begin();
  TestTransaction prepared = Begin();
  Run(unprepared, "load k 20000 1");
  Run(prepared, "load l 20000 1", {.prepares = true});
  GetSimulation().RunFor(3s);
  CutPower();
  EXPECT_EQ(RunAlone("count k m; lock k09000 update skip"), "0 skipped");
  GetManager().Finish(unprepared.id, false);
  GetManager().Finish(prepared.id, true);
  EXPECT_EQ(RunAlone("count k l; count l m"), "0 20000");
  RunCleanup();
  ExpectStoredKeyCounts(20003, 0);
}

TEST_F(GroupTest, MemberWithDamagedStoreIsSeededFromItsPeers) {
  RunAlone("load k 3000 value");
  RunCleanup();
  RunAlone("load l 3000 value");
  RunCleanup();
  simulation::SimulatedNode& member = GetPrimary();
  member.Kill();
  member.GetDisk().DamageFile(simulation::kDataDirectory / "store" / "contents", 100);
  CHECK_OK(member.Start());
  EXPECT_EQ(CountStoredKeys(member.GetId().index, Keyspace::kRows), 0);
  Connect();
  RunCleanup();
  ExpectStoredKeyCounts(6003, 0);
  EXPECT_EQ(RunAlone("count k m"), "6000");
}

TEST_F(GroupTest, MemberWithFullDiskStops) {
  simulation::SimulatedNode& member = GetMember((GetManager().primary_index + 1) % kMemberCount);
  RunAlone("load k 3000 value");
  member.GetDisk().SetFull(true);
  RunCleanup();
  RunAlone("load l 3000 value");
  RunCleanup();
  EXPECT_TRUE(member.GetStopReason().HasCode(sql_state::kDiskFull));

  member.GetDisk().SetFull(false);
  CHECK_OK(member.Start());
  RunCleanup();
  ExpectStoredKeyCounts(6003, 0);
}

TEST_F(GroupTest, ReservationRespectsAWriteOfAnEarlierPrimary) {
  TestTransaction writer = Begin();
  Run(writer, "update a 5; delete b", {.prepares = true});
  FailOver();
  const RequestId request_id = SendReserveRow(/*age=*/100, "a");
  EXPECT_EQ(Await(request_id), "waiting");
  EXPECT_EQ(RunAlone("lock a keyshare skip; lock b keyshare skip; lock c update skip"),
            "1 skipped 3");
  GetManager().Finish(writer.id, true);
  EXPECT_EQ(Await(request_id), "");
  SendMessage(protocol::ReleaseRows{.age = 100});
  EXPECT_EQ(RunAlone("update a 6"), "5");
}

TEST(PromotionTest, RestoringPrimaryDoesNotHandOver) {
  // One row per part, so that the restoration takes 50,000 turns.
  TestGroup group({}, {.spill_threshold = 100'000, .prepare_part_size = 1});
  simulation::Simulation& simulation = group.GetSimulation();
  ManagerModel& manager = group.GetManager();
  TestTransaction writer = manager.Begin();
  ASSERT_EQ(group.Await(group.Send(writer, "load k 50000 x", {.prepares = true}), 1h), "50000");
  const Term old_term = manager.registered_term;
  group.GetPrimary().Kill();
  ASSERT_TRUE(simulation.RunUntil([&] { return manager.registered_term > old_term; }, 5s));
  const Term term = manager.registered_term;
  manager.is_primary_unreachable = true;
  // Simulated work takes no time, so pauses below the election timeout prolong the restoration.
  for (int round = 0; round < 5; ++round) {
    group.GetPrimary().Pause();
    simulation.RunFor(600ms);
    group.GetPrimary().Resume();
    simulation.RunFor(5ms);
  }
  manager.is_primary_unreachable = false;
  group.Connect();
  EXPECT_EQ(manager.registered_term, term);
}

TEST(PromotionTest, StoredDeletionDoesNotHideRowsSpilledAfterIt) {
  TestGroup group({}, {.spill_threshold = 10, .prepare_part_size = 1, .removal_slice_size = 1});
  simulation::Simulation& simulation = group.GetSimulation();
  group.RunAlone("load k 100 old");
  for (int index = 0; index < 100; ++index) group.RunAlone(fmt::format("delete k{:05}", index));
  simulation.RunFor(1s);
  group.GetManager().AdvanceHorizon();
  // This member inherits the deletions in its overlay, and stores them as the primary.
  simulation::SimulatedNode& member =
      group.GetMember((group.GetManager().primary_index + 1) % kMemberCount);
  member.HangStore(3s);
  simulation.RunFor(1s);
  ASSERT_EQ(group.RunAlone("load k 100 new"), "100");
  group.Promote(member);
  EXPECT_EQ(group.RunAlone("count k l; read k00099; insert k00098 other"), "100 new exists");
}

TEST(ReplicaReaderTest, WaitsForTheSpillsOfACommitWithoutAWriteSet) {
  TestGroup group({}, {.spill_threshold = 0});
  const int standby_index = (group.GetManager().primary_index + 1) % kMemberCount;
  group.GetMember(standby_index).HangStore(2s);
  group.RunAlone("load k 10 x");
  const Snapshot snapshot = group.GetManager().Begin().snapshot;
  group.GetSimulation().RunFor(1s);
  EXPECT_TRUE(group.ReadReplica(standby_index, snapshot)
                  .GetStatus()
                  .HasCode(sql_state::kObjectNotInPrerequisiteState));
  group.GetSimulation().RunFor(2s);
  EXPECT_EQ(group.ReadReplica(standby_index, snapshot)->size(), 10);
}

TEST(BacklogTest, StandbyWithAHungStoreStopsAcknowledging) {
  constexpr size_t kMaxBacklogSize = 10'000;
  TestGroup group({}, {.max_backlog_size = kMaxBacklogSize});
  simulation::Simulation& simulation = group.GetSimulation();
  const std::string value(1000, 'x');
  simulation.RunFor(1s);
  group.GetMember((group.GetManager().primary_index + 2) % kMemberCount).Kill();
  auto& disk = group.GetMember((group.GetManager().primary_index + 1) % kMemberCount).GetDisk();
  // The entry makes the log request a flush of the store, which is then the only one that starts.
  TestTransaction trigger = group.GetManager().Begin();
  ASSERT_EQ(group.Run(trigger, "insert a " + value, {.prepares = true}), "ok");
  disk.HangFlushes(30s);
  simulation.RunFor(500ms);
  disk.HangFlushes(0s);

  size_t commit_count = 0;
  for (; commit_count < 100; ++commit_count) {
    TestTransaction transaction = group.GetManager().Begin();
    const auto request_id = group.Send(
        transaction, fmt::format("insert k{} {}", commit_count, value), {.prepares = true});
    if (group.Await(request_id) == "waiting") {
      EXPECT_EQ(group.Await(request_id, 1min), "ok");
      break;
    }
    group.Commit(transaction);
  }
  EXPECT_GT(commit_count * value.size(), kMaxBacklogSize);
  EXPECT_LT(commit_count * value.size(), 3 * kMaxBacklogSize);
}

TEST(SlowWorkerTest, NewPrimaryStoresInheritedSpillsBeforeItServes) {
  TestGroup group({.worker_delay = {.typical = 20ms}});
  group.GetSimulation().RunFor(1s);
  TestTransaction load = group.GetManager().Begin();
  const std::string script = "load k 4200 x; load l 24 " + std::string(size_t{1} << 20, 'x');
  ASSERT_EQ(group.Await(group.Send(load, script, {.prepares = true}), 1h), "4200 24");
  for (int index = 0; index < kMemberCount; ++index) group.GetMember(index).Kill();
  group.GetManager().Finish(load.id, true);
  for (int index = 0; index < kMemberCount; ++index) CHECK_OK(group.GetMember(index).Start());
  group.Connect();
  EXPECT_EQ(group.RunAlone("count l00023 m"), "1");
}

TEST(PromotionTest, NewPrimaryServesOtherKeysWhileItRestoresLocks) {
  for (const bool commits_early : {false, true}) {
    TestGroup group({}, {.prepare_part_size = 1000, .removal_slice_size = 1});
    group.RunAlone("insert a 1; load k 500 v");
    TestTransaction holder = group.GetManager().Begin();
    for (int index = 0; index < 500; ++index)
      group.Run(holder, fmt::format("lock k{:05} share", index));
    ASSERT_EQ(group.Run(holder, "insert b 2", {.prepares = true}), "ok");
    group.GetSimulation().RunFor(1s);
    group.GetMember(1).GetLoop().SetExtraSliceTime(10ms);  // The locks take 5 s.
    const Duration start_time = group.GetSimulation().GetTime();
    group.Promote(group.GetMember(1));
    EXPECT_EQ(group.RunAlone("update a 2; read k00499"), "1 v");
    EXPECT_LT(group.GetSimulation().GetTime() - start_time, 1s);

    TestTransaction prober = group.GetManager().Begin();
    TestTransaction writer = group.GetManager().Begin();
    EXPECT_EQ(group.Await(group.SendReserveRow(writer.id, "k00498"), 100ms), "");
    const auto probe_id = group.Send(prober, "lock k00499 update skip");
    const auto write_id = group.Send(writer, "update k00498 w");
    EXPECT_EQ(group.Await(probe_id, 100ms), "waiting");
    if (commits_early) group.GetManager().Finish(holder.id, true);
    EXPECT_EQ(group.Await(probe_id, 10s), commits_early ? "v" : "skipped");
    if (!commits_early) {
      EXPECT_EQ(group.Await(write_id), "waiting");
      group.GetManager().Finish(holder.id, true);
    }
    EXPECT_EQ(group.Await(write_id), "v");
    group.GetManager().AdvanceHorizon();
    group.GetSimulation().RunFor(3s);
    EXPECT_EQ(group.RunAlone("read b"), "2");
  }
}

TEST(PromotionTest, NewPrimaryServesRowsThatItHasNotIndexed) {
  // A chunk has a few rows.
  TestGroup group({}, {.spill_threshold = 1'000'000, .removal_slice_size = 1024});
  group.RunAlone("load k 60000 old");
  TestTransaction old_reader = group.GetManager().Begin();
  std::string updates = "delete k30001";
  for (int index = 0; index < 60'000; index += 1000)
    updates += fmt::format("; update k{:05} new", index);
  group.RunAlone(updates);
  TestTransaction holder = group.GetManager().Begin();
  ASSERT_EQ(group.Run(holder, "load m 60000 prepared", {.prepares = true}), "60000");
  group.GetSimulation().RunFor(1s);
  group.GetMember(1).GetLoop().SetExtraSliceTime(10ms);  // The indexing takes 20 s.
  group.Promote(group.GetMember(1));

  EXPECT_EQ(group.RunAlone("read k59000; read k59001; read k30001; insert k40500 other"),
            "new old none exists");
  EXPECT_EQ(group.Run(old_reader, "read k58000; read k30001"), "old old");
  EXPECT_EQ(group.RunAlone("scan k49999 k50002"), "k49999=old,k50000=new,k50001=old");
  EXPECT_EQ(group.RunAlone("count k29950 k30050"), "99");
  std::string descending_rows;
  for (int index = 20'030; index > 20'000; --index)
    descending_rows += fmt::format("k{}=old,", index);
  EXPECT_EQ(group.RunAlone("rscan k20000 k20031"), descending_rows + "k20000=new");
  EXPECT_EQ(group.RunAlone("rscan k59998 l"), "k59999=old,k59998=old");
  EXPECT_EQ(group.RunAlone("update k10000 newest; lock m59999 update skip"), "new skipped");
  group.GetManager().Finish(holder.id, true);
  EXPECT_EQ(group.RunAlone("read k10000; read m59000"), "newest prepared");

  group.GetMember(1).GetLoop().SetExtraSliceTime(0ms);
  group.GetManager().AdvanceHorizon();
  group.GetSimulation().RunFor(3s);
  EXPECT_EQ(group.RunAlone("read k10000; count k n"), "newest 119999");
}

TEST(PromotionTest, NewPrimaryServesBeforeItRestoresTheLocksOfManyMediumTransactions) {
  TestGroup group({}, {.prepare_part_size = 1000, .removal_slice_size = 1});
  std::string locks = "lock k share";
  for (int index = 0; index < 50; ++index) locks += fmt::format("; lock k{:05} share", index);
  for (int count = 0; count < 50; ++count) {
    TestTransaction holder = group.GetManager().Begin();
    group.Run(holder, locks, {.prepares = true});
  }
  group.GetSimulation().RunFor(1s);
  group.GetMember(1).GetLoop().SetExtraSliceTime(10ms);
  group.Promote(group.GetMember(1));
  EXPECT_EQ(group.RunAlone("insert a 1"), "ok");
  TestTransaction prober = group.GetManager().Begin();
  const auto request_id = group.Send(prober, "lock k00049 update skip");
  EXPECT_EQ(group.Await(request_id, 100ms), "waiting");
  EXPECT_EQ(group.Await(request_id, 1min), "skipped");
}

TEST(PromotionTest, DeadlockProbeReachesAnInheritedPrepare) {
  TestGroup group;
  TestTransaction waiter = group.GetManager().Begin();
  TestTransaction holder = group.GetManager().Begin();
  ASSERT_EQ(group.Run(holder, "insert a 1", {.prepares = true}), "ok");
  group.GetSimulation().RunFor(1s);
  group.Promote(group.GetMember(1));
  EXPECT_EQ(group.Run(waiter, "insert a 2"), "waiting");
  EXPECT_GT(group.GetProbeCount(), 0);
}

TEST(LockReleaseTest, FewLocksDoNotWaitForTheReleaseOfMany) {
  TestGroup group({}, {.spill_threshold = 1'000'000});
  TestTransaction large = group.GetManager().Begin();
  TestTransaction small = group.GetManager().Begin();
  ASSERT_EQ(group.Run(large, "load k 99999 x"), "99999");
  ASSERT_EQ(group.Run(small, "load m 1000 x"), "1000");
  group.GetPrimary().GetLoop().SetExtraSliceTime(10ms);
  group.Abort(large);
  group.Abort(small);
  // The first lock of a transaction is released last.
  TestTransaction writer = group.GetManager().Begin();
  EXPECT_EQ(group.Await(group.Send(writer, "insert m00000 y"), 300ms), "ok");
  const auto request_id = group.Send(writer, "insert k00000 y");
  EXPECT_EQ(group.Await(request_id, 500ms), "waiting");
  EXPECT_EQ(group.Await(request_id, 1min), "ok");
}

}  // namespace
}  // namespace snapshard::datanode
