#include "archive/group_recovery.h"

#include <algorithm>
#include <utility>

#include "archive/log_reader.h"
#include "archive/member_restore.h"
#include "common/logging.h"
#include "datanode/group_state.h"
#include "replication/log_store.h"

namespace snapshard::archive {
namespace {

using replication::LogPosition;
using replication::LogRequirement;

struct OpenedMember {
  replication::OpenedLog opened;
  LogIndex durable_index = 0;
  LogIndex stored_index = 0;  // The store has effects of the entries up to it.
};

Result<OpenedMember> OpenMember(NodeEnvironment& environment, const ReplicationOptions& options,
                                KeyValueStoreFactory& open_store) {
  ASSIGN_OR_RETURN(const auto state, datanode::GroupState::Open(environment, open_store));
  const LogIndex durable_index = state->GetDurableIndex();
  ASSIGN_OR_RETURN(
      replication::OpenedLog opened,
      OpenLog(replication::LogDirectory(environment), options, environment.node_id.index,
              durable_index, state->GetRequiredIndex(), environment.loop.GenerateRandom() | 1));
  return OpenedMember{std::move(opened), durable_index,
                      std::max(durable_index, state->GetRequiredIndex())};
}

Status VerifyStore(NodeEnvironment& environment, KeyValueStoreFactory& open_store) {
  ASSIGN_OR_RETURN(const auto store, open_store(environment.data_directory / "store"));
  return store->VerifyChecksums();
}

// A later term proves nothing: the survivor may have been elected with two empty members.
bool FollowsCommittedWrites(LogPosition position, const LogRequirement& requirement) {
  return requirement.committed_index == 0 || (position.term == requirement.committed_term &&
                                              position.index >= requirement.committed_index);
}

bool HasCommittedWrites(const replication::RaftLog& log, LogIndex last_index,
                        const LogRequirement& requirement) {
  const LogIndex index = log.FindPossibleMatch({requirement.committed_term, last_index});
  return index < log.GetBase().index ? index >= requirement.committed_index
                                     : FollowsCommittedWrites(log.GetPosition(index), requirement);
}

Result<LogPosition> ReadPosition(LogReader& reader) {
  RETURN_IF_ERROR(reader.ReadEntry().GetStatus());
  return LogPosition{reader.GetTerm(), reader.GetIndex()};
}

// Adds the remaining entries of `reader` to `plan`.
Status AddArchivedEntries(LogReader& reader, const LogRequirement& requirement,
                          GroupRecoveryPlan& plan) {
  while (reader.GetIndex() < reader.GetEndIndex()) {
    ASSIGN_OR_RETURN(const LogPosition position, ReadPosition(reader));
    plan.has_committed_writes |= FollowsCommittedWrites(position, requirement);
  }
  plan.last_index = reader.GetIndex();
  return {};
}

// Returns nothing if the archive does not continue the member's store.
Result<std::optional<GroupRecoveryPlan>> PlanFromMember(const OpenedMember& member,
                                                        const GroupArchive* archive,
                                                        const LogRequirement& requirement) {
  const replication::RaftLog& log = member.opened.recovered.log;
  const LogPosition last = log.GetLast();
  GroupRecoveryPlan plan{.start = last,
                         .last_index = last.index,
                         .has_committed_writes = HasCommittedWrites(log, last.index, requirement)};
  if (archive == nullptr) return std::optional(plan);
  // Equal terms at one index imply equal logs up to it.
  ASSIGN_OR_RETURN(LogReader reader,
                   LogReader::Open(*archive, std::max<LogIndex>(member.durable_index, 1) - 1));
  ASSIGN_OR_RETURN(const auto later_ranges,
                   archive->ListLogRanges(std::max(last.index, reader.GetEndIndex())));
  if (!later_ranges.empty()) return std::nullopt;
  while (reader.GetIndex() < reader.GetEndIndex()) {
    ASSIGN_OR_RETURN(const LogPosition position, ReadPosition(reader));
    if (log.Contains(position)) continue;
    if (position.index <= member.stored_index) return std::nullopt;
    plan.start = log.GetPosition(position.index - 1);
    plan.has_committed_writes = FollowsCommittedWrites(position, requirement) ||
                                HasCommittedWrites(log, plan.start.index, requirement);
    RETURN_IF_ERROR(AddArchivedEntries(reader, requirement, plan));
  }
  return std::optional(plan);
}

Result<GroupRecoveryPlan> PlanFromBaseBackup(const GroupArchive& archive,
                                             const LogRequirement& requirement) {
  ASSIGN_OR_RETURN(const std::vector<Manifest> parts, archive.ListManifests());
  const Manifest part = parts.empty() ? Manifest() : parts.back();
  // If no entry follows the checkpoint, the registered term is at least that of its last one.
  GroupRecoveryPlan plan{.base_backup = part,
                         .start = {part.index == 0 ? 0 : requirement.registered_term, part.index},
                         .has_committed_writes = part.index >= requirement.committed_index};
  ASSIGN_OR_RETURN(LogReader reader, LogReader::Open(archive, part.index));
  RETURN_IF_ERROR(reader.GetGap());
  if (reader.GetIndex() < reader.GetEndIndex()) {
    ASSIGN_OR_RETURN(const LogPosition position, ReadPosition(reader));
    if (part.index > 0) plan.start.term = position.term;
    plan.has_committed_writes |= FollowsCommittedWrites(position, requirement);
  }
  RETURN_IF_ERROR(AddArchivedEntries(reader, requirement, plan));
  plan.has_committed_writes &= plan.last_index >= part.required_index;
  return plan;
}

// Appends committed entries in frames. A failure of the disk calls `stop_node`.
class LogExtender {
 public:
  LogExtender(NodeEnvironment& environment, const ReplicationOptions& options,
              replication::LogTail tail, LogPosition start, bool is_reset)
      : store_(environment.loop, replication::LogDirectory(environment), options, std::move(tail),
               [&environment](const Status& status) { environment.stop_node(status); }),
        flushed_(environment.loop),
        max_frame_size_(options.max_batch_size),
        written_position_(start),
        is_reset_(is_reset) {}

