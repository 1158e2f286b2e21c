#include "standby/batch_reader.h"

#include "runtime/blocking_call.h"

namespace snapshard::standby {

Status BatchReader::Open(Progress& progress) {
  ASSIGN_OR_RETURN(const auto plan, archive::ReadObject<archive::RestorePlan>(
                                        store_, archive::GetOriginKey(cluster_id_)));
  const archive::GroupArchive source(store_, plan.source_cluster_id, {NodeRole::kManager});
  if (progress.batch_count == 0) {
    progress.manager_index = plan.manager_cut.last_index;
    progress.time_us = plan.time;
  }
  for (GroupId group = 0; group < plan.group_cuts.size(); ++group) {
    const auto group_archive = source.GetDataArchive(group, plan.group_incarnations[group]);
    if (progress.batch_count == 0) {
      ASSIGN_OR_RETURN(const auto manifest,
                       archive::ReadObject<archive::Manifest>(
                           store_, group_archive.GetManifestKey(plan.backup_number)));
      progress.restart_indexes.push_back(manifest.index);
    }
    write_readers_.emplace_back(group_archive, progress.restart_indexes[group], batch_size_);
  }
  ASSIGN_OR_RETURN(StepReader reader,
                   StepReader::Open(source, plan, fmt::format("{:016x}/source-state", cluster_id_),
                                    progress.manager_index));
  step_reader_.emplace(std::move(reader));
  return {};
}

Task<Result<Batch>> BatchReader::ReadBatch(Progress& progress) {
  if (!step_reader_)
    CO_RETURN_IF_ERROR(co_await RunInParallel(1, [&](size_t) { return Open(progress); }));
  const size_t group_count = write_readers_.size();
  CO_RETURN_IF_ERROR(co_await RunInParallel(group_count + 1, [&](size_t index) {
    return index < group_count
               ? write_readers_[index].FindNewObjects()
               : step_reader_->ReadSteps(progress.manager_index, batch_size_, steps_);
  }));
  if (!steps_.empty()) {
    const bool is_first_read = !std::exchange(has_started_groups_, true);
    CO_RETURN_IF_ERROR(co_await RunInParallel(group_count, [&](size_t group) {
      if (is_first_read) write_readers_[group].DiscardFinished(*step_reader_->GetStartSnapshot());
      return write_readers_[group].ReadEntries(step_reader_->GetState());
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
  const WriteReader* incomplete_group = nullptr;
  for (; !steps_.empty() && std::ranges::none_of(write_readers_, is_full); steps_.pop_front()) {
    incomplete_group = FindIncompleteGroup(steps_.front());
    if (incomplete_group != nullptr) break;
    RETURN_IF_ERROR(AddStep(steps_.front(), progress, batch));
  }
  progress.is_caught_up = steps_.empty() && !step_reader_->HasUnreadEntries();
  if (incomplete_group != nullptr && !incomplete_group->HasUnreadEntries()) {
    if (!batch.has_steps) RETURN_IF_ERROR(incomplete_group->GetGap());
    progress.is_caught_up = !incomplete_group->MayHaveGap();
  }
  std::ranges::transform(write_readers_, progress.restart_indexes.begin(),
                         &WriteReader::ComputeRestartIndex);
  ++progress.batch_count;
  return {};
}

const WriteReader* BatchReader::FindIncompleteGroup(const SourceStep& step) const {
  for (const session_protocol::Commit& commit : step.commits) {
    for (const session_protocol::WritePosition& position : commit.write_positions) {
      const WriteReader& reader = write_readers_.at(position.group);
      if (position.index > reader.GetIndex()) return &reader;
    }
  }
  return nullptr;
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

Task<Result<std::vector<std::string>>> BatchReader::TakeWrites() {
  std::vector<std::string> writes(write_readers_.size());
  CO_RETURN_IF_ERROR(co_await RunInParallel(writes.size(), [&](size_t group) -> Status {
    ASSIGN_OR_RETURN(writes[group], write_readers_[group].TakeWrites());
    return {};
  }));
  co_return writes;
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
