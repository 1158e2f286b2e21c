#include "simulation/sql/statement_calls.h"

#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

namespace snapshard::simulation {
namespace {

using enum StatementType;
using enum Table;

constexpr size_t kMaxParameterCount = 3;

// A statement is encoded as its index in this list, followed by kMaxParameterCount parameters.
Statements ListTemplates() {
  Statements templates = {MakeAccountUpdate({}, false), MakeAccountUpdate({}, true),
                          MakeAccountRead({})};
  for (const StatementType type : {kReadAccounts, kLockAccountShared, kLockAccountExclusive})
    templates.push_back(MakeAccountRead({&Row::id, 0}, type));
  for (const Table table : {kEntries, kBatches, kHolds, kAliases, kParents, kChildren}) {
    templates.insert(templates.end(), {MakeInsert(table, {}), MakeInsertIfAbsent(table, {})});
    for (const Filter filter :
         {Filter{&Row::id, 0}, Filter{&Row::reference, 0}, Filter{&Row::id, 0, 1}})
      templates.insert(templates.end(), {MakeRead(table, filter), MakeDelete(table, filter)});
  }
  return templates;
}

std::optional<int64_t> FindTemplate(const Statement& statement) {
  static const Statements kTemplates = ListTemplates();
  const auto entry = std::ranges::find(kTemplates, statement.text, &Statement::text);
  return entry == kTemplates.end() ? std::nullopt : std::optional(entry - kTemplates.begin());
}

// A row of the function has the statement's index, a column count and that many columns. A count of
// 0 precedes the statement's row count.
std::string FormatQuery(const Statement& statement) {
  const std::string query = absl::StrReplaceAll(statement.text, {{"$", "p"}, {"'", "''"}});
  if (!query.starts_with("SELECT") && query.find("RETURNING") == std::string::npos)
    return query + "; GET DIAGNOSTICS row_total = ROW_COUNT;";
  const bool has_one_column = statement.type == kDelete;
  return fmt::format(
      "column_count := {}; FOR {} IN {} LOOP row_total := row_total + 1; RETURN NEXT; END LOOP;",
      has_one_column ? 1 : 3, has_one_column ? "c1" : "c1, c2, c3", query);
}

}  // namespace

bool StatementCall::SupportsStatement(const Statement& statement) {
  return FindTemplate(statement).has_value();
}

Statements StatementCall::MakeFunctionCreation() {
  std::string branches;
  for (const Statement& statement : ListTemplates())
    branches += fmt::format(" WHEN {} THEN {}", *FindTemplate(statement), FormatQuery(statement));
  return {{fmt::format(
      "CREATE OR REPLACE FUNCTION run_statements(routing_key int, codes int[]) RETURNS TABLE (step "
      "int, "
      "column_count int, c1 text, c2 text, c3 text) LANGUAGE plpgsql AS ' DECLARE p1 int; p2 int;"
      " p3 int; row_total bigint; BEGIN c2 := 0; c3 := 0;"
      " FOR n IN 0..cardinality(codes) / 4 - 1 LOOP step := n; row_total := 0;"
      " p1 := codes[4 * n + 2]; p2 := codes[4 * n + 3]; p3 := codes[4 * n + 4];"
      " CASE codes[4 * n + 1] {} END CASE;"
      " column_count := 0; c1 := row_total; c2 := 0; c3 := 0; RETURN NEXT; END LOOP; END '",
      branches)}};
}

Statement StatementCall::MakeQuery() const {
  std::vector<int64_t> codes;
  for (const Statement& statement : statements) {
    codes.push_back(FindTemplate(statement).value());
    codes.insert(codes.end(), statement.parameters.begin(), statement.parameters.end());
    codes.insert(codes.end(), kMaxParameterCount - statement.parameters.size(), 0);
  }
  return {fmt::format("SELECT * FROM run_statements($1::int, '{{{}}}')", fmt::join(codes, ",")),
          {routing_key}};
}

std::vector<StatementResult> StatementCall::SplitResult(const StatementResult& result) const {
  std::vector<StatementResult> results(statements.size());
  for (const std::vector<std::string>& row : result.rows) {
    StatementResult& target = results.at(std::stoul(row.at(0)));
    if (const int column_count = std::stoi(row.at(1)); column_count > 0) {
      target.rows.emplace_back(row.begin() + 2, row.begin() + 2 + column_count);
    } else {
      target.row_count = std::stoul(row.at(2));
    }
  }
  return results;
}

}  // namespace snapshard::simulation
