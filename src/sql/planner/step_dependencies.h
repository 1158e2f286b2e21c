#pragma once

#include "sql/executor/executable_plan.h"

namespace snapshard::sql {

// Sets what lets the initial steps and the root of `plan` overlap, and RemoteCall::is_last on the
// node that sends its last requests, if that is known.
void MarkStepDependencies(ExecutablePlan& plan);

}  // namespace snapshard::sql
