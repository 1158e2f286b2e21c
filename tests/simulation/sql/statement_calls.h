#pragma once

// Runs the statements of a transaction as one call of a function, which a data node can run. The
// history records the statements, so the checker applies the rules of READ COMMITTED to each query.

#include "simulation/sql/wire_connection.h"

namespace snapshard::simulation {

struct StatementCall {
  // Whether the functions have a query for `statement`.
  static bool SupportsStatement(const Statement& statement);
  static Statements MakeFunctionCreation();

  Statement MakeQuery() const;
  // Returns the result of each statement, from the rows of that query.
  std::vector<StatementResult> SplitResult(const StatementResult& result) const;

  Statements statements;
  int64_t routing_key = 0;  // It usually hashes to the group of all their rows.
};

}  // namespace snapshard::simulation
