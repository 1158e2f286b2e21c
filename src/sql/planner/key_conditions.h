#pragma once

#include <vector>

#include "sql/expression/implication.h"
#include "sql/planner/analysis.h"

namespace snapshard::sql {

// A comparison of expressions on one table with values that are known before its scan starts.
struct KeyCondition {
  size_t conjunct_index = 0;
  Comparison comparison = Comparison::kEqual;
  // Several for a row comparison.
  std::vector<ExpressionPtr> keys;
  std::vector<ExpressionPtr> values;
  bool is_array = false;  // The key equals an element of the value.
  bool is_null = false;   // IS NULL. The comparison is kEqual, and the value NULL.
  bool is_exact = true;   // Otherwise the conjunct implies it, and must still be evaluated.
};

// Requires: `elements` is not empty.
ExpressionPtr MakeKeyArray(std::vector<ExpressionPtr> elements);

std::vector<KeyCondition> FindKeyConditions(const Conjuncts& conjuncts,
                                            const ColumnSet& table_columns,
                                            StatementAnalysis& analysis);

}  // namespace snapshard::sql
