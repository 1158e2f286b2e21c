#include <absl/strings/numbers.h>
#include <re2/re2.h>

#include <algorithm>
#include <utility>

#include "backup/archive.h"
#include "backup/backup.h"
#include "backup/client.h"
#include "backup/existing_roles.h"
#include "backup/jobs.h"
#include "backup/rejected_definitions.h"
#include "backup/schema_access.h"
#include "backup/transaction_ids.h"
#include "files/system_file_system.h"

namespace snapshard::backup {
namespace {

// The server is silent while it validates a foreign key.
constexpr Duration kTimeout = std::chrono::hours(24);
constexpr size_t kCopyMessageSize = size_t{64} << 10;

// Whether a COPY has had no effect, and may succeed for a part of its rows.
bool IsRowFailure(const Status& status) {
  return IsRejection(status) || status.HasCode(sql_state::kOutOfMemory);
}

Status CopyRows(Client& client, const Chunk& chunk, std::string_view rows) {
  const auto produce_data = [&](std::string& data) {
    data.append(rows.substr(0, kCopyMessageSize));
    rows.remove_prefix(data.size());
    return Status();
  };
  const std::string sql = fmt::format("COPY {} FROM STDIN (BACKUP)", chunk.copy_target);
  return client.Query(sql, {.produce_copy_data = produce_data}).GetStatus();
}

// Loads `rows`, which start at `first_line` of `chunk`, in halves until a failure is that of one
// row.
Status LoadByBisection(Client& client, const Chunk& chunk, std::string_view rows, size_t first_line,
                       RejectedDefinitions& rejected) {
  const auto copy_rows = [&] { return CopyRows(client, chunk, rows); };
  Status status = RunWithRetries(copy_rows);
  if (!IsRowFailure(status)) return status;
  const size_t row_count = std::ranges::count(rows, '\n');
  const bool is_table_missing =
      status.HasCode(sql_state::kUndefinedTable) || status.HasCode(sql_state::kInvalidSchemaName);
  if (row_count > 1 && !is_table_missing) {
    size_t size = 0;
    for (size_t index = 0; index < row_count / 2; ++index) size = rows.find('\n', size) + 1;
    RETURN_IF_ERROR(LoadByBisection(client, chunk, rows.substr(0, size), first_line, rejected));
    return LoadByBisection(client, chunk, rows.substr(size), first_line + row_count / 2, rejected);
  }
  if (!IsRejection(status)) return status;
  ASSIGN_OR_RETURN(const bool is_dropped,
                   rejected.DropViolatedDefinition(chunk, status.GetError(), copy_rows));
  if (is_dropped) return LoadByBisection(client, chunk, rows, first_line, rejected);
  rejected.RecordOmittedRows(chunk, first_line, row_count, status.GetError());
  return {};
}

Status ProcessChunks(std::string_view activity, size_t job_count, const std::vector<Chunk>& chunks,
                     const std::function<Status(size_t, const Chunk&)>& process) {
  std::atomic<uint64_t> row_count = 0;
  return RunJobs(activity, job_count, chunks.size(), row_count,
                 [&](size_t job_index, size_t chunk_index) -> Status {
                   RETURN_IF_ERROR(process(job_index, chunks[chunk_index]));
                   row_count += chunks[chunk_index].row_count;
                   return {};
                 });
}

// Also fails on a server of an earlier release, which lacks that column and COPY's option BACKUP.
Result<std::vector<std::string>> ReadTargetStatements(Client& client) {
  ASSIGN_OR_RETURN(
      auto rows,
      client.ReadRows("SELECT sql, backup_target FROM pg_catalog.snapshard_backup_steps", 1));
  std::vector<std::string> statements;
  statements.reserve(rows.size());
  for (auto& row : rows) statements.push_back(std::move(row[0]));
  return statements;
}

Status CheckDatabaseIsEmpty(const std::vector<std::string>& target_statements) {
  const auto is_permitted = [](const std::string& statement) {
    return IsClusterWideStatement(statement) || IsInitialSchemaStatement(statement);
  };
  if (std::ranges::all_of(target_statements, is_permitted)) return {};
  return MakeError(sql_state::kObjectNotInPrerequisiteState,
                   "the database is not empty: it has schemas, relations, settings or grants");
}

// Returns ReadTargetStatements(). Only a cluster with several databases may have roles.
Result<std::vector<std::string>> CheckTargetIsEmpty(Client& client) {
  ASSIGN_OR_RETURN(const uint64_t database_count,
                   client.Query("SELECT 1 FROM pg_catalog.pg_database"));
  ASSIGN_OR_RETURN(auto statements, ReadTargetStatements(client));
  if (database_count == 1 && !std::ranges::all_of(statements, IsInitialSchemaStatement)) {
    return MakeError(sql_state::kObjectNotInPrerequisiteState,
                     "the cluster is not empty: it has schemas, relations, roles or grants");
  }
  RETURN_IF_ERROR(CheckDatabaseIsEmpty(statements));
  return statements;
}

// Returns the result of CheckTargetIsEmpty() just before the restriction.
Result<std::vector<std::string>> RestrictPublicSchema(Client& client) {
  std::vector<std::string> statements;
  RETURN_IF_ERROR(RunWithRetries([&]() -> Status {
    ASSIGN_OR_RETURN(statements, CheckTargetIsEmpty(client));
    Status status = client.Query(fmt::format("BEGIN; {}", kRestrictPublicSchemaSql)).GetStatus();
    // The commit fails if other DDL follows this check.
    if (status.IsOk()) status = CheckTargetIsEmpty(client).GetStatus();
    RETURN_IF_ERROR(client.Query(status.IsOk() ? "COMMIT" : "ROLLBACK").GetStatus());
    return status;
  }));
  return statements;
}

// Whether another database has a relation or a routine.
Result<bool> HasOtherData(Client& client) {
  ASSIGN_OR_RETURN(const auto names, client.ListOtherDatabases());
  for (const auto& name : names) {
    Result<Client> other = client.ConnectToDatabase(name[0], kTimeout);
    if (other.GetStatus().HasCode(sql_state::kInvalidCatalogName)) continue;  // It was dropped.
    RETURN_IF_ERROR(other.GetStatus());
    ASSIGN_OR_RETURN(const uint64_t schema_count,
                     other->Query("SELECT 1 FROM pg_namespace WHERE nspname NOT IN ('pg_catalog', "
                                  "'information_schema') AND oid IN (SELECT relnamespace FROM "
                                  "pg_class UNION SELECT pronamespace FROM pg_proc)"));
    if (schema_count > 0) return true;
  }
  return false;
}

// A backup calls the administrator CURRENT_USER, and sets no owner for its objects.
Status SetAdministratorRole(Client& client) {
  return client.Query("SELECT set_config('role', rolname, false) FROM pg_roles WHERE oid = 10")
      .GetStatus();
}

// Leaves in `chunks` those that may have failed because of a definition that it has dropped since.
Status LoadChunks(std::vector<Client>& clients, const ArchiveReader& reader,
                  std::vector<Chunk>& chunks, RejectedDefinitions& rejected) {
  std::mutex mutex;
  const auto load_chunk = [&](size_t job_index, const Chunk& chunk) -> Status {
    ASSIGN_OR_RETURN(const std::string rows, reader.ReadChunk(chunk));
    const Status status = RunWithRetries([&] { return CopyRows(clients[job_index], chunk, rows); });
    if (!IsRowFailure(status)) return AddContext(status, chunk.file_name);
    const std::scoped_lock lock(mutex);
    chunks.push_back(chunk);
    return {};
  };
  RETURN_IF_ERROR(ProcessChunks("restore", clients.size(), std::exchange(chunks, {}), load_chunk));
  const size_t dropped_count = rejected.GetDroppedStatements().size();
  while (!chunks.empty() && rejected.GetDroppedStatements().size() == dropped_count) {
    const Chunk& chunk = chunks.back();
    ASSIGN_OR_RETURN(const std::string rows, reader.ReadChunk(chunk));
    RETURN_IF_ERROR(
        AddContext(LoadByBisection(clients.front(), chunk, rows, 1, rejected), chunk.file_name));
    chunks.pop_back();
    fmt::print(stderr, "restore: {} failed parts remain\n", chunks.size());
  }
  return {};
}

// If `statement` is a dumped CREATE VIEW, adds the option under which its query keeps the meaning
// that it had in an earlier release.
std::string AddViewOption(std::string statement, bool has_legacy_nullif) {
  if (!statement.starts_with("CREATE VIEW ")) return statement;
  bool is_quoted = false;
  for (size_t offset = 0; offset < statement.size(); ++offset) {
    if (statement[offset] == '"') is_quoted = !is_quoted;
    if (is_quoted) continue;
    constexpr std::string_view kOptionList = " WITH (";
    const std::string_view option = has_legacy_nullif ? "legacy_nullif" : "legacy_syntax";
    const std::string_view suffix = std::string_view(statement).substr(offset);
    if (suffix.starts_with(kOptionList))
      return statement.insert(offset + kOptionList.size(), fmt::format("{}, ", option));
    if (suffix.starts_with(" AS "))
      return statement.insert(offset, fmt::format("{}{})", kOptionList, option));
  }
  return statement;
}

// Backups of formats 1 and 2 omit the type of an identity sequence. If `statement` is a dumped
// CREATE TABLE, adds the narrowest type to each sequence whose bounds exceed its column's type.
std::string AddIdentitySequenceTypes(const std::string& statement) {
  if (!statement.starts_with("CREATE TABLE ")) return statement;
  // The first two alternatives skip literals and quoted identifiers.
  static const RE2 kPattern(
      R"re('[^']*'|"[^"]*"| (smallint|integer)(?: NOT NULL)? GENERATED (?:ALWAYS|BY DEFAULT))re"
      R"re( AS IDENTITY \(SEQUENCE NAME (?:"[^"]*"|[^" ])+)re"
      R"re(( INCREMENT \S+ MINVALUE (\S+) MAXVALUE (\S+)))re",
      RE2::Latin1);
  std::string result = statement;
  re2::StringPiece remainder(statement);
  std::string column_type;
  std::string options;
  std::string minimum_text;
  std::string maximum_text;
  while (RE2::FindAndConsume(&remainder, kPattern, &column_type, &options, &minimum_text,
                             &maximum_text)) {
    int64_t minimum = 0;
    int64_t maximum = 0;
    if (!absl::SimpleAtoi(minimum_text, &minimum) || !absl::SimpleAtoi(maximum_text, &maximum))
      continue;
    const bool fits_smallint = std::in_range<int16_t>(minimum) && std::in_range<int16_t>(maximum);
    const bool fits_integer = std::in_range<int32_t>(minimum) && std::in_range<int32_t>(maximum);
    if (column_type == "smallint" ? fits_smallint : fits_integer) continue;
    result.insert(result.size() - remainder.size() - options.size(),
                  fits_integer ? " AS integer" : " AS bigint");
  }
  return result;
}

// Of two concurrent restores, only the one that creates the first object continues: for as long as
// every statement has been rejected, `check_is_empty` must succeed.
Status CreateObjects(std::span<const std::string> statements, const Manifest& manifest,
                     RejectedDefinitions& rejected, const std::function<Status()>& check_is_empty) {
  size_t statement_count = rejected.GetOmittedStatementCount();
  for (const std::string& saved_statement : statements) {
    const std::string statement = AddIdentitySequenceTypes(saved_statement);
    RETURN_IF_ERROR(rejected.RunStatements({AddViewOption(statement, manifest.has_legacy_nullif)}));
    if (rejected.GetOmittedStatementCount() == ++statement_count) RETURN_IF_ERROR(check_is_empty());
  }
  return {};
}

Status LoadBackup(std::vector<Client>& clients, const ArchiveReader& reader,
                  const std::vector<std::string>& initial_statements, bool has_other_data,
                  RejectedDefinitions& rejected) {
  const Manifest& manifest = reader.GetManifest();
  // A server of cluster version 6 adds this statement, which applies to the whole schema.
  constexpr std::string_view kLetterCaseSetting = "SET snapshard.legacy_letter_case = off";
  if (std::ranges::count(manifest.statements_after_data, kLetterCaseSetting) > 0)
    RETURN_IF_ERROR(clients.front().Query(kLetterCaseSetting).GetStatus());
  const ExistingRoles existing_roles(initial_statements, has_other_data);
  auto statements = existing_roles.FilterStatements(manifest.statements_before_data);
  auto last_statements = existing_roles.FilterStatements(manifest.statements_after_data);
  const auto access_statements =
      ExtractSchemaAccess(statements, last_statements, initial_statements);
  // Only LOGIN follows them.
  const auto grants_login = [](const std::string& statement) {
    return IsClusterWideStatement(statement) && statement.ends_with(" LOGIN");
  };
  last_statements.insert(std::ranges::find_if(last_statements, grants_login),
                         access_statements.begin(), access_statements.end());
  const auto roles_end = std::ranges::find_if_not(statements, IsClusterWideStatement);
  RETURN_IF_ERROR(CreateObjects({statements.begin(), roles_end}, manifest, rejected,
                                [&] { return CheckTargetIsEmpty(clients.front()).GetStatus(); }));
  RETURN_IF_ERROR(CreateObjects({roles_end, statements.end()}, manifest, rejected, [&]() -> Status {
    ASSIGN_OR_RETURN(const auto target_statements, ReadTargetStatements(clients.front()));
    return CheckDatabaseIsEmpty(target_statements);
  }));
  for (std::vector<Chunk> chunks = manifest.chunks; !chunks.empty();) {
    RETURN_IF_ERROR(LoadChunks(clients, reader, chunks, rejected));
  }
  RETURN_IF_ERROR(rejected.RunStatements(rejected.GetDroppedStatements()));
  fmt::print(stderr, "restore: foreign keys, sequences and roles\n");
  return rejected.RunStatements(last_statements);
}

}  // namespace

Status Restore(const Options& options) {
  ASSIGN_OR_RETURN(const ArchiveReader reader,
                   ArchiveReader::Open(options.directory, options.key_file));
  ASSIGN_OR_RETURN(std::vector<Client> clients, ConnectJobs(options, kTimeout));
  RETURN_IF_ERROR(CheckTargetIsEmpty(clients.front()).GetStatus());
  RETURN_IF_ERROR(ProcessChunks(
      "verify", clients.size(), reader.GetManifest().chunks,
      [&](size_t, const Chunk& chunk) { return reader.ReadChunk(chunk).GetStatus(); }));
  RETURN_IF_ERROR(SkipSourceTransactionIds(clients.front(), reader.GetManifest().snapshot));
  // An awaited transaction may have created objects.
  ASSIGN_OR_RETURN(const bool has_other_data, HasOtherData(clients.front()));
  RETURN_IF_ERROR(SetAdministratorRole(clients.front()));
  ASSIGN_OR_RETURN(const auto initial_statements, RestrictPublicSchema(clients.front()));
  RejectedDefinitions rejected(clients.front());
  RETURN_IF_ERROR(
      AddContext(LoadBackup(clients, reader, initial_statements, has_other_data, rejected),
                 "the restore is incomplete; repeat it on a new cluster"));
  const Path databases_directory = options.directory / kDatabasesDirectoryName;
  if (const auto names = GetSystemFileSystem().ListDirectory(databases_directory); names.IsOk()) {
    for (const std::string& name : *names) {
      fmt::print(
          stderr,
          "restore: {} has another database; create it, and restore that directory into it\n",
          (databases_directory / name).string());
    }
  }
  RETURN_IF_ERROR(rejected.GetStatus());
  fmt::print("Restored the backup as of {}\n", reader.GetManifest().start_time);
  return {};
}

}  // namespace snapshard::backup
