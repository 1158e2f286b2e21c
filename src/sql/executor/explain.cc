#include "sql/executor/explain.h"

#include <fmt/ranges.h>

#include "sql/executor/remote_call.h"

namespace snapshard::sql {
namespace {

using namespace physical;

// The names of a plan's columns and parameters. An intermediate value is named by its expression.
struct Names {
  std::vector<std::string> columns;
  std::vector<std::string> parameters;
};

// Formats the columns and expressions of one node.
class NodeFormatter {
 public:
  NodeFormatter(const PhysicalNode& node, const Names& names) : names_(names) {
    if (!node.children.empty()) columns_ = node.children[0].columns;
    if (std::holds_alternative<physical::Join>(node.operation)) {
      const std::vector<ColumnId>& right_columns = node.children[1].columns;
      columns_.insert(columns_.end(), right_columns.begin(), right_columns.end());
    }
  }

  std::string Format(Position position) const { return names_.columns[columns_[position]]; }

  std::string Format(const OrderedPosition& key) const {
    const SortOrder order = key.order;
    std::string text = Format(key.position) + (order.is_descending ? " DESC" : "");
    if (order.is_nulls_first == order.is_descending) return text;
    return text + (order.is_nulls_first ? " NULLS FIRST" : " NULLS LAST");
  }

  std::string Format(const ExpressionPtr& expression) const {
    // Parameters become columns after the real ones, so that they appear under their names.
    const ExpressionPtr named = RewriteExpression(expression, [&](const ExpressionPtr& part) {
      if (part->kind != ExpressionKind::kParameter) return ExpressionPtr();
      return MakeColumn(columns_.size() + part->index, part->type);
    });
    return FormatExpression(*named, [&](uint32_t index) {
      return index < columns_.size() ? Format(Position(index))
                                     : names_.parameters[index - columns_.size()];
    });
  }

  template <typename Element>
  std::string Format(const std::vector<Element>& elements) const {
    std::vector<std::string> texts;
    texts.reserve(elements.size());
    for (const Element& element : elements) texts.push_back(Format(element));
    return fmt::to_string(fmt::join(texts, ", "));
  }

  std::string Format(const physical::Aggregate::Call& call) const {
    return fmt::format("{}({}{})", call.function.definition->name,
                       call.is_distinct ? "DISTINCT " : "",
                       call.arguments.empty() ? "*" : Format(call.arguments));
  }
  std::string Format(const physical::Window::Call& call) const { return FormatCall(call); }
  std::string Format(const physical::FunctionScan::Call& call) const { return FormatCall(call); }

  // Returns " <label> <elements>", or nothing if there are none.
  template <typename Element>
  std::string FormatClause(std::string_view label, const std::vector<Element>& elements) const {
    return elements.empty() ? "" : fmt::format(" {} {}", label, Format(elements));
  }

 private:
  std::string FormatCall(const auto& call) const {
    return fmt::format("{}({})", call.function.definition->name, Format(call.arguments));
  }

  const Names& names_;
  std::vector<ColumnId> columns_;
};

std::string DescribeGroups(const std::set<GroupId>& groups, GroupId group_count) {
  if (groups.empty()) return "no shard";
  if (groups.size() == group_count && group_count > 1)
    return fmt::format("all {} shards", group_count);
  return fmt::format("shard{} {}", groups.size() == 1 ? "" : "s", fmt::join(groups, ", "));
}

// Returns the line of one node.
class NodeDescriber : NodeFormatter {
 public:
  NodeDescriber(const PhysicalNode& node, const Names& names, const ExecutionState& state)
      : NodeFormatter(node, names), state_(state) {}

  std::string operator()(const physical::Values& values) const {
    if (values.rows.size() != 1) return fmt::format("Values: {} rows", values.rows.size());
    return fmt::format("Values: ({})", Format(values.rows[0]));
  }

  std::string operator()(const Scan& scan) const {
    if (!scan.partitions) return DescribeScan(scan);
    std::vector<std::string> conditions;
    for (const auto& [comparison, value, is_array] : scan.partitions->conditions) {
      conditions.push_back(fmt::format(
          "{} {} {}", scan.table->columns[*scan.table->partition_column].name,
          GetOperatorName(comparison), is_array ? "ANY (" + Format(value) + ")" : Format(value)));
    }
    return fmt::format("{} ({} partitions{}{})", DescribeScan(scan), scan.table->partitions.size(),
                       conditions.empty() ? "" : ", pruned by ", fmt::join(conditions, " AND "));
  }

