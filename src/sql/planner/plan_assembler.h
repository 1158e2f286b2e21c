#pragma once

// Assembles physical nodes, and decides where they run.

#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "sql/executor/executable_plan.h"
#include "sql/planner/analysis.h"

namespace snapshard::sql {

enum class Site : uint8_t {
  kCoordinator,
  kAnywhere,  // It reads no table, and gives the same rows on every node.
  kDataNodes,
};

// A physical tree under construction. On data nodes, its result is the union of the results of the
// groups of `route`.
struct Subplan {
  bool IsOnOneNode() const {
    return site != Site::kDataNodes ||
           (route.kind != RouteKind::kAllGroups && route.kind != RouteKind::kKeyArray);
  }
  // Whether any data node can compute all of it.
  bool IsAvailableEverywhere() const {
    return site == Site::kAnywhere ||
           (site == Site::kDataNodes && route.kind == RouteKind::kAnyReplica);
  }
  bool HasColumn(ColumnId column) const { return std::ranges::count(node.columns, column) > 0; }
  // Whether the rows that are equal in `columns` are on one node.
  bool IsPartitionedBy(std::span<const ColumnId> columns) const {
    return IsOnOneNode() || std::ranges::any_of(columns, [&](ColumnId column) {
             return distribution_columns.contains(column);
           });
  }
  void ForgetOrder() {
    order.clear();
    is_order_required = false;
  }

  PhysicalNode node;
  Site site = Site::kCoordinator;
  Route route;
  // Each of these hashes to the group that yields the row. They need not be in `node.columns`.
  ColumnSet distribution_columns;
  Ordering order;                  // On each node.
  bool is_order_required = false;  // The groups' results must be merged in `order`.
  ColumnSet constant_columns;
  double row_count = 1;
  bool is_large_scan = false;
  bool acquires_locks = false;  // On the data nodes of `route`.
};

// Returns a copy of `plan` whose tree is only a placeholder.
Subplan MakePlaceholder(Subplan& plan);

// The nodes that are passed in hold ColumnIds in their Positions and column references.
class PlanAssembler {
 public:
  explicit PlanAssembler(StatementAnalysis& analysis);
  virtual ~PlanAssembler() = default;

  StatementAnalysis& GetAnalysis() const { return analysis_; }
  ExecutablePlan& GetPlan() { return plan_; }
  // After the first error the methods keep working, and their results are discarded.
  const Status& GetStatus() const { return status_; }
  void Fail(Error error);

  // Whether a data node can evaluate `expression` from a row and parameters alone.
  bool IsSelfContained(const ExpressionPtr& expression) const {
    return CanRunOnDataNode(*expression) && !analysis_.NeedsApply(expression);
  }

  ColumnId AddColumn(std::string name, Type type);
  uint32_t AddBuffer(std::string name);
  uint32_t AddParameter(std::string name);
  // The result raises the error of the initial step that sets `parameter`, if that has failed.
  ExpressionPtr MakeParameterRead(uint32_t parameter, Type type) const;

  // Returns a subplan that runs `operation`, a node without children, at `site`.
  Subplan MakeLeaf(PhysicalNode::Operation operation, std::vector<ColumnId> columns, Site site);
  // Returns one row of no columns.
  Subplan MakeSingleRow();
  // Moves a subplan that is available everywhere to the groups of `route`.
  void SetRoute(Subplan& plan, Route route);

  // These add a node above `plan`, on the coordinator if a data node cannot run it. The first
  // yields the input columns and `added_columns`; the second yields only `columns`.
  void AddNode(Subplan& plan, PhysicalNode::Operation operation,
               const std::vector<ColumnId>& added_columns = {});
  void AddReplacingNode(Subplan& plan, PhysicalNode::Operation operation,
                        std::vector<ColumnId> columns);
  void AddFilter(Subplan& plan, const Conjuncts& conjuncts);
  // Adds `computed`, and keeps the other columns that are in `kept_columns`, or all if it is null.
  void AddProjection(Subplan& plan, const std::vector<ComputedColumn>& computed,
                     const ColumnSet* kept_columns);
  // Returns a column for each of `expressions`, and adds a projection if one is needed.
  std::vector<ColumnId> ComputeColumns(Subplan& plan, std::span<const ExpressionPtr> expressions);
  void KeepColumns(Subplan& plan, const ColumnSet& columns) { AddProjection(plan, {}, &columns); }
  // Makes `plan` yield exactly `columns`, in that order.
  void ArrangeColumns(Subplan& plan, const std::vector<ColumnId>& columns);
  void AddCache(Subplan& plan, physical::Cache cache);

