// The members of Session that implement the simple query protocol.

#include "common/scoped_value.h"
#include "common/stoppable_job.h"
#include "coordinator/session/protocol/session.h"
#include "coordinator/session/query/value_formats.h"
#include "coordinator/session/state/lock_releases.h"
#include "coordinator/session/statement/provisional_read.h"
#include "runtime/computation_scheduler.h"
#include "sql/types/datetime.h"

namespace snapshard {

namespace {

bool ParseLiterals(const ExtractedLiterals& literals, const sql::SessionSettings& settings,
                   Portal& portal) {
  portal.parameters.reserve(literals.texts.size());
  for (size_t index = 0; index < literals.texts.size(); ++index) {
    const sql::Type type = portal.prepared->parameter_types[index];
    // Unlike a parameter, a literal is read with the fields of its type, as in `interval day`.
    if (type.Is(sql::TypeId::kInterval) && sql::DependsOnIntervalFields(literals.texts[index]))
      return false;
    Result<sql::Value> value = sql::ParseText(type, literals.texts[index], settings);
    if (!value.IsOk()) return false;
    portal.parameters.push_back(*std::move(value));
    if (type.id == sql::TypeId::kEnum) portal.enum_inputs.push_back({index, literals.texts[index]});
  }
  return true;
}

// Whether PrepareStatement() would wait for a snapshot that only this statement uses.
bool MayReadProvisionally(const TransactionBlock& block, const ParsedStatement& statement) {
  return block.GetState() == TransactionBlock::State::kExplicit && block.IsReadCommitted() &&
         (!block.HasSnapshot() || block.IsSnapshotExpired()) &&
         statement.GetNode().GetIf<sql::ast::Query>() != nullptr;
}

// Gives `portal` the statement's plan and its literals, if that plan is a pure read. An error
// counts only under a current catalog, and recurs there.
Task<bool> BindPureRead(SessionState& session, std::shared_ptr<ParsedStatement> statement,
                        const ExtractedLiterals& literals, Portal& portal) {
  const PlanningInputs inputs{session.block.GetCatalog(), session.GetAccessContext(),
                              literals.types, session.variables.GetValues().time_zone,
                              /*allows_parameters=*/!literals.texts.empty()};
  const auto plan = co_await GetPlan(session, statement, inputs);
  if (!plan.IsOk() || !(*plan)->request_pattern.is_pure_read || (*plan)->benefits_from_literals)
    co_return false;
  portal.prepared = std::make_shared<PreparedStatement>(
      PreparedStatement{std::move(statement), (*plan)->parameter_types, *plan});
  bool is_parsed = false;
  TryWithBoundedCost(kMaxUnpreemptedParseCost, [&] {
    is_parsed = ParseLiterals(literals, session.GetInputSettings(), portal);
  });
  co_return is_parsed;
}

// As TryProvisionalRead(), for a statement that is not prepared yet. Its description is sent only
// with its rows, so it may come from a catalog that is not confirmed. After false, `portal` is new.
// Requires: MayReadProvisionally().
Task<Result<bool>> TryUnpreparedRead(SessionState& session,
                                     std::shared_ptr<ParsedStatement> statement,
                                     const ExtractedLiterals& literals, Portal& portal) {
  TransactionBlock& block = session.block;
  if (!block.HasSnapshot() &&
      (!block.TryAcquireAdmission() || !block.TakeProvisionalSnapshot(/*allows_retry=*/false)))
    co_return false;
  if (co_await BindPureRead(session, std::move(statement), literals, portal)) {
    portal.is_started = true;
    CO_ASSIGN_OR_RETURN(const bool has_result, co_await TryProvisionalRead(session, portal, {}));
    if (has_result) co_return true;
  }
  portal = Portal();
  if (block.HasUnconfirmedSnapshot() && !block.IsSnapshotExpired())
    CO_RETURN_IF_ERROR(co_await block.ConfirmSnapshot());
  co_return false;
}

}  // namespace

Task<> Session::HandleQuery(std::string_view body) {
  size_t index = is_rewound_ ? checkpoint_statement_index_ : 0;
  if (is_rewound_) {
    state_.connection.ConsumeInput(checkpoint_statement_position_ -
                                   state_.connection.GetInputPosition());
  }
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
  for (; index < statements.size() && state_.ShouldContinue(); ++index) {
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

Task<> Session::HandleReplicationQuery(std::string_view body) {
  replication_.ReleaseExportedSnapshot();
  const Result<std::string_view> text = pgwire::DecodeText(body);
  if (!text.IsOk() || !IsReplicationCommand(*text)) co_return co_await HandleQuery(body);
  BeginStatement();
  if (Status status = co_await replication_.RunCommand(*text); !status.IsOk())
    co_await RecoverFromError(std::move(status));
  SendReadyForQuery();
}

Task<Result<Session::SimpleQuery>> Session::ParseSimpleQuery(std::string_view body) {
  CO_ASSIGN_OR_RETURN(const std::string_view text, pgwire::DecodeText(body));
  if (auto parameterized = state_.host.GetLiteralExtractor().ExtractLiterals(text)) {
    auto parsed = state_.host.GetStatementCache().Parse(parameterized->text);
    if (parsed.IsOk()) {
      SimpleQuery query{std::make_shared<const std::string>(text), *std::move(parsed),
                        std::move(parameterized->statements)};
      state_.SetStatementText(query.text);
      co_return query;
    }
  }
  CO_ASSIGN_OR_RETURN(const auto parsed, co_await ParseText(text));
  co_return SimpleQuery{parsed->text, parsed};
}

Task<Status> Session::PrepareSimpleStatement(const SimpleQuery& query, size_t statement_index,
                                             Portal& portal) {
  std::shared_ptr<ParsedStatement> statement = query.parsed->statements[statement_index];
  if (!query.literals.empty() && statement->FindQuery() != nullptr &&
      statement->GetNode().GetIf<sql::ast::Ddl>() == nullptr) {
    const ExtractedLiterals& literals = query.literals[statement_index];
    auto prepared =
        co_await PrepareStatement(state_, statement, literals.types, /*allows_parameters=*/true);
    CO_RETURN_IF_ERROR(state_.interrupter.GetReason());
    if (!prepared.IsOk() && state_.block.NeedsSnapshot()) co_return prepared.GetStatus();
    if (prepared.IsOk() && !(*prepared)->plan->benefits_from_literals) {
      portal.prepared = *std::move(prepared);
      bool is_parsed = false;
      TryWithBoundedCost(kMaxUnpreemptedParseCost, [&] {
        is_parsed = ParseLiterals(literals, state_.GetInputSettings(), portal);
      });
      if (is_parsed) co_return Status();
    }
    // The statement as written gives the exact error, or does not need the parameter types.
    portal.parameters.clear();
    portal.enum_inputs.clear();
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

void Session::StartSimpleStatementsEarly(SimpleQuery& query, size_t first_index) {
  const ScopedValue is_starting_early(state_.is_starting_early, true);
  const size_t end_index =
      std::min(query.parsed->statements.size(), first_index + kMaxEarlyStatementCount);
  for (size_t index = first_index + query.early_portals.size(); index < end_index; ++index) {
    Portal portal;
    // The snapshot has been taken, so preparing a statement does not wait.
    if (!RunSynchronously(PrepareSimpleStatement(query, index, portal)).IsOk() ||
        !StartEarly(state_, query.early_portals.emplace_back(std::move(portal)),
                    IsLastSimpleStatement(query, index))) {
      return;
    }
  }
}

Task<Status> Session::RunSimpleStatement(SimpleQuery& query, size_t statement_index) {
  if (state_.connection.IsOutputFull()) CO_RETURN_IF_ERROR(co_await state_.DrainOutput());
  BeginStatement(statement_index);
  CO_RETURN_IF_ERROR(state_.CheckCanceled());
  const Lookahead::Statements statements = query.parsed->statements;
  const std::shared_ptr<ParsedStatement>& statement = statements[statement_index];
  state_.portals.Close("");
  Portal portal;
  bool has_result = false;
  if (query.early_portals.empty()) {
    if (MayReadProvisionally(state_.block, *statement)) {
      static const ExtractedLiterals kNoLiterals;
      const auto& literals = query.literals.empty() ? kNoLiterals : query.literals[statement_index];
      CO_ASSIGN_OR_RETURN(has_result,
                          co_await TryUnpreparedRead(state_, statement, literals, portal));
    }
    if (!has_result)
      CO_RETURN_IF_ERROR(co_await PrepareSimpleStatement(query, statement_index, portal));
  } else {
    portal = std::move(query.early_portals.front());
    query.early_portals.pop_front();
  }
  portal.result = DescribeResult(state_, *portal.prepared);
  if (!has_result && !portal.IsStartedEarly()) {
    const bool has_other_statements = statements.size() > 1 || executed_statement_count_ > 0;
    CO_RETURN_IF_ERROR(co_await StartPortal(
        state_, portal, {IsLastSimpleStatement(query, statement_index), has_other_statements}));
    if (statement_index + 1 < statements.size() && StartRequests(state_, portal)) {
      StartSimpleStatementsEarly(query, statement_index + 1);
    }
  }
  while (!state_.sending_statement.expired() && co_await WaitForLastRequest(state_, portal))
    StartSimpleStatementsEarly(query, statement_index + 1);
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
    CO_RETURN_IF_ERROR(co_await CommitImplicitTransaction());
  }
  if (state_.block.HasUnconfirmedUndo())
    CO_RETURN_IF_ERROR(co_await ConfirmLockReleases(state_, Status()));
  SendCompletion(*completion);
  co_return Status();
}

}  // namespace snapshard