  std::string DescribeScan(const Scan& scan) const {
    if (scan.row_key) return fmt::format("Row Lookup on {}", scan.table->name);
    std::vector<std::string> conditions;
    for (size_t index = 0; index < scan.prefix.size(); ++index) {
      if (scan.MatchesNull(index)) {
        conditions.push_back(FormatKey(scan, index, 1) + " IS NULL");
        continue;
      }
      const std::string value = Format(scan.prefix[index]);
      conditions.push_back(fmt::format("{} = {}", FormatKey(scan, index, 1),
                                       index == scan.array_index ? "ANY (" + value + ")" : value));
    }
    for (size_t index = scan.prefix.size(); const ExpressionPtr& array : scan.further_arrays)
      conditions.push_back(
          fmt::format("{} = ANY ({})", FormatKey(scan, index++, 1), Format(array)));
    for (const Scan::Bound* bound : {&scan.lower, &scan.upper}) {
      if (bound->values.empty()) continue;
      const std::string values = Format(bound->values);
      conditions.push_back(
          fmt::format("{} {}{} {}", FormatKey(scan, scan.prefix.size(), bound->values.size()),
                      bound == &scan.lower ? '>' : '<', bound->is_inclusive ? "=" : "",
                      bound->values.size() > 1 ? "(" + values + ")" : values));
    }
    if (const auto& search = scan.term_search) {
      conditions.push_back(fmt::format(
          "{} {} {}", FormatKey(scan, search->key_index, 1),
          kTermOperatorNames[static_cast<size_t>(search->term_operator)], Format(search->operand)));
    }
    if (scan.excludes_null)
      conditions.push_back(FormatKey(scan, scan.prefix.size(), 1) + " IS NOT NULL");
    const std::string_view direction = scan.is_reverse ? " Backward" : "";
    if (scan.index == nullptr || (scan.index->is_clustered && conditions.empty())) {
      return fmt::format("Table Scan{} on {}", direction, scan.table->name);
    }
    return fmt::format("{}Index {}{} using {} on {}{}{}", scan.index->is_global ? "Global " : "",
                       scan.is_point ? "Lookup" : "Scan", direction, scan.index->name,
                       scan.table->name, conditions.empty() ? "" : ": ",
                       fmt::join(conditions, " AND "));
  }

  std::string operator()(const physical::Filter& filter) const {
    return "Filter: " + Format(filter.condition);
  }
  std::string operator()(const physical::Project& project) const {
    return fmt::format("Project: ({})", Format(project.expressions));
  }
  std::string operator()(const physical::FunctionScan& scan) const {
    return "Function Scan: " + Format(scan.calls);
  }

  std::string operator()(const physical::Aggregate& aggregate) const {
    constexpr std::string_view kSteps[] = {"", "Partial ", "Final "};
    const std::string_view method = aggregate.keys.empty()      ? ""
                                    : aggregate.is_input_sorted ? "Sorted "
                                                                : "Hash ";
    return fmt::format("{}{}Aggregate:{}{}{}", kSteps[static_cast<int>(aggregate.step)], method,
                       aggregate.calls.empty() ? "" : " ", Format(aggregate.calls),
                       FormatClause("by", aggregate.keys));
  }

  std::string operator()(const physical::Window& window) const {
    return fmt::format("Window: {}{}{}", Format(window.calls),
                       FormatClause("partition by", window.partition),
                       FormatClause("order by", window.order));
  }

  std::string operator()(const physical::Sort& sort) const {
    return fmt::format("{}{}Sort: {}", sort.limit ? "Top-N " : "",
                       sort.presorted_key_count > 0 ? "Incremental " : "", Format(sort.keys));
  }
  std::string operator()(const physical::Distinct& distinct) const {
    return (distinct.is_partial ? "Partial Distinct: " : "Distinct: ") + Format(distinct.keys);
  }

  std::string operator()(const physical::Limit& limit) const {
    const auto format_part = [&](std::string_view label, const ExpressionPtr& part) {
      const bool is_absent = part->kind == ExpressionKind::kConstant && part->value.IsNull();
      return is_absent ? "" : fmt::format(" {} {}", label, Format(part));
    };
    return fmt::format(
        "{}Limit:{}{}", limit.is_partial ? "Partial " : "",
        format_part(limit.counts_peer_groups ? "peer groups" : "count", limit.limit.count),
        format_part("offset", limit.limit.offset));
  }

