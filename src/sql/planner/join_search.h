#pragma once

// Finds the cheapest left-deep order of a set of inner joins.

#include <span>
#include <vector>

#include "sql/planner/access_path.h"

namespace snapshard::sql {

struct JoinRelation {
  PlanNode node;
  ColumnSet columns;
  ColumnSet lateral_columns;  // Of other relations.
  Estimate estimate;
};

struct JoinCondition {
  ExpressionPtr conjunct;
  ColumnSet columns;  // Of the relations.
};

struct JoinStep {
  size_t relation_index = 0;
  double row_count = 0;  // Of the joins up to this one.
  double unfiltered_row_count = 0;
};

// Returns each relation once. An order that starts with the relation of `order_columns` is
// preferred, because a LIMIT then needs look-ups only for its first rows.
std::vector<JoinStep> SearchJoinOrder(std::span<const JoinRelation> relations,
                                      std::span<const JoinCondition> conditions,
                                      const ColumnSet& order_columns, StatementAnalysis& analysis);

}  // namespace snapshard::sql
