#pragma once

#include "sql/executor/executable_plan.h"

namespace snapshard::sql {

// Whether every index, count and function kind in a decoded plan is one that operators accept.
bool IsValidFragment(const FragmentPlan& plan);

}  // namespace snapshard::sql
