// Chooses the method and the site of each join.

#include "sql/planner/estimation.h"
#include "sql/planner/on_demand_locks.h"
#include "sql/planner/plan_builder.h"
#include "sql/planner/predicate_pushdown.h"
#include "sql/planner/subquery_batching.h"

namespace snapshard::sql {
namespace {

using physical::ApplyKind;

// With this few left rows, filtered scans of the right side beat sending all of it.
constexpr double kMaxRowCountForRepeatedScans = 2;
constexpr double kMaxRowCountForPlainLookups = 20;
constexpr double kFirstBatchRowCount = 4096;  // From several groups.
constexpr double kMaxScanStartCost = 200000;  // It bounds the loss from a wrong estimate.

ApplyKind GetApplyKind(JoinKind kind) {
  if (kind == JoinKind::kInner) return ApplyKind::kInner;
  if (kind == JoinKind::kLeft) return ApplyKind::kLeft;
  return kind == JoinKind::kSemi ? ApplyKind::kSemi : ApplyKind::kAnti;
}

// Whether the tree's estimated row count depends on the guessed selectivity of a condition.
bool HasGuessedSelectivity(const PlanNode& node) {
  bool is_found = false;
  VisitNodes(node, [&](const PlanNode& part) {
    const auto* join = std::get_if<Join>(&part.operation);
    is_found |= std::holds_alternative<Filter>(part.operation) ||
                (join != nullptr && join->kind != JoinKind::kLeft);
  });
  return is_found;
}

class JoinBuilder {
 public:
  JoinBuilder(const Join& join, const BuildArguments& arguments)
      : builder_(arguments.builder),
        analysis_(builder_.GetAnalysis()),
        request_(arguments.request),
        kind_(join.kind),
        left_node_(arguments.node.children[0]),
        right_node_(arguments.node.children[1]),
        conjuncts_(SplitConjuncts(join.condition)),
        columns_(builder_.AddReferences(arguments.node, request_.columns)),
        left_columns_(GetDefinedColumns(left_node_)) {
    const ColumnSet right_columns = GetDefinedColumns(right_node_);
    for (const ExpressionPtr& conjunct : conjuncts_) {
      const std::optional<EqualityKey> key = analysis_.SplitEquality(conjunct, right_columns);
      if (key && Intersects(analysis_.GetReferences(key->outside), left_columns_)) {
        left_keys_.push_back(key->outside);
        right_keys_.push_back(key->inside);
      } else {
        other_conjuncts_.push_back(conjunct);
      }
    }
  }

  Subplan Build() {
    Subplan plan = BuildJoin();
    for (OrderedColumn& key : plan.order) {
      const auto entry = replaced_order_columns_.find(key.column);
      if (entry != replaced_order_columns_.end()) key.column = entry->second;
    }
    return plan;
  }

 private:
  Subplan BuildJoin() {
    if (IsRedundant()) {
      Request left_request = request_;
      left_request.sorted_limit.reset();
      return builder_.Build(left_node_, left_request);
    }
    const ColumnSet right_outer_columns = analysis_.GetOuterColumns(right_node_);
    AddColumns(right_outer_columns, columns_);
    const bool is_lateral = Intersects(right_outer_columns, left_columns_);
    const bool is_indexed =
        kind_ != JoinKind::kFull && !HasSideEffects(right_node_) && HasCheapLookups();
    Subplan left = BuildLeft(is_indexed || is_lateral);
    if (kind_ == JoinKind::kFull) {
      RefuseGuardedSubqueries();
      return BuildHashJoin(std::move(left));
    }

    const bool needs_apply =
        is_lateral || std::ranges::any_of(conjuncts_, [&](const ExpressionPtr& entry) {
          return entry->Has(Expression::kAsync) || analysis_.NeedsApply(entry);
        });
    const double left_row_count = BoundLeftRowCount(left);
    const bool is_single_row =
        left_row_count <= (conjuncts_.empty() ? 1 : kMaxRowCountForRepeatedScans) &&
        !HasSideEffects(right_node_);
    if (!needs_apply && !is_indexed && !is_single_row && !builder_.IsLoopInvariant(right_node_)) {
      return BuildHashJoin(std::move(left));
    }
    if (is_indexed && !needs_apply && !left_keys_.empty() &&
        left_row_count > kMaxRowCountForPlainLookups && !builder_.IsLoopInvariant(right_node_)) {
      if (CanPlanTwice(right_node_) && !DependsOnRowOrder(right_node_))
        return BuildAdaptiveJoin(std::move(left));
      // One method must serve all left rows, so the estimates decide. A condition may leave so few
      // of them that a scan of the right side would cost many times their look-ups.
      if (!MayStopEarly() && !HasGuessedSelectivity(left_node_) &&
          left.row_count * physical::AdaptiveJoin::kRemoteLookupCost >=
              EstimatePlan(right_node_, {}, analysis_).cost)
        return BuildHashJoin(std::move(left));
    }
    if (!is_lateral && IsVolatile(right_node_)) {
      AddLookups(left, builder_.MaterializeNode(right_node_, columns_));
    } else {
      AddLookups(left, right_node_);
    }
    return left;
  }

