#include "sql/parser/tree_converter.h"
#include "sql/types/datetime.h"

namespace snapshard::sql {
namespace {

ast::TransactionModes ConvertTransactionModes(const List* options) {
  ast::TransactionModes modes;
  for (const DefElem* option : GetElements<DefElem>(options)) {
    const std::string_view name = option->defname;
    const std::string value = ConvertScalar(option->arg);
    if (name == "transaction_isolation") modes.isolation_level = value;
    if (name == "transaction_read_only") modes.is_read_only = value == "1";
    if (name == "transaction_deferrable") modes.is_deferrable = value == "1";
  }
  return modes;
}

std::vector<ast::Option> ConvertOptions(const List* nodes) {
  std::vector<ast::Option> options;
  for (const DefElem* node : GetElements<DefElem>(nodes)) {
    ast::Option& option = options.emplace_back();
    option.name = node->defname;
    option.position = ToPosition(node->location);
    if (node->arg == nullptr) continue;
    if (node->arg->type == T_List) {
      option.list = ConvertNames(&CastNode<List>(node->arg));
    } else {
      option.value = ConvertScalar(node->arg);
    }
  }
  return options;
}

std::optional<std::string> ConvertOptionalName(const char* name) {
  if (name == nullptr) return std::nullopt;
  return name;
}

// Returns the name of the zone that SET TIME ZONE INTERVAL selects.
Result<std::string> ConvertZoneInterval(const TypeCast& node) {
  const std::string text = ConvertScalar(node.arg);
  // With a colon, the meaning of the text does not depend on the field qualifier HOUR TO MINUTE.
  constexpr std::string_view kHourToMinuteMask = "3072";
  const auto modifiers = GetElements(node.typeName->typmods);
  if (!modifiers.empty() &&
      (ConvertScalar(modifiers[0]) != kHourToMinuteMask || std::ranges::count(text, ':') != 1)) {
    return MakeError(sql_state::kFeatureNotSupported,
                     "SET TIME ZONE INTERVAL with a qualifier is not supported, except as 'hh:mm' "
                     "HOUR TO MINUTE");
  }
  ASSIGN_OR_RETURN(const Interval offset, ParseInterval(text, Type::kNoModifier));
  const int64_t seconds = offset.microseconds / kMicrosecondsPerSecond;
  if (offset.months != 0 || offset.days != 0 || std::abs(seconds) > INT32_MAX) {
    return MakeError(sql_state::kInvalidParameterValue,
                     R"(invalid value for parameter "TimeZone": "INTERVAL '{}'")", text);
  }
  return TimeZone::FromOffset(static_cast<int32_t>(seconds)).GetName();
}

const IntoClause* FindIntoClause(const SelectStmt* node) {
  while (node->op != SETOP_NONE) node = node->larg;
  return node->intoClause;
}

}  // namespace

ast::StatementPointer TreeConverter::ConvertRoot(const Node* node) {
  auto statement = std::make_shared<ast::Statement>(
      ast::Statement{ConvertStatement(node), text_offset_, static_cast<uint32_t>(text_.size())});
  if (!clauses_.empty()) {
    Fail(sql_state::kSyntaxError, "syntax error at or near \"DISTRIBUTE\"",
         static_cast<int>(clauses_.front().position) - 1);
  }
  if (HasFailed()) statement->node = ast::Rejected{status_.GetError()};
  return statement;
}

TreeConverter::StatementNode TreeConverter::ConvertStatement(const Node* node) {
  switch (node->type) {
    case T_SelectStmt:
      accepted_into_ = FindIntoClause(&CastNode<SelectStmt>(node));
      if (accepted_into_ != nullptr) return ConvertCreateTableAs(*accepted_into_, node, false);
      [[fallthrough]];
    case T_InsertStmt:
    case T_UpdateStmt:
    case T_DeleteStmt:
    case T_MergeStmt:
      return std::move(*ConvertQuery(node));
    case T_TransactionStmt:
      return ConvertTransactionControl(CastNode<TransactionStmt>(node));
    case T_VariableSetStmt:
      return ConvertSet(CastNode<VariableSetStmt>(node));
    case T_VariableShowStmt:
      return ast::ShowVariable{CastNode<VariableShowStmt>(node).name};
    case T_DiscardStmt:
      return ast::Discard{static_cast<ast::Discard::Kind>(CastNode<DiscardStmt>(node).target)};
    case T_PrepareStmt:
      return ConvertPrepare(CastNode<PrepareStmt>(node));
    case T_ExecuteStmt:
      return ast::Execute{CastNode<ExecuteStmt>(node).name,
                          ConvertExpressions(CastNode<ExecuteStmt>(node).params)};
    case T_DeallocateStmt:
      return ast::Deallocate{ConvertOptionalName(CastNode<DeallocateStmt>(node).name)};
    case T_DeclareCursorStmt: {
      const auto& raw = CastNode<DeclareCursorStmt>(node);
      return ast::DeclareCursor{.name = raw.portalname,
                                .is_binary = (raw.options & CURSOR_OPT_BINARY) != 0,
                                .is_scroll = (raw.options & CURSOR_OPT_SCROLL) != 0,
                                .is_no_scroll = (raw.options & CURSOR_OPT_NO_SCROLL) != 0,
                                .is_with_hold = (raw.options & CURSOR_OPT_HOLD) != 0,
                                .statement = ConvertInnerStatement(raw.query)};
    }
    case T_FetchStmt: {
      const auto& raw = CastNode<FetchStmt>(node);
      return ast::Fetch{raw.portalname, static_cast<ast::Fetch::Direction>(raw.direction),
                        raw.howMany, raw.ismove};
    }
    case T_ClosePortalStmt:
      return ast::CloseCursor{ConvertOptionalName(CastNode<ClosePortalStmt>(node).portalname)};
    case T_CopyStmt:
      return ConvertCopy(CastNode<CopyStmt>(node));
    case T_ExplainStmt:
      return ast::Explain{ConvertOptions(CastNode<ExplainStmt>(node).options),
                          ConvertInnerStatement(CastNode<ExplainStmt>(node).query)};
    case T_VacuumStmt:
      return ConvertVacuum(CastNode<VacuumStmt>(node));
    case T_CheckPointStmt:
      return ast::Maintenance{.command_tag = "CHECKPOINT"};
    case T_LockStmt: {
      const auto& raw = CastNode<LockStmt>(node);
      ast::LockTables lock{.mode_index = static_cast<uint8_t>(raw.mode - 1),
                           .is_nowait = raw.nowait};
      for (const RangeVar* table : GetElements<RangeVar>(raw.relations)) {
        lock.tables.push_back(ConvertRelationName(*table));
      }
      return lock;
    }
    case T_ConstraintsSetStmt: {
      const auto& raw = CastNode<ConstraintsSetStmt>(node);
      ast::SetConstraints set{.is_deferred = raw.deferred};
      for (const RangeVar* name : GetElements<RangeVar>(raw.constraints)) {
        set.names.push_back(ConvertRelationName(*name));
      }
      return set;
    }
    case T_CallStmt:
      return ConvertCall(CastNode<CallStmt>(node));
    case T_DoStmt:
      return ConvertDo(CastNode<DoStmt>(node));
    case T_UnlistenStmt:
      return ast::ChannelCommand{ast::ChannelCommand::Kind::kUnlisten,
                                 ToText(CastNode<UnlistenStmt>(node).conditionname)};
    case T_ListenStmt:
      return ast::ChannelCommand{ast::ChannelCommand::Kind::kListen,
                                 CastNode<ListenStmt>(node).conditionname};
    case T_NotifyStmt: {
      const auto& raw = CastNode<NotifyStmt>(node);
      return ast::ChannelCommand{ast::ChannelCommand::Kind::kNotify, raw.conditionname,
                                 ToText(raw.payload)};
    }
    default:
      return ConvertDdl(node);
  }
}

ast::StatementPointer TreeConverter::ConvertInnerStatement(const Node* node) {
  return std::make_shared<ast::Statement>(ast::Statement{
      node->type == T_ExecuteStmt ? ConvertStatement(node) : std::move(*ConvertQuery(node)),
      text_offset_, static_cast<uint32_t>(text_.size())});
}

ast::TransactionControl TreeConverter::ConvertTransactionControl(const TransactionStmt& node) {
  RefuseIf(node.kind == TRANS_STMT_PREPARE, "PREPARE TRANSACTION");
  RefuseIf(node.kind == TRANS_STMT_COMMIT_PREPARED, "COMMIT PREPARED");
  RefuseIf(node.kind == TRANS_STMT_ROLLBACK_PREPARED, "ROLLBACK PREPARED");
  return {.kind = static_cast<ast::TransactionControl::Kind>(node.kind),
          .modes = ConvertTransactionModes(node.options),
          .savepoint_name = ToText(node.savepoint_name),
          .is_chained = node.chain};
}

TreeConverter::StatementNode TreeConverter::ConvertSet(const VariableSetStmt& node) {
  using enum ast::SetVariable::Kind;
  ast::SetVariable set{.name = ToText(node.name), .is_local = node.is_local};
  RefuseIf(node.kind == VAR_SET_CURRENT, "SET FROM CURRENT");
  if (node.kind == VAR_SET_MULTI) {
    if (set.name != "TRANSACTION SNAPSHOT") {
      return ast::SetTransaction{ConvertTransactionModes(node.args), set.name != "TRANSACTION"};
    }
    return ast::SetTransaction{.snapshot_identifier = ConvertScalar(GetElements(node.args)[0])};
  }
  if (node.kind == VAR_SET_DEFAULT) set.kind = kSetDefault;
  if (node.kind == VAR_RESET) set.kind = kReset;
  if (node.kind == VAR_RESET_ALL) set.kind = kResetAll;
  for (const Node* value : GetElements(node.args)) {
    const Result<std::string> text = value->type == T_TypeCast
                                         ? ConvertZoneInterval(CastNode<TypeCast>(value))
                                         : ConvertScalar(value);
    if (!text.IsOk()) return ast::Rejected{text.GetStatus().GetError()};
    set.values.push_back(*text);
  }
  return set;
}

ast::Prepare TreeConverter::ConvertPrepare(const PrepareStmt& node) {
  ast::Prepare prepare{.name = node.name, .statement = ConvertInnerStatement(node.query)};
  for (const TypeName* type : GetElements<TypeName>(node.argtypes)) {
    prepare.parameter_types.push_back(ConvertTypeName(*type));
  }
  return prepare;
}

ast::Copy TreeConverter::ConvertCopy(const CopyStmt& node) {
  RefuseIf(node.is_program, "COPY with PROGRAM");
  RefuseIf(node.filename != nullptr, "COPY with a file on the server (use psql's \\copy)");
  ast::Copy copy{.is_from = node.is_from,
                 .columns = ConvertNames(node.attlist),
                 .where = ConvertExpression(node.whereClause),
                 .options = ConvertOptions(node.options)};
  if (node.relation != nullptr) copy.table = ConvertRelationName(*node.relation);
  if (node.query != nullptr) copy.query = ConvertQuery(node.query);
  for (const ast::Option& option : copy.options) {
    if (option.name != "backup") continue;
    RefuseIf(option.value || copy.query != nullptr, "COPY BACKUP with a value or a query");
    copy.is_backup = true;
  }
  return copy;
}

ast::Maintenance TreeConverter::ConvertVacuum(const VacuumStmt& node) {
  ast::Maintenance maintenance{.command_tag = node.is_vacuumcmd ? "VACUUM" : "ANALYZE",
                               .options = ConvertOptions(node.options)};
  for (const VacuumRelation* table : GetElements<VacuumRelation>(node.rels)) {
    maintenance.tables.push_back(ConvertRelationName(*table->relation));
    maintenance.column_lists.push_back(ConvertNames(table->va_cols));
  }
  return maintenance;
}

}  // namespace snapshard::sql
