#pragma once

#include <vector>

#include "sql/executor/executable_plan.h"

namespace snapshard::sql {

// Whether a fragment may contain `operation`.
bool IsShippable(const PhysicalNode::Operation& operation);

// Returns the parameters that the tree reads and does not set, once for each use.
std::vector<uint32_t> ListParameterUses(const PhysicalNode& node);

// Encodes `fragment`, whose root, result, batching and row parameters are set, and returns the call
// that runs it. The root is left in place.
physical::RemoteCall EncodeFragment(FragmentPlan& fragment, Route route, bool acquires_locks);

// Sets RemoteCall::is_last on the node that sends the last requests of `root`, if that is known.
void MarkLastRequests(PhysicalNode& root);

}  // namespace snapshard::sql