  bool YieldsRightColumns() const { return kind_ != JoinKind::kSemi && kind_ != JoinKind::kAnti; }

  // Whether it is a left join by a unique key, none of whose right columns is used.
  bool IsRedundant() const {
    if (kind_ != JoinKind::kLeft || !HasSampledMatches(right_node_, analysis_) ||
        Intersects(GetDefinedColumns(right_node_), request_.columns) ||
        HasSideEffects(right_node_) ||
        std::ranges::any_of(conjuncts_, [](const ExpressionPtr& conjunct) {
          return conjunct->Has(Expression::kVolatile);
        }))
      return false;
    const TableReference& source = *FindScannedTable(right_node_);
    const physical::Scan scan = ChooseAccessPath(source, conjuncts_, {}, analysis_).scan;
    return scan.is_point && !scan.array_index && !builder_.FindRowKeyColumn(source);
  }

  // A method that suits only a few left rows must not rest on statistics, which can be far too low.
  double BoundLeftRowCount(const Subplan& left) const {
    Statistics* statistics = analysis_.GetStatistics();
    if (statistics == nullptr || left.row_count > kMaxRowCountForPlainLookups)
      return left.row_count;
    analysis_.SetStatistics(nullptr);
    const double guessed_count = EstimatePlan(left_node_, {}, analysis_).row_count;
    analysis_.SetStatistics(statistics);
    return std::max(left.row_count, guessed_count);
  }

  // Whether reading all left rows could be wasted or observed.
  bool MayStopEarly() const {
    return request_.preference.has_limit || builder_.GetPlan().locks_on_demand ||
           HasSideEffects(left_node_);
  }

  // A Join cannot run a subquery for some pairs of rows.
  void RefuseGuardedSubqueries() {
    const auto check_part = [&](const ExpressionPtr& part) -> ExpressionPtr {
      if (!builder_.GuardsLazySubquery(*part)) return nullptr;
      if (!analysis_.GetReferences(part).empty()) {
        builder_.Fail(MakeError(sql_state::kFeatureNotSupported,
                                "a conditional subquery with a side effect is not supported in a "
                                "FULL JOIN condition other than an equality of the two sides"));
      }
      return part;
    };
    for (const ExpressionPtr& conjunct : other_conjuncts_) RewriteExpression(conjunct, check_part);
  }

  // Whether indexes find the right rows of one left row much faster than all right rows.
  bool HasCheapLookups() const {
    const Estimate whole = EstimatePlan(right_node_, {}, analysis_);
    // The look-ups of a join start with another table than its scan may.
    const bool is_reordered =
        std::holds_alternative<Join>(right_node_.operation) && CanPlanTwice(right_node_);
    const Estimate lookup =
        is_reordered
            ? EstimatePlan(PushDownPredicates(right_node_, conjuncts_, analysis_), {}, analysis_)
            : EstimatePlan(right_node_, conjuncts_, analysis_);
    return left_keys_.empty() || is_reordered ? lookup.cost * 5 < whole.cost
                                              : IsIndexLookup(whole, lookup);
  }

