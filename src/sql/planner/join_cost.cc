#include "sql/planner/join_cost.h"

#include <algorithm>
#include <cmath>

#include "sql/executor/broadcast.h"

namespace snapshard::sql {
namespace {

// For one row, in scanned rows, which take about 30 ns. They come from EXPLAIN ANALYZE.
constexpr double kTransferCost = 3;
constexpr double kHashBuildCost = 8;
constexpr double kHashProbeCost = 4;
constexpr double kOutputCost = 2;
constexpr double kSeekCost = 15;
constexpr double kFetchCost = 15;
constexpr double kRemoteLookupCost = 15;  // For each group that is asked.
constexpr double kBroadcastCopyCost = 0.3;

constexpr double kRoundTripCost = 5000;
// More groups speed a report up too, but it shares them with other work.
constexpr double kMaxParallelism = 16;
constexpr double kBroadcastRowSize = 48;  // About twice the size of a typical row.

double GetGatherCost(const JoinInput& input) {
  return input.placement == Placement::kCoordinator ? 0 : input.row_count * kTransferCost;
}

double GetBroadcastCost(const JoinInput& input, GroupId group_count) {
  const auto max_size = static_cast<double>(GetMaxBroadcastSize(group_count));
  // A broadcast that proves too large is wasted, so its filters are only half trusted.
  const double row_count = std::sqrt(input.row_count * input.unfiltered_row_count);
  if (!input.allows_broadcast || row_count * kBroadcastRowSize > max_size) return HUGE_VAL;
  return 2 * kRoundTripCost + GetGatherCost(input) +
         input.row_count * (kTransferCost + kBroadcastCopyCost * group_count);
}

// Returns the cost of the rows that all look-ups read, including those that a filter then drops.
double GetFetchCost(const JoinFacts& facts) {
  const double cost_per_match = facts.right_cost / std::max(facts.right.row_count, 1.0);
  // A look-up that needs all groups uses a secondary index, whose rows are fetched one by one.
  return std::min(facts.left.row_count * facts.lookup->cost,
                  facts.row_count * std::max(cost_per_match, 1.0)) *
         (facts.lookup->reads_all_groups ? kFetchCost : 1);
}

double GetRemoteLookupCost(const JoinFacts& facts) {
  const double asked_group_count = facts.lookup->reads_all_groups ? facts.group_count : 1;
  const double request_count = facts.left.row_count * asked_group_count;
  const double round_trip_count = facts.is_lookup_batched ? 0 : facts.left.row_count;
  return round_trip_count * kRoundTripCost + request_count * kRemoteLookupCost +
         facts.row_count * kTransferCost +
         GetParallelCost(request_count * kSeekCost + GetFetchCost(facts), facts.group_count);
}

double GetScanCost(const JoinFacts& facts) {
  return facts.right.placement == Placement::kPartitioned
             ? GetParallelCost(facts.right_cost, facts.group_count)
             : facts.right_cost;
}

}  // namespace

double GetParallelCost(double cost, GroupId group_count) {
  return cost / std::min<double>(group_count, kMaxParallelism);
}

double GetResultCost(const JoinInput& result, GroupId group_count) {
  const double cost = result.row_count * kHashProbeCost;
  return result.placement == Placement::kPartitioned ? GetParallelCost(cost, group_count) : cost;
}

double GetBreakEvenLookupCount(const JoinFacts& facts, JoinSite site) {
  // More rows would take long to count, and their right side would not fit in memory.
  constexpr double kMaxCount = 1e6;
  const double left_row_count = std::max(facts.left.row_count, 1.0);
  const double build_cost = facts.right.row_count * kHashBuildCost;
  double lookup_cost = GetRemoteLookupCost(facts) / left_row_count;
  double hash_cost = GetScanCost(facts) + GetGatherCost(facts.right) + build_cost;
  if (site != JoinSite::kCoordinator) {
    const double group_count =
        facts.right.placement == Placement::kPartitioned ? facts.group_count : 1;
    lookup_cost = kSeekCost + GetFetchCost(facts) / left_row_count /
                                  (site == JoinSite::kBroadcastLeft ? group_count : 1);
    hash_cost = (facts.right_cost + build_cost) / group_count;
  }
  const double count = hash_cost / (lookup_cost - kHashProbeCost);
  return count > kMaxCount ? 0 : std::max(count, 1.0);
}

JoinMethod ChooseJoinMethod(const JoinFacts& facts) {
  const JoinInput& left = facts.left;
  const JoinInput& right = facts.right;
  const auto share = [&](double cost) { return GetParallelCost(cost, facts.group_count); };
  const double output_cost = facts.row_count * kOutputCost;
  const double hash_cost = std::min(left.row_count, right.row_count) * kHashBuildCost +
                           std::max(left.row_count, right.row_count) * kHashProbeCost;
  const double seek_cost = left.row_count * kSeekCost;
  const double fetch_cost = facts.lookup ? GetFetchCost(facts) : HUGE_VAL;

  std::optional<JoinMethod> best;
  // A method that leaves its result on the groups also saves its later transfer.
  const auto get_total_cost = [&](const JoinMethod& method) {
    return method.cost + (method.site == JoinSite::kCoordinator ? output_cost : 0);
  };
  const auto consider = [&](JoinMethod method) {
    if (!best || get_total_cost(method) < get_total_cost(*best)) best = method;
  };
  if (facts.is_colocated ||
      (left.placement != Placement::kCoordinator && right.placement == Placement::kReplicated)) {
    consider(
        {JoinSite::kBesideRows, false,
         share(facts.right_cost + (facts.is_merged ? hash_cost / 4 : hash_cost) + output_cost)});
    consider({JoinSite::kBesideRows, true, share(seek_cost + fetch_cost + output_cost)});
    return *best;
  }
  if (left.placement == Placement::kReplicated && right.placement == Placement::kPartitioned)
    consider({JoinSite::kBesideRows, false, share(facts.right_cost + hash_cost + output_cost)});

  const double scan_cost = GetScanCost(facts);
  const double base_cost = kRoundTripCost + GetGatherCost(left) + output_cost;
  const bool asks_all_groups = facts.lookup && facts.lookup->reads_all_groups;
  consider(
      {JoinSite::kCoordinator, false, base_cost + scan_cost + GetGatherCost(right) + hash_cost});
  if (facts.lookup)
    consider({JoinSite::kCoordinator, true, base_cost + GetRemoteLookupCost(facts)});
  // Each group builds the whole hash table, or seeks for every row.
  if (left.placement == Placement::kPartitioned) {
    consider({JoinSite::kBroadcastRight, false,
              scan_cost + GetBroadcastCost(right, facts.group_count) +
                  right.row_count * kHashBuildCost +
                  share(left.row_count * kHashProbeCost + output_cost)});
  }
  if (right.placement == Placement::kPartitioned) {
    const double cost = GetBroadcastCost(left, facts.group_count) + share(output_cost);
    consider({JoinSite::kBroadcastLeft, false,
              cost + scan_cost + left.row_count * kHashBuildCost +
                  share(right.row_count * kHashProbeCost)});
    if (asks_all_groups && facts.is_lookup_batched)
      consider({JoinSite::kBroadcastLeft, true, cost + seek_cost + share(fetch_cost)});
  }
  return *best;
}

}  // namespace snapshard::sql
