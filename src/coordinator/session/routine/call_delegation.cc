#include "coordinator/session/routine/call_delegation.h"

#include "common/metrics.h"
#include "coordinator/session/query/query_execution.h"
#include "coordinator/session/state/memory_limit.h"
#include "sql/functions/ascii_variants.h"
#include "txn/call_access.h"
#include "txn/standby_marker.h"

namespace snapshard {
namespace {

Counter delegated_call_counter("coordinator_delegated_calls_total",
                               "Calls of routines that a data node has run to their end.");
Counter outdated_call_counter("coordinator_outdated_calls_total",
                              "Delegated calls that were repeated under a newer snapshot.");
Counter declined_call_counter("coordinator_declined_calls_total",
                              "Delegated calls that were repeated on the coordinator.");

// Returns nothing if they exceed kMaxCallValueSize.
std::optional<std::string> EncodeArguments(SessionState& session, const sql::FunctionCall& call) {
  size_t size = 0;
  for (const sql::Value& value : call.arguments) size += value.GetMemorySize();
  if (size > kMaxCallValueSize) return std::nullopt;
  return Encode(
      CallArguments{.settings = session.GetSettings(),
                    .memory_budget_bytes = session.variables.GetValues().work_memory_bytes,
                    .is_ascii_call = sql::IsAsciiCall(call.argument_types),
                    .values = {call.arguments.begin() + 1, call.arguments.end()}});
}

// Does for all plans of the profile what StartExecution() and the executor do for one. The commit
// requires an unchanged catalog, which covers the roles and the definitions that the call uses.
void RecordAccesses(SessionState& session, const TableAccessSet& accesses) {
  TransactionBlock& block = session.block;
  for (const TableAccess& access : accesses.GetAccesses())
    block.GetTransaction().RecordTableAccess(access);
  block.RecordLockingStatement();
  block.GetStageClock().RecordLockingStatement();
  block.RecordQuery(/*accesses_tables=*/true);
  ConfigureLockWaits(session);
}

}  // namespace

std::shared_ptr<CallProfile> FindCallProfile(SessionState& session, CompiledRoutine& routine,
                                             const sql::FunctionCall& call) {
  const sql::CallingStatement* caller = call.context.statement;
  const sql::RoutineDefinition& definition = routine.GetDefinition();
  TransactionBlock& block = session.block;
  // Only a statement with RoutineUse::kSoleCall is the last one.
  if (caller == nullptr || !caller->IsLastStatement() || session.routine_frame != nullptr ||
      !block.IsReadCommitted() || !block.IsOneShot() || block.HasSavepoints() ||
      definition.id == sql::kInlineRoutineId || definition.IsTrigger() ||
      definition.volatility != sql::Volatility::kVolatile ||
      !session.variables.GetValues().delegates_calls || HasMemoryLimit(session) ||
      GetActiveClusterVersion() < kDelegatedCallVersion ||
      caller->GetReadView().catalog != block.GetCatalog() ||
      block.GetCatalog()->HasUncommittedChange() || block.GetCatalog()->HasTemporaryObjects() ||
      block.GetPendingChecks() != nullptr || !block.GetTransaction().ListParticipants().empty())
    return nullptr;
  return routine.GetProfile(block.GetCatalog(), session.GetAccessContext());
}

Task<Result<std::optional<sql::Value>>> TryDelegateCall(SessionState& session, ObjectId routine_id,
                                                        CallProfile& profile,
                                                        const sql::FunctionCall& call) {
  TransactionBlock& block = session.block;
  Transaction& transaction = block.GetTransaction();
  const auto choose_group = [&] {
    return block.HasOutdatedCatalog()
               ? std::nullopt
               : profile.ChooseGroup(call.arguments.subspan(2), *transaction.GetBucketMap(nullptr));
  };
  if (!choose_group() || session.IsReadOnly() || session.GetCatalog().IsCommitted(kStandbyMarkerId))
    co_return std::nullopt;
  if (!transaction.MayDelegateCall()) {
    profile.RecordDeclinedCall();
    co_return std::nullopt;
  }
  const auto catalog_code = session.host.GetRoutineCache().GetCatalogCode(
      session.GetCatalog(), *transaction.GetCatalog());
  std::optional<std::string> arguments = EncodeArguments(session, call);
  if (catalog_code == nullptr || !arguments) co_return std::nullopt;
  // It keeps the catalog, or fails.
  if (!profile.LocksAllReads() && block.HasUnconfirmedSnapshot())
    CO_RETURN_IF_ERROR(co_await block.ConfirmSnapshot());

  // Other sessions change the profile, so nothing from here to the request may suspend.
  const std::optional<GroupId> group = choose_group();
  if (!group) co_return std::nullopt;
  const std::shared_ptr<const BucketMap> map = transaction.GetBucketMap(nullptr);
  const TableAccessSet accesses = profile.GetTableAccesses();
  const std::shared_ptr<const FragmentCode> code = profile.GetCode(routine_id, *map, catalog_code);
  if (!transaction.CanAccessTables(accesses)) co_return std::nullopt;
  RecordAccesses(session, accesses);
  const auto stream = transaction.Execute({.group = *group,
                                           .code = code,
                                           .arguments = *std::move(arguments),
                                           .command_id = transaction.StartCommand(),
                                           .acquires_locks = true,
                                           .is_final = true,
                                           .is_statement_locking = true,
                                           .is_call = true,
                                           .map_version = map->version});
  const Result<ResultChunk> chunk = co_await stream->ReadChunk();
  if (chunk.GetStatus().HasCode(kOutdatedCall)) {
    outdated_call_counter.Increment();
    co_return transaction.AbandonCall(chunk.GetStatus());
  }
  if (chunk.GetStatus().HasCode(kDeclinedCall)) {
    declined_call_counter.Increment();
    co_return transaction.AbandonCall(chunk.GetStatus());
  }
  CO_RETURN_IF_ERROR(chunk.GetStatus());
  CO_ASSIGN_OR_RETURN(sql::Value result, Decode<sql::Value>(chunk->bytes));
  session.statement_meter->RecordRequest(*group);
  session.statement_meter->RecordChunk(chunk->access_counts);
  delegated_call_counter.Increment();
  profile.RecordDelegatedCall();
  co_return std::optional(std::move(result));
}

void RecordCoordinatorCall(SessionState& session, CallProfile& profile, const CallTrace& trace,
                           sql::RowView inputs, const Status& outcome) {
  // After DDL, the plans can belong to two catalogs.
  if (!session.block.HasSnapshot() ||
      !profile.IsValidFor(session.block.GetCatalog(), session.GetAccessContext()))
    return;
  const Transaction& transaction = session.block.GetTransaction();
  const std::vector<GroupId> groups = transaction.ListParticipants();
  profile.RecordCoordinatorCall(
      trace, inputs, *transaction.GetBucketMap(nullptr),
      outcome.IsOk() && groups.size() == 1 ? std::optional(groups[0]) : std::nullopt);
}

}  // namespace snapshard
