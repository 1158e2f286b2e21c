#pragma once

// What the tests of the archive and of standby clusters share.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "archive/archive_check.h"
#include "archive/base_backup_writer.h"
#include "archive/member_restore.h"
#include "simulation/cluster/simulated_cluster.h"
#include "storage/key_range.h"

namespace snapshard::simulation {

using Rows = std::map<RowKey, std::optional<Row>>;

class MemoryObjectStore final : public archive::ObjectStore {
 public:
  Result<std::string> Read(const std::string& key) override {
    RETURN_IF_ERROR(InjectFailure());
    if (!objects.contains(key)) return MakeError(sql_state::kUndefinedFile, "no object {}", key);
    return objects[key];
  }

  Status Write(const std::string& key, std::string_view bytes, archive::WriteMode mode) override {
    RETURN_IF_ERROR(InjectFailure());
    if (mode == archive::WriteMode::kCreate && objects.contains(key))
      return MakeError(sql_state::kDuplicateObject, "{} exists", key);
    if (is_full) return MakeError(sql_state::kDiskFull, "the store is full");
    objects[key] = bytes;
    uploads.emplace_back(key, bytes);
    if (!failing_key_part.empty() && key.find(failing_key_part) != std::string::npos)
      return MakeError(sql_state::kIoError, "the reply for {} is lost", key);
    return InjectFailure();
  }

  Result<std::vector<std::string>> List(const std::string& prefix) override {
    RETURN_IF_ERROR(InjectFailure());
    std::set<std::string> names;
    for (auto entry = objects.lower_bound(prefix);
         entry != objects.end() && entry->first.starts_with(prefix); ++entry) {
      const std::string name = entry->first.substr(prefix.size());
      names.insert(name.substr(0, name.find('/')));
    }
    return std::vector(names.begin(), names.end());
  }

  Status Remove(const std::string& key) override {
    RETURN_IF_ERROR(InjectFailure());
    objects.erase(key);
    return {};
  }

  std::map<std::string, std::string> objects;
  std::vector<std::pair<std::string, std::string>> uploads;  // Every write, in order.
  bool is_full = false;
  std::string failing_key_part;  // A write of such a key fails after it has taken effect.
  uint64_t failure_period = 0;   // One call in this many fails, or none.
  SqlState failure_code = sql_state::kIoError;

 private:
  Status InjectFailure() {
    if (failure_period == 0 || !random_.IsOneIn(failure_period)) return {};
    return MakeError(failure_code, "injected failure");
  }

  Random random_{1};
};

inline std::vector<const AttemptRecord*> ListCommittedWriters(const History& history) {
  std::vector<const AttemptRecord*> writers;
  for (const AttemptRecord& attempt : history.attempts) {
    if (!attempt.effects.writes.empty() &&
        attempt.reported_outcomes.contains(TransactionOutcome::kCommitted))
      writers.push_back(&attempt);
  }
  return writers;
}

// Returns the writers of `rows`, and all that must have committed before one of them: those that it
// has read, and those that were acknowledged before it began.
inline std::set<TransactionId> FindRequiredWriters(const History& history, const Rows& rows) {
  std::set<TransactionId> ids;
  for (const auto& [key, row] : rows) {
    if (row) ids.insert(row->writer_id);
  }
  const auto writers = ListCommittedWriters(history);
  EventNumber last_begin = 0;
  for (size_t previous_count = 0; std::exchange(previous_count, ids.size()) != ids.size();) {
    for (const AttemptRecord* writer : writers) {
      if (!ids.contains(writer->id)) continue;
      last_begin = std::max(last_begin, writer->begin_call);
      for (const auto& [key, row] : writer->reads) {
        if (row) ids.insert(row->writer_id);
      }
    }
    for (const AttemptRecord* writer : writers) {
      if (writer->commit_return && *writer->commit_return < last_begin) ids.insert(writer->id);
    }
  }
  return ids;
}

// Each account has the write of a committed transaction that none of `ids` has replaced.
inline void CheckTransactionsAreWhole(const History& history, const Rows& rows,
                                      std::set<TransactionId> ids) {
  for (const AttemptRecord* writer : ListCommittedWriters(history)) {
    if (ids.erase(writer->id) == 0) continue;
    for (const auto& [key, written_row] : writer->effects.writes) {
      const std::optional<Row>& row = rows.at(key);
      if (row && row->writer_id == writer->id) EXPECT_EQ(row, written_row);
      if (key.index >= kAccountCountPerGroup) continue;
      ASSERT_TRUE(row.has_value());
      EXPECT_EQ(std::ranges::count(writer->reads, std::pair(key, row)), 0)
          << "transaction " << writer->id << " is partly restored";
    }
  }
  EXPECT_THAT(ids, testing::IsEmpty()) << "these writers have not committed";
}

inline Task<Status> ScanAllGroups(RecordedTransaction& transaction, GroupId group_count) {
  int64_t total = 0;
  for (GroupId group = 0; group < group_count; ++group) {
    CO_ASSIGN_OR_RETURN(const int64_t group_total, co_await transaction.Scan(group));
    total += group_total;
  }
  EXPECT_EQ(total, 0);
  co_return co_await transaction.Commit();
}

// A source cluster's archive and history, which outlive its simulation.
struct ArchivedRun {
  explicit ArchivedRun(const ClusterOptions& cluster_options) : options(cluster_options) {
    options.archive_store = &store;
    options.archive = {.upload_interval = std::chrono::milliseconds(50), .object_size = 4096};
  }

