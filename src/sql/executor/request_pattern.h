#pragma once

#include <cstdint>

#include "sql/executor/execution.h"

namespace snapshard::sql {

struct DeferredStep;
struct PhysicalNode;

// How a plan uses the data nodes, which decides whether it can overlap other statements of its
// transaction. A group runs the requests that acquire locks in order, so a statement that sends
// only such requests may start as soon as its predecessors have sent all of theirs.
struct RequestPattern {
  // It waits for all its locks, and does not use the session after its last request.
  bool allows_early_successor = false;
  // With that: LocksAllReads() would hold if it did not use sequences.
  bool locks_reads_beside_sequences = false;
  // Also, it searches no table, so only its catalog depends on its snapshot.
  bool inserts_without_reads = false;
  // With `allows_early_successor`: every request acquires locks, and it does not use the session.
  bool can_start_early = false;
  // Also, no request depends on the result of another.
  bool is_single_round = false;
  // Unlike the others: it only reads tables, and does not use the session, so it can be repeated.
  bool is_pure_read = false;
  // Likewise: it uses neither a table nor the session, as a query over unnest() does.
  bool is_pure_computation = false;
};

RequestPattern GetRequestPattern(const ExecutablePlan& plan);

// Whether the plan is expected to read only rows that it locks, by their keys, and so to need no
// current snapshot. Such a plan never uses the session. Data nodes check what it really reads.
bool LocksAllReads(const ExecutablePlan& plan);

// Whether the plan neither scans a table nor looks for a conflicting row, as INSERT ... VALUES.
bool LacksSearch(const ExecutablePlan& plan);

// Whether the plan locks rows with NOWAIT or SKIP LOCKED. Its result depends on when it runs.
bool HasNonWaitingLock(const ExecutablePlan& plan);

// Whether the plan needs neither the session nor the manager, except to call routines. It can then
// run on a data node, as a query of a delegated call.
bool IsSelfContained(const ExecutablePlan& plan);

// Whether a READ COMMITTED statement with this plan may take an increment lock.
bool HasIncrementPlan(const ExecutablePlan& plan);

// Whether another plan can run under a row limit, which cannot overlap other statements.
bool HasOnDemandVariant(const ExecutablePlan& plan);

// Whether the session's role must be the step's owner while its node runs.
bool NeedsOwnerRole(const DeferredStep& step);

// Whether each run of the tree, as the right child of an Apply, takes a round trip.
bool SendsRequestsInEachRun(const PhysicalNode& node);

}  // namespace snapshard::sql
