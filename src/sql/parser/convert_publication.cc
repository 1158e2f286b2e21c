#include "sql/parser/tree_converter.h"

namespace snapshard::sql {

ast::PublicationCommand TreeConverter::ConvertPublicationClauses(const List* members,
                                                                 const List* options,
                                                                 ast::PublicationCommand command) {
  for (const PublicationObjSpec* member : GetElements<PublicationObjSpec>(members)) {
    if (member->pubobjtype != PUBLICATIONOBJ_TABLE) {
      command.schemas.push_back(ToText(member->name));
      continue;
    }
    RefuseIf(member->pubtable->whereClause != nullptr, "a row filter in a publication");
    RefuseIf(member->pubtable->columns != nullptr, "a column list in a publication");
    command.tables.push_back(ConvertRelationName(*member->pubtable->relation));
  }
  for (const DefElem* option : GetElements<DefElem>(options))
    command.options.emplace_back(option->defname, ConvertOptionValue(*option));
  return command;
}

std::string TreeConverter::ConvertOptionValue(const DefElem& option) {
  if (option.arg == nullptr) return "true";
  // The grammar reads an unquoted word as a type name.
  return option.arg->type == T_TypeName ? ConvertNames(CastNode<TypeName>(option.arg).names).back()
                                        : ConvertScalar(option.arg);
}

std::optional<ast::Ddl> TreeConverter::ConvertPublicationDdl(const Node* node) {
  using Command = ast::PublicationCommand;
  using enum Command::Kind;
  switch (node->type) {
    case T_CreatePublicationStmt: {
      const auto& raw = CastNode<CreatePublicationStmt>(node);
      return ast::Ddl{ConvertPublicationClauses(
                          raw.pubobjects, raw.options,
                          {.names = {raw.pubname}, .is_for_all_tables = raw.for_all_tables}),
                      "CREATE PUBLICATION"};
    }
    case T_AlterPublicationStmt: {
      const auto& raw = CastNode<AlterPublicationStmt>(node);
      const Command::Kind kind = raw.action == AP_AddObjects    ? kAddMembers
                                 : raw.action == AP_DropObjects ? kDropMembers
                                                                : kSetMembers;
      return ast::Ddl{ConvertPublicationClauses(raw.pubobjects, raw.options, {kind, {raw.pubname}}),
                      "ALTER PUBLICATION"};
    }
    case T_RenameStmt: {
      const auto& raw = CastNode<RenameStmt>(node);
      if (raw.renameType != OBJECT_PUBLICATION) break;
      return ast::Ddl{Command{kRename, {ConvertScalar(raw.object)}, raw.newname},
                      "ALTER PUBLICATION"};
    }
    case T_AlterOwnerStmt: {
      const auto& raw = CastNode<AlterOwnerStmt>(node);
      if (raw.objectType != OBJECT_PUBLICATION) break;
      return ast::Ddl{Command{kSetOwner, {ConvertScalar(raw.object)}, ConvertRole(*raw.newowner)},
                      "ALTER PUBLICATION"};
    }
    case T_CommentStmt: {
      const auto& raw = CastNode<CommentStmt>(node);
      if (raw.objtype != OBJECT_PUBLICATION) break;
      return ast::Ddl{Command{kComment, {ConvertScalar(raw.object)}, ToText(raw.comment)},
                      "COMMENT"};
    }
    case T_DropStmt: {
      const auto& raw = CastNode<DropStmt>(node);
      if (raw.removeType != OBJECT_PUBLICATION) break;
      return ast::Ddl{
          Command{
              .kind = kDrop, .names = ConvertNames(raw.objects), .has_if_exists = raw.missing_ok},
          "DROP PUBLICATION"};
    }
    default:
      break;
  }
  return std::nullopt;
}

}  // namespace snapshard::sql
