#include "sql/planner/modification_order.h"

#include <map>
#include <set>

#include "common/planning_work.h"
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

// Returns the tables whose rows `node` writes or locks.
std::vector<ObjectId> ListLockedTables(const PlanNode& node) {
  if (const auto* insert = std::get_if<Insert>(&node.operation)) return {insert->target.table->id};
  if (const TableDefinition* table = FindOverwrittenTable(node)) return {table->id};
  std::vector<ObjectId> ids;
  if (const auto* locks = std::get_if<LockRows>(&node.operation)) {
    for (const LockRows::Target& target : locks->targets) ids.push_back(target.table.table->id);
  }
  return ids;
}

// Whether `node` assigns a column that a key with ON UPDATE CASCADE references.
bool CascadesUpdate(const PlanNode& node) {
  const TableDefinition* table = FindOverwrittenTable(node);
  bool is_found = false;
  VisitFields<Assignment>(node.operation, [&](const Assignment& assignment) {
    for (const ForeignKeyDefinition& key : table->incoming_foreign_keys) {
      is_found |= key.on_update == ReferentialAction::kCascade &&
                  std::ranges::count(key.referenced_columns, assignment.position) > 0;
    }
  });
  return is_found;
}

// When the statement evaluates a part of itself.
enum class Demand : uint8_t {
  kCertain,
  kPerRow,   // Only if a node has an input row.
  kUnknown,  // In a branch of an expression.
};

// Traverses a statement in the order in which PostgreSQL, with nested loops in the written join
// order, computes its first row.
class ReadOrderVisitor {
 public:
  explicit ReadOrderVisitor(BoundStatement& statement)
      : statement_(statement), analysis_(statement) {}