  SimulatedDisk::Image RestoreDisk(const SimulationOptions& simulation_options, NodeId member,
                                   const archive::RestorePlan& plan) {
    Simulation simulation(simulation_options);
    SimulatedNode& node =
        simulation.AddNode(member, [](NodeEnvironment&) { return std::make_unique<int>(); });
    CHECK_OK(node.Start());
    KeyValueStoreFactory open_store =
        CreateMemoryStoreFactory(node.GetEnvironment().file_system, options.cache_miss_period);
    Task<Status> task =
        RestoreMember(node.GetEnvironment(), options.replication, open_store, store, plan);
    task.Start();
    CHECK(simulation.RunUntil([&] { return task.IsDone(); }, std::chrono::hours(1)));
    CHECK_OK(task.TakeResult());
    node.LosePower();
    return node.GetDisk().CreateImage();
  }

  // Returns the options of a new cluster at `target`.
  Result<ClusterOptions> RestoreDisks(const archive::RestoreTarget& target) {
    ClusterOptions new_options = options;
    ASSIGN_OR_RETURN(const archive::RestorePlan new_plan, PlanRestore(archive, target));
    const GroupId group_count = new_plan.group_cuts.size();
    new_options.simulation.group_count = group_count;
    new_options.archive_store = nullptr;
    new_options.simulation.cluster_id = ++last_cluster_id;
    ASSIGN_OR_RETURN(const archive::RestorePlan plan,
                     RegisterRestore(archive, target, {last_cluster_id, group_count}, new_plan));
    for (uint16_t index = 0; index < kMemberCount; ++index) {
      new_options.disk_images[GetManagerId(index)] = nullptr;
      for (GroupId group = 0; group < group_count; ++group)
        new_options.disk_images[GetDataNodeId(group, index)] = nullptr;
    }
    for (auto& [member, image] : new_options.disk_images)
      image = RestoreDisk(new_options.simulation, member, plan);
    return new_options;
  }

