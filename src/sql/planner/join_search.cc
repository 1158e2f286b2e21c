#include "sql/planner/join_search.h"

#include <algorithm>
#include <map>
#include <set>
#include <tuple>

#include "common/computation.h"
#include "sql/planner/estimation.h"
#include "sql/planner/join_cardinality.h"

namespace snapshard::sql {
namespace {

// Up to this many relations, the search keeps the best order of every subset. With more, it keeps
// only the cheapest subsets of each size, and so tries about kMaxStepCount steps.
constexpr size_t kMaxExhaustiveRelationCount = 8;
constexpr size_t kMaxStepCount = 4000;
constexpr double kOrderedStartCostFactor = 0.25;
// In a subquery, the uncorrelated relations after the first are hashed once for all outer rows.
constexpr double kCorrelatedStartCostFactor = 0.1;
// A cross product is tried beside a join only if one side is this small.
constexpr double kMaxCrossProductRowCount = 2;

// The join of some relations in one order.
struct PartialOrder {
  double GetRank(GroupId group_count) const {
    return (cost + GetResultCost(result, group_count)) * cost_factor;
  }

  std::vector<JoinStep> steps;
  std::vector<bool> is_joined;  // By relation.
  ColumnSet columns;
  JoinInput result;
  ColumnSet distribution_columns;
  double cost = 0;
  double cost_factor = 1;
};

// One more join, and where it leaves its result.
struct Extension {
  const PartialOrder* left = nullptr;
  size_t relation_index = 0;
  JoinMethod method;
  JoinInput result;
  double rank = 0;
};

class JoinSearch {
 public:
  JoinSearch(std::span<const JoinRelation> relations, std::span<const JoinCondition> conditions,
             StatementAnalysis& analysis)
      : relations_(relations),
        conditions_(conditions),
        analysis_(analysis),
        group_count_(analysis.GetRowCounts().group_count),
        profiles_(ProfileRelations()),
        cardinality_(profiles_, conditions, analysis),
        condition_indexes_(relations.size()) {
    for (size_t index = 0; index < relations.size(); ++index) {
      allows_broadcast_.push_back(AllowsBroadcast(relations[index].node, analysis));
      for (size_t condition = 0; condition < conditions.size(); ++condition) {
        if (Intersects(conditions[condition].columns, relations[index].columns))
          condition_indexes_[index].push_back(condition);
      }
    }
  }

  std::vector<JoinStep> Run(const ColumnSet& order_columns) {
    const size_t count = relations_.size();
    const size_t max_order_count = count <= kMaxExhaustiveRelationCount
                                       ? SIZE_MAX
                                       : std::max<size_t>(kMaxStepCount / (count * count), 1);
    std::vector<PartialOrder> orders;
    for (size_t index = 0; index < count; ++index) {
      if (relations_[index].lateral_columns.empty())
        orders.push_back(StartOrder(index, order_columns));
    }
    std::ranges::sort(orders, {}, [&](const PartialOrder& order) {
      return std::pair(order.GetRank(group_count_), order.steps[0].relation_index);
    });
    orders.resize(std::min(orders.size(), max_order_count));
    for (size_t size = 1; size < count; ++size) orders = ExtendOrders(orders, max_order_count);
    return std::move(orders.front().steps);
  }

 private:
  std::vector<RelationProfile> ProfileRelations() const {
    std::vector<RelationProfile> profiles;
    for (const JoinRelation& relation : relations_)
      profiles.push_back(ProfileRelation(relation.node, relation.estimate, analysis_));
    return profiles;
  }

  JoinInput GetInput(size_t index) const {
    return {profiles_[index].row_count, profiles_[index].placement, allows_broadcast_[index],
            profiles_[index].table_row_count};
  }

