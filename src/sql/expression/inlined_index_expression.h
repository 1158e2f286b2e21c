#pragma once

#include "sql/expression/expression.h"

namespace snapshard::sql {

// A zone can skip a midnight or a whole day, so in an index, to_char() of a date formats a
// timestamp instead of a timestamptz.
ExpressionPtr FormatDatesWithoutZone(const ExpressionPtr& expression);

// Returns `expression`, a key or a predicate of an index with inlined bodies of IMMUTABLE
// functions, in a form that has the same value in every session. Otherwise the index could lose
// entries, so it fails with 0A000. A cast of text to a date instead fails for ambiguous input.
Result<ExpressionPtr> MakeSessionIndependent(const ExpressionPtr& expression);

}  // namespace snapshard::sql
