#pragma once

// pg_replication_slots, and the functions on slots and positions. A position is text.

#include <vector>

#include "coordinator/session/views/system_views.h"
#include "sql/functions/function.h"

namespace snapshard {

SystemView DefineSlotView();
std::vector<sql::FunctionDefinition> DefineSlotFunctions();

}  // namespace snapshard