  PartialOrder StartOrder(size_t index, const ColumnSet& order_columns) const {
    const JoinRelation& relation = relations_[index];
    const bool is_ordered = !order_columns.empty() && IsSubset(order_columns, relation.columns);
    PartialOrder order{.steps = {{index, profiles_[index].row_count}},
                       .is_joined = std::vector<bool>(relations_.size()),
                       .columns = relation.columns,
                       .result = GetInput(index),
                       .distribution_columns = profiles_[index].distribution_columns,
                       .cost = GetParallelCost(relation.estimate.cost, group_count_),
                       .cost_factor = is_ordered ? kOrderedStartCostFactor : 1};
    if (!analysis_.GetOuterColumns(relation.node).empty())
      order.cost_factor *= kCorrelatedStartCostFactor;
    // Among equal orders, the one with the smallest start wins: if its estimate proves too high,
    // look-ups make it cheaper still.
    order.cost += order.result.row_count / 100;
    order.is_joined[index] = true;
    return order;
  }

  // Returns the best orders with one more relation, the cheapest first.
  std::vector<PartialOrder> ExtendOrders(const std::vector<PartialOrder>& orders,
                                         size_t max_order_count) {
    std::vector<Extension> extensions;
    for (const PartialOrder& order : orders) AddExtensions(order, extensions);
    std::ranges::sort(extensions, {}, [](const Extension& extension) {
      return std::tie(extension.rank, extension.left, extension.relation_index);
    });
    std::set<std::tuple<std::vector<bool>, Placement, double>> kept_keys;
    std::vector<PartialOrder> result;
    for (const Extension& extension : extensions) {
      if (result.size() == max_order_count) break;
      std::vector<bool> is_joined = extension.left->is_joined;
      is_joined[extension.relation_index] = true;
      if (kept_keys
              .emplace(std::move(is_joined), extension.result.placement,
                       extension.left->cost_factor)
              .second)
        result.push_back(ApplyExtension(extension));
    }
    return result;
  }

  void AddExtensions(const PartialOrder& order, std::vector<Extension>& extensions) {
    const size_t initial_count = extensions.size();
    // Lateral references point left, so the second pass finds the leftmost unused relation.
    for (const bool allows_cross_product : {false, true}) {
      for (size_t index = 0; index < relations_.size(); ++index) {
        const JoinRelation& relation = relations_[index];
        if (order.is_joined[index] || !IsSubset(relation.lateral_columns, order.columns)) continue;
        const std::vector<size_t> condition_indexes = ListUsableConditions(order, index);
        if (allows_cross_product || !condition_indexes.empty() ||
            !relation.lateral_columns.empty() ||
            std::min(order.result.row_count, profiles_[index].row_count) <=
                kMaxCrossProductRowCount) {
          extensions.push_back(EstimateExtension(order, index, condition_indexes));
        }
      }
      if (extensions.size() > initial_count) return;
    }
  }

  std::vector<size_t> ListUsableConditions(const PartialOrder& order, size_t index) const {
    const auto is_available = [&](ColumnId column) {
      return order.columns.contains(column) || relations_[index].columns.contains(column);
    };
    std::vector<size_t> indexes = condition_indexes_[index];
    std::erase_if(indexes, [&](size_t condition) {
      return !std::ranges::all_of(conditions_[condition].columns, is_available);
    });
    return indexes;
  }

