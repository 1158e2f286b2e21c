#include "sql/expression/clock_use.h"

#include <algorithm>

namespace snapshard::sql {

bool ReadsClock(const Expression& expression) {
  constexpr std::string_view kNames[] = {"clock_timestamp", "uuid_generate_v1",
                                         "uuid_generate_v1mc"};
  if (!expression.Has(Expression::kVolatile)) return false;
  bool reads_clock = false;
  VisitExpression(expression, [&](const Expression& node) {
    const FunctionDefinition* function = node.function.definition;
    reads_clock |= function != nullptr && std::ranges::count(kNames, function->name) > 0;
  });
  return reads_clock;
}

}  // namespace snapshard::sql
