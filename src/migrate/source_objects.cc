#include "migrate/source_objects.h"

#include <thread>

#include "backup/client.h"

namespace snapshard::migrate {
namespace {

// Below the default deadlock_timeout, so that a cycle never aborts the application's transaction.
constexpr std::string_view kBeginWithLockTimeout = "BEGIN; SET LOCAL lock_timeout = '500ms';";

constexpr std::string_view kProblemQuery = R"(
    SELECT 'wal_level is ' || setting || ': set it to logical, and restart the source'
    FROM pg_settings WHERE name = 'wal_level' AND setting <> 'logical'
    UNION ALL SELECT 'the source is a standby: use its primary' WHERE pg_is_in_recovery()
    UNION ALL SELECT 'the source needs 2 free replication slots: raise max_replication_slots'
    WHERE current_setting('max_replication_slots')::int - 2 <
          (SELECT count(*) FROM pg_replication_slots WHERE slot_name NOT LIKE 'snapshard_migration%')
    UNION ALL SELECT 'large objects are not supported' WHERE EXISTS (TABLE pg_largeobject_metadata)
    UNION ALL SELECT format('the subscription %I could write to the source after the cutover: drop it', subname)
    FROM pg_subscription JOIN pg_database d ON d.oid = subdbid WHERE datname = current_database()
    UNION ALL SELECT format('table %s is unlogged, so the stream would lack its changes: use SET LOGGED', {0})
    FROM pg_class c, pg_namespace n WHERE relkind = 'r' AND relpersistence = 'u' AND {1}
    UNION ALL SELECT format('table %s has no stored column', {0})
    FROM pg_class c, pg_namespace n WHERE relkind = 'r' AND {1} AND NOT EXISTS (
        SELECT FROM pg_attribute
        WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped AND attgenerated = '')
    UNION ALL SELECT format('table %s has inheritance children, which are not supported', {0})
    FROM pg_class c, pg_namespace n
    WHERE relkind = 'r' AND {1} AND c.oid IN (SELECT inhparent FROM pg_inherits)
    UNION ALL SELECT format('trigger %I of table %s would fire again for streamed rows: use ENABLE TRIGGER until the migration has ended', tgname, {0})
    FROM pg_trigger, pg_class c, pg_namespace n WHERE tgenabled IN ('A', 'R') AND tgrelid = c.oid AND {1})";

constexpr std::string_view kCreationScript = R"(
    CREATE SCHEMA snapshard_migration;
    CREATE TABLE snapshard_migration.state (
        name text PRIMARY KEY, is_fenced bool NOT NULL DEFAULT false, cleanup_script text NOT NULL);
    CREATE TABLE snapshard_migration.markers (owner_number bigint PRIMARY KEY, marker_number bigint);
    CREATE TABLE snapshard_migration.ddl_statements (
        description text NOT NULL, run_at timestamptz NOT NULL DEFAULT clock_timestamp());
    ALTER TABLE snapshard_migration.ddl_statements REPLICA IDENTITY FULL;
    CREATE FUNCTION snapshard_migration.record_ddl() RETURNS event_trigger
    LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    BEGIN
        IF current_setting('snapshard.is_migration_session', true) = 'on'
           OR tg_tag = 'REFRESH MATERIALIZED VIEW' THEN
            RETURN;
        ELSIF tg_event = 'sql_drop' THEN
            INSERT INTO snapshard_migration.ddl_statements
            SELECT tg_tag || ' ' || object_identity FROM pg_event_trigger_dropped_objects()
            WHERE NOT is_temporary AND original LIMIT 1;
        ELSE
            INSERT INTO snapshard_migration.ddl_statements
            SELECT concat_ws(' ', tg_tag, object_identity) FROM pg_event_trigger_ddl_commands()
            WHERE schema_name IS DISTINCT FROM 'pg_temp'
              AND coalesce(object_identity, '') !~ ' on pg_temp[._]' LIMIT 1;
        END IF;
    END $$;
    CREATE EVENT TRIGGER snapshard_migration_ddl ON ddl_command_end
        EXECUTE FUNCTION snapshard_migration.record_ddl();
    CREATE EVENT TRIGGER snapshard_migration_drop ON sql_drop
        EXECUTE FUNCTION snapshard_migration.record_ddl();
    ALTER EVENT TRIGGER snapshard_migration_ddl ENABLE ALWAYS;
    ALTER EVENT TRIGGER snapshard_migration_drop ENABLE ALWAYS;)";

