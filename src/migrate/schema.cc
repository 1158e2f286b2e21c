#include "migrate/schema.h"

#include "backup/client.h"
#include "migrate/schema_dump.h"
#include "migrate/write_fence.h"

namespace snapshard::migrate {
namespace {

constexpr std::string_view kBegin = "BEGIN; SET LOCAL check_function_bodies = off";

constexpr std::string_view kStateScript = R"(
    CREATE SCHEMA snapshard_migration;
    CREATE TABLE snapshard_migration.state (
        name text PRIMARY KEY, phase text NOT NULL, position bigint NOT NULL,
        owner_number bigint NOT NULL);
    CREATE TABLE snapshard_migration.copies (
        table_id bigint PRIMARY KEY, position bigint NOT NULL, chunk_count bigint NOT NULL);
    CREATE TABLE snapshard_migration.chunks (
        table_id bigint, position bigint, chunk_index bigint,
        PRIMARY KEY (table_id, position, chunk_index));
    CREATE TABLE snapshard_migration.deferred_statements (number int PRIMARY KEY, text text NOT NULL);
    CREATE TABLE snapshard_migration.markers (owner_number bigint PRIMARY KEY, marker_number bigint);)";

// A copied row can violate a constraint that is NOT VALID.
bool IsDeferred(std::string_view statement) {
  return statement.ends_with(" NOT VALID") || statement.starts_with("REFRESH MATERIALIZED VIEW ");
}

Result<std::vector<std::string>> ListStatements(Migration& migration) {
  RETURN_IF_ERROR(CheckTargetIsEmpty(migration.target));
  ASSIGN_OR_RETURN(std::vector<std::string> statements, DumpRoles(migration));
  ASSIGN_OR_RETURN(const std::vector<std::string> definitions, DumpDefinitions(migration));
  statements.insert(statements.end(), definitions.begin(), definitions.end());
  for (const auto& [name, distribution] : migration.plan.distributions)
    statements.push_back(fmt::format("ALTER TABLE {} DISTRIBUTE BY {}", name, distribution.clause));
  return statements;
}

// An empty result omits the statement.
const std::string& ApplyReplacement(const Plan& plan, const std::string& statement) {
  const auto entry = plan.unsupported_statements.find(statement);
  return entry != plan.unsupported_statements.end() && entry->second.replacement
             ? *entry->second.replacement
             : statement;
}

}  // namespace

Status CheckTargetIsEmpty(Connection& target) {
  ASSIGN_OR_RETURN(const std::vector<Table> tables, ListTables(target));
  if (tables.empty()) return {};
  return MakeError(sql_state::kObjectNotInPrerequisiteState,
                   "the target database must be empty, but it has the table {}", tables[0].name);
}

Result<std::vector<std::string>> TrySchema(Migration& migration) {
  Connection& target = migration.target;
  ASSIGN_OR_RETURN(const std::vector<std::string> statements, ListStatements(migration));
  RETURN_IF_ERROR(target.Execute(std::string(kBegin)));
  std::vector<std::string> errors;
  decltype(Plan::unsupported_statements) unsupported;
  for (const std::string& statement : statements) {
    const std::string& text = ApplyReplacement(migration.plan, statement);
    if (&text != &statement)
      unsupported[statement] = migration.plan.unsupported_statements[statement];
    if (text.empty()) continue;
    RETURN_IF_ERROR(target.Execute("SAVEPOINT statement"));
    const Status status = target.Execute(text);
    if (IsTransient(status)) return status;
    RETURN_IF_ERROR(target.Execute(status.IsOk() ? "RELEASE statement"
                                                 : "ROLLBACK TO statement; RELEASE statement"));
    if (status.IsOk()) continue;
    unsupported[statement].error = status.GetError().detail;
    errors.push_back(
        fmt::format("{}: {}", text.substr(0, text.find('\n')), status.GetError().detail));
  }
  if (errors.empty()) {
    const Status status = migration.LoadTables();
    if (IsTransient(status)) return status;
    if (!status.IsOk()) errors.push_back(status.GetError().message);
  }
  for (size_t index = 0; index < statements.size(); ++index) {
    if (const auto entry = unsupported.find(statements[index]); entry != unsupported.end())
      entry->second.index = index;
  }
  migration.plan.unsupported_statements = std::move(unsupported);
  RETURN_IF_ERROR(target.Execute("ROLLBACK"));
  return errors;
}

Status CreateSchema(Migration& migration, Lsn position) {
  Connection& target = migration.target;
  ASSIGN_OR_RETURN(const std::vector<std::string> statements, ListStatements(migration));
  ASSIGN_OR_RETURN(const std::string password_script, DumpPasswords(migration));
  PrintProgress(fmt::format("creating the schema: {} statements", statements.size()));
  RETURN_IF_ERROR(target.Execute(fmt::format("{};{}", kBegin, kStateScript)));
  int deferred_count = 0;
  for (const std::string& statement : statements) {
    std::string text = ApplyReplacement(migration.plan, statement);
    if (text.empty()) continue;
    // A comment on a constraint follows that constraint.
    if (IsDeferred(statement) || statement.starts_with("COMMENT ON CONSTRAINT ")) {
      text = fmt::format("INSERT INTO snapshard_migration.deferred_statements VALUES ({}, {})",
                         ++deferred_count, QuoteLiteral(text));
    }
    RETURN_IF_ERROR(backup::AddContext(
        target.Execute(text), fmt::format("`snapshard migrate assess` must succeed first. {}",
                                          text.substr(0, text.find('\n')))));
  }
  RETURN_IF_ERROR(target.Execute(password_script));
  RETURN_IF_ERROR(migration.LoadTables());
  RETURN_IF_ERROR(target.Execute(
      fmt::format("{}{} INSERT INTO snapshard_migration.state VALUES ('{}', '{}', {}, 0); COMMIT",
                  MakeIdentityScript(migration.tables, /*is_always=*/false),
                  MakeFenceScript(migration.tables), migration.name, phase::kCopying, position)));
  migration.phase = phase::kCopying;
  migration.position = position;
  return {};
}

Status RunDeferredStatements(Migration& migration) {
  Connection& target = migration.target;
  ASSIGN_OR_RETURN(const Rows rows,
                   target.ReadRows("SELECT number, text FROM "
                                   "snapshard_migration.deferred_statements ORDER BY 1"));
  for (const auto& row : rows) {
    const std::string summary = row[1].substr(0, row[1].find('\n'));
    if (summary.starts_with("REFRESH")) PrintProgress(summary);
    RETURN_IF_ERROR(target.Execute(std::string(kBegin)));
    RETURN_IF_ERROR(migration.UpdateState(target, "phase = phase"));
    RETURN_IF_ERROR(backup::AddContext(target.Execute(row[1]), summary));
    RETURN_IF_ERROR(target.Execute(fmt::format(
        "DELETE FROM snapshard_migration.deferred_statements WHERE number = {}; COMMIT", row[0])));
  }
  return {};
}

std::string MakeIdentityScript(const std::vector<Table>& tables, bool is_always) {
  std::string script;
  for (const Table& table : tables) {
    for (const std::string& name : table.always_identity_names) {
      script += fmt::format("ALTER TABLE {} ALTER {} SET GENERATED {};", table.name,
                            QuoteName(name), is_always ? "ALWAYS" : "BY DEFAULT");
    }
  }
  return script;
}

}  // namespace snapshard::migrate