  LogIndex GetLastIndex() const { return written_position_.index + entries_.size(); }

  Task<> AppendEntry(Term term, std::string_view payload) {
    size_ += replication::GetEntrySize({term, payload});
    entries_.push_back({term, std::string(payload)});
    if (size_ >= max_frame_size_) co_await WriteFrame();
  }

  Task<> WriteFrame() {
    replication::LogWrite write{std::exchange(is_reset_, false), written_position_, GetLastIndex()};
    for (const LogEntry& entry : entries_) write.entries.push_back({entry.term, entry.payload});
    store_.Append(write, [this] { flushed_.NotifyAll(); });
    written_position_ = write.GetLastPosition();
    entries_.clear();
    size_ = 0;
    co_await flushed_.Wait();
  }

 private:
  replication::LogStore store_;
  Condition flushed_;
  const size_t max_frame_size_;
  LogPosition written_position_;
  bool is_reset_;
  std::vector<LogEntry> entries_;
  size_t size_ = 0;
};

}  // namespace

Result<GroupRecoveryPlan> PlanGroupRecovery(NodeEnvironment& environment,
                                            const ReplicationOptions& options,
                                            KeyValueStoreFactory& open_store,
                                            const GroupArchive* archive,
                                            const LogRequirement& requirement) {
  const Status store_status = VerifyStore(environment, open_store);
  if (!store_status.HasCode(sql_state::kDataCorrupted)) RETURN_IF_ERROR(store_status);
  ASSIGN_OR_RETURN(const OpenedMember member, OpenMember(environment, options, open_store));
  const replication::RecoveredLog& recovered = member.opened.recovered;
  // The new members must copy the store, unless the log starts at index 1.
  if (!store_status.IsOk() && recovered.log.GetBase().index > 0) {
    LogWarning("the store is damaged: {}", store_status.ToString());
  } else if (!recovered.lost_position) {
    ASSIGN_OR_RETURN(const auto plan, PlanFromMember(member, archive, requirement));
    if (plan) return *plan;
  }
  return archive == nullptr ? GroupRecoveryPlan() : PlanFromBaseBackup(*archive, requirement);
}

Task<Status> RecoverGroupLog(NodeEnvironment& environment, const ReplicationOptions& options,
                             KeyValueStoreFactory& open_store, const GroupArchive* archive,
                             const LogRequirement& requirement, const GroupRecoveryPlan& plan) {
  CHECK(plan.has_committed_writes);
  if (plan.base_backup && plan.base_backup->number > 0)
    CO_RETURN_IF_ERROR(InstallBaseBackup(environment, open_store, *archive, *plan.base_backup));
  // This saves the generations, so the lost members are refused before the log changes.
  CO_ASSIGN_OR_RETURN(OpenedMember member, OpenMember(environment, options, open_store));
  LogExtender log(environment, options, std::move(member.opened.tail), plan.start,
                  /*is_reset=*/plan.base_backup.has_value());
  Term term = std::max(member.opened.recovered.state.term, requirement.registered_term);
  if (plan.start.index < plan.last_index) {
    CO_ASSIGN_OR_RETURN(LogReader reader, LogReader::Open(*archive, plan.start.index));
    while (reader.GetIndex() < plan.last_index) {
      CO_ASSIGN_OR_RETURN(const std::string_view payload, reader.ReadEntry());
      term = std::max(term, reader.GetTerm());
      co_await log.AppendEntry(reader.GetTerm(), payload);
    }
  }
  // Empty entries take the indexes that the managers' steps refer to. A restore of such a step
  // would otherwise get later decisions.
  do {
    co_await log.AppendEntry(term + 1, {});
  } while (log.GetLastIndex() < requirement.restore_index);
  co_await log.WriteFrame();
  co_return replication::LogDirectory(environment)
      .WriteState({term + 1, options.member_generations, log.GetLastIndex()});
}

}  // namespace snapshard::archive
