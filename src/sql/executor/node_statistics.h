#pragma once

// What EXPLAIN ANALYZE measures, on the coordinator and within fragments.

#include <cstdint>
#include <map>
#include <memory>
#include <set>

#include "sql/executor/operator.h"
#include "txn/transaction.h"

namespace snapshard::sql {

struct NodeCounts {
  uint64_t run_count = 0;
  uint64_t row_count = 0;
  uint64_t duration_ns = 0;  // Includes the node's children, and all waits.

  SNAPSHARD_FIELDS(run_count, row_count, duration_ns)
};

struct NodeStatistics {
  NodeCounts local;                      // Of the runs in this process.
  std::map<GroupId, NodeCounts> remote;  // Of the runs within fragments.
  uint64_t request_count = 0;
  std::set<GroupId> groups;  // That received those requests.
};

// Elements keep their addresses. Never iterated.
struct PlanStatistics : std::map<const PhysicalNode*, NodeStatistics> {};

// Returns an operator that yields the rows of `input`, and adds to `counts`, which outlives it.
OperatorPtr CreateCountingOperator(OperatorPtr input, NodeCounts& counts);

// Moves the local counts of the tree at `root` from `statistics` to the end of `chunk`.
void AppendNodeCounts(const PhysicalNode& root, PlanStatistics& statistics, ResultChunk& chunk);

// Returns a stream that moves those counts from each chunk of `input` to `statistics`.
std::unique_ptr<ResultStream> CreateCountingStream(std::unique_ptr<ResultStream> input,
                                                   const PhysicalNode& root, GroupId group,
                                                   PlanStatistics& statistics);

}  // namespace snapshard::sql
