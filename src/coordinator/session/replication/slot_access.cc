#include "coordinator/session/replication/slot_access.h"

namespace snapshard {
namespace {

using Action = change_log_protocol::ChangeSlot::Action;
using changelog::OwnedSlot;

// The release by a consumer that has just disconnected takes up to this long.
constexpr Duration kAcquisitionTimeout = std::chrono::seconds(1);

auto BeginSeparateTransaction(SessionState& session) {
  return session.interrupter.RunInterruptibly(session.host.GetTransactionService().Begin());
}

Task<Result<SnapshotVersion>> ReadCurrentVersion(SessionState& session) {
  CO_ASSIGN_OR_RETURN(const auto transaction, co_await BeginSeparateTransaction(session));
  co_return transaction->GetSnapshot().GetVersion();
}

}  // namespace

Status CheckCanReplicate(SessionState& session, const sql::Catalog& catalog) {
  RETURN_IF_ERROR(session.roles.CheckRolesExist(catalog, session.variables));
  const sql::AccessContext& access = session.GetAccessContext();
  const sql::RoleDefinition* role = catalog.FindRole(access.role);
  if (sql::IsSuperuser(catalog, access) || (role != nullptr && role->can_replicate)) return {};
  return MakeError(sql_state::kInsufficientPrivilege,
                   "must be superuser or replication role to use replication slots");
}

Task<CatalogCache::CatalogResult> AuthorizeReplication(SessionState& session) {
  if (session.block.GetDatabaseId() != sql::kDatabaseId) {
    co_return MakeError(sql_state::kFeatureNotSupported,
                        R"(replication slots are supported only in database "{}")",
                        session.host.GetOptions().database_name);
  }
  CO_ASSIGN_OR_RETURN(const auto transaction, co_await BeginSeparateTransaction(session));
  CO_ASSIGN_OR_RETURN(
      auto catalog, co_await session.host.GetCatalogCache().LoadCatalog(transaction->GetCatalog()));
  CO_RETURN_IF_ERROR(CheckCanReplicate(session, *catalog));
  co_return catalog;
}

Task<Result<std::unique_ptr<OwnedSlot>>> CreateSlot(
    SessionState& session, std::string name, std::string plugin, bool is_temporary,
    Function<Task<Result<SnapshotVersion>>()> take_snapshot) {
  if (plugin != "pgoutput") {
    co_return MakeError(sql_state::kFeatureNotSupported,
                        R"(output plugin "{}" is not supported: use pgoutput)", plugin);
  }
  Interrupter& interrupter = session.interrupter;
  CO_ASSIGN_OR_RETURN(auto slot,
                      co_await interrupter.RunInterruptibly(session.host.GetSlotClient().CreateSlot(
                          std::move(name), session.identity.process_id)));
  auto read_version = take_snapshot ? take_snapshot() : ReadCurrentVersion(session);
  CO_ASSIGN_OR_RETURN(const SnapshotVersion version, co_await read_version);
  CO_RETURN_IF_ERROR(co_await interrupter.RunInterruptibly(slot->ConfirmThroughVersion(version)));
  if (!is_temporary)
    CO_RETURN_IF_ERROR(co_await interrupter.RunInterruptibly(slot->ApplyAction(Action::kPersist)));
  co_return slot;
}

Task<Result<std::unique_ptr<OwnedSlot>>> AcquireSlot(SessionState& session, std::string name,
                                                     bool waits) {
  co_return co_await session.interrupter.RunInterruptibly(session.host.GetSlotClient().AcquireSlot(
      std::move(name), session.identity.process_id, waits ? Duration::max() : kAcquisitionTimeout));
}

Task<Status> DropSlot(SessionState& session, OwnedSlot& slot) {
  co_return co_await session.interrupter.RunInterruptibly(slot.ApplyAction(Action::kDrop));
}

}  // namespace snapshard