  // The left rows can supply the order of a right column that equals one of theirs.
  void ReplaceRightOrderColumns(Ordering& order) {
    for (OrderedColumn& key : order) {
      for (size_t index = 0; index < right_keys_.size(); ++index) {
        const std::optional<ColumnId> column = GetColumn(left_keys_[index]);
        if (GetColumn(right_keys_[index]) != key.column || !column ||
            !left_columns_.contains(*column) || !request_.columns.contains(key.column) ||
            analysis_.MakeReference(*column)->type != analysis_.MakeReference(key.column)->type ||
            std::ranges::count(order, *column, &OrderedColumn::column) > 0)
          continue;
        replaced_order_columns_[*column] = std::exchange(key.column, *column);
        break;
      }
    }
  }

  // Look-ups keep the order of the left rows, so under a LIMIT only the first ones are joined.
  Subplan BuildLeft(bool uses_lookups) {
    OrderPreference preference = request_.preference;
    Ordering& order = preference.order;
    if (uses_lookups && kind_ == JoinKind::kInner && preference.accepts_order_prefix)
      ReplaceRightOrderColumns(order);
    const auto first_other_key = std::ranges::find_if(
        order, [&](const OrderedColumn& key) { return !left_columns_.contains(key.column); });
    const bool keeps_order =
        uses_lookups && (first_other_key == order.end() ||
                         (preference.accepts_order_prefix && first_other_key != order.begin()));
    order.erase(first_other_key, order.end());
    Subplan left = builder_.Build(
        left_node_,
        {.columns = columns_, .preference = keeps_order ? preference : OrderPreference()});
    if (keeps_order && !order.empty() &&
        (request_.preference.has_limit ||
         SatisfiesOrder(left.order, left.constant_columns, order))) {
      builder_.KeepColumns(left, columns_);
      if (!preference.accepts_order_prefix || !TryKeepOrder(builder_, left, order))
        AddSort(builder_, left, order);
    }
    if (left.site == Site::kDataNodes) builder_.KeepColumns(left, columns_);
    return left;
  }

  // The requested columns of `right`, in an order that does not depend on its plan.
  std::vector<ColumnId> GetRightOutput(const Subplan& right) const {
    std::vector<ColumnId> columns;
    for (const ColumnId column : request_.columns) {
      if (YieldsRightColumns() && right.HasColumn(column) && !left_columns_.contains(column))
        columns.push_back(column);
    }
    return columns;
  }

  void AddLookups(Subplan& left, const PlanNode& right_node) {
    const auto add_apply = [&](Subplan& plan) { AddApply(plan, right_node); };
    const bool is_batched =
        !YieldsRightColumns() && std::holds_alternative<Join>(right_node.operation) &&
        CanPlanTwice(right_node) && !HasSideEffects(left_node_) &&
        TryAddBatchedSemiJoin(builder_, left, PushDownPredicates(right_node, conjuncts_, analysis_),
                              kind_ == JoinKind::kAnti, add_apply);
    if (!is_batched) add_apply(left);
  }

  void AddApply(Subplan& left, const PlanNode& right_node) {
    builder_.AddApply(left, GetApplyKind(kind_), nullptr, [&] {
      Request request{.preference = {.has_limit = !YieldsRightColumns()}};
      if (YieldsRightColumns()) request.columns = request_.columns;
      const bool is_limited = kind_ == JoinKind::kInner && request_.sorted_limit &&
                              FindScannedTable(right_node) != nullptr;
      if (is_limited) request.preference.order = request_.preference.order;
      Subplan right =
          builder_.Build(PushDownPredicates(right_node, conjuncts_, analysis_), request);
      // A row of the page is among the first ones of its look-up.
      if (is_limited && !YieldsAtMostOneRow(right.node) &&
          SatisfiesOrder(right.order, right.constant_columns, request.preference.order))
        builder_.AddNode(right,
                         physical::Limit{.limit = *request_.sorted_limit, .is_partial = true});
      builder_.ArrangeColumns(right, GetRightOutput(right));
      return right;
    });
  }

