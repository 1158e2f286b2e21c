#pragma once

#include "sql/expression/expression.h"

namespace snapshard::sql {

// Whether the result of `expression` shows the time of its evaluation. It must then be evaluated
// after all earlier statements have their locks, and before the transaction releases them.
bool ReadsClock(const Expression& expression);

}  // namespace snapshard::sql
