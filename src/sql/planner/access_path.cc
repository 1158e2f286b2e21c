#include "sql/planner/access_path.h"

#include <cmath>

#include "common/cluster_version.h"
#include "sql/planner/key_conditions.h"
#include "sql/planner/late_evaluation.h"
#include "sql/planner/statistics.h"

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
// An index for IS NULL costs less than a whole table, but more than any other key condition.
constexpr double kNullSelectivity = 0.2;
constexpr double kOrderPrefixFraction =
    0.02;  // Read for a LIMIT, if only the first keys are ordered.
constexpr double kPartialIndexSelectivity = 0.01;
constexpr double kTermSelectivity = 0.001;
constexpr double kLimitFraction = 0.001;
// Only a unique key proves that there are fewer rows.
constexpr double kMinGuessedRowCount = 10;
constexpr double kRowFetchCost = 4;
constexpr double kBroadcastCost = 50;

// These apply with statistics, and are in scanned rows.
constexpr double kGroupSeekCost = 16;
constexpr double kComparisonCost = 0.5;
// The fetch of a row through an index costs more once a group's part of the table exceeds its
// cache.
constexpr double kCachedFetchCost = 8;
constexpr double kMaxFetchCost = 200;
constexpr double kCachedTableSizeBytes = 128 << 20;
// The matches of a filter can cluster at the end of a range, so a scan under a LIMIT is charged
// this share of its range too.
constexpr double kLateMatchRisk = 0.001;
constexpr double kMinRisklessSelectivity = 0.9;
// A look-up of an unknown value costs at most this share of a table scan: the value can be rare.
constexpr double kMaxUnknownKeyCostShare = 0.04;
// An entry is read as fast as a row, but only a table scan runs in parallel.
constexpr double kIndexEntryCost = 3;

// Returns the cost of reading one row with `scan`. `table_size_bytes` are those on one group.
double GetEntryCost(const physical::Scan& scan, double table_size_bytes) {
  if (scan.index == nullptr || scan.index->is_clustered) return 1;
  if (!scan.fetches_rows && !scan.index->is_global) return kIndexEntryCost;
  return std::clamp(kCachedFetchCost * table_size_bytes / kCachedTableSizeBytes, kCachedFetchCost,
                    kMaxFetchCost);
}

class PathBuilder {
 public:
  PathBuilder(const TableReference& source, const Conjuncts& conjuncts,
              const OrderPreference& preference, StatementAnalysis& analysis)
      : source_(source),
        table_(*source.table),
        conjuncts_(conjuncts),
        preference_(preference),
        analysis_(analysis),
        statistics_(analysis.GetStatistics()),
        conditions_(FindKeyConditions(conjuncts, {source.columns.begin(), source.columns.end()},
                                      analysis)) {}

