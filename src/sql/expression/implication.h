#pragma once

// Proofs that one condition implies another, for partial indexes.

#include <span>

#include "sql/expression/expression.h"

namespace snapshard::sql {

// Structural equality, ignoring casts that keep the key.
bool IsSameKey(const ExpressionPtr& left, const ExpressionPtr& right);

// Returns true only if `predicate` is TRUE for every row for which all of `conjuncts` are. It
// recognizes constants only if they are folded.
bool ImpliesPredicate(std::span<const ExpressionPtr> conjuncts, const ExpressionPtr& predicate);

}  // namespace snapshard::sql
