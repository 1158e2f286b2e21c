#pragma once

// Converts a tree of the coordinator into stages that exchange their rows.

#include <optional>
#include <vector>

#include "sql/executor/physical_plan.h"
#include "sql/planner/row_counts.h"

namespace snapshard::sql {

// The order of the serial tree's rows, which the tasks do not keep.
struct SerialOrder {
  std::vector<OrderedPosition> keys;
  bool is_lost = false;      // No sort can restore it, because a key is missing or unknown.
  bool is_required = false;  // It comes from an ORDER BY, and decides the ties of a later sort.
  // The groups sort in the serial tree, and nothing has removed rows since. One sort on the
  // coordinator would then be slower.
  bool is_merged = false;
};

struct StageInput;

// The union of the results of its tasks has the rows of a serial tree.
struct StagePlan {
  PhysicalNode node;
  Route route;
  std::optional<physical::SampleKeys> sample;  // Set if its scans are split.
  std::vector<StageInput> inputs;              // One for each ExchangeScan, from left to right.
  std::vector<Position> partition_keys;        // If not empty, their hash decides a row's task.
  SerialOrder order;
  double row_count = 1;  // Without the effect of conditions.
  double max_table_row_count = 1;
  bool is_worthwhile = false;    // The tasks do more than pass on the rows of a scan.
  bool reads_all_input = false;  // The serial tree does so before its first row.
};

struct StageInput {
  StagePlan producer;
  std::vector<Position> keys;
  bool is_broadcast = false;
  uint64_t min_row_count = 0;  // As in physical::Parallel::Stage.
};

struct StagePlanningContext {
  const std::vector<PlanColumn>& columns;
  const RowCounts& row_counts;
  std::vector<ExpressionPtr> task_range;  // As in physical::Scan.
};

// Whether `node` yields its first row only after the last one of its input.
bool ReadsAllInputFirst(const PhysicalNode& node);

// Returns nothing if a node of the tree cannot run in tasks.
std::optional<StagePlan> PlanStages(const PhysicalNode& root, const StagePlanningContext& context);

}  // namespace snapshard::sql
