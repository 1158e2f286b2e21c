#pragma once

// An index stores the results of functions, so a release that changes a result invalidates entries.

#include "sql/catalog/definitions.h"

namespace snapshard::sql {

// Increment it in each release that changes the result of an immutable function.
inline constexpr uint32_t kFunctionVersion = 3;

// Whether a key or the predicate may have had another value in `index.function_version`.
bool UsesChangedFunction(const IndexDefinition& index);

// The `stores_terms` of new storage for `index`.
bool CanStoreTerms(const IndexDefinition& index);

}  // namespace snapshard::sql
