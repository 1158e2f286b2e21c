#pragma once

// The views snapshard_*: the state of the cluster, and what a backup needs.

#include <vector>

#include "coordinator/session/views/system_views.h"

namespace snapshard {

std::vector<SystemView> DefineOperatorViews();

}  // namespace snapshard
