#include "standby/batch_reader.h"

#include <algorithm>
#include <ranges>

#include "archive/archive_end.h"
#include "archive/layout_records.h"
#include "runtime/blocking_call.h"
#include "storage/lock_marker.h"
#include "storage/write_set.h"

namespace snapshard::standby {
namespace {

constexpr Duration kHeadReadInterval = std::chrono::milliseconds(500);
// One request can get the rows of all of them.
constexpr size_t kMaxRoutedGroupCount = 32;

// Returns an index of the group's log that precedes each record of transaction `id`.
Result<LogIndex> FindIndexBefore(const archive::GroupArchive& group, TransactionId id) {
  const archive::GroupArchive managers = group.GetManagerArchive();
  ASSIGN_OR_RETURN(const auto backups, managers.ListManifests());
  for (const archive::Manifest& backup : backups | std::views::reverse) {
    if (!group.IsAmong(backup.group_incarnations)) continue;
    ASSIGN_OR_RETURN(const auto state, archive::ReadObject<manager::ManagerState>(
                                           group.GetStore(), managers.GetChunkKey(backup, 0)));
    if (state.GetXmax() > id) continue;
    ASSIGN_OR_RETURN(const auto part, archive::ReadObject<archive::Manifest>(
                                          group.GetStore(), group.GetManifestKey(backup.number)));
    return part.index;
  }
  return LogIndex{0};
}

// Returns the incarnation of `group` that resize `resize_id` has added. The group has logged that
// resize near the start of its log, and again after `switch_index`.
Result<uint32_t> FindAddedIncarnation(const archive::GroupArchive& source, GroupId group,
                                      SnapshotVersion resize_id, LogIndex switch_index) {
  ASSIGN_OR_RETURN(const auto last_incarnations, source.ListGroupIncarnations(group + 1));
  for (uint32_t incarnation = last_incarnations[group] + 1; incarnation-- > 0;) {
    for (const LogIndex index : {switch_index, LogIndex{0}}) {
      const Result<bool> has_record =
          HasResizeRecord(source.GetDataArchive(group, incarnation), index, resize_id);
      if (!archive::IsDamageOrLoss(has_record.GetStatus())) RETURN_IF_ERROR(has_record.GetStatus());
      if (has_record.IsOk() && *has_record) return incarnation;
    }
  }
  return MakeError(sql_state::kDataCorrupted,
                   "the archive has a gap: it lacks the log of the added group {}", group);
}

// `source_writes` are RowWrites, by group of the source. Returns them by group of `map`.
Result<std::vector<std::string>> RouteWrites(const std::vector<std::string>& source_writes,
                                             const BucketMap& map) {
  std::vector<std::string> writes(map.group_count);
  bool has_untagged_row = false;
  for (size_t source = 0; source < source_writes.size(); ++source) {
    VisitRecords<RowWrite>(source_writes[source], [&](const RowWrite& write) {
      if (write.bucket < kBucketCount) {
        Encoder(writes[map.GetGroup(write.bucket)]).Write(write);
      } else if (write.bucket != kReplicatedBucket) {
        has_untagged_row |= !IsLockMarker(write.key);
      } else if (source == 0) {
        for (std::string& group_writes : writes) Encoder(group_writes).Write(write);
      }
    });
  }
  if (!has_untagged_row) return writes;
  return MakeError(sql_state::kDataCorrupted,
                   "the resized source has logged a row without a bucket");
}

}  // namespace

Status BatchReader::Open(Progress& progress) {
  ASSIGN_OR_RETURN(const auto plan, archive::ReadObject<archive::RestorePlan>(
                                        store_, archive::GetOriginKey(cluster_id_)));
  const archive::GroupArchive& source =
      source_.emplace(store_, plan.source_cluster_id, NodeId{NodeRole::kManager});
  incarnations_ = plan.group_incarnations;
  if (progress.batch_count == 0) {
    progress.manager_index = plan.manager_cut.last_index;
    progress.time_us = plan.time;
    for (size_t group = 0; group < incarnations_.size(); ++group) {
      const auto group_archive = source.GetDataArchive(group, incarnations_[group]);
      ASSIGN_OR_RETURN(const auto manifest,
                       archive::ReadObject<archive::Manifest>(
                           store_, group_archive.GetManifestKey(plan.backup_number)));
      progress.restart_indexes.push_back(manifest.index);
    }
  }
  ASSIGN_OR_RETURN(StepReader reader,
                   StepReader::Open(source, plan, archive::GetSourceStateKey(cluster_id_),
                                    progress.manager_index));
  step_reader_.emplace(std::move(reader));
  return {};
}

void BatchReader::UpdateWriteReaders(const Progress& progress) {
  has_other_map_ = progress.source_incarnations.has_value();
  if (has_other_map_) incarnations_ = *progress.source_incarnations;
  while (write_readers_.size() > incarnations_.size()) write_readers_.pop_back();
  for (size_t group = write_readers_.size(); group < incarnations_.size(); ++group) {
    write_readers_.emplace_back(source_->GetDataArchive(group, incarnations_[group]),
                                progress.restart_indexes[group], batch_size_);
  }
}

Result<std::vector<uint32_t>> BatchReader::FindIncarnationsAfterSwitch() const {
  const manager::ManagerState& state = step_reader_->GetState();
  const BucketLayout& layout = *state.GetLayout();
  std::vector<uint32_t> incarnations = incarnations_;
  incarnations.resize(layout.map.group_count);
  for (size_t group = incarnations_.size(); group < incarnations.size(); ++group) {
    ASSIGN_OR_RETURN(incarnations[group], FindAddedIncarnation(*source_, group, layout.resize->id,
                                                               state.GetRestoreIndex(group)));
  }
  return incarnations;
}

Task<Result<Batch>> BatchReader::ReadBatch(Progress& progress) {
  if (!step_reader_)
    CO_RETURN_IF_ERROR(co_await RunInParallel(1, [&](size_t) { return Open(progress); }));
  UpdateWriteReaders(progress);
  const size_t group_count = write_readers_.size();
  if (loop_.GetTime() >= next_head_read_time_) {
    overdue_versions_.resize(group_count);
    CO_RETURN_IF_ERROR(co_await RunInParallel(group_count, [&](size_t group) -> Status {
      ASSIGN_OR_RETURN(overdue_versions_[group],
                       ReadOverdueVersion(write_readers_[group].GetArchive()));
      return {};
    }));
    next_head_read_time_ = loop_.GetTime() + kHeadReadInterval;
  }
  CO_RETURN_IF_ERROR(co_await RunInParallel(group_count + 1, [&](size_t index) {
    return index < group_count
               ? write_readers_[index].FindNewObjects()
               : step_reader_->ReadSteps(progress.manager_index, batch_size_, steps_);
  }));
  if (!steps_.empty()) {
    const bool is_first_read = !std::exchange(has_started_groups_, true);
    CO_RETURN_IF_ERROR(co_await RunInParallel(group_count, [&](size_t group) {
      if (is_first_read) write_readers_[group].DiscardFinished(*step_reader_->GetStartSnapshot());
      return write_readers_[group].ReadEntries(step_reader_->GetState(),
                                               step_reader_->GetRegistrations());
    }));
  }
  Batch batch;
  CO_RETURN_IF_ERROR(co_await RunInParallel(1, [&](size_t) { return TakeSteps(progress, batch); }));
  co_return batch;
}

Status BatchReader::TakeSteps(Progress& progress, Batch& batch) {
  const auto is_full = [&](const WriteReader& reader) {
    return reader.GetQueuedSize() >= batch_size_;
  };
  const SequencePositions committed_sequences = progress.sequences;
  const auto is_committed = [&](const auto& entry) {
    return committed_sequences.contains(entry.first);
  };
  std::optional<MissingEntries> missing;
  Status status;
  for (; !steps_.empty() && std::ranges::none_of(write_readers_, is_full); steps_.pop_front()) {
    const SourceStep& step = steps_.front();
    missing = FindMissingEntries(step);
    if (missing) break;
    // A promotion resets only the sequences of the Progress, so they join it a batch earlier.
    if (!std::ranges::all_of(step.replaced_sequences, is_committed)) {
      progress.sequences.insert(step.replaced_sequences.begin(), step.replaced_sequences.end());
      batch.has_steps = true;
      break;
    }
    status = ReadEarlyTransactions(step);
    if (status.IsOk() && step.switches_map) {
      Result<std::vector<uint32_t>> incarnations = FindIncarnationsAfterSwitch();
      status = incarnations.GetStatus();
      if (status.IsOk()) progress.source_incarnations = *std::move(incarnations);
    }
    if (!status.IsOk()) break;
    RETURN_IF_ERROR(AddStep(step, progress, batch));
  }
  progress.is_caught_up = steps_.empty() && !step_reader_->HasUnreadEntries();
  if (missing && !write_readers_[missing->group].HasUnreadEntries()) {
    status = CheckAwaitsUpload(*missing, batch);
    progress.is_caught_up = status.IsOk() && !write_readers_[missing->group].MayHaveGap();
  }
  if (progress.is_caught_up) {
    const SnapshotVersion version =
        steps_.empty() ? step_reader_->GetState().GetVersion() : steps_.front().previous_version;
    status = archive::CheckHasOverdueVersion(std::ranges::max(overdue_versions_),
                                             progress.manager_index, version);
    progress.is_caught_up = status.IsOk();
  }
  if (!batch.has_steps) RETURN_IF_ERROR(status);
  std::ranges::transform(write_readers_, progress.restart_indexes.begin(),
                         &WriteReader::ComputeRestartIndex);
  if (progress.source_incarnations) {
    // What an added group had applied by the switch is only its imports.
    progress.restart_indexes.resize(progress.source_incarnations->size());
    for (size_t group = write_readers_.size(); group < progress.restart_indexes.size(); ++group)
      progress.restart_indexes[group] = step_reader_->GetState().GetRestoreIndex(group);
  }
  ++progress.batch_count;
  return {};
}

std::optional<BatchReader::MissingEntries> BatchReader::FindMissingEntries(
    const SourceStep& step) const {
  for (const session_protocol::Commit& commit : step.commits) {
    for (const session_protocol::WritePosition& position : commit.write_positions) {
      const WriteReader& reader = write_readers_.at(position.group);
      if (position.index > reader.GetIndex())
        return MissingEntries{position.group, {reader.GetIndex() + 1, position.index}};
    }
  }
  return std::nullopt;
}

Status BatchReader::CheckAwaitsUpload(const MissingEntries& missing, const Batch& batch) {
  WriteReader& reader = write_readers_[missing.group];
  if (!batch.has_steps) RETURN_IF_ERROR(reader.FindNewObjectsAndGap());
  RETURN_IF_ERROR(reader.GetGap());
  archive::StepStopwatch stopwatch;
  for (const SourceStep& step : steps_) {
    if (step.time != 0) stopwatch.AddStep(step.time);
  }
  // This usual case needs no request.
  if (!step_reader_->HasUnreadEntries() && steps_.back().time != 0 &&
      stopwatch.GetElapsedTime() <= archive::kMaxUploadDelay)
    return {};
  return CheckIsArchiveEnd(reader.GetArchive(), missing.range,
                           {steps_.front().index, step_reader_->GetEndIndex()});
}

Status BatchReader::ReadEarlyTransactions(const SourceStep& step) {
  for (const session_protocol::Commit& commit : step.commits) {
    const TransactionId id = commit.transaction_id;
    if (id >= step_reader_->GetBackupXmax()) continue;
    for (const session_protocol::WritePosition& position : commit.write_positions) {
      WriteReader& reader = write_readers_[position.group];
      ASSIGN_OR_RETURN(const LogIndex index, FindIndexBefore(reader.GetArchive(), id));
      const Status status = reader.ReadTransactionAgain(id, {index + 1, position.index});
      if (!archive::IsDamageOrLoss(status)) RETURN_IF_ERROR(status);
      if (status.IsOk()) continue;
      ASSIGN_OR_RETURN(const auto writes,
                       archive::FindObject<archive::OpenWrites>(
                           store_, archive::GetOpenWritesKey(cluster_id_, position.group)));
      if (writes && !writes->prepared_ids.contains(id)) {
        reader.AddOpenWrites(id, *writes);
        continue;
      }
      return MakeError(sql_state::kObjectNotInPrerequisiteState,
                       "transaction {} of the source began before the standby's base backup, and "
                       "{}; create a new standby",
                       id, status.GetError().message);
    }
  }
  return {};
}

Status BatchReader::AddStep(const SourceStep& step, Progress& progress, Batch& batch) {
  batch.has_steps = true;
  progress.manager_index = step.index;
  if (step.time != 0) progress.time_us = step.time;
  progress.object_counter = step.object_counter;
  for (const session_protocol::Commit& commit : step.commits) {
    for (const session_protocol::WritePosition& position : commit.write_positions)
      RETURN_IF_ERROR(
          write_readers_[position.group].QueueCommit(commit.transaction_id, position.index));
    batch.used_table_ids.insert(commit.used_table_ids.begin(), commit.used_table_ids.end());
    if (commit.catalog_change == nullptr) continue;
    if (!batch.catalog_change) batch.catalog_change.emplace();
    for (const auto& [id, definition] : commit.catalog_change->definitions) {
      batch.catalog_change->definitions[id] = definition;
      if (definition) continue;
      batch.sequences.erase(id);
      progress.sequences.erase(id);
    }
    std::ranges::copy(commit.catalog_change->dropped_storage_ids,
                      std::back_inserter(batch.catalog_change->dropped_storage_ids));
  }
  for (const auto& [counter_id, position] : step.sequences)
    progress.sequences[counter_id] = batch.sequences[counter_id] = position;
  if (step.snapshot) {
    for (WriteReader& reader : write_readers_) reader.DiscardFinished(*step.snapshot);
  }
  return {};
}

bool BatchReader::HasWrites() const {
  return std::ranges::any_of(write_readers_,
                             [](const WriteReader& reader) { return reader.GetQueuedSize() > 0; });
}

Task<Result<std::vector<std::string>>> BatchReader::TakeWrites(
    std::shared_ptr<const BucketMap> map) {
  std::vector<size_t> groups;
  for (size_t group = 0; group < write_readers_.size(); ++group) {
    if (write_readers_[group].GetQueuedSize() > 0) groups.push_back(group);
  }
  if (has_other_map_ && groups.size() > kMaxRoutedGroupCount) groups.resize(kMaxRoutedGroupCount);
  std::vector<std::string> writes(write_readers_.size());
  CO_RETURN_IF_ERROR(co_await RunInParallel(groups.size(), [&](size_t index) -> Status {
    ASSIGN_OR_RETURN(writes[groups[index]], write_readers_[groups[index]].TakeWrites());
    return {};
  }));
  CO_RETURN_IF_ERROR(co_await RunInParallel(has_other_map_ ? 1 : 0, [&](size_t) -> Status {
    ASSIGN_OR_RETURN(writes, RouteWrites(writes, *map));
    return {};
  }));
  co_return writes;
}

Task<Result<std::optional<TransactionId>>> BatchReader::ReserveHigherIds(TransactionId own_id) {
  const TransactionId source_xmax = step_reader_->GetState().GetXmax();
  std::optional<TransactionId> first_id;
  if (own_id >= archive::ComputeMinFirstId(source_xmax)) co_return first_id;
  CO_RETURN_IF_ERROR(co_await RunInParallel(1, [&](size_t) -> Status {
    ASSIGN_OR_RETURN(first_id, archive::ReserveIdRange(store_, source_xmax, cluster_id_));
    return {};
  }));
  co_return first_id;
}

Task<Status> BatchReader::RunInParallel(size_t count, std::function<Status(size_t)> job) {
  Status status;
  size_t finished_count = 0;
  Condition finished(loop_);
  for (size_t index = 0; index < count; ++index) {
    RunBlockingCall(
        *workers_[index % workers_.size()], [&job, index] { return job(index); },
        [&](const Status& result) {
          if (status.IsOk()) status = result;
          ++finished_count;
          finished.NotifyAll();
        });
  }
  while (finished_count < count) co_await finished.Wait();
  co_return status;
}

}  // namespace snapshard::standby