  std::string operator()(const Append&) const { return "Append"; }

  std::string operator()(const physical::Join& join) const {
    constexpr std::string_view kKinds[] = {"", "Left ", "Right ", "Full ", "Semi ", "Anti "};
    std::vector<std::string> conditions;
    conditions.reserve(join.left_keys.size() + 1);
    for (size_t index = 0; index < join.left_keys.size(); ++index) {
      conditions.push_back(Format(join.left_keys[index]) + " = " + Format(join.right_keys[index]));
    }
    if (join.condition) conditions.push_back(Format(*join.condition));
    return fmt::format("{} {}Join{}{}",
                       join.left_keys.empty() ? "Nested Loop"
                       : join.is_input_sorted ? "Merge"
                                              : "Hash",
                       kKinds[static_cast<int>(join.kind)], conditions.empty() ? "" : ": ",
                       fmt::join(conditions, " AND "));
  }

  std::string operator()(const Apply& apply) const {
    constexpr std::string_view kKinds[] = {"Lookup Join",      "Lookup Left Join",
                                           "Lookup Semi Join", "Lookup Anti Join",
                                           "For Each Row",     "Collect Rows"};
    return fmt::format("{}{}", kKinds[static_cast<int>(apply.kind)],
                       apply.guard ? " if " + Format(*apply.guard) : "");
  }

  std::string operator()(const AdaptiveJoin&) const { return "Adaptive Join"; }

  std::string operator()(const BatchedSemiJoin& join) const {
    return join.is_anti ? "Batched Anti Join" : "Batched Semi Join";
  }

  std::string operator()(const SubqueryResult& result) const {
    constexpr std::string_view kKinds[] = {"Scalar", "Exists", "Any", "Array", "Small Array"};
    return fmt::format("{} Subquery: {}", kKinds[static_cast<int>(result.kind)],
                       Format(result.value));
  }

  std::string operator()(const Cache& cache) const {
    if (cache.keys.empty()) return "Cache";
    return fmt::format("Hash Lookup: ({}) = ({})", Format(cache.keys), Format(cache.probes));
  }

  std::string operator()(const ComputeKey& key) const {
    return key.parts.empty() ? "Generate Row ID" : "Compute Key: " + Format(key.parts);
  }

  std::string operator()(const LockKey& lock) const {
    constexpr std::string_view kModes[] = {"KEY SHARE", "SHARE", "NO KEY UPDATE", "UPDATE"};
    constexpr std::string_view kPolicies[] = {"", " NOWAIT", " SKIP LOCKED"};
    constexpr std::string_view kActions[] = {
        "Lock", "Try Lock", "Unlock", "Lock Probe", "Lock Probe", "Lock", "Own Write Search"};
    return fmt::format("{} on {}: FOR {}{}", kActions[static_cast<int>(lock.action)],
                       lock.table_name, kModes[static_cast<int>(lock.mode)],
                       kPolicies[static_cast<int>(lock.policy)]);
  }

  std::string operator()(const FindConflict& find) const {
    return (find.existing_row_mode == FindConflict::kProbeMode ? "Probe Conflict in "
                                                               : "Find Conflict in ") +
           find.table.GetDefinition().FindIndex(find.index_id)->name;
  }

  std::string operator()(const WriteRow& write) const {
    constexpr std::string_view kKinds[] = {"Insert", "Update", "Delete"};
    return fmt::format("{} on {}", kKinds[static_cast<int>(write.kind)],
                       write.table.GetDefinition().name);
  }

  std::string operator()(const WriteEntry& write) const {
    constexpr std::string_view kActions[] = {"Insert", "Delete", "Backfill"};
    return fmt::format("{} Entry of {}", kActions[static_cast<int>(write.action)],
                       write.table.GetDefinition().FindIndex(write.index_id)->name);
  }

  std::string operator()(const RaiseError& raise) const {
    return "Report Violation of " + raise.error.constraint_name;
  }

  std::string operator()(const Parallel&) const { return "Parallel"; }
  std::string operator()(const Exchange& exchange) const {
    return "Exchange" + FormatClause("by", exchange.keys);
  }
  std::string operator()(const ExchangeScan& scan) const {
    return "Exchange Scan on " + Format(scan.bytes);
  }
  std::string operator()(const SampleKeys&) const { return "Sample Keys"; }

