#pragma once

#include <deque>
#include <span>

#include "sql/planner/key_conditions.h"
#include "sql/planner/table_sample.h"
#include "sql/planner/value_tests.h"

namespace snapshard::sql {

// The input and the output of planning for one execution's values.
struct Specialization {
  // Records its test, so the plan may rely on the result. Requires: IsParameterExpression().
  TruthTest::Outcome EvaluateCondition(ExpressionPtr condition) {
    return tests.RunAndRecord(TruthTest{std::move(condition)}, context);
  }

  std::vector<ScannedTable> tables;  // Each has a sample.
  EvaluationContext context;
  ValueTests tests;  // Set by the planner.
};

struct Selectivity {
  double fraction = 1;
  // A value is that of an outer row or a subquery, or may not be compared with the sample.
  bool has_unknown_value = false;
};

// Estimates the conditions of one statement from the samples of its tables.
class Statistics {
 public:
  // Requires: the statement of `analysis` is normalized.
  Statistics(Specialization& specialization, StatementAnalysis& analysis,
             const PlannerOptions& options);

  const PlannerOptions& GetOptions() const { return options_; }
  // Returns null for a table that the statement does not name, such as that of a foreign key.
  const TableSample* FindSample(const TableReference& source) const;

  // The share of the rows with `columns` that satisfy `conjuncts`.
  Selectivity EstimateConjuncts(const Conjuncts& conjuncts, const ColumnSet& columns);
  Selectivity EstimateConditions(std::span<const KeyCondition* const> conditions);
  Selectivity EstimateTermCondition(const TermCondition& condition);
  // The share of the rows that a partial index has.
  double EstimatePredicate(const TableReference& source, const IndexDefinition& index) const;
  // Returns nothing unless `key` is a column or an index key of a sampled table.
  std::optional<double> CountDistinctValues(const ExpressionPtr& key) const;

  // Each of these records its test, so the plan may rely on the result.
  TruthTest::Outcome EvaluateCondition(ExpressionPtr condition) {
    return specialization_.EvaluateCondition(std::move(condition));
  }
  // Whether `conjuncts` imply `predicate` with the values of their parameters.
  bool ImpliesWithParameters(const Conjuncts& conjuncts, const ExpressionPtr& predicate);
  std::optional<double> CountLimitedRows(const Limit& limit);

 private:
  struct Source {
    TableReference reference;
    const ScannedTable* table = nullptr;
  };
  struct Key {
    std::shared_ptr<const ValueDistribution> distribution;
    const ScannedTable* table = nullptr;
  };

  std::optional<Key> FindKey(const ExpressionPtr& expression, bool counts_terms = false) const;
  // `conditions` restrict `key`. Raises `max_row_count` to the size of each table that it joins.
  Selectivity EstimateKey(const Key& key, std::span<const KeyCondition* const> conditions,
                          double& max_row_count);
  std::optional<double> RunSelectivityTest(const Key& key, SelectivityTest test);
  // For a conjunct that gives no condition on a sampled key.
  Selectivity EstimateOtherConjunct(const ExpressionPtr& conjunct, const ColumnSet& columns);

  Specialization& specialization_;
  StatementAnalysis& analysis_;
  const PlannerOptions& options_;
  std::deque<Source> sources_;
  HashMap<ColumnId, std::pair<const Source*, ColumnPosition>> column_sources_;
};

}  // namespace snapshard::sql
