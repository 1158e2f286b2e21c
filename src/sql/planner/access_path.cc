#include "sql/planner/access_path.h"

#include <cmath>

#include "sql/expression/evaluator.h"
#include "sql/planner/key_conditions.h"
#include "sql/planner/late_evaluation.h"

namespace snapshard::sql {
namespace {

constexpr double kHashedTableRowCount = 1e6;
constexpr double kReplicatedTableRowCount = 1e3;
constexpr double kFirstKeyRowCount = 100;
// Each key column after the first that a prefix leaves open multiplies its rows, up to a limit at
// which a look-up still counts as cheap.
constexpr double kOpenKeyValueCount = 30;
constexpr double kMaxPrefixRowCount = 400;
constexpr double kArrayElementCount = 10;
constexpr double kBoundSelectivity = 0.1;
constexpr double kPartialIndexSelectivity = 0.01;
constexpr double kLimitFraction = 0.001;
// Only a unique key proves that there are fewer rows.
constexpr double kMinGuessedRowCount = 10;
constexpr double kRowFetchCost = 4;
constexpr double kBroadcastCost = 50;

class PathBuilder {
 public:
  PathBuilder(const TableReference& source, const Conjuncts& conjuncts,
              const OrderPreference& preference, StatementAnalysis& analysis)
      : source_(source),
        table_(*source.table),
        conjuncts_(conjuncts),
        preference_(preference),
        conditions_(FindKeyConditions(conjuncts, {source.columns.begin(), source.columns.end()},
                                      analysis)) {}

  // `index` is null for a table without a clustered index. `row_count` is that of the table.
  std::optional<AccessPath> BuildPath(const IndexDefinition* index, double row_count) {
    AccessPath path{
        .scan = {.storage_id = table_.storage_id, .table = source_.table, .index = index}};
    is_consumed_.assign(conjuncts_.size(), false);
    keys_.clear();
    if (index != nullptr) {
      if (index->predicate) {
        const ExpressionPtr predicate =
            FoldConstants(BindToColumns(index->GetQueryPredicate(), source_.columns));
        if (!ImpliesPredicate(conjuncts_, predicate)) return std::nullopt;
        row_count *= kPartialIndexSelectivity;
      }
      row_count = ApplyIndex(*index, row_count, path);
    }
    for (size_t position = 0; position < conjuncts_.size(); ++position) {
      if (!is_consumed_[position]) path.remaining_conjuncts.push_back(conjuncts_[position]);
    }
    for (const KeyCondition& condition : conditions_) {
      const std::optional<ColumnId> column = GetColumn(condition.keys[0]);
      if (column && IsEquality(condition, false)) path.constant_columns.insert(*column);
    }
    const bool is_global = index != nullptr && index->is_global;
    path.route = ChooseRoute(is_global ? keys_[0] : GetDistributionKey());
    const bool is_ordered = index != nullptr && !is_global && ChooseDirection(*index, path);
    if (table_.IsPartitioned()) AddPartitions(is_ordered && !preference_.order.empty(), path);

    path.estimate.row_count = ApplySelectivity(row_count, path.remaining_conjuncts);
    double scanned_count = row_count;
    if (is_ordered && preference_.has_limit) {
      scanned_count =
          std::max(row_count * kLimitFraction, std::min(row_count, kMinGuessedRowCount));
    }
    path.estimate.cost =
        scanned_count * (index == nullptr || index->is_clustered ? 1 : kRowFetchCost) +
        (path.route.kind == RouteKind::kAllGroups ? kBroadcastCost : 0);
    return path;
  }

 private:
  static bool IsEquality(const KeyCondition& condition, bool is_array) {
    return condition.comparison == Comparison::kEqual && condition.is_array == is_array;
  }

  const KeyCondition* FindEquality(const ExpressionPtr& key, bool allows_array) const {
    for (const bool is_array : {false, true}) {
      for (const KeyCondition& condition : conditions_) {
        if (IsEquality(condition, is_array) && IsSameKey(condition.keys[0], key)) return &condition;
      }
      if (!allows_array) break;
    }
    return nullptr;
  }

  ExpressionPtr GetDistributionKey() const {
    if (table_.IsReplicated()) return nullptr;
    const ColumnPosition position = *table_.distribution_column;
    return MakeColumn(source_.columns[position], table_.columns[position].type);
  }

  Route ChooseRoute(const ExpressionPtr& key) const {
    if (!key) return {.kind = RouteKind::kAnyReplica};
    const KeyCondition* condition = FindEquality(key, true);
    if (condition == nullptr) return {.kind = RouteKind::kAllGroups};
    return {condition->is_array ? RouteKind::kKeyArray : RouteKind::kKey, condition->values[0]};
  }

