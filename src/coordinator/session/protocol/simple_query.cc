// The members of Session that implement the simple query protocol.

#include "common/scoped_value.h"
#include "coordinator/session/protocol/session.h"
#include "coordinator/session/query/front_end_work.h"
#include "runtime/computation_scheduler.h"
#include "sql/types/datetime.h"

namespace snapshard {

namespace {

// Measuring the time of a shorter text would be a noticeable part of it.
constexpr size_t kMinTimedTextSize = 512;

bool ParseLiterals(const ExtractedLiterals& literals, const sql::SessionSettings& settings,
                   Portal& portal) {
  portal.parameters.reserve(literals.texts.size());
  for (size_t index = 0; index < literals.texts.size(); ++index) {
    const sql::Type type = portal.prepared->parameter_types[index].WithoutModifier();
    // Unlike a parameter, a literal is read with the fields of its type, as in `interval day`.
    if (type.Is(sql::TypeId::kInterval) && sql::DependsOnIntervalFields(literals.texts[index]))
      return false;
    Result<sql::Value> value = sql::ParseText(type, literals.texts[index], settings);
    if (!value.IsOk()) return false;
    portal.parameters.push_back(*std::move(value));
  }
  return true;
}

// Whether StartPortal() failed because the DDL for which it had waited changed the inferred types.
// The client of a simple query has not seen them. A whole transaction is retried instead.
bool CanPrepareAgain(const TransactionBlock& block, const Portal& portal, const Status& status) {
  const PreparedStatement& prepared = *portal.prepared;
  // Only the check of the types and the start, which uses the snapshot, remove `inference`.
  return status.HasCode(sql_state::kSerializationFailure) && !block.IsWhole() &&
         prepared.statement->GetNode().GetIf<sql::ast::Query>() != nullptr && !prepared.inference &&
         block.IsSnapshotUnused();
}

}  // namespace

Task<> Session::HandleQuery(std::string_view body) {
  size_t index = is_rewound_ ? checkpoint_statement_index_ : 0;
  // The parse may wait, and then counts as a part of the first statement.
  if (body.size() >= kMinTimedTextSize) BeginStatement(index);
  Result<SimpleQuery> query = co_await ParseSimpleQuery(body);
  if (!query.IsOk()) {
    co_await RecoverFromError(query.GetStatus());
    co_return SendReadyForQuery();
  }
  const Lookahead::Statements statements = query->parsed->statements;
  if (statements.empty()) {
    pgwire::WriteEmptyMessage(GetOutput(), pgwire::backend::kEmptyQueryResponse);
    if (state_.block.GetState() == TransactionBlock::State::kImplicit)
      co_return co_await HandleSync();
  }
  // A connection that closes during a commit does not destroy the session, so it must stop itself.
  for (; index < statements.size() && state_.connection.IsOpen(); ++index) {
    if (index >= kMaxUnpacedStepCount)
      co_await state_.host.GetLoop().GetComputationScheduler().Yield();
    const ScopedValue remaining_statements(remaining_statements_, statements.subspan(index + 1));
    Status status = co_await RunSimpleStatement(*query, index);
    if (status.IsOk()) continue;
    query->early_portals.clear();
    if (co_await RecoverFromError(std::move(status))) co_return;
    break;
  }
  SendReadyForQuery();
}

Task<Result<Session::SimpleQuery>> Session::ParseSimpleQuery(std::string_view body) {
  CO_ASSIGN_OR_RETURN(const std::string_view text, pgwire::DecodeText(body));
  const auto parameterize = [&]() -> std::optional<SimpleQuery> {
    auto parameterized = state_.host.GetLiteralExtractor().ExtractLiterals(text);
    if (!parameterized) return std::nullopt;
    auto parsed = state_.host.GetStatementCache().Parse(parameterized->text);
    if (!parsed.IsOk()) return std::nullopt;
    return SimpleQuery{std::make_shared<const std::string>(text), *std::move(parsed),
                       std::move(parameterized->statements)};
  };
  std::optional<SimpleQuery> query;
  if (text.size() < kMinTimedTextSize) {
    query = parameterize();
  } else if (text.size() <= LiteralExtractor::kMaxTextSize) {
    CO_RETURN_IF_ERROR(co_await WaitForStepTime(state_));
    EventLoop& loop = state_.host.GetLoop();
    const TimePoint start_time = loop.GetTime();
    query = parameterize();
    loop.GetComputationScheduler().ChargeStep(loop.GetTime() - start_time);
  }
  if (query) {
    state_.SetStatementText(query->text);
    co_return *std::move(query);
  }
  CO_ASSIGN_OR_RETURN(const auto parsed, co_await ParseText(text));
  co_return SimpleQuery{parsed->text, parsed};
}

Task<Status> Session::PrepareSimpleStatement(const SimpleQuery& query, size_t statement_index,
                                             Portal& portal) {
  std::shared_ptr<ParsedStatement> statement = query.parsed->statements[statement_index];
  if (!query.literals.empty() && statement->FindQuery() != nullptr) {
    const ExtractedLiterals& literals = query.literals[statement_index];
    auto prepared =
        co_await PrepareStatement(state_, statement, literals.types, /*allows_parameters=*/true);
    if (!state_.block.HasSnapshot()) co_return prepared.GetStatus();
    if (prepared.IsOk() && !(*prepared)->plan->benefits_from_literals) {
      portal.prepared = *std::move(prepared);
      bool is_parsed = false;
      TryWithBoundedCost(kMaxOnLoopStepCost, [&] {
        is_parsed = ParseLiterals(literals, state_.GetSettings(), portal);
      });
      if (is_parsed) co_return Status();
    }
    // The statement as written gives the exact error, or does not need the parameter types.
    portal.parameters.clear();
    CO_ASSIGN_OR_RETURN(const auto original, co_await ParseText(*query.text));
    statement = original->statements[statement_index];
  }
  CO_ASSIGN_OR_RETURN(portal.prepared, co_await PrepareStatement(state_, std::move(statement), {},
                                                                 /*allows_parameters=*/false));
  co_return Status();
}

bool Session::IsLastSimpleStatement(const SimpleQuery& query, size_t statement_index) {
  const Lookahead::Statements statements = query.parsed->statements;
  return CanMarkLastStatement() &&
         Lookahead(state_, statements.subspan(statement_index + 1)).IsCommitNext();
}

void Session::StartSimpleStatementsEarly(SimpleQuery& query, size_t statement_index,
                                         Portal& current_portal) {
  EarlyStatements statements(state_, current_portal);
  for (size_t index = statement_index + 1;
       index < query.parsed->statements.size() && statements.CanAdd(); ++index) {
    Portal portal;
    const std::optional<Status> status =
        TryRunSynchronously(PrepareSimpleStatement(query, index, portal));
    if (!status || !status->IsOk()) break;
    statements.Add(query.early_portals.emplace_back(std::move(portal)),
                   IsLastSimpleStatement(query, index));
  }
  statements.StartAll();
}

Task<Status> Session::RunSimpleStatement(SimpleQuery& query, size_t statement_index) {
  if (state_.connection.IsOutputFull()) CO_RETURN_IF_ERROR(co_await state_.DrainOutput());
  BeginStatement(statement_index);
  const Lookahead::Statements statements = query.parsed->statements;
  const std::shared_ptr<ParsedStatement>& statement = statements[statement_index];
  state_.portals.Close("");
  Portal portal;
  if (query.early_portals.empty()) {
    CO_RETURN_IF_ERROR(co_await PrepareSimpleStatement(query, statement_index, portal));
  } else {
    portal = std::move(query.early_portals.front());
    query.early_portals.pop_front();
  }
  portal.result = DescribeResult(state_, *portal.prepared);
  if (!portal.IsStartedEarly()) {
    const bool has_other_statements = statements.size() > 1 || executed_statement_count_ > 0;
    const StatementPosition position{IsLastSimpleStatement(query, statement_index),
                                     has_other_statements};
    Status status = co_await StartPortal(state_, portal, position);
    while (!status.IsOk() && CanPrepareAgain(state_.block, portal, status)) {
      portal = Portal();
      CO_RETURN_IF_ERROR(co_await PrepareSimpleStatement(query, statement_index, portal));
      portal.result = DescribeResult(state_, *portal.prepared);
      status = co_await StartPortal(state_, portal, position);
    }
    CO_RETURN_IF_ERROR(status);
    StartSimpleStatementsEarly(query, statement_index, portal);
  }
  if (portal.result != nullptr) {
    if (const auto* fetch = statement->GetNode().GetIf<sql::ast::Fetch>()) {
      portal.result_formats = (*state_.portals.Get(fetch->cursor_name, "cursor"))->result_formats;
    }
    pgwire::WriteRowDescription(GetOutput(), portal.result->fields, portal.result_formats);
  }
  CO_ASSIGN_OR_RETURN(const std::optional<Completion> completion,
                      co_await RunPortal(state_, portal, Portal::kNoLimit));
  portal.rows.reset();
  if (statement_index + 1 == statements.size() &&
      state_.block.GetState() == TransactionBlock::State::kImplicit) {
    CO_RETURN_IF_ERROR(co_await state_.block.Commit());
  }
  SendCompletion(portal, *completion);
  co_return Status();
}

}  // namespace snapshard
