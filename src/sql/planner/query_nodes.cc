// Builds the nodes that read, filter, project and combine rows.

#include <cmath>

#include "sql/planner/estimation.h"
#include "sql/planner/foreign_keys.h"
#include "sql/planner/pagination.h"
#include "sql/planner/plan_builder.h"
#include "sql/planner/statistics.h"

namespace snapshard::sql {
namespace {

constexpr double kMinLargeScanCost = 5000;

// Reads the requested columns of `source` with `scan`.
Subplan MakeRowScan(PlanBuilder& builder, const TableReference& source, physical::Scan scan,
                    const Route& route, const ColumnSet& requested_columns) {
  std::vector<ColumnId> columns;
  std::vector<ColumnPosition> positions;
  for (ColumnPosition position = 0; position < source.columns.size(); ++position) {
    if (!requested_columns.contains(source.columns[position])) continue;
    columns.push_back(source.columns[position]);
    positions.push_back(position);
  }
  scan.columns = ColumnReader::ForTable(*source.table, positions);
  scan.is_repeated = builder.IsInLoop();
  builder.RecordTableAccess(*source.table, TableAccess::kRead);
  const std::optional<ColumnId> key = builder.FindRowKeyColumn(source);
  scan.yields_key = key && requested_columns.contains(*key);
  if ((!scan.yields_key || source.key_column) && !builder.GetForeignKeyPlanner().IsBuildingSteps())
    builder.RecordTableAccess(*source.table, TableAccess::kPlainRead);
  if (scan.yields_key) columns.push_back(*key);
  Subplan plan = builder.MakeLeaf(std::move(scan), std::move(columns), Site::kDataNodes);
  builder.SetRoute(plan, route);
  if (!source.table->IsReplicated()) {
    plan.distribution_columns = {source.columns[*source.table->distribution_column]};
  }
  return plan;
}

// Reads the entries on their groups, and then the rows on theirs.
Subplan BuildGlobalIndexScan(PlanBuilder& builder, const TableReference& source, AccessPath& path,
                             const ColumnSet& requested_columns, physical::ApplyKind kind,
                             absl::FunctionRef<void(Subplan&)> add_operators) {
  const ColumnDefinition& distribution = source.table->columns[*source.table->distribution_column];
  const ColumnId key = builder.AddColumn("row_key", TypeId::kBytea);
  const ColumnId distribution_value = builder.AddColumn(distribution.name, distribution.type);
  path.scan.columns = ColumnReader({{.position = 0}, {.position = 1}});
  std::vector columns = {key, distribution_value};
  Ordering entry_order;
  if (!path.order.empty() && path.route.kind != RouteKind::kKey) {
    path.scan.yields_key = true;
    columns.push_back(builder.AddColumn("entry_key", TypeId::kBytea));
    entry_order = {{columns.back(), {.is_descending = path.scan.is_reverse}}};
  }
  Subplan plan = builder.MakeLeaf(std::move(path.scan), std::move(columns), Site::kDataNodes);
  builder.SetRoute(plan, path.route);
  builder.RecordEstimate(plan.node, path.range_row_count);
  plan.is_order_required = !entry_order.empty();
  plan.order = std::move(entry_order);
  const StatementAnalysis& analysis = builder.GetAnalysis();
  builder.AddApply(plan, kind, nullptr, [&] {
    Subplan rows = MakeRowScan(
        builder, source,
        {.row_key = analysis.MakeReference(key), .is_point = true, .table = source.table},
        {RouteKind::kKey, analysis.MakeReference(distribution_value)}, requested_columns);
    builder.AddFilter(rows, path.remaining_conjuncts);
    add_operators(rows);
    return rows;
  });
  plan.is_order_required = false;
  return plan;
}

void FlattenAppend(PhysicalNode node, std::vector<PhysicalNode>& children) {
  if (std::holds_alternative<physical::Append>(node.operation)) {
    std::ranges::move(node.children, std::back_inserter(children));
  } else {
    children.push_back(std::move(node));
  }
}

// A condition with a subquery can move the filter to the coordinator. A page must then receive the
// groups' rows in their order.
void AddPageFilter(PlanBuilder& builder, Subplan& plan, const Conjuncts& conjuncts,
                   const OrderPreference& preference) {
  if (preference.accepts_order_prefix && !plan.is_order_required &&
      !std::ranges::all_of(conjuncts, [&](const ExpressionPtr& conjunct) {
        return builder.IsSelfContained(conjunct);
      }))
    RequirePresortedKeys(plan, preference.order);
  builder.AddFilter(plan, conjuncts);
}

Subplan BuildPath(PlanBuilder& builder, const TableReference& source, AccessPath path,
                  const Request& request) {
  ColumnSet columns = request.columns;
  for (const ExpressionPtr& conjunct : path.remaining_conjuncts) {
    builder.GetAnalysis().AddReferences(conjunct, columns);
  }
  Subplan plan;
  if (path.scan.index != nullptr && path.scan.index->is_global) {
    plan = BuildGlobalIndexScan(builder, source, path, columns, physical::ApplyKind::kInner,
                                [](Subplan&) {});
    plan.order = std::move(path.order);
  } else {
    plan = MakeRowScan(builder, source, std::move(path.scan), path.route, columns);
    plan.order = std::move(path.order);
    builder.RecordEstimate(plan.node, path.range_row_count);
    plan.is_large_scan = path.estimate.cost >= kMinLargeScanCost;
    plan.row_count = path.estimate.row_count;
    plan.constant_columns = path.constant_columns;
    AddPageFilter(builder, plan, path.remaining_conjuncts, request.preference);
  }
  plan.constant_columns = std::move(path.constant_columns);
  plan.row_count = path.estimate.row_count;
  return plan;
}

// If one branch of an OR asks all groups, the others share its requests. A join can batch those.
void ShareBroadcast(std::span<AccessPath> paths) {
  const auto is_global = [](const AccessPath& path) {
    return path.scan.index != nullptr && path.scan.index->is_global;
  };
  const auto is_broadcast = [](const AccessPath& path) {
    return path.route.kind == RouteKind::kAllGroups;
  };
  if (std::ranges::any_of(paths, is_global) || std::ranges::none_of(paths, is_broadcast)) return;
  for (AccessPath& path : paths) {
    // Each group would search for all elements of an array.
    if (path.route.kind == RouteKind::kKey) path.route = {.kind = RouteKind::kAllGroups};
  }
}

Subplan BuildTableAccess(PlanBuilder& builder, const TableReference& source,
                         const Conjuncts& conjuncts, const Request& request) {
  StatementAnalysis& analysis = builder.GetAnalysis();
  const std::optional<ColumnId> row_key = builder.FindRowKeyColumn(source);
  OrderPreference preference = request.preference;
  preference.needs_only_row_count =
      !Intersects({source.columns.begin(), source.columns.end()}, request.columns) &&
      !(row_key && request.columns.contains(*row_key)) && analysis.GetStatistics() != nullptr;
  AccessPath path = ChooseAccessPath(source, conjuncts, preference, analysis);
  const std::vector<Conjuncts> branches =
      SplitIndexedDisjunction(source, conjuncts, path, analysis);
  if (!builder.GetForeignKeyPlanner().IsBuildingSteps()) {
    builder.GetPlan().depends_on_statistics |=
        (builder.HasSeveralScans() && !path.scan.is_point) ||
        HasAlternativePath(source, conjuncts, request.preference, path, analysis);
  }
  if (branches.empty()) return BuildPath(builder, source, std::move(path), request);

  std::vector<ColumnId> columns = source.columns;
  if (row_key) columns.push_back(*row_key);
  std::erase_if(columns, [&](ColumnId column) { return !request.columns.contains(column); });
  std::vector<AccessPath> paths;
  paths.reserve(branches.size());
  for (const Conjuncts& branch : branches)
    paths.push_back(ChooseAccessPath(source, branch, {}, analysis, /*is_branch=*/true));
  ShareBroadcast(paths);
  std::vector<Subplan> scans;
  double row_count = 0;
  for (AccessPath& branch_path : paths) {
    scans.push_back(
        BuildPath(builder, source, std::move(branch_path), {.columns = request.columns}));
    builder.ArrangeColumns(scans.back(), columns);
    row_count += scans.back().row_count;
  }
  Subplan plan = BuildAppend(builder, std::move(scans), std::move(columns));
  plan.row_count = row_count;
  return plan;
}

}  // namespace

void AddDistinct(PlanBuilder& builder, Subplan& plan, const std::vector<ColumnId>& keys,
                 ColumnSet kept_columns) {
  AddColumns(keys, kept_columns);
  builder.KeepColumns(plan, kept_columns);
  builder.AddNode(plan, physical::Distinct{MakePositions(keys)});
  if (plan.IsPartitionedBy(keys)) return;
  builder.Gather(plan);
  builder.AddNode(plan, physical::Distinct{MakePositions(keys)});
}

Subplan BuildAppend(PlanBuilder& builder, std::vector<Subplan> inputs,
                    std::vector<ColumnId> columns) {
  const bool is_distributed = std::ranges::all_of(inputs, [](const Subplan& input) {
    return input.site == Site::kDataNodes && input.route.kind == RouteKind::kAllGroups;
  });
  const bool is_anywhere = std::ranges::all_of(
      inputs, [](const Subplan& input) { return input.site == Site::kAnywhere; });
  const Site site = is_distributed ? Site::kDataNodes
                    : is_anywhere  ? Site::kAnywhere
                                   : Site::kCoordinator;
  Subplan plan = builder.MakeLeaf(physical::Append{}, std::move(columns), site);
  for (size_t index = 0; index < plan.node.columns.size() && is_distributed; ++index) {
    const auto is_distribution_column = [&](const Subplan& input) {
      return input.distribution_columns.contains(input.node.columns[index]);
    };
    if (std::ranges::all_of(inputs, is_distribution_column))
      plan.distribution_columns.insert(plan.node.columns[index]);
  }
  for (Subplan& input : inputs) {
    if (site == Site::kCoordinator) builder.Gather(input);
    plan.is_large_scan |= input.is_large_scan;
    plan.acquires_locks |= input.acquires_locks;
    FlattenAppend(std::move(input.node), plan.node.children);
  }
  return plan;
}

std::optional<Subplan> BuildAtGlobalKey(PlanBuilder& builder, const PlanNode& node,
                                        const ColumnSet& columns, physical::ApplyKind kind,
                                        absl::FunctionRef<void(Subplan&)> add_operators) {
  const auto* filter = std::get_if<Filter>(&node.operation);
  if (filter == nullptr || !builder.IsSelfContained(filter->condition)) return std::nullopt;
  const auto* scan = std::get_if<TableScan>(&node.children[0].operation);
  if (scan == nullptr) return std::nullopt;
  AccessPath path =
      ChooseAccessPath(scan->source, SplitConjuncts(filter->condition), {}, builder.GetAnalysis());
  if (path.scan.index == nullptr || !path.scan.index->is_global || !path.scan.is_point)
    return std::nullopt;
  ColumnSet read_columns = columns;
  for (const ExpressionPtr& conjunct : path.remaining_conjuncts)
    builder.GetAnalysis().AddReferences(conjunct, read_columns);
  return BuildGlobalIndexScan(builder, scan->source, path, read_columns, kind, add_operators);
}

Subplan BuildNode(const Values& operation, const BuildArguments& arguments) {
  PlanBuilder& builder = arguments.builder;
  bool has_subquery = false;
  VisitExpressions(arguments.node, [&](const ExpressionPtr& expression) {
    has_subquery |= builder.GetAnalysis().NeedsApply(expression);
  });
  if (!has_subquery)
    return builder.MakeLeaf(physical::Values{operation.rows}, operation.columns, Site::kAnywhere);
  std::vector<Subplan> rows;
  for (const std::vector<ExpressionPtr>& row : operation.rows) {
    builder.AddReplacingNode(rows.emplace_back(builder.MakeSingleRow()), physical::Project{row},
                             operation.columns);
  }
  return BuildAppend(builder, std::move(rows), operation.columns);
}

Subplan BuildNode(const TableScan& operation, const BuildArguments& arguments) {
  return BuildTableAccess(arguments.builder, operation.source, {}, arguments.request);
}

Subplan BuildNode(const VirtualTableScan& operation, const BuildArguments& arguments) {
  physical::VirtualTableScan scan;
  scan.name = operation.name;
  arguments.builder.GetPlan().reads_system_tables = true;
  return arguments.builder.MakeLeaf(std::move(scan), operation.columns, Site::kCoordinator);
}

Subplan BuildNode(const SourceScan& operation, const BuildArguments& arguments) {
  return arguments.builder.MakeLeaf(physical::SourceScan{}, operation.columns, Site::kCoordinator);
}

Subplan BuildNode(const CommonTableScan& operation, const BuildArguments& arguments) {
  return arguments.builder.BuildCommonTableScan(operation);
}

Subplan BuildNode(const FunctionScan& operation, const BuildArguments& arguments) {
  const auto& [builder, node, request] = arguments;
  Subplan plan =
      builder.Build(node.children[0], {.columns = builder.AddReferences(node, request.columns)});
  physical::FunctionScan scan;
  std::vector<ColumnId> added_columns;
  for (const FunctionScan::Call& call : operation.calls) {
    scan.calls.push_back({call.function,
                          MakePositions(builder.ComputeColumns(plan, call.arguments)),
                          static_cast<uint32_t>(call.columns.size())});
    added_columns.insert(added_columns.end(), call.columns.begin(), call.columns.end());
  }
  if (operation.ordinality) added_columns.push_back(*operation.ordinality);
  builder.AddNode(plan, std::move(scan), added_columns);
  return plan;
}

Subplan BuildNode(const Filter& operation, const BuildArguments& arguments) {
  const auto& [builder, node, request] = arguments;
  const PlanNode& child = node.children[0];
  if (std::optional<Subplan> plan = builder.BuildWithConditionalKeys(node, request))
    return *std::move(plan);
  const Conjuncts conjuncts = SplitConjuncts(operation.condition);
  const auto* scan = std::get_if<TableScan>(&child.operation);
  Request child_request{.columns = builder.AddReferences(node, request.columns),
                        .preference = request.preference};
  if (builder.IsLoopInvariant(child)) {
    Conjuncts invariant;
    Conjuncts varying;
    for (const ExpressionPtr& conjunct : conjuncts) {
      (builder.IsLoopInvariant(conjunct) ? invariant : varying).push_back(conjunct);
    }
    const auto get_cost = [&](const Conjuncts& used, const OrderPreference& preference) {
      const AccessPath path =
          ChooseAccessPath(scan->source, used, preference, builder.GetAnalysis());
      const bool uses_keys =
          path.scan.HasKeyCondition() ||
          !SplitIndexedDisjunction(scan->source, used, path, builder.GetAnalysis()).empty();
      return uses_keys ? path.estimate.cost : HUGE_VAL;
    };
    // Without an index on the outer columns, a hash table takes the place of one. No LIMIT ends
    // its input.
    if (scan == nullptr || get_cost(conjuncts, request.preference) >= get_cost(invariant, {})) {
      Subplan plan = builder.BuildCached(MakeFilter(std::move(invariant), child),
                                         {.columns = request.columns}, varying);
      plan.row_count = ApplySelectivity(plan.row_count, varying);
      builder.AddFilter(plan, varying);
      return plan;
    }
  }
  if (scan != nullptr) return BuildTableAccess(builder, scan->source, conjuncts, request);
  Subplan plan = builder.Build(child, child_request);
  AddPageFilter(builder, plan, conjuncts, request.preference);
  plan.row_count = ApplySelectivity(plan.row_count, conjuncts);
  return plan;
}

Subplan BuildNode(const Project& operation, const BuildArguments& arguments) {
  const auto& [builder, node, request] = arguments;
  Request child_request = request;
  std::vector<ComputedColumn> computed;
  for (const ComputedColumn& column : operation.columns) {
    if (!request.columns.contains(column.column) && !column.expression->Has(Expression::kVolatile))
      continue;
    computed.push_back(column);
    builder.GetAnalysis().AddReferences(column.expression, child_request.columns);
    if (request.preference.accepts_order_prefix &&
        std::ranges::count(request.preference.order, column.column, &OrderedColumn::column) > 0)
      child_request.preference.computed_keys.push_back(column);
  }
  Subplan plan = builder.Build(node.children[0], child_request);
  if (computed.empty()) return plan;
  // Sending only the needed columns matters if the projection runs on the coordinator.
  if (!std::ranges::all_of(computed,
                           [](const auto& entry) { return CanRunOnDataNode(*entry.expression); })) {
    builder.KeepColumns(plan, child_request.columns);
  }
  builder.AddProjection(plan, computed, &request.columns);
  return plan;
}

Subplan BuildNode(const Distinct& operation, const BuildArguments& arguments) {
  const auto& [builder, node, request] = arguments;
  const std::optional<OrderPreference> page = PreferPageOrder(builder, node, request.preference);
  Subplan plan = builder.Build(
      node.children[0],
      {.columns = builder.AddReferences(node, request.columns),
       .preference = page.value_or(OrderPreference{.order = request.preference.order})});
  // A required order decides which row of a group is the first.
  if (page && !page->order.empty() && !plan.is_order_required)
    TryKeepOrder(builder, plan, page->order);
  AddDistinct(builder, plan, builder.ComputeColumns(plan, operation.keys), request.columns);
  return plan;
}

Subplan BuildNode(const Limit& operation, const BuildArguments& arguments) {
  const auto& [builder, node, request] = arguments;
  if (operation.is_security_barrier) return builder.Build(node.children[0], request);
  const ExpressionPtr absent = MakeBigint(std::nullopt);
  physical::Limit limit{.limit = {operation.count ? operation.count : absent,
                                  operation.offset ? operation.offset : absent},
                        .counts_peer_groups = operation.counts_peer_groups};
  const bool is_repeatable =
      CanRunOnDataNode(*limit.limit.count) && CanRunOnDataNode(*limit.limit.offset);
  // Without a count, an outer LIMIT can still stop early, and the unread rows must stay unlocked.
  const bool has_limit =
      operation.count != nullptr || std::holds_alternative<LockRows>(node.children[0].operation);
  Request child_request{.columns = builder.AddReferences(node, request.columns),
                        .preference = {.has_limit = has_limit}};
  if (Statistics* statistics = builder.GetAnalysis().GetStatistics()) {
    double& row_count = child_request.preference.limit_row_count;
    row_count = statistics->CountLimitedRows(operation).value_or(row_count);
  }
  if (operation.count && is_repeatable && operation.tie_keys.empty())
    child_request.limit = limit.limit;
  Subplan plan = builder.Build(node.children[0], child_request);
  if (!plan.IsOnOneNode()) {
    builder.KeepColumns(plan, child_request.columns);
    if (child_request.limit)
      builder.AddNode(plan, physical::Limit{.limit = limit.limit, .is_partial = true});
    builder.Gather(plan);
  }
  for (const OrderedColumn& key : ComputeOrdering(builder, plan, operation.tie_keys)) {
    limit.tie_keys.emplace_back(key.column);
  }
  builder.AddNode(plan, std::move(limit));
  return plan;
}

std::vector<ColumnId> SelectUsedColumns(const SetOperation& operation,
                                        const std::vector<ColumnId>& columns,
                                        const ColumnSet& requested_columns) {
  std::vector<ColumnId> used;
  for (size_t index = 0; index < columns.size(); ++index) {
    if (!operation.keeps_duplicates || requested_columns.contains(operation.columns[index]))
      used.push_back(columns[index]);
  }
  return used;
}

Subplan BuildNode(const SetOperation& operation, const BuildArguments& arguments) {
  const auto& [builder, node, request] = arguments;
  const auto select_used = [&](const std::vector<ColumnId>& columns) {
    return SelectUsedColumns(operation, columns, request.columns);
  };
  // Under a LIMIT, all rows of the first operand precede those of the second, as in PostgreSQL.
  const std::optional<RowLimit> limit = operation.keeps_duplicates ? request.limit : std::nullopt;
  std::vector<Subplan> inputs;
  for (const size_t index : {0, 1}) {
    const std::vector<ColumnId> columns =
        select_used(index == 0 ? operation.left_columns : operation.right_columns);
    inputs.push_back(builder.Build(node.children[index],
                                   {.columns = {columns.begin(), columns.end()}, .limit = limit}));
    builder.ArrangeColumns(inputs.back(), columns);
    const bool is_limited = limit && inputs.back().site == Site::kDataNodes;
    if (is_limited)
      builder.AddNode(inputs.back(), physical::Limit{.limit = *limit, .is_partial = true});
    if (is_limited || inputs.back().is_order_required) builder.Gather(inputs.back());
  }
  Subplan plan = BuildAppend(builder, std::move(inputs), select_used(operation.columns));
  if (!operation.keeps_duplicates) AddDistinct(builder, plan, operation.columns, {});
  return plan;
}

}  // namespace snapshard::sql
