// CREATE TRIGGER and DROP TRIGGER.

#include "sql/parser/tree_converter.h"

namespace snapshard::sql {

ast::Ddl TreeConverter::ConvertCreateTrigger(const CreateTrigStmt& node) {
  constexpr int kInsteadOfFlag = 64;
  RefuseIf(node.timing == kInsteadOfFlag, "an INSTEAD OF trigger");
  RefuseIf(node.transitionRels != nullptr, "a trigger with REFERENCING");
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
              .is_initially_deferred = node.initdeferred},
          "CREATE TRIGGER"};
}

ast::Ddl TreeConverter::ConvertDropTrigger(const DropStmt& node) {
  const ast::NameList names = ConvertNames(GetElements<List>(node.objects)[0]);
  RefuseIf(names.size() > 3, "a database name in a qualified name");
  return {ast::DropTrigger{
              names.back(), {names.size() == 3 ? names[0] : "", names.end()[-2]}, node.missing_ok},
          "DROP TRIGGER"};
}

}  // namespace snapshard::sql