  // `index` is null for a table without a clustered index. The estimate follows from `sample`, or
  // if that is null from `row_count`, which is that of the table.
  std::optional<AccessPath> BuildPath(const IndexDefinition* index, double row_count,
                                      const TableSample* sample = nullptr) {
    AccessPath path{
        .scan = {.storage_id = table_.storage_id, .table = source_.table, .index = index}};
    used_conditions_.clear();
    is_consumed_.assign(conjuncts_.size(), false);
    keys_.clear();
    term_selectivity_ = {};
    if (index != nullptr) {
      if (index->predicate) {
        const ExpressionPtr predicate = BindIndexExpression(index->GetQueryPredicate(), source_);
        if (!ImpliesPredicate(conjuncts_, predicate) &&
            (statistics_ == nullptr || !statistics_->ImpliesWithParameters(conjuncts_, predicate)))
          return std::nullopt;
        row_count *= kPartialIndexSelectivity;
      }
      if (!index->IsInverted()) {
        row_count = ApplyIndex(*index, row_count, path);
      } else if (ApplyInvertedIndex(*index, sample != nullptr, path.scan)) {
        row_count = std::max(row_count * kTermSelectivity, kMinGuessedRowCount);
      } else {
        return std::nullopt;
      }
    }
    for (size_t position = 0; position < conjuncts_.size(); ++position) {
      if (!is_consumed_[position]) path.remaining_conjuncts.push_back(conjuncts_[position]);
    }
    for (const KeyCondition& condition : conditions_) {
      const std::optional<ColumnId> column = GetColumn(condition.keys[0]);
      if (column && condition.comparison == Comparison::kEqual && !condition.is_array)
        path.constant_columns.insert(*column);
    }
    const bool is_global = index != nullptr && index->is_global;
    path.route = ChooseRoute(is_global ? keys_[0] : GetDistributionKey());
    const IndexDefinition* order_index = FindOrderIndex(path, sample != nullptr);
    const bool can_order = order_index != nullptr;
    const bool is_ordered = can_order && ChooseDirection(*order_index, preference_.order, path);
    const bool has_order_prefix =
        can_order && !is_ordered && preference_.accepts_order_prefix &&
        ChooseDirection(*order_index, GetOrderPrefix(path.constant_columns), path);
    if (is_global && path.route.kind != RouteKind::kKey && !is_ordered && !has_order_prefix)
      path.order.clear();  // It would cost a merge.
    if (table_.IsPartitioned()) AddPartitions(is_ordered || has_order_prefix, path);

    // A unique key keeps its fetch, by which a statement that locks the row reads it.
    if (preference_.needs_only_row_count && path.remaining_conjuncts.empty() && !path.scan.is_point)
      path.scan.fetches_rows = false;
    if (sample != nullptr) {
      EstimateFromSample(*sample, is_ordered, has_order_prefix, path);
      return path;
    }
    path.estimate.row_count = ApplySelectivity(row_count, path.remaining_conjuncts);
    double scanned_count = row_count;
    if ((is_ordered && preference_.has_limit) ||
        (has_order_prefix && analysis_.AssumesSelectiveConditions())) {
      scanned_count = std::max(row_count * (is_ordered ? kLimitFraction : kOrderPrefixFraction),
                               std::min(row_count, kMinGuessedRowCount));
    }
    path.estimate.cost =
        scanned_count * (index == nullptr || index->is_clustered ? 1 : kRowFetchCost) +
        (path.route.kind == RouteKind::kAllGroups ? kBroadcastCost : 0);
    return path;
  }

 private:
  // Returns the index whose order the rows of `path` have, or null.
  const IndexDefinition* FindOrderIndex(const AccessPath& path, bool is_sampled) const {
    if (path.scan.term_search)
      return table_.IsPartitioned() ? nullptr : table_.FindClusteredIndex();
    const IndexDefinition* index = path.scan.index;
    if (index == nullptr || !index->is_global) return index;
    // The look-ups of rows keep the order of the entries. A page merges those of several groups by
    // their keys, which start with the ID of a partition. Its fetches are too costly for a guess.
    const bool can_merge = is_sampled && preference_.has_limit && !table_.IsPartitioned();
    return !path.scan.is_point && (path.route.kind == RouteKind::kKey || can_merge) ? index
                                                                                    : nullptr;
  }

  // Searches for the most selective condition, or without statistics for the first one. Returns
  // false if there is none.
  bool ApplyInvertedIndex(const IndexDefinition& index, bool is_sampled, physical::Scan& scan) {
    for (const ExpressionPtr& conjunct : conjuncts_) {
      const std::optional<TermCondition> condition =
          FindTermCondition(*conjunct, {source_.columns.begin(), source_.columns.end()}, analysis_);
      for (uint32_t key_index = 0; condition && key_index < index.keys.size(); ++key_index) {
        if (!HasTerms(index.keys[key_index].expression->type) ||
            !IsSameKey(condition->key,
                       BindIndexExpression(index.GetQueryKey(key_index), source_)) ||
            (TestsKeys(condition->term_operator) && !index.StoresObjectKeys(key_index)))
          continue;
        const Selectivity selectivity =
            is_sampled ? statistics_->EstimateTermCondition(*condition) : Selectivity();
        if (scan.term_search && selectivity.fraction >= term_selectivity_.fraction) continue;
        term_selectivity_ = selectivity;
        scan.term_search = {key_index, condition->term_operator, condition->operand};
      }
    }
    if (!scan.term_search) return false;
    scan.storage_id = index.storage_id;
    scan.fetches_rows = true;
    for (const TableDefinition& table :
         table_.partitions.empty() ? std::span(&table_, 1) : std::span(table_.partitions))
      scan.term_search->row_storage_ids.push_back(table.storage_id);
    return true;
  }

