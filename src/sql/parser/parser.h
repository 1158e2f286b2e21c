#pragma once

#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "sql/parser/ast.h"

namespace snapshard::sql {

// The options of ALTER COLUMN ... SET by which the output of pg_dump sets a table's distribution.
// Each is a spelling of n_distinct=0, which has no effect in PostgreSQL.
struct DistributionOption {
  std::string_view value;
  std::string_view comment;  // In a dump before cluster version 6, it follows the value 0.
};
inline constexpr DistributionOption kHashColumnOption{"0e1", "/* DISTRIBUTE BY HASH */"};
inline constexpr DistributionOption kReplicationColumnOption{"0e2",
                                                             "/* DISTRIBUTE BY REPLICATION */"};
// A printed index has WITH (global) as this spelling of the default fillfactor, for the same
// reason.
inline constexpr std::string_view kGlobalIndexFillFactor = "9e1";

inline constexpr size_t kMaxSqlTextSize = size_t{16} << 20;
// Bounds the recursion of everything that walks the AST. AND, OR and UNION chains count as one.
inline constexpr int kMaxNestingDepth = 500;

// Parses the statements of `text`, none if it has only comments and semicolons. The AST does not
// refer to `text`. Fails with 22021 for invalid UTF-8, 54000 past kMaxSqlTextSize and 42601 for a
// syntax error; any other problem yields an ast::Rejected statement. Positions in errors and in
// the AST count bytes of `text`.
//
// Thousands of consecutive signs or comment delimiters give 54001. A large text may suspend a
// computation, as AddWork() does.
//
// Call it on long-lived threads only: libpg_query leaks a thread-local key per thread.
Result<std::vector<ast::StatementPointer>> ParseStatements(std::string_view text);

// Returns `name`, in double quotes if it would not parse as that identifier without them.
std::string QuoteIdentifier(std::string_view name);

struct Keyword {
  std::string_view word;
  char category = 0;  // As the catcode of pg_get_keywords().
};
std::vector<Keyword> ListKeywords();

}  // namespace snapshard::sql
