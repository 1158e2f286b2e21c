#pragma once

// Work on the token stream, for what PostgreSQL's raw tree does not provide.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "sql/parser/ast_ddl.h"

namespace snapshard::sql {

struct DistributionClause {
  ast::Position position = 0;
  ast::Distribution distribution;
};

// Overwrites each DISTRIBUTE BY clause of a CREATE statement in `text` with spaces, so that
// PostgreSQL's grammar accepts the rest at unchanged offsets. Returns the clauses in order.
Result<std::vector<DistributionClause>> ExtractDistributionClauses(std::string& text);

// Returns the offset of the query in a CREATE VIEW statement, or nothing for a recursive view.
std::optional<uint32_t> FindViewQueryOffset(std::string_view statement_text);

// Returns the size of the possibly qualified name with which `text` starts.
size_t GetQualifiedNameSize(std::string_view text);

// Returns the leading keywords that name a statement: "CREATE TRIGGER", "LISTEN".
std::string GetStatementName(std::string_view statement_text);

}  // namespace snapshard::sql
