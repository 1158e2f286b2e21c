#pragma once

// Without statistics, an index for IS NULL, for ranges in an OR, for LIKE with an unknown pattern
// or for a part of an order can be far faster or slower than a table scan. A trial is a plan that
// uses such an index, but gives up after a few entries. The plain plan then runs.

#include "sql/executor/executable_plan.h"
#include "sql/plan/plan.h"

namespace snapshard::sql {

inline constexpr uint32_t kMaxTrialEntryCount = 2048;  // For each scan on each group.

// Whether `statement` only reads one table, can run twice, and has one of those constructs.
// Requires: it is normalized.
bool MayBenefitFromTrial(const BoundStatement& statement);

// Whether `plan` looks up no key, and `trial` reads its table in another way.
bool HasNarrowerScans(const ExecutablePlan& trial, const ExecutablePlan& plan);

// Returns a plan that buffers the rows of `trial`, and runs `fallback` instead if that gives up.
ExecutablePlan CombineWithFallback(ExecutablePlan trial, ExecutablePlan fallback);

}  // namespace snapshard::sql
