#include "migrate/migration.h"

#include <fmt/ranges.h>

#include <charconv>
#include <thread>

#include "crypto/crypto.h"

namespace snapshard::migrate {
namespace {

// The two keys of the advisory locks on the source.
constexpr int kLockClassId = 0x536e6170;
constexpr int kOwnerLockId = 1;
constexpr int kRunLockId = 2;

constexpr std::string_view kCommonSettings =
    "SET search_path = ''; SET timezone = 'UTC'; SET DateStyle = 'ISO, MDY';"
    "SET IntervalStyle = postgres; SET extra_float_digits = 3; SET bytea_output = hex;"
    "SET standard_conforming_strings = on; SET statement_timeout = 0; SET lock_timeout = 0;"
    "SET idle_session_timeout = 0; SET idle_in_transaction_session_timeout = 0;"
    "SET default_transaction_read_only = off;"
    "SET default_transaction_isolation = 'read committed';";

// Returns `column` of the state's row, or an empty string if that table does not exist.
Result<std::string> ReadState(Connection& connection, std::string_view column,
                              std::string_view expected_name, std::string_view side) {
  ASSIGN_OR_RETURN(const std::string schema_id,
                   connection.ReadValue("SELECT oid FROM pg_namespace "
                                        "WHERE nspname = 'snapshard_migration'"));
  if (schema_id.empty()) return "";
  ASSIGN_OR_RETURN(const Rows rows, connection.ReadRows(fmt::format(
                                        "SELECT name, {} FROM snapshard_migration.state", column)));
  if (rows.size() == 1 && rows[0][0] == expected_name) return rows[0][1];
  return MakeError(sql_state::kObjectNotInPrerequisiteState,
                   "the {} is part of a migration with another database: run `snapshard migrate "
                   "cleanup` with that plan",
                   side);
}

}  // namespace

std::string FormatLsn(Lsn position) {
  return fmt::format("{:X}/{:X}", position >> 32, static_cast<uint32_t>(position));
}

Lsn ParseLsn(std::string_view text) {
  uint32_t high = 0;
  uint32_t low = 0;
  const char* const separator = std::from_chars(text.begin(), text.end(), high, 16).ptr;
  if (separator != text.end()) std::from_chars(separator + 1, text.end(), low, 16);
  return Lsn{high} << 32 | low;
}

Result<Migration> Migration::Open(Plan plan, size_t job_count) {
  Migration migration{.plan = std::move(plan), .job_count = job_count};
  ASSIGN_OR_RETURN(migration.source, migration.ConnectToSource());
  ASSIGN_OR_RETURN(migration.target, migration.ConnectToTarget(0));
  ASSIGN_OR_RETURN(
      const std::string source_id,
      migration.source.ReadValue("SELECT system_identifier || ' ' || oid FROM pg_control_system(), "
                                 "pg_database WHERE datname = current_database()"));
  ASSIGN_OR_RETURN(migration.cluster_id,
                   migration.target.ReadValue(
                       "SELECT current_setting('cluster_id') || ' ' || current_database()"));
  const std::string hash = ComputeSha256(source_id + " " + migration.cluster_id);
  const auto* bytes = reinterpret_cast<const uint8_t*>(hash.data());
  migration.name = fmt::format("snapshard_migration_{:02x}", fmt::join(bytes, bytes + 6, ""));
  return migration;
}

Result<Connection> Migration::ConnectToSource(bool is_replication) const {
  ASSIGN_OR_RETURN(Connection connection,
                   Connection::Open("source", plan.source_url, is_replication));
  if (connection.GetServerVersion() < 140000)
    return MakeError(sql_state::kFeatureNotSupported, "the source must be PostgreSQL 14 or later");
  ASSIGN_OR_RETURN(const std::string is_superuser, connection.ReadValue("SHOW is_superuser"));
  if (is_superuser != "on")
    return MakeError(sql_state::kInsufficientPrivilege, "the source's user must be a superuser");
  // The server ends a session whose client has disappeared, and so releases its lock and slot. A
  // short deadlock_timeout cancels an autovacuum that blocks this session.
  RETURN_IF_ERROR(connection.Execute(
      std::string(kCommonSettings) +
      "SET tcp_keepalives_idle = 10; SET tcp_keepalives_interval = 5; SET tcp_keepalives_count = 4;"
      "SET wal_sender_timeout = 0; SET deadlock_timeout = '50ms'; SET synchronous_commit = on;"
      "SET snapshard.is_migration_session = on"));
  return connection;
}

Result<Connection> Migration::ConnectToTarget(size_t job_index) const {
  Result<Connection> connection = Connection();
  for (size_t offset = 0; offset < plan.target_urls.size(); ++offset) {
    connection = Connection::Open("target",
                                  plan.target_urls[(job_index + offset) % plan.target_urls.size()]);
    if (connection.IsOk()) break;
  }
  RETURN_IF_ERROR(connection.GetStatus());
  ASSIGN_OR_RETURN(const std::string id,
                   connection->ReadValue(
                       std::string(kCommonSettings) +
                       "SET session_replication_role = replica;"
                       "SELECT current_setting('cluster_id', true) || ' ' || current_database()"));
  if (id.empty())
    return MakeError(sql_state::kInvalidParameterValue, "the target is not a Snapshard cluster");
  if (!cluster_id.empty() && id != cluster_id)
    return MakeError(sql_state::kInvalidParameterValue, "the targets lead to different databases");
  return connection;
}

Result<bool> Migration::IsSourcePrepared() {
  ASSIGN_OR_RETURN(const std::string stored_name, ReadState(source, "name", name, "source"));
  return !stored_name.empty();
}

Status Migration::ReadPhase() {
  ASSIGN_OR_RETURN(phase, ReadState(target, "phase", name, "target"));
  return {};
}

Status Migration::AcquireOwnership() {
  RETURN_IF_ERROR(
      source.Execute(fmt::format("SELECT pg_advisory_lock({}, {})", kLockClassId, kOwnerLockId)));
  RETURN_IF_ERROR(ReadPhase());
  if (phase == phase::kNotStarted) return {};
  // This waits for an earlier owner's commit that is still in flight.
  ASSIGN_OR_RETURN(const Rows rows,
                   target.ReadRows("UPDATE snapshard_migration.state SET owner_number = "
                                   "owner_number + 1 RETURNING owner_number, phase, position"));
  owner_number = ParseInteger(rows.at(0)[0]);
  phase = rows[0][1];
  position = ParseInteger(rows[0][2]);
  return {};
}

Status Migration::AcquireOwnershipAfterCopy() {
  const auto check_state = [&]() -> Status {
    ASSIGN_OR_RETURN(const bool is_prepared, IsSourcePrepared());
    if (phase == phase::kCopying && is_prepared)
      return MakeError(sql_state::kObjectNotInPrerequisiteState,
                       "`snapshard migrate run` has not completed the copy");
    if (phase != phase::kNotStarted && is_prepared) return {};
    return MakeError(sql_state::kObjectNotInPrerequisiteState,
                     "no migration of this plan is in progress");
  };
  RETURN_IF_ERROR(ReadPhase());
  RETURN_IF_ERROR(check_state());
  RETURN_IF_ERROR(AcquireOwnership());
  return check_state();
}

Status Migration::ExcludeOtherRuns() {
  // The session of a command that has just been killed can still be running a statement.
  Status status = source.Execute(fmt::format(
      "SET LOCAL lock_timeout = '3s'; SELECT pg_advisory_lock({}, {})", kLockClassId, kRunLockId));
  if (!status.HasCode(sql_state::kLockNotAvailable)) return status;
  return MakeError(sql_state::kObjectInUse,
                   "another `snapshard migrate run` is connected to the source");
}

Status Migration::ReleaseOwnership() {
  return source.Execute(
      fmt::format("SELECT pg_advisory_unlock({}, {})", kLockClassId, kOwnerLockId));
}

Result<bool> Migration::IsOwnershipRequested() {
  ASSIGN_OR_RETURN(
      const std::string process_id,
      source.ReadValue(fmt::format(
          "SELECT pid FROM pg_locks JOIN pg_database d ON d.oid = database WHERE NOT granted AND "
          "locktype = 'advisory' AND (classid, objid, objsubid) = ({}, {}, 2) AND "
          "datname = current_database()",
          kLockClassId, kOwnerLockId)));
  return !process_id.empty();
}

Status Migration::UpdateState(Connection& connection, std::string_view assignments) const {
  ASSIGN_OR_RETURN(const Connection::Response response,
                   connection.Send(fmt::format("UPDATE snapshard_migration.state SET {} "
                                               "WHERE name = '{}' AND owner_number = {}",
                                               assignments, name, owner_number)));
  return response.affected_row_count == 1 ? Status() : MakeOwnershipError();
}

Status Migration::LoadTables() {
  ASSIGN_OR_RETURN(tables, ListSourceTables(source));
  ASSIGN_OR_RETURN(const std::vector<Table> target_tables, ListTables(target));
  return MatchTables(tables, target_tables);
}

Error MakeOwnershipError() {
  return MakeError(sql_state::kObjectInUse, "another command has taken the migration over");
}

void PrintProgress(std::string_view line) { fmt::print(stderr, "{}\n", line); }

Status RunAttempts(const Path& plan_file, size_t job_count, size_t max_attempt_count,
                   const std::function<Status(Migration&)>& run) {
  ASSIGN_OR_RETURN(const Plan plan, ReadPlan(plan_file));
  for (size_t attempt_count = 1;; ++attempt_count) {
    Status status;
    {
      Result<Migration> migration = Migration::Open(plan, job_count);
      if (!migration.IsOk() && attempt_count == 1) return migration.GetStatus();
      status = migration.IsOk() ? run(*migration) : migration.GetStatus();
    }
    if (!IsTransient(status) || attempt_count == max_attempt_count) return status;
    PrintProgress(fmt::format("retrying after: {}", status.GetError().message));
    std::this_thread::sleep_for(std::chrono::milliseconds(500));
  }
}

}  // namespace snapshard::migrate