  std::string operator()(const Remote& remote) const {
    return fmt::format("Remote on {}{}", DescribeRoute(remote.call.route),
                       FormatClause("merged by", remote.merge_keys));
  }
  std::string operator()(const RemoteApply& remote) const {
    return fmt::format("Remote {} on {}", (*this)(remote.apply), DescribeRoute(remote.call.route));
  }

  std::string operator()(const BufferScan& scan) const {
    return "Buffer Scan on " + state_.coordinator->plan->buffers[scan.buffer].name;
  }
  std::string operator()(const Enqueue& enqueue) const {
    return "Enqueue for " + state_.coordinator->plan->buffers[enqueue.buffer].name;
  }
  std::string operator()(const RecursiveUnion&) const { return "Recursive Union"; }
  std::string operator()(const SplitBatches&) const { return "Split Batches at Duplicate Keys"; }
  std::string operator()(const CollectedScan&) const { return "Collected Rows"; }
  std::string operator()(const physical::SourceScan&) const { return "Copy Input"; }
  std::string operator()(const physical::VirtualTableScan& scan) const {
    return "System Table Scan on " + scan.name;
  }

 private:
  static std::string FormatKey(const Scan& scan, size_t first_index, size_t count) {
    std::vector<std::string> names;
    for (const IndexKey& key : std::span(scan.index->keys).subspan(first_index, count)) {
      names.push_back(FormatExpression(
          *key.expression, [&](uint32_t position) { return scan.table->columns[position].name; }));
    }
    return count == 1 ? names[0] : fmt::format("({})", fmt::join(names, ", "));
  }

  std::string DescribeRoute(const Route& route) const {
    const GroupId group_count = state_.coordinator->transaction.GetGroupCount();
    if (route.kind == RouteKind::kAnyReplica) return "any shard";
    if (route.kind == RouteKind::kFirstReplica) return "shard 0";
    if (!route.key) return fmt::format("all {} shards", group_count);
    const std::optional<std::set<GroupId>> groups = FindGroups(route);
    if (groups) return DescribeGroups(*groups, group_count);
    return fmt::format("the shard{} of {}", route.kind == RouteKind::kKey ? "" : "s",
                       Format(*route.key));
  }

  // Returns nothing unless the groups follow from the statement's own parameters.
  std::optional<std::set<GroupId>> FindGroups(const Route& route) const {
    bool is_known = true;
    VisitExpression(**route.key, [&](const Expression& part) {
      is_known &= part.kind != ExpressionKind::kParameter ||
                  part.index < state_.coordinator->plan->statement_parameter_count;
    });
    if (!is_known) return std::nullopt;
    if (route.kind == RouteKind::kKey) {
      const Result<GroupRange> range = EvaluateRoute(route, state_);
      return range.IsOk() ? std::optional(std::set{range->begin}) : std::nullopt;
    }
    const Result<std::vector<Row>> keys_by_group = PartitionKeyArray(route, state_);
    if (!keys_by_group.IsOk()) return std::nullopt;
    std::set<GroupId> groups;
    for (size_t group = 0; group < keys_by_group->size(); ++group) {
      if (!(*keys_by_group)[group].empty()) groups.insert(group);
    }
    return groups;
  }

  const ExecutionState& state_;
};

class PlanPrinter {
 public:
  explicit PlanPrinter(const ExecutionState& state) : state_(state) {
    for (const PlanColumn& column : state.coordinator->plan->columns)
      names_.columns.push_back(column.name);
    names_.parameters = state.coordinator->plan->parameter_names;
  }

  void AddTree(const PhysicalNode& node, size_t depth) {
    NameValues(node);
    AddNode(node, depth, true);
  }

  void AddSection(std::string title, const PhysicalNode& node) {
    lines.push_back(std::move(title));
    AddTree(node, 1);
  }

  std::vector<std::string> lines;

