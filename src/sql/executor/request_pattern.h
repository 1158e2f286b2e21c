#pragma once

#include <cstdint>

#include "sql/executor/execution.h"

namespace snapshard::sql {

struct PhysicalNode;

// How a plan uses the data nodes, which decides whether it can overlap other statements of its
// transaction. A group runs the requests that acquire locks in order, so a statement that sends
// only such requests may start as soon as its predecessors have sent all of theirs.
enum class RequestPattern : uint8_t {
  kOther,
  // Every request acquires locks, and none depends on a result or on the session.
  kOrdered,
  // Also, the first ReadBatch() sends all of them before it suspends, unless it is preempted.
  kOrderedAtOnce,
};

RequestPattern GetRequestPattern(const ExecutablePlan& plan);

// Whether the plan is expected to read only rows that it locks, by their keys, and so to need no
// current snapshot. Such a plan never uses the session. Data nodes check what it really reads.
bool LocksAllReads(const ExecutablePlan& plan);

// Whether the plan locks rows with NOWAIT or SKIP LOCKED. Its result depends on when it runs.
bool HasNonWaitingLock(const ExecutablePlan& plan);

// Whether another plan can run under a row limit, whose pattern is kOther.
bool HasOnDemandVariant(const ExecutablePlan& plan);

// Whether each run of the tree, as the right child of an Apply, takes a round trip.
bool SendsRequestsInEachRun(const PhysicalNode& node);

}  // namespace snapshard::sql
