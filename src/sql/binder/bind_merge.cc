// MERGE becomes a WITH query that joins the source to the target and chooses each row's clause, and
// one modification for each clause, which reads that query.

#include "sql/binder/statement_binder.h"

namespace snapshard::sql {
namespace {

ExpressionPtr MakeCase(std::vector<ExpressionPtr> arguments) {
  const Type type = arguments.back()->type;
  return MakeExpression(
      {.kind = ExpressionKind::kCase, .type = type, .arguments = std::move(arguments)});
}

ExpressionPtr MakeIndex(size_t index) {
  return MakeConstant(Value::FromInteger(static_cast<int64_t>(index)), TypeId::kInt8);
}

ExpressionPtr RequireCondition(ExpressionPtr condition, const Error& error) {
  return MakeCase({std::move(condition), MakeBoolConstant(true), MakeFailingCondition(error)});
}

// Unlike AND, it fixes the order of evaluation.
ExpressionPtr MakeOrderedAnd(ExpressionPtr first, ExpressionPtr second) {
  return MakeCase({std::move(first), std::move(second), MakeBoolConstant(false)});
}

bool HasAction(const ast::Merge::Clause& clause) {
  return !std::holds_alternative<std::monostate>(clause.action);
}

Privilege GetPrivilege(const ast::Merge::Clause& clause) {
  return std::array{kSelectPrivilege, kInsertPrivilege, kUpdatePrivilege,
                    kDeletePrivilege}[clause.action.index()];
}

void VisitRangeExpressions(std::span<Range> ranges, absl::FunctionRef<void(ExpressionPtr&)> visit) {
  for (Range& range : ranges) {
    for (NamedExpression& column : range.columns) visit(column.expression);
    if (range.row_fields) {
      for (NamedExpression& field : *range.row_fields) visit(field.expression);
    }
    if (range.system_column) visit(range.system_column->expression);
    if (range.whole_row) visit(range.whole_row);
    if (range.row_marker) visit(range.row_marker);
  }
}

// Computes the only row of the Values at the bottom of `plan` for each of `rows`.
void ReplaceValues(PlanNode& plan, PlanNode rows) {
  if (!plan.children.empty()) return ReplaceValues(plan.children[0], std::move(rows));
  const auto& values = std::get<Values>(plan.operation);
  Project project;
  for (size_t index = 0; index < values.columns.size(); ++index)
    project.columns.push_back({values.columns[index], values.rows[0][index]});
  plan = std::move(rows);
  if (!project.columns.empty()) AddParent(plan, std::move(project));
}

}  // namespace

struct StatementBinder::MergeInput {
  uint32_t table_index = 0;  // In BoundStatement::common_tables.
  TableReference target;
  ColumnId clause_column = 0;
  std::vector<Range> ranges;  // Those of the source, and then that of the target.
};

Status StatementBinder::BindMerge(Scope& scope, const ast::Merge& node, BoundQuery& output) {
  RETURN_IF_ERROR(CheckOutputCount(node.clauses.size()));
  ASSIGN_OR_RETURN(const MergeInput input, BindMergeInput(scope, node));
  statement_.merge_table_id = input.target.table->id;
  std::vector<CommonTable>& tables = statement_.common_tables;
  for (size_t index = 0; index < node.clauses.size(); ++index) {
    if (!HasAction(node.clauses[index])) continue;
    BoundQuery action;
    RETURN_IF_ERROR(BindMergeAction(scope, node, index, input, action));
    RETURN_IF_ERROR(CheckDepth());
    tables.push_back({.name = "merge action", .plan = std::move(action.plan), .is_counted = true});
  }
  // Without an action, the root is the input, which then has no row.
  output.plan = std::move(tables.back().plan);
  tables.pop_back();
  return {};
}

Result<StatementBinder::MergeInput> StatementBinder::BindMergeInput(Scope& scope,
                                                                    const ast::Merge& node) {
  MergeInput input;
  TableReference& target = input.target;
  const auto first_action = std::ranges::find_if(node.clauses, HasAction);
  const bool has_action = first_action != node.clauses.end();
  ASSIGN_OR_RETURN(
      target, BindTarget(scope, node, has_action ? GetPrivilege(*first_action) : kSelectPrivilege));
  const ExpressionPtr key = AddColumn(scope, "row_key", TypeId::kBytea);
  target.key_column = key->index;
  PlanNode target_rows{TableScan{target}};
  RETURN_IF_ERROR(HideRows(kSelectPrivilege, /*reads_columns=*/false, target_rows));

  PlanNode plan;
  RETURN_IF_ERROR(BindFromList(scope, node.source, plan));
  AddTargetRange(scope, target);
  RETURN_IF_ERROR(CheckRangeNames(scope.ranges, scope.ranges.size() - 1));
  input.ranges = scope.ranges;
  ASSIGN_OR_RETURN(ExpressionPtr condition,
                   BindCondition(scope, {"JOIN conditions"}, node.condition));
  const bool has_insertion = std::ranges::count(node.clauses, kInsertPrivilege, GetPrivilege) > 0;
  AddParent(plan, std::move(target_rows),
            Join{has_insertion ? JoinKind::kLeft : JoinKind::kInner, std::move(condition)});

  const ExpressionPtr no_clause = MakeConstant({}, TypeId::kInt8);
  Expressions branches;
  for (size_t index = 0; index < node.clauses.size(); ++index) {
    const ast::Merge::Clause& clause = node.clauses[index];
    scope.ranges.assign(input.ranges.begin(), input.ranges.end() - (clause.is_matched ? 0 : 1));
    ASSIGN_OR_RETURN(condition, BindCondition(scope, {"MERGE WHEN conditions"}, clause.condition));
    const ExpressionPtr applies = clause.is_matched ? MakeIsNotNull(key) : MakeIsNull(key);
    branches.push_back(condition ? MakeOrderedAnd(applies, condition) : applies);
    branches.push_back(HasAction(clause) ? MakeIndex(index) : no_clause);
  }
  branches.push_back(no_clause);
  Project choice;
  const ExpressionPtr clause =
      AddProjection(scope, "clause", MakeCase(std::move(branches)), choice);
  input.clause_column = clause->index;
  AddParent(plan, std::move(choice));
  AddParent(plan, Limit{});  // Keeps the filter from repeating the conditions.
  AddParent(plan, Filter{MakeIsNotNull(clause)});
  RETURN_IF_ERROR(CheckTargetReads(*target.table, target.columns));

  std::set<ColumnId> columns(target.columns.begin(), target.columns.end());
  columns.insert({key->index, clause->index});
  VisitRangeExpressions(input.ranges, [&](const ExpressionPtr& expression) {
    VisitExpression(*expression, [&](const Expression& part) {
      if (part.kind == ExpressionKind::kColumn) columns.insert(part.index);
    });
  });
  for (const ColumnId column : columns) unused_row_markers_.erase(column);
  input.table_index = statement_.common_tables.size();
  statement_.common_tables.push_back({.name = "merge input",
                                      .plan = std::move(plan),
                                      .columns = {columns.begin(), columns.end()},
                                      .is_materialized = true});
  return input;
}

Status StatementBinder::BindMergeAction(Scope& scope, const ast::Merge& node, size_t clause_index,
                                        const MergeInput& input, BoundQuery& output) {
  const ast::Merge::Clause& clause = node.clauses[clause_index];
  ASSIGN_OR_RETURN(TableReference target, BindTarget(scope, node, GetPrivilege(clause)));
  Expressions copies(statement_.columns.size());  // By the ID of a column of the input.
  for (size_t position = 0; position < target.columns.size(); ++position)
    copies[input.target.columns[position]] = statement_.MakeReference(target.columns[position]);
  CommonTableScan scan{input.table_index};
  for (const ColumnId column : statement_.common_tables[input.table_index].columns) {
    if (copies[column] == nullptr) {
      copies[column] =
          AddColumn(scope, statement_.columns[column].name, statement_.columns[column].type);
      CopyOrigin(column, columns_.back());
      if (const auto entry = denied_columns_.find(column); entry != denied_columns_.end())
        denied_columns_.emplace(copies[column]->index, Status(entry->second));
    }
    scan.columns.push_back(copies[column]->index);
  }
  scope.ranges = input.ranges;
  VisitRangeExpressions(scope.ranges, [&](ExpressionPtr& expression) {
    expression = SubstituteColumns(expression, copies);
  });
  PlanNode rows{std::move(scan)};
  ExpressionPtr is_chosen =
      MakeComparison(Comparison::kEqual, copies[input.clause_column], MakeIndex(clause_index));

  if (const auto* insert = std::get_if<ast::Insert>(&clause.action)) {
    scope.ranges.pop_back();
    AddParent(rows, Filter{std::move(is_chosen)});
    RETURN_IF_ERROR(BindInsert(scope, *insert, output));
    ReplaceValues(output.plan, std::move(rows));
    return {};
  }
  const ExpressionPtr& key = copies[*input.target.key_column];
  target.key_column = key->index;
  const std::shared_ptr<const TableDefinition> table = target.table;
  if (const auto policy = BuildPolicyCondition(target, GetPrivilege(clause), false)) {
    const Error error = MakeError(
        sql_state::kInsufficientPrivilege,
        R"(target row violates row-level security policy (USING expression) for table "{}")",
        table->name);
    is_chosen = MakeOrderedAnd(is_chosen, RequireCondition(policy, error));
  }
  AddParent(rows, Filter{MakeIsNotNull(key)});
  ASSIGN_OR_RETURN(const ExpressionPtr is_unique, AddUniquenessCheck(scope, key, rows));
  AddParent(rows, Filter{MakeOrderedAnd(is_unique, is_chosen)});
  if (const auto* update = std::get_if<ast::Update>(&clause.action)) {
    ASSIGN_OR_RETURN(auto assignments, BindAssignments(scope, target, update->assignments));
    RETURN_IF_ERROR(AddPolicyChecks(/*reads_columns=*/true, target, /*conflict=*/nullptr));
    AddParent(rows, Update{target, std::move(assignments),
                           MakeTableReference(scope, table->id, "").columns});
  } else {
    AddParent(rows, Delete{target});
  }
  output.plan = std::move(rows);
  return CheckTargetReads(*table, target.columns);
}

Result<ExpressionPtr> StatementBinder::AddUniquenessCheck(const Scope& scope,
                                                          const ExpressionPtr& key,
                                                          PlanNode& plan) {
  ASSIGN_OR_RETURN(ResolvedCall call, resolver_.ResolveFunction("row_number", {}));
  const ExpressionPtr number = AddColumn(scope, "row_number", TypeId::kInt8);
  AddParent(plan, Window{.partition = {key}, .calls = {{number->index, std::move(call.function)}}});
  return RequireCondition(
      MakeComparison(Comparison::kEqual, number, MakeIndex(1)),
      MakeError(sql_state::kCardinalityViolation, "MERGE command cannot affect row a second time"));
}

}  // namespace snapshard::sql
