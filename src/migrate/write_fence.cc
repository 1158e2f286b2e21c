#include "migrate/write_fence.h"

namespace snapshard::migrate {
namespace {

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

}  // namespace

std::string MakeFenceScript(const std::vector<Table>& tables) {
  std::string script = MakeFunctionStatement(kRefusal);
  for (const Table& table : tables) script += MakeTriggerStatement(table);
  return script;
}

Status FenceTables(Connection& connection, const std::vector<Table>& tables,
                   std::chrono::duration<double> timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  RETURN_IF_ERROR(connection.Execute(MakeFunctionStatement(kRefusal)));
  for (const Table& table : tables) {
    // A transaction for each table holds no lock while it waits, and so causes no deadlock. A short
    // wait lets a writer continue that is queued behind the request and blocks an earlier one.
    while (true) {
      Status status = connection.Execute(
          "SET LOCAL lock_timeout = '250ms'; SET LOCAL synchronous_commit = off;" +
          MakeTriggerStatement(table));
      if (status.IsOk()) break;
      if (!status.HasCode(sql_state::kLockNotAvailable) &&
          !status.HasCode(sql_state::kSerializationFailure))
        return status;
      if (std::chrono::steady_clock::now() >= deadline) {
        return MakeError(sql_state::kQueryCanceled,
                         "a transaction has kept its lock on table {} for over {:g} s (--timeout)",
                         table.name, timeout.count());
      }
    }
  }
  return {};
}

Status FenceSource(Migration& migration, std::chrono::duration<double> timeout) {
  RETURN_IF_ERROR(
      migration.source.Execute("UPDATE snapshard_migration.state SET is_fenced = true"));
  return FenceTables(migration.source, migration.tables, timeout);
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
