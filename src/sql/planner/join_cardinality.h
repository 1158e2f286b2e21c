#pragma once

#include <map>
#include <span>
#include <vector>

#include "sql/planner/join_search.h"
#include "sql/planner/relation_profile.h"

namespace snapshard::sql {

// Estimates joins from row counts and unique keys. It assumes that a column which is compared with
// a unique key references it, and that values are uniform and independent.
class JoinCardinality {
 public:
  // The arguments outlive it.
  JoinCardinality(std::span<const RelationProfile> profiles,
                  std::span<const JoinCondition> conditions, StatementAnalysis& analysis);

  // Returns the share of the pairs of rows that satisfy `conjuncts`, which join the relation at
  // `right_index`, with `right_columns`, to those for which `is_joined` is set.
  double GetJoinSelectivity(const std::vector<bool>& is_joined, size_t right_index,
                            const ColumnSet& right_columns, const Conjuncts& conjuncts) const;

 private:
  // Columns that equalities connect have the same representative.
  ColumnId GetRepresentative(ColumnId column) const;
  // If `classes`, a set of representatives, and the constants of `profile` cover one of its unique
  // keys, returns that key without the constants that are not in `classes`.
  std::optional<ColumnSet> FindCoveredKey(const RelationProfile& profile,
                                          const ColumnSet& classes) const;

  std::span<const RelationProfile> profiles_;
  StatementAnalysis& analysis_;
  std::map<ColumnId, ColumnId> parents_;
  std::map<ColumnId, double> distinct_counts_;  // By representative, if a key of one column has it.
};

}  // namespace snapshard::sql
