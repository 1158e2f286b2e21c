#include "sql/executor/fragment_validation.h"

#include <algorithm>

#include "common/hash_map.h"

namespace snapshard::sql {
namespace {

constexpr uint32_t kMaxParameterCount = 1 << 20;
constexpr uint32_t kMaxRangeCount = 1024;

// Checks what is specific to the operation of one node.
class NodeValidator {
 public:
  NodeValidator(const PhysicalNode& node, uint32_t parameter_count)
      : node_(node), column_count_(node.columns.size()), parameter_count_(parameter_count) {}

  bool operator()(const physical::Values& values) const {
    return node_.children.empty() && std::ranges::all_of(values.rows, [&](const auto& row) {
             return row.size() == column_count_;
           });
  }

  bool operator()(const physical::Scan& scan) const {
    const size_t bound_size =
        std::max({scan.lower.values.size(), scan.upper.values.size(), scan.further_arrays.size()});
    return node_.children.empty() && scan.prefix.size() + bound_size <= scan.key_orders.size() &&
           (!scan.array_index || *scan.array_index < scan.prefix.size()) &&
           (!scan.term_search ||
            (scan.fetches_rows && !scan.is_point && !scan.row_key && !scan.array_index &&
             !scan.term_search->row_storage_ids.empty())) &&
           (scan.task_range.empty() || scan.task_range.size() == 2) &&
           column_count_ == scan.columns.GetColumnCount() + scan.yields_key;
  }

  bool operator()(const physical::Project& project) const {
    return node_.children.size() == 1 && column_count_ == project.expressions.size();
  }

  bool operator()(const physical::FunctionScan& scan) const {
    size_t added_count = 0;
    for (const auto& call : scan.calls) {
      if (!IsValidCall(call) || !call.function.definition->IsSetReturning()) return false;
      if (call.column_count != call.function.GetOutputColumns().size()) return false;
      added_count += call.column_count;
    }
    return !scan.calls.empty() && (AddsColumns(added_count) || AddsColumns(added_count + 1));
  }

  bool operator()(const physical::Aggregate& aggregate) const {
    const bool is_final = aggregate.step == AggregateStep::kFinal;
    return node_.children.size() == 1 &&
           column_count_ == aggregate.keys.size() + aggregate.calls.size() &&
           std::ranges::all_of(aggregate.calls, [&](const auto& call) {
             return (is_final ? IsValidFinalCall(call) : IsValidCall(call)) &&
                    call.function.definition->IsAggregate();
           });
  }

  bool operator()(const physical::Window& window) const {
    return !window.calls.empty() && AddsColumns(window.calls.size()) &&
           std::ranges::all_of(window.calls, [&](const auto& call) {
             const bool has_range_offset =
                 call.mode == FrameMode::kRange && (call.start.offset || call.end.offset);
             return IsValidCall(call) && (!has_range_offset || !window.order.empty()) &&
                    (call.function.definition->IsAggregate() ||
                     call.function.definition->IsWindow());
           });
  }

  bool operator()(const physical::Append&) const {
    return !node_.children.empty() && std::ranges::all_of(node_.children, [&](const auto& child) {
      return child.columns.size() == column_count_;
    });
  }

  bool operator()(const physical::Join& join) const {
    const auto is_left = [&](Position key) { return key < GetChildColumnCount(0); };
    return YieldsJoinedColumns() && join.left_keys.size() == join.right_keys.size() &&
           std::ranges::all_of(join.left_keys, is_left) &&
           std::ranges::none_of(join.right_keys, is_left);
  }

  bool operator()(const physical::Apply& apply) const {
    return YieldsJoinedColumns() && std::ranges::all_of(apply.bindings, [&](const auto& binding) {
             return binding.parameter < parameter_count_;
           });
  }

  bool operator()(const physical::AdaptiveJoin&) const {
    return node_.children.size() == 3 &&
           std::holds_alternative<physical::Join>(node_.children[2].operation) &&
           std::all_of(node_.children.begin() + 1, node_.children.end(), [&](const auto& join) {
             return join.columns.size() == column_count_ && join.children.size() == 2 &&
                    join.children[0].columns.size() == GetChildColumnCount(0);
           });
  }

  bool operator()(const physical::SubqueryResult&) const {
    return node_.children.size() == 1 && column_count_ == 1;
  }

  bool operator()(const physical::Cache& cache) const {
    return AddsColumns(0) && std::ranges::all_of(cache.parameters, [&](uint32_t parameter) {
             return parameter < parameter_count_;
           });
  }

  bool operator()(const physical::ComputeKey& key) const {
    return !key.parts.empty() && AddsColumns(1);
  }

