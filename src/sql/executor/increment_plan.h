#pragma once

// Recognizes the fragments that only add amounts to the reservable columns of rows with given keys.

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
    ExpressionPtr amount;  // Null unless it is reservable. Its columns are those of the row key.
    bool is_subtraction = false;
  };

  bool AssignsColumn(ColumnPosition position) const {
    return std::ranges::count(assignments, position, &Assignment::position) > 0;
  }
  // Whether the indexes and constraints of `table`, which has the rows, let increments commute.
  bool AcceptsTable(const TableDefinition& table) const;

  // The search of INSERT ... ON CONFLICT DO UPDATE.
  struct ConflictSearch {
    ObjectId index_id = 0;
    std::vector<std::pair<ColumnPosition, ExpressionPtr>> proposed_values;
  };

  physical::Scan lookup;  // Of one key, or of a list of row keys. Unused with `conflict_search`.
  std::optional<ConflictSearch> conflict_search;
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
