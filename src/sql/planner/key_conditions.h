#pragma once

#include <vector>

#include "sql/expression/implication.h"
#include "sql/planner/analysis.h"
#include "sql/types/index_terms.h"

namespace snapshard::sql {

// A comparison of expressions on one table with values that are known before its scan starts.
struct KeyCondition {
  size_t conjunct_index = 0;
  Comparison comparison = Comparison::kEqual;
  // Several for a row comparison.
  std::vector<ExpressionPtr> keys;
  std::vector<ExpressionPtr> values;
  bool is_array = false;  // The key equals an element of the value.
  // IS NULL, or with the comparison kNotEqual IS NOT NULL. The value is NULL.
  bool is_null = false;
  bool is_exact = true;  // Otherwise the conjunct implies it, and must still be evaluated.
};

// The same for an operator that a GIN index supports.
struct TermCondition {
  ExpressionPtr key;
  TermOperator term_operator = TermOperator::kContains;
  ExpressionPtr operand;
};

// Returns a key or the predicate of an index of `source` in the form that a query has.
ExpressionPtr BindIndexExpression(const ExpressionPtr& expression, const TableReference& source);

// Requires: `elements` is not empty.
ExpressionPtr MakeKeyArray(std::vector<ExpressionPtr> elements);

std::vector<KeyCondition> FindKeyConditions(const Conjuncts& conjuncts,
                                            const ColumnSet& table_columns,
                                            StatementAnalysis& analysis);

std::optional<TermCondition> FindTermCondition(const Expression& conjunct,
                                               const ColumnSet& table_columns,
                                               StatementAnalysis& analysis);

}  // namespace snapshard::sql
