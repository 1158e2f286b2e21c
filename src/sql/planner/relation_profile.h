#pragma once

// What join ordering knows about the keys and the placement of one of its inputs.

#include <vector>

#include "sql/planner/join_cost.h"

namespace snapshard::sql {

struct RelationProfile {
  // Returns the number of rows among which equalities on `columns` select. Conditions on those
  // columns alone also hold on the other side of a join, so they reduce it; others do not.
  double GetDomainSize(const ColumnSet& columns, StatementAnalysis& analysis) const;

  double row_count = 0;  // Unlike an Estimate's, it can be a guess of fewer than 10 rows.
  Conjuncts filters;
  ColumnSet constant_columns;
  std::vector<ColumnSet> unique_keys;
  Placement placement = Placement::kCoordinator;
  ColumnSet distribution_columns;
  double table_row_count = 0;  // Of the table or the join that it filters, or else `row_count`.
};

RelationProfile ProfileRelation(const PlanNode& node, Estimate estimate,
                                StatementAnalysis& analysis);

// Whether every table of `node` has a row count.
bool IsMeasured(const PlanNode& node, const StatementAnalysis& analysis);

// Whether `node` may be sent to all groups if it is small enough by its estimate.
bool AllowsBroadcast(const PlanNode& node, StatementAnalysis& analysis);

}  // namespace snapshard::sql
