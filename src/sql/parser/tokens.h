#pragma once

// Work on the token stream, for what PostgreSQL's raw tree does not provide.

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "sql/parser/ast_ddl.h"

namespace snapshard::sql {

// libpg_query has no checkpoints, so a computation scans and parses a longer text off the loop.
inline constexpr size_t kMaxOnLoopTextSize = size_t{32} << 10;

// PostgreSQL's lexer reads the rest of a sequence of operator characters again after each sign and
// comment start in it, which takes quadratic time. Returns 54001 if that is excessive for `text`.
Status CheckLexerCost(std::string_view text);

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

// Returns the last part of the possibly qualified name at each of `offsets`.
std::vector<std::string> ReadRelationNames(std::string_view query_text,
                                           const std::vector<uint32_t>& offsets);

// What in a query can be affected by a column that it does not use. Each member errs towards more.
struct ColumnSyntax {
  std::set<std::string> unqualified_names;  // Including keywords.
  bool has_star = false;                    // Or TABLE.
  bool has_natural_join = false;
  bool has_implicit_matching = false;  // A join's alias, or UESCAPE in column aliases.
  std::map<uint32_t, std::vector<std::string>> column_aliases;  // By the offset of their relation.
  std::set<uint32_t> replaceable_star_offsets;  // A list can replace these. It errs towards fewer.
};

ColumnSyntax AnalyzeColumnSyntax(std::string_view query_text,
                                 const std::vector<uint32_t>& relation_offsets);

struct RelationReplacement {
  uint32_t offset = 0;  // Of the possibly qualified name in the query.
  std::string text;
  // Whether `text` is only a name, rather than a subquery or a name with an alias.
  bool is_name = true;
  std::set<uint32_t> qualifier_offsets;  // Of the column and row references that name the relation.
  std::string long_qualifier;            // Replaces `schema.name` in them.
  std::string short_qualifier;           // Replaces `name` in them, unless it is empty.
  std::string
      item_alias;  // Unless it is empty, the select item that contains the name gets this alias.
  // Follows the relation's alias, which is in `text` or in the query, and replaces a written list.
  std::optional<std::string> column_aliases;
};

// Replaces relation names in a query, and rewrites the syntax that would not accept the result:
// `TABLE name`, `ONLY name` and `name *`. `star_texts` replace the stars at their offsets.
// The first operand of the NULLIF at each offset of `nullif_types` is cast to that type.
std::string ReplaceRelationNames(std::string_view query_text,
                                 const std::vector<RelationReplacement>& replacements,
                                 const std::map<uint32_t, std::string>& star_texts = {},
                                 const std::map<uint32_t, std::string>& nullif_types = {});

// Returns the leading keywords that name a statement: "CREATE TRIGGER", "LISTEN".
std::string GetStatementName(std::string_view statement_text);

}  // namespace snapshard::sql
