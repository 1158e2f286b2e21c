#include <algorithm>

#include "common/scoped_value.h"
#include "sql/parser/tree_converter.h"

namespace snapshard::sql {
namespace {

constexpr size_t kMaxComparisonCount = 10'000;  // Each takes time in the size of its trees.

// libpg_query reorders LimitOption, so the value in PostgreSQL's header means a plain LIMIT.
constexpr int kLimitWithTies = 2;

ast::Alias ConvertAlias(const Alias* node) {
  if (node == nullptr) return {};
  return {.name = node->aliasname, .column_names = ConvertNames(node->colnames)};
}

bool HasOwnClauses(const SelectStmt& node) {
  return node.sortClause != nullptr || node.limitCount != nullptr || node.limitOffset != nullptr ||
         node.lockingClause != nullptr || node.withClause != nullptr;
}

}  // namespace

ast::QueryPointer TreeConverter::ConvertQuery(const void* node) {
  ++query_count_;
  auto query = std::make_unique<ast::Query>();
  const NestingGuard guard(*this);
  if (HasFailed()) return query;
  switch (GetTag(node)) {
    case T_SelectStmt:
      ConvertSelectStatement(CastNode<SelectStmt>(node), *query);
      break;
    case T_InsertStmt:
      ConvertInsert(CastNode<InsertStmt>(node), *query);
      break;
    case T_UpdateStmt:
      ConvertUpdate(CastNode<UpdateStmt>(node), *query);
      break;
    case T_DeleteStmt:
      ConvertDelete(CastNode<DeleteStmt>(node), *query);
      break;
    case T_MergeStmt:
      ConvertMerge(CastNode<MergeStmt>(node), *query);
      break;
    default:
      Refuse("a utility statement in place of a query");
  }
  return query;
}

void TreeConverter::ConvertSelectStatement(const SelectStmt& node, ast::Query& output) {
  if (node.intoClause != nullptr && node.intoClause != accepted_into_) {
    Fail(sql_state::kSyntaxError, "SELECT ... INTO is not allowed here",
         node.intoClause->rel->location);
  }
  std::map<size_t, const SubLink*> subqueries;
  const bool has_keys = node.groupClause != nullptr || node.distinctClause != nullptr;
  const ScopedValue distinct_subqueries(distinct_subqueries_, has_keys ? &subqueries : nullptr);
  ConvertWith(node.withClause, output);
  if (node.op != SETOP_NONE) {
    ConvertSetOperation(node, output.body.emplace<ast::SetOperation>());
  } else if (node.valuesLists != nullptr) {
    auto& rows = output.body.emplace<ast::Values>().rows;
    for (const List* row : GetElements<List>(node.valuesLists)) {
      rows.push_back(ConvertExpressions(row));
    }
  } else {
    ConvertSelect(node, output.body.emplace<ast::Select>());
  }
  output.order_by = ConvertSortItems(node.sortClause);
  for (size_t index = 0; index < output.order_by.size(); ++index) {
    ReplaceRepeatedOutput(node, GetElements<SortBy>(node.sortClause)[index]->node,
                          output.order_by[index].expression);
  }
  output.limit = ConvertExpression(node.limitCount);
  output.offset = ConvertExpression(node.limitOffset);
  output.is_with_ties = static_cast<int>(node.limitOption) == kLimitWithTies;
  for (const LockingClause* clause : GetElements<LockingClause>(node.lockingClause)) {
    output.locking.push_back(ConvertLocking(*clause));
  }
}

size_t TreeConverter::AssignEquivalenceId(const SubLink& node) {
  if (distinct_subqueries_ == nullptr || HasFailed()) return 0;
  for (const auto& [id, other] : *distinct_subqueries_) {
    if (++subquery_comparison_count_ > kMaxComparisonCount) return 0;
    if (::equal(&node, other)) return id;
  }
  distinct_subqueries_->emplace(query_count_, &node);
  return query_count_;
}

void TreeConverter::ReplaceRepeatedOutput(const SelectStmt& select, const Node* node,
                                          ast::ExpressionPointer& key) {
  const auto [begin, end] = outputs_with_subqueries_.equal_range(select.targetList);
  for (auto entry = begin; entry != end && !HasFailed(); ++entry) {
    if (++key_comparison_count_ > kMaxComparisonCount) return;
    if (!::equal(node, GetElements<ResTarget>(select.targetList)[entry->second]->val)) continue;
    key->node = ast::Literal{ast::Literal::Kind::kInteger, std::to_string(entry->second + 1)};
    return;
  }
}

void TreeConverter::ConvertSelect(const SelectStmt& node, ast::Select& output) {
  output.is_distinct = node.distinctClause != nullptr;
  // Plain DISTINCT is a list of one null node.
  if (output.is_distinct && GetElements(node.distinctClause)[0] != nullptr) {
    output.distinct_on = ConvertExpressions(node.distinctClause);
  }
  output.items = ConvertSelectItems(node.targetList);
  for (size_t index = 0; index < output.distinct_on.size(); ++index) {
    ReplaceRepeatedOutput(node, GetElements(node.distinctClause)[index], output.distinct_on[index]);
  }
  output.from = ConvertFromList(node.fromClause);
  output.where = ConvertExpression(node.whereClause);
  output.has_group_by = node.groupClause != nullptr;
  ConvertGroupBy(node, output);
  output.having = ConvertExpression(node.havingClause);
  for (const WindowDef* window : GetElements<WindowDef>(node.windowClause)) {
    output.windows.push_back(ConvertWindow(*window));
  }
}

void TreeConverter::ConvertSetOperation(const SelectStmt& node, ast::SetOperation& output) {
  using enum ast::SetOperation::Kind;
  output.kind = node.op == SETOP_UNION ? kUnion : node.op == SETOP_EXCEPT ? kExcept : kIntersect;
  output.is_all = node.all;
  std::vector<const SelectStmt*> operands = {node.rarg};
  const SelectStmt* left = node.larg;
  // EXCEPT is not associative, so its chains stay nested.
  while (node.op != SETOP_EXCEPT && left->op == node.op && left->all == node.all &&
         !HasOwnClauses(*left)) {
    operands.push_back(left->rarg);
    left = left->larg;
  }
  operands.push_back(left);
  for (const SelectStmt* operand : std::views::reverse(operands)) {
    output.operands.push_back(ConvertQuery(operand));
  }
}

void TreeConverter::ConvertInsertColumns(const List* columns, OverridingKind overriding,
                                         ast::Insert& output) {
  using enum ast::Insert::Overriding;
  for (const ResTarget* column : GetElements<ResTarget>(columns)) {
    RefuseIf(column->indirection != nullptr, "assignment to a part of a column", column->location);
    output.columns.push_back({column->name, ToPosition(column->location)});
  }
  if (overriding == OVERRIDING_SYSTEM_VALUE) output.overriding = kSystemValue;
  if (overriding == OVERRIDING_USER_VALUE) output.overriding = kUserValue;
}

void TreeConverter::ConvertInsert(const InsertStmt& node, ast::Query& output) {
  ConvertWith(node.withClause, output);
  auto& insert = output.body.emplace<ast::Insert>();
  ConvertModification(*node.relation, node.returningList, insert);
  ConvertInsertColumns(node.cols, node.override, insert);
  if (node.selectStmt != nullptr) insert.source = ConvertQuery(node.selectStmt);
  if (node.onConflictClause != nullptr) {
    insert.on_conflict = ConvertOnConflict(*node.onConflictClause);
  }
}

void TreeConverter::ConvertUpdate(const UpdateStmt& node, ast::Query& output) {
  ConvertWith(node.withClause, output);
  auto& update = output.body.emplace<ast::Update>();
  ConvertModification(*node.relation, node.returningList, update);
  update.assignments = ConvertAssignments(node.targetList);
  update.from = ConvertFromList(node.fromClause);
  update.where = ConvertExpression(node.whereClause);
}

void TreeConverter::ConvertDelete(const DeleteStmt& node, ast::Query& output) {
  ConvertWith(node.withClause, output);
  auto& deletion = output.body.emplace<ast::Delete>();
  ConvertModification(*node.relation, node.returningList, deletion);
  deletion.from = ConvertFromList(node.usingClause);
  deletion.where = ConvertExpression(node.whereClause);
}

void TreeConverter::ConvertMerge(const MergeStmt& node, ast::Query& output) {
  ConvertWith(node.withClause, output);
  if (output.is_recursive)
    Fail(sql_state::kSyntaxError, "WITH RECURSIVE is not supported for MERGE statement", -1);
  auto& merge = output.body.emplace<ast::Merge>();
  ConvertModification(*node.relation, nullptr, merge);
  merge.source.push_back(ConvertFromItem(node.sourceRelation));
  merge.condition = ConvertExpression(node.joinCondition);
  std::array<bool, 2> has_unconditional_clause{};  // By MergeWhenClause::matched.
  for (const MergeWhenClause* raw : GetElements<MergeWhenClause>(node.mergeWhenClauses)) {
    if (std::exchange(has_unconditional_clause[raw->matched ? 1 : 0], raw->condition == nullptr)) {
      Fail(sql_state::kSyntaxError,
           "unreachable WHEN clause specified after unconditional WHEN clause", -1);
    }
    merge.clauses.push_back({raw->matched, ConvertExpression(raw->condition)});
    auto& action = merge.clauses.back().action;
    if (raw->commandType == CMD_DELETE) {
      ConvertModification(*node.relation, nullptr, action.emplace<ast::Delete>());
    } else if (raw->commandType == CMD_UPDATE) {
      auto& update = action.emplace<ast::Update>();
      ConvertModification(*node.relation, nullptr, update);
      update.assignments = ConvertAssignments(raw->targetList);
    } else if (raw->commandType == CMD_INSERT) {
      auto& insert = action.emplace<ast::Insert>();
      ConvertModification(*node.relation, nullptr, insert);
      ConvertInsertColumns(raw->targetList, raw->override, insert);
      if (raw->values == nullptr) continue;
      insert.source = std::make_unique<ast::Query>();
      insert.source->body.emplace<ast::Values>().rows.push_back(ConvertExpressions(raw->values));
    }
  }
}

void TreeConverter::ConvertModification(const RangeVar& table, const List* returning,
                                        ast::Modification& output) {
  output.table = ConvertRelationName(table);
  output.alias = ConvertAlias(table.alias).name;
  output.returning = ConvertSelectItems(returning);
}

void TreeConverter::ConvertWith(const WithClause* node, ast::Query& output) {
  if (node == nullptr) return;
  output.is_recursive = node->recursive;
  for (const CommonTableExpr* table : GetElements<CommonTableExpr>(node->ctes)) {
    RefuseIf(table->ctequery->type == T_MergeStmt, "MERGE in a WITH query", table->location);
    RefuseIf(table->search_clause != nullptr, "SEARCH", table->location);
    RefuseIf(table->cycle_clause != nullptr, "CYCLE", table->location);
    output.with.push_back(
        {.name = {table->ctename, ToPosition(table->location)},
         .column_names = ConvertNames(table->aliascolnames),
         .materialization =
             static_cast<ast::CommonTableExpression::Materialization>(table->ctematerialized),
         .query = ConvertQuery(table->ctequery)});
  }
}

ast::LockingClause TreeConverter::ConvertLocking(const LockingClause& node) {
  ast::LockingClause clause{
      .strength = static_cast<ast::LockingClause::Strength>(node.strength - LCS_FORKEYSHARE),
      .wait_policy = static_cast<ast::LockingClause::WaitPolicy>(node.waitPolicy)};
  for (const RangeVar* table : GetElements<RangeVar>(node.lockedRels)) {
    clause.tables.push_back(ConvertRelationName(*table));
  }
  return clause;
}

std::unique_ptr<ast::OnConflict> TreeConverter::ConvertOnConflict(const OnConflictClause& node) {
  auto clause = std::make_unique<ast::OnConflict>();
  if (node.infer != nullptr) {
    clause->target = ConvertIndexElements(node.infer->indexElems);
    clause->target_predicate = ConvertExpression(node.infer->whereClause);
    clause->constraint_name = ToText(node.infer->conname);
  }
  clause->assignments = ConvertAssignments(node.targetList);
  clause->where = ConvertExpression(node.whereClause);
  clause->position = ToPosition(node.location);
  return clause;
}

std::vector<ast::SelectItem> TreeConverter::ConvertSelectItems(const List* nodes) {
  std::vector<ast::SelectItem> items;
  bool has_star = false;  // The numbers of the outputs after it are not known yet.
  for (const ResTarget* target : GetElements<ResTarget>(nodes)) {
    const size_t earlier_query_count = query_count_;
    ast::ExpressionPointer expression = ConvertExpression(target->val);
    if (HasFailed()) break;
    const auto* reference = expression->GetIf<ast::ColumnReference>();
    has_star |= reference != nullptr && reference->is_star;
    if (query_count_ > earlier_query_count && !has_star)
      outputs_with_subqueries_.emplace(nodes, items.size());
    items.push_back({std::move(expression), ToText(target->name)});
  }
  return items;
}

std::vector<ast::Assignment> TreeConverter::ConvertAssignments(const List* nodes) {
  std::vector<ast::Assignment> assignments;
  for (const ResTarget* node : GetElements<ResTarget>(nodes)) {
    RefuseIf(node->indirection != nullptr, "assignment to a part of a column", node->location);
    // `(a, b) = source` arrives as one target per column, each referring to the source.
    if (node->val->type != T_MultiAssignRef) {
      assignments.push_back({.value = ConvertExpression(node->val)});
    } else if (const auto& part = CastNode<MultiAssignRef>(node->val); part.colno == 1) {
      assignments.push_back({.is_multiple = true, .value = ConvertExpression(part.source)});
    }
    assignments.back().columns.push_back({node->name, ToPosition(node->location)});
  }
  return assignments;
}

std::vector<ast::IndexElement> TreeConverter::ConvertIndexElements(const List* nodes) {
  std::vector<ast::IndexElement> elements;
  for (const IndexElem* node : GetElements<IndexElem>(nodes)) {
    std::optional<ast::QualifiedName> operator_class;
    if (node->opclass != nullptr) operator_class = ConvertQualifiedName(node->opclass);
    const bool is_descending = node->ordering == SORTBY_DESC;
    elements.push_back({.column = ToText(node->name),
                        .expression = ConvertExpression(node->expr),
                        .is_descending = is_descending,
                        .is_nulls_first = node->nulls_ordering == SORTBY_NULLS_DEFAULT
                                              ? is_descending
                                              : node->nulls_ordering == SORTBY_NULLS_FIRST});
    if (node->collation != nullptr)
      elements.back().collation = ConvertCollation(node->collation, -1);
    elements.back().operator_class = std::move(operator_class);
  }
  return elements;
}

ast::FromList TreeConverter::ConvertFromList(const List* nodes) {
  ast::FromList items;
  for (const Node* node : GetElements(nodes)) items.push_back(ConvertFromItem(node));
  return items;
}

ast::FromItemPointer TreeConverter::ConvertFromItem(const Node* node) {
  auto item = std::make_unique<ast::FromItem>();
  const NestingGuard guard(*this);
  if (HasFailed()) return item;
  switch (node->type) {
    case T_RangeVar:
      item->node = ConvertRelationName(CastNode<RangeVar>(node));
      item->alias = ConvertAlias(CastNode<RangeVar>(node).alias);
      break;
    case T_RangeSubselect: {
      const auto& derived = CastNode<RangeSubselect>(node);
      item->node = ast::DerivedTable{ConvertQuery(derived.subquery), derived.lateral};
      item->alias = ConvertAlias(derived.alias);
      break;
    }
    case T_RangeFunction:
      ConvertTableFunction(CastNode<RangeFunction>(node), *item);
      break;
    case T_JoinExpr:
      ConvertJoin(CastNode<JoinExpr>(node), *item);
      break;
    default:
      Refuse(node->type == T_RangeTableSample ? "TABLESAMPLE" : "XMLTABLE");
  }
  return item;
}

void TreeConverter::ConvertJoin(const JoinExpr& node, ast::FromItem& output) {
  using enum ast::Join::Kind;
  RefuseIf(node.join_using_alias != nullptr, "an alias for JOIN USING");
  auto& join = output.node.emplace<ast::Join>();
  if (node.jointype == JOIN_LEFT) join.kind = kLeft;
  if (node.jointype == JOIN_RIGHT) join.kind = kRight;
  if (node.jointype == JOIN_FULL) join.kind = kFull;
  join.left = ConvertFromItem(node.larg);
  join.right = ConvertFromItem(node.rarg);
  join.is_natural = node.isNatural;
  join.using_columns = ConvertNames(node.usingClause);
  join.condition = ConvertExpression(node.quals);
  output.alias = ConvertAlias(node.alias);
}

void TreeConverter::ConvertTableFunction(const RangeFunction& node, ast::FromItem& output) {
  auto& function = output.node.emplace<ast::TableFunction>();
  function.has_ordinality = node.ordinality;
  // Each element pairs a call with its column definition list.
  for (const List* pair : GetElements<List>(node.functions)) {
    RefuseIf(GetElements(pair)[1] != nullptr || (node.coldeflist != nullptr && node.is_rowsfrom),
             "a column definition list with ROWS FROM");
    function.calls.push_back(ConvertExpression(GetElements(pair)[0]));
  }
  for (const ColumnDef* column : GetElements<ColumnDef>(node.coldeflist)) {
    RefuseIf(column->collClause != nullptr, "COLLATE in a column definition list");
    function.columns.push_back({column->colname, ConvertTypeName(*column->typeName)});
  }
  output.alias = ConvertAlias(node.alias);
}

ast::QualifiedName TreeConverter::ConvertRelationName(const RangeVar& node) {
  RefuseIf(node.catalogname != nullptr, "a database name in a qualified name", node.location);
  std::string schema = ToText(node.schemaname);
  if (node.relpersistence == 't') {
    if (schema.empty()) schema = "pg_temp";
    if (!schema.starts_with("pg_temp"))
      Fail(sql_state::kInvalidTableDefinition,
           "cannot create temporary relation in non-temporary schema", node.location);
  } else if (node.relpersistence == 'u' && (schema == "pg_temp" || schema == "pg_temp_1")) {
    Fail(sql_state::kInvalidTableDefinition,
         "only temporary relations may be created in temporary schemas", node.location);
  }
  return {std::move(schema), node.relname, ToPosition(node.location), !node.inh};
}

}  // namespace snapshard::sql
