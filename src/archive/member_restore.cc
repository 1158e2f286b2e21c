#include "archive/member_restore.h"

#include "archive/log_reader.h"
#include "archive/open_writes.h"
#include "datanode/group_state.h"
#include "manager/manager_store.h"
#include "replication/log_builder.h"
#include "txn/standby_marker.h"

namespace snapshard::archive {
namespace {

constexpr Duration kBacklogPollInterval = std::chrono::milliseconds(1);

class DataReplay {
 public:
  using State = datanode::GroupState;

  static void ApplyEntry(State& state, LogIndex index, std::string_view payload) {
    state.Apply(index, payload);
  }
  static bool IsBacklogged(const State& state, size_t max_size) {
    return state.GetBacklogSize() > max_size;
  }
  static std::vector<std::string> BuildFinalEntries(const State& /*state*/,
                                                    const RestorePlan& /*plan*/) {
    return {};
  }
};

class ManagerReplay {
 public:
  using State = manager::ManagerStore;

  static void ApplyEntry(State& state, LogIndex index, std::string_view payload) {
    state.ApplyStep(index, manager::DecodeStep(payload));
  }
  static bool IsBacklogged(const State& state, size_t /*max_size*/) { return state.IsSaving(); }

  // They abort the source's transactions, release its snapshots, locks and slots, and skip its
  // later IDs and sequence values. They also add or remove the marker of a standby.
  static std::vector<std::string> BuildFinalEntries(const State& store, const RestorePlan& plan) {
    auto state = *Decode<manager::ManagerState>(Encode(store.GetState()));
    std::vector<std::string> entries;
    const auto add_step = [&](const manager::Command& command) {
      entries.push_back(Encode(command));
      return state.ApplyStep({&command, 1});
    };
    const auto remove_session = [&](manager::SessionId session_id) {
      add_step(manager::ExpireSession{session_id});
      add_step(manager::ForgetSession{session_id});
    };
    for (const auto& [session_id, session] : store.GetState().GetSessions())
      remove_session(session_id);
    const manager::SessionId session_id = add_step(manager::OpenSession{}).opened_session_ids[0];
    add_step(manager::Batch{.session_id = session_id, .sequence = 1, .min_xmax = plan.first_id});
    uint64_t batch_count = 1;
    for (const SequenceOperation& operation : plan.sequence_operations) {
      add_step(manager::Batch{
          .session_id = session_id, .sequence = ++batch_count, .sequence_operations = {operation}});
    }
    if (plan.target.is_standby != IsStandby(state.GetCatalog().GetImage())) {
      const session_protocol::Commit commit{.transaction_id = state.GetXmax(),
                                            .base_version = state.GetVersion(),
                                            .catalog_change = std::make_shared<CatalogChange>(
                                                BuildStandbyMarkerChange(plan.target.is_standby))};
      add_step(
          manager::Batch{.session_id = session_id, .sequence = ++batch_count, .begin_count = 1});
      add_step(
          manager::Batch{.session_id = session_id, .sequence = ++batch_count, .commits = {commit}});
    }
    remove_session(session_id);
    for (const auto& slot : store.GetState().GetChangeLog().GetSlots()) {
      using change_log_protocol::ChangeSlot;
      add_step(ChangeSlot{ChangeSlot::Action::kDrop, slot.id});
    }
    // The new cluster has only the groups of the map.
    if (const auto layout = state.GetLayout(); layout != nullptr) {
      using Action = manager::ChangeLayout::Action;
      if (layout->IsInPhase(ResizePhase::kCopying)) {
        add_step(manager::ChangeLayout{Action::kCancel, layout->revision});
      } else if (layout->GetActiveGroupCount() > layout->map.group_count) {
        add_step(manager::ChangeLayout{Action::kAdvance, layout->revision});
      }
    }
    return entries;
  }
};

// An added group may have no part in the plan's base backup, or only one that follows its cut.
Result<Manifest> ReadRestoredPart(const GroupArchive& archive, const RestorePlan& plan) {
  if (!archive.IsManagerArchive()) {
    ASSIGN_OR_RETURN(
        const auto part,
        archive.FindLastPart(plan.backup_number, plan.group_cuts[archive.GetGroup()].last_index));
    if (part) return *part;
  }
  return ReadObject<Manifest>(archive.GetStore(), archive.GetManifestKey(plan.backup_number));
}

// The member applies these entries again when it starts.
Status WriteLog(NodeEnvironment& environment, const ReplicationOptions& options, LogReader reader,
                LogCut cut, std::vector<std::string> final_entries) {
  ASSIGN_OR_RETURN(auto builder, replication::LogBuilder::Create(environment, options,
                                                                 {cut.term, reader.GetIndex()}));
  while (reader.GetIndex() < cut.last_index) {
    ASSIGN_OR_RETURN(const std::string_view payload, reader.ReadEntry());
    RETURN_IF_ERROR(builder.AppendEntry(std::string(payload)));
  }
  for (std::string& payload : final_entries)
    RETURN_IF_ERROR(builder.AppendEntry(std::move(payload)));
  return builder.WriteFrame();
}

template <typename Replay>
Task<Status> ReplayLog(NodeEnvironment& environment, const ReplicationOptions& options,
                       KeyValueStoreFactory& open_store, const GroupArchive& archive,
                       const RestorePlan& plan, LogCut cut) {
  CO_ASSIGN_OR_RETURN(const auto state, Replay::State::Open(environment, open_store));
  CO_ASSIGN_OR_RETURN(LogReader reader, LogReader::Open(archive, state->GetDurableIndex()));
  std::optional<OpenWrites> open_writes;
  if constexpr (std::same_as<Replay, DataReplay>) {
    if (plan.target.is_standby) open_writes = StartOpenWrites(*state);
  }
  size_t size_since_turn = 0;
  size_t size_since_flush = 0;
  while (reader.GetIndex() < cut.last_index) {
    CO_ASSIGN_OR_RETURN(const std::string_view payload, reader.ReadEntry());
    Replay::ApplyEntry(*state, reader.GetIndex(), payload);
    size_since_turn += payload.size();
    if (size_since_turn < options.max_batch_size / 4) continue;
    size_since_flush += std::exchange(size_since_turn, 0);
    if (size_since_flush >= options.flush_request_size) {
      size_since_flush = 0;
      state->RequestFlush();
    }
    co_await Sleep(environment.loop, Duration::zero());
    while (Replay::IsBacklogged(*state, options.flush_request_size / 2))
      co_await Sleep(environment.loop, kBacklogPollInterval);
  }
  if constexpr (std::same_as<Replay, DataReplay>) {
    if (open_writes) {
      while (!state->GetPendingSpills().empty())
        co_await Sleep(environment.loop, kBacklogPollInterval);
      CO_RETURN_IF_ERROR(
          StoreOpenWrites(*state, *std::move(open_writes), archive.GetStore(),
                          GetOpenWritesKey(environment.cluster_id, archive.GetGroup())));
    }
  }
  CO_ASSIGN_OR_RETURN(LogReader tail_reader, LogReader::Open(archive, state->GetDurableIndex()));
  co_return WriteLog(environment, options, std::move(tail_reader), cut,
                     Replay::BuildFinalEntries(*state, plan));
}

}  // namespace

Status InstallBaseBackup(NodeEnvironment& environment, KeyValueStoreFactory& open_store,
                         const GroupArchive& archive, const Manifest& manifest) {
  const Path directory = environment.data_directory / "base-backup";
  RETURN_IF_ERROR(environment.file_system.CreateDirectories(directory));
  RETURN_IF_ERROR(VisitChunks(archive, manifest, [&](const StoredChunk& chunk) -> Status {
    ASSIGN_OR_RETURN(const auto file,
                     environment.file_system.OpenFile(
                         directory / Path(chunk.file_name).filename(),
                         chunk.offset == 0 ? OpenMode::kCreate : OpenMode::kExisting));
    return file->Write(chunk.offset, chunk.bytes);
  }));
  ASSIGN_OR_RETURN(const auto store, open_store(environment.data_directory / "store"));
  return store->InstallCheckpoint(directory);
}

Task<Status> RestoreMember(NodeEnvironment& environment, const ReplicationOptions& options,
                           KeyValueStoreFactory& open_store, ObjectStore& store,
                           const RestorePlan& plan) {
  const NodeId member = environment.node_id;
  const GroupArchive archive(
      store, plan.source_cluster_id, member,
      member.role == NodeRole::kData ? plan.group_incarnations[member.group] : 0);
  if (member.role == NodeRole::kManager || !plan.group_cuts[member.group].starts_empty) {
    CO_ASSIGN_OR_RETURN(const Manifest manifest, ReadRestoredPart(archive, plan));
    CO_RETURN_IF_ERROR(InstallBaseBackup(environment, open_store, archive, manifest));
  }
  if (member.role == NodeRole::kManager) {
    co_return co_await ReplayLog<ManagerReplay>(environment, options, open_store, archive, plan,
                                                plan.manager_cut);
  }
  co_return co_await ReplayLog<DataReplay>(environment, options, open_store, archive, plan,
                                           plan.group_cuts[member.group]);
}

Status VisitChunks(const GroupArchive& archive, const Manifest& manifest,
                   absl::FunctionRef<Status(const StoredChunk&)> visit) {
  Manifest attempt{.number = manifest.number, .attempt_id = manifest.attempt_id};
  uint64_t chunk_index = 1;
  for (const auto& [name, size, chunks] : manifest.files) {
    if (chunks) {
      attempt = {.number = chunks->backup_number, .attempt_id = chunks->attempt_id};
      chunk_index = chunks->first_index;
    }
    StoredChunk chunk{.file_name = name};
    if (size == 0) RETURN_IF_ERROR(visit(chunk));
    for (; chunk.offset < size; chunk.offset += chunk.bytes.size()) {
      chunk.key = archive.GetChunkKey(attempt, chunk_index++);
      ASSIGN_OR_RETURN(chunk.bytes, ReadObjectBody(archive.GetStore(), chunk.key));
      RETURN_IF_ERROR(visit(chunk));
    }
  }
  return {};
}

}  // namespace snapshard::archive
