#include "sql/planner/list_broadcast.h"

#include "sql/planner/analysis.h"

namespace snapshard::sql {
namespace {

constexpr size_t kMaxListCount = 4;

// Returns the operands of a subquery that tests one outer value for membership in a fixed list.
std::optional<EqualityKey> SplitMembershipTest(const Subquery& subquery,
                                               StatementAnalysis& analysis) {
  if (HasSideEffects(subquery.plan) || !analysis.GetOuterColumns(subquery.plan).empty() ||
      subquery.value->Has(Expression::kVolatile)) {
    return std::nullopt;
  }
  auto key = analysis.SplitEquality(subquery.value, GetDefinedColumns(subquery.plan));
  if (!key || key->inside->type.is_array || key->inside->type.Is(TypeId::kRecord))
    return std::nullopt;
  return key;
}

// Makes `subquery` an array. Returns false unless its only use was a conjunct `NOT subquery`.
bool ReplaceByArray(Subquery& subquery, const EqualityKey& key, BoundStatement& statement) {
  const Type type = Type::ArrayOf(key.inside->type);
  const ColumnId test_column = std::exchange(subquery.result, statement.AddColumn("list", type));
  subquery.kind = SubqueryKind::kSmallArray;
  subquery.value = key.inside;
  const ExpressionPtr test =
      MakeExpression({.kind = ExpressionKind::kAny,
                      .comparison = Comparison::kEqual,
                      .type = TypeId::kBool,
                      .arguments = {key.outside, MakeColumn(subquery.result, type)}});
  bool is_replaced = false;
  bool has_other_use = false;
  VisitNodes(statement.root, [&](PlanNode& node) {
    if (auto* filter = std::get_if<Filter>(&node.operation)) {
      Conjuncts conjuncts = SplitConjuncts(filter->condition);
      for (ExpressionPtr& conjunct : conjuncts) {
        if (conjunct->kind != ExpressionKind::kNot ||
            GetColumn(conjunct->arguments[0]) != test_column) {
          continue;
        }
        conjunct = MakeNot(test);
        is_replaced = true;
      }
      filter->condition = MakeAnd(std::move(conjuncts));
    }
    VisitExpressions(node, [&](const ExpressionPtr& expression) {
      VisitExpression(*expression, [&](const Expression& part) {
        has_other_use |= part.kind == ExpressionKind::kColumn && part.index == test_column;
      });
    });
  });
  return is_replaced && !has_other_use &&
         std::ranges::count(statement.output_columns, test_column) == 0;
}

// A filter on the inner side of a join would search its array linearly for each outer row.
bool ReadsOneDistributedTable(const PlanNode& root) {
  const PlanNode* node = &root;
  while (node->children.size() == 1) node = &node->children[0];
  const auto* scan = std::get_if<TableScan>(&node->operation);
  return scan != nullptr && !scan->source.table->IsReplicated();
}

}  // namespace

std::optional<BoundStatement> BroadcastNotInLists(const BoundStatement& statement) {
  const auto is_test = [](const Subquery& entry) { return entry.kind == SubqueryKind::kAny; };
  if (statement.subqueries.empty() || statement.subqueries.size() > kMaxListCount ||
      !std::ranges::all_of(statement.subqueries, is_test) || !statement.common_tables.empty() ||
      !ReadsOneDistributedTable(statement.root) || HasSideEffects(statement.root)) {
    return std::nullopt;
  }
  BoundStatement copy = statement;
  std::vector<EqualityKey> keys;
  StatementAnalysis analysis(copy);
  for (const Subquery& subquery : copy.subqueries) {
    std::optional<EqualityKey> key = SplitMembershipTest(subquery, analysis);
    if (!key) return std::nullopt;
    keys.push_back(*std::move(key));
  }
  for (size_t index = 0; index < keys.size(); ++index) {
    if (!ReplaceByArray(copy.subqueries[index], keys[index], copy)) return std::nullopt;
  }
  return copy;
}

}  // namespace snapshard::sql