Status CreateSourceObjects(Migration& migration) {
  Connection& source = migration.source;
  ASSIGN_OR_RETURN(const auto problems, ListSourceProblems(source));
  if (!problems.empty())
    return MakeError(sql_state::kObjectNotInPrerequisiteState, "{}", problems[0]);
  RETURN_IF_ERROR(source.Execute(fmt::format("{}{}", kBeginWithLockTimeout, kCreationScript)));
  ASSIGN_OR_RETURN(const std::vector<Table> tables, ListSourceTables(source));
  std::string cleanup_script;
  for (const Table& table : tables) {
    if (!table.needs_full_identity) continue;
    ASSIGN_OR_RETURN(
        const std::string old_identity,
        source.ReadValue(fmt::format(
            "SELECT coalesce('USING INDEX ' || (SELECT quote_ident(relname) FROM pg_index JOIN "
            "pg_class ON oid = indexrelid WHERE indrelid = {0} AND indisreplident), CASE "
            "relreplident WHEN 'n' THEN 'NOTHING' ELSE 'DEFAULT' END) FROM pg_class WHERE oid = "
            "{0}",
            table.id)));
    cleanup_script +=
        fmt::format("ALTER TABLE IF EXISTS {} REPLICA IDENTITY {};", table.name, old_identity);
    const std::string statement = fmt::format("ALTER TABLE {} REPLICA IDENTITY FULL", table.name);
    RETURN_IF_ERROR(backup::AddContext(source.Execute(statement), statement));
  }
  return source.Execute(fmt::format(
      "CREATE PUBLICATION {0} FOR TABLE {1}{2};"
      "INSERT INTO snapshard_migration.state (name, cleanup_script) VALUES ('{0}', {3}); COMMIT",
      migration.name, kDdlTableName, FormatPublishedTables(tables), QuoteLiteral(cleanup_script)));
}

}  // namespace

Result<std::vector<std::string>> ListSourceProblems(Connection& source) {
  ASSIGN_OR_RETURN(const Rows rows,
                   source.ReadRows(fmt::format(kProblemQuery, kRelationName, kIsUserRelation)));
  std::vector<std::string> problems;
  problems.reserve(rows.size());
  for (const auto& row : rows) problems.push_back(row[0]);
  return problems;
}

Result<Lsn> PrepareSource(Migration& migration) {
  ASSIGN_OR_RETURN(const bool is_prepared, migration.IsSourcePrepared());
  if (!is_prepared) RETURN_IF_ERROR(CreateSourceObjects(migration));
  // Nothing has been copied, so no earlier slot is needed.
  RETURN_IF_ERROR(DropSlot(migration.source, migration.name));
  PrintProgress("creating the slot, which waits for the source's running transactions");
  ASSIGN_OR_RETURN(
      const std::string position,
      migration.source.ReadValue(fmt::format(
          "SELECT lsn FROM pg_create_logical_replication_slot('{}', 'pgoutput')", migration.name)));
  // DDL that has started before the event triggers were committed does not fire them.
  ASSIGN_OR_RETURN(const std::string table_name,
                   migration.source.ReadValue(fmt::format(
                       "SELECT {} FROM pg_class c, pg_namespace n WHERE relkind = 'r' AND {} AND "
                       "c.oid NOT IN (SELECT prrelid FROM pg_publication_rel JOIN pg_publication p "
                       "ON p.oid = prpubid WHERE pubname = '{}')",
                       kRelationName, kIsUserRelation, migration.name)));
  if (!table_name.empty()) {
    RETURN_IF_ERROR(migration.source.Execute(fmt::format(
        "INSERT INTO {} VALUES ({})", kDdlTableName, QuoteLiteral("CREATE TABLE " + table_name))));
  }
  return ParseLsn(position);
}

