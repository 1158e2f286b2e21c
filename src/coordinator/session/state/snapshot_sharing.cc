#include "coordinator/session/state/snapshot_sharing.h"

#include <charconv>

#include "common/codec.h"

namespace snapshard {
namespace {

std::string FormatIdentifier(int32_t process_id, TransactionId transaction_id) {
  return fmt::format("{}-{}", process_id, transaction_id);
}

Status CheckHasOneSnapshot(const TransactionBlock& block) {
  if (!block.IsReadCommitted()) return {};
  return MakeError(sql_state::kFeatureNotSupported,
                   "a transaction that exports or imports a snapshot must have isolation level "
                   "REPEATABLE READ");
}

}  // namespace

Result<std::string> ExportSnapshot(SessionState& session) {
  RETURN_IF_ERROR(CheckHasOneSnapshot(session.block));
  RETURN_IF_ERROR(session.block.EndWhole());
  Transaction& transaction = session.block.GetTransaction();
  session.block.RecordQuery(/*accesses_tables=*/true);
  transaction.ExposeId();  // A retry would take another snapshot.
  return FormatIdentifier(session.identity.process_id, transaction.GetId());
}

Task<Status> ImportSnapshot(SessionState& session, std::string identifier) {
  TransactionBlock& block = session.block;
  if (block.AreModesFixed()) {
    co_return MakeError(sql_state::kActiveSqlTransaction,
                        "SET TRANSACTION SNAPSHOT must be called before any query");
  }
  CO_RETURN_IF_ERROR(CheckHasOneSnapshot(block));
  if (!session.IsReadOnly()) {
    co_return MakeError(sql_state::kFeatureNotSupported,
                        "SET TRANSACTION SNAPSHOT is supported only in a READ ONLY transaction");
  }
  // The own snapshot is newer, so this loop knows every primary that the imported one needs.
  if (block.NeedsSnapshot()) CO_RETURN_IF_ERROR(co_await block.TakeSnapshot());
  CO_RETURN_IF_ERROR(block.EndWhole());
  int32_t process_id = 0;
  std::from_chars(identifier.data(), identifier.data() + identifier.size(), process_id);
  CO_ASSIGN_OR_RETURN(
      const SessionReply reply,
      co_await session.QuerySessions(SessionRequest::Kind::kGetSnapshot, process_id));
  if (!reply.snapshot ||
      FormatIdentifier(process_id, reply.snapshot->transaction_id) != identifier) {
    co_return MakeError(sql_state::kInvalidParameterValue, R"(invalid snapshot identifier: "{}")",
                        identifier);
  }
  if (reply.snapshot->catalog_version != block.GetTransaction().GetCatalog()->version) {
    co_return MakeError(sql_state::kSerializationFailure,
                        "the schema has changed since the snapshot was exported");
  }
  CO_ASSIGN_OR_RETURN(Snapshot snapshot, Decode<Snapshot>(reply.snapshot->bytes));
  session.block.RecordQuery(/*accesses_tables=*/true);
  block.GetTransaction().ImportSnapshot(std::move(snapshot));
  co_return Status();
}

}  // namespace snapshard
