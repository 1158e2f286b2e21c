#pragma once

// Translates an optimized logical tree into a physical one.

#include <map>
#include <optional>

#include "sql/planner/access_path.h"
#include "sql/planner/plan_assembler.h"

namespace snapshard::sql {

// What the parent of a node needs from it.
struct Request {
  ColumnSet columns;  // The node ignores those that it does not define.
  OrderPreference preference;
  // If it is set, the parent reads no more rows than this.
  std::optional<RowLimit> limit;
  // Set only for a join below a sort, which keeps this many rows in the order of `preference`.
  std::optional<RowLimit> sorted_limit;
  bool discards_rows = false;  // Only the node's effects are needed.
};

class ForeignKeyPlanner;

class PlanBuilder final : public PlanAssembler {
 public:
  PlanBuilder(StatementAnalysis& analysis, const Catalog& catalog);
  ~PlanBuilder() override;

  Result<ExecutablePlan> BuildStatement();
  // The result has at least the requested columns.
  Subplan Build(const PlanNode& node, const Request& request);
  // Returns a complete tree for the coordinator, which runs `node` for its effects.
  PhysicalNode BuildEffects(const PlanNode& node);

  // Returns `columns` and the columns that the expressions of `node` reference.
  ColumnSet AddReferences(const PlanNode& node, ColumnSet columns);
  // The hidden column that holds the encoded key of a row of `reference`.
  ColumnId GetRowKeyColumn(const TableReference& reference);
  std::optional<ColumnId> FindRowKeyColumn(const TableReference& reference) const;
  ForeignKeyPlanner& GetForeignKeyPlanner();
  const Catalog& GetCatalog() const { return catalog_; }
  void RecordTableAccess(const TableDefinition& table, TableAccess::Kind kind) {
    GetPlan().table_accesses.Add({table.id, kind, catalog_.GetVersion()});
  }
  // Only the modification at the root counts toward the command tag.
  bool IsCountingRows() const { return is_counting_rows_; }
  // The modifying WITH queries, and the root, that do not finish before what is being built.
  std::span<const PlanNode* const> GetUnfinishedTrees() const { return unfinished_trees_; }

  bool HasSeveralScans() const { return scan_count_ > 1; }
  // Has no effect without statistics.
  void RecordEstimate(PhysicalNode& node, double row_count) const {
    if (GetAnalysis().GetStatistics() != nullptr)
      node.estimated_row_count = static_cast<float>(row_count);
  }

  // Whether what is being built is expected to run many times.
  bool IsInLoop() const { return !scopes_.empty() && scopes_.back().is_loop; }
  // Whether it is, and with the same result for `node`.
  bool IsLoopInvariant(const PlanNode& node);
  bool IsLoopInvariant(const ExpressionPtr& expression);
  // Builds `node`, which is loop invariant, to run once. It yields a superset of the rows that
  // satisfy the equalities among `conjuncts`.
  Subplan BuildCached(const PlanNode& node, Request request, const Conjuncts& conjuncts,
                      bool yields_null_comparisons = false);

  // If the Filter `node` has conditional expressions of outer columns that guard lazy subqueries,
  // computes them before it, because the key of a look-up has no guard.
  std::optional<Subplan> BuildWithConditionalKeys(const PlanNode& node, const Request& request);
  // Whether `expression` is conditional, and has a lazy subquery in an operand that it can skip.
  bool GuardsLazySubquery(const Expression& expression);

  Subplan BuildCommonTableScan(const CommonTableScan& scan);
  // Returns an index for CommonTableScan under which `buffer` is read.
  uint32_t RegisterBuffer(uint32_t buffer);
  // Returns a node that yields `columns` of one run of `node`, however often it is read.
  PlanNode MaterializeNode(const PlanNode& node, const ColumnSet& columns);

 private:
  uint32_t PlanInitialSubquery(const Subquery& subquery) override;
  std::optional<uint32_t> PlanInitialConditional(const ExpressionPtr& expression,
                                                 std::span<const ColumnId> input) override;
  void AddSubqueries(Subplan& plan, ExpressionPtr& expression) override;
  // In these, `guard` is true for the rows that evaluate the expression, or is null. A returned
  // expression replaces the given one.
  ExpressionPtr AddGuardedSubqueries(Subplan& plan, ExpressionPtr expression,
                                     const ExpressionPtr& guard);
  ExpressionPtr AddConditionalSubqueries(Subplan& plan, const ExpressionPtr& expression,
                                         const ExpressionPtr& guard);
  ExpressionPtr AddGuardedColumn(Subplan& plan, const ExpressionPtr& value,
                                 const ExpressionPtr& guard);
  ExpressionPtr AddSharedSubqueries(Subplan& plan, ExpressionPtr expression,
                                    const ExpressionPtr& guard);
  // Returns the column of the result, which is a new one if `guard` skips rows.
  ColumnId AddSubquery(Subplan& plan, const Subquery& subquery, const ExpressionPtr& guard);
  // Whether `expression` has a subquery that needs an Apply, and `plan` lacks its result.
  bool HasPendingApply(const Subplan& plan, const Expression& expression);
  Subplan BuildSubquery(const Subquery& subquery);

  // A modification becomes an initial step, which follows the steps of the queries that it reads.
  uint32_t PlanSharedTable(uint32_t index);
  // Returns a buffer that is reset by the innermost Apply that supplies an outer column of the
  // table.
  uint32_t PlanVolatileTable(uint32_t index);
  // Yields exactly the table's columns.
  Subplan BuildCommonTable(uint32_t index);
  Subplan BuildRecursiveUnion(uint32_t index);
  // Calls `build` outside of all enclosing Apply nodes and recursive queries.
  Subplan BuildAtTopLevel(absl::FunctionRef<Subplan()> build);

