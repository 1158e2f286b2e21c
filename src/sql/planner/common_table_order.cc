#include "sql/planner/common_table_order.h"

#include <set>

#include "common/scoped_value.h"

namespace snapshard::sql {
namespace {

// Lists the WITH queries that a tree reads, each after those that it reads itself.
class ReadCollector {
 public:
  explicit ReadCollector(StatementAnalysis& analysis) : analysis_(analysis) {}

  std::vector<uint32_t> ListReads(const PlanNode& root) && {
    AddNode(root);
    return std::move(table_indexes_);
  }

 private:
  void AddNode(const PlanNode& node) {
    // PlanBuilder plans the tables below this depth when it reaches them.
    constexpr size_t kMaxDepth = 1000;
    if (depth_ >= kMaxDepth) return;
    const ScopedValue depth(depth_, depth_ + 1);
    if (const auto* filter = std::get_if<Filter>(&node.operation)) {
      // A condition that reads no row is evaluated before the input.
      for (const ExpressionPtr& conjunct : SplitConjuncts(filter->condition)) {
        if (analysis_.GetReferences(conjunct).empty()) AddExpression(conjunct);
      }
    }
    for (const PlanNode& child : node.children) AddNode(child);
    VisitExpressions(node, [&](const ExpressionPtr& entry) { AddExpression(entry); });
    const auto* scan = std::get_if<CommonTableScan>(&node.operation);
    if (scan == nullptr || !visited_tables_.insert(scan->index).second) return;
    AddNode(analysis_.GetStatement().common_tables[scan->index].plan);
    table_indexes_.push_back(scan->index);
  }

  void AddExpression(const ExpressionPtr& expression) {
    std::vector<const Subquery*> subqueries;
    VisitExpression(*expression, [&](const Expression& part) {
      const Subquery* subquery =
          part.kind == ExpressionKind::kColumn ? analysis_.FindSubquery(part.index) : nullptr;
      if (subquery != nullptr) subqueries.push_back(subquery);
    });
    for (const Subquery* subquery : subqueries) {
      if (!visited_subqueries_.insert(subquery->result).second) continue;
      AddNode(subquery->plan);
      if (subquery->value) AddExpression(subquery->value);
    }
  }

  StatementAnalysis& analysis_;
  size_t depth_ = 0;
  std::vector<uint32_t> table_indexes_;
  std::set<uint32_t> visited_tables_;
  std::set<ColumnId> visited_subqueries_;
};

// Whether `modification` updates or deletes rows of a table of which `reader` locks rows.
bool CanChangeLockedRows(const PlanNode& modification, const PlanNode& reader) {
  std::set<ObjectId> locked_table_ids;
  VisitNodes(reader, [&](const PlanNode& node) {
    const auto* locks = std::get_if<LockRows>(&node.operation);
    if (locks == nullptr) return;
    for (const LockRows::Target& target : locks->targets)
      locked_table_ids.insert(target.table.table->id);
  });
  bool is_found = false;
  VisitNodes(modification, [&](const PlanNode& node) {
    if (const auto* update = std::get_if<Update>(&node.operation))
      is_found |= locked_table_ids.contains(update->target.table->id);
    if (const auto* deletion = std::get_if<Delete>(&node.operation))
      is_found |= locked_table_ids.contains(deletion->target.table->id);
    if (const auto* insert = std::get_if<Insert>(&node.operation); insert && insert->on_conflict)
      is_found |= locked_table_ids.contains(insert->target.table->id);
  });
  return is_found;
}

}  // namespace

std::vector<uint32_t> ListInitialCommonTables(StatementAnalysis& analysis) {
  const std::vector<CommonTable>& tables = analysis.GetStatement().common_tables;
  std::vector<uint32_t> initial_indexes;
  if (std::ranges::none_of(tables, ModifiesTable, &CommonTable::plan)) return initial_indexes;
  std::vector<uint32_t> reader_indexes;
  for (const uint32_t index : ReadCollector(analysis).ListReads(analysis.GetStatement().root)) {
    const PlanNode& plan = tables[index].plan;
    if (!ModifiesTable(plan)) {
      if (HasSideEffects(plan) && analysis.GetCommonTableOuterColumns(index).empty())
        reader_indexes.push_back(index);
      continue;
    }
    for (const uint32_t reader_index : reader_indexes) {
      // A modification that reads the locking query decides itself how many rows that locks.
      if (std::ranges::count(initial_indexes, reader_index) == 0 &&
          CanChangeLockedRows(plan, tables[reader_index].plan) &&
          std::ranges::count(ReadCollector(analysis).ListReads(plan), reader_index) == 0) {
        initial_indexes.push_back(reader_index);
      }
    }
    initial_indexes.push_back(index);
  }
  return initial_indexes;
}

}  // namespace snapshard::sql
