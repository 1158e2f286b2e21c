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

// Returns the size of the string literal at `offset` in `query_text`, with any comment after it.
size_t GetLiteralSize(std::string_view query_text, uint32_t offset);

struct RelationReplacement {
  uint32_t offset = 0;  // Of the possibly qualified name in the query.
  std::string text;
  // Whether `text` is only a name, rather than a subquery or a name with an alias.
  bool is_name = true;
  std::string implicit_alias;  // As in ViewReference.
  std::string schema_name;     // The relation's current one.
};

// Replaces relation names in a query, and rewrites the syntax that would not accept the result:
// `TABLE name`, `ONLY name`, `name *` and `schema.name.column`.
std::string ReplaceRelationNames(std::string_view query_text,
                                 const std::vector<RelationReplacement>& replacements);

// Returns the leading keywords that name a statement: "CREATE TRIGGER", "LISTEN".
std::string GetStatementName(std::string_view statement_text);

}  // namespace snapshard::sql