  void VisitStatement() {
    VisitTrees(statement_, [&](const PlanNode& root) {
      VisitNodes(root, [&](const PlanNode& node) { CountTableUses(node); });
    });
    VisitNode(statement_.root);
    statement_.preceding_modifications = std::exchange(modifications_, {});
    pending_locks_.clear();
    // The modifications that the root does not read follow it, the last one first.
    for (size_t index = statement_.common_tables.size(); index-- > 0;) {
      const CommonTable& table = statement_.common_tables[index];
      if (table.on_demand_prerequisites) modifications_.push_back(index);
      runs_on_demand_ = false;
      prerequisites_.clear();
      if (ModifiesTable(table.plan)) VisitCommonTable(index);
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

  void CountTableUses(const PlanNode& node) {
    unvisited_lock_count_ += std::holds_alternative<LockRows>(node.operation);
    // Another modification must not divide the events of a cascading update.
    keeps_static_order_ |= CascadesUpdate(node);
    // RETURNING, and a select list above locks, follow a whole batch of writes or locks.
    std::vector<std::pair<const Subquery*, Demand>> late_subqueries;
    const auto collect = [&](const ExpressionPtr& expression) {
      CollectSubqueries(*expression, Demand::kCertain, late_subqueries);
    };
    if (const auto* locks = std::get_if<LockRows>(&node.operation))
      std::ranges::for_each(locks->select_list, collect);
    if (std::ranges::any_of(node.children, ModifiesTable)) VisitExpressions(node, collect);
    keeps_static_order_ |= !late_subqueries.empty();
    for (const ObjectId id : ListLockedTables(node)) ++locking_node_counts_[id];
  }

  // Whether the position of the modification `plan` in the order can matter, and is known only at
  // run time.
  bool NeedsRunTimeOrder(const PlanNode& plan) const {
    if (demand_ == Demand::kCertain || keeps_static_order_) return false;
    bool shares_table = false;
    VisitNodes(plan, [&](const PlanNode& node) {
      for (const ObjectId id : ListLockedTables(node))
        shares_table |= locking_node_counts_.at(id) > 1;
    });
    bool has_successor = unvisited_lock_count_ > 0;
    for (uint32_t index = 0; index < statement_.common_tables.size(); ++index) {
      has_successor |= !visited_common_tables_.contains(index) &&
                       ModifiesTable(statement_.common_tables[index].plan);
    }
    return shares_table && (demand_ == Demand::kUnknown || has_successor);
  }

  // Calls `visit` for a part of the statement that has at least the uncertainty of `demand`.
  void VisitWithDemand(Demand demand, absl::FunctionRef<void()> visit) {
    const ScopedValue scoped_demand(demand_, std::max(demand_, demand));
    const size_t prerequisite_count = prerequisites_.size();
    visit();
    if (demand != Demand::kCertain) prerequisites_.resize(prerequisite_count);
  }

  static Demand GetExpressionDemand(const PlanNode& node) {
    const bool has_input_row = std::ranges::all_of(node.children, [](const PlanNode& child) {
      return std::holds_alternative<Values>(child.operation);
    });
    return has_input_row ? Demand::kCertain : Demand::kPerRow;
  }

  void VisitNode(PlanNode& node) {
    if (depth_ == kMaxTraversalDepth || !visited_nodes_.insert(&node).second) return;
    const ScopedValue depth(depth_, depth_ + 1);
    for (const ExpressionPtr& expression : ListStartupExpressions(node))
      VisitSubqueries(expression);
    const auto* join = std::get_if<Join>(&node.operation);
    if (join != nullptr && join->kind == JoinKind::kFull) VisitNode(node.children[1]);
    for (PlanNode& child : node.children) VisitNode(child);
    VisitWithDemand(GetExpressionDemand(node), [&] {
      VisitExpressions(node, [&](const ExpressionPtr& expression) { VisitSubqueries(expression); });
    });
    const TableDefinition* overwritten_table = FindOverwrittenTable(node);
    if (overwritten_table != nullptr && (demand_ == Demand::kCertain || runs_on_demand_) &&
        !std::holds_alternative<Delete>(node.operation))
      tables_with_update_.insert(overwritten_table->id);

    if (const auto* scan = std::get_if<CommonTableScan>(&node.operation)) {
      VisitCommonTable(scan->index);
    } else if (auto* locks = std::get_if<LockRows>(&node.operation)) {
      for (const ExpressionPtr& expression : locks->select_list) VisitSubqueries(expression);
      --unvisited_lock_count_;
      for (LockRows::Target& target : locks->targets) {
        target.follows_update = tables_with_update_.contains(target.table.table->id);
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
    std::vector<std::pair<const Subquery*, Demand>> subqueries;
    CollectSubqueries(*expression, Demand::kCertain, subqueries);
    for (const auto& [subquery, demand] : subqueries) {
      if (!visited_subqueries_.insert(subquery->result).second) continue;
      VisitWithDemand(demand, [&] {
        VisitNode(statement_.subqueries[subquery - statement_.subqueries.data()].plan);
        VisitSubqueries(subquery->value);
      });
    }
  }

  void CollectSubqueries(const Expression& expression, Demand demand,
                         std::vector<std::pair<const Subquery*, Demand>>& subqueries) const {
    if (!expression.Has(Expression::kUsesColumns)) return;
    AddPlanningWork(kNodeVisitCost);
    if (expression.kind == ExpressionKind::kColumn) {
      if (const Subquery* subquery = analysis_.FindSubquery(expression.index))
        subqueries.emplace_back(subquery, demand);
    }
    for (const ExpressionPtr& argument : expression.arguments) {
      CollectSubqueries(*argument, demand, subqueries);
      // Some row usually needs each operand of AND and OR.
      if (expression.kind == ExpressionKind::kCase || expression.kind == ExpressionKind::kCoalesce)
        demand = Demand::kUnknown;
    }
  }

  void VisitCommonTable(uint32_t index) {
    if (visited_common_tables_.insert(index).second) VisitFirstRead(index);
    if (statement_.common_tables[index].on_demand_prerequisites) prerequisites_.push_back(index);
  }

  void VisitFirstRead(uint32_t index) {
    PlanNode& plan = statement_.common_tables[index].plan;
    runs_on_demand_ = runs_on_demand_ || (ModifiesTable(plan) && NeedsRunTimeOrder(plan));
    const auto prerequisites = runs_on_demand_ ? std::optional(prerequisites_) : std::nullopt;
    const size_t outer_lock_count = pending_locks_.size();
    VisitNode(plan);
    if (ModifiesTable(plan)) {
      // The locking clauses that this modification reads first run as a part of it.
      pending_locks_.resize(outer_lock_count);
      VisitNodes(plan,
                 [&](const PlanNode& node) { OrderPendingLocks(node, prerequisites.has_value()); });
      statement_.common_tables[index].on_demand_prerequisites = prerequisites;
      if (!prerequisites) modifications_.push_back(index);
    } else if (analysis_.GetCommonTableOuterColumns(index).empty() &&
               std::ranges::none_of(statement_.common_tables, &CommonTable::is_recursive)) {
      for (PendingLock& lock : std::span(pending_locks_).subspan(outer_lock_count))
        lock.common_table_index = index;
    }
  }

  // Prevents `node` from hiding rows from the pending locks.
  void OrderPendingLocks(const PlanNode& node, bool is_on_demand) {
    const TableDefinition* table = FindOverwrittenTable(node);
    if (table == nullptr) return;
    const bool is_deletion = std::holds_alternative<Delete>(node.operation);
    if (is_deletion) tables_with_deletion_.insert(table->id);
    for (const PendingLock& lock : pending_locks_) {
      if (lock.target->table.table->id != table->id) continue;
      const bool follows_write = lock.follows_deletion || lock.target->follows_update;
      if (follows_write && is_on_demand) continue;
      if (follows_write && lock.common_table_index) {
        // A lock cannot distinguish two modifications of one command, so it runs between them.
        modifications_.push_back(*lock.common_table_index);
        continue;
      }
      lock.target->precedes_modification |= !lock.follows_deletion || is_deletion;
      lock.target->follows_update &= is_deletion;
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
  std::set<ObjectId> tables_with_update_;
  std::vector<PendingLock> pending_locks_;
  std::map<ObjectId, size_t> locking_node_counts_;
  size_t unvisited_lock_count_ = 0;
  bool keeps_static_order_ = false;
  Demand demand_ = Demand::kCertain;
  // After one modification that runs on demand, the later ones cannot precede the statement either.
  bool runs_on_demand_ = false;
  // Those that have run whenever the statement evaluates the visited part.
  std::vector<uint32_t> prerequisites_;
};

}  // namespace

void OrderModifications(BoundStatement& statement) {
  if (std::ranges::any_of(statement.common_tables, ModifiesTable, &CommonTable::plan))
    ReadOrderVisitor(statement).VisitStatement();
}

}  // namespace snapshard::sql
