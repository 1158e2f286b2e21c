#include "standby/step_reader.h"

#include "common/logging.h"
#include "txn/temporary_ids.h"

namespace snapshard::standby {
namespace {

// A new reader replays about this much of the source's time.
constexpr archive::Timestamp kCheckpointIntervalUs = 10'000'000;

SnapshotVersion GetMapVersion(const manager::ManagerState& state) {
  return state.GetLayout() == nullptr ? 0 : state.GetLayout()->map.version;
}

}  // namespace

Result<StepReader> StepReader::Open(const archive::GroupArchive& archive,
                                    const archive::RestorePlan& plan, std::string checkpoint_key,
                                    LogIndex applied_index) {
  archive::ObjectStore& store = archive.GetStore();
  Result<Checkpoint> checkpoint = archive::ReadObject<Checkpoint>(store, checkpoint_key);
  if (archive::IsDamage(checkpoint.GetStatus()))
    LogWarning("the standby replays its source from a base backup: {}",
               checkpoint.GetStatus().ToString());
  if (archive::IsDamageOrLoss(checkpoint.GetStatus()))
    checkpoint = ReadBaseBackup(archive, plan, applied_index);
  RETURN_IF_ERROR(checkpoint.GetStatus());
  if (checkpoint->index > applied_index) {
    return MakeError(sql_state::kObjectNotInPrerequisiteState,
                     "the standby is at index {}, but had reached index {} on other data "
                     "directories; create a standby with a new configuration",
                     applied_index, checkpoint->index);
  }
  ASSIGN_OR_RETURN(auto log, archive::LogReader::Open(archive, checkpoint->index));
  return StepReader(store, std::move(checkpoint_key), *std::move(checkpoint), std::move(log),
                    applied_index);
}

Result<StepReader::Checkpoint> StepReader::ReadBaseBackup(const archive::GroupArchive& archive,
                                                          const archive::RestorePlan& plan,
                                                          LogIndex applied_index) {
  ASSIGN_OR_RETURN(const auto backups, archive.ListManifests());
  for (const archive::Manifest& backup : backups) {
    if (backup.number < plan.backup_number || backup.index > applied_index) continue;
    Checkpoint checkpoint{.index = backup.index, .map_version = backup.map_version};
    ASSIGN_OR_RETURN(checkpoint.state, archive::ReadObject<manager::ManagerState>(
                                           archive.GetStore(), archive.GetChunkKey(backup, 0)));
    checkpoint.backup_xmax = checkpoint.state.GetXmax();
    // Their requests precede the backup, but a later step decides them.
    for (const session_protocol::Commit& commit : checkpoint.state.ListDeferredCommits()) {
      if (checkpoint.state.IsInFlight(commit.transaction_id))
        checkpoint.undecided_commits.try_emplace(commit.transaction_id, commit);
    }
    return checkpoint;
  }
  return MakeError(sql_state::kDataCorrupted,
                   "the archive has a gap: no base backup precedes the standby's index {}",
                   applied_index);
}

StepReader::StepReader(archive::ObjectStore& store, std::string checkpoint_key,
                       Checkpoint checkpoint, archive::LogReader log, LogIndex start_index)
    : store_(store),
      checkpoint_key_(std::move(checkpoint_key)),
      checkpoint_(std::move(checkpoint)),
      registrations_(checkpoint_.registrations.value_or(archive::RegistrationIndex())),
      log_(std::move(log)),
      start_index_(start_index) {}

Status StepReader::ReadSteps(LogIndex applied_index, size_t max_size,
                             std::deque<SourceStep>& steps) {
  StoreCheckpoint(applied_index);
  RETURN_IF_ERROR(log_.FindNewObjects());
  size_t size = 0;
  for (const SourceStep& step : steps) size += step.size;
  while (size < max_size && checkpoint_.index < log_.GetEndIndex() && step_error_.IsOk() &&
         (steps.empty() || !steps.back().switches_map)) {
    if (checkpoint_.index == start_index_) start_snapshot_ = GetState().BuildSnapshot();
    if (checkpoint_.index == log_.GetIndex()) {
      ASSIGN_OR_RETURN(next_payload_, log_.ReadEntry());
    }
    const std::vector<manager::Command> commands = manager::DecodeStep(next_payload_);
    Result<SourceStep> step = ApplyEntry(commands);
    step_error_ = step.GetStatus();
    if (!step.IsOk()) break;
    size += step->size;
    if (step->index <= start_index_) continue;
    if (size >= max_size || step->index == log_.GetEndIndex() || step->switches_map)
      step->snapshot = GetState().BuildSnapshot();
    steps.push_back(*std::move(step));
  }
  const bool is_at_end = !step_error_.IsOk() || checkpoint_.index == log_.GetEndIndex();
  return steps.empty() && is_at_end ? GetEndError() : Status();
}

Result<SourceStep> StepReader::ApplyEntry(std::span<const manager::Command> commands) {
  manager::ManagerState& state = checkpoint_.state;
  auto& undecided_commits = checkpoint_.undecided_commits;
  checkpoint_.index = log_.GetIndex();
  SourceStep step{.index = log_.GetIndex(), .size = sizeof(SourceStep) + next_payload_.size()};
  step.previous_version = state.GetVersion();
  std::vector<ObjectId> counter_ids;
  for (const manager::Command& command : commands) {
    std::ranges::copy(manager::ListMovedSequences(command), std::back_inserter(counter_ids));
    if (const auto* bounds = std::get_if<manager::RecordRestoreBounds>(&command)) {
      time_ = step.time = bounds->time_us;
    } else if (const auto* batch = std::get_if<manager::Batch>(&command)) {
      for (const session_protocol::Commit& commit : batch->commits) {
        if (state.IsInFlight(commit.transaction_id))
          undecided_commits.try_emplace(commit.transaction_id, commit);
      }
      for (const auto& operation : batch->sequence_operations) {
        if (!operation.new_position || IsTemporaryId(operation.counter_id)) continue;
        if (const auto position = state.GetCatalog().FindSequencePosition(operation.counter_id))
          step.replaced_sequences[operation.counter_id] = {position->last_value,
                                                           position->is_called};
      }
    }
  }
  registrations_.RecordStep(commands, state);
  const SnapshotVersion previous_map_version = GetMapVersion(state);
  const manager::StepResult result = state.ApplyStep(commands);
  step.switches_map = GetMapVersion(state) != previous_map_version;
  for (const TransactionId id : result.aborted_ids) undecided_commits.erase(id);
  for (auto& [id, commit] : undecided_commits) {
    if (!state.IsInFlight(id)) step.commits.push_back(std::move(commit));
  }
  for (const auto& commit : step.commits) undecided_commits.erase(commit.transaction_id);
  std::erase_if(counter_ids, IsTemporaryId);
  for (const ObjectId counter_id : counter_ids) {
    if (const auto position = state.GetCatalog().FindSequencePosition(counter_id))
      step.sequences[counter_id] = {position->last_value, position->is_called};
  }
  step.object_counter = state.GetCatalog().GetCounter(kObjectIdCounter);
  RETURN_IF_ERROR(CheckStep(step));
  return step;
}

Status StepReader::CheckStep(const SourceStep& step) const {
  if (step.switches_map && GetActiveClusterVersion() < 6) {
    return MakeError(sql_state::kFeatureNotSupported,
                     "the source was resized to {} groups at {}, which a standby follows "
                     "only from cluster version 6 on",
                     GetState().GetLayout()->map.group_count, archive::FormatTimestamp(time_));
  }
  if (GetState().GetStateLossReporter()) {
    return MakeError(sql_state::kDataCorrupted,
                     "the source's managers had lost committed entries at index {}", step.index);
  }
  return {};
}

// Without it, a new reader only has more to replay.
void StepReader::StoreCheckpoint(LogIndex applied_index) {
  if (!unstored_checkpoint_ && step_error_.IsOk() &&
      std::abs(time_ - checkpoint_time_) >= kCheckpointIntervalUs) {
    checkpoint_time_ = time_;
    if (GetActiveClusterVersion() >= 6) checkpoint_.registrations = registrations_;
    unstored_checkpoint_.emplace(checkpoint_.index, Encode(checkpoint_));
  }
  if (!unstored_checkpoint_ || unstored_checkpoint_->first > applied_index) return;
  const Status status =
      WriteObjectBody(store_, checkpoint_key_, std::exchange(unstored_checkpoint_, {})->second,
                      archive::WriteMode::kReplace);
  if (!std::exchange(has_store_failed_, !status.IsOk()) && has_store_failed_)
    LogWarning("the standby cannot store the state of its source: {}", status.ToString());
}

}  // namespace snapshard::standby
