#include "coordinator/session/statement/statement_runner.h"

#include "common/metrics.h"
#include "coordinator/session/query/value_formats.h"
#include "coordinator/session/query/wide_rows.h"
#include "coordinator/session/statement/provisional_read.h"
#include "coordinator/session/statement/utility_statements.h"
#include "pgwire/message_writer.h"
#include "runtime/computation_scheduler.h"

namespace snapshard {
namespace {

namespace ast = sql::ast;

constexpr size_t kMaxDataRowSize = size_t{1} << 30;

Counter repeated_statement_counter(
    "coordinator_repeated_first_statements_total",
    "Statements that started under a provisional snapshot, and ran again under the confirmed one.");

Status WriteDataRow(const ResultDescription& result, std::span<const pgwire::Format> formats,
                    sql::RowView row, const sql::SessionSettings& settings, std::string& output) {
  const size_t start_size = output.size();
  {
    pgwire::MessageWriter writer(output, pgwire::backend::kDataRow);
    writer.WriteInteger<uint16_t>(row.size());
    for (size_t index = 0; index < row.size() && output.size() - start_size <= kMaxDataRowSize;
         ++index) {
      if (row[index].IsNull()) {
        writer.WriteValue(std::nullopt);
        continue;
      }
      pgwire::AppendValueWith(output, [&] {
        AppendFormattedValue(result.types[index], row[index],
                             pgwire::GetColumnFormat(formats, index), settings, output);
      });
    }
  }
  if (output.size() - start_size <= kMaxDataRowSize) [[likely]]
    return {};
  output.resize(start_size);
  return MakeError(sql_state::kProgramLimitExceeded, "result row exceeds the limit of {} bytes",
                   kMaxDataRowSize);
}

// Runs a transaction's first statement while its snapshot is being taken. Returns false, with the
// statement undone, if the result could differ under that snapshot.
Task<Result<bool>> RunProvisionally(SessionState& session, Portal& portal) {
  TransactionBlock& block = session.block;
  PreparedStatement& prepared = *portal.prepared;
  const std::shared_ptr<const PlannedStatement> plan = prepared.plan;
  const auto is_plan_valid = [&] {
    return plan->IsValidFor(block.GetCatalog(), session.GetAccessContext());
  };
  const CommandId command_id = block.GetTransaction().StartCommand();
  const UndoLog::Mark mark = block.GetUndoLog().CreateMark(UndoLog::Extent::kStatement);
  bool is_started =
      is_plan_valid() && block.GetTransaction().CanAccessTables(sql::GetTableAccesses(*plan->plan));
  if (is_started)
    is_started = (co_await StartQuery(session, portal, prepared, {portal.parameters})).IsOk();
  if (is_started) portal.rows->StartRefill(session.refill_progress);
  CO_RETURN_IF_ERROR(co_await block.ConfirmSnapshot());
  // The commit would depend on the outdated definitions, or a retry must first queue for its row.
  const bool is_discarded =
      (is_started && !is_plan_valid()) || block.GetTransaction().LacksReservation();
  if (is_started && !is_discarded && (co_await portal.rows->Refill()).IsOk()) co_return true;
  portal.rows.reset();
  block.GetUndoLog().UndoTo(mark);
  repeated_statement_counter.Increment();
  if (is_discarded) {
    block.DiscardProvisionalTransaction();
    co_return false;
  }
  CO_RETURN_IF_ERROR(block.GetTransaction().RollBackToCommand(command_id));
  block.ExpireStatementSnapshot();
  co_return false;
}

// A query that locks all that it reads does not wait for a snapshot of its own.
Task<Status> ChooseReadCommittedSnapshot(SessionState& session, Portal& portal,
                                         bool has_row_limit) {
  TransactionBlock& block = session.block;
  PreparedStatement& prepared = *portal.prepared;
  if (!block.HasSnapshot())
    CO_RETURN_IF_ERROR(co_await block.TakeSnapshot(prepared.plan->locks_all_reads));
  // An error counts only under a current catalog, and recurs there.
  if (!portal.bind_visibility && (co_await RefreshPlan(session, prepared)).IsOk()) {
    const PlannedStatement& plan = *prepared.plan;
    if (block.IsOneShot() &&
        ((plan.KeepsOneShot() && !has_row_limit) || IsRoutineComputation(session, plan)))
      co_return Status();
    if (portal.enum_inputs.empty() && CanUseCachedSnapshot(session, *prepared.plan))
      co_return Status();
  }
  co_return co_await block.EnsureStatementSnapshot();
}

bool IsCommit(const ast::Statement& statement) {
  const auto* control = statement.GetIf<ast::TransactionControl>();
  return control != nullptr && control->kind == ast::TransactionControl::Kind::kCommit;
}

// Returns the portal that `statement` reads with FETCH or MOVE, if no Execute has started its
// query.
std::shared_ptr<Portal> FindUnstartedCursor(const SessionState& session,
                                            const ast::Statement& statement) {
  const auto* fetch = statement.GetIf<ast::Fetch>();
  if (fetch == nullptr || fetch->direction == ast::Fetch::Direction::kBackward ||
      fetch->row_count <= 0)
    return nullptr;
  const auto cursor = session.portals.Get(fetch->cursor_name, "cursor");
  if (!cursor.IsOk() || (*cursor)->is_started || (*cursor)->result == nullptr) return nullptr;
  return (*cursor)->prepared->statement->GetNode().GetIf<ast::Query>() ? *cursor : nullptr;
}

Task<Status> DrainOutputAndYield(SessionState& session) {
  CO_RETURN_IF_ERROR(co_await session.DrainOutput());
  // Otherwise one turn formats a chunk of every group while the other sessions wait.
  co_return co_await session.interrupter.RunInterruptibly(
      session.host.GetLoop().GetComputationScheduler().Yield());
}

Completion GetCompletion(const Portal& portal, uint64_t sent_row_count) {
  switch (portal.tag_count) {
    case Portal::TagCount::kSentRows:
      return {portal.command_tag, sent_row_count};
    case Portal::TagCount::kAffectedRows:
      // With RETURNING, PostgreSQL counts the rows of this Execute.
      return {portal.command_tag,
              portal.result != nullptr ? sent_row_count : portal.rows->GetAffectedRowCount()};
    case Portal::TagCount::kNone:
      break;
  }
  return {portal.command_tag};
}

}  // namespace

std::shared_ptr<const ResultDescription> DescribeResult(const SessionState& session,
                                                        const PreparedStatement& prepared) {
  if (prepared.statement == nullptr) return nullptr;
  const ast::Statement& node = prepared.statement->GetNode();
  return node.GetIf<ast::Query>() ? prepared.plan->result : DescribeUtilityResult(session, node);
}

Task<Status> StartPortal(SessionState& session, Portal& portal, StatementPosition position) {
  portal.is_started = true;
  if (portal.prepared->statement->GetNode().GetIf<ast::Query>() == nullptr) {
    if (session.block.HasUnconfirmedSnapshot() &&
        !IsCommit(portal.prepared->statement->GetNode())) {
      CO_RETURN_IF_ERROR(co_await session.block.ConfirmSnapshot());
    }
    if (const auto cursor = FindUnstartedCursor(session, portal.prepared->statement->GetNode())) {
      CO_RETURN_IF_ERROR(co_await StartPortal(session, *cursor, {.has_row_limit = true}));
    }
    co_return co_await RunUtilityStatement(session, portal, position);
  }
  if (portal.bind_visibility) CO_RETURN_IF_ERROR(co_await PinBindCatalog(session, portal));
  const bool may_run_provisionally =
      position.is_awaited && portal.prepared->plan->request_pattern.is_single_round;
  if (may_run_provisionally && !session.block.TryAcquireAdmission())
    CO_RETURN_IF_ERROR(co_await session.block.WaitForAdmission());
  if (may_run_provisionally && session.block.TakeProvisionalSnapshot(/*allows_retry=*/true)) {
    CO_ASSIGN_OR_RETURN(const bool has_result, co_await RunProvisionally(session, portal));
    if (has_result) co_return Status();
  }
  if (portal.prepared->plan->request_pattern.is_pure_read) {
    CO_ASSIGN_OR_RETURN(const bool has_result,
                        co_await TryProvisionalRead(session, portal, position));
    if (has_result) co_return Status();
  }
  if (session.block.IsReadCommitted()) {
    CO_RETURN_IF_ERROR(
        co_await ChooseReadCommittedSnapshot(session, portal, position.has_row_limit));
  } else if (session.block.NeedsSnapshot()) {
    CO_RETURN_IF_ERROR(co_await session.block.TakeSnapshot(portal.prepared->plan->locks_all_reads));
  }
  if (co_await MustWaitBeforeFirstQuery(session, *portal.prepared)) [[unlikely]] {
    portal.catalog_before_wait = session.block.GetCatalog();
    CO_RETURN_IF_ERROR(co_await WaitBeforeFirstQuery(session, *portal.prepared));
  }
  // With `bind_visibility`, a variant of the plan runs, which may not lock all that it reads.
  const bool needs_confirmation = co_await NeedsConfirmedSnapshot(session, *portal.prepared);
  if (needs_confirmation || (portal.bind_visibility && session.block.HasUnconfirmedSnapshot())) {
    CO_RETURN_IF_ERROR(co_await session.block.ConfirmSnapshot());
  }
  co_return co_await StartQuery(
      session, portal, *portal.prepared,
      {.parameters = portal.parameters, .is_last_statement = position.is_last});
}

Task<Result<std::optional<Completion>>> RunPortal(SessionState& session, Portal& portal,
                                                  uint64_t row_limit) {
  const bool sends_rows = portal.result != nullptr;
  if (!sends_rows) row_limit = Portal::kNoLimit;
  const sql::SessionSettings settings = session.GetSettings();
  uint64_t row_count = 0;
  for (PortalRows* rows = portal.rows.get();
       rows != nullptr && portal.remaining_row_limit > 0 && row_count < row_limit;) {
    if (!rows->HasBufferedRow()) {
      if (!rows->CanRefill()) break;
      CO_RETURN_IF_ERROR(
          co_await rows->Refill(std::min(row_limit - row_count, portal.remaining_row_limit)));
      continue;
    }
    const sql::RowView row = rows->TakeRow();
    ++row_count;
    --portal.remaining_row_limit;
    if (!sends_rows) continue;
    Status status;
    if (IsWideRow(row)) [[unlikely]] {
      auto write = [result = portal.result, formats = portal.result_formats, settings](
                       sql::RowView wide_row, std::string& output) {
        return WriteDataRow(*result, formats, wide_row, settings, output);
      };
      status = co_await WriteWideRow(session, row, std::move(write));
    } else {
      status = WriteDataRow(*portal.result, portal.result_formats, row, settings,
                            session.connection.GetOutput());
    }
    if (status.IsOk() && session.connection.IsOutputFull())
      status = co_await DrainOutputAndYield(session);
    if (!status.IsOk()) co_return rows->RecordFailure(std::move(status));
  }
  if (session.GetSequenceState().NeedsFinishStatement()) {
    co_await session.GetSequenceState().FinishStatement();
  }
  if (row_count == row_limit) co_return std::nullopt;
  Completion completion = GetCompletion(portal, row_count);
  completion.early_meter = portal.early_meter;
  completion.statement = portal.prepared->statement;
  co_return completion;
}

}  // namespace snapshard
