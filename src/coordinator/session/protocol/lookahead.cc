#include "coordinator/session/protocol/lookahead.h"

namespace snapshard {

Status ParseAhead(SessionState& session, ClientMessage& message) {
  if (message.parsed_text != nullptr || message.parse.text.size() > StatementCache::kMaxTextSize)
    return {};
  ASSIGN_OR_RETURN(message.parsed_text, session.host.GetStatementCache().Parse(message.parse.text));
  return {};
}

bool Lookahead::IsCommitNext() {
  const Step step = ReadStep();
  return step == Step::kCommit || (step == Step::kEndOfBatch && !session_.block.IsInBlock());
}

bool Lookahead::IsRestOfTransactionReceived() {
  for (bool is_in_block = session_.block.IsInBlock();;) {
    const Step step = ReadStep();
    if (step == Step::kCommit || step == Step::kRollback) return true;
    if (step == Step::kEndOfBatch) return !is_in_block;
    if (step == Step::kUnknown) return false;
    is_in_block |= step == Step::kBegin;
  }
}

Lookahead::Step Lookahead::ClassifyStatement(const ParsedStatement* statement) {
  using Control = sql::ast::TransactionControl;
  const Control* control = statement ? statement->GetNode().GetIf<Control>() : nullptr;
  if (control == nullptr) return Step::kOtherStatement;
  if (control->kind == Control::Kind::kBegin || control->kind == Control::Kind::kStart)
    return Step::kBegin;
  if (control->kind == Control::Kind::kCommit) return Step::kCommit;
  return control->kind == Control::Kind::kRollback ? Step::kRollback : Step::kOtherStatement;
}

Lookahead::Step Lookahead::ReadStep() {
  if (remaining_statements_) {
    if (remaining_statements_->empty()) return Step::kEndOfBatch;
    const Step step = ClassifyStatement(remaining_statements_->front().get());
    remaining_statements_ = remaining_statements_->subspan(1);
    return step;
  }
  while (true) {
    ClientMessage* message = messages_->PeekMessage(message_index_++);
    if (message == nullptr || !message->status.IsOk()) return Step::kUnknown;
    if (message->type == pgwire::frontend::kSync) return Step::kEndOfBatch;
    has_fallible_message_ |= message->type != pgwire::frontend::kClose;
    const Result<std::optional<Step>> step = InterpretMessage(*message);
    if (!step.IsOk()) return Step::kUnknown;
    if (*step) return **step;
  }
}

Result<std::optional<Lookahead::Step>> Lookahead::InterpretMessage(ClientMessage& message) {
  switch (message.type) {
    case pgwire::frontend::kParse: {
      RETURN_IF_ERROR(ParseAhead(session_, message));
      const ParsedText* parsed = message.parsed_text.get();
      statement_steps_[message.parse.statement_name] = ClassifyStatement(
          parsed == nullptr || parsed->statements.empty() ? nullptr : parsed->statements[0].get());
      return std::nullopt;
    }
    case pgwire::frontend::kBind: {
      const std::string_view statement_name = message.bind.statement_name;
      bound_portal_name_ = message.bind.portal_name;
      if (const auto entry = statement_steps_.find(statement_name);
          entry != statement_steps_.end()) {
        bound_portal_step_ = entry->second;
      } else {
        // An unknown statement is the query of the current Parse, or its Bind will fail.
        const auto* prepared = session_.prepared_statements.Find(statement_name);
        bound_portal_step_ =
            ClassifyStatement(prepared != nullptr ? (*prepared)->statement.get() : nullptr);
      }
      return std::nullopt;
    }
    case pgwire::frontend::kExecute:
      return message.execute.portal_name == bound_portal_name_
                 ? bound_portal_step_.value_or(Step::kUnknown)
                 : Step::kUnknown;
    case pgwire::frontend::kClose: {
      // A retry could not open a held cursor again.
      ASSIGN_OR_RETURN(const pgwire::TargetMessage target, pgwire::DecodeTarget(message.body));
      if (!target.is_portal) return std::nullopt;
      const auto portal = session_.portals.Get(target.name, "portal");
      return portal.IsOk() && (*portal)->is_held ? std::optional(Step::kUnknown) : std::nullopt;
    }
    case pgwire::frontend::kDescribe:
      return std::nullopt;
    default:
      return Step::kUnknown;
  }
}

}  // namespace snapshard
