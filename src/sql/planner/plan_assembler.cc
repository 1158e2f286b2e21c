#include "sql/planner/plan_assembler.h"

#include "sql/functions/general_functions.h"
#include "sql/functions/registry.h"
#include "sql/planner/fragment_builder.h"
#include "sql/planner/late_evaluation.h"
#include "sql/planner/on_demand_locks.h"

namespace snapshard::sql {
namespace {

using Operation = PhysicalNode::Operation;
using physical::ApplyKind;

// Fewer runs do not pay for a cache or a hash table.
constexpr double kMinLoopRowCount = 5;

std::optional<uint32_t> FindPosition(std::span<const ColumnId> columns, ColumnId column) {
  const size_t index = std::ranges::find(columns, column) - columns.begin();
  return index < columns.size() ? std::optional<uint32_t>(index) : std::nullopt;
}

// Merges a projection into a single row of cheap values. Returns false if `node` is not one.
bool MergeIntoValues(const physical::Project& project, PhysicalNode& node) {
  auto* values = std::get_if<physical::Values>(&node.operation);
  // A conversion of a parameter must fail before a default draws a value from a sequence.
  const bool has_async_call = std::ranges::any_of(
      project.expressions,
      [](const ExpressionPtr& entry) { return entry->Has(Expression::kAsync); });
  const auto is_cheap = [&](const ExpressionPtr& entry) {
    return SkipRelabeling(entry)->depth <= (has_async_call ? 1 : 2) &&
           !entry->Has(Expression::kVolatile | Expression::kAsync);
  };
  if (values == nullptr || values->rows.size() != 1 ||
      !std::ranges::all_of(values->rows[0], is_cheap)) {
    return false;
  }
  std::vector<ExpressionPtr> row;
  row.reserve(project.expressions.size());
  for (const ExpressionPtr& expression : project.expressions) {
    row.push_back(ReplaceColumns(
        expression, [&](const Expression& column) { return values->rows[0][column.index]; }));
  }
  values->rows[0] = std::move(row);
  return true;
}

// Whether `node` is a Remote that looks up one unique key without locking it.
bool IsPointRead(const PhysicalNode& node) {
  const auto* remote = std::get_if<physical::Remote>(&node.operation);
  return remote != nullptr && !remote->call.acquires_locks &&
         (remote->call.route.kind == RouteKind::kKey ||
          remote->call.route.kind == RouteKind::kAnyReplica) &&
         YieldsAtMostOneRow(node);
}

// Such a tree yields no row for a NULL key.
bool ReadsByRowKey(const PhysicalNode& node) {
  if (const auto* scan = std::get_if<physical::Scan>(&node.operation))
    return scan->row_key.has_value();
  return (std::holds_alternative<physical::Filter>(node.operation) ||
          std::holds_alternative<physical::Project>(node.operation)) &&
         ReadsByRowKey(node.children[0]);
}

// Whether `node` reads one entry of a global index and then its row, without locking it.
bool IsGlobalIndexRead(const PhysicalNode& node) {
  const auto* remote = std::get_if<physical::RemoteApply>(&node.operation);
  return remote != nullptr && !remote->call.acquires_locks &&
         remote->call.route.kind == RouteKind::kKey && remote->apply.kind == ApplyKind::kInner &&
         !remote->apply.guard && IsPointRead(node.children[0]) && ReadsByRowKey(node.children[1]);
}

// Whether `node` is a Remote to which each group sends only a few rows.
bool IsSmallBroadcast(const PhysicalNode& node) {
  constexpr int64_t kMaxRowCount = 100;
  const auto* remote = std::get_if<physical::Remote>(&node.operation);
  if (remote == nullptr) return false;
  const auto* aggregate = std::get_if<physical::Aggregate>(&node.children[0].operation);
  const auto* limit = std::get_if<physical::Limit>(&node.children[0].operation);
  const auto is_small = [](const ExpressionPtr& count) {
    return count->kind == ExpressionKind::kConstant &&
           (count->value.IsNull() || count->value.AsInteger() <= kMaxRowCount);
  };
  const bool has_few_rows = (aggregate != nullptr && aggregate->keys.empty()) ||
                            (limit != nullptr && !limit->limit.count->value.IsNull() &&
                             is_small(limit->limit.count) && is_small(limit->limit.offset));
  return has_few_rows && !remote->call.acquires_locks &&
         remote->call.route.kind == RouteKind::kAllGroups;
}

// The result of each group can then have all keys of a page.
bool GroupsRows(const PhysicalNode& node) {
  return std::holds_alternative<physical::Aggregate>(node.operation) ||
         std::holds_alternative<physical::Distinct>(node.operation) ||
         (!node.children.empty() && GroupsRows(node.children[0]));
}

// Returns the node from which each run of `node`, the right child of `apply`, gets its rows.
PhysicalNode& FindRowSource(PhysicalNode& node, const physical::Apply& apply,
                            ExecutablePlan& plan) {
  const auto* scan = std::get_if<physical::BufferScan>(&node.operation);
  if (scan != nullptr && std::ranges::count(apply.reset_buffers, scan->buffer) > 0)
    return FindRowSource(*plan.buffers[scan->buffer].producer, apply, plan);
  const bool is_source = node.children.size() != 1 ||
                         std::holds_alternative<physical::Cache>(node.operation) ||
                         std::holds_alternative<physical::Remote>(node.operation);
  return is_source ? node : FindRowSource(node.children[0], apply, plan);
}

// Whether each run of `right` needs only the node that has its left row.
bool CanRunBesideLeft(const Subplan& left, const Subplan& right, const physical::Apply& apply) {
  if (right.site == Site::kAnywhere) return true;
  if (left.site != Site::kDataNodes || right.site != Site::kDataNodes) return false;
  if (right.route.kind == RouteKind::kAnyReplica) return true;
  if (right.route.kind != RouteKind::kKey) {
    return right.route.kind == RouteKind::kEveryReplica && left.route.kind == right.route.kind;
  }
  const ExpressionPtr& key = SkipRelabeling(*right.route.key);
  if (left.route.kind == RouteKind::kKey && *SkipRelabeling(*left.route.key) == *key) return true;
  return key->kind == ExpressionKind::kParameter &&
         std::ranges::any_of(apply.bindings, [&](const ParameterBinding& binding) {
           return binding.parameter == key->index &&
                  left.distribution_columns.contains(left.node.columns[binding.source]);
         });
}

}  // namespace

Subplan MakePlaceholder(Subplan& plan) {
  PhysicalNode node = std::exchange(plan.node, {});
  Subplan placeholder = plan;
  placeholder.node.columns = node.columns;
  plan.node = std::move(node);
  return placeholder;
}

PlanAssembler::PlanAssembler(StatementAnalysis& analysis) : analysis_(analysis) {
  plan_.statement_parameter_count = analysis.GetStatement().parameter_types.size();
  for (size_t index = 0; index < plan_.statement_parameter_count; ++index) {
    AddParameter("$" + std::to_string(index + 1));
  }
}

void PlanAssembler::Fail(Error error) {
  if (status_.IsOk()) status_ = std::move(error);
}

ColumnId PlanAssembler::AddColumn(std::string name, Type type) {
  return analysis_.GetStatement().AddColumn(std::move(name), type);
}

uint32_t PlanAssembler::AddBuffer(std::string name) {
  plan_.buffers.push_back({.name = std::move(name)});
  return plan_.buffers.size() - 1;
}

uint32_t PlanAssembler::AddParameter(std::string name) {
  plan_.parameter_names.push_back(std::move(name));
  return plan_.parameter_names.size() - 1;
}

bool PlanAssembler::IsLoopOnDataNodes() const {
  const Subplan* left = scopes_.back().left;
  return left != nullptr && left->site == Site::kDataNodes;
}

bool PlanAssembler::IsLoopDistributionKey(const ExpressionPtr& expression) const {
  const std::optional<ColumnId> column = GetColumn(expression);
  return IsLoopOnDataNodes() && column &&
         scopes_.back().left->distribution_columns.contains(*column);
}

uint32_t PlanAssembler::ResolveOuterColumn(ColumnId column) {
  for (auto scope = scopes_.rbegin(); scope != scopes_.rend(); ++scope) {
    if (scope->left == nullptr) continue;
    const std::optional<uint32_t> position = FindPosition(scope->left->node.columns, column);
    if (!position) continue;
    for (const ParameterBinding& binding : scope->bindings) {
      if (binding.source == *position) return binding.parameter;
    }
    scope->bindings.push_back(
        {AddParameter(analysis_.GetStatement().columns[column].name), *position});
    return scope->bindings.back().parameter;
  }
  const Subquery* subquery = analysis_.FindSubquery(column);
  if (subquery == nullptr) {
    Fail(MakeError(sql_state::kInternalError, R"(column "{}" is not available in the plan)",
                   analysis_.GetStatement().columns[column].name));
  } else if (!analysis_.GetOuterColumns(*subquery).empty()) {
    Fail(MakeError(sql_state::kFeatureNotSupported,
                   "a correlated subquery in LIMIT, OFFSET or FULL JOIN is not supported"));
  } else {
    return PlanInitialSubquery(*subquery);
  }
  return 0;
}

ExpressionPtr PlanAssembler::ResolveExpression(const ExpressionPtr& expression,
                                               std::span<const ColumnId> input) {
  return RewriteExpression(expression, [&](const ExpressionPtr& part) -> ExpressionPtr {
    if (!part->Has(Expression::kUsesColumns)) return part;
    if (part->kind != ExpressionKind::kColumn) {
      const std::optional<uint32_t> parameter = PlanInitialConditional(part, input);
      return parameter ? MakeParameterRead(*parameter, part->type) : nullptr;
    }
    const std::optional<uint32_t> position = FindPosition(input, part->index);
    return position ? MakeColumn(*position, part->type)
                    : MakeParameterRead(ResolveOuterColumn(part->index), part->type);
  });
}

ExpressionPtr PlanAssembler::MakeParameterRead(uint32_t parameter, Type type) const {
  ExpressionPtr value = MakeParameter(parameter, type);
  const auto step =
      std::ranges::find(plan_.initial_steps, std::optional(parameter), &InitialStep::parameter);
  if (step == plan_.initial_steps.end() || !step->error_parameter) return value;
  return MakeCall({FindOverloads(kUnwrapResultFunctionName)[0], {type, TypeId::kBytea}, type},
                  {std::move(value), MakeParameter(*step->error_parameter, TypeId::kBytea)});
}

void PlanAssembler::RefuseAsync(const Expression& expression) {
  if (!expression.Has(Expression::kAsync)) return;
  Fail(MakeError(sql_state::kFeatureNotSupported,
                 "sequence functions and other functions that wait are not supported in LIMIT, "
                 "OFFSET or FULL JOIN"));
}

void PlanAssembler::ResolveOperation(Operation& operation, std::span<const ColumnId> input) {
  const bool accepts_async = std::holds_alternative<physical::Values>(operation) ||
                             std::holds_alternative<physical::Project>(operation) ||
                             std::holds_alternative<physical::Filter>(operation);
  VisitFields<ExpressionPtr>(operation, [&](ExpressionPtr& expression) {
    if (!accepts_async) RefuseAsync(*expression);
    expression = ResolveExpression(expression, input);
  });
  VisitFields<Position>(operation, [&](Position& position) {
    const std::optional<uint32_t> found = FindPosition(input, position);
    if (!found)
      Fail(MakeError(sql_state::kInternalError, "column {} is not in its input", position.index));
    position = found.value_or(0);
  });
}

Subplan PlanAssembler::MakeLeaf(Operation operation, std::vector<ColumnId> columns, Site site) {
  if (site == Site::kAnywhere && !IsShippable(operation)) site = Site::kCoordinator;
  ResolveOperation(operation, {});
  return {.node = {.operation = std::move(operation), .columns = std::move(columns)}, .site = site};
}

Subplan PlanAssembler::MakeSingleRow() {
  return MakeLeaf(physical::Values{.rows = {{}}}, {}, Site::kAnywhere);
}

void PlanAssembler::SetRoute(Subplan& plan, Route route) {
  if (route.key) route.key = ResolveOuterExpression(*route.key);
  plan.site = Site::kDataNodes;
  plan.route = std::move(route);
}

void PlanAssembler::Wrap(Subplan& plan, Operation operation, std::vector<ColumnId> columns) {
  PhysicalNode node{.operation = std::move(operation), .columns = std::move(columns)};
  node.children.push_back(std::move(plan.node));
  plan.node = std::move(node);
}

void PlanAssembler::PrepareInput(Subplan& plan, Operation& operation) {
  // These evaluate their expressions without an input row.
  if (!std::holds_alternative<physical::Limit>(operation) &&
      !std::holds_alternative<physical::Cache>(operation) &&
      !std::holds_alternative<physical::Sort>(operation)) {
    VisitFields<ExpressionPtr>(operation,
                               [&](ExpressionPtr& entry) { AddSubqueries(plan, entry); });
  }
  std::vector<ComputedColumn> outer_columns;
  VisitFields<Position>(operation, [&](Position column) {
    if (plan.HasColumn(column) ||
        std::ranges::count(outer_columns, column.index, &ComputedColumn::column) > 0)
      return;
    outer_columns.push_back({column, analysis_.MakeReference(column)});
  });
  if (!outer_columns.empty()) AddProjection(plan, outer_columns, nullptr);
  if (!IsShippable(operation)) Gather(plan);
}

void PlanAssembler::AddNode(Subplan& plan, Operation operation,
                            const std::vector<ColumnId>& added_columns) {
  PrepareInput(plan, operation);
  std::vector<ColumnId> columns = plan.node.columns;
  ResolveOperation(operation, columns);
  columns.insert(columns.end(), added_columns.begin(), added_columns.end());
  Wrap(plan, std::move(operation), std::move(columns));
}

void PlanAssembler::AddReplacingNode(Subplan& plan, Operation operation,
                                     std::vector<ColumnId> columns) {
  PrepareInput(plan, operation);
  ResolveOperation(operation, plan.node.columns);
  const auto* project = std::get_if<physical::Project>(&operation);
  if (project != nullptr && MergeIntoValues(*project, plan.node)) {
    plan.node.columns = std::move(columns);
  } else {
    Wrap(plan, std::move(operation), std::move(columns));
  }
}

void PlanAssembler::AddFilter(Subplan& plan, const Conjuncts& conjuncts) {
  // The cheap conditions come first, and run on data nodes even if the others cannot.
  Conjuncts cheap;
  Conjuncts expensive;
  for (const ExpressionPtr& conjunct : conjuncts) {
    (IsSelfContained(conjunct) ? cheap : expensive).push_back(conjunct);
  }
  DelayFallibleConjuncts(cheap, analysis_);
  if (!cheap.empty()) AddNode(plan, physical::Filter{MakeAnd(std::move(cheap))});
  for (const ExpressionPtr& conjunct : expensive) AddNode(plan, physical::Filter{conjunct});
}

void PlanAssembler::AddProjection(Subplan& plan, const std::vector<ComputedColumn>& computed,
                                  const ColumnSet* kept_columns) {
  const bool must_merge = plan.is_order_required && !plan.IsOnOneNode();
  physical::Project project;
  std::vector<ColumnId> columns;
  for (const ColumnId column : plan.node.columns) {
    if (kept_columns != nullptr && !kept_columns->contains(column) &&
        !(must_merge && std::ranges::count(plan.order, column, &OrderedColumn::column) > 0)) {
      continue;
    }
    columns.push_back(column);
    project.expressions.push_back(analysis_.MakeReference(column));
  }
  if (computed.empty() && columns.size() == plan.node.columns.size()) return;
  for (const ComputedColumn& column : computed) {
    columns.push_back(column.column);
    project.expressions.push_back(column.expression);
    const std::optional<ColumnId> source = GetColumn(column.expression);
    if (source && plan.distribution_columns.contains(*source))
      plan.distribution_columns.insert(column.column);
  }
  AddReplacingNode(plan, std::move(project), std::move(columns));
}

std::vector<ColumnId> PlanAssembler::ComputeColumns(Subplan& plan,
                                                    std::span<const ExpressionPtr> expressions) {
  std::vector<ColumnId> columns;
  std::vector<ComputedColumn> computed;
  for (const ExpressionPtr& expression : expressions) {
    const std::optional<ColumnId> column = GetColumn(expression);
    if (column && plan.HasColumn(*column)) {
      columns.push_back(*column);
      continue;
    }
    computed.push_back({columns.emplace_back(AddColumn("", expression->type)), expression});
  }
  AddProjection(plan, computed, nullptr);
  return columns;
}

void PlanAssembler::ArrangeColumns(Subplan& plan, const std::vector<ColumnId>& columns) {
  if (plan.node.columns == columns) return;
  if (plan.is_order_required && !plan.IsOnOneNode()) {
    KeepColumns(plan, {columns.begin(), columns.end()});
    Gather(plan);
    if (plan.node.columns == columns) return;
  }
  physical::Project project;
  for (const ColumnId column : columns)
    project.expressions.push_back(analysis_.MakeReference(column));
  // Permutes the projection below, instead of adding another, unless that would repeat work.
  auto* below = std::get_if<physical::Project>(&plan.node.operation);
  if (below != nullptr && ColumnSet(columns.begin(), columns.end()).size() == columns.size() &&
      std::ranges::is_permutation(columns, plan.node.columns)) {
    for (size_t index = 0; index < columns.size(); ++index) {
      project.expressions[index] =
          below->expressions[*FindPosition(plan.node.columns, columns[index])];
    }
    *below = std::move(project);
    plan.node.columns = columns;
    return;
  }
  AddReplacingNode(plan, std::move(project), columns);
}

void PlanAssembler::AddCache(Subplan& plan, physical::Cache cache) {
  cache.buffer = AddBuffer("cache");
  AddNode(plan, std::move(cache));
  std::get<physical::Cache>(plan.node.operation).parameters =
      ListParameterUses(plan.node.children[0]);
}

void PlanAssembler::Gather(Subplan& plan, FragmentResult result) {
  if (plan.site == Site::kAnywhere) plan.site = Site::kCoordinator;
  if (plan.site == Site::kCoordinator) return;
  physical::Remote remote;
  if (!plan.IsOnOneNode()) {
    if (!plan.is_order_required || result == FragmentResult::kNoRows) plan.ForgetOrder();
    for (const OrderedColumn& key : plan.order) {
      const std::optional<uint32_t> position = FindPosition(plan.node.columns, key.column);
      if (!position)
        Fail(MakeError(sql_state::kInternalError, "merge key {} is missing", key.column));
      remote.merge_keys.push_back({position.value_or(0), key.order});
    }
  }
  if (plan.route.kind == RouteKind::kKeyArray &&
      (*plan.route.key)->kind == ExpressionKind::kParameter) {
    remote.partitions_key_array =
        std::ranges::count(ListParameterUses(plan.node), (*plan.route.key)->index) == 1;
  }
  remote.divides_first_chunk = plan.is_large_scan && !remote.merge_keys.empty() &&
                               !plan.acquires_locks && !GroupsRows(plan.node);
  FragmentPlan fragment{
      .root = std::move(plan.node), .result = result, .is_large_scan = plan.is_large_scan};
  remote.call = EncodeFragment(fragment, std::move(plan.route), plan.acquires_locks);
  plan.node = std::move(fragment.root);
  Wrap(plan, std::move(remote), plan.node.columns);
  plan.site = Site::kCoordinator;
  plan.route = {};
  plan.distribution_columns.clear();
  plan.is_large_scan = false;
  plan.acquires_locks = false;
}

void PlanAssembler::AddApply(Subplan& left, ApplyKind kind, const ExpressionPtr& guard,
                             absl::FunctionRef<Subplan()> build_right) {
  Scope scope{.left = &left, .is_loop = left.row_count >= kMinLoopRowCount};
  if (!scope.is_loop && !scopes_.empty() && scopes_.back().is_loop) {
    scope.is_loop = true;
    scope.varying_columns = scopes_.back().varying_columns;
  }
  AddColumns(left.node.columns, scope.varying_columns);
  scopes_.push_back(std::move(scope));
  Subplan right = build_right();
  const bool yields_right = kind == ApplyKind::kInner || kind == ApplyKind::kLeft;
  if (!right.IsOnOneNode() && right.is_order_required && yields_right) Gather(right);
  physical::Apply apply{.kind = kind, .bindings = std::move(scopes_.back().bindings)};
  for (const auto& [index, buffer] : scopes_.back().table_buffers)
    apply.reset_buffers.push_back(buffer);
  scopes_.pop_back();
  if (guard) apply.guard = ResolveExpression(guard, left.node.columns);

  const bool is_local =
      (!guard || CanRunOnDataNode(*guard)) && CanRunBesideLeft(left, right, apply);
  if (!is_local) Gather(left);
  const size_t left_column_count = left.node.columns.size();
  if (right.site == Site::kCoordinator && left.row_count >= kMinLoopRowCount &&
      (!guard || CanRunOnDataNode(*guard))) {
    PrefetchRemoteRows(left, right.node, apply);
  }
  std::vector<ColumnId> columns = left.node.columns;
  const size_t prefetched_column_count = columns.size() - left_column_count;
  if (yields_right)
    columns.insert(columns.end(), right.node.columns.begin(), right.node.columns.end());
  if (is_local) {
    if (kind == ApplyKind::kInner && !guard)
      AddColumns(right.distribution_columns, left.distribution_columns);
    // In a large scan every cursor changes threads, which short ranges cannot afford. A data node
    // still notices a long range by itself.
    left.is_large_scan = right.is_large_scan;
    left.acquires_locks |= right.acquires_locks;
  } else if (right.site == Site::kDataNodes) {
    return AddRemoteApply(left, std::move(right), std::move(apply), std::move(columns));
  }
  Wrap(left, std::move(apply), std::move(columns));
  left.node.children.push_back(std::move(right.node));
  if (prefetched_column_count > 0) RemoveColumns(left, left_column_count, prefetched_column_count);
}

void PlanAssembler::RemoveColumns(Subplan& plan, size_t first_position, size_t count) {
  physical::Project project;
  std::vector<ColumnId> columns;
  for (size_t position = 0; position < plan.node.columns.size(); ++position) {
    if (position >= first_position && position < first_position + count) continue;
    const ColumnId column = columns.emplace_back(plan.node.columns[position]);
    project.expressions.push_back(
        MakeColumn(position, analysis_.GetStatement().columns[column].type));
  }
  Wrap(plan, std::move(project), std::move(columns));
}

void PlanAssembler::AddRemoteApply(Subplan& left, Subplan right, physical::Apply apply,
                                   std::vector<ColumnId> columns) {
  FragmentPlan fragment{
      .root = std::move(right.node), .is_batched = true, .is_large_scan = right.is_large_scan};
  if (apply.kind == ApplyKind::kEffect) fragment.result = FragmentResult::kNoRows;
  if (apply.kind == ApplyKind::kSemi || apply.kind == ApplyKind::kAnti)
    fragment.result = FragmentResult::kFirstRow;
  for (const ParameterBinding& binding : apply.bindings)
    fragment.row_parameters.push_back(binding.parameter);
  physical::RemoteApply remote;
  remote.apply = std::move(apply);
  remote.call = EncodeFragment(fragment, std::move(right.route), right.acquires_locks);
  Wrap(left, std::move(remote), std::move(columns));
  left.node.children.push_back(std::move(fragment.root));
}

void PlanAssembler::PrefetchRemoteRows(Subplan& left, PhysicalNode& right, physical::Apply& apply) {
  if (apply.bindings.empty()) return;
  PhysicalNode& node = FindRowSource(right, apply, plan_);
  const bool is_global_read = IsGlobalIndexRead(node);
  // on_demand_locks must still see that the right side yields at most one row.
  const bool is_point_read = !plan_.locks_on_demand && (is_global_read || IsPointRead(node));
  if (!is_point_read && !IsSmallBroadcast(node)) return;

  physical::Apply collect{
      .kind = ApplyKind::kCollect, .bindings = apply.bindings, .guard = apply.guard};
  PhysicalNode collected{.columns = node.children.back().columns};
  Subplan rows{.node = std::move(node.children.back())};
  std::optional<Operation> consumer;  // Turns the collected rows into those of `node`.
  if (is_global_read) {
    auto& fetch = std::get<physical::RemoteApply>(node.operation);
    for (const ParameterBinding& binding : fetch.apply.bindings)
      collect.bindings.push_back(
          {binding.parameter, Position(left.node.columns.size() + binding.source)});
    PrefetchIndexEntries(left, std::move(node.children[0]), apply);
    rows.route = std::move(fetch.call.route);
    physical::Project project;
    for (const ColumnId column : node.columns) {
      // Only `fetch` reads the columns of the entry.
      const std::optional<uint32_t> position = FindPosition(collected.columns, column);
      project.expressions.push_back(
          position ? MakeColumn(*position, analysis_.GetStatement().columns[column].type)
                   : MakeBigint(std::nullopt));
    }
    consumer = std::move(project);
  } else {
    auto& remote = std::get<physical::Remote>(node.operation);
    rows.route = std::move(remote.call.route);
    if (!remote.merge_keys.empty()) consumer = physical::Sort{std::move(remote.merge_keys)};
  }
  std::vector<ColumnId> columns = left.node.columns;
  columns.push_back(AddColumn("rows", TypeId::kInternal));
  AddRemoteApply(left, std::move(rows), std::move(collect), std::move(columns));

  // Both nodes set the same parameters, but `apply` reads left rows only between its runs.
  apply.bindings.push_back({AddParameter("rows"), Position(left.node.columns.size() - 1)});
  physical::CollectedScan scan;
  scan.rows = MakeParameter(apply.bindings.back().parameter, TypeId::kInternal);
  collected.operation = std::move(scan);
  if (consumer) {
    node = {.operation = *std::move(consumer),
            .children = {std::move(collected)},
            .columns = node.columns};
  } else {
    node = {.operation = std::move(collected.operation), .columns = node.columns};
  }
}

void PlanAssembler::PrefetchIndexEntries(Subplan& left, PhysicalNode remote,
                                         const physical::Apply& apply) {
  std::vector<ColumnId> columns = left.node.columns;
  columns.insert(columns.end(), remote.columns.begin(), remote.columns.end());
  AddRemoteApply(left,
                 {.node = std::move(remote.children[0]),
                  .route = std::get<physical::Remote>(remote.operation).call.route},
                 {.kind = ApplyKind::kLeft, .bindings = apply.bindings, .guard = apply.guard},
                 std::move(columns));
}

void PlanAssembler::AddJoin(Subplan& left, Subplan right, physical::Join join,
                            size_t right_column_count) {
  const size_t left_column_count = left.node.columns.size();
  for (Position& key : join.left_keys) key = *FindPosition(left.node.columns, key);
  for (Position& key : join.right_keys)
    key = left_column_count + *FindPosition(right.node.columns, key);
  std::vector<ColumnId> columns = left.node.columns;
  columns.insert(columns.end(), right.node.columns.begin(), right.node.columns.end());
  if (join.condition) {
    RefuseAsync(**join.condition);
    join.condition = ResolveExpression(*join.condition, columns);
  }
  columns.resize(left_column_count + right_column_count);
  left.is_large_scan |= right.is_large_scan;
  left.acquires_locks |= right.acquires_locks;
  Wrap(left, std::move(join), std::move(columns));
  left.node.children.push_back(std::move(right.node));
}

}  // namespace snapshard::sql