 private:
  void AddNode(const PhysicalNode& node, size_t depth, bool is_on_coordinator) {
    const auto* project = std::get_if<physical::Project>(&node.operation);
    if (project != nullptr && std::ranges::all_of(project->expressions, [](const auto& entry) {
          return entry->kind == ExpressionKind::kColumn;
        })) {
      return AddNode(node.children[0], depth, is_on_coordinator);
    }
    std::string line = FormatIndentation(depth);
    line += std::visit(NodeDescriber(node, names_, state_), node.operation);
    const auto* remote = std::get_if<Remote>(&node.operation);
    const auto* apply = std::get_if<RemoteApply>(&node.operation);
    const physical::RemoteCall* call = remote != nullptr  ? &remote->call
                                       : apply != nullptr ? &apply->call
                                                          : nullptr;
    if (call != nullptr && call->has_increment_plan) line += " (increment)";
    if (const float row_count = node.GetEstimatedRowCount(); row_count >= 0)
      line += fmt::format(" (estimated rows={:.0f})", std::max(row_count, 1.0F));
    if (is_on_coordinator && state_.coordinator->statistics) line += DescribeStatistics(node);
    lines.push_back(std::move(line));
    if (std::holds_alternative<Parallel>(node.operation)) return AddStages(node, depth + 1);
    for (const PhysicalNode& child : node.children) {
      const auto* values = std::get_if<physical::Values>(&child.operation);
      // The placeholder of an AdaptiveJoin or a BatchedSemiJoin.
      if (values != nullptr && values->rows.empty() && &child != &node.children.back()) continue;
      AddNode(child, depth + 1,
              is_on_coordinator && !(call != nullptr && &child == &node.children.back()));
    }
  }

  static std::string FormatIndentation(size_t depth) {
    return depth == 0 ? "" : std::string(3 * depth - 3, ' ') + "-> ";
  }

  void AddStages(const PhysicalNode& parallel, size_t depth) {
    for (size_t index = 0; index + 1 < parallel.children.size(); ++index) {
      const PhysicalNode& root = parallel.children[index];
      lines.push_back(fmt::format("{}stage_{}: {}{}", FormatIndentation(depth), index + 1,
                                  std::visit(NodeDescriber(root, names_, state_), root.operation),
                                  state_.coordinator->statistics ? DescribeStatistics(root) : ""));
      AddNode(root.children[0], depth + 1, false);
    }
    lines.push_back(FormatIndentation(depth) + "Serial Alternative");
    AddNode(parallel.children.back(), depth + 1, true);
  }

  void NameValues(const PhysicalNode& node) {
    for (const PhysicalNode& child : node.children) {
      NameValues(child);
      VisitFields<ParameterBinding>(node.operation, [&](const ParameterBinding& binding) {
        names_.parameters[binding.parameter] =
            names_.columns[node.children[0].columns[binding.source]];
      });
    }
    const auto* project = std::get_if<physical::Project>(&node.operation);
    const auto* values = std::get_if<physical::Values>(&node.operation);
    if (project == nullptr && (values == nullptr || values->rows.size() != 1)) return;
    const NodeFormatter formatter(node, names_);
    for (size_t index = 0; index < node.columns.size(); ++index) {
      std::string& name = names_.columns[node.columns[index]];
      if (!name.empty() && name != "?column?") continue;
      name = formatter.Format(project != nullptr ? project->expressions[index]
                                                 : values->rows[0][index]);
    }
  }

  std::string DescribeStatistics(const PhysicalNode& node) const {
    const auto entry = state_.coordinator->statistics->find(&node);
    if (entry == state_.coordinator->statistics->end()) return " (never executed)";
    const NodeStatistics& statistics = entry->second;
    std::string requests;
    if (statistics.request_count > 0) {
      requests = fmt::format(
          " requests={} to {}", statistics.request_count,
          DescribeGroups(statistics.groups, state_.coordinator->transaction.GetGroupCount()));
    }
    return fmt::format(" (actual time={:.3f} ms rows={} loops={}{})",
                       statistics.elapsed_time.count(), statistics.row_count, statistics.run_count,
                       requests);
  }

  Names names_;
  const ExecutionState& state_;
};

}  // namespace

std::vector<std::string> ExplainPlan(const ExecutionState& state) {
  const ExecutablePlan& plan = *state.coordinator->plan;
  PlanPrinter printer(state);
  printer.AddTree(plan.root, 0);
  for (const BufferPlan& buffer : plan.buffers) {
    if (buffer.producer) printer.AddSection("CTE " + buffer.name, *buffer.producer);
  }
  for (const InitialStep& step : plan.initial_steps) {
    printer.AddSection(step.parameter ? "InitPlan " + plan.parameter_names[*step.parameter]
                                      : "CTE " + plan.buffers[step.buffer].name,
                       step.node);
  }
  for (const InsertionStep& step : plan.insertion_steps)
    printer.AddSection("Insert " + plan.buffers[step.buffer].name, step.node);
  for (const DeferredStep& step : plan.deferred_steps) {
    printer.AddSection("Constraint " + plan.buffers[step.queue_buffer].name, step.node);
  }
  return std::move(printer.lines);
}

}  // namespace snapshard::sql
