#pragma once

#include "sql/types/value.h"
#include "sql/types/value_io.h"

namespace snapshard::sql {

struct FunctionDefinition;

// The base of the object through which coordinator-only functions reach their session. A layer that
// registers such functions declares its own interface, the session's host inherits from this class
// and from each such interface, and the functions call FunctionCall::GetHost<Interface>().
class FunctionHost {
 public:
  virtual ~FunctionHost() = default;
  // Whether it has the interface that the coordinator-only scalar `function` needs.
  virtual bool SupportsFunction(const FunctionDefinition& /*function*/) const { return true; }
};

class CallingStatement;  // See sql/executor/calling_statement.h.

// What an expression can read besides its row. Cheap to copy; it owns nothing.
struct EvaluationContext {
  RowView parameters;
  // A data node needs these only for an expression with Expression::kUsesSettings.
  SessionSettings settings;
  FunctionHost* host = nullptr;              // Null on a data node.
  bool is_statement_reading_tables = false;  // Set only on a coordinator.
  uint32_t command_id = 0;  // Of the start of the execution on a coordinator, and otherwise 0.
  CallingStatement* statement = nullptr;  // That execution, or null.
};

}  // namespace snapshard::sql
