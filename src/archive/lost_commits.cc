#include "archive/lost_commits.h"

#include <map>

#include "archive/archive_end.h"
#include "archive/log_reader.h"
#include "datanode/log_record.h"
#include "storage/write_set.h"

namespace snapshard::archive {
namespace {

using Visitor = absl::FunctionRef<Status(const LostCommit&)>;
using CommitMap = std::map<TransactionId, LostCommit>;

void AddRequest(const session_protocol::Commit& commit, const manager::ManagerState& state,
                CommitMap& requests) {
  if (!state.IsInFlight(commit.transaction_id)) return;
  LostCommit& request = requests[commit.transaction_id] = {commit.transaction_id};
  for (const session_protocol::WritePosition& position : commit.write_positions)
    request.groups.push_back(position.group);
}

// Returns the state at the end of the managers' archived log.
Result<manager::ManagerState> VisitRecordedCommits(const GroupArchive& archive,
                                                   const RestorePlan& plan, Visitor visit) {
  ASSIGN_OR_RETURN(
      const auto backup,
      ReadObject<Manifest>(archive.GetStore(), archive.GetManifestKey(plan.backup_number)));
  ASSIGN_OR_RETURN(auto state, ReadObject<manager::ManagerState>(archive.GetStore(),
                                                                 archive.GetChunkKey(backup, 0)));
  CommitMap requests;
  for (const auto& commit : state.ListDeferredCommits()) AddRequest(commit, state, requests);
  ASSIGN_OR_RETURN(LogReader reader, LogReader::Open(archive, backup.index));
  while (reader.GetIndex() < reader.GetEndIndex()) {
    ASSIGN_OR_RETURN(const std::string_view payload, reader.ReadEntry());
    const std::vector<manager::Command> commands = manager::DecodeStep(payload);
    for (const manager::Command& command : commands) {
      if (const auto* batch = std::get_if<manager::Batch>(&command)) {
        for (const auto& commit : batch->commits) AddRequest(commit, state, requests);
      }
    }
    for (const TransactionId id : state.ApplyStep(commands).aborted_ids) requests.erase(id);
    for (auto& [id, commit] : requests) {
      if (state.IsInFlight(id) || reader.GetIndex() <= plan.manager_cut.last_index) continue;
      commit.time = FindStepTime(commands);
      RETURN_IF_ERROR(visit(commit));
    }
    std::erase_if(requests, [&](const auto& entry) { return !state.IsInFlight(entry.first); });
  }
  return state;
}

// Updates `commits` by the records after `cut` of the transactions that `state` has not finished.
Status AddLaterRecords(const GroupArchive& archive, LogCut cut, const manager::ManagerState& state,
                       CommitMap& commits) {
  const auto add_record = [&](TransactionId id, bool is_commit) {
    if (id < state.GetXmax() && !state.IsInFlight(id)) return;
    LostCommit& commit = commits.try_emplace(id, LostCommit{id, false}).first->second;
    commit.is_outcome_known |= is_commit;
    if (commit.groups.empty() || commit.groups.back() != archive.GetGroup())
      commit.groups.push_back(archive.GetGroup());
  };
  const Overloaded visit_record{
      [&](const datanode::PrepareRecord& record) { add_record(record.transaction_id, false); },
      [&](const datanode::SpillRecord& record) { add_record(record.transaction_id, false); },
      [&](const datanode::DecisionRecord& record) {
        if (record.is_committed) add_record(record.transaction_id, true);
      },
      [](const auto& /*record*/) {}};
  ASSIGN_OR_RETURN(LogReader reader, LogReader::Open(archive, cut.last_index));
  while (reader.GetIndex() < reader.GetEndIndex()) {
    ASSIGN_OR_RETURN(const std::string_view payload, reader.ReadEntry());
    VisitRecords<datanode::LogRecord>(
        payload, [&](const datanode::LogRecord& record) { std::visit(visit_record, record); });
  }
  return {};
}

}  // namespace

Status VisitLostCommits(const GroupArchive& manager_archive, const RestorePlan& plan,
                        Visitor visit) {
  ASSIGN_OR_RETURN(const manager::ManagerState state,
                   VisitRecordedCommits(manager_archive, plan, visit));
  CommitMap commits;
  // Their writes may precede the cut.
  const Snapshot snapshot = state.BuildSnapshot();
  for (const TransactionId id : snapshot.ListInFlightIds()) commits[id] = {id, false};
  for (size_t group = 0; group < plan.group_cuts.size(); ++group) {
    RETURN_IF_ERROR(
        AddLaterRecords(manager_archive.GetDataArchive(group, plan.group_incarnations[group]),
                        plan.group_cuts[group], state, commits));
  }
  for (const auto& [id, commit] : commits) RETURN_IF_ERROR(visit(commit));
  return {};
}

}  // namespace snapshard::archive
