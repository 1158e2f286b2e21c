#include "simulation/sql/statements.h"

#include <fmt/format.h>

#include <utility>

#include "common/cluster_version.h"

namespace snapshard::simulation {
namespace {

using enum StatementType;

constexpr std::string_view kAccountColumns = "id, balance, tokens";

constexpr std::string_view kSchemaObjectView =
    "CREATE VIEW schema_objects AS SELECT token AS id, 0 AS reference, token FROM ("
    "SELECT substr(name, 8)::int AS token FROM ("
    "SELECT relname::text FROM pg_class JOIN pg_index ON indexrelid = pg_class.oid "
    "WHERE indisvalid UNION ALL SELECT conname::text FROM pg_constraint WHERE convalidated "
    "UNION ALL SELECT attname::text FROM pg_attribute WHERE attrelid >= 16384) names (name) "
    "WHERE name LIKE 'object%') tokens";

Statement MakeTableCreation(Table table) {
  const std::string_view constraint = table == Table::kAliases    ? " UNIQUE"
                                      : table == Table::kChildren ? " REFERENCES parents"
                                      : table == Table::kDependents
                                          ? " REFERENCES parents ON DELETE CASCADE"
                                          : "";
  return {fmt::format(
      "CREATE TABLE {} (id int PRIMARY KEY, reference int{}, token int, old_token int, filler int)",
      GetTableName(table), constraint)};
}

// Appends the WHERE clause of the statement's filter to its text, and then `suffix`.
Statement AppendCondition(Statement statement, std::string_view suffix = "") {
  const auto [column, low, high] = statement.filter;
  if (column != nullptr) {
    statement.parameters.push_back(low);
    statement.text += fmt::format(" WHERE {} {} ${}",
                                  column == &Row::id      ? "id"
                                  : column == &Row::token ? "token"
                                                          : "reference",
                                  low == high ? "=" : "BETWEEN", statement.parameters.size());
  }
  if (low != high) {
    statement.parameters.push_back(high);
    statement.text += fmt::format(" AND ${}", statement.parameters.size());
  }
  statement.text += suffix;
  return statement;
}

}  // namespace

std::string Statement::FormatText() const {
  std::string result;
  for (size_t index = 0; index < text.size(); ++index) {
    if (text[index] == '$') {
      result += fmt::to_string(parameters.at(text[++index] - '1'));
    } else {
      result += text[index];
    }
  }
  return result;
}

std::string_view GetTableName(Table table) {
  constexpr std::array kNames = {"accounts", "entries",  "holds",      "batches",        "aliases",
                                 "parents",  "children", "dependents", "schema_objects", "numbers"};
  return kNames[static_cast<size_t>(table)];
}

Statements MakeSchemaCreation() {
  Statements statements = {
      {"CREATE TABLE accounts (id int PRIMARY KEY, balance int CHECK (balance >= 0), tokens text, "
       "filler int)"},
      {"INSERT INTO accounts SELECT generate_series(1, $1::int), $2, ''",
       {kAccountCount, kInitialBalance}},
      {"CREATE TABLE archive (token int)"},
      {"CREATE SEQUENCE numbers"},
      {std::string(kSchemaObjectView)}};
  for (const Table table : kRowTables) statements.push_back(MakeTableCreation(table));
  return statements;
}

Statement MakeSchemaRemoval() {
  Statement statement{"DROP TABLE IF EXISTS accounts, archive, old_holds"};
  for (const Table table : kRowTables) statement.text += fmt::format(", {}", GetTableName(table));
  return statement;
}

Statement MakeAccountRead(Filter filter, StatementType type) {
  return AppendCondition({.text = fmt::format("SELECT {} FROM accounts", kAccountColumns),
                          .type = type,
                          .filter = filter},
                         type == kLockAccountShared      ? " FOR SHARE"
                         : type == kLockAccountExclusive ? " FOR UPDATE"
                                                         : "");
}

Statement MakeAccountUpdate(Row update, bool returns_row) {
  return AppendCondition(
      {.text = "UPDATE accounts SET balance = balance + $1, tokens = $2::text || ' ' || tokens",
       .parameters = {update.reference, update.token},
       .type = kUpdateAccounts,
       .filter = {&Row::id, update.id},
       .written_rows = {update}},
      returns_row ? fmt::format(" RETURNING {}", kAccountColumns) : "");
}

Statement MakeTransfer(Row debit, Row credit) {
  return {.text =
              "UPDATE accounts SET balance = balance + CASE id WHEN $1 THEN $2::int ELSE $5 END, "
              "tokens = (CASE id WHEN $1 THEN $3::int ELSE $6 END)::text || ' ' || tokens "
              "WHERE id IN ($1, $4)",
          .parameters = {debit.id, debit.reference, debit.token, credit.id, credit.reference,
                         credit.token},
          .type = kUpdateAccounts,
          .written_rows = {debit, credit}};
}

Statement MakeRead(Table table, Filter filter) {
  return AppendCondition({fmt::format("SELECT id, reference, token FROM {}", GetTableName(table)),
                          {},
                          kRead,
                          table,
                          filter});
}

Statements MakeCursorRead(const Statement& read, int64_t cursor_number, uint64_t first_row_count) {
  return {{fmt::format("DECLARE cursor_{} CURSOR FOR {}", cursor_number, read.FormatText())},
          {fmt::format("FETCH {} cursor_{}", first_row_count, cursor_number)},
          {.text = fmt::format("FETCH ALL cursor_{}", cursor_number),
           .type = read.type,
           .table = read.table,
           .filter = read.filter,
           .continues_fetch = true}};
}

Statement MakeInsert(Table table, Row row) {
  return {.text = fmt::format("INSERT INTO {} VALUES ($1, $2, $3)", GetTableName(table)),
          .parameters = {row.id, row.reference, row.token},
          .type = kInsert,
          .table = table,
          .written_rows = {row}};
}

Statement MakeInsertIfAbsent(Table table, Row row) {
  Statement statement = MakeInsert(table, row);
  statement.text += " ON CONFLICT DO NOTHING";
  statement.type = kInsertIfAbsent;
  return statement;
}

Statement MakeBatchInsert(Table table, Row first_row, int64_t row_count, bool uses_copy) {
  Statement statement{fmt::format("COPY {} (id, reference, token) FROM STDIN", GetTableName(table)),
                      {},
                      kInsert,
                      table};
  for (int64_t index = 0; index < row_count; ++index) {
    const Row row{first_row.id + index, first_row.reference, first_row.token + index};
    statement.written_rows.push_back(row);
    if (uses_copy)
      statement.copy_data += fmt::format("{}\t{}\t{}\n", row.id, row.reference, row.token);
  }
  if (uses_copy) return statement;
  statement.text =
      fmt::format("INSERT INTO {} SELECT $1 + n, $2, $3 + n FROM generate_series(0, $4::int) n",
                  GetTableName(table));
  statement.parameters = {first_row.id, first_row.reference, first_row.token, row_count - 1};
  return statement;
}

Statement MakeDelete(Table table, Filter filter) {
  return AppendCondition(
      {fmt::format("DELETE FROM {}", GetTableName(table)), {}, kDelete, table, filter},
      " RETURNING token");
}

Statement MakeReplace(Table table, Filter filter, Row row) {
  const bool changes_id = filter.column != &Row::id || filter.low != row.id;
  Statement statement{fmt::format("UPDATE {} SET old_token = token, reference = $1, token = $2{}",
                                  GetTableName(table), changes_id ? ", id = $3" : ""),
                      {row.reference, row.token},
                      kReplace,
                      table,
                      filter,
                      {row}};
  if (changes_id) statement.parameters.push_back(row.id);
  return AppendCondition(std::move(statement), " RETURNING old_token");
}

Statements MakeTruncation(Table table) {
  const std::string_view name = GetTableName(table);
  return {{.text = fmt::format("INSERT INTO archive SELECT token FROM {} RETURNING token", name),
           .type = kDelete,
           .table = table,
           .precedes_truncation = true},
          {fmt::format("TRUNCATE {}", name)}};
}

Statements MakeViolationQueries() {
  return {{.text = "SELECT reference FROM aliases GROUP BY reference HAVING count(*) > 1",
           .type = kFindViolations},
          {.text = "SELECT reference FROM children WHERE NOT EXISTS "
                   "(SELECT FROM parents WHERE id = children.reference)",
           .type = kFindViolations},
          {.text = "SELECT reference FROM dependents EXCEPT SELECT id FROM parents",
           .type = kFindViolations}};
}

Statements MakeCounterCreation() {
  Statements statements = {
      {"CREATE TABLE counters (id int PRIMARY KEY, total int, filler int)"},
      {"CREATE TABLE counter_changes (id int, token int, amount int, PRIMARY KEY (id, token))"},
      {"INSERT INTO counters SELECT generate_series(1, $1::int), 0", {kAccountCount}}};
  if (GetActiveClusterVersion() >= 6) statements.push_back(ListCounterSchemaChanges().back());
  return statements;
}

Statement MakeCounterRemoval() { return {"DROP TABLE IF EXISTS counters, counter_changes"}; }

Statements MakeCounterIncrement(Row change, uint64_t form) {
  constexpr std::array<std::string_view, kIncrementFormCount> kTexts = {
      "UPDATE counters SET total = total + $2 WHERE id = $1",
      "UPDATE counters SET total = total + CASE id WHEN $1 THEN $2::int ELSE 0 END WHERE id IN (1, "
      "$1)",
      "INSERT INTO counters VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET total = counters.total "
      "+ excluded.total"};
  return {{std::string(kTexts.at(form)), {change.id, change.reference}},
          {"INSERT INTO counter_changes VALUES ($1, $2, $3)",
           {change.id, change.token, change.reference}}};
}

Statement MakeCounterAudit() {
  return {.text =
              "SELECT id FROM counters LEFT JOIN (SELECT id, sum(amount) FROM counter_changes "
              "GROUP BY id) sums USING (id) WHERE total <> coalesce(sum, 0)",
          .type = kFindViolations};
}

Statements ListCounterSchemaChanges() {
  Statements statements = {{"ALTER TABLE counters ALTER filler TYPE int USING id + 1"},
                           {"ALTER TABLE counters ADD CHECK (total > -1000000)"}};
  if (GetActiveClusterVersion() < 6) return statements;
  statements.push_back({"ALTER TABLE counters ALTER total RESET (reservable)"});
  // So that the column is reservable most of the time.
  statements.insert(statements.end(), 3,
                    {"ALTER TABLE counters ALTER total SET (reservable = true)"});
  return statements;
}

Statement MakeSequenceDraw(int64_t value_count) {
  return {"SELECT nextval('numbers') FROM generate_series(1, $1::int)",
          {value_count},
          kDrawValues,
          Table::kSequence};
}

Statement MakeSequenceRestart(Token token) {
  return {.text = fmt::format("ALTER SEQUENCE numbers RESTART WITH {}", token * kSequenceStride),
          .type = kRestartSequence,
          .table = Table::kSequence,
          .written_rows = {{.token = token}}};
}

Statement MakeRewrite(Table table) {
  return {fmt::format("ALTER TABLE {} ALTER filler TYPE int USING id + 1", GetTableName(table))};
}

// The first statement's table lock keeps another replacement from creating old_holds after the
// DROP.
Statements MakeHoldsReplacement(bool drops_original) {
  return {{"ALTER TABLE holds RENAME TO original_holds"},
          MakeTableCreation(Table::kHolds),
          {"INSERT INTO holds SELECT * FROM original_holds"},
          {"DROP TABLE IF EXISTS old_holds"},
          {drops_original ? "DROP TABLE original_holds"
                          : "ALTER TABLE original_holds RENAME TO old_holds"}};
}

Statement SchemaObject::MakeCreate() const {
  constexpr std::array<std::string_view, kTypeCount> kFormats = {
      "CREATE INDEX object_{0} ON {1} ({2})", "CREATE UNIQUE INDEX object_{0} ON {1} ({3})",
      "ALTER TABLE {1} ADD CONSTRAINT object_{0} CHECK (id >= 0)",
      "ALTER TABLE {1} ADD COLUMN object_{0} int DEFAULT {0}"};
  const bool is_on_accounts = table == Table::kAccounts;
  return {.text = fmt::format(fmt::runtime(kFormats[static_cast<size_t>(type)]), token,
                              GetTableName(table), is_on_accounts ? "balance" : "reference",
                              is_on_accounts ? "balance, id" : "token"),
          .type = kInsert,
          .table = Table::kSchemaObjects,
          .written_rows = {{token, 0, token}}};
}

Statement SchemaObject::MakeDrop() const {
  constexpr std::array<std::string_view, kTypeCount> kFormats = {
      "DROP INDEX object_{0}", "DROP INDEX object_{0}",
      "ALTER TABLE {1} DROP CONSTRAINT object_{0}", "ALTER TABLE {1} DROP COLUMN object_{0}"};
  return {.text = fmt::format(fmt::runtime(kFormats[static_cast<size_t>(type)]), token,
                              GetTableName(table)),
          .type = kDrop,
          .table = Table::kSchemaObjects,
          .filter = {&Row::token, token}};
}

}  // namespace snapshard::simulation
