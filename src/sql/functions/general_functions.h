#pragma once

#include <cstdint>
#include <string_view>

#include "common/status.h"
#include "common/task.h"

namespace snapshard::sql {

// (value, error): returns `value` if `error` is NULL, and otherwise fails with that encoded Error.
inline constexpr std::string_view kUnwrapResultFunctionName = "(unwrap result)";

// (result_column): returns TRUE once SubqueryRunner::RunSubquery() has succeeded.
inline constexpr std::string_view kRunSubqueryFunctionName = "(run subquery)";

class SubqueryRunner {
 public:
  // Sets the parameter of a lazy subquery, unless an earlier call has.
  virtual Task<Status> RunSubquery(uint32_t result_column) = 0;

 protected:
  ~SubqueryRunner() = default;
};

}  // namespace snapshard::sql
