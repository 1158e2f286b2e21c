#pragma once

#include <variant>

#include "common/status.h"
#include "sql/parser/ast_ddl.h"
#include "sql/parser/ast_query.h"
#include "sql/parser/ast_session.h"

namespace snapshard::sql::ast {

// A statement that is grammatical but cannot run, usually with 0A000. The session reports `error`
// when it reaches the statement, so that the statements before it run first.
struct Rejected {
  Error error;
};

struct Statement {
  std::variant<Query, Ddl, Copy, Explain, TransactionControl, SetTransaction, SetVariable,
               ShowVariable, Discard, Prepare, Execute, Deallocate, DeclareCursor, Fetch,
               CloseCursor, Maintenance, ChannelCommand, SetConstraints, LockTables, RunJob,
               Rejected>
      node;
  // The statement's bytes in the parsed text, without the semicolon.
  uint32_t text_offset = 0;
  uint32_t text_size = 0;

  // Returns null if the node is of another kind.
  template <typename Node>
  const Node* GetIf() const {
    return std::get_if<Node>(&node);
  }
};

}  // namespace snapshard::sql::ast
