#include "sql/planner/planner.h"

#include <ranges>
#include <set>

#include "sql/catalog/row_policies.h"
#include "sql/plan/volatile_calls.h"
#include "sql/planner/estimation.h"
#include "sql/planner/foreign_keys.h"
#include "sql/planner/list_broadcast.h"
#include "sql/planner/normalization.h"
#include "sql/planner/on_demand_locks.h"
#include "sql/planner/optional_filters.h"
#include "sql/planner/parallel_plan.h"
#include "sql/planner/plan_builder.h"
#include "sql/planner/predicate_pushdown.h"
#include "sql/planner/scan_splitting.h"
#include "sql/planner/statistics.h"
#include "sql/planner/volatility.h"

namespace snapshard::sql {
namespace {

// Each of these subqueries adds levels to the plan, above those that NormalizeStatement() checks.
Status CheckSubqueryCount(StatementAnalysis& analysis) {
  const auto adds_levels = [&](const Subquery& subquery) {
    return subquery.kind == SubqueryKind::kAny || !analysis.GetOuterColumns(subquery).empty();
  };
  if (std::cmp_less_equal(std::ranges::count_if(analysis.GetStatement().subqueries, adds_levels),
                          kMaxAppliedSubqueryCount))
    return {};
  return MakeError(sql_state::kStatementTooComplex,
                   "statement has more than {} correlated or IN subqueries",
                   kMaxAppliedSubqueryCount);
}

bool LocksWithoutWriting(BoundStatement& statement) {
  bool has_locks = false;
  bool has_writes = false;
  VisitTrees(statement, [&](const PlanNode& root) {
    has_writes |= ModifiesTable(root);
    VisitNodes(root, [&](const PlanNode& node) {
      has_locks |= std::holds_alternative<LockRows>(node.operation);
    });
  });
  return has_locks && !has_writes;
}

// As ExecutablePlan::locks_after_calls.
bool LocksAfterCalls(BoundStatement& statement) {
  const VolatileCallFinder finder(statement);
  bool has_call = false;
  VisitTrees(statement, [&](const PlanNode& root) {
    VisitNodes(root, [&](const PlanNode& node) {
      has_call |= std::holds_alternative<LockRows>(node.operation) && finder.MayCallRoutine(node);
    });
  });
  return has_call && LocksWithoutWriting(statement);
}

// Returns the LIMIT of the result if the statement's parameters determine it, or else null.
ExpressionPtr FindMaxRowCount(const PlanNode& node) {
  if (std::holds_alternative<Project>(node.operation)) return FindMaxRowCount(node.children[0]);
  const auto* limit = std::get_if<Limit>(&node.operation);
  const bool is_known = limit != nullptr && limit->tie_keys.empty() && limit->count != nullptr &&
                        CanRunOnDataNode(*limit->count) &&
                        !limit->count->Has(Expression::kUsesColumns);
  return is_known ? limit->count : nullptr;
}

// Sets LockRows::is_partly_read within `node`, and adds the WITH queries that it may read in part
// to `table_indexes`. `is_partly_read` describes the consumer of `node`.
void MarkPartlyReadLocks(PlanNode& node, bool is_partly_read, std::set<uint32_t>& table_indexes) {
  if (auto* locks = std::get_if<LockRows>(&node.operation)) locks->is_partly_read = is_partly_read;
  const auto* scan = std::get_if<CommonTableScan>(&node.operation);
  if (scan != nullptr && is_partly_read) table_indexes.insert(scan->index);
  for (PlanNode& child : node.children)
    MarkPartlyReadLocks(child, is_partly_read || IsOuterLimit(node), table_indexes);
}

void MarkPartlyReadLocks(BoundStatement& statement, bool has_row_limit) {
  std::set<uint32_t> table_indexes;
  MarkPartlyReadLocks(statement.root, has_row_limit, table_indexes);
  for (Subquery& subquery : statement.subqueries)
    MarkPartlyReadLocks(subquery.plan, subquery.kind == SubqueryKind::kExists, table_indexes);
  for (uint32_t index = statement.common_tables.size(); index-- > 0;) {
    MarkPartlyReadLocks(statement.common_tables[index].plan, table_indexes.contains(index),
                        table_indexes);
  }
}

void VisitScannedTables(BoundStatement& statement,
                        absl::FunctionRef<void(const TableDefinition&)> visit) {
  VisitTrees(statement, [&](const PlanNode& root) {
    VisitNodes(root, [&](const PlanNode& node) {
      if (const auto* scan = std::get_if<TableScan>(&node.operation)) visit(*scan->source.table);
    });
  });
}

bool GroupsRows(BoundStatement& statement) {
  bool groups_rows = false;
  VisitTrees(statement, [&](const PlanNode& root) {
    VisitNodes(root, [&](const PlanNode& node) {
      groups_rows |= std::holds_alternative<Aggregate>(node.operation) ||
                     std::holds_alternative<Distinct>(node.operation) ||
                     std::holds_alternative<Window>(node.operation);
    });
  });
  return groups_rows;
}

// Whether `statement`, which has one table scan, has no key condition and groups its rows.
bool GroupsWholeTable(BoundStatement& statement) {
  const bool groups_rows = GroupsRows(statement);
  const PlanNode* filtered_scan = nullptr;
  VisitTrees(statement, [&](const PlanNode& root) {
    VisitNodes(root, [&](const PlanNode& node) {
      if (std::holds_alternative<Filter>(node.operation) &&
          std::holds_alternative<TableScan>(node.children[0].operation))
        filtered_scan = &node;
    });
  });
  if (!groups_rows || filtered_scan == nullptr) return groups_rows;
  StatementAnalysis analysis(statement);
  return ReadsWholeTable(
      ChooseAccessPath(std::get<TableScan>(filtered_scan->children[0].operation).source,
                       SplitConjuncts(std::get<Filter>(filtered_scan->operation).condition), {},
                       analysis)
          .scan);
}

// Returns 0 if a partition has not been measured.
double SumPartitionRowCounts(const TableDefinition& table, const RowCounts& row_counts) {
  double total = kMinTableRowCount;
  for (const TableDefinition& partition : table.partitions) {
    const auto entry = row_counts.find(partition.storage_id);
    if (entry == row_counts.end() || entry->second == 0) return 0;
    // An empty partition also has the minimum count.
    if (entry->second > kMinTableRowCount) total += entry->second;
  }
  return total;
}

// While all tables are small, every plan is fast, and the guesses give one that tolerates growth.
bool AreRowCountsUsable(const RowCounts& row_counts) {
  const auto counts = std::views::values(row_counts);
  return !row_counts.empty() && std::ranges::min(counts) > 0 &&
         std::ranges::max(counts) > kMinTableRowCount;
}

RowCounts ConvertStoredCounts(BoundStatement& statement, const RowCounts& stored_counts,
                              GroupId group_count) {
  RowCounts row_counts = stored_counts;
  VisitScannedTables(statement, [&](const TableDefinition& table) {
    const auto entry = stored_counts.find(table.storage_id);
    if (table.IsReplicated() && entry != stored_counts.end() && entry->second > 0)
      row_counts[table.storage_id] = std::max(entry->second / group_count, kMinTableRowCount);
    if (!table.partitions.empty() && !stored_counts.empty())
      row_counts[table.storage_id] = SumPartitionRowCounts(table, stored_counts);
  });
  return row_counts;
}

RowCounts CountSampledRows(const Specialization& specialization) {
  RowCounts row_counts;
  for (const ScannedTable& table : specialization.tables)
    row_counts[table.storage_id] = std::max(table.sample->GetRowCount(), kMinTableRowCount);
  return row_counts;
}

// Whether `statement` has several table scans, or groups rows.
bool CombinesRows(BoundStatement& statement) {
  size_t scan_count = 0;
  VisitScannedTables(statement, [&](const TableDefinition&) { ++scan_count; });
  return scan_count > 1 || GroupsRows(statement);
}

// What all plans of a statement are built from.
struct PlanSources {
  const Catalog& catalog;
  RowCounts row_counts;
  const PlannerOptions& options;
  Specialization* specialization = nullptr;
  bool has_variants = false;
};

Result<ExecutablePlan> BuildPlan(BoundStatement& statement, const PlanSources& sources,
                                 bool locks_on_demand = false) {
  StatementAnalysis analysis(statement);
  if (AreRowCountsUsable(sources.row_counts)) analysis.GetTableRowCounts() = sources.row_counts;
  if (sources.has_variants) analysis.AssumeSelectiveConditions();
  std::optional<Statistics> statistics;
  if (sources.specialization != nullptr) {
    analysis.SetStatistics(&statistics.emplace(*sources.specialization, analysis, sources.options));
  }
  RETURN_IF_ERROR(CheckSubqueryCount(analysis));
  const auto optimize = [&](PlanNode& root) {
    root = PushDownPredicates(std::move(root), {}, analysis);
  };
  for (uint32_t index = 0; index < statement.common_tables.size(); ++index) {
    CommonTable& table = statement.common_tables[index];
    optimize(table.plan);
    if (!table.is_recursive)
      analysis.GetCommonTableRowCounts()[index] = EstimatePlan(table.plan, {}, analysis).row_count;
  }
  for (Subquery& subquery : statement.subqueries) optimize(subquery.plan);
  optimize(statement.root);
  const bool runs_row_by_row = HasDependentCalls(statement);
  PlanBuilder builder(analysis, sources.catalog);
  builder.GetPlan().runs_row_by_row = runs_row_by_row;
  builder.GetPlan().locks_on_demand = locks_on_demand;
  builder.GetPlan().locks_after_calls = runs_row_by_row && LocksAfterCalls(statement);
  return builder.BuildStatement();
}

Result<std::shared_ptr<const ExecutablePlan>> BuildOnDemandPlan(BoundStatement& statement,
                                                                const PlanSources& sources) {
  MarkPartlyReadLocks(statement, /*has_row_limit=*/true);
  ASSIGN_OR_RETURN(ExecutablePlan plan, BuildPlan(statement, sources, /*locks_on_demand=*/true));
  PreventReadAhead(plan);
  return std::make_shared<const ExecutablePlan>(std::move(plan));
}

Result<ExecutablePlan> BuildPlanWithFallback(BoundStatement& statement,
                                             const PlanSources& sources) {
  std::optional<BoundStatement> variant = BroadcastNotInLists(statement);
  ASSIGN_OR_RETURN(ExecutablePlan plan, BuildPlan(statement, sources));
  if (variant) {
    auto fallback = std::make_shared<const ExecutablePlan>(std::move(plan));
    ASSIGN_OR_RETURN(plan, BuildPlan(*variant, sources));
    plan.fallback = std::move(fallback);
  }
  return plan;
}

}  // namespace

Result<std::shared_ptr<const ExecutablePlan>> PlanStatement(
    BoundStatement statement, const Catalog& catalog, const RowCounts& stored_counts,
    const PlannerOptions& options, Specialization* specialization, bool has_variants) {
  const PlanSources sources{
      catalog,
      specialization != nullptr
          ? CountSampledRows(*specialization)
          : ConvertStoredCounts(statement, stored_counts, options.group_count),
      options, specialization, has_variants};
  const bool may_run_in_parallel = CombinesRows(statement);
  if (specialization != nullptr) ResolveOptionalFilters(statement, *specialization);
  RETURN_IF_ERROR(NormalizeStatement(statement));
  // No LIMIT ends the input of such locks, so the coordinator must request each of them.
  MarkPartlyReadLocks(statement, /*has_row_limit=*/LocksAfterCalls(statement));
  std::optional<BoundStatement> locking_query;
  if (LocksWithoutWriting(statement)) locking_query = statement;
  ASSIGN_OR_RETURN(ExecutablePlan plan, BuildPlanWithFallback(statement, sources));
  if (may_run_in_parallel) ParallelizePlan(plan, sources.row_counts, options);
  if (locking_query) {
    const bool is_single_row = YieldsAtMostOneRow(plan.root);
    plan.max_row_count = is_single_row ? MakeBigint(1) : FindMaxRowCount(locking_query->root);
    if (!is_single_row || plan.has_limited_lock_input) {
      ASSIGN_OR_RETURN(plan.on_demand_variant, BuildOnDemandPlan(*locking_query, sources));
    }
  }
  return std::make_shared<const ExecutablePlan>(std::move(plan));
}

std::vector<ScannedTable> ListScannedTables(BoundStatement& statement, const Catalog& catalog,
                                            const AccessContext& access) {
  std::vector<ScannedTable> tables;
  VisitScannedTables(statement, [&](const TableDefinition& table) {
    if (std::ranges::count(tables, table.storage_id, &ScannedTable::storage_id) > 0) return;
    std::vector<StorageId> row_storage_ids;
    if (!table.IsPartitioned()) row_storage_ids.push_back(table.storage_id);
    for (const TableDefinition& partition : table.partitions)
      row_storage_ids.push_back(partition.storage_id);
    tables.push_back({.storage_id = table.storage_id,
                      .row_storage_ids = std::move(row_storage_ids),
                      .is_replicated = table.IsReplicated(),
                      .hides_values = !HasPrivilege(catalog, access, table, kSelectPrivilege) ||
                                      IsSubjectToRowSecurity(catalog, access, table)});
  });
  return tables;
}

RowCounts SelectRowCounts(BoundStatement& statement, const RowCounts& row_counts) {
  RowCounts selected;
  size_t scan_count = 0;
  const auto select_count = [&](const TableDefinition& table) {
    const auto entry = row_counts.find(table.storage_id);
    selected[table.storage_id] = entry == row_counts.end() ? 0 : entry->second;
  };
  VisitScannedTables(statement, [&](const TableDefinition& table) {
    ++scan_count;
    if (table.partitions.empty()) select_count(table);
    std::ranges::for_each(table.partitions, select_count);
  });
  return scan_count == 1 && !GroupsWholeTable(statement) ? RowCounts() : selected;
}

Result<std::shared_ptr<const ExecutablePlan>> PlanKeySample(const TableDefinition& table,
                                                            uint32_t range_count,
                                                            const Catalog& catalog) {
  BoundStatement statement;
  StatementAnalysis analysis(statement);
  PlanBuilder builder(analysis, catalog);
  physical::SampleKeys sample{.storage_id = table.storage_id, .range_count = range_count};
  if (table.IsPartitioned())
    sample.partitions = PartitionScan{.partitions = ListPartitionStorage(table, nullptr)};
  Subplan keys = builder.MakeLeaf(std::move(sample), {builder.AddColumn("key", TypeId::kBytea)},
                                  Site::kDataNodes);
  builder.SetRoute(keys, {table.IsReplicated() ? RouteKind::kAnyReplica : RouteKind::kAllGroups});
  builder.Gather(keys);
  RETURN_IF_ERROR(builder.GetStatus());
  ExecutablePlan& plan = builder.GetPlan();
  plan.root = std::move(keys.node);
  return std::make_shared<const ExecutablePlan>(std::move(plan));
}

Result<std::shared_ptr<const ExecutablePlan>> PlanPendingCheck(const ForeignKeyDefinition& key,
                                                               bool is_removal,
                                                               const Catalog& catalog) {
  BoundStatement statement;
  StatementAnalysis analysis(statement);
  PlanBuilder builder(analysis, catalog);
  ExecutablePlan& plan = builder.GetPlan();
  plan.returns_rows = false;
  plan.root = builder.GetForeignKeyPlanner().BuildPendingCheckRoot(key, is_removal);
  builder.GetForeignKeyPlanner().BuildSteps();
  RETURN_IF_ERROR(builder.GetStatus());
  return std::make_shared<const ExecutablePlan>(std::move(plan));
}

}  // namespace snapshard::sql
