#include "sql/executor/plan_properties.h"

#include <algorithm>
#include <map>
#include <set>
#include <string_view>

#include "sql/catalog/catalog_functions.h"
#include "sql/executor/executable_plan.h"

namespace snapshard::sql {
namespace {

bool UsesSession(const PhysicalNode::Operation& operation) {
  bool is_found = false;
  VisitFields<ExpressionPtr>(operation, [&](const ExpressionPtr& expression) {
    is_found |= expression != nullptr && expression->Has(Expression::kCoordinatorOnly);
  });
  return is_found;
}

// Skips the nodes that compute one row from one row, without the session.
const PhysicalNode& SkipProjections(const PhysicalNode& node) {
  const bool is_skipped = std::holds_alternative<physical::Project>(node.operation) ||
                          std::holds_alternative<physical::ComputeKey>(node.operation);
  return is_skipped && !UsesSession(node.operation) ? SkipProjections(node.children[0]) : node;
}

// Returns the call if the whole plan is one round of its requests.
const physical::RemoteCall* FindSingleRound(const ExecutablePlan& plan) {
  const PhysicalNode& node = SkipProjections(plan.root);
  if (!plan.initial_steps.empty() || !plan.deferred_steps.empty() || UsesSession(node.operation))
    return nullptr;
  if (std::holds_alternative<physical::RemoteApply>(node.operation)) {
    const PhysicalNode& input = SkipProjections(node.children[0]);
    const auto* values = std::get_if<physical::Values>(&input.operation);
    // Several rows can take several rounds.
    if (values == nullptr || values->rows.size() != 1 || UsesSession(input.operation))
      return nullptr;
  }
  return FindRemoteCall(node);
}

// Whether the tree evaluates a function of the session after its last request.
bool UsesSessionLast(const PhysicalNode& node) {
  return FindRemoteCall(node) == nullptr &&
         (UsesSession(node.operation) ||
          (node.children.size() == 1 && UsesSessionLast(node.children[0])));
}

// Exact for constant rows, and otherwise a guess of one.
uint64_t EstimateRowCount(const PhysicalNode& node) {
  if (const auto* values = std::get_if<physical::Values>(&node.operation))
    return values->rows.size();
  if (!std::holds_alternative<physical::Append>(node.operation))
    return node.children.size() == 1 ? EstimateRowCount(node.children[0]) : 1;
  uint64_t row_count = 0;
  for (const PhysicalNode& child : node.children) row_count += EstimateRowCount(child);
  return row_count;
}

class PlanInspector {
 public:
  void InspectTree(const PhysicalNode& root) { InspectNode(root, /*is_read_request=*/false); }

  PlanProperties TakeProperties() {
    for (const auto& [name, table] : tables_) {
      if (!table.has_other_scan && table.key_scan_count <= table.lock_count) continue;
      properties_.unlocked_table_ids.insert(properties_.unlocked_table_ids.end(), table.ids.begin(),
                                            table.ids.end());
      properties_.locks_other_reads &= table.lock_count == 0;
    }
    return std::move(properties_);
  }

 private:
  // The nodes on the tables of one name.
  struct TableUse {
    std::set<ObjectId> ids;
    int key_scan_count = 0;  // Of the requests that acquire locks.
    int lock_count = 0;
    bool has_other_scan = false;
  };

  void InspectNode(const PhysicalNode& node, bool is_read_request) {
    if (const auto name = FindLockedTableName(node)) {
      properties_.locks_existing_rows = true;
      ++tables_[*name].lock_count;
    }
    std::visit(Overloaded{
                   [&](const physical::Scan& scan) { RecordScan(scan, is_read_request); },
                   [&](const physical::FunctionScan& scan) {
                     for (const physical::FunctionScan::Call& call : scan.calls) {
                       properties_.is_independent_of_session &=
                           !call.function.definition->is_coordinator_only;
                     }
                   },
                   [&](const physical::VirtualTableScan&) {
                     properties_.is_independent_of_session = false;
                   },
                   [](const auto&) {},
               },
               node.operation);
    const bool is_projection = std::holds_alternative<physical::Project>(node.operation);
    VisitFields<ExpressionPtr>(node.operation, [&](const ExpressionPtr& expression) {
      if (expression == nullptr || !expression->Has(Expression::kCoordinatorOnly)) return;
      InspectSessionUse(*expression, is_projection ? EstimateRowCount(node) : 1);
    });

    const physical::RemoteCall* call = FindRemoteCall(node);
    const bool sends_read = call != nullptr && !call->acquires_locks;
    properties_.has_read_request |= sends_read;
    const auto* apply = std::get_if<physical::RemoteApply>(&node.operation);
    const bool has_hint = apply != nullptr && apply->global_key && !sends_read;
    for (size_t index = has_hint ? 1 : 0; index < node.children.size(); ++index) {
      InspectNode(node.children[index],
                  is_read_request || (sends_read && index + 1 == node.children.size()));
    }
  }

