#include "sql/planner/parallel_plan.h"

#include <ranges>
#include <set>

#include "sql/planner/analysis.h"
#include "sql/planner/fragment_builder.h"
#include "sql/planner/scan_splitting.h"
#include "sql/planner/stage_planner.h"

namespace snapshard::sql {
namespace {

using physical::Parallel;
using PositionSet = std::set<uint32_t>;

// Each subtree is converted anew, which takes quadratic time.
constexpr size_t kMaxNodeCount = 500;
// More ranges than threads, so that those with unequal sizes end at about the same time.
constexpr double kMaxRangeCountPerGroup = 2 * Parallel::kTaskCountPerGroup;
constexpr size_t kMaxTaskInputSizeBytes = size_t{512} << 10;

PositionSet ListPositions(const PhysicalNode& node) {
  PositionSet positions;
  for (uint32_t position = 0; position < node.columns.size(); ++position)
    positions.insert(position);
  return positions;
}

// Returns the columns of its input row that `node` needs to yield `output_positions`.
PositionSet ListInputPositions(const PhysicalNode& node, const PositionSet& output_positions) {
  PositionSet positions;
  const auto add_references = [&](const ExpressionPtr& expression) {
    VisitExpression(*expression, [&](const Expression& part) {
      if (part.kind == ExpressionKind::kColumn) positions.insert(part.index);
    });
  };
  if (const auto* project = std::get_if<physical::Project>(&node.operation)) {
    for (uint32_t position = 0; position < project->expressions.size(); ++position) {
      const ExpressionPtr& expression = project->expressions[position];
      if (expression->kind != ExpressionKind::kColumn || output_positions.contains(position))
        add_references(expression);
    }
    return positions;
  }
  if (!std::holds_alternative<physical::Aggregate>(node.operation)) positions = output_positions;
  VisitFields<Position>(node.operation, [&](Position position) { positions.insert(position); });
  VisitFields<ExpressionPtr>(node.operation, add_references);
  return positions;
}

struct InputUse {
  physical::ExchangeScan* scan = nullptr;
  bool is_divisible = false;
};

// Sets the sent columns of each ExchangeScan within `node`, and appends it to `uses`.
void FindInputUses(PhysicalNode& node, const PositionSet& output_positions, bool is_divisible,
                   std::vector<InputUse>& uses) {
  if (auto* scan = std::get_if<physical::ExchangeScan>(&node.operation)) {
    scan->sent_columns.assign(output_positions.begin(), output_positions.end());
    return uses.push_back({scan, is_divisible});
  }
  const auto* join = std::get_if<physical::Join>(&node.operation);
  is_divisible &= join != nullptr ? join->kind != JoinKind::kFull : CommutesWithUnion(node);
  const PositionSet input_positions = ListInputPositions(node, output_positions);
  uint32_t offset = 0;
  for (PhysicalNode& child : node.children) {
    PositionSet positions = ListPositions(child);
    std::erase_if(positions,
                  [&](uint32_t index) { return !input_positions.contains(offset + index); });
    FindInputUses(child, positions, std::exchange(is_divisible, false), uses);
    offset += child.columns.size();
  }
}

class Parallelizer {
 public:
  Parallelizer(ExecutablePlan& plan, const RowCounts& row_counts, const PlannerOptions& options)
      : plan_(plan),
        options_(options),
        context_{plan.columns, row_counts, {AddParameter("begin_key"), AddParameter("end_key")}} {}

  // `may_stop_early` tells whether the consumer may need only the first rows of `node`.
  void ParallelizeTree(PhysicalNode& node, bool may_stop_early) {
    std::optional<StagePlan> stage = PlanStages(node, context_);
    if (stage && stage->is_worthwhile && !stage->order.is_lost && !stage->order.is_merged &&
        stage->max_table_row_count >= options_.min_parallel_row_count &&
        (stage->reads_all_input || !may_stop_early)) {
      return AddParallelNode(node, *std::move(stage));
    }
    if (std::holds_alternative<physical::Remote>(node.operation)) return;
    const auto* subquery = std::get_if<physical::SubqueryResult>(&node.operation);
    may_stop_early = (may_stop_early && !ReadsAllInputFirst(node)) ||
                     std::holds_alternative<physical::Limit>(node.operation) ||
                     (subquery != nullptr && subquery->kind != SubqueryKind::kArray);
    // The further children of other nodes run repeatedly, in part, or on data nodes.
    const bool reads_all_children = std::holds_alternative<physical::Join>(node.operation) ||
                                    std::holds_alternative<physical::Append>(node.operation);
    for (PhysicalNode& child : node.children) {
      ParallelizeTree(child, may_stop_early);
      if (!reads_all_children) break;
    }
  }

 private:
  ExpressionPtr AddParameter(std::string name) {
    plan_.parameter_names.push_back(std::move(name));
    return MakeParameter(plan_.parameter_names.size() - 1, TypeId::kBytea);
  }

  static PhysicalNode WrapNode(PhysicalNode::Operation operation, PhysicalNode child,
                               std::vector<ColumnId> columns) {
    PhysicalNode node{.operation = std::move(operation), .columns = std::move(columns)};
    node.children.push_back(std::move(child));
    return node;
  }

