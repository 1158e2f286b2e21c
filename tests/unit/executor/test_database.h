#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "sql/binder/binder.h"
#include "sql/executor/execution.h"
#include "sql/parser/ast.h"
#include "sql/planner/row_counts.h"
#include "unit/executor/memory_cluster.h"

namespace snapshard::sql {

struct PreparedQuery {
  std::shared_ptr<const ExecutablePlan> plan;
  Row parameters;
  std::vector<ResultColumn> columns;
  bool returns_rows = false;
};

// Runs SQL text on a MemoryCluster, each statement as a transaction of its own.
class TestDatabase final : private VirtualTableSource {
 public:
  explicit TestDatabase(GroupId group_count, size_t memory_budget_bytes = size_t{64} << 20);

  // Returns the result of the last statement: one line per row with "|" between the values, or the
  // affected row count, or the first error. `parameters` are in text format.
  std::string Run(std::string_view text, const std::vector<std::string>& parameters = {});
  // Uses the catalog of the last Run().
  Result<PreparedQuery> Prepare(std::string_view text, const std::vector<std::string>& parameters);
  std::unique_ptr<Execution> Start(const PreparedQuery& query, Transaction& transaction);

  // The planner gets these counts in turn for the tables of each join, whatever their real sizes.
  void SetRowCounts(std::vector<double> row_counts) { row_counts_ = std::move(row_counts); }
  void SetMinParallelRowCount(uint32_t row_count) { options_.min_parallel_row_count = row_count; }
  // Makes the planner use a sample by which each table has that many rows, all of them NULL.
  void SetSampledRowCount(double row_count) { sampled_row_count_ = row_count; }
  void SetMaxWriteCount(int64_t write_count) { options_.max_write_count = write_count; }
  MemoryCluster& GetCluster() { return cluster_; }
  // The output of EXPLAIN for the last statement.
  const std::string& GetLastPlan() const { return last_plan_; }

 private:
  Task<Result<std::vector<Row>>> ReadVirtualTable(std::string_view name) override;
  Result<std::string> RunStatement(const ast::Statement& statement,
                                   const std::vector<std::string>& parameters);
  Result<PreparedQuery> PrepareQuery(const ast::Statement& statement,
                                     const std::vector<std::string>& parameters);
  Result<std::string> RunQuery(const PreparedQuery& query, Transaction& transaction);

  MemoryCluster cluster_;
  size_t memory_budget_bytes_;
  std::shared_ptr<const Catalog> catalog_;
  AccessContext access_{.role = "test", .is_administrator = true};
  std::string last_plan_;
  std::vector<double> row_counts_ = {0};
  double sampled_row_count_ = 0;
  PlannerOptions options_;
};

}  // namespace snapshard::sql