  bool operator()(const physical::LockKey& lock) const {
    return lock.mode <= LockMode::kUpdate && lock.action <= physical::LockAction::kFindWrittenRow &&
           AddsColumns(lock.columns.GetColumnCount());
  }

  bool operator()(const physical::FindConflict& find) const {
    return find.existing_row_mode <= LockMode::kUpdate && AddsColumns(2) && HasValidValues(find) &&
           find.table.GetDefinition().FindIndex(find.index_id) != nullptr;
  }

  bool operator()(const physical::WriteRow& write) const {
    return AddsColumns(0) && HasValidValues(write);
  }

  bool operator()(const physical::WriteEntry& write) const {
    return AddsColumns(0) && HasValidValues(write) &&
           write.table.GetDefinition().FindIndex(write.index_id) != nullptr;
  }

  bool operator()(const physical::RaiseError& raise) const {
    return AddsColumns(0) && raise.values.size() == raise.types.size() && !raise.conflict_key;
  }

  bool operator()(const physical::Exchange&) const {
    return node_.children.size() == 1 && column_count_ == 2;
  }

  bool operator()(const physical::ExchangeScan& scan) const {
    return node_.children.empty() && std::ranges::all_of(scan.sent_columns, [&](uint32_t index) {
             return index < column_count_;
           });
  }

  bool operator()(const physical::SampleKeys& sample) const {
    return node_.children.empty() && column_count_ == 1 &&
           sample.first_column.GetColumnCount() <= 1 && sample.range_count > 0 &&
           sample.range_count <= kMaxRangeCount;
  }

  // Filter, Sort, Distinct and Limit. The decoder refuses the coordinator-only nodes.
  bool operator()(const auto&) const { return AddsColumns(0); }

 private:
  size_t GetChildColumnCount(size_t index) const { return node_.children[index].columns.size(); }

  bool AddsColumns(size_t count) const {
    return node_.children.size() == 1 && column_count_ == GetChildColumnCount(0) + count;
  }

  bool YieldsJoinedColumns() const {
    return node_.children.size() == 2 && column_count_ >= GetChildColumnCount(0) &&
           column_count_ <= GetChildColumnCount(0) + GetChildColumnCount(1);
  }

  static bool IsValidFunction(const BoundFunction& function) {
    const FunctionDefinition* definition = function.definition;
    return definition != nullptr && !definition->is_coordinator_only &&
           function.argument_types.size() >= definition->argument_types.size();
  }

  static bool IsValidCall(const auto& call) {
    return IsValidFunction(call.function) &&
           call.arguments.size() == call.function.argument_types.size();
  }

  static bool IsValidFinalCall(const physical::Aggregate::Call& call) {
    return IsValidFunction(call.function) && call.arguments.size() == 1 && call.order.empty();
  }

  static bool HasValidValues(const auto& operation) {
    return std::ranges::all_of(operation.values, [&](const ColumnSource& value) {
      return value.table_column < operation.table.GetDefinition().columns.size();
    });
  }

  const PhysicalNode& node_;
  size_t column_count_;
  uint32_t parameter_count_;
};

bool IsValidNode(const PhysicalNode& node, uint32_t parameter_count, HashSet<uint32_t>& buffers) {
  if (!std::visit(NodeValidator(node, parameter_count), node.operation)) return false;
  const auto* cache = std::get_if<physical::Cache>(&node.operation);
  if (cache != nullptr && !buffers.insert(cache->buffer).second) return false;

  size_t input_column_count = node.children.empty() ? 0 : node.children[0].columns.size();
  if (std::holds_alternative<physical::Join>(node.operation)) {
    input_column_count += node.children[1].columns.size();
  }
  bool is_valid = true;
  VisitFields<Position>(node.operation,
                        [&](Position position) { is_valid &= position < input_column_count; });
  VisitFields<ExpressionPtr>(node.operation, [&](const ExpressionPtr& expression) {
    is_valid &= expression != nullptr && !expression->Has(Expression::kCoordinatorOnly);
  });
  return is_valid && std::ranges::all_of(node.children, [&](const PhysicalNode& child) {
           return IsValidNode(child, parameter_count, buffers);
         });
}

}  // namespace

bool IsValidFragment(const FragmentPlan& plan) {
  const auto is_parameter = [&](uint32_t index) { return index < plan.parameter_count; };
  HashSet<uint32_t> buffers;
  return plan.parameter_count <= kMaxParameterCount &&
         std::ranges::all_of(plan.shared_parameters, is_parameter) &&
         std::ranges::all_of(plan.row_parameters, is_parameter) &&
         IsValidNode(plan.root, plan.parameter_count, buffers);
}

}  // namespace snapshard::sql
