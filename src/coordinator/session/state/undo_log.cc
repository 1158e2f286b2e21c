#include "coordinator/session/state/undo_log.h"

#include <algorithm>

namespace snapshard {

UndoLog::Mark UndoLog::CreateMark(Extent extent) {
  const auto& checks = effects_.pending_checks;
  return {.extent = extent,
          .variables = variables_.GetState(),
          .modes = effects_.modes,
          .pending_checks = checks != nullptr ? checks->SaveState() : sql::PendingChecks::State(),
          .channel_commands = effects_.channel_commands.SaveState(),
          .portal_serial_number = extent == Extent::kSavepoint ? portals_.RecordSavepoint() : 0,
          .sequence_values = extent == Extent::kSavepoint ? nullptr : sequences_.GetCurrentValues(),
          .output_size = connection_.GetOutput().size(),
          .irreversible_effect_count = irreversible_effect_count_};
}

void UndoLog::UndoTo(const Mark& mark) {
  if (mark.extent != Extent::kStatement) portals_.RollBackTo(mark.portal_serial_number);
  variables_.RestoreState(mark.variables);
  effects_.modes = mark.modes;
  if (effects_.pending_checks != nullptr)
    effects_.pending_checks->RestoreState(mark.pending_checks);
  effects_.channel_commands.RestoreState(mark.channel_commands);
  if (mark.extent == Extent::kSavepoint) return;

  sequences_.RestoreCurrentValues(mark.sequence_values);
  std::string& output = connection_.GetOutput();
  output.resize(std::min(output.size(), mark.output_size));
  if (mark.extent == Extent::kStatement) return;

  for (; !changes_.empty(); changes_.pop_back()) changes_.back()();
}

void UndoLog::StartAttempt(uint64_t input_position) {
  connection_.SetCheckpoint(input_position);
  attempt_mark_ = CreateMark(Extent::kAttempt);
  changes_.clear();
}

void UndoLog::RecordChange(Function<void()> undo) {
  if (!connection_.HasCheckpoint()) return DiscardChanges();
  changes_.push_back(std::move(undo));
}

void UndoLog::UndoAttempt() {
  CHECK(connection_.HasCheckpoint());
  UndoTo(attempt_mark_);
}

}  // namespace snapshard
