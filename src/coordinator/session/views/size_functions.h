#pragma once

#include <vector>

#include "sql/functions/function.h"

namespace snapshard {

// pg_relation_size() and the like. Each call measures on the primaries of all groups.
std::vector<sql::FunctionDefinition> DefineSizeFunctions();

}  // namespace snapshard