  void EstimateFromSample(const TableSample& sample, bool is_ordered, bool has_order_prefix,
                          AccessPath& path) {
    const physical::Scan& scan = path.scan;
    const double row_count = std::max(sample.GetRowCount(), 1.0);
    if (!result_fraction_) {
      result_fraction_ =
          statistics_
              ->EstimateConjuncts(conjuncts_, {source_.columns.begin(), source_.columns.end()})
              .fraction;
    }
    Selectivity range =
        scan.term_search ? term_selectivity_ : statistics_->EstimateConditions(used_conditions_);
    if (scan.index != nullptr && scan.index->predicate)
      range.fraction *= statistics_->EstimatePredicate(source_, *scan.index);
    path.estimate.row_count = row_count * *result_fraction_;
    path.range_row_count = std::max({row_count * range.fraction, path.estimate.row_count, 1.0});
    if (scan.is_point && !scan.array_index) {
      path.range_row_count = 1;
      path.estimate.row_count = std::min(path.estimate.row_count, 1.0);
    }

    const double group_count = table_.IsReplicated() ? 1 : statistics_->GetOptions().group_count;
    const double asked_group_count = path.route.kind == RouteKind::kAllGroups ? group_count : 1;
    const double fetch_cost = GetEntryCost(scan, sample.GetTableSize() / group_count);
    double cost = path.range_row_count * fetch_cost;
    if (range.has_unknown_value && fetch_cost > 1) {
      cost = std::min(cost, scan.HasLookupKey() ? row_count * kMaxUnknownKeyCostShare
                                                : path.range_row_count * kRowFetchCost);
    }
    // A small table can grow before its next sample.
    if (!scan.HasKeyCondition()) cost *= std::max(kMinTableRowCount / row_count, 1.0);
    if (preference_.has_limit && (is_ordered || has_order_prefix || preference_.order.empty())) {
      const double kept_share = path.estimate.row_count / path.range_row_count;
      double scanned_count = preference_.limit_row_count * asked_group_count / kept_share;
      if (has_order_prefix) {
        const ColumnId column = GetOrderPrefix(path.constant_columns)[0].column;
        const auto computed =
            std::ranges::find(preference_.computed_keys, column, &ComputedColumn::column);
        const ExpressionPtr key = computed == preference_.computed_keys.end()
                                      ? analysis_.MakeReference(column)
                                      : computed->expression;
        scanned_count += path.range_row_count / statistics_->CountDistinctValues(key).value_or(1);
      }
      const double risk = kept_share < kMinRisklessSelectivity ? kLateMatchRisk : 0;
      cost = std::min(cost, scanned_count * fetch_cost + risk * path.range_row_count);
    } else if (preference_.has_limit) {
      // Each group sorts the rows of the page and its OFFSET.
      const double sorted_count =
          std::min(preference_.limit_row_count, path.estimate.row_count / asked_group_count);
      cost += asked_group_count * sorted_count * std::log2(sorted_count + 1) * kComparisonCost;
    }
    path.estimate.cost = cost + kGroupSeekCost * (asked_group_count - 1);
  }

