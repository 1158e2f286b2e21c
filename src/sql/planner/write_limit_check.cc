#include "sql/planner/write_limit_check.h"

#include "sql/planner/foreign_keys.h"
#include "sql/planner/statistics.h"

namespace snapshard::sql {
namespace {

// The share of the limit from which an estimate is worth a count.
constexpr double kMinEstimatedShare = 0.75;

// The fewest writes, or else locks, that each row of `modification` needs on its group.
int64_t CountWritesPerRow(const PlanNode& modification, const TableDefinition& table) {
  // A trigger can skip the write of a row.
  if (!std::holds_alternative<Delete>(modification.operation) || !table.triggers.empty()) return 1;
  return 1 + std::ranges::count_if(table.indexes, [](const IndexDefinition& index) {
           return !index.is_clustered && !index.is_global && !index.predicate &&
                  !index.IsInverted() && index.state == BuildState::kValid;
         });
}

// Whether `node` filters a scan that looks up no key.
bool ScansRange(const PhysicalNode& node) {
  if (std::holds_alternative<physical::Filter>(node.operation)) return ScansRange(node.children[0]);
  const auto* scan = std::get_if<physical::Scan>(&node.operation);
  return scan != nullptr && !scan->row_key && !scan->HasLookupKey();
}

}  // namespace

void AddWriteLimitCheck(PlanBuilder& builder, const PlanNode& modification,
                        const TableDefinition& target, Subplan& rows) {
  if (rows.site != Site::kDataNodes || !ScansRange(rows.node) ||
      builder.GetForeignKeyPlanner().IsBuildingSteps())
    return;
  builder.GetPlan().depends_on_statistics = true;
  const Statistics* statistics = builder.GetAnalysis().GetStatistics();
  if (statistics == nullptr) return;
  const PlannerOptions& options = statistics->GetOptions();
  const int64_t max_row_count = options.max_write_count / CountWritesPerRow(modification, target);
  const GroupId group_count = rows.IsOnOneNode() ? 1 : options.group_count;
  if (rows.row_count / group_count < kMinEstimatedShare * static_cast<double>(max_row_count))
    return;

  Subplan check = rows;
  builder.AddNode(check, physical::Limit{.limit = {MakeBigint(1), MakeBigint(max_row_count)}});
  Error error = MakeError(sql_state::kProgramLimitExceeded,
                          R"(the statement would change over {} rows of table "{}" on one group)",
                          max_row_count, target.name);
  error.detail = fmt::format("A transaction can change {} rows and index entries on a group.",
                             options.max_write_count);
  error.hint = "Run it as a job with snapshard_run_job(), or drop a partition.";
  builder.AddNode(check, physical::RaiseError{.error = std::move(error)});
  // The check stays in the fragment, so the plan needs no further round trip.
  PhysicalNode append{.operation = physical::Append{}, .columns = rows.node.columns};
  append.children = {std::move(check.node), std::move(rows.node)};
  rows.node = std::move(append);
}

}  // namespace snapshard::sql