  // Starts a cluster at `target`, checks it, and returns the result of FindRequiredWriters().
  Result<std::set<TransactionId>> RestoreCluster(const archive::RestoreTarget& target) {
    ASSIGN_OR_RETURN(const ClusterOptions new_options, RestoreDisks(target));
    const GroupId group_count = options.simulation.group_count;
    SimulatedCluster cluster(new_options);
    RecordedTransaction& report = cluster.Begin(0);
    RETURN_IF_ERROR(cluster.Run(0, ScanAllGroups(report, group_count)));
    const Rows rows(report.GetRecord().reads.begin(), report.GetRecord().reads.end());
    EXPECT_GT(report.GetRecord().id, std::ranges::max(history.attempts, {}, &AttemptRecord::id).id);
    EXPECT_TRUE(id_ranges.insert(report.GetRecord().id >> 48).second);
    std::set<TransactionId> ids = FindRequiredWriters(history, rows);
    CheckTransactionsAreWhole(history, rows, ids);

    cluster.GetCoordinator(0).DestroyTransactions();
    RETURN_IF_ERROR(
        cluster.Run(0, UpdateAllRows(cluster.GetCoordinator(0).GetClient(), group_count)));
    const KeyRange truncated_range{GetStorageRange(kAccountStorageId).end,
                                   GetStorageRange(rows.at(kDefinitionKey)->balance).begin};
    RETURN_IF_ERROR(cluster.WaitForCleanup(
        [&](std::string_view key) { return Contains(truncated_range, key); }));
    return ids;
  }

  void CheckLatestPointHasAllTransfers() {
    const auto ids = RestoreCluster({});
    ASSERT_TRUE(ids.IsOk()) << ids.GetStatus().ToString();
    for (const AttemptRecord* writer : ListCommittedWriters(history)) {
      if (writer->effects.writes.begin()->first.index < kAccountCountPerGroup)
        ASSERT_TRUE(ids->contains(writer->id)) << writer->id;
    }
  }

  std::string ListDefects() const {
    const std::vector<Status> defects = *FindDefects(archive);
    std::string text;
    for (const Status& defect : defects) text += defect.ToString() + "\n";
    return text;
  }

  MemoryObjectStore store;
  ClusterOptions options;
  const archive::GroupArchive archive{store, options.simulation.cluster_id, GetManagerId(0)};
  History history;
  uint64_t last_cluster_id = options.simulation.cluster_id;
  std::set<uint64_t> id_ranges;
};

inline void WaitUntilRestorable(SimulatedCluster& cluster, const ArchivedRun& run) {
  CHECK_OK(cluster.PollUntilOk([&] { return PlanRestore(run.archive, {}).GetStatus(); },
                               std::chrono::seconds(120)));
}

inline void FinishSource(SimulatedCluster& cluster, ArchivedRun& run) {
  run.store.failure_period = 0;
  EXPECT_THAT(cluster.Finish(), testing::IsEmpty());
  cluster.simulation.RunFor(std::chrono::seconds(5));
  WaitUntilRestorable(cluster, run);
  run.history = cluster.history;
}

// Copies all disks of a running cluster, and calls `continue_source`. Returns the options of a
// cluster on the copies.
inline ClusterOptions CopyDisks(ArchivedRun& run,
                                Function<void(SimulatedCluster&)> continue_source) {
  ClusterOptions copy_options = run.options;
  ++copy_options.simulation.seed;
  {
    SimulatedCluster source(run.options);
    WaitUntilRestorable(source, run);
    source.simulation.RunFor(std::chrono::seconds(30));
    const auto read_head = [&] { return run.store.objects.at(run.archive.GetHeadKey()); };
    const std::string previous_head = read_head();
    CHECK(source.simulation.RunUntil([&] { return read_head() != previous_head; },
                                     std::chrono::seconds(10)));
    for (SimulatedNode& node : source.simulation.GetNodes()) {
      const NodeId node_id = node.GetEnvironment().node_id;
      if (node_id.role != NodeRole::kCoordinator)
        copy_options.disk_images[node_id] = node.GetDisk().CreateImage();
    }
    continue_source(source);
  }
  return copy_options;
}

inline void HangManagerUploads(SimulatedCluster& cluster) {
  for (uint16_t index = 0; index < kMemberCount; ++index)
    cluster.GetNode(GetManagerId(index)).GetLoop().HangWorker("archive-log", std::chrono::hours(1));
}

// Returns once the members have had time to upload the updates.
inline void RepeatUpdates(SimulatedCluster& cluster, int update_count) {
  for (int count = 0; count < update_count; ++count) {
    CHECK_OK(cluster.Run(
        0, UpdateAllRows(cluster.GetCoordinator(0).GetClient(), cluster.GetGroupCount())));
  }
  cluster.simulation.RunFor(std::chrono::seconds(3));
}

}  // namespace snapshard::simulation
