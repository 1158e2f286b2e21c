#pragma once

// Recognizes the fragments that only add amounts to the reservable columns of one row.

#include <memory>
#include <optional>
#include <vector>

#include "sql/executor/executable_plan.h"
#include "txn/row_increment.h"

namespace snapshard::sql {

// In its expressions, a column reference holds a position in the table. The values for which one of
// its conditions or of the table's constraints holds are a convex set in the reservable columns, so
// the corners of a range decide for all of it.
struct IncrementPlan {
  struct Assignment {
    ColumnPosition position = 0;
    ExpressionPtr value;
    ExpressionPtr amount;  // Null unless the column is reservable. It references no column.
    bool is_subtraction = false;
  };

  bool AssignsColumn(ColumnPosition position) const {
    return std::ranges::count(assignments, position, &Assignment::position) > 0;
  }
  // Whether the indexes and constraints of `table`, which has the rows, let increments commute.
  bool AcceptsTable(const TableDefinition& table) const;

  physical::Scan lookup;
  physical::WriteRow write;
  std::vector<ExpressionPtr> conditions;
  std::vector<Assignment> assignments;
  RowIncrement::Footprint footprint;  // Without terms.
};

// Returns null unless `fragment` is such an update.
std::shared_ptr<const IncrementPlan> PlanIncrement(const FragmentPlan& fragment);

// The number of fractional digits of a CounterAmount for a column of `type`.
int GetCounterScale(Type type);

}  // namespace snapshard::sql
