#include "sql/parser/tree_converter.h"

namespace snapshard::sql {

ast::Ddl TreeConverter::ConvertAlterEnum(const AlterEnumStmt& node) {
  ast::AlterEnum alter{.name = ConvertQualifiedName(node.typeName),
                       .label = node.newVal,
                       .is_after_neighbor = node.newValIsAfter,
                       .has_if_not_exists = node.skipIfNewValExists};
  if (node.oldVal != nullptr) alter.old_label = node.oldVal;
  if (node.newValNeighbor != nullptr) alter.neighbor = node.newValNeighbor;
  return {std::move(alter), "ALTER TYPE"};
}

ast::Ddl TreeConverter::ConvertCreateDomain(const CreateDomainStmt& node) {
  ast::CreateDomain domain{.name = ConvertQualifiedName(node.domainname)};
  domain.value = ConvertColumn({.typeName = node.typeName,
                                .collClause = node.collClause,
                                .constraints = node.constraints,
                                .location = -1},
                               domain.constraints);
  RefuseIf(domain.value.generation != nullptr || domain.value.identity.has_value(),
           "GENERATED in a domain");
  return {std::move(domain), "CREATE DOMAIN"};
}

ast::Ddl TreeConverter::ConvertAlterDomain(const AlterDomainStmt& node) {
  using enum ast::AlterTableAction::Kind;
  ast::AlterTableAction action{.name = ToText(node.name), .is_conditional = node.missing_ok};
  switch (node.subtype) {
    case 'T':
      action.kind = kSetDefault;
      action.column.default_value = ConvertExpression(node.def);
      break;
    case 'N':
      action.kind = kDropNotNull;
      break;
    case 'O':
      action.kind = kSetNotNull;
      break;
    case 'C':
      action.kind = kAddConstraint;
      action.constraints.push_back(ConvertConstraint(CastNode<Constraint>(node.def)));
      break;
    case 'X':
      action.kind = kDropConstraint;
      break;
    default:
      Refuse("ALTER DOMAIN VALIDATE CONSTRAINT");
  }
  return {ast::AlterDomain{ConvertQualifiedName(node.typeName), std::move(action)}, "ALTER DOMAIN"};
}

}  // namespace snapshard::sql
