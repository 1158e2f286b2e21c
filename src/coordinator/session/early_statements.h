#pragma once

#include <cstddef>
#include <vector>

#include "coordinator/session/statement_runner.h"

namespace snapshard {

// The writes of a pipeline or of a simple query that were sent before their turn, so that they
// share one round trip to the data nodes.
//
// The session still handles every message in order. When it reaches such a statement, it adopts the
// running execution instead of starting one, so results and errors keep their order. Any error
// rolls the transaction back, and with it the statements that were started early.
class EarlyStatements {
 public:
  explicit EarlyStatements(SessionState& session) : session_(session) {}

  bool IsEmpty() const { return portals_.empty(); }
  void Clear();

  // Whether the statements after the started `portal` may start now. If so, it sends the portal's
  // requests.
  bool SendRequests(Portal& portal);
  // Starts `portal`, which follows the last one, unless its plan does not allow that or it fails.
  // Returns whether another one may follow.
  bool StartEarly(Portal portal, bool is_last_statement);
  // Starts `portal` with the execution of the oldest statement. Requires: !IsEmpty().
  void AdoptExecution(Portal& portal);

 private:
  // Every reply wakes every waiting execution of its transaction, so the cost is quadratic in this.
  static constexpr size_t kMaxStatementCount = 64;

  SessionState& session_;
  std::vector<Portal> portals_;
  size_t next_index_ = 0;
};

}  // namespace snapshard