  const Catalog& catalog_;
  std::unique_ptr<ForeignKeyPlanner> foreign_key_planner_;
  bool is_counting_rows_ = false;
  size_t depth_ = 0;
  size_t node_count_ = 0;
  size_t scan_count_ = 0;                         // In the statement.
  std::map<ColumnId, ColumnId> row_key_columns_;  // By the first column of the reference.
  std::map<ColumnId, uint32_t> subquery_parameters_;
  // Decides only whether several uses share one run. Look-ups can copy a use later.
  std::map<ColumnId, size_t> subquery_use_counts_;
  std::vector<std::pair<ExpressionPtr, uint32_t>> conditional_parameters_;
  bool has_lazy_subquery_ = false;
  std::vector<const PlanNode*> unfinished_trees_;
  // By the index in a CommonTableScan.
  std::map<uint32_t, uint32_t> table_buffers_;
  std::map<uint32_t, uint32_t> working_buffers_;
};

// One overload per logical node. `node` holds `operation`.
struct BuildArguments {
  PlanBuilder& builder;
  const PlanNode& node;
  const Request& request;
};

Subplan BuildNode(const Values& operation, const BuildArguments& arguments);
Subplan BuildNode(const TableScan& operation, const BuildArguments& arguments);
Subplan BuildNode(const VirtualTableScan& operation, const BuildArguments& arguments);
Subplan BuildNode(const SourceScan& operation, const BuildArguments& arguments);
Subplan BuildNode(const CommonTableScan& operation, const BuildArguments& arguments);
Subplan BuildNode(const FunctionScan& operation, const BuildArguments& arguments);
Subplan BuildNode(const Filter& operation, const BuildArguments& arguments);
Subplan BuildNode(const Project& operation, const BuildArguments& arguments);
Subplan BuildNode(const Aggregate& operation, const BuildArguments& arguments);
Subplan BuildNode(const Window& operation, const BuildArguments& arguments);
Subplan BuildNode(const Sort& operation, const BuildArguments& arguments);
Subplan BuildNode(const Distinct& operation, const BuildArguments& arguments);
Subplan BuildNode(const Limit& operation, const BuildArguments& arguments);
Subplan BuildNode(const LockRows& operation, const BuildArguments& arguments);
Subplan BuildNode(const Insert& operation, const BuildArguments& arguments);
Subplan BuildNode(const Update& operation, const BuildArguments& arguments);
Subplan BuildNode(const Delete& operation, const BuildArguments& arguments);
Subplan BuildNode(const BuildIndex& operation, const BuildArguments& arguments);
Subplan BuildNode(const Join& operation, const BuildArguments& arguments);
Subplan BuildNode(const SetOperation& operation, const BuildArguments& arguments);

// Returns one subplan of the rows of `inputs`, which have the same number of columns.
Subplan BuildAppend(PlanBuilder& builder, std::vector<Subplan> inputs,
                    std::vector<ColumnId> columns);

// If `node` finds its rows by the keys of a global index, builds it with `add_operators` in the
// request that reads `columns` of each row. `kind` joins that request's result to the entries.
std::optional<Subplan> BuildAtGlobalKey(PlanBuilder& builder, const PlanNode& node,
                                        const ColumnSet& columns, physical::ApplyKind kind,
                                        absl::FunctionRef<void(Subplan&)> add_operators);

// Adds `calls` for each run of adjacent rows that are equal in `keys`, and keeps only those keys.
void AddSortedAggregate(PlanBuilder& builder, Subplan& plan, const std::vector<ColumnId>& keys,
                        const std::vector<AggregateCall>& calls);

// Sorts `plan` on each of its nodes unless it is already in `order`, and requires that order.
void AddSort(PlanBuilder& builder, Subplan& plan, const Ordering& order,
             const std::optional<RowLimit>& limit = std::nullopt);

// Requires the longest prefix of `order` that `plan` has, and returns its length. Returns 0, and
// has no effect, if that is constant or `plan` does not yield its columns.
uint32_t RequirePresortedKeys(Subplan& plan, const Ordering& order);

// As AddSort(), but only if `plan` is in the order of at least the first keys, so that its first
// rows need little input. Otherwise it has no effect, and returns false.
bool TryKeepOrder(PlanBuilder& builder, Subplan& plan, const Ordering& order,
                  const std::optional<RowLimit>& limit = std::nullopt);

// Requires: `plan` has `keys` and `kept_columns`, as far as it defines them.
void AddDistinct(PlanBuilder& builder, Subplan& plan, const std::vector<ColumnId>& keys,
                 ColumnSet kept_columns);

// Returns those of `columns`, the result or an operand of `operation`, that it needs.
std::vector<ColumnId> SelectUsedColumns(const SetOperation& operation,
                                        const std::vector<ColumnId>& columns,
                                        const ColumnSet& requested_columns);

// Returns the columns of `keys`, and adds a projection for those that are not plain columns.
Ordering ComputeOrdering(PlanBuilder& builder, Subplan& plan, const std::vector<SortKey>& keys);

inline std::vector<Position> MakePositions(std::span<const ColumnId> columns) {
  return {columns.begin(), columns.end()};
}
std::vector<OrderedPosition> MakePositions(const Ordering& order);
Ordering MakeAscendingOrdering(std::span<const ColumnId> columns);

}  // namespace snapshard::sql
