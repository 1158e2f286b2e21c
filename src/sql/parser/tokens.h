#pragma once

// Work on the token stream, for what PostgreSQL's raw tree does not provide.

#include <absl/strings/ascii.h>

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "sql/parser/ast_ddl.h"

namespace snapshard::sql {

// libpg_query has no checkpoints, so a computation scans and parses a longer text off the loop.
inline constexpr size_t kMaxOnLoopTextSize = size_t{32} << 10;

struct Token {
  uint32_t offset = 0;
  std::string_view text;
  int parenthesis_depth = 0;  // A parenthesis has the depth outside it.

  bool Is(std::string_view word) const {
    return std::ranges::equal(text, word, {},
                              [](char character) { return absl::ascii_tolower(character); });
  }
};

// Omits comments. Returns no tokens if `text` has a lexical error.
std::vector<Token> ScanTokens(std::string_view text);

// PostgreSQL's lexer reads the rest of a sequence of operator characters again after each sign and
// comment start in it, which takes quadratic time. Returns 54001 if that is excessive for `text`.
Status CheckLexerCost(std::string_view text);

struct DistributionClause {
  ast::Position position = 0;
  ast::Distribution distribution;
};

// Overwrites each DISTRIBUTE BY clause of a CREATE statement in `text` with spaces, so that
// PostgreSQL's grammar accepts the rest at unchanged offsets. Returns the clauses in order.
// In ALTER TABLE, the shorter action SET WITHOUT OIDS takes the clause's position.
Result<std::vector<DistributionClause>> ExtractDistributionClauses(std::string& text);

// Whether a CREATE VIEW statement has RECURSIVE, which the grammar turns into a WITH query.
bool IsRecursiveView(std::string_view statement_text);

// Returns the last part of the possibly qualified name at each of `offsets`.
std::vector<std::string> ReadRelationNames(std::string_view query_text,
                                           const std::vector<uint32_t>& offsets);

// Returns the leading keywords that name a statement: "CREATE TRIGGER", "LISTEN".
std::string GetStatementName(std::string_view statement_text);

}  // namespace snapshard::sql
