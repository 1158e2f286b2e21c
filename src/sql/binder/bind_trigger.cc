// The conditions and transition tables of triggers.

#include "sql/binder/statement_binder.h"
#include "sql/catalog/catalog_functions.h"
#include "sql/catalog/routine_calls.h"

namespace snapshard::sql {

Result<ExpressionPtr> StatementBinder::BindTriggerCondition(const ast::Expression& expression,
                                                            const TableDefinition& table) {
  statement_.parameter_types.assign(2, TypeId::kRecord);
  Scope scope(nullptr);
  scope.ranges = {{"old"}, {"new"}};
  scope.clause = {"trigger WHEN conditions", 0};
  for (const ColumnDefinition& column : table.columns) {
    for (Range& range : scope.ranges) {
      ExpressionPtr reference = AddColumn(scope, column.name, column.type);
      if (!column.is_dropped)
        range.columns.push_back({.name = column.name,
                                 .expression = std::move(reference),
                                 .collation = {FindCollationId(column.collation)}});
    }
  }
  for (const uint32_t index : {0, 1})
    scope.ranges[index].whole_row = MakeParameter(index, TypeId::kRecord);
  KeepDomainCasts();
  ASSIGN_OR_RETURN(const ExpressionPtr condition, BindBoolean(scope, expression, "WHEN"));
  return RewriteExpression(condition, [](const ExpressionPtr& node) -> ExpressionPtr {
    if (node->kind != ExpressionKind::kParameter) return nullptr;
    return MakeColumn(2 * TriggerDefinition::kWholeRow + node->index, node->type);
  });
}

Result<ExpressionPtr> BindTriggerCondition(const ast::Expression& expression,
                                           const TableDefinition& table,
                                           const BindContext& context) {
  return StatementBinder(context).BindTriggerCondition(expression, table);
}

bool StatementBinder::ScanTransitionTable(Scope& scope, const ast::QualifiedName& name,
                                          PlanNode& plan) {
  if (variables_ == nullptr || !name.schema.empty()) return false;
  const std::vector<ast::NameList>& names = variables_->names;
  size_t index = std::ranges::find(names, ast::NameList{"", name.name}) - names.begin();
  if (index == names.size()) return false;
  const ExpressionPtr row = AddColumn(scope, name.name, TypeId::kRecord);
  plan = MakeSingleRow();
  AddParent(plan, FunctionScan{{{MakeSetScan(TypeId::kRecord),
                                 {MakeParameter(index, statement_.parameter_types[index])},
                                 {row->index}}}});
  Range range{name.name};
  Project fields;
  for (++index; index < names.size() && names[index].size() == 3; ++index) {
    const std::string& column_name = names[index].back();
    const ExpressionPtr field =
        MakeRecordField(row, range.columns.size(), statement_.parameter_types[index]);
    range.columns.push_back({column_name, AddProjection(scope, column_name, field, fields)});
    range.columns.back().collation = GetVariableCollation(index);
  }
  AddParent(plan, std::move(fields));
  scope.ranges.push_back(std::move(range));
  return true;
}

}  // namespace snapshard::sql
