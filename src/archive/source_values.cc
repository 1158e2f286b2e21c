#include "archive/source_values.h"

#include <algorithm>
#include <map>
#include <optional>

#include "archive/log_reader.h"
#include "sql/catalog/sequence_skip.h"

namespace snapshard::archive {
namespace {

using manager::ManagerState;

// The furthest position of each sequence of the restored catalog in the source's later states.
class SequencePeaks {
 public:
  explicit SequencePeaks(const ManagerState& state) {
    const manager::CatalogState& catalog = state.GetCatalog();
    for (SequenceOperation& operation : sql::ListSequenceOperations(catalog.GetImage())) {
      const ObjectId id = operation.counter_id;
      operation.new_position = catalog.FindSequencePosition(id).value_or(
          operation.parameters.ConvertCounter(catalog.GetCounter(id)));
      operations_[id] = operation;
    }
  }

  void RecordPosition(ObjectId counter_id, const ManagerState& state) {
    const auto entry = operations_.find(counter_id);
    const auto position = state.GetCatalog().FindSequencePosition(counter_id);
    if (entry == operations_.end() || !position) return;
    SequenceOperation& operation = entry->second;
    if (operation.parameters.IsBehind(*operation.new_position, *position))
      operation.new_position = position;
  }
  void RecordPositions(const ManagerState& state) {
    for (const auto& [counter_id, operation] : operations_) RecordPosition(counter_id, state);
  }

  // Whether a sequence was dropped, restarted or set back between the two states, so that
  // `later_state` may lack its furthest position.
  bool HasLostPosition(const ManagerState& state, const ManagerState& later_state) const {
    return std::ranges::any_of(operations_, [&](const auto& entry) {
      const auto& [counter_id, operation] = entry;
      const auto get_version = [&](const ManagerState& candidate) {
        return candidate.GetCatalog().GetImage().GetDefinitionVersion(operation.sequence_id);
      };
      const auto position = later_state.GetCatalog().FindSequencePosition(counter_id);
      return get_version(state) != get_version(later_state) ||
             (position && position->rewind && position->rewind->version > state.GetVersion());
    });
  }

  std::vector<SequenceOperation> BuildOperations() const {
    std::vector<SequenceOperation> operations;
    for (auto [counter_id, operation] : operations_) {
      operation.new_position =
          sql::SkipUnarchivedValues(operation.parameters, *operation.new_position);
      operations.push_back(operation);
    }
    return operations;
  }

 private:
  std::map<ObjectId, SequenceOperation> operations_;  // By counter ID.
};

// Applies the steps after `index` up to `last_index` or the end of the log, and advances `index`.
Status ReplaySteps(const GroupArchive& archive, LogIndex last_index, LogIndex& index,
                   ManagerState& state, std::optional<SequencePeaks>& peaks) {
  ASSIGN_OR_RETURN(LogReader reader, LogReader::Open(archive, index));
  for (; index < std::min(last_index, reader.GetEndIndex()); ++index) {
    ASSIGN_OR_RETURN(const std::string_view payload, reader.ReadEntry());
    const std::vector<manager::Command> commands = manager::DecodeStep(payload);
    state.ApplyStep(commands);
    for (const manager::Command& command : commands) {
      if (!peaks) continue;
      for (const ObjectId counter_id : manager::ListMovedSequences(command))
        peaks->RecordPosition(counter_id, state);
    }
  }
  return {};
}

// Damage after the cut must not prevent the restore.
Status IgnoreDamage(const Status& status) { return IsDamageOrLoss(status) ? Status() : status; }

}  // namespace

Status SkipSourceValues(const GroupArchive& manager_archive, RestorePlan& plan) {
  ASSIGN_OR_RETURN(const std::vector<Manifest> backups, manager_archive.ListManifests());
  const bool moves_sequences = !plan.target.is_standby && GetActiveClusterVersion() >= 6;
  ManagerState state;
  LogIndex index = 0;
  std::optional<SequencePeaks> peaks;
  for (const Manifest& backup : backups) {
    if (backup.number < plan.backup_number) continue;
    Result<ManagerState> backup_state = ReadObject<ManagerState>(
        manager_archive.GetStore(), manager_archive.GetChunkKey(backup, 0));
    const bool is_restored = backup.number == plan.backup_number;
    if (!is_restored && (IsDamageOrLoss(backup_state.GetStatus()) || backup.index <= index))
      continue;
    RETURN_IF_ERROR(backup_state.GetStatus());
    if (peaks && peaks->HasLostPosition(state, *backup_state))
      RETURN_IF_ERROR(
          IgnoreDamage(ReplaySteps(manager_archive, backup.index, index, state, peaks)));
    state = *std::move(backup_state);
    index = backup.index;
    if (peaks) peaks->RecordPositions(state);
    if (!is_restored || !moves_sequences) continue;
    const LogIndex cut_index = plan.manager_cut.last_index;
    RETURN_IF_ERROR(ReplaySteps(manager_archive, cut_index, index, state, peaks));
    if (index < cut_index) return manager_archive.MakeGapError({index + 1, cut_index});
    peaks.emplace(state);
  }
  RETURN_IF_ERROR(IgnoreDamage(ReplaySteps(manager_archive, UINT64_MAX, index, state, peaks)));
  plan.first_id = std::max(plan.first_id, state.GetXmax());
  if (peaks) plan.sequence_operations = peaks->BuildOperations();
  return {};
}

}  // namespace snapshard::archive
