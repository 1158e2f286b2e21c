#include <algorithm>

#include "sql/parser/tree_converter.h"

namespace snapshard::sql {
namespace {

// As in PostgreSQL.
constexpr size_t kMaxGroupingSetCount = 4096;
constexpr size_t kMaxGroupingKeyCount = 1664;

// Whether `node` is `(a, b)`, which GROUP BY takes for its fields.
bool IsKeyList(const Node* node) {
  return node->type == T_RowExpr && CastNode<RowExpr>(node).row_format == COERCE_IMPLICIT_CAST;
}

// Requires: the depth of `nodes` has been checked.
std::vector<ast::GroupingElement> ConvertGroupingSyntax(const List* nodes) {
  using enum ast::GroupingElement::Kind;
  std::vector<ast::GroupingElement> elements;
  for (const Node* node : GetElements(nodes)) {
    ast::GroupingElement& element = elements.emplace_back();
    if (IsKeyList(node)) element = {kList, ConvertGroupingSyntax(CastNode<RowExpr>(node).args)};
    if (node->type != T_GroupingSet) continue;
    const auto& set = CastNode<GroupingSet>(node);
    element = {set.kind == GROUPING_SET_ROLLUP ? kRollup
               : set.kind == GROUPING_SET_CUBE ? kCube
               : set.kind == GROUPING_SET_SETS ? kSets
                                               : kList,
               ConvertGroupingSyntax(set.content)};
  }
  return elements;
}

}  // namespace

void TreeConverter::ConvertGroupBy(const SelectStmt& node, ast::Select& output) {
  GroupingSets sets(1);
  for (const Node* element : GetElements(node.groupClause)) {
    sets = MultiplyGroupingSets(std::move(sets),
                                ConvertGroupingElement(node, element, output.group_by));
  }
  if (sets.size() == 1 || HasFailed()) return;
  RefuseIf(node.groupDistinct, "GROUP BY DISTINCT");
  output.grouping_sets = std::move(sets);
  output.grouping_elements = ConvertGroupingSyntax(node.groupClause);
}

bool TreeConverter::CheckGroupingSetCount(size_t set_count) {
  if (set_count > kMaxGroupingSetCount) {
    Fail(sql_state::kStatementTooComplex,
         fmt::format("too many grouping sets present (maximum {})", kMaxGroupingSetCount));
  }
  return !HasFailed();
}

TreeConverter::GroupingSets TreeConverter::MultiplyGroupingSets(GroupingSets left,
                                                                const GroupingSets& right) {
  GroupingSets product;
  if (!CheckGroupingSetCount(left.size() * right.size())) return GroupingSets(1);
  for (std::vector<size_t>& first : left) {
    for (const std::vector<size_t>& second : right) {
      // The last use of `first` takes it.
      std::vector<size_t>& set =
          product.emplace_back(&second == &right.back() ? std::exchange(first, {}) : first);
      set.insert(set.end(), second.begin(), second.end());
    }
  }
  return product;
}

TreeConverter::GroupingSets TreeConverter::ConvertGroupingElement(const SelectStmt& select,
                                                                  const Node* node,
                                                                  ast::ExpressionList& keys) {
  const NestingGuard guard(*this);
  GroupingSets sets(1);
  if (keys.size() == kMaxGroupingKeyCount) {
    Fail(sql_state::kTooManyColumns,
         fmt::format("GROUP BY can have at most {} entries", kMaxGroupingKeyCount));
  }
  if (HasFailed()) return sets;
  if (IsKeyList(node)) {
    for (const Node* field : GetElements(CastNode<RowExpr>(node).args)) {
      sets = MultiplyGroupingSets(std::move(sets), ConvertGroupingElement(select, field, keys));
    }
    return sets;
  }
  if (node->type != T_GroupingSet) {
    keys.push_back(ConvertExpression(node));
    ReplaceRepeatedOutput(select, node, keys.back());
    return {{keys.size() - 1}};
  }
  const auto& set = CastNode<GroupingSet>(node);
  if (set.kind == GROUPING_SET_SETS) sets.clear();
  for (const Node* element : GetElements(set.content)) {
    GroupingSets part = ConvertGroupingElement(select, element, keys);
    if (set.kind == GROUPING_SET_CUBE) {
      part.emplace_back();
      sets = MultiplyGroupingSets(std::move(sets), part);
      continue;
    }
    if (set.kind == GROUPING_SET_ROLLUP) part = MultiplyGroupingSets({sets.back()}, part);
    std::ranges::move(part, std::back_inserter(sets));
    if (!CheckGroupingSetCount(sets.size())) break;
  }
  return sets;
}

}  // namespace snapshard::sql