  void AddPartitions(bool is_ordered, AccessPath& path) const {
    PartitionScan& scan =
        path.scan.partitions.emplace(ListPartitionStorage(table_, path.scan.index));
    scan.is_ordered = is_ordered;
    if (!is_ordered) path.order.clear();
    for (const KeyCondition& condition : conditions_) {
      if (condition.keys.size() == 1 &&
          GetColumn(condition.keys[0]) == source_.columns[*table_.partition_column])
        scan.conditions.push_back({condition.comparison, condition.values[0], condition.is_array});
    }
  }

  // Returns the number of rows in the range.
  double ApplyIndex(const IndexDefinition& index, double row_count, AccessPath& path) {
    physical::Scan& scan = path.scan;
    scan.storage_id = index.storage_id;
    scan.fetches_rows = !index.is_clustered && !index.is_global;
    for (const IndexKey& key : index.keys) {
      keys_.push_back(
          FoldConstants(BindToColumns(index.GetQueryKey(keys_.size()), source_.columns)));
      scan.key_orders.push_back(key.order);
    }
    for (const ExpressionPtr& key : keys_) {
      const KeyCondition* condition = FindEquality(key, !scan.array_index);
      if (condition == nullptr) break;
      if (condition->is_array) scan.array_index = scan.prefix.size();
      scan.prefix.push_back(condition->values[0]);
      if (condition->is_exact) is_consumed_[condition->conjunct_index] = true;
      row_count = std::clamp(row_count / kFirstKeyRowCount, kMinGuessedRowCount, kFirstKeyRowCount);
    }
    scan.is_point = index.is_unique && scan.prefix.size() == keys_.size();
    if (scan.is_point) {
      row_count = 1;
    } else if (!scan.prefix.empty()) {
      const auto open_key_count =
          static_cast<double>(keys_.size() - scan.prefix.size() - (index.is_unique ? 1 : 0));
      row_count =
          std::min(row_count * std::pow(kOpenKeyValueCount, open_key_count), kMaxPrefixRowCount);
    }
    if (scan.array_index) row_count *= kArrayElementCount;
    if (scan.prefix.size() < keys_.size()) {
      for (const bool is_lower : {true, false}) {
        if (ApplyBound(is_lower, scan)) row_count = std::max(row_count * kBoundSelectivity, 5.0);
      }
    }
    return row_count;
  }

  // Uses the bound that covers the most key columns. Returns false if there is none.
  bool ApplyBound(bool is_lower, physical::Scan& scan) {
    const Comparison exclusive = is_lower ? Comparison::kGreater : Comparison::kLess;
    const Comparison inclusive = is_lower ? Comparison::kGreaterOrEqual : Comparison::kLessOrEqual;
    const size_t first = scan.prefix.size();
    physical::Scan::Bound& bound = is_lower ? scan.lower : scan.upper;
    const KeyCondition* best = nullptr;
    for (const KeyCondition& condition : conditions_) {
      if (condition.comparison != exclusive && condition.comparison != inclusive) continue;
      size_t count = 0;
      while (count < condition.keys.size() && first + count < keys_.size() &&
             IsSameKey(condition.keys[count], keys_[first + count]) &&
             scan.key_orders[first + count].is_descending == scan.key_orders[first].is_descending) {
        ++count;
      }
      if (count <= bound.values.size()) continue;
      bound.values.assign(condition.values.begin(), condition.values.begin() + count);
      bound.is_inclusive = condition.comparison == inclusive;
      best = &condition;
    }
    if (best != nullptr && best->is_exact) is_consumed_[best->conjunct_index] = true;
    return best != nullptr;
  }

  // Sets the order of `path`, and returns whether it is the preferred one.
  bool ChooseDirection(const IndexDefinition& index, AccessPath& path) const {
    if (preference_.order.empty()) {
      path.order = GetIndexOrder(index, path.scan, false);
      return false;
    }
    for (const bool is_reverse : {false, true}) {
      path.order = GetIndexOrder(index, path.scan, is_reverse);
      path.scan.is_reverse = is_reverse;
      if (SatisfiesOrder(path.order, path.constant_columns, preference_.order)) return true;
    }
    path.order = GetIndexOrder(index, path.scan, false);
    path.scan.is_reverse = false;
    return false;
  }

  Ordering GetIndexOrder(const IndexDefinition& index, const physical::Scan& scan,
                         bool is_reverse) const {
    std::vector<IndexKey> keys = index.keys;
    const IndexDefinition* clustered_index = table_.FindClusteredIndex();
    if (!index.is_unique && clustered_index != nullptr) {
      keys.insert(keys.end(), clustered_index->keys.begin(), clustered_index->keys.end());
    }
    Ordering order;
    for (size_t position = 0; position < keys.size(); ++position) {
      const std::optional<ColumnPosition> column = keys[position].GetColumn();
      if (!column && position < scan.prefix.size() && position != scan.array_index) continue;
      if (!column) break;
      OrderedColumn& key = order.emplace_back(
          source_.columns[*column], SortOrder{keys[position].order.is_descending != is_reverse,
                                              keys[position].order.is_nulls_first != is_reverse});
      // Without NULLs, the rows satisfy either placement of them.
      const auto preferred =
          std::ranges::find(preference_.order, key.column, &OrderedColumn::column);
      if (table_.columns[*column].is_not_null && preferred != preference_.order.end()) {
        key.order.is_nulls_first = preferred->order.is_nulls_first;
      }
    }
    return order;
  }