  static bool IsEquality(const KeyCondition& condition, bool is_array) {
    return condition.comparison == Comparison::kEqual && condition.is_array == is_array &&
           !condition.is_null;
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

  const KeyCondition* FindNullTest(const ExpressionPtr& key, Comparison comparison) const {
    const auto condition = std::ranges::find_if(conditions_, [&](const KeyCondition& entry) {
      return entry.is_null && entry.comparison == comparison && IsSameKey(entry.keys[0], key);
    });
    return condition == conditions_.end() ? nullptr : &*condition;
  }

  // Whether the next key of `scan` may be NULL.
  bool CanLookUpNull(const IndexDefinition& index, const physical::Scan& scan) const {
    if (scan.HasLookupKey()) return true;
    if (index.is_global) return false;  // Its route needs a value.
    const auto next = std::ranges::find(keys_, nullptr, [&](const ExpressionPtr& key) {
      return FindNullTest(key, Comparison::kEqual);
    });
    return analysis_.AssumesSelectiveConditions() ||
           (next != keys_.end() && FindEquality(*next, /*allows_array=*/true) != nullptr);
  }

  // The first preferred key that is not constant.
  Ordering GetOrderPrefix(const ColumnSet& constant_columns) const {
    for (const OrderedColumn& key : preference_.order) {
      if (!constant_columns.contains(key.column)) return {key};
    }
    return {};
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
      if (condition.keys.size() == 1 && !condition.is_null &&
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
      keys_.push_back(BindIndexExpression(index.GetQueryKey(keys_.size()), source_));
      scan.key_orders.push_back(key.order);
    }
    for (const ExpressionPtr& key : keys_) {
      const KeyCondition* condition = FindEquality(key, !scan.array_index);
      if (condition == nullptr && CanLookUpNull(index, scan))
        condition = FindNullTest(key, Comparison::kEqual);
      if (condition == nullptr) break;
      if (condition->is_array) {
        scan.array_index = scan.prefix.size();
        array_condition_ = condition;
      }
      if (condition->is_null) scan.null_mask |= uint32_t{1} << scan.prefix.size();
      scan.prefix.push_back(condition->values[0]);
      used_conditions_.push_back(condition);
      if (condition->is_exact) is_consumed_[condition->conjunct_index] = true;
      row_count = condition->is_null ? std::max(row_count * kNullSelectivity, kMinGuessedRowCount)
                                     : std::clamp(row_count / kFirstKeyRowCount,
                                                  kMinGuessedRowCount, kFirstKeyRowCount);
    }
    if (scan.array_index && GetActiveClusterVersion() >= 6) AddFurtherArrays(scan);
    const size_t matched_key_count = scan.prefix.size() + scan.further_arrays.size();
    scan.is_point = index.is_unique && scan.prefix.size() == keys_.size() && scan.null_mask == 0;
    if (scan.is_point) {
      row_count = 1;
    } else if (scan.HasLookupKey()) {
      const double open_key_count = std::max(
          static_cast<double>(keys_.size() - matched_key_count) - (index.is_unique ? 1 : 0), 0.0);
      row_count =
          std::min(row_count * std::pow(kOpenKeyValueCount, open_key_count), kMaxPrefixRowCount);
    }
    if (scan.array_index) row_count *= kArrayElementCount;
    if (scan.prefix.size() < keys_.size() && scan.further_arrays.empty()) {
      for (const bool is_lower : {true, false}) {
        if (ApplyBound(is_lower, scan)) row_count = std::max(row_count * kBoundSelectivity, 5.0);
      }
      const KeyCondition* test = FindNullTest(keys_[scan.prefix.size()], Comparison::kNotEqual);
      if (test != nullptr && scan.lower.values.empty() && scan.upper.values.empty() &&
          scan.fetches_rows) {
        scan.excludes_null = true;
        is_consumed_[test->conjunct_index] = true;
        used_conditions_.push_back(test);
      }
    }
    return row_count;
  }

  // The arrays that one OR gives for several keys have an element for each of its branches.
  void AddFurtherArrays(physical::Scan& scan) {
    const size_t conjunct_index = array_condition_->conjunct_index;
    for (const ExpressionPtr& key : std::span(keys_).subspan(scan.prefix.size())) {
      const KeyCondition* condition = FindEquality(key, /*allows_array=*/true);
      if (condition == nullptr || key->type.is_array) break;
      if (condition->is_array && condition->conjunct_index == conjunct_index &&
          conjuncts_[conjunct_index]->kind == ExpressionKind::kOr)
        scan.parallel_array_mask |= uint32_t{1} << scan.further_arrays.size();
      used_conditions_.push_back(condition);
      scan.further_arrays.push_back(condition->is_array ? condition->values[0]
                                                        : MakeKeyArray(condition->values));
    }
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
    if (best == nullptr) return false;
    if (best->is_exact) is_consumed_[best->conjunct_index] = true;
    used_conditions_.push_back(best);
    return true;
  }

  // Sets the order of `path`, and returns whether it is `order`.
  bool ChooseDirection(const IndexDefinition& index, const Ordering& order,
                       AccessPath& path) const {
    if (order.empty()) {
      path.order = GetIndexOrder(index, path.scan, false);
      return false;
    }
    for (const bool is_reverse : {false, true}) {
      path.order = GetIndexOrder(index, path.scan, is_reverse);
      path.scan.is_reverse = is_reverse;
      if (SatisfiesOrder(path.order, path.constant_columns, order)) return true;
    }
    path.order = GetIndexOrder(index, path.scan, false);
    path.scan.is_reverse = false;
    return false;
  }

  // Returns the column of the preferred order that equals an expression of the current index.
  std::optional<ColumnId> FindComputedKey(size_t key_index) const {
    for (const ComputedColumn& computed : preference_.computed_keys) {
      if (IsSameKey(computed.expression, keys_[key_index])) return computed.column;
    }
    return std::nullopt;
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
      const std::optional<ColumnId> id =
          column ? source_.columns[*column] : FindComputedKey(position);
      if (!id && position < scan.prefix.size() && position != scan.array_index) continue;
      if (!id) break;
      OrderedColumn& key =
          order.emplace_back(*id, SortOrder{keys[position].order.is_descending != is_reverse,
                                            keys[position].order.is_nulls_first != is_reverse});
      // Without NULLs, the rows satisfy either placement of them.
      const auto preferred =
          std::ranges::find(preference_.order, key.column, &OrderedColumn::column);
      if (column && table_.columns[*column].is_not_null && preferred != preference_.order.end()) {
        key.order.is_nulls_first = preferred->order.is_nulls_first;
      }
    }
    return order;
  }

