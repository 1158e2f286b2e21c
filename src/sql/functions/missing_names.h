#pragma once

// What PostgreSQL 15 defines and Snapshard does not. After a failed lookup, these tell an
// unsupported feature (0A000) from a misspelled name.

#include <span>
#include <string_view>

#include "sql/types/type.h"

namespace snapshard::sql {

bool IsMissingFunction(std::string_view name, std::span<const Type> argument_types);
bool IsMissingOperator(std::string_view name, std::span<const Type> operand_types);
// `schema` is empty for an unqualified name.
bool IsMissingSystemRelation(std::string_view schema, std::string_view name);
bool IsSystemColumn(std::string_view name);
// Fails with 42701 if a column of a table cannot have that name.
Status CheckNotSystemColumn(std::string_view name);
// Fails with 0A000 for a predefined role.
Status CheckNotPredefinedRole(std::string_view name);
bool IsMissingTriggerFunction(std::string_view name);
// A configuration parameter, in lower case.
bool IsMissingVariable(std::string_view name);

}  // namespace snapshard::sql
