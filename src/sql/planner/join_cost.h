#pragma once

// The methods of a join and their costs. Join ordering and the plan builder share them.

#include <optional>

#include "sql/planner/estimation.h"

namespace snapshard::sql {

enum class Placement : uint8_t {
  kCoordinator,
  kPartitioned,  // Each row is on one group.
  kReplicated,   // Any node can compute all rows.
};

struct JoinInput {
  double row_count = 0;
  Placement placement = Placement::kCoordinator;
  bool allows_broadcast = false;
  double unfiltered_row_count = kMaxRowCount;  // A bound that relies on no guess.
};

struct JoinFacts {
  JoinInput left;
  JoinInput right;
  double right_cost = 0;           // Of computing the whole right side, in scanned rows.
  std::optional<Estimate> lookup;  // The right side for one left row, if that is much cheaper.
  bool is_lookup_batched = true;   // Otherwise the coordinator waits for each look-up.
  bool is_merged = false;          // If it is co-located, both sides probably arrive in key order.
  bool is_colocated = false;       // Both sides are partitioned by one of the join's keys.
  double row_count = 0;            // Of the result.
  GroupId group_count = 1;
};

enum class JoinSite : uint8_t {
  kBesideRows,  // No row moves.
  kCoordinator,
  kBroadcastLeft,  // The coordinator sends all rows of that side to the groups of the other.
  kBroadcastRight,
};

struct JoinMethod {
  JoinSite site = JoinSite::kCoordinator;
  bool uses_lookups = false;  // Otherwise it reads the whole right side.
  double cost = 0;            // Elapsed time, in scanned rows. It excludes the left side's.
};

JoinMethod ChooseJoinMethod(const JoinFacts& facts);

// Returns the number of left rows on one node above which a hash join costs less than look-ups.
// Requires: facts.lookup is set.
double GetBreakEvenLookupCount(const JoinFacts& facts, JoinSite site);

// Returns the elapsed time of `cost`, which the groups share.
double GetParallelCost(double cost, GroupId group_count);

// Returns what the nodes above the last join pay for its result.
double GetResultCost(const JoinInput& result, GroupId group_count);

}  // namespace snapshard::sql
