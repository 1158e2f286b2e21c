#include "sql/planner/trial_plan.h"

#include "common/cluster_version.h"
#include "sql/planner/analysis.h"

namespace snapshard::sql {
namespace {

bool HasTrialCondition(const Expression& condition) {
  bool is_found = false;
  VisitExpression(condition, [&](const Expression& node) {
    is_found |= node.kind == ExpressionKind::kIsNull || node.kind == ExpressionKind::kOr ||
                (node.kind == ExpressionKind::kCall && node.function.definition->name == "~~");
  });
  return is_found;
}

bool IsRepeatable(const PlanNode& node) {
  const auto yields_no_further_rows = []<typename T>(const T&) {
    return std::same_as<T, Filter> || std::same_as<T, Project> || std::same_as<T, Sort> ||
           std::same_as<T, Limit> || std::same_as<T, Aggregate> || std::same_as<T, Distinct> ||
           std::same_as<T, Window>;
  };
  bool has_effect = false;
  VisitExpressions(node, [&](const ExpressionPtr& expression) {
    has_effect |= expression->Has(Expression::kVolatile | Expression::kAsync);
  });
  return !has_effect && std::visit(yields_no_further_rows, node.operation);
}

std::vector<const physical::Scan*> ListScans(const ExecutablePlan& plan) {
  std::vector<const physical::Scan*> scans;
  VisitNodes(plan.root, [&](const PhysicalNode& node) {
    if (const auto* scan = std::get_if<physical::Scan>(&node.operation)) scans.push_back(scan);
  });
  return scans;
}

}  // namespace

bool MayBenefitFromTrial(const BoundStatement& statement) {
  if (!statement.subqueries.empty() || !statement.common_tables.empty() ||
      GetActiveClusterVersion() < 6)
    return false;
  bool has_limit = false;
  bool has_construct = false;
  const PlanNode* node = &statement.root;
  for (; node->children.size() == 1 && IsRepeatable(*node); node = node->children.data()) {
    const auto* filter = std::get_if<Filter>(&node->operation);
    has_limit |= std::holds_alternative<Limit>(node->operation);
    has_construct |= (has_limit && std::holds_alternative<Sort>(node->operation)) ||
                     (filter != nullptr && HasTrialCondition(*filter->condition));
  }
  const auto* scan = std::get_if<TableScan>(&node->operation);
  return has_construct && scan != nullptr && !scan->source.table->indexes.empty();
}

bool HasNarrowerScans(const ExecutablePlan& trial, const ExecutablePlan& plan) {
  const auto describe_scan = [](const physical::Scan* scan) {
    return std::tuple(scan->storage_id, scan->prefix.size(), scan->lower.values.size(),
                      scan->upper.values.size());
  };
  const std::vector<const physical::Scan*> scans = ListScans(plan);
  return std::ranges::none_of(scans, &physical::Scan::HasLookupKey) &&
         !std::ranges::equal(scans, ListScans(trial), {}, describe_scan, describe_scan);
}

ExecutablePlan CombineWithFallback(ExecutablePlan trial, ExecutablePlan fallback) {
  VisitNodes(trial.root, [](PhysicalNode& node) {
    if (auto* remote = std::get_if<physical::Remote>(&node.operation)) remote->call.is_last = false;
    if (auto* apply = std::get_if<physical::RemoteApply>(&node.operation))
      apply->call.is_last = false;
  });
  const auto buffer = static_cast<uint32_t>(trial.buffers.size());
  trial.buffers.push_back({.name = "trial"});
  PhysicalNode root{.operation = physical::BufferScan{.buffer = buffer},
                    .columns = trial.root.columns};
  trial.initial_steps.push_back(
      {.node = std::exchange(trial.root, std::move(root)), .buffer = buffer});
  trial.fallback = std::make_shared<const ExecutablePlan>(std::move(fallback));
  return trial;
}

}  // namespace snapshard::sql
