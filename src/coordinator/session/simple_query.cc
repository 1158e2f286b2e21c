// The members of Session that implement the simple query protocol.

#include "coordinator/session/session.h"

namespace snapshard {

Task<> Session::HandleQuery(std::string_view body) {
  size_t index = is_rewound_ ? checkpoint_statement_index_ : 0;
  const Result<std::string_view> text = pgwire::DecodeText(body);
  const Result<std::shared_ptr<const ParsedText>> parsed =
      text.IsOk() ? ParseText(*text) : text.GetStatus();
  if (!parsed.IsOk()) {
    co_await RecoverFromError(parsed.GetStatus(), nullptr);
    co_return SendReadyForQuery();
  }
  const Lookahead::Statements statements = (*parsed)->statements;
  if (statements.empty()) {
    pgwire::WriteEmptyMessage(GetOutput(), pgwire::backend::kEmptyQueryResponse);
    if (state_.block.GetState() == TransactionBlock::State::kImplicit)
      co_return co_await HandleSync();
  }
  for (; index < statements.size(); ++index) {
    Status status = co_await RunSimpleStatement(**parsed, index);
    if (status.IsOk()) continue;
    const Lookahead::Statements remaining_statements = statements.subspan(index + 1);
    if (co_await RecoverFromError(std::move(status), &remaining_statements)) co_return;
    break;
  }
  SendReadyForQuery();
}

Task<Status> Session::RunSimpleStatement(const ParsedText& parsed, size_t statement_index) {
  if (state_.connection.IsOutputFull()) CO_RETURN_IF_ERROR(co_await state_.DrainOutput());
  BeginStatement(statement_index);
  const Lookahead::Statements statements = parsed.statements;
  const std::shared_ptr<ParsedStatement>& statement = statements[statement_index];
  state_.portals.Close("");
  Portal portal;
  CO_ASSIGN_OR_RETURN(portal.prepared, co_await PrepareStatement(state_, statement, {},
                                                                 /*allows_parameters=*/false));
  portal.result = DescribeResult(state_, *portal.prepared);
  const StatementPosition position{
      .is_last = CanMarkLastStatement() &&
                 Lookahead(state_, statements.subspan(statement_index + 1)).IsCommitNext(),
      .has_other_statements = statements.size() > 1 || executed_statement_count_ > 0};
  CO_RETURN_IF_ERROR(co_await StartPortal(state_, portal, position));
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
  SendCompletion(*completion);
  co_return Status();
}

}  // namespace snapshard
