#pragma once

#include <string>
#include <string_view>

#include "sql/types/type.h"

namespace snapshard::sql {

// PostgreSQL's name of the default operator class for `type` in the index method `method`.
std::string GetDefaultClassName(Type type, std::string_view method);

}  // namespace snapshard::sql
