#include "sql/planner/join_cardinality.h"

#include <algorithm>
#include <cmath>

namespace snapshard::sql {
namespace {

// Without a unique key on either side, the smaller side is assumed to have this many rows for each
// value. It is high, because such a join can multiply its input.
constexpr double kRowCountPerValue = 100;
// Of an equality beside a key, if its number of values is unknown. It often repeats the key's.
constexpr double kExtraEqualitySelectivity = 0.3;

}  // namespace

JoinCardinality::JoinCardinality(std::span<const RelationProfile> profiles,
                                 std::span<const JoinCondition> conditions,
                                 StatementAnalysis& analysis)
    : profiles_(profiles), analysis_(analysis) {
  for (const JoinCondition& condition : conditions) {
    const Expression& conjunct = *condition.conjunct;
    if (conjunct.kind != ExpressionKind::kComparison || conjunct.comparison != Comparison::kEqual)
      continue;
    const std::optional<ColumnId> left = GetColumn(conjunct.arguments[0]);
    const std::optional<ColumnId> right = GetColumn(conjunct.arguments[1]);
    if (!left || !right) continue;
    const ColumnId left_root = GetRepresentative(*left);
    const ColumnId right_root = GetRepresentative(*right);
    if (left_root != right_root)
      parents_[std::max(left_root, right_root)] = std::min(left_root, right_root);
  }
  for (const RelationProfile& profile : profiles) {
    for (const ColumnSet& key : profile.unique_keys) {
      if (key.size() != 1) continue;
      double& count = distinct_counts_[GetRepresentative(*key.begin())];
      count = std::max(count, profile.GetDomainSize(key, analysis));
    }
  }
}

ColumnId JoinCardinality::GetRepresentative(ColumnId column) const {
  for (auto entry = parents_.find(column); entry != parents_.end(); entry = parents_.find(column))
    column = entry->second;
  return column;
}

std::optional<ColumnSet> JoinCardinality::FindCoveredKey(const RelationProfile& profile,
                                                         const ColumnSet& classes) const {
  for (const ColumnSet& key : profile.unique_keys) {
    ColumnSet joined_columns;
    bool is_covered = true;
    for (const ColumnId column : key) {
      if (classes.contains(GetRepresentative(column))) {
        joined_columns.insert(column);
      } else {
        is_covered &= profile.constant_columns.contains(column);
      }
    }
    if (is_covered && !joined_columns.empty()) return joined_columns;
  }
  return std::nullopt;
}

double JoinCardinality::GetJoinSelectivity(const std::vector<bool>& is_joined, size_t right_index,
                                           const ColumnSet& right_columns,
                                           const Conjuncts& conjuncts) const {
  ColumnSet classes;
  Conjuncts others;
  bool has_equality = false;
  for (const ExpressionPtr& conjunct : conjuncts) {
    const std::optional<EqualityKey> key = analysis_.SplitEquality(conjunct, right_columns);
    has_equality |= key.has_value();
    if (!key) {
      others.push_back(conjunct);
    } else if (const std::optional<ColumnId> column = GetColumn(key->inside)) {
      classes.insert(GetRepresentative(*column));
    } else if (const std::optional<ColumnId> outside_column = GetColumn(key->outside)) {
      classes.insert(GetRepresentative(*outside_column));
    }
  }
  double selectivity = GetSelectivity(others);
  if (!has_equality) return selectivity;

  // The largest domain of a covered key, on either side, decides.
  double domain_size = 0;
  double left_row_count = 0;
  ColumnSet domain_key;
  for (size_t index = 0; index < profiles_.size(); ++index) {
    if (!is_joined[index] && index != right_index) continue;
    const RelationProfile& profile = profiles_[index];
    if (is_joined[index]) left_row_count = std::max(left_row_count, profile.table_row_count);
    std::optional<ColumnSet> key = FindCoveredKey(profile, classes);
    const double size = key ? profile.GetDomainSize(*key, analysis_) : 0;
    if (size <= domain_size) continue;
    domain_size = size;
    domain_key = *std::move(key);
  }
  for (const ColumnId column : domain_key) classes.erase(GetRepresentative(column));
  bool has_unknown_class = classes.empty();
  for (const ColumnId column : classes) {
    const auto entry = distinct_counts_.find(column);
    if (entry != distinct_counts_.end()) {
      selectivity /= entry->second;
    } else {
      has_unknown_class = true;
      if (domain_size > 0) selectivity *= kExtraEqualitySelectivity;
    }
  }
  if (domain_size > 0) return selectivity / domain_size;
  if (!has_unknown_class) return selectivity;
  const double smaller_row_count = std::min(left_row_count, profiles_[right_index].table_row_count);
  return selectivity /
         std::max(smaller_row_count / kRowCountPerValue, std::sqrt(smaller_row_count));
}

}  // namespace snapshard::sql
