#include "sql/planner/modification_order.h"

#include <set>

#include "common/scoped_value.h"
#include "sql/planner/analysis.h"

namespace snapshard::sql {
namespace {

// Bounds the recursion through subqueries and WITH queries, whose depths add up.
constexpr size_t kMaxTraversalDepth = 1100;

// Returns the table in which `node` can update or delete rows, or null.
const TableDefinition* FindOverwrittenTable(const PlanNode& node) {
  if (const auto* update = std::get_if<Update>(&node.operation)) return update->target.table.get();
  if (const auto* deletion = std::get_if<Delete>(&node.operation))
    return deletion->target.table.get();
  const auto* insert = std::get_if<Insert>(&node.operation);
  const bool is_upsert =
      insert != nullptr && insert->on_conflict && !insert->on_conflict->assignments.empty();
  return is_upsert ? insert->target.table.get() : nullptr;
}

// Traverses a statement in the order in which PostgreSQL, with nested loops in the written join
// order, computes its first row.
class ReadOrderVisitor {
 public:
  explicit ReadOrderVisitor(BoundStatement& statement)
      : statement_(statement), analysis_(statement) {}

  void VisitStatement() {
    VisitNode(statement_.root);
    statement_.preceding_modifications = std::exchange(modifications_, {});
    pending_locks_.clear();
    // The modifications that the root does not read follow it, the last one first.
    for (size_t index = statement_.common_tables.size(); index-- > 0;) {
      if (ModifiesTable(statement_.common_tables[index].plan)) VisitCommonTable(index);
    }
    statement_.following_modifications = std::move(modifications_);
  }

 private:
  // A locking clause that has been visited, but runs after the next modification.
  struct PendingLock {
    LockRows::Target* target = nullptr;
    bool follows_deletion = false;
    std::optional<uint32_t> common_table_index;  // Of a query that can run it as an initial step.
  };

  void VisitNode(PlanNode& node) {
    if (depth_ == kMaxTraversalDepth || !visited_nodes_.insert(&node).second) return;
    const ScopedValue depth(depth_, depth_ + 1);
    for (const ExpressionPtr& expression : ListStartupExpressions(node))
      VisitSubqueries(expression);
    const auto* join = std::get_if<Join>(&node.operation);
    if (join != nullptr && join->kind == JoinKind::kFull) VisitNode(node.children[1]);
    for (PlanNode& child : node.children) VisitNode(child);
    VisitExpressions(node, [&](const ExpressionPtr& expression) { VisitSubqueries(expression); });

    if (const auto* scan = std::get_if<CommonTableScan>(&node.operation)) {
      VisitCommonTable(scan->index);
    } else if (auto* locks = std::get_if<LockRows>(&node.operation)) {
      for (const ExpressionPtr& expression : locks->select_list) VisitSubqueries(expression);
      for (LockRows::Target& target : locks->targets) {
        pending_locks_.push_back(
            {.target = &target,
             .follows_deletion = tables_with_deletion_.contains(target.table.table->id)});
      }
    }
  }

  // Returns the expressions that `node` evaluates before it reads its children.
  std::vector<ExpressionPtr> ListStartupExpressions(const PlanNode& node) {
    if (const auto* limit = std::get_if<Limit>(&node.operation))
      return {limit->offset, limit->count};
    Conjuncts conjuncts;
    const auto* join = std::get_if<Join>(&node.operation);
    if (const auto* filter = std::get_if<Filter>(&node.operation)) {
      conjuncts = SplitConjuncts(filter->condition);
    } else if (join != nullptr && join->kind == JoinKind::kInner) {
      conjuncts = SplitConjuncts(join->condition);
    }
    if (conjuncts.empty()) return {};
    const ColumnSet input_columns = GetDefinedColumns(node);
    std::erase_if(conjuncts, [&](const ExpressionPtr& conjunct) {
      return conjunct->Has(Expression::kVolatile) ||
             Intersects(analysis_.GetReferences(conjunct), input_columns);
    });
    return conjuncts;
  }

  void VisitSubqueries(const ExpressionPtr& expression) {
    if (!expression) return;
    std::vector<const Subquery*> subqueries;
    VisitExpression(*expression, [&](const Expression& part) {
      if (part.kind == ExpressionKind::kColumn)
        subqueries.push_back(analysis_.FindSubquery(part.index));
    });
    for (const Subquery* subquery : subqueries) {
      if (subquery == nullptr || !visited_subqueries_.insert(subquery->result).second) continue;
      VisitNode(statement_.subqueries[subquery - statement_.subqueries.data()].plan);
      VisitSubqueries(subquery->value);
    }
  }

  void VisitCommonTable(uint32_t index) {
    if (!visited_common_tables_.insert(index).second) return;
    PlanNode& plan = statement_.common_tables[index].plan;
    const size_t outer_lock_count = pending_locks_.size();
    VisitNode(plan);
    if (ModifiesTable(plan)) {
      // The locking clauses that this modification reads first run as a part of it.
      pending_locks_.resize(outer_lock_count);
      VisitNodes(plan, [&](const PlanNode& node) { OrderPendingLocks(node); });
      modifications_.push_back(index);
    } else if (analysis_.GetCommonTableOuterColumns(index).empty() &&
               std::ranges::none_of(statement_.common_tables, &CommonTable::is_recursive)) {
      for (PendingLock& lock : std::span(pending_locks_).subspan(outer_lock_count))
        lock.common_table_index = index;
    }
  }

  // Prevents `node` from hiding rows from the pending locks.
  void OrderPendingLocks(const PlanNode& node) {
    const TableDefinition* table = FindOverwrittenTable(node);
    if (table == nullptr) return;
    const bool is_deletion = std::holds_alternative<Delete>(node.operation);
    if (is_deletion) tables_with_deletion_.insert(table->id);
    for (const PendingLock& lock : pending_locks_) {
      if (lock.target->table.table->id != table->id) continue;
      if (lock.follows_deletion && lock.common_table_index) {
        // A lock cannot distinguish two deletions of one command, so it runs between them.
        modifications_.push_back(*lock.common_table_index);
      } else if (!lock.follows_deletion || is_deletion) {
        lock.target->precedes_modification = true;
      }
    }
  }

  BoundStatement& statement_;
  StatementAnalysis analysis_;
  size_t depth_ = 0;
  std::set<const PlanNode*> visited_nodes_;
  std::set<ColumnId> visited_subqueries_;
  std::set<uint32_t> visited_common_tables_;
  std::vector<uint32_t> modifications_;
  std::set<ObjectId> tables_with_deletion_;
  std::vector<PendingLock> pending_locks_;
};

}  // namespace

void OrderModifications(BoundStatement& statement) {
  if (std::ranges::any_of(statement.common_tables, ModifiesTable, &CommonTable::plan))
    ReadOrderVisitor(statement).VisitStatement();
}

}  // namespace snapshard::sql
