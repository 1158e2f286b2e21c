#include "coordinator/session/state/snapshot_sharing.h"

#include <charconv>

#include "common/cluster_version.h"
#include "common/codec.h"
#include "coordinator/session/state/latest_privileges.h"

namespace snapshard {
namespace {

// Each further attempt needs another DDL within one round trip to the manager.
constexpr int kMaxExportAttemptCount = 8;

std::string FormatIdentifier(int32_t process_id, TransactionId transaction_id) {
  return fmt::format("{}-{}", process_id, transaction_id);
}

Status CheckHasOneSnapshot(const TransactionBlock& block) {
  if (!block.IsReadCommitted()) return {};
  return MakeError(sql_state::kFeatureNotSupported,
                   "a transaction that exports or imports a snapshot must have isolation level "
                   "REPEATABLE READ");
}

// Transaction::ExposeId() would also make a report's commit depend on its manager session.
void FixSharedSnapshot(SessionState& session) {
  session.block.RecordQuery(/*accesses_tables=*/true);
  session.connection.RemoveCheckpoint();  // A retry would take another snapshot.
}

// Asks the exporter, and the manager if the exporter's coordinator has failed.
Task<Result<std::optional<SessionSnapshot>>> FindSnapshot(SessionState& session,
                                                          std::string_view identifier) {
  int32_t process_id = 0;
  TransactionId transaction_id = kInvalidTransactionId;
  const char* begin = identifier.data();
  const char* end = begin + identifier.size();
  const char* separator = std::from_chars(begin, end, process_id).ptr;
  if (separator != end) std::from_chars(separator + 1, end, transaction_id);
  std::optional<SessionSnapshot> snapshot;
  if (FormatIdentifier(process_id, transaction_id) != identifier) co_return snapshot;

  CO_ASSIGN_OR_RETURN(
      const SessionReply reply,
      co_await session.QuerySessions(SessionRequest::Kind::kGetSnapshot, process_id));
  if (reply.snapshot && reply.snapshot->transaction_id == transaction_id) co_return reply.snapshot;
  CO_ASSIGN_OR_RETURN(
      auto stored, co_await session.interrupter.RunInterruptibly(
                       session.host.GetTransactionService().FindExportedSnapshot(transaction_id)));
  const sql::RoleDefinition* role = session.GetCatalog().FindRole(session.GetAccessContext().role);
  CO_ASSIGN_OR_RETURN(const bool is_superuser, co_await IsCurrentSuperuser(session));
  if (stored && stored->process_id == process_id &&
      (stored->is_orphaned || !reply.unreachable_coordinators.empty()) &&
      ((role != nullptr && role->id == stored->login_role_id) || is_superuser)) {
    snapshot = SessionSnapshot{transaction_id, stored->catalog_version, std::move(stored->bytes)};
  }
  co_return snapshot;
}

// Whether the session may depend on an object that `undo` removes.
bool MayNeedLaterObject(SessionState& session, const CatalogDelta& undo) {
  const auto is_removed = [&](ObjectId id) {
    const auto entry = undo.definitions.find(id);
    return entry != undo.definitions.end() && entry->second == nullptr;
  };
  const sql::Catalog& catalog = session.GetCatalog();
  const sql::RoleDefinition* role = catalog.FindRole(session.GetAccessContext().role);
  return is_removed(session.roles.GetLoginRoleId()) || is_removed(catalog.GetDatabaseId()) ||
         (role != nullptr && is_removed(role->id)) ||
         !session.block.GetTemporaryObjects().IsEmpty() || catalog.HasUncommittedChange();
}

// Returns the catalog of `exported`, from the newer one of the session's own snapshot.
Task<Result<std::shared_ptr<const CatalogImage>>> FindCatalog(SessionState& session,
                                                              const SessionSnapshot& exported) {
  const std::shared_ptr<const CatalogImage> own = session.block.GetTransaction().GetCatalog();
  if (own->version == exported.catalog_version) co_return own;
  CO_ASSIGN_OR_RETURN(
      auto stored,
      co_await session.interrupter.RunInterruptibly(
          session.host.GetTransactionService().FindExportedSnapshot(exported.transaction_id)));
  if (!stored || !stored->catalog_undo || stored->catalog_version != exported.catalog_version ||
      own->version < exported.catalog_version ||
      MayNeedLaterObject(session, *stored->catalog_undo)) {
    co_return MakeError(sql_state::kSerializationFailure,
                        "the schema has changed since the snapshot was exported");
  }
  auto catalog = std::make_shared<CatalogImage>(*own);
  stored->catalog_undo->base_version = own->version;
  catalog->ApplyDelta(*stored->catalog_undo);
  co_return std::shared_ptr<const CatalogImage>(std::move(catalog));
}

}  // namespace

Result<std::string> ExportSnapshot(SessionState& session) {
  RETURN_IF_ERROR(CheckHasOneSnapshot(session.block));
  RETURN_IF_ERROR(session.block.EndOneShot());
  FixSharedSnapshot(session);
  return FormatIdentifier(session.identity.process_id, session.block.GetTransaction().GetId());
}

Task<Result<std::string>> ExportSnapshotDurably(SessionState& session) {
  CO_ASSIGN_OR_RETURN(std::string identifier, ExportSnapshot(session));
  const Transaction& transaction = session.block.GetTransaction();
  const Snapshot& snapshot = transaction.GetSnapshot();
  ExportedSnapshot exported{.transaction_id = transaction.GetId(),
                            .process_id = session.identity.process_id,
                            .login_role_id = session.roles.GetLoginRoleId(),
                            .pin = {snapshot.GetVersion(), snapshot.GetXmax()},
                            .catalog_version = transaction.GetCatalog()->version,
                            .bytes = Encode(snapshot)};
  TransactionService& service = session.host.GetTransactionService();
  // The manager discards an undo that misses a change, and its reply brings that change.
  for (int attempt = 0; attempt < kMaxExportAttemptCount; ++attempt) {
    const SnapshotVersion known_version = service.GetCachedCatalog()->version;
    if (GetActiveClusterVersion() >= 6)
      exported.catalog_undo = transaction.GetCatalog()->ComputeDelta(*service.GetCachedCatalog());
    if (exported.ComputeCatalogUndoSize() > ExportedSnapshot::kMaxCatalogUndoSize)
      exported.catalog_undo.reset();
    CO_RETURN_IF_ERROR(
        co_await session.interrupter.RunInterruptibly(service.StoreExportedSnapshot(exported)));
    if (!exported.catalog_undo || service.GetCachedCatalog()->version == known_version) break;
  }
  co_return identifier;
}

Task<Status> ImportSnapshot(SessionState& session, std::string identifier) {
  TransactionBlock& block = session.block;
  if (block.AreModesFixed()) {
    co_return MakeError(sql_state::kActiveSqlTransaction,
                        "SET TRANSACTION SNAPSHOT must be called before any query");
  }
  CO_RETURN_IF_ERROR(CheckHasOneSnapshot(block));
  CO_RETURN_IF_ERROR(block.SetModes({.is_read_only = true}));
  // The own snapshot is newer, so this loop knows every primary that the imported one needs.
  if (block.NeedsSnapshot()) CO_RETURN_IF_ERROR(co_await block.TakeSnapshot());
  CO_RETURN_IF_ERROR(block.EndOneShot());
  CO_ASSIGN_OR_RETURN(const auto exported, co_await FindSnapshot(session, identifier));
  if (!exported) {
    co_return MakeError(sql_state::kInvalidParameterValue, R"(invalid snapshot identifier: "{}")",
                        identifier);
  }
  CO_ASSIGN_OR_RETURN(auto catalog, co_await FindCatalog(session, *exported));
  CO_ASSIGN_OR_RETURN(Snapshot snapshot, Decode<Snapshot>(exported->bytes));
  FixSharedSnapshot(session);
  block.RecordSnapshotImport();
  block.GetTransaction().ImportSnapshot(std::move(snapshot), std::move(catalog));
  co_return co_await block.AdoptSnapshotCatalog();
}

}  // namespace snapshard
