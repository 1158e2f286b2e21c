#include "sql/planner/fragment_builder.h"

#include "sql/catalog/partitions.h"
#include "sql/executor/increment_plan.h"
#include "sql/executor/shared_tables.h"
#include "sql/planner/analysis.h"

namespace snapshard::sql {
namespace {

// A commit sends the list of ListReadTables() to the manager.
constexpr size_t kMaxReadTableCount = 64;

// Calls `visit` on each member of type Target in the operations of a tree.
template <typename Target>
void VisitTreeFields(const PhysicalNode& root, const auto& visit) {
  VisitNodes(root, [&](const PhysicalNode& node) { VisitFields<Target>(node.operation, visit); });
}

bool UsesSettings(const PhysicalNode& root) {
  bool is_found = false;
  VisitTreeFields<ExpressionPtr>(
      root, [&](const ExpressionPtr& entry) { is_found |= entry->Has(Expression::kUsesSettings); });
  VisitTreeFields<BoundFunction>(root, [&](const BoundFunction& function) {
    is_found |= function.definition->volatility != Volatility::kImmutable;
  });
  VisitTreeFields<StoredTable>(root,
                               [&](const StoredTable& table) { is_found |= table.UsesSettings(); });
  return is_found;
}

// A response does not name the table of its unlocked read, so the list is either complete or empty.
// A write reads too: it can fail on a row that it has not locked, such as a duplicate key.
std::vector<ObjectId> ListReadTables(const PhysicalNode& root) {
  std::vector<ObjectId> table_ids;
  const auto add_table = [&](const TableDefinition& table) {
    std::ranges::copy(ListRelatedTableIds(table), std::back_inserter(table_ids));
  };
  bool has_search = false;
  VisitNodes(root, [&](const PhysicalNode& node) {
    const auto* scan = std::get_if<physical::Scan>(&node.operation);
    if (scan != nullptr) add_table(*scan->table);
    has_search |= scan != nullptr || std::holds_alternative<physical::FindConflict>(node.operation);
  });
  if (!has_search) return {};
  VisitTreeFields<StoredTable>(root,
                               [&](const StoredTable& table) { add_table(table.GetDefinition()); });
  return table_ids.size() > kMaxReadTableCount ? std::vector<ObjectId>() : table_ids;
}

std::shared_ptr<const FragmentCode> CreateCode(const FragmentPlan& fragment) {
  std::vector<std::shared_ptr<const FragmentCode>> dependencies;
  std::vector<std::string> digests;
  VisitTreeFields<StoredTable>(fragment.root, [&](const StoredTable& table) {
    if (table.GetSharedCode() == nullptr) return;
    dependencies.push_back(table.GetSharedCode());
    digests.push_back(table.GetDigest());
  });
  std::string bytes = Encode(fragment);
  if (!digests.empty()) bytes.insert(0, std::string(kTableDigestsMarker) + Encode(digests));
  return FragmentCode::Create(std::move(bytes), ListReadTables(fragment.root),
                              std::move(dependencies));
}

}  // namespace

bool IsShippable(const PhysicalNode::Operation& operation) {
  bool is_shippable = std::visit(
      []<typename T>(const T&) { return !std::is_base_of_v<physical::CoordinatorOnly, T>; },
      operation);
  VisitFields<ExpressionPtr>(
      operation, [&](const ExpressionPtr& entry) { is_shippable &= CanRunOnDataNode(*entry); });
  VisitFields<BoundFunction>(operation, [&](const BoundFunction& function) {
    is_shippable &= !function.definition->is_coordinator_only &&
                    function.definition->volatility != Volatility::kVolatile;
  });
  return is_shippable;
}

std::vector<uint32_t> ListParameterUses(const PhysicalNode& node) {
  std::vector<uint32_t> parameters;
  VisitTreeFields<ExpressionPtr>(node, [&](const ExpressionPtr& expression) {
    if (!expression->Has(Expression::kUsesParameters)) return;
    VisitExpression(*expression, [&](const Expression& part) {
      if (part.kind == ExpressionKind::kParameter) parameters.push_back(part.index);
    });
  });
  VisitTreeFields<ParameterBinding>(
      node, [&](const ParameterBinding& binding) { std::erase(parameters, binding.parameter); });
  return parameters;
}

physical::RemoteCall EncodeFragment(FragmentPlan& fragment, Route route, bool acquires_locks) {
  std::vector<uint32_t>& shared = fragment.shared_parameters = ListParameterUses(fragment.root);
  std::ranges::sort(shared);
  shared.erase(std::ranges::unique(shared).begin(), shared.end());
  const auto count_parameter = [&](uint32_t index) {
    fragment.parameter_count = std::max(fragment.parameter_count, index + 1);
  };
  std::ranges::for_each(shared, count_parameter);
  for (const uint32_t parameter : fragment.row_parameters) {
    std::erase(shared, parameter);
    count_parameter(parameter);
  }
  VisitTreeFields<ParameterBinding>(
      fragment.root, [&](const ParameterBinding& binding) { count_parameter(binding.parameter); });
  fragment.uses_settings = UsesSettings(fragment.root);
  fragment.is_large_scan &= !acquires_locks;
  return {.route = std::move(route),
          .code = CreateCode(fragment),
          .shared_parameters = shared,
          .uses_settings = fragment.uses_settings,
          .acquires_locks = acquires_locks,
          .has_increment_plan = PlanIncrement(fragment) != nullptr};
}

void MarkLastRequests(PhysicalNode& root) {
  for (PhysicalNode* node = &root; !node->children.empty(); node = &node->children[0]) {
    if (auto* remote = std::get_if<physical::Remote>(&node->operation)) remote->call.is_last = true;
    if (auto* apply = std::get_if<physical::RemoteApply>(&node->operation))
      apply->call.is_last = true;
    if (node->children.size() > 1 || std::holds_alternative<physical::Remote>(node->operation))
      return;
  }
}

}  // namespace snapshard::sql
