#pragma once

// Under the collations C, POSIX and ucs_basic, only ASCII characters have a letter case or a
// character class. A function that depends on those has an ASCII variant: a definition with the
// same name and types but another ID, which FindOverloads() omits. It needs cluster version 6.

#include "sql/functions/function.h"

namespace snapshard::sql {

class FunctionSet;

// These return null if `function` is null or has no such counterpart.
const FunctionDefinition* FindAsciiVariant(const FunctionDefinition* function);
const FunctionDefinition* FindUnicodeVariant(const FunctionDefinition* function);

// Replaces the definition of `function` by its ASCII variant, if it has one.
inline void SelectAsciiVariant(BoundFunction& function) {
  if (const FunctionDefinition* variant = FindAsciiVariant(function.definition))
    function.definition = variant;
}

// The call of a user's routine has no variant. Its first argument type has this modifier instead.
inline constexpr int32_t kAsciiCallModifier = 1;

// Whether a call with `argument_types` gives the routine's scalar variables the collation C.
inline bool IsAsciiCall(std::span<const Type> argument_types) {
  return !argument_types.empty() && argument_types[0] == Type(TypeId::kRegproc, kAsciiCallModifier);
}

// Each is defined in the file of the functions that it adds.
void AddAsciiPatternFunctions(FunctionSet& set);
void AddAsciiStringFunctions(FunctionSet& set);

}  // namespace snapshard::sql
