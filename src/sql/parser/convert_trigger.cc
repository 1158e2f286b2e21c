// Triggers.

#include "sql/parser/tree_converter.h"

namespace snapshard::sql {

ast::Ddl TreeConverter::ConvertCreateTrigger(const CreateTrigStmt& node) {
  constexpr int kInsteadOfFlag = 64;
  RefuseIf(node.timing == kInsteadOfFlag, "an INSTEAD OF trigger");
  std::string old_table_name;
  std::string new_table_name;
  for (const TriggerTransition* table : GetElements<TriggerTransition>(node.transitionRels)) {
    RefuseIf(!table->isTable, "ROW in a REFERENCING clause");
    if (!std::exchange(table->isNew ? new_table_name : old_table_name, table->name).empty() ||
        old_table_name == new_table_name)
      Fail(sql_state::kInvalidObjectDefinition,
           "OLD TABLE and NEW TABLE must appear at most once, with different names");
  }
  RefuseIf(node.constrrel != nullptr, "a constraint trigger with FROM");
  return {ast::CreateTrigger{
              .name = node.trigname,
              .table = ConvertRelationName(*node.relation),
              .function = ConvertQualifiedName(node.funcname),
              .arguments = ConvertNames(node.args),
              .flags = static_cast<uint8_t>(node.timing | node.events | (node.row ? 1 : 0)),
              .columns = ConvertNames(node.columns),
              .condition = ConvertExpression(node.whenClause),
              .has_or_replace = node.replace,
              .is_constraint = node.isconstraint,
              .is_deferrable = node.deferrable,
              .is_initially_deferred = node.initdeferred,
              .old_table_name = old_table_name,
              .new_table_name = new_table_name},
          "CREATE TRIGGER"};
}

std::pair<ast::QualifiedName, std::string> TreeConverter::ConvertMemberName(const Node* node) {
  const ast::NameList names = ConvertNames(&CastNode<List>(node));
  RefuseIf(names.size() > 3, "a database name in a qualified name");
  return {{names.size() == 3 ? names[0] : "", names.end()[-2]}, names.back()};
}

std::optional<ast::Ddl> TreeConverter::ConvertTriggerDdl(const Node* node) {
  if (node->type == T_CreateTrigStmt) return ConvertCreateTrigger(CastNode<CreateTrigStmt>(node));
  if (node->type == T_AlterOwnerStmt &&
      CastNode<AlterOwnerStmt>(node).objectType == OBJECT_EVENT_TRIGGER) {
    const auto& raw = CastNode<AlterOwnerStmt>(node);
    return ast::Ddl{ast::EventTriggerCommand{.name = ConvertScalar(raw.object),
                                             .new_owner = ConvertRole(*raw.newowner)},
                    "ALTER EVENT TRIGGER"};
  }
  if (node->type == T_CreateEventTrigStmt) {
    const auto& raw = CastNode<CreateEventTrigStmt>(node);
    const DefElem* filter =
        list_length(raw.whenclause) == 1 ? GetElements<DefElem>(raw.whenclause)[0] : nullptr;
    RefuseIf(ToText(raw.eventname) != "ddl_command_end" || filter == nullptr ||
                 ToText(filter->defname) != "tag" ||
                 ConvertNames(&CastNode<List>(filter->arg)) != ast::NameList{"CREATE TABLE"},
             "an event trigger other than ON ddl_command_end WHEN TAG IN ('CREATE TABLE')");
    return ast::Ddl{ast::EventTriggerCommand{raw.trigname, ConvertQualifiedName(raw.funcname)},
                    "CREATE EVENT TRIGGER"};
  }
  if (node->type == T_DropStmt && CastNode<DropStmt>(node).removeType == OBJECT_EVENT_TRIGGER) {
    const auto& raw = CastNode<DropStmt>(node);
    RefuseIf(list_length(raw.objects) > 1, "DROP EVENT TRIGGER with several names");
    return ast::Ddl{
        ast::EventTriggerCommand{ConvertNames(raw.objects)[0], std::nullopt, raw.missing_ok},
        "DROP EVENT TRIGGER"};
  }
  if (node->type == T_DropStmt && CastNode<DropStmt>(node).removeType == OBJECT_TRIGGER) {
    const auto& raw = CastNode<DropStmt>(node);
    const auto [table, name] = ConvertMemberName(GetElements(raw.objects)[0]);
    return ast::Ddl{ast::AlterTrigger{name, table, raw.missing_ok}, "DROP TRIGGER"};
  }
  if (node->type == T_CommentStmt && CastNode<CommentStmt>(node).objtype == OBJECT_TRIGGER) {
    const auto& raw = CastNode<CommentStmt>(node);
    const auto [table, name] = ConvertMemberName(raw.object);
    return ast::Ddl{ast::AlterTrigger{.name = name, .table = table, .comment = ToText(raw.comment)},
                    "COMMENT"};
  }
  if (node->type == T_RenameStmt && CastNode<RenameStmt>(node).renameType == OBJECT_TRIGGER) {
    const auto& raw = CastNode<RenameStmt>(node);
    return ast::Ddl{ast::AlterTrigger{.name = raw.subname,
                                      .table = ConvertRelationName(*raw.relation),
                                      .new_name = raw.newname},
                    "ALTER TRIGGER"};
  }
  return std::nullopt;
}

}  // namespace snapshard::sql
