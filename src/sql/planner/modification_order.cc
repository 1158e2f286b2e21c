#include "sql/planner/modification_order.h"

#include <set>

#include "common/planning_work.h"
#include "common/scoped_value.h"
#include "sql/planner/access_path.h"
#include "sql/planner/table_conflicts.h"

namespace snapshard::sql {
namespace {

// Bounds the recursion through subqueries and WITH queries, whose depths add up.
constexpr size_t kMaxTraversalDepth = 1100;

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

// Whether `node` passes on each row of a child before it reads the next one.
bool IsPipelined(const PlanNode& node) {
  return IsLockingNode(node) || std::holds_alternative<Filter>(node.operation) ||
         std::holds_alternative<Project>(node.operation) ||
         std::holds_alternative<Limit>(node.operation);
}

// Whether `node`, the input of a write or lock of `target`, has at most one row of that table.
bool FindsSingleRow(const PlanNode& node, const TableReference& target,
                    StatementAnalysis& analysis) {
  const auto* filter = std::get_if<Filter>(&node.operation);
  if (filter == nullptr) return false;
  Conjuncts conjuncts = SplitConjuncts(filter->condition);
  const ColumnSet columns(target.columns.begin(), target.columns.end());
  std::erase_if(conjuncts, [&](const ExpressionPtr& conjunct) {
    return !IsSubset(analysis.GetReferences(conjunct), columns);
  });
  const physical::Scan scan = ChooseAccessPath(target, conjuncts, {}, analysis).scan;
  return scan.is_point && !scan.array_index;
}

bool HasAtMostOneRow(const PlanNode& node, StatementAnalysis& analysis) {
  if (const auto* values = std::get_if<Values>(&node.operation)) return values->rows.size() <= 1;
  if (const auto* update = std::get_if<Update>(&node.operation))
    return FindsSingleRow(node.children[0], update->target, analysis);
  if (const auto* deletion = std::get_if<Delete>(&node.operation))
    return FindsSingleRow(node.children[0], deletion->target, analysis);
  return IsPipelined(node) && HasAtMostOneRow(node.children[0], analysis);
}

// Returns the locking clause of the query whose select list is `root`, or null.
PlanNode* FindOutermostLocks(PlanNode& root) {
  if (!std::holds_alternative<Project>(root.operation)) return nullptr;
  PlanNode* node = &root.children[0];
  if (std::holds_alternative<Limit>(node->operation)) node = &node->children[0];
  return std::holds_alternative<LockRows>(node->operation) ? node : nullptr;
}

// Whether `node` is a join, or a filter with a subquery that becomes one.
bool BecomesJoin(const PlanNode& node, StatementAnalysis& analysis) {
  const auto* filter = std::get_if<Filter>(&node.operation);
  if (filter == nullptr) return std::holds_alternative<Join>(node.operation);
  return std::ranges::any_of(SplitConjuncts(filter->condition), [&](const ExpressionPtr& conjunct) {
    const bool is_negated = conjunct->kind == ExpressionKind::kNot;
    const std::optional<ColumnId> column =
        GetColumn(is_negated ? conjunct->arguments[0] : conjunct);
    const Subquery* subquery = column ? analysis.FindSubquery(*column) : nullptr;
    if (subquery == nullptr) return false;
    if (subquery->kind == SubqueryKind::kAny) return !is_negated;
    return subquery->kind == SubqueryKind::kExists && !analysis.GetOuterColumns(*subquery).empty();
  });
}

// Returns a CASE that tests `conjuncts` in order, and that no rewrite splits.
ExpressionPtr MakeSequentialAnd(const Conjuncts& conjuncts) {
  Expression result{.kind = ExpressionKind::kCase, .type = TypeId::kBool};
  for (const ExpressionPtr& conjunct : conjuncts) {
    result.arguments.push_back(MakeNot(MakeBooleanTest(conjunct, true)));
    result.arguments.push_back(MakeBoolConstant(false));
  }
  result.arguments.push_back(MakeBoolConstant(true));
  return MakeExpression(std::move(result));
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
      : statement_(statement), analysis_(statement), conflicts_(statement) {
    can_interleave_ = conflicts_.HasConflict();
    VisitTrees(statement_, [&](PlanNode& root) {
      VisitNodes(root, [&](const PlanNode& node) {
        can_interleave_ = can_interleave_ && CanInterleaveRows(node, root);
      });
    });
  }

  // It adds subqueries, which invalidates this visitor.
  void CombineStartupConditions() && {
    if (!can_interleave_) return;
    std::vector<Subquery> subqueries;
    VisitTrees(statement_, [&](PlanNode& root) {
      VisitNodes(root, [&](PlanNode& node) {
        if (auto* filter = std::get_if<Filter>(&node.operation))
          ExtractStartupCondition(*filter, subqueries);
      });
    });
    std::ranges::move(subqueries, std::back_inserter(statement_.subqueries));
  }

  void VisitStatement() {
    VisitTrees(statement_, [&](const PlanNode& root) {
      VisitNodes(root, [&](const PlanNode& node) { CountTableUses(node); });
    });
    if (can_interleave_) {
      VisitTrees(statement_, [&](PlanNode& root) { MoveReadsBelowLocks(root); });
      conflicts_ = TableConflicts(statement_);
    }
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
    if (can_interleave_) OrderKeyUpdates();
    statement_.has_interleaved_rows = !interleaved_nodes_.empty();
  }

 private:
  // A locking clause that has been visited, but runs after the next modification.
  struct PendingLock {
    LockRows::Target* target = nullptr;
    bool follows_deletion = false;
    std::optional<uint32_t> common_table_index;  // Of a query that can run it as an initial step.
  };

  // Whether PostgreSQL's order of the rows of `node`, a part of `root`, is known.
  bool CanInterleaveRows(const PlanNode& node, PlanNode& root) {
    if (std::holds_alternative<SetOperation>(node.operation) || BecomesJoin(node, analysis_))
      return !ReachesConflict(root);
    if (!std::holds_alternative<LockRows>(node.operation)) return true;
    return (&node == FindOutermostLocks(root) &&
            !std::holds_alternative<Sort>(node.children[0].operation)) ||
           !HasUnfinishedSelectList(node);
  }

  // If the conjuncts of `filter` that use no column can skip the read of an unfinished query, moves
  // them into a new element of `subqueries`, which stops at the first one that is not TRUE.
  void ExtractStartupCondition(Filter& filter, std::vector<Subquery>& subqueries) {
    Conjuncts startup_conjuncts;
    Conjuncts row_conjuncts;
    for (const ExpressionPtr& conjunct : SplitConjuncts(filter.condition))
      (IsRowIndependent(conjunct) ? startup_conjuncts : row_conjuncts).push_back(conjunct);
    const auto reads_query = [&](const ExpressionPtr& entry) {
      return ReadsUnfinishedQuery(entry);
    };
    if (std::ranges::none_of(startup_conjuncts, reads_query)) return;

    const ColumnId result = statement_.AddColumn("condition", TypeId::kBool);
    const ExpressionPtr guard = statement_.MakeReference(result);
    bool can_skip_read = std::ranges::any_of(std::span(startup_conjuncts).subspan(1), reads_query);
    Conjuncts conjuncts = {guard};
    for (const ExpressionPtr& conjunct : row_conjuncts) {
      // A subquery can become an index key, which is computed before any condition is tested.
      conjuncts.push_back(
          RewriteExpression(conjunct, [&](const ExpressionPtr& part) -> ExpressionPtr {
            if (part->kind != ExpressionKind::kColumn || !IsRowIndependent(part) ||
                !reads_query(part))
              return nullptr;
            can_skip_read = true;
            return MakeConditional(guard, part, MakeConstant({}, part->type));
          }));
    }
    if (!can_skip_read) return;
    filter.condition = MakeAnd(std::move(conjuncts));
    subqueries.push_back({.result = result,
                          .kind = SubqueryKind::kExists,
                          .plan = MakeNode(Filter{MakeSequentialAnd(startup_conjuncts)},
                                           MakeNode(Values{.rows = {{}}}))});
  }

  bool IsRowIndependent(const ExpressionPtr& expression) {
    return !expression->Has(Expression::kVolatile) && analysis_.GetReferences(expression).empty();
  }

  void CountTableUses(const PlanNode& node) {
    unvisited_lock_count_ += std::holds_alternative<LockRows>(node.operation);
    if (can_interleave_) return;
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
  }

  bool HasUnfinishedSelectList(const PlanNode& locks) const {
    return std::ranges::any_of(
        std::get<LockRows>(locks.operation).select_list,
        [&](const ExpressionPtr& entry) { return ReadsUnfinishedQuery(entry); });
  }

  // PostgreSQL computes the select list of a row before it locks the row.
  void MoveReadsBelowLocks(PlanNode& root) {
    PlanNode* locks = FindOutermostLocks(root);
    if (locks == nullptr || !HasUnfinishedSelectList(*locks)) return;
    Project reads;
    std::erase_if(std::get<Project>(root.operation).columns, [&](const ComputedColumn& column) {
      if (!ReadsUnfinishedQuery(column.expression)) return false;
      reads.columns.push_back(column);
      return true;
    });
    if (!reads.columns.empty())
      locks->children[0] = MakeNode(std::move(reads), std::move(locks->children[0]));
  }

  // Whether `matches` holds for the plan of a subquery or an unfinished WITH query that `reader`
  // reads, directly or not.
  bool ReadsMatchingPlan(const PlanNode& reader,
                         absl::FunctionRef<bool(const PlanNode&)> matches) const {
    std::vector<const PlanNode*> plans = {&reader};
    std::set<const PlanNode*> known_plans;
    std::vector<std::pair<const Subquery*, Demand>> subqueries;
    const auto collect = [&](const ExpressionPtr& expression) {
      if (expression) CollectSubqueries(*expression, Demand::kCertain, subqueries);
    };
    const auto add_plan = [&](const PlanNode& plan) {
      if (known_plans.insert(&plan).second) plans.push_back(&plan);
    };
    for (size_t index = 0; index < plans.size(); ++index) {
      if (index > 0 && matches(*plans[index])) return true;
      VisitNodes(*plans[index], [&](const PlanNode& node) {
        AddPlanningWork(kNodeVisitCost);
        VisitExpressions(node, collect);
        const auto* scan = std::get_if<CommonTableScan>(&node.operation);
        if (scan != nullptr && !IsFinished(scan->index))
          add_plan(statement_.common_tables[scan->index].plan);
      });
      while (!subqueries.empty()) {
        const Subquery& subquery = *subqueries.back().first;
        subqueries.pop_back();
        if (!known_plans.contains(&subquery.plan)) collect(subquery.value);
        add_plan(subquery.plan);
      }
    }
    return false;
  }

  // Whether `expression` reads a query that may still have to write or lock rows.
  bool ReadsUnfinishedQuery(const ExpressionPtr& expression) const {
    return ReadsMatchingPlan(MakeNode(Values{.rows = {{expression}}}), [&](const PlanNode& plan) {
      return conflicts_.HasPendingConflict(plan);
    });
  }

  // Whether `plan`, or a query that it reads, conflicts with an unfinished node other than
  // `ignored_node`.
  bool ReachesConflict(const PlanNode& plan, const PlanNode* ignored_node = nullptr) const {
    const auto has_conflict = [&](const PlanNode& tree) {
      return conflicts_.HasPendingConflict(tree, ignored_node);
    };
    return can_interleave_ && (has_conflict(plan) || ReadsMatchingPlan(plan, has_conflict));
  }

  // Whether `node` can start a write or lock of another query between two of its rows.
  bool ReadsUnfinishedQueryPerRow(const PlanNode& node, const Conjuncts& startup_expressions) {
    if (!can_interleave_ || !IsPipelined(node)) return false;
    bool is_found = false;
    VisitExpressions(node, [&](const ExpressionPtr& expression) {
      for (const ExpressionPtr& part : SplitConjuncts(expression))
        is_found = is_found || (std::ranges::count(startup_expressions, part) == 0 &&
                                ReadsUnfinishedQuery(part));
    });
    return is_found;
  }

  bool IsFinished(uint32_t index) const {
    return std::ranges::count(modifications_, index) > 0 ||
           std::ranges::count(statement_.preceding_modifications, index) > 0 ||
           std::ranges::count(prerequisites_, index) > 0;
  }

  // Makes the sources of the pipeline that ends at `node` yield their rows on demand.
  void MarkInterleavedSources(PlanNode& node) {
    if (depth_ == kMaxTraversalDepth || !interleaved_nodes_.insert(&node).second) return;
    const ScopedValue depth(depth_, depth_ + 1);
    if (auto* scan = std::get_if<TableScan>(&node.operation)) scan->is_interleaved = true;
    if (auto* scan = std::get_if<CommonTableScan>(&node.operation)) MarkPartialRead(*scan);
    if (IsPipelined(node)) MarkInterleavedSources(node.children[0]);
  }

  // The row order decides whether an update can take a unique key that another row releases.
  void OrderKeyUpdates() {
    const auto runs_on_demand = [](const CommonTable& table) {
      return table.on_demand_prerequisites.has_value();
    };
    if (interleaved_nodes_.empty() &&
        std::ranges::none_of(statement_.common_tables, runs_on_demand))
      return;
    VisitTrees(statement_, [&](PlanNode& root) {
      VisitNodes(root, [&](PlanNode& node) {
        const auto* update = std::get_if<Update>(&node.operation);
        if (update != nullptr && AssignsUniqueKey(*update) && !HasAtMostOneRow(node, analysis_) &&
            !BecomesJoin(node.children[0], analysis_))
          MarkInterleavedSources(node);
      });
    });
  }

  void MarkPartialRead(CommonTableScan& scan) {
    CommonTable& table = statement_.common_tables[scan.index];
    if (!table.on_demand_prerequisites || IsFinished(scan.index) ||
        HasAtMostOneRow(table.plan, analysis_))
      return;
    scan.is_partly_read = true;
    MarkInterleavedSources(table.plan);
  }

  // Whether the position of the modification `plan` in the order can matter, and is known only at
  // run time.
  bool NeedsRunTimeOrder(const PlanNode& plan) {
    if (keeps_static_order_) return false;
    if (is_partly_read_ && ReachesConflict(plan) && !HasAtMostOneRow(plan, analysis_)) return true;
    if (demand_ == Demand::kCertain) return false;
    if (ReachesConflict(plan, enclosing_locking_node_) ||
        (demand_ == Demand::kUnknown && ReachesConflict(plan)))
      return true;
    bool has_successor = unvisited_lock_count_ > 0;
    for (uint32_t index = 0; index < statement_.common_tables.size(); ++index) {
      has_successor |= !visited_common_tables_.contains(index) &&
                       ModifiesTable(statement_.common_tables[index].plan);
    }
    return conflicts_.SharesTable(plan) && (demand_ == Demand::kUnknown || has_successor);
  }

  // Calls `visit` for a part of the statement that has at least the uncertainty of `demand`.
  void VisitWithDemand(Demand demand, absl::FunctionRef<void()> visit) {
    const ScopedValue scoped_demand(demand_, std::max(demand_, demand));
    const ScopedValue is_at_start(is_at_start_, is_at_start_ && demand == Demand::kCertain);
    const size_t prerequisite_count = prerequisites_.size();
    visit();
    if (demand != Demand::kCertain) prerequisites_.resize(prerequisite_count);
  }

  Demand GetExpressionDemand(const PlanNode& node) const {
    // RETURNING follows the write of its row.
    if (can_interleave_ && std::ranges::any_of(node.children, ModifiesTable))
      return Demand::kUnknown;
    const bool has_input_row = std::ranges::all_of(node.children, [](const PlanNode& child) {
      return std::holds_alternative<Values>(child.operation);
    });
    return has_input_row ? Demand::kCertain : Demand::kPerRow;
  }

  void VisitNode(PlanNode& node) {
    if (depth_ == kMaxTraversalDepth || !visited_nodes_.insert(&node).second) return;
    const ScopedValue depth(depth_, depth_ + 1);
    const ScopedValue enclosing_node(enclosing_locking_node_,
                                     IsLockingNode(node) ? &node : enclosing_locking_node_);
    const std::vector<ExpressionPtr> startup_expressions = ListStartupExpressions(node);
    for (const ExpressionPtr& expression : startup_expressions) VisitSubqueries(expression);
    const bool reads_unfinished_query = ReadsUnfinishedQueryPerRow(node, startup_expressions);
    const bool can_skip_children =
        can_interleave_ && runs_on_demand_ &&
        std::ranges::any_of(startup_expressions, [&](const ExpressionPtr& entry) {
          return entry && entry->Has(Expression::kUsesColumns);
        });
    VisitWithDemand(can_skip_children ? Demand::kPerRow : Demand::kCertain,
                    [&] { VisitChildren(node, reads_unfinished_query); });
    VisitWithDemand(GetExpressionDemand(node), [&] {
      is_at_start_ = false;
      if (std::holds_alternative<Insert>(node.operation)) return VisitInsert(node);
      VisitExpressions(node, [&](const ExpressionPtr& expression) { VisitSubqueries(expression); });
    });
    if (reads_unfinished_query && runs_on_demand_) MarkInterleavedSources(node);
    const TableDefinition* overwritten_table = FindOverwrittenTable(node);
    if (overwritten_table != nullptr && (demand_ == Demand::kCertain || runs_on_demand_) &&
        !std::holds_alternative<Delete>(node.operation))
      tables_with_update_.insert(overwritten_table->id);
    // To a later lock, the insertion of a deleted key is an update.
    const auto* insert = std::get_if<Insert>(&node.operation);
    if (insert != nullptr && tables_with_deletion_.contains(insert->target.table->id))
      tables_with_update_.insert(insert->target.table->id);

    if (auto* scan = std::get_if<CommonTableScan>(&node.operation)) VisitScan(*scan);
    if (std::holds_alternative<LockRows>(node.operation)) VisitLocks(node);
  }

  void VisitChildren(PlanNode& node, bool reads_unfinished_query) {
    const ScopedValue is_partly_read(
        is_partly_read_, IsPipelined(node) &&
                             (is_partly_read_ || reads_unfinished_query || IsOuterLimit(node)) &&
                             can_interleave_);
    const auto* join = std::get_if<Join>(&node.operation);
    if (join != nullptr && join->kind == JoinKind::kFull) VisitNode(node.children[1]);
    for (PlanNode& child : node.children) VisitNode(child);
  }

  void VisitInsert(const PlanNode& node) {
    const auto& insert = std::get<Insert>(node.operation);
    const auto visit = [&](const ExpressionPtr& expression) { VisitSubqueries(expression); };
    std::ranges::for_each(insert.values, visit);
    // Only a conflict evaluates DO UPDATE, whose condition precedes its assignments.
    VisitWithDemand(can_interleave_ ? Demand::kUnknown : Demand::kCertain, [&] {
      if (can_interleave_ && insert.on_conflict) visit(insert.on_conflict->condition);
      VisitFields<ExpressionPtr>(insert.on_conflict, visit);
    });
  }

  void VisitLocks(PlanNode& node) {
    auto& locks = std::get<LockRows>(node.operation);
    for (const ExpressionPtr& expression : locks.select_list) VisitSubqueries(expression);
    --unvisited_lock_count_;
    const bool is_single_row = locks.targets.size() == 1 &&
                               FindsSingleRow(node.children[0], locks.targets[0].table, analysis_);
    const bool can_stop = is_partly_read_ && (runs_on_demand_ || !is_single_row);
    const bool is_interleaved = can_interleave_ && (can_stop || demand_ == Demand::kUnknown) &&
                                conflicts_.HasPendingConflict(node);
    if (is_interleaved && can_stop) MarkInterleavedSources(node);
    runs_on_demand_ |= is_interleaved;
    for (LockRows::Target& target : locks.targets) {
      target.follows_update =
          is_interleaved || tables_with_update_.contains(target.table.table->id);
      if (is_interleaved) continue;
      pending_locks_.push_back(
          {.target = &target,
           .follows_deletion = tables_with_deletion_.contains(target.table.table->id)});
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
        Subquery& entry = statement_.subqueries[subquery - statement_.subqueries.data()];
        const ScopedValue is_partly_read(is_partly_read_,
                                         can_interleave_ && entry.kind == SubqueryKind::kExists &&
                                             analysis_.GetOuterColumns(entry).empty());
        VisitNode(entry.plan);
        entry.is_read_at_start = is_at_start_ && runs_on_demand_;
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
      if (expression.kind == ExpressionKind::kAnd && can_interleave_)
        demand = std::max(demand, Demand::kPerRow);
      // Some row usually needs each operand of AND and OR.
      if (expression.kind == ExpressionKind::kCase ||
          expression.kind == ExpressionKind::kCoalesce ||
          (expression.kind == ExpressionKind::kOr && can_interleave_))
        demand = Demand::kUnknown;
    }
  }

  void VisitScan(CommonTableScan& scan) {
    VisitCommonTable(scan.index);
    if (!statement_.common_tables[scan.index].on_demand_prerequisites) return;
    // The statement can have skipped the query, and left its start to an unread modification.
    runs_on_demand_ |= can_interleave_ && !IsFinished(scan.index);
    if (is_partly_read_) MarkPartialRead(scan);
    if (!scan.is_partly_read) prerequisites_.push_back(scan.index);
  }

  void VisitCommonTable(uint32_t index) {
    if (!visited_common_tables_.insert(index).second) return;
    PlanNode& plan = statement_.common_tables[index].plan;
    runs_on_demand_ = runs_on_demand_ || (ModifiesTable(plan) && NeedsRunTimeOrder(plan));
    const auto prerequisites = runs_on_demand_ ? std::optional(prerequisites_) : std::nullopt;
    const size_t outer_lock_count = pending_locks_.size();
    const ScopedValue is_at_start(is_at_start_, ModifiesTable(plan));
    const ScopedValue is_partly_read(is_partly_read_,
                                     is_partly_read_ && (runs_on_demand_ || !ModifiesTable(plan)));
    VisitNode(plan);
    if (ModifiesTable(plan)) {
      // The locking clauses that this modification reads first run as a part of it.
      pending_locks_.resize(outer_lock_count);
      VisitNodes(plan,
                 [&](const PlanNode& node) { OrderPendingLocks(node, prerequisites.has_value()); });
      statement_.common_tables[index].on_demand_prerequisites = prerequisites;
      if (prerequisites) return;
      modifications_.push_back(index);
      conflicts_.MarkFinished(plan);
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
  TableConflicts conflicts_;
  size_t depth_ = 0;
  std::set<const PlanNode*> visited_nodes_;
  std::set<ColumnId> visited_subqueries_;
  std::set<uint32_t> visited_common_tables_;
  std::vector<uint32_t> modifications_;
  std::set<ObjectId> tables_with_deletion_;
  std::set<ObjectId> tables_with_update_;
  std::vector<PendingLock> pending_locks_;
  std::set<const PlanNode*> interleaved_nodes_;
  size_t unvisited_lock_count_ = 0;
  bool keeps_static_order_ = false;
  bool can_interleave_ = false;
  Demand demand_ = Demand::kCertain;
  // The innermost write or lock that reads the visited part for each row before it acts on that
  // row.
  const PlanNode* enclosing_locking_node_ = nullptr;
  bool is_at_start_ =
      true;  // The root or the enclosing modification always evaluates the visited part.
  // Another write or lock can run between two rows of the visited part.
  bool is_partly_read_ = false;
  // After one modification that runs on demand, the later ones cannot precede the statement either.
  bool runs_on_demand_ = false;
  // Those that have run whenever the statement evaluates the visited part.
  std::vector<uint32_t> prerequisites_;
};

}  // namespace

void OrderModifications(BoundStatement& statement) {
  const auto can_conflict = [&](const CommonTable& table) {
    return ModifiesTable(table.plan) ||
           (HasSideEffects(table.plan) && ModifiesTable(statement.root));
  };
  if (std::ranges::none_of(statement.common_tables, can_conflict)) return;
  if (!statement.subqueries.empty()) ReadOrderVisitor(statement).CombineStartupConditions();
  ReadOrderVisitor(statement).VisitStatement();
}

}  // namespace snapshard::sql