  void AddParallelNode(PhysicalNode& node, StagePlan stage) {
    Parallel operation;
    operation.task_input_size_bytes =
        std::min(size_t{4} * options_.min_parallel_row_count, kMaxTaskInputSizeBytes);
    const std::vector<ColumnId> columns = node.columns;
    PhysicalNode parallel{.operation = std::move(operation), .columns = columns};
    physical::Sort sort{stage.order.keys};
    AddStage({.producer = std::move(stage)}, ListPositions(node), parallel);
    parallel.children.push_back(std::move(node));
    node = sort.keys.empty() ? std::move(parallel)
                             : WrapNode(std::move(sort), std::move(parallel), columns);
  }

  // Appends the producer of `input` to `parallel`, after the stages that it reads.
  void AddStage(StageInput input, const PositionSet& sent_positions, PhysicalNode& parallel) {
    std::vector<Parallel::Stage>& stages = std::get<Parallel>(parallel.operation).stages;
    StagePlan& plan = input.producer;
    Parallel::Stage stage{.min_row_count = input.min_row_count};
    std::vector<InputUse> uses;
    FindInputUses(plan.node, sent_positions, /*is_divisible=*/true, uses);
    CHECK_EQ(uses.size(), plan.inputs.size());
    // A stage that can select the serial plan runs first.
    for (const bool is_counted : {true, false}) {
      for (size_t index = 0; index < uses.size(); ++index) {
        StageInput& source = plan.inputs[index];
        physical::ExchangeScan& scan = *uses[index].scan;
        if (scan.bytes != nullptr || (is_counted && source.min_row_count == 0)) continue;
        const bool is_broadcast = source.is_broadcast;
        PositionSet positions(scan.sent_columns.begin(), scan.sent_columns.end());
        positions.insert(source.keys.begin(), source.keys.end());
        scan.sent_columns.assign(positions.begin(), positions.end());
        AddStage(std::move(source), positions, parallel);
        scan.bytes = AddParameter(fmt::format("stage_{}", stages.size()));
        stage.inputs.push_back({.stage_index = static_cast<uint32_t>(stages.size() - 1),
                                .parameter = scan.bytes->index,
                                .is_broadcast = is_broadcast,
                                .is_divisible = uses[index].is_divisible});
      }
    }
    if (plan.sample) stage.key_split = BuildKeySplit(*std::move(plan.sample));
    physical::Exchange exchange{std::move(input.keys),
                                {sent_positions.begin(), sent_positions.end()}};
    stage.call = EncodeTask(plan.node, std::move(exchange), std::move(plan.route));
    stages.push_back(std::move(stage));
    parallel.children.push_back(std::move(plan.node));
  }

  Parallel::KeySplit BuildKeySplit(physical::SampleKeys sample) const {
    const double group_row_count = context_.row_counts.at(sample.storage_id) / options_.group_count;
    sample.range_count = static_cast<uint32_t>(std::clamp(
        8 * group_row_count / options_.min_parallel_row_count, 1.0, kMaxRangeCountPerGroup));
    PhysicalNode node{.operation = std::move(sample), .columns = {ColumnId()}};
    return {EncodeTask(node, {.sent_columns = {Position(0)}}, {}), context_.task_range[0]->index,
            context_.task_range[1]->index};
  }

  // Makes `exchange` the root of `node`.
  static physical::RemoteCall EncodeTask(PhysicalNode& node, physical::Exchange exchange,
                                         Route route) {
    FragmentPlan fragment{
        .root = WrapNode(std::move(exchange), std::move(node), std::vector<ColumnId>(2)),
        .is_large_scan = true};
    VisitNodes(fragment.root, [&](const PhysicalNode& part) {
      fragment.is_large_scan &= !std::holds_alternative<physical::Apply>(part.operation);
    });
    physical::RemoteCall call =
        EncodeFragment(fragment, std::move(route), /*acquires_locks=*/false);
    node = std::move(fragment.root);
    return call;
  }

  ExecutablePlan& plan_;
  const PlannerOptions& options_;
  StagePlanningContext context_;
};

}  // namespace

void ParallelizePlan(ExecutablePlan& plan, const RowCounts& row_counts,
                     const PlannerOptions& options) {
  const auto counts = std::views::values(row_counts);
  if (plan.acquires_locks || plan.runs_row_by_row || options.min_parallel_row_count == 0 ||
      counts.empty() || std::ranges::min(counts) == 0 ||
      std::ranges::max(counts) < options.min_parallel_row_count)
    return;
  Parallelizer parallelizer(plan, row_counts, options);
  const auto parallelize_root = [&](PhysicalNode& root, bool may_stop_early) {
    size_t node_count = 0;
    VisitNodes(root, [&](const PhysicalNode&) { ++node_count; });
    if (node_count <= kMaxNodeCount) parallelizer.ParallelizeTree(root, may_stop_early);
  };
  parallelize_root(plan.root, /*may_stop_early=*/false);
  for (InitialStep& step : plan.initial_steps)
    parallelize_root(step.node, /*may_stop_early=*/false);
  for (BufferPlan& buffer : plan.buffers) {
    if (buffer.producer) parallelize_root(*buffer.producer, /*may_stop_early=*/true);
  }
}

}  // namespace snapshard::sql