  void RecordScan(const physical::Scan& scan, bool is_read_request) {
    TableUse& table = tables_[scan.table->name];
    table.ids.insert(scan.table->id);
    const bool may_be_locked = !is_read_request && scan.is_point && !scan.fetches_rows;
    table.key_scan_count += may_be_locked ? 1 : 0;
    table.has_other_scan |= !may_be_locked;
    // A long statement should not have to run again because its table was written meanwhile.
    properties_.locks_other_reads &= scan.is_point || scan.table->IsReplicated();
  }

  void InspectSessionUse(const Expression& expression, uint64_t row_count) {
    const FunctionDefinition* function = expression.function.definition;
    const auto uses_session = [](const ExpressionPtr& argument) {
      return argument->Has(Expression::kCoordinatorOnly);
    };
    // A function that waits needs the coordinator without being marked so.
    if (function != nullptr && (function->is_coordinator_only ||
                                std::ranges::none_of(expression.arguments, uses_session))) {
      const std::string_view name = function->name;
      const bool is_draw = IsSequenceDraw(*function) &&
                           expression.arguments[0]->kind == ExpressionKind::kConstant &&
                           !expression.arguments[0]->value.IsNull();
      if (is_draw) {
        properties_.sequence_draws.push_back(
            {function, static_cast<ObjectId>(expression.arguments[0]->value.AsInteger()),
             row_count});
      }
      const bool is_sequence_use = is_draw || name == "currval" || name == "lastval";
      properties_.uses_sequences |= is_sequence_use;
      properties_.is_independent_of_session &= is_sequence_use;
    }
    for (const ExpressionPtr& argument : expression.arguments) {
      if (uses_session(argument)) InspectSessionUse(*argument, row_count);
    }
  }

  PlanProperties properties_{.is_independent_of_session = true};
  std::map<std::string_view, TableUse> tables_;
};

}  // namespace

std::optional<std::string_view> FindLockedTableName(const PhysicalNode& node) {
  const auto* lock = std::get_if<physical::LockKey>(&node.operation);
  if (lock != nullptr && lock->mode != LockMode::kKeyShare) return lock->table_name;
  const auto* write = std::get_if<physical::WriteRow>(&node.operation);
  if (write == nullptr || write->kind == physical::WriteKind::kInsert) return std::nullopt;
  return write->table.GetDefinition().name;
}

PlanProperties ComputePlanProperties(const ExecutablePlan& plan) {
  PlanInspector inspector;
  inspector.InspectTree(plan.root);
  for (const InitialStep& step : plan.initial_steps) inspector.InspectTree(step.node);
  for (const DeferredStep& step : plan.deferred_steps) inspector.InspectTree(step.node);
  for (const BufferPlan& buffer : plan.buffers) {
    if (buffer.producer) inspector.InspectTree(*buffer.producer);
  }
  PlanProperties properties = inspector.TakeProperties();
  properties.is_independent_of_session &=
      plan.fallback == nullptr && (plan.acquires_locks || !properties.uses_sequences);
  properties.locks_other_reads &=
      std::ranges::none_of(plan.deferred_steps, &DeferredStep::uses_latest_snapshot);
  properties.has_initial_steps = !plan.initial_steps.empty();

  const physical::RemoteCall* single_round = FindSingleRound(plan);
  properties.is_single_locking_round = single_round != nullptr && single_round->acquires_locks;
  // A later statement holds its locks while the client reads the result, so that must be small.
  const bool is_read_of_one_group =
      single_round != nullptr && (single_round->route.kind == RouteKind::kKey ||
                                  single_round->route.kind == RouteKind::kAnyReplica);
  const auto is_plain_check = [](const DeferredStep& step) {
    return !step.reads_rows && !step.deferrable_check;
  };
  properties.can_overlap =
      properties.is_independent_of_session && (plan.acquires_locks || is_read_of_one_group) &&
      std::ranges::all_of(plan.deferred_steps, is_plain_check) && !UsesSessionLast(plan.root);
  return properties;
}

}  // namespace snapshard::sql
