#include "sql/planner/plan_builder.h"

#include <ranges>

#include "common/planning_work.h"
#include "sql/planner/estimation.h"
#include "sql/planner/foreign_keys.h"
#include "sql/planner/fragment_builder.h"
#include "sql/planner/subquery_batching.h"

namespace snapshard::sql {
namespace {

// Subqueries and WITH queries nest inside the trees that use them, and can be built repeatedly.
constexpr size_t kMaxDepth = 1100;
constexpr size_t kMaxNodeCount = 100'000;

ColumnId GetReferenceId(const TableReference& reference) {
  return reference.columns.empty() ? UINT32_MAX : reference.columns[0];
}

// Whether reading the node again is as cheap as reading a cache of it.
bool IsStored(const PlanNode& node) {
  return std::holds_alternative<Values>(node.operation) ||
         std::holds_alternative<CommonTableScan>(node.operation);
}

bool CanSendRequests(const PhysicalNode& node, const ExecutablePlan& plan) {
  const auto* scan = std::get_if<physical::BufferScan>(&node.operation);
  return (scan != nullptr && plan.buffers[scan->buffer].producer) ||
         std::holds_alternative<physical::Remote>(node.operation) ||
         std::holds_alternative<physical::RemoteApply>(node.operation) ||
         std::holds_alternative<physical::VirtualTableScan>(node.operation) ||
         std::ranges::any_of(node.children, [&](const PhysicalNode& child) {
           return CanSendRequests(child, plan);
         });
}

// Returns a tree after which `plan` sends no request.
PhysicalNode& FindLastTree(ExecutablePlan& plan) {
  if (!plan.deferred_steps.empty()) return plan.deferred_steps.back().node;
  for (InsertionStep& step : std::views::reverse(plan.insertion_steps)) {
    if (step.follows_root) return step.node;
  }
  const bool ends_before_root = !plan.initial_steps.empty() &&
                                !plan.initial_steps.back().parameter &&
                                plan.insertion_steps.empty() && !CanSendRequests(plan.root, plan);
  return ends_before_root ? plan.initial_steps.back().node : plan.root;
}

}  // namespace

PlanBuilder::PlanBuilder(StatementAnalysis& analysis, const Catalog& catalog)
    : PlanAssembler(analysis), catalog_(catalog) {
  const BoundStatement& statement = analysis.GetStatement();
  VisitTrees(analysis.GetStatement(), [&](const PlanNode& root) {
    VisitNodes(root, [&](const PlanNode& node) {
      if (std::holds_alternative<TableScan>(node.operation)) ++scan_count_;
    });
  });
  if (statement.subqueries.empty()) return;
  // A subquery that has become a join has no use, and its expressions do not count.
  std::vector<const Subquery*> pending_subqueries;
  const auto count_uses = [&](const ExpressionPtr& expression) {
    VisitExpression(*expression, [&](const Expression& part) {
      const Subquery* subquery =
          part.kind == ExpressionKind::kColumn ? analysis.FindSubquery(part.index) : nullptr;
      if (subquery != nullptr && ++subquery_use_counts_[part.index] == 1)
        pending_subqueries.push_back(subquery);
    });
  };
  const auto count_in_node = [&](const PlanNode& node) { VisitExpressions(node, count_uses); };
  VisitNodes(statement.root, count_in_node);
  for (const CommonTable& table : statement.common_tables) VisitNodes(table.plan, count_in_node);
  while (!pending_subqueries.empty()) {
    const Subquery& subquery = *pending_subqueries.back();
    pending_subqueries.pop_back();
    has_lazy_subquery_ |= subquery.is_lazy;
    VisitNodes(subquery.plan, count_in_node);
    if (subquery.value) count_uses(subquery.value);
  }
}

PlanBuilder::~PlanBuilder() = default;

Result<ExecutablePlan> PlanBuilder::BuildStatement() {
  BoundStatement& statement = GetAnalysis().GetStatement();
  ExecutablePlan& plan = GetPlan();
  unfinished_trees_ = {&statement.root};
  for (const CommonTable& table : statement.common_tables) {
    if (ModifiesTable(table.plan)) unfinished_trees_.push_back(&table.plan);
  }
  for (uint32_t index = 0; index < statement.common_tables.size(); ++index) {
    if (ModifiesTable(statement.common_tables[index].plan)) PlanSharedTable(index);
  }
  is_counting_rows_ = true;
  plan.returns_rows = !statement.output_columns.empty() || !ModifiesTable(statement.root);
  plan.returns_rows &= !std::holds_alternative<BuildIndex>(statement.root.operation);
  if (plan.returns_rows) {
    const std::vector<ColumnId>& columns = statement.output_columns;
    Subplan root = Build(statement.root, {.columns = {columns.begin(), columns.end()}});
    ArrangeColumns(root, columns);
    Gather(root);
    plan.root = std::move(root.node);
  } else {
    plan.root = BuildEffects(statement.root);
  }
  is_counting_rows_ = false;
  unfinished_trees_.clear();
  if (foreign_key_planner_) foreign_key_planner_->BuildSteps();
  RETURN_IF_ERROR(GetStatus());

  MarkLastRequests(FindLastTree(plan));
  plan.columns = std::move(statement.columns);
  return std::move(plan);
}

PhysicalNode PlanBuilder::BuildEffects(const PlanNode& node) {
  Subplan plan = Build(node, {.discards_rows = true});
  Gather(plan, FragmentResult::kNoRows);
  return std::move(plan.node);
}

Subplan PlanBuilder::Build(const PlanNode& node, const Request& request) {
  AddPlanningWork(8 * kNodeCreationCost);
  if (depth_ >= kMaxDepth || ++node_count_ > kMaxNodeCount) {
    Fail(MakeError(sql_state::kStatementTooComplex,
                   "query plan has more than {} nodes or {} levels", kMaxNodeCount, kMaxDepth));
    physical::Values nulls{.rows = {std::vector(request.columns.size(), MakeBigint(std::nullopt))}};
    return MakeLeaf(std::move(nulls), {request.columns.begin(), request.columns.end()},
                    Site::kCoordinator);
  }
  if (!IsStored(node) && IsLoopInvariant(node)) return BuildCached(node, request, {});
  ++depth_;
  const BuildArguments arguments{*this, node, request};
  Subplan plan = std::visit([&](const auto& operation) { return BuildNode(operation, arguments); },
                            node.operation);
  --depth_;
  // The scans and their filters have set it already.
  if (!std::holds_alternative<TableScan>(node.operation) &&
      !std::holds_alternative<Filter>(node.operation) &&
      !std::holds_alternative<Project>(node.operation)) {
    plan.row_count = EstimatePlan(node, {}, GetAnalysis()).row_count;
  }
  RecordEstimate(plan.node, plan.row_count);
  return plan;
}

ColumnSet PlanBuilder::AddReferences(const PlanNode& node, ColumnSet columns) {
  VisitExpressions(
      node, [&](const ExpressionPtr& entry) { GetAnalysis().AddReferences(entry, columns); });
  return columns;
}

ColumnId PlanBuilder::GetRowKeyColumn(const TableReference& reference) {
  if (reference.key_column) return *reference.key_column;
  const auto [entry, is_new] = row_key_columns_.try_emplace(GetReferenceId(reference));
  if (is_new) entry->second = AddColumn("row_key", TypeId::kBytea);
  return entry->second;
}

std::optional<ColumnId> PlanBuilder::FindRowKeyColumn(const TableReference& reference) const {
  if (reference.key_column) return reference.key_column;
  const auto entry = row_key_columns_.find(GetReferenceId(reference));
  return entry == row_key_columns_.end() ? std::nullopt : std::optional(entry->second);
}

ForeignKeyPlanner& PlanBuilder::GetForeignKeyPlanner() {
  if (!foreign_key_planner_)
    foreign_key_planner_ = std::make_unique<ForeignKeyPlanner>(*this, catalog_);
  return *foreign_key_planner_;
}

bool PlanBuilder::IsLoopInvariant(const PlanNode& node) {
  if (!IsInLoop() || IsVolatile(node)) return false;
  bool varies = Intersects(GetAnalysis().GetOuterColumns(node), scopes_.back().varying_columns);
  VisitNodes(node, [&](const PlanNode& part) {
    const auto* scan = std::get_if<CommonTableScan>(&part.operation);
    varies |= scan != nullptr && working_buffers_.contains(scan->index);
  });
  return !varies;
}

bool PlanBuilder::IsLoopInvariant(const ExpressionPtr& expression) {
  return !expression->Has(Expression::kVolatile) &&
         !Intersects(GetAnalysis().GetReferences(expression), scopes_.back().varying_columns);
}

Subplan PlanBuilder::BuildCached(const PlanNode& node, Request request, const Conjuncts& conjuncts,
                                 bool yields_null_comparisons) {
  physical::Cache cache{.yields_null_comparisons = yields_null_comparisons};
  std::vector<ExpressionPtr> keys;
  const ColumnSet own_columns = GetDefinedColumns(node);
  for (const ExpressionPtr& conjunct : conjuncts) {
    GetAnalysis().AddReferences(conjunct, request.columns);
    const std::optional<EqualityKey> key = GetAnalysis().SplitEquality(conjunct, own_columns);
    if (!key) continue;
    keys.push_back(key->inside);
    cache.probes.push_back(key->outside);
  }
  // With one key, the cache yields one row for all NULL comparisons, which must then decide alone.
  if (yields_null_comparisons && keys.size() < conjuncts.size()) {
    keys.clear();
    cache.probes.clear();
  }
  // The cache is filled again whenever an enclosing loop changes a column that `node` reads.
  const ColumnSet outer_columns = GetAnalysis().GetOuterColumns(node);
  const auto loop = std::find_if(scopes_.rbegin() + 1, scopes_.rend(), [&](const Scope& scope) {
    return scope.is_loop && Intersects(outer_columns, scope.varying_columns);
  });
  scopes_.push_back(loop == scopes_.rend()
                        ? Scope()
                        : Scope{.is_loop = true, .varying_columns = loop->varying_columns});
  Subplan plan = Build(node, request);
  const std::vector<ColumnId> key_columns = ComputeColumns(plan, keys);
  scopes_.pop_back();
  AddColumns(key_columns, request.columns);
  KeepColumns(plan, request.columns);

  // A cache on a data node lasts for one request, so it stays there only beside the probing rows.
  const auto routing_key = std::ranges::find_if(
      key_columns, [&](ColumnId column) { return plan.distribution_columns.contains(column); });
  const ExpressionPtr probe =
      routing_key == key_columns.end() ? nullptr : cache.probes[routing_key - key_columns.begin()];
  if (probe && CanRunOnDataNode(*probe) && !yields_null_comparisons && !plan.acquires_locks &&
      plan.route.kind == RouteKind::kAllGroups && IsLoopDistributionKey(probe)) {
    SetRoute(plan, {RouteKind::kKey, probe});
  } else if (!plan.IsAvailableEverywhere() || !IsLoopOnDataNodes()) {
    Gather(plan);
  }
  cache.keys = MakePositions(key_columns);
  AddCache(plan, std::move(cache));
  return plan;
}

Subplan PlanBuilder::BuildAtTopLevel(absl::FunctionRef<Subplan()> build) {
  std::vector<Scope> scopes = std::exchange(scopes_, {});
  const bool is_counting_rows = std::exchange(is_counting_rows_, false);
  Subplan plan = build();
  Gather(plan);
  is_counting_rows_ = is_counting_rows;
  scopes_ = std::move(scopes);
  return plan;
}

Subplan PlanBuilder::BuildSubquery(const Subquery& subquery) {
  const bool is_exists = subquery.kind == SubqueryKind::kExists;
  Request request{.columns = GetAnalysis().GetReferences(subquery.value),
                  .preference = {.has_limit = is_exists}};
  Subplan plan = subquery.kind == SubqueryKind::kAny && IsLoopInvariant(subquery.plan)
                     ? BuildCached(subquery.plan, request, SplitConjuncts(subquery.value), true)
                     : Build(subquery.plan, request);
  if (!plan.IsOnOneNode()) {
    KeepColumns(plan, request.columns);
    if (is_exists || subquery.kind == SubqueryKind::kScalar) {
      // A second row makes a scalar subquery fail.
      AddNode(plan,
              physical::Limit{.limit = {MakeBigint(is_exists ? 1 : 2), MakeBigint(std::nullopt)},
                              .is_partial = true});
    }
    Gather(plan);
  }
  AddReplacingNode(
      plan,
      physical::SubqueryResult{subquery.kind, is_exists ? MakeBoolConstant(true) : subquery.value},
      {subquery.result});
  plan.ForgetOrder();
  plan.distribution_columns.clear();
  return plan;
}

uint32_t PlanBuilder::PlanInitialSubquery(const Subquery& subquery) {
  const auto entry = subquery_parameters_.find(subquery.result);
  if (entry != subquery_parameters_.end()) return entry->second;
  Subplan plan = BuildAtTopLevel([&] { return BuildSubquery(subquery); });
  const uint32_t parameter =
      AddParameter(fmt::format("subquery_{}", subquery_parameters_.size() + 1));
  InitialStep step{.node = std::move(plan.node), .parameter = parameter};
  if (!HasSideEffects(subquery.plan)) {
    step.error_parameter =
        AddParameter(fmt::format("subquery_{}_error", subquery_parameters_.size() + 1));
  }
  GetPlan().initial_steps.push_back(std::move(step));
  return subquery_parameters_[subquery.result] = parameter;
}

uint32_t PlanBuilder::RegisterBuffer(uint32_t buffer) {
  const uint32_t index = GetAnalysis().GetStatement().common_tables.size() + buffer;
  table_buffers_[index] = buffer;
  return index;
}

Subplan PlanBuilder::BuildCommonTableScan(const CommonTableScan& scan) {
  physical::BufferScan buffer_scan;
  if (working_buffers_.contains(scan.index)) {
    buffer_scan.buffer = working_buffers_[scan.index];
  } else if (GetAnalysis().GetCommonTableOuterColumns(scan.index).empty()) {
    buffer_scan.buffer = PlanSharedTable(scan.index);
  } else if (scan.is_volatile) {
    buffer_scan.buffer = PlanVolatileTable(scan.index);
  } else {
    // Its rows depend on outer columns, so each reader computes its own.
    Subplan plan = BuildCommonTable(scan.index);
    plan.node.columns = scan.columns;
    plan.ForgetOrder();
    plan.distribution_columns.clear();
    return plan;
  }
  return MakeLeaf(buffer_scan, scan.columns, Site::kCoordinator);
}

uint32_t PlanBuilder::PlanSharedTable(uint32_t index) {
  if (table_buffers_.contains(index)) return table_buffers_[index];
  const CommonTable& table = GetAnalysis().GetStatement().common_tables[index];
  const uint32_t buffer = table_buffers_[index] = AddBuffer(table.name);
  VisitNodes(table.plan, [&](const PlanNode& node) {
    const auto* scan = std::get_if<CommonTableScan>(&node.operation);
    if (scan == nullptr || !working_buffers_.contains(scan->index)) return;
    Fail(MakeError(sql_state::kFeatureNotSupported,
                   "a recursive reference within a materialized WITH query is not supported"));
  });
  const bool is_modification = ModifiesTable(table.plan);
  Subplan plan = BuildAtTopLevel([&] {
    is_counting_rows_ = table.is_counted;
    if (is_modification && table.columns.empty()) return Subplan{.node = BuildEffects(table.plan)};
    return BuildCommonTable(index);
  });
  if (is_modification) {
    std::erase(unfinished_trees_, &table.plan);
    GetPlan().initial_steps.push_back({.node = std::move(plan.node), .buffer = buffer});
  } else {
    GetPlan().buffers[buffer].producer = std::move(plan.node);
  }
  return buffer;
}

uint32_t PlanBuilder::PlanVolatileTable(uint32_t index) {
  const ColumnSet outer_columns = GetAnalysis().GetCommonTableOuterColumns(index);
  const auto supplier = std::find_if(scopes_.rbegin(), scopes_.rend(), [&](const Scope& scope) {
    return scope.left != nullptr && std::ranges::any_of(outer_columns, [&](ColumnId column) {
             return scope.left->HasColumn(column);
           });
  });
  if (supplier == scopes_.rend()) {
    Fail(MakeError(sql_state::kInternalError, "WITH query {} lacks its outer columns", index));
    return 0;
  }
  if (supplier->table_buffers.contains(index)) return supplier->table_buffers[index];
  const uint32_t buffer = supplier->table_buffers[index] =
      AddBuffer(GetAnalysis().GetStatement().common_tables[index].name);
  const std::vector<Scope> inner_scopes(supplier.base(), scopes_.end());
  scopes_.erase(supplier.base(), scopes_.end());
  Subplan plan = BuildCommonTable(index);
  Gather(plan);
  scopes_.insert(scopes_.end(), inner_scopes.begin(), inner_scopes.end());
  GetPlan().buffers[buffer].producer = std::move(plan.node);
  return buffer;
}

PlanNode PlanBuilder::MaterializeNode(const PlanNode& node, const ColumnSet& columns) {
  // No Apply resets a buffer between the iterations of a recursive query.
  if (!working_buffers_.empty()) return node;
  Subplan plan = Build(node, {.columns = columns});
  KeepColumns(plan, columns);
  Gather(plan);
  const uint32_t buffer = AddBuffer("subquery");
  CommonTableScan scan{.index = RegisterBuffer(buffer), .columns = plan.node.columns};
  GetPlan().buffers[buffer].producer = std::move(plan.node);
  const auto apply = std::find_if(scopes_.rbegin(), scopes_.rend(),
                                  [](const Scope& scope) { return scope.left != nullptr; });
  scan.is_volatile = apply != scopes_.rend();
  if (scan.is_volatile) apply->table_buffers[scan.index] = buffer;
  return MakeNode(std::move(scan));
}

Subplan PlanBuilder::BuildCommonTable(uint32_t index) {
  const CommonTable& table = GetAnalysis().GetStatement().common_tables[index];
  Subplan plan = table.is_recursive
                     ? BuildRecursiveUnion(index)
                     : Build(table.plan, {.columns = {table.columns.begin(), table.columns.end()}});
  ArrangeColumns(plan, table.columns);
  return plan;
}

Subplan PlanBuilder::BuildRecursiveUnion(uint32_t index) {
  const CommonTable& table = GetAnalysis().GetStatement().common_tables[index];
  const auto& operation = std::get<SetOperation>(table.plan.operation);
  const auto build_term = [&](const PlanNode& term, const std::vector<ColumnId>& columns) {
    Subplan plan = Build(term, {.columns = {columns.begin(), columns.end()}});
    ArrangeColumns(plan, columns);
    Gather(plan);
    return std::move(plan.node);
  };
  physical::RecursiveUnion recursion;
  recursion.working_buffer = AddBuffer(table.name);
  recursion.keeps_duplicates = operation.keeps_duplicates;
  Subplan plan = MakeLeaf(recursion, operation.columns, Site::kCoordinator);
  plan.node.children.push_back(build_term(table.plan.children[0], operation.left_columns));
  working_buffers_[index] = recursion.working_buffer;
  scopes_.push_back({.is_loop = true});
  plan.node.children.push_back(build_term(table.plan.children[1], operation.right_columns));
  scopes_.pop_back();
  working_buffers_.erase(index);
  return plan;
}

}  // namespace snapshard::sql