  Extension EstimateExtension(const PartialOrder& order, size_t index,
                              const std::vector<size_t>& condition_indexes) {
    AddWork(kNodeCreationCost + relations_.size() * kNodeVisitCost);
    const JoinRelation& relation = relations_[index];
    JoinFacts facts{.left = order.result,
                    .right = GetInput(index),
                    .right_cost = relation.estimate.cost,
                    .group_count = group_count_};
    Conjuncts conjuncts;
    for (const size_t condition : condition_indexes) {
      const ExpressionPtr& conjunct = conjuncts.emplace_back(conditions_[condition].conjunct);
      facts.is_colocated |= IsColocating(conjunct, order, index);
    }
    facts.is_merged = facts.is_colocated && order.steps.size() == 1;
    const auto [lookup, is_new] = lookups_.try_emplace({index, condition_indexes});
    if (is_new) lookup->second = EstimatePlan(relation.node, conjuncts, analysis_);
    if (IsIndexLookup(relation.estimate, lookup->second)) facts.lookup = lookup->second;
    const double selectivity =
        cardinality_.GetJoinSelectivity(order.is_joined, index, relation.columns, conjuncts);
    facts.row_count =
        std::clamp(facts.left.row_count * facts.right.row_count * selectivity, 1.0, kMaxRowCount);

    Extension extension{&order, index, ChooseJoinMethod(facts)};
    if (!relation.lateral_columns.empty())
      extension.method.cost += facts.left.row_count * relation.estimate.cost;
    // With an index, the cost stays low if the left side turns out to be small.
    if (facts.lookup) extension.method.cost *= 0.9;
    extension.result = {
        facts.row_count, GetResultPlacement(facts, extension.method.site),
        facts.left.allows_broadcast && facts.right.allows_broadcast,
        std::min(facts.left.unfiltered_row_count * facts.right.unfiltered_row_count * selectivity,
                 kMaxRowCount)};
    extension.rank =
        (order.cost + extension.method.cost + GetResultCost(extension.result, group_count_)) *
        order.cost_factor;
    return extension;
  }

  bool IsColocating(const ExpressionPtr& conjunct, const PartialOrder& order, size_t index) const {
    const std::optional<EqualityKey> key =
        analysis_.SplitEquality(conjunct, relations_[index].columns);
    const auto is_in = [](const ExpressionPtr& operand, const ColumnSet& columns) {
      const std::optional<ColumnId> column = GetColumn(operand);
      return column && columns.contains(*column);
    };
    return key && is_in(key->inside, profiles_[index].distribution_columns) &&
           is_in(key->outside, order.distribution_columns);
  }

  static Placement GetResultPlacement(const JoinFacts& facts, JoinSite site) {
    if (site == JoinSite::kCoordinator) return Placement::kCoordinator;
    return site == JoinSite::kBesideRows && facts.right.placement == Placement::kReplicated
               ? facts.left.placement
               : Placement::kPartitioned;
  }

  PartialOrder ApplyExtension(const Extension& extension) const {
    const size_t index = extension.relation_index;
    const JoinSite site = extension.method.site;
    PartialOrder order = *extension.left;
    AddWork(order.columns.size());
    order.is_joined[index] = true;
    AddColumns(relations_[index].columns, order.columns);
    order.result = extension.result;
    order.cost += extension.method.cost;
    if (site == JoinSite::kCoordinator || site == JoinSite::kBroadcastLeft)
      order.distribution_columns.clear();
    if (site == JoinSite::kBesideRows || site == JoinSite::kBroadcastLeft)
      AddColumns(profiles_[index].distribution_columns, order.distribution_columns);
    order.steps.push_back({index, order.result.row_count, order.result.unfiltered_row_count});
    return order;
  }

  std::span<const JoinRelation> relations_;
  std::span<const JoinCondition> conditions_;
  StatementAnalysis& analysis_;
  GroupId group_count_;
  std::vector<RelationProfile> profiles_;
  JoinCardinality cardinality_;
  // These are by relation.
  std::vector<std::vector<size_t>> condition_indexes_;  // Of the conditions that reference it.
  std::vector<bool> allows_broadcast_;
  // By relation and usable conditions.
  std::map<std::pair<size_t, std::vector<size_t>>, Estimate> lookups_;
};

}  // namespace

std::vector<JoinStep> SearchJoinOrder(std::span<const JoinRelation> relations,
                                      std::span<const JoinCondition> conditions,
                                      const ColumnSet& order_columns, StatementAnalysis& analysis) {
  if (relations.size() == 1) return {{0, relations[0].estimate.row_count}};
  return JoinSearch(relations, conditions, analysis).Run(order_columns);
}

}  // namespace snapshard::sql
