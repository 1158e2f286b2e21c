#pragma once

// Chooses among overloads by the rules in the chapter "Type Conversion" of PostgreSQL's manual.

#include <span>
#include <string_view>

#include "sql/functions/function.h"

namespace snapshard::sql {

// These return the overload with the types to which the arguments must be converted. They fail with
// 42883 if no overload matches, and with 42725 if several match equally well. Unless `function_id`
// is 0, only that overload is a candidate.
Result<BoundFunction> SelectFunction(std::string_view name, std::span<const Type> argument_types,
                                     uint32_t function_id = 0);
Result<BoundFunction> SelectOverload(std::string_view name,
                                     std::vector<const FunctionDefinition*> overloads,
                                     std::span<const Type> argument_types);
Result<BoundFunction> SelectOperator(std::string_view name, std::span<const Type> operand_types);

}  // namespace snapshard::sql