  const TableReference& source_;
  const TableDefinition& table_;
  const Conjuncts& conjuncts_;
  const OrderPreference& preference_;
  std::vector<KeyCondition> conditions_;
  // These belong to the path that is being built.
  std::vector<ExpressionPtr> keys_;
  std::vector<bool> is_consumed_;
};

// Whether `path` looks up every key that `other` does, and more. Its range is then a part of the
// other's, whatever their guessed sizes are.
bool NarrowsRange(const AccessPath& path, const AccessPath& other) {
  return !other.scan.is_point && path.scan.prefix.size() > other.scan.prefix.size() &&
         !path.scan.array_index && !path.scan.index->is_global &&
         std::ranges::all_of(path.remaining_conjuncts, [&](const ExpressionPtr& conjunct) {
           return std::ranges::count(other.remaining_conjuncts, conjunct) > 0;
         });
}

}  // namespace

AccessPath ChooseAccessPath(const TableReference& source, const Conjuncts& conjuncts,
                            const OrderPreference& preference, StatementAnalysis& analysis) {
  PathBuilder builder(source, conjuncts, preference, analysis);
  // The choice ignores the measured count, so that a table that has grown since keeps its index.
  const double guessed_count =
      source.table->IsReplicated() ? kReplicatedTableRowCount : kHashedTableRowCount;
  AccessPath best = *builder.BuildPath(source.table->FindClusteredIndex(), guessed_count);
  for (const IndexDefinition& index : source.table->indexes) {
    if (index.is_clustered || index.state != BuildState::kValid || !index.HasEntries()) continue;
    std::optional<AccessPath> path = builder.BuildPath(&index, guessed_count);
    if (!path) continue;
    const bool loses_early_stop =
        preference.has_limit &&
        !SatisfiesOrder(path->order, path->constant_columns, preference.order);
    if (path->estimate.cost < best.estimate.cost ||
        (!loses_early_stop && NarrowsRange(*path, best))) {
      best = *std::move(path);
    }
  }
  const RowCounts& row_counts = analysis.GetTableRowCounts();
  if (const auto entry = row_counts.find(source.table->storage_id); entry != row_counts.end())
    best.estimate = builder.BuildPath(best.scan.index, entry->second)->estimate;
  return best;
}

std::vector<Conjuncts> SplitIndexedDisjunction(const TableReference& source,
                                               const Conjuncts& conjuncts, const AccessPath& path,
                                               StatementAnalysis& analysis) {
  constexpr size_t kMaxBranchCount = 8;
  const auto disjunction = std::ranges::find(conjuncts, ExpressionKind::kOr, &Expression::kind);
  if (!path.scan.prefix.empty() || disjunction == conjuncts.end() ||
      (*disjunction)->arguments.size() > kMaxBranchCount ||
      (*disjunction)->Has(Expression::kVolatile)) {
    return {};
  }
  // Each scan keeps the written order, in which a conjunct can guard the later ones.
  Conjuncts exclusions;  // Reject the rows of the earlier branches.
  std::vector<Conjuncts> scans;
  for (const ExpressionPtr& branch : (*disjunction)->arguments) {
    Conjuncts& scan = scans.emplace_back(conjuncts.begin(), disjunction);
    std::ranges::move(SplitConjuncts(branch), std::back_inserter(scan));
    scan.insert(scan.end(), disjunction + 1, conjuncts.end());
    const auto branch_start = scan.begin() + (disjunction - conjuncts.begin());
    scan.insert(MayNeedGuard(*branch, analysis) ? branch_start : scan.end(), exclusions.begin(),
                exclusions.end());
    if (ChooseAccessPath(source, scan, {}, analysis).scan.prefix.empty()) return {};
    exclusions.push_back(MakeNot(MakeBooleanTest(branch, true)));
  }
  return scans;
}

double ApplySelectivity(double row_count, const Conjuncts& conjuncts) {
  double result = row_count;
  for (const ExpressionPtr& conjunct : conjuncts) {
    const bool is_equality =
        (conjunct->kind == ExpressionKind::kComparison || conjunct->kind == ExpressionKind::kAny) &&
        conjunct->comparison == Comparison::kEqual;
    result *= is_equality ? 0.02 : 0.3;
  }
  return std::max(result, std::min(row_count, kMinGuessedRowCount));
}

}  // namespace snapshard::sql
