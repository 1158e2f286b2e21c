#pragma once

// The process-wide set of functions, operators and casts. All functions are thread-safe, and the
// returned definitions live until the process ends.

#include <optional>
#include <string_view>
#include <vector>

#include "sql/functions/function.h"

namespace snapshard::sql {

// Add to the built-in definitions. A higher layer calls them before it binds or decodes an
// expression that uses its functions. Registering a signature again has no effect. Data nodes
// lack these definitions, so each becomes `is_coordinator_only`.
void RegisterFunctions(std::vector<FunctionDefinition> definitions);
// `definition` converts its one argument to its result_type; its name is ignored. The catalog
// registers the casts from text and from oid to each reg* type, which return kNamedOid values.
// Literals, parameters and integers reach those types through these two casts.
void RegisterCast(CoercionContext context, FunctionDefinition definition);

// Functions that implement syntax.
inline constexpr std::string_view kIdentityFunctionName = "(identity)";
inline constexpr std::string_view kSubscriptFunctionName = "(subscript)";
inline constexpr std::string_view kNameSubscriptFunctionName = "(name subscript)";
inline constexpr std::string_view kSliceFunctionName = "(slice)";
// See sql/catalog/routine_calls.h.
inline constexpr std::string_view kVolatileRoutineFunctionName = "(volatile routine)";
inline constexpr std::string_view kStableRoutineFunctionName = "(stable routine)";
// These convert a date for a comparison. One past the range of timestamps follows all finite ones.
inline constexpr std::string_view kDateAsTimestampFunctionName = "(date as timestamp)";
inline constexpr std::string_view kDateAsTimestampTzFunctionName = "(date as timestamptz)";

std::vector<const FunctionDefinition*> FindOverloads(std::string_view name);
const FunctionDefinition* FindFunctionById(uint32_t id);

struct Cast {
  CoercionContext context = CoercionContext::kExplicit;
  const FunctionDefinition* function = nullptr;  // Null if the value is unchanged.
};

// Finds the conversion between two types, ignoring their modifiers.
std::optional<Cast> FindCast(Type source, Type target);
// For a cast through text or of array elements, returns the immutable version, which uses the
// default SessionSettings. Otherwise returns `function`.
const FunctionDefinition* GetImmutableCast(const FunctionDefinition* function);

}  // namespace snapshard::sql