  const TableReference& source_;
  const TableDefinition& table_;
  const Conjuncts& conjuncts_;
  const OrderPreference& preference_;
  StatementAnalysis& analysis_;
  Statistics* statistics_;
  std::vector<KeyCondition> conditions_;
  std::optional<double> result_fraction_;  // Of the rows that satisfy all conjuncts.
  // These belong to the path that is being built.
  std::vector<ExpressionPtr> keys_;
  std::vector<bool> is_consumed_;
  std::vector<const KeyCondition*> used_conditions_;
  const KeyCondition* array_condition_ = nullptr;  // That of Scan::array_index.
  Selectivity term_selectivity_;                   // Of Scan::term_search.
};

// Whether `path` looks up every key that `other` does, and more. Its range is then a part of the
// other's, whatever their guessed sizes are.
bool NarrowsRange(const AccessPath& path, const AccessPath& other) {
  return !other.scan.is_point && path.scan.HasLookupKey() &&
         path.scan.prefix.size() > other.scan.prefix.size() && !path.scan.array_index &&
         !path.scan.index->is_global &&
         std::ranges::all_of(path.remaining_conjuncts, [&](const ExpressionPtr& conjunct) {
           return std::ranges::count(other.remaining_conjuncts, conjunct) > 0;
         });
}

bool IsUsableSecondaryIndex(const TableDefinition& table, const IndexDefinition& index) {
  if (index.is_clustered || index.state != BuildState::kValid) return false;
  if (!index.IsInverted()) return true;
  // REINDEX and ATTACH PARTITION can leave only some partitions with entries.
  const auto stores_terms = [&](const TableDefinition& partition) {
    return partition.FindIndex(index.id)->stores_terms;
  };
  return table.IsPartitioned() ? std::ranges::all_of(table.partitions, stores_terms)
                               : index.stores_terms;
}

const TableSample* FindSample(const TableReference& source, const StatementAnalysis& analysis) {
  const Statistics* statistics = analysis.GetStatistics();
  return statistics == nullptr ? nullptr : statistics->FindSample(source);
}

bool IsLarge(const TableSample* sample, const StatementAnalysis& analysis) {
  return sample != nullptr && analysis.GetStatistics()->GetOptions().IsLarge(sample->GetRowCount());
}

std::vector<Conjuncts> SplitDisjunction(const TableReference& source, const Conjuncts& conjuncts,
                                        Conjuncts::const_iterator disjunction,
                                        const AccessPath& path, StatementAnalysis& analysis) {
  const bool compares_costs = IsLarge(FindSample(source, analysis), analysis);
  // Each scan keeps the written order, in which a conjunct can guard the later ones.
  Conjuncts exclusions;  // Reject the rows of the earlier branches.
  std::vector<Conjuncts> scans;
  bool has_range = false;
  double cost = 0;
  for (const ExpressionPtr& branch : (*disjunction)->arguments) {
    Conjuncts& scan = scans.emplace_back(conjuncts.begin(), disjunction);
    std::ranges::move(SplitConjuncts(branch), std::back_inserter(scan));
    scan.insert(scan.end(), disjunction + 1, conjuncts.end());
    const auto branch_start = scan.begin() + (disjunction - conjuncts.begin());
    scan.insert(MayNeedGuard(*branch, analysis) ? branch_start : scan.end(), exclusions.begin(),
                exclusions.end());
    const AccessPath branch_path = ChooseAccessPath(source, scan, {}, analysis, /*is_branch=*/true);
    has_range |= !branch_path.scan.HasLookupKey();
    cost += branch_path.estimate.cost;
    if (!branch_path.scan.HasKeyCondition() ||
        (has_range && !analysis.AssumesSelectiveConditions()) ||
        ((has_range || compares_costs) && cost >= path.estimate.cost))
      return {};
    exclusions.push_back(MakeNot(MakeBooleanTest(branch, true)));
  }
  return scans;
}

}  // namespace

