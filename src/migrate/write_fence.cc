#include "migrate/write_fence.h"

#include <fmt/ranges.h>

namespace snapshard::migrate {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::string_view kRefusal =
    "RAISE 'this database is read-only, because `snapshard migrate` directs writes to another one' "
    "USING ERRCODE = '25006'";

std::string MakeFunctionStatement(std::string_view body) {
  return fmt::format(
      "CREATE OR REPLACE FUNCTION snapshard_migration.refuse_write() RETURNS trigger "
      "LANGUAGE plpgsql AS $$ BEGIN {}; END $$;",
      body);
}

std::string MakeTriggerStatement(const Table& table) {
  return fmt::format(
      "CREATE OR REPLACE TRIGGER snapshard_migration BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE "
      "ON {} FOR EACH STATEMENT EXECUTE FUNCTION snapshard_migration.refuse_write();",
      table.name);
}

// Repeats `script` while it fails for a lock on `object`.
Status RunUntilDeadline(Connection& connection, const std::string& script,
                        Clock::time_point deadline, std::string_view object) {
  while (true) {
    Status status = connection.Execute(script);
    if (!status.HasCode(sql_state::kLockNotAvailable) &&
        !status.HasCode(sql_state::kSerializationFailure) &&
        !status.HasCode(sql_state::kDeadlockDetected))
      return status;
    if (Clock::now() >= deadline)
      return MakeError(sql_state::kQueryCanceled,
                       "a transaction has kept its lock on {} for longer than --timeout", object);
  }
}

}  // namespace

std::string MakeFenceScript(const std::vector<Table>& tables) {
  std::string script = MakeFunctionStatement(kRefusal);
  for (const Table& table : tables) script += MakeTriggerStatement(table);
  return script;
}

Status FenceTarget(Migration& migration, std::chrono::duration<double> timeout) {
  if (migration.tables.empty()) return {};
  std::vector<std::string_view> names;
  names.reserve(migration.tables.size());
  for (const Table& table : migration.tables) names.push_back(table.name);
  // The target grants all locks of one statement together, and has a commit's cost only once.
  return RunUntilDeadline(
      migration.target,
      fmt::format("SET LOCAL lock_timeout = {:.0f}; LOCK {}; {}", 1000 * timeout.count(),
                  fmt::join(names, ", "), MakeFenceScript(migration.tables)),
      Clock::now() + std::chrono::duration_cast<Clock::duration>(timeout), "a table");
}

Status FenceSource(Migration& migration, std::chrono::duration<double> timeout) {
  const auto deadline = Clock::now() + std::chrono::duration_cast<Clock::duration>(timeout);
  RETURN_IF_ERROR(migration.source.Execute(
      MakeFunctionStatement(kRefusal) + "UPDATE snapshard_migration.state SET is_fenced = true"));
  // A transaction for each table holds no lock while it waits, and so causes no deadlock. A short
  // wait lets a writer continue that is queued behind the request and blocks an earlier one.
  for (const Table& table : migration.tables) {
    RETURN_IF_ERROR(
        RunUntilDeadline(migration.source,
                         "SET LOCAL lock_timeout = '250ms'; SET LOCAL synchronous_commit = off;" +
                             MakeTriggerStatement(table),
                         deadline, "table " + table.name));
  }
  return {};
}

Result<bool> IsSourceFenced(Connection& source) {
  ASSIGN_OR_RETURN(const std::string text,
                   source.ReadValue("SELECT is_fenced FROM snapshard_migration.state"));
  return text == "t";
}

Status UnfenceSource(Connection& source) {
  return source.Execute(MakeFunctionStatement("RETURN NULL") +
                        "UPDATE snapshard_migration.state SET is_fenced = false");
}

}  // namespace snapshard::migrate
