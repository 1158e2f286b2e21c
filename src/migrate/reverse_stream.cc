#include "migrate/reverse_stream.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>

#include <thread>

#include "crypto/crypto.h"
#include "migrate/source_objects.h"

namespace snapshard::migrate {
namespace {

// The statement has a password, so nothing on the source may record its text.
constexpr std::string_view kDisableLogging =
    "SET LOCAL log_statement = none; SET LOCAL log_min_error_statement = panic;"
    "SET LOCAL log_min_duration_statement = -1; SET LOCAL log_min_duration_sample = -1;"
    "SET LOCAL log_transaction_sample_rate = 0; SET LOCAL track_activities = off;"
    "SET LOCAL pg_stat_statements.track = none;";
constexpr const char* kDatabaseNameQuery = "SELECT quote_ident(current_database())";

}  // namespace

Result<bool> HasSubscription(Migration& migration) {
  ASSIGN_OR_RETURN(const std::string id,
                   migration.source.ReadValue(fmt::format(
                       "SELECT oid FROM pg_subscription WHERE subname = '{}'", migration.name)));
  return !id.empty();
}

Status PrepareReverseStream(Migration& migration) {
  RETURN_IF_ERROR(RemoveReverseStream(migration));
  if (migration.plan.reverse_connection_string.empty()) return {};
  const std::string password = absl::BytesToHexString(GenerateSecureBytes(24));
  ASSIGN_OR_RETURN(const std::string verifier, migration.target.MakePasswordVerifier(password));
  ASSIGN_OR_RETURN(const std::string database_name, migration.target.ReadValue(kDatabaseNameQuery));
  RETURN_IF_ERROR(migration.target.Execute(fmt::format(
      "CREATE ROLE {0} LOGIN REPLICATION PASSWORD {1}; GRANT CONNECT ON DATABASE {3} TO {0};"
      "CREATE PUBLICATION {0} FOR TABLE snapshard_migration.markers{2}",
      migration.name, QuoteLiteral(verifier), FormatPublishedTables(migration.tables),
      database_name)));
  ASSIGN_OR_RETURN(auto parameters,
                   ParseConnectionString(migration.plan.reverse_connection_string));
  parameters["user"] = migration.name;
  parameters["password"] = password;
  std::string connection_string;
  for (const auto& [name, value] : parameters) {
    connection_string +=
        fmt::format("{}='{}' ", name, absl::StrReplaceAll(value, {{"\\", "\\\\"}, {"'", "\\'"}}));
  }
  RETURN_IF_ERROR(migration.source.Execute(fmt::format("BEGIN; {}", kDisableLogging)));
  Status status = migration.source.Execute(
      fmt::format("CREATE SUBSCRIPTION {0} CONNECTION {1} PUBLICATION {0} "
                  "WITH (create_slot = false, copy_data = false, enabled = false)",
                  migration.name, QuoteLiteral(connection_string)));
  if (status.HasCode(sql_state::kDeadlockDetected)) return status;
  if (!status.IsOk()) {
    RETURN_IF_ERROR(migration.source.Execute("ROLLBACK"));
    RETURN_IF_ERROR(RemoveReverseStream(migration));
    return MakeError(sql_state::kConfigFileError,
                     "cannot subscribe with the plan's reverse_connection: {}",
                     status.GetError().message);
  }
  return migration.source.Execute("COMMIT");
}

Status CreateReverseSlot(Migration& migration) {
  if (migration.plan.reverse_connection_string.empty()) return {};
  return migration.target.Execute(
      fmt::format("SELECT pg_create_logical_replication_slot('{}', 'pgoutput')", migration.name));
}

Status StartReverseStream(Migration& migration) {
  RETURN_IF_ERROR(StopForwardStream(migration));
  ASSIGN_OR_RETURN(const bool exists, HasSubscription(migration));
  return exists
             ? migration.source.Execute(fmt::format("ALTER SUBSCRIPTION {} ENABLE", migration.name))
             : Status();
}

Status CheckTablesArePublished(Migration& migration) {
  ASSIGN_OR_RETURN(const std::string table_name,
                   migration.source.ReadValue(
                       fmt::format("SELECT {} FROM pg_class c, pg_namespace n WHERE relkind = 'r' "
                                   "AND {} AND c.oid NOT IN (SELECT srrelid "
                                   "FROM pg_subscription_rel JOIN pg_subscription s ON s.oid = "
                                   "srsubid WHERE subname = '{}' AND srsubstate = 'r')",
                                   kRelationName, kIsUserRelation, migration.name)));
  if (table_name.empty()) return {};
  return MakeError(sql_state::kObjectNotInPrerequisiteState,
                   "the stream back lacks the table {}: add it to the target's publication {}, and "
                   "refresh the source's subscription",
                   table_name, migration.name);
}

Status DrainReverseStream(Migration& migration, std::chrono::duration<double> timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  // The feed is in commit order, so this row follows every earlier commit.
  ASSIGN_OR_RETURN(
      const std::string marker_number,
      migration.target.ReadValue(fmt::format(
          "INSERT INTO snapshard_migration.markers VALUES ({}, 1) ON CONFLICT (owner_number) "
          "DO UPDATE SET marker_number = markers.marker_number + 1 RETURNING marker_number",
          migration.owner_number)));
  while (true) {
    ASSIGN_OR_RETURN(
        const std::string received_number,
        migration.source.ReadValue(fmt::format(
            "SELECT marker_number FROM snapshard_migration.markers WHERE owner_number = {}",
            migration.owner_number)));
    if (received_number == marker_number) return {};
    if (std::chrono::steady_clock::now() >= deadline) {
      return MakeError(
          sql_state::kQueryCanceled,
          "the source's subscription {} has not caught up within {:g} s: see the source's log",
          migration.name, timeout.count());
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
}

Status RemoveReverseStream(Migration& migration) {
  ASSIGN_OR_RETURN(const bool exists, HasSubscription(migration));
  if (exists) {
    for (const char* statement :
         {"ALTER SUBSCRIPTION {} DISABLE", "ALTER SUBSCRIPTION {} SET (slot_name = NONE)",
          "DROP SUBSCRIPTION {}"})
      RETURN_IF_ERROR(
          migration.source.Execute(fmt::format(fmt::runtime(statement), migration.name)));
  }
  RETURN_IF_ERROR(DropSlot(migration.target, migration.name));
  ASSIGN_OR_RETURN(const std::string role_id,
                   migration.target.ReadValue(fmt::format(
                       "SELECT oid FROM pg_roles WHERE rolname = '{}'", migration.name)));
  if (role_id.empty()) return {};
  ASSIGN_OR_RETURN(const std::string database_name, migration.target.ReadValue(kDatabaseNameQuery));
  return migration.target.Execute(fmt::format(
      "DROP PUBLICATION IF EXISTS {0}; REVOKE CONNECT ON DATABASE {1} FROM {0}; DROP ROLE {0}",
      migration.name, database_name));
}

}  // namespace snapshard::migrate