Status CheckNoDdl(Connection& source) {
  ASSIGN_OR_RETURN(const Rows rows,
                   source.ReadRows(fmt::format(
                       "SELECT description, run_at::timestamptz(0) FROM {} ORDER BY run_at LIMIT 1",
                       kDdlTableName)));
  if (rows.empty()) return {};
  return MakeError(sql_state::kObjectNotInPrerequisiteState,
                   "the source has run DDL, which the stream cannot apply: {} at {}. The source is "
                   "unaffected. Run `snapshard migrate cleanup`, and start again with an empty "
                   "target database",
                   rows[0][0], rows[0][1]);
}

Result<Lsn> ReadSourcePosition(Connection& source) {
  // This commit flushes the earlier ones that have had synchronous_commit = off.
  RETURN_IF_ERROR(source.Execute("UPDATE snapshard_migration.state SET name = name"));
  ASSIGN_OR_RETURN(const std::string text, source.ReadValue("SELECT pg_current_wal_flush_lsn()"));
  return ParseLsn(text);
}

Status DropSlot(Connection& connection, const std::string& name) {
  ASSIGN_OR_RETURN(const std::string slot_name,
                   connection.ReadValue(fmt::format(
                       "SELECT slot_name FROM pg_replication_slots WHERE slot_name = '{}'", name)));
  if (slot_name.empty()) return {};
  constexpr int kMaxAttemptCount = 200;
  for (int attempt_count = 1;; ++attempt_count) {
    Status status = connection.Execute(fmt::format("SELECT pg_drop_replication_slot('{}')", name));
    if (status.HasCode(sql_state::kUndefinedObject)) return {};
    if (!status.HasCode(sql_state::kObjectInUse) || attempt_count == kMaxAttemptCount)
      return status;
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  }
}

Status StopForwardStream(Migration& migration) {
  RETURN_IF_ERROR(DropSlot(migration.source, migration.name));
  return migration.source.Execute(
      fmt::format("DROP PUBLICATION IF EXISTS {};"
                  "DROP FUNCTION IF EXISTS snapshard_migration.record_ddl CASCADE",
                  migration.name));
}

Status RemoveSourceObjects(Migration& migration) {
  ASSIGN_OR_RETURN(
      const std::string script,
      migration.source.ReadValue("SELECT cleanup_script FROM snapshard_migration.state"));
  return migration.source.Execute(fmt::format(
      "{}{} DROP SCHEMA snapshard_migration CASCADE; COMMIT", kBeginWithLockTimeout, script));
}

Result<SourceSnapshot> SourceSnapshot::Export(const Migration& migration) {
  ASSIGN_OR_RETURN(Connection connection, migration.ConnectToSource(/*is_replication=*/true));
  ASSIGN_OR_RETURN(const std::string process_id, connection.ReadValue("SELECT pg_backend_pid()"));
  ASSIGN_OR_RETURN(const Rows rows,
                   connection.ReadRows(fmt::format(
                       "CREATE_REPLICATION_SLOT {}_{} TEMPORARY LOGICAL pgoutput EXPORT_SNAPSHOT",
                       migration.name, process_id)));
  return SourceSnapshot{std::move(connection), rows.at(0).at(2), ParseLsn(rows[0][1])};
}

Status ImportSnapshot(Connection& connection, const std::string& name) {
  const Status status = connection.Execute(
      "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT " +
      QuoteLiteral(name));
  if (status.IsOk()) return {};
  return MakeError(sql_state::kSerializationFailure, "the snapshot is lost: {}",
                   status.GetError().message);
}

Result<bool> IsTableInSnapshot(Connection& source, const Table& table) {
  // The column is read under the snapshot, and the function returns the current value.
  ASSIGN_OR_RETURN(
      const std::string is_unchanged,
      source.ReadValue(
          fmt::format("SELECT relfilenode = pg_relation_filenode(oid) FROM pg_class WHERE oid = {}",
                      table.id)));
  return is_unchanged == "t";
}

}  // namespace snapshard::migrate