AccessPath ChooseAccessPath(const TableReference& source, const Conjuncts& conjuncts,
                            const OrderPreference& preference, StatementAnalysis& analysis,
                            bool is_branch) {
  PathBuilder builder(source, conjuncts, preference, analysis);
  // The guesses ignore the measured count, so that a table that has grown since keeps its index.
  const double guessed_count =
      source.table->IsReplicated() ? kReplicatedTableRowCount : kHashedTableRowCount;
  const auto choose_path = [&](const TableSample* sample) {
    AccessPath best = *builder.BuildPath(source.table->FindClusteredIndex(), guessed_count, sample);
    for (const IndexDefinition& index : source.table->indexes) {
      if (!IsUsableSecondaryIndex(*source.table, index)) continue;
      std::optional<AccessPath> path = builder.BuildPath(&index, guessed_count, sample);
      if (!path || (is_branch && !path->scan.HasKeyCondition())) continue;
      const bool loses_early_stop =
          preference.has_limit &&
          !SatisfiesOrder(path->order, path->constant_columns, preference.order);
      // With a sample, a narrower range decides only between similar costs.
      const bool is_narrower = !loses_early_stop && NarrowsRange(*path, best) &&
                               (sample == nullptr || path->estimate.cost < 2 * best.estimate.cost);
      if (path->estimate.cost < best.estimate.cost || is_narrower) best = *std::move(path);
    }
    return best;
  };
  AccessPath best = choose_path(nullptr);
  if (const TableSample* sample = FindSample(source, analysis)) {
    const bool finds_one_row = best.scan.is_point && !best.scan.array_index;
    return IsLarge(sample, analysis) && !finds_one_row
               ? choose_path(sample)
               : *builder.BuildPath(best.scan.index, guessed_count, sample);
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
  constexpr size_t kMaxTriedDisjunctionCount = 3;
  if (IsLarge(FindSample(source, analysis), analysis) ? path.scan.is_point
                                                      : path.scan.HasLookupKey())
    return {};
  size_t tried_count = 0;
  for (auto conjunct = conjuncts.begin(); conjunct != conjuncts.end(); ++conjunct) {
    if ((*conjunct)->kind != ExpressionKind::kOr ||
        (*conjunct)->arguments.size() > kMaxBranchCount || (*conjunct)->Has(Expression::kVolatile))
      continue;
    std::vector<Conjuncts> scans = SplitDisjunction(source, conjuncts, conjunct, path, analysis);
    if (!scans.empty() || ++tried_count == kMaxTriedDisjunctionCount) return scans;
  }
  return {};
}

bool HasAlternativePath(const TableReference& source, const Conjuncts& conjuncts,
                        const OrderPreference& preference, const AccessPath& path,
                        StatementAnalysis& analysis) {
  if (path.scan.is_point) return false;
  ColumnSet columns;
  for (const ExpressionPtr& conjunct : conjuncts) analysis.AddReferences(conjunct, columns);
  for (const OrderedColumn& key : preference.order) columns.insert(key.column);
  for (const ComputedColumn& key : preference.computed_keys)
    analysis.AddReferences(key.expression, columns);
  const auto is_referenced = [&](const ExpressionPtr& expression) {
    return expression != nullptr &&
           Intersects(analysis.GetReferences(BindToColumns(expression, source.columns)), columns);
  };
  return std::ranges::any_of(source.table->indexes, [&](const IndexDefinition& index) {
    if (index.is_clustered) {
      // A remaining conjunct, such as an optional filter, can become a condition on its key.
      const size_t key_index = path.scan.index == &index ? path.scan.prefix.size() : 0;
      if (key_index == index.keys.size()) return false;
      const ColumnId column = source.columns[*index.keys[key_index].GetColumn()];
      return std::ranges::any_of(path.remaining_conjuncts, [&](const ExpressionPtr& conjunct) {
        return analysis.GetReferences(conjunct).contains(column);
      });
    }
    return IsUsableSecondaryIndex(*source.table, index) &&
           (std::ranges::any_of(
                std::span(index.keys).first(index.IsInverted() ? index.keys.size() : 1),
                is_referenced, &IndexKey::expression) ||
            is_referenced(index.predicate));
  });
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