  // Returns the right side with its requested columns first, and sets the right keys of `join`.
  Subplan BuildRight(physical::Join& join, size_t& output_count) {
    Request request{.columns = columns_};
    Subplan right = builder_.Build(right_node_, request);
    right.is_order_required = false;
    std::vector<ColumnId> columns = GetRightOutput(right);
    output_count = columns.size();
    ColumnSet other_columns;
    for (const ExpressionPtr& conjunct : other_conjuncts_)
      analysis_.AddReferences(conjunct, other_columns);
    const std::vector<ColumnId> keys = builder_.ComputeColumns(right, right_keys_);
    AddColumns(keys, other_columns);
    for (const ColumnId column : other_columns) {
      if (right.HasColumn(column) && std::ranges::count(columns, column) == 0)
        columns.push_back(column);
    }
    builder_.ArrangeColumns(right, columns);
    join.right_keys = MakePositions(keys);
    return right;
  }

  physical::Join MakeJoin(Subplan& left) {
    physical::Join join{.kind = kind_,
                        .left_keys = MakePositions(builder_.ComputeColumns(left, left_keys_))};
    if (!other_conjuncts_.empty()) join.condition = MakeAnd(other_conjuncts_);
    return join;
  }

  // Returns the side whose site serves both, or null if rows would have to move.
  const Subplan* FindCommonSite(const Subplan& left, const Subplan& right,
                                const physical::Join& join) const {
    if (join.condition && !CanRunOnDataNode(**join.condition)) return nullptr;
    if (left.site == Site::kCoordinator || right.site == Site::kCoordinator) return nullptr;
    // Each group would yield the unmatched rows of a replicated side again.
    if (right.site == Site::kAnywhere && left.IsOnOneNode()) return &left;
    if (left.site == Site::kAnywhere && right.IsOnOneNode()) return &right;
    if (right.IsAvailableEverywhere())
      return kind_ != JoinKind::kFull || left.IsOnOneNode() ? &left : nullptr;
    if (left.IsAvailableEverywhere())
      return kind_ == JoinKind::kInner || right.IsOnOneNode() ? &right : nullptr;
    if (left.route.kind == RouteKind::kKey && right.route.kind == RouteKind::kKey) {
      return *SkipRelabeling(*left.route.key) == *SkipRelabeling(*right.route.key) ? &left
                                                                                   : nullptr;
    }
    bool is_colocated = false;
    for (size_t index = 0; index < join.left_keys.size(); ++index) {
      is_colocated |= left.distribution_columns.contains(join.left_keys[index]) &&
                      right.distribution_columns.contains(join.right_keys[index]);
    }
    // A side that locks rows must run exactly where it was planned.
    if (!is_colocated || left.acquires_locks || right.acquires_locks) return nullptr;
    const bool is_left_everywhere = left.route.kind == RouteKind::kAllGroups;
    if (kind_ == JoinKind::kFull)
      return is_left_everywhere && right.route.kind == RouteKind::kAllGroups ? &left : nullptr;
    return kind_ == JoinKind::kInner && is_left_everywhere ? &right : &left;
  }

  // Adds the join to `left`. Requires: both sides are on the same nodes.
  void AddJoin(Subplan& left, Subplan right, physical::Join join, size_t right_column_count) {
    const auto is_sorted = [](const Subplan& side, const std::vector<Position>& keys) {
      return SatisfiesOrder(side.order, {},
                            MakeAscendingOrdering(std::vector<ColumnId>(keys.begin(), keys.end())));
    };
    join.is_input_sorted = !join.left_keys.empty() && is_sorted(left, join.left_keys) &&
                           is_sorted(right, join.right_keys);
    if (kind_ == JoinKind::kFull) {
      left.distribution_columns.clear();
      left.constant_columns.clear();
    }
    if (kind_ == JoinKind::kInner)
      AddColumns(right.distribution_columns, left.distribution_columns);
    builder_.AddJoin(left, std::move(right), std::move(join), right_column_count);
  }

