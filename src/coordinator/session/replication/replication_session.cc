#include "coordinator/session/replication/replication_session.h"

#include "coordinator/session/replication/change_stream.h"
#include "coordinator/session/replication/slot_access.h"
#include "coordinator/session/state/snapshot_sharing.h"
#include "pgwire/message_writer.h"

namespace snapshard {
namespace {

using BlockState = TransactionBlock::State;

struct ResultField {
  std::string name;
  std::optional<std::string> text;
  sql::Type type = sql::TypeId::kText;
};

void WriteSingleRow(std::string& output, const std::vector<ResultField>& fields) {
  std::vector<pgwire::FieldDescription> descriptions;
  descriptions.reserve(fields.size());
  for (const ResultField& field : fields)
    descriptions.push_back(
        {.name = field.name, .type_oid = field.type.GetOid(), .type_size = field.type.GetSize()});
  pgwire::WriteRowDescription(output, descriptions, {});
  pgwire::MessageWriter row(output, pgwire::backend::kDataRow);
  row.WriteInteger<uint16_t>(fields.size());
  for (const ResultField& field : fields) row.WriteValue(field.text);
}

Status CheckSnapshotAction(std::string_view action, const TransactionBlock& block) {
  if (action == "export" && (block.IsInBlock() || block.AreModesFixed())) {
    return MakeError(
        sql_state::kActiveSqlTransaction,
        "CREATE_REPLICATION_SLOT ... (SNAPSHOT 'export') must not be called inside a transaction");
  }
  if (action == "use" && (!block.IsInBlock() || block.IsReadCommitted() || block.AreModesFixed())) {
    return MakeError(
        sql_state::kObjectNotInPrerequisiteState,
        "CREATE_REPLICATION_SLOT ... (SNAPSHOT 'use') must be called in a REPEATABLE READ "
        "transaction, before any query");
  }
  if (action == "export" || action == "use" || action == "nothing") return {};
  return MakeError(sql_state::kInvalidParameterValue,
                   R"(unrecognized value for CREATE_REPLICATION_SLOT option "snapshot": "{}")",
                   action);
}

}  // namespace

bool ReplicationSession::HasExportedSnapshot() const {
  const Transaction* transaction = session_.block.FindTransaction();
  return transaction != nullptr && transaction->GetId() == exporting_id_;
}

void ReplicationSession::ReleaseExportedSnapshot() {
  if (HasExportedSnapshot()) session_.block.RollBack();
}

Task<Status> ReplicationSession::RunCommand(std::string_view text) {
  CO_ASSIGN_OR_RETURN(const ReplicationCommand command, ParseReplicationCommand(text));
  session_.SetStatementText(std::make_shared<const std::string>(text));
  TransactionBlock& block = session_.block;
  if (block.GetState() == BlockState::kFailed) {
    co_return MakeError(
        sql_state::kInFailedSqlTransaction,
        "current transaction is aborted, commands ignored until end of transaction block");
  }
  CO_RETURN_IF_ERROR(co_await session_.PreventRetry());
  CO_ASSIGN_OR_RETURN(const auto catalog, co_await AuthorizeReplication(session_));
  auto run_command = command.kind == ReplicationCommand::Kind::kIdentifySystem ? IdentifySystem()
                     : command.kind == ReplicationCommand::Kind::kCreateSlot
                         ? RunCreateSlot(command)
                         : RunOnSlot(command, *catalog);
  CO_RETURN_IF_ERROR(co_await run_command);
  if (block.GetState() == BlockState::kImplicit && !HasExportedSnapshot())
    CO_RETURN_IF_ERROR(co_await block.Commit());
  pgwire::WriteCommandComplete(session_.connection.GetOutput(), command.tag);
  co_return Status();
}

Task<Status> ReplicationSession::IdentifySystem() {
  CO_ASSIGN_OR_RETURN(const auto reply, co_await session_.interrupter.RunInterruptibly(
                                            session_.host.GetSlotClient().ListSlots()));
  WriteSingleRow(session_.connection.GetOutput(),
                 {{"systemid", fmt::to_string(session_.host.GetOptions().cluster_id)},
                  {"timeline", "1", sql::TypeId::kInt4},
                  {"xlogpos", FormatLsn(reply.end_lsn)},
                  {"dbname", session_.identity.database}});
  co_return Status();
}

Task<Result<SnapshotVersion>> ReplicationSession::TakeSlotSnapshot() {
  CO_RETURN_IF_ERROR(co_await session_.block.TakeSnapshot());
  CO_RETURN_IF_ERROR(ExportSnapshot(session_).GetStatus());  // It fixes the snapshot.
  co_return session_.block.GetTransaction().GetSnapshot().GetVersion();
}

Task<Status> ReplicationSession::RunCreateSlot(ReplicationCommand command) {
  const std::string action = command.options.try_emplace("snapshot", "export").first->second;
  for (const auto& [name, text] : command.options) {
    // There are no prepared transactions to decode.
    if (name != "snapshot" && name != "two_phase")
      co_return MakeError(sql_state::kSyntaxError, "unrecognized option: {}", name);
  }
  TransactionBlock& block = session_.block;
  CO_RETURN_IF_ERROR(CheckSnapshotAction(action, block));
  if (action == "export")
    CO_RETURN_IF_ERROR(
        block.SetModes({.isolation_level = "repeatable read", .is_read_only = true}));
  Function<Task<Result<SnapshotVersion>>()> take_snapshot;
  if (action != "nothing") take_snapshot = [this] { return TakeSlotSnapshot(); };
  CO_ASSIGN_OR_RETURN(auto slot,
                      co_await CreateSlot(session_, command.slot_name, command.plugin,
                                          command.is_temporary, std::move(take_snapshot)));
  std::optional<std::string> snapshot_name;
  if (action == "export") {
    CO_ASSIGN_OR_RETURN(snapshot_name, ExportSnapshot(session_));
    exporting_id_ = block.GetTransaction().GetId();
  }
  WriteSingleRow(session_.connection.GetOutput(),
                 {{"slot_name", command.slot_name},
                  {"consistent_point", FormatLsn(slot->GetSlot().confirmed.lsn)},
                  {"snapshot_name", snapshot_name},
                  {"output_plugin", command.plugin}});
  if (command.is_temporary) temporary_slots_[command.slot_name] = std::move(slot);
  co_return Status();
}

Task<Status> ReplicationSession::RunOnSlot(const ReplicationCommand& command,
                                           const sql::Catalog& catalog) {
  const auto temporary = temporary_slots_.find(command.slot_name);
  std::unique_ptr<changelog::OwnedSlot> acquired_slot;
  if (temporary == temporary_slots_.end()) {
    CO_ASSIGN_OR_RETURN(acquired_slot,
                        co_await AcquireSlot(session_, command.slot_name, command.waits));
  }
  changelog::OwnedSlot& slot = acquired_slot != nullptr ? *acquired_slot : *temporary->second;
  if (command.kind == ReplicationCommand::Kind::kStartReplication)
    co_return co_await StreamChanges(session_, catalog, slot, command);
  CO_RETURN_IF_ERROR(co_await DropSlot(session_, slot));
  temporary_slots_.erase(command.slot_name);
  co_return Status();
}

}  // namespace snapshard