  // Moves `plan` to the coordinator.
  void Gather(Subplan& plan, FragmentResult result = FragmentResult::kAllRows);

  // Joins `left` with the result of `build_right`, which can reference its columns. The right side
  // runs beside the left rows if it can, or else in batches on data nodes, or else row by row.
  void AddApply(Subplan& left, physical::ApplyKind kind, const ExpressionPtr& guard,
                absl::FunctionRef<Subplan()> build_right);
  // Adds a Join whose keys and condition hold ColumnIds. It yields the left columns and the first
  // `right_column_count` right columns. Requires: both sides are on the same nodes.
  void AddJoin(Subplan& left, Subplan right, physical::Join join, size_t right_column_count);

  // Converts an expression that references only outer columns.
  ExpressionPtr ResolveOuterExpression(const ExpressionPtr& expression) {
    return ResolveExpression(expression, {});
  }

 protected:
  // The left side of an Apply, as its right side sees it.
  struct Scope {
    const Subplan* left = nullptr;  // Null if the scope only changes `is_loop`.
    std::vector<ParameterBinding> bindings;
    bool is_loop = false;       // What is built in this scope is expected to run many times.
    ColumnSet varying_columns;  // The outer columns that differ between those runs.
    // The buffers that the Apply resets for each left row, by the index in a CommonTableScan.
    std::map<uint32_t, uint32_t> table_buffers;
  };

  // These describe the left side of the innermost Apply.
  bool IsLoopOnDataNodes() const;
  bool IsLoopDistributionKey(const ExpressionPtr& expression) const;

  // Returns the parameter that holds the result of an uncorrelated subquery.
  virtual uint32_t PlanInitialSubquery(const Subquery& subquery) = 0;
  // The same for a conditional `expression` that reads no row and has a lazy subquery which `input`
  // lacks, so that the subquery runs only if its branch is taken. Otherwise returns nothing.
  virtual std::optional<uint32_t> PlanInitialConditional(const ExpressionPtr& expression,
                                                         std::span<const ColumnId> input) = 0;
  // Adds the results of the subqueries that `expression` evaluates for each row. An operand that
  // their guards read may be replaced by a column.
  virtual void AddSubqueries(Subplan& plan, ExpressionPtr& expression) = 0;

  std::vector<Scope> scopes_;

 private:
  void PrepareInput(Subplan& plan, PhysicalNode::Operation& operation);
  void ResolveOperation(PhysicalNode::Operation& operation, std::span<const ColumnId> input);
  ExpressionPtr ResolveExpression(const ExpressionPtr& expression, std::span<const ColumnId> input);
  uint32_t ResolveOuterColumn(ColumnId column);
  void Wrap(Subplan& plan, PhysicalNode::Operation operation, std::vector<ColumnId> columns);
  void AddRemoteApply(Subplan& left, Subplan right, physical::Apply apply,
                      std::vector<ColumnId> columns);
  // If `right` reads a unique key or a few rows of each group, fetches them for batches of left
  // rows instead.
  void PrefetchRemoteRows(Subplan& left, PhysicalNode& right, physical::Apply& apply);
  // Adds the columns of `remote`, a point read, to the rows of `left`. They are NULL without a
  // match.
  void PrefetchIndexEntries(Subplan& left, PhysicalNode remote, const physical::Apply& apply);
  void RemoveColumns(Subplan& plan, size_t first_position, size_t count);
  void RefuseAsync(const Expression& expression);

  StatementAnalysis& analysis_;
  ExecutablePlan plan_;
  Status status_;
};

}  // namespace snapshard::sql