  Subplan BuildHashJoin(Subplan left) {
    left.is_order_required = false;
    physical::Join join = MakeJoin(left);
    size_t right_column_count = 0;
    Subplan right = BuildRight(join, right_column_count);
    if (const Subplan* common = FindCommonSite(left, right, join)) {
      left.site = common->site;
      left.route = Route(common->route);
    } else {
      builder_.Gather(left);
      builder_.Gather(right);
    }
    // The right side is the one that is held in memory.
    if (kind_ == JoinKind::kInner && left.row_count < right.row_count) {
      right.site = left.site;
      right.route = left.route;
      std::swap(left, right);
      std::swap(join.left_keys, join.right_keys);
      right_column_count = right.node.columns.size();
    }
    AddJoin(left, std::move(right), std::move(join), right_column_count);
    if (kind_ == JoinKind::kFull || !std::get<physical::Join>(left.node.operation).is_input_sorted)
      left.ForgetOrder();
    return left;
  }

  // A right side that filters or joins can do much of its work before it yields a batch.
  size_t EstimateScanStartCost() const {
    if (analysis_.GetStatistics() == nullptr) return 0;
    const Estimate right = EstimatePlan(right_node_, {}, analysis_);
    const double batch_share = std::min(kFirstBatchRowCount / std::max(right.row_count, 1.0), 1.0);
    return static_cast<size_t>(std::min(right.cost * batch_share, kMaxScanStartCost));
  }

  Subplan BuildAdaptiveJoin(Subplan left) {
    physical::Join join = MakeJoin(left);
    Subplan lookups = MakePlaceholder(left);
    AddLookups(lookups, right_node_);
    size_t right_column_count = 0;
    Subplan right = BuildRight(join, right_column_count);
    const Subplan* common = FindCommonSite(left, right, join);
    const bool is_local = lookups.site != Site::kCoordinator;
    if (is_local && common == nullptr) {
      lookups.node.children[0] = std::move(left.node);
      return lookups;
    }
    if (!is_local) {
      builder_.Gather(left);
      builder_.Gather(right);
    }
    // Gathering the placeholder has put a Remote above it.
    PhysicalNode* input = lookups.node.children.data();
    while (!input->children.empty() && !std::holds_alternative<physical::Remote>(input->operation))
      input = input->children.data();
    *input = MakePlaceholder(left).node;

    Subplan scanning = MakePlaceholder(left);
    AddJoin(scanning, std::move(right), std::move(join), right_column_count);

    // A spilled join reads all left rows first, and reorders them.
    const bool may_spill = !is_local && lookups.order.empty() && !MayStopEarly();
    PhysicalNode adaptive{
        .operation = physical::AdaptiveJoin{may_spill, is_local ? 0 : EstimateScanStartCost()},
        .columns = lookups.node.columns};
    for (Subplan* part : {&left, &lookups, &scanning})
      adaptive.children.push_back(std::move(part->node));
    lookups.node = std::move(adaptive);
    return lookups;
  }

  PlanBuilder& builder_;
  StatementAnalysis& analysis_;
  const Request& request_;
  JoinKind kind_;
  const PlanNode& left_node_;
  const PlanNode& right_node_;
  Conjuncts conjuncts_;
  ColumnSet columns_;  // What the join and its parent need from either side.
  ColumnSet left_columns_;
  std::vector<ExpressionPtr> left_keys_;
  std::vector<ExpressionPtr> right_keys_;
  Conjuncts other_conjuncts_;
  std::map<ColumnId, ColumnId> replaced_order_columns_;  // Right columns, by the equal left one.
};

}  // namespace

Subplan BuildNode(const Join& operation, const BuildArguments& arguments) {
  return JoinBuilder(operation, arguments).Build();
}

}  // namespace snapshard::sql
