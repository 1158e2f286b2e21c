#include "backup/backup.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include "backup/archive.h"
#include "backup/client.h"
#include "backup/jobs.h"
#include "backup/rejected_definitions.h"
#include "backup/violation_search.h"
#include "cluster/files.h"

namespace snapshard::backup {
namespace {

constexpr size_t kChunkSize = size_t{8} << 20;
constexpr Duration kTimeout = std::chrono::minutes(10);
constexpr int kFullJobAttemptCount = 10;  // Each later attempt has half as many jobs.
constexpr uint64_t kMaxReportedRowCount = 100;
constexpr int kMaxSnapshotAttemptCount = 1000;
constexpr const char* kBeginStatement = "ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";

// A row of snapshard_backup_steps.
struct Step {
  std::string phase;
  std::string sql;
  std::string shard_count;
  std::string error;
  std::string backup_target;
  std::string violation_query;
};

// One table's rows on one group.
struct Part {
  std::string copy_target;
  size_t table_index = 0;
  uint32_t shard = 0;
  bool has_backup_option = false;  // A server of an earlier release lacks COPY's option BACKUP.
};

// Gives all clients the snapshot of the first.
Status ShareSnapshot(std::vector<Client>& clients, Manifest& manifest) {
  for (Client& client : clients) RETURN_IF_ERROR(client.Query(kBeginStatement).GetStatus());
  ASSIGN_OR_RETURN(
      const auto rows,
      clients.front().ReadRows("SELECT pg_export_snapshot(), pg_current_snapshot(), now()", 3));
  if (rows.empty()) return MakeError(sql_state::kProtocolViolation, "no snapshot was exported");
  manifest.snapshot = rows[0][1];
  manifest.start_time = rows[0][2];
  for (Client& client : std::span(clients).subspan(1)) {
    RETURN_IF_ERROR(
        client.Query(fmt::format("SET TRANSACTION SNAPSHOT '{}'", rows[0][0])).GetStatus());
  }
  return {};
}

Result<std::vector<Step>> ReadSteps(Client& client) {
  // A server of an earlier release lacks the last three columns.
  ASSIGN_OR_RETURN(auto rows,
                   client.ReadRows("TABLE pg_catalog.snapshard_backup_steps ORDER BY step", 7));
  std::vector<Step> steps;
  steps.reserve(rows.size());
  for (auto& row : rows)
    steps.push_back({row[1], std::move(row[2]), row[3], row[4], row[5], row[6]});
  return steps;
}

// Concurrent DDL fails an import of the snapshot, or the read of a sequence that it has restarted
// or dropped. With fewer `clients` both come sooner, and a single one imports nothing.
Result<std::vector<Step>> OpenSnapshot(std::vector<Client>& clients, Manifest& manifest) {
  for (int attempt = 1;; ++attempt) {
    const Status status = ShareSnapshot(clients, manifest);
    Result<std::vector<Step>> steps = status.IsOk() ? ReadSteps(clients.front()) : status;
    if (!steps.GetStatus().HasCode(sql_state::kSerializationFailure) ||
        attempt == kMaxSnapshotAttemptCount) {
      return steps;
    }
    if (attempt < kFullJobAttemptCount || clients.size() == 1) continue;
    clients.resize(clients.size() / 2);
    fmt::print(stderr, "backup: using {} jobs because of concurrent DDL\n", clients.size());
  }
}

// Whether the server's NULLIF widens a date to the type of the second operand.
Result<bool> HasLegacyNullIf(Client& client) {
  ASSIGN_OR_RETURN(const uint64_t row_count,
                   client.Query("SELECT 1 WHERE nullif(date '2000-01-01', NULL::timestamp)::text "
                                "<> '2000-01-01'"));
  return row_count > 0;
}

std::vector<Part> ListParts(const std::vector<Step>& steps) {
  std::vector<Part> parts;
  size_t table_count = 0;
  for (const Step& step : steps) {
    uint32_t shard_count = 0;
    if (!absl::SimpleAtoi(step.shard_count, &shard_count)) continue;
    const bool has_option = !step.backup_target.empty();
    for (uint32_t shard = 0; shard < shard_count; ++shard)
      parts.push_back({has_option ? step.backup_target : step.sql, table_count, shard, has_option});
    ++table_count;
  }
  return parts;
}

// Sets the `error` of each step that the rows violate, or that could not be checked.
Status CheckSteps(std::vector<Client>& clients, std::vector<Step>& steps,
                  const std::atomic<uint64_t>& row_count) {
  std::vector<Step*> checked_steps;
  for (Step& step : steps) {
    if (!step.violation_query.empty()) checked_steps.push_back(&step);
  }
  if (checked_steps.empty()) return {};
  const auto check_step = [&](size_t job_index, size_t step_index) {
    Step& step = *checked_steps[step_index];
    const Result<std::string> violation = FindViolation(clients[job_index], step.violation_query);
    step.error = violation.IsOk() ? *violation
                                  : "the rows may violate it, and could not be checked: " +
                                        violation.GetStatus().GetError().message;
    return Status();
  };
  return RunJobs("check", clients.size(), checked_steps.size(), row_count, check_step);
}

Status ReportErrors(const std::vector<Step>& steps, uint64_t rejected_row_count) {
  size_t error_count = 0;
  for (const Step& step : steps) {
    if (step.error.empty()) continue;
    fmt::print(stderr, "backup: a restore would fail at {}: {}\n", DescribeStatement(step.sql),
               step.error);
    ++error_count;
  }
  if (rejected_row_count > 0) {
    return MakeError(sql_state::kInvalidObjectDefinition,
                     "the backup is complete, but a restore will omit or change {} rows and {} "
                     "statements; see above",
                     rejected_row_count, error_count);
  }
  if (error_count == 0) return {};
  return MakeError(sql_state::kInvalidObjectDefinition,
                   "the backup is complete, but a restore will omit the {} statements above",
                   error_count);
}

Status CopyPart(Client& client, const Part& part, ArchiveWriter& writer,
                std::atomic<uint64_t>& total_row_count, std::atomic<uint64_t>& rejected_row_count) {
  std::string rows;
  uint64_t row_count = 0;
  size_t chunk_index = 0;
  Status write_status;
  // The names interleave the shards, so that a restore in their order keeps every group busy.
  const auto get_file_name = [&] {
    return fmt::format("{:04}-{:06}-{:04}.tsv.zst", part.table_index, chunk_index, part.shard);
  };
  const auto write_chunk = [&] {
    if (write_status.IsOk())
      write_status = writer.WriteChunk({get_file_name(), part.copy_target, row_count}, rows);
    ++chunk_index;
    total_row_count += std::exchange(row_count, 0);
    rows.clear();
  };
  const auto add_row = [&](std::string_view row) {
    if (rows.size() >= kChunkSize) write_chunk();
    rows.append(row);
    ++row_count;
  };
  const auto report_last_row = [&](const Error& error) {
    if (++rejected_row_count > kMaxReportedRowCount) return;
    fmt::print(stderr, "backup: a restore would fail at a row of {}, in line {} of {}: {}\n",
               part.copy_target, row_count, get_file_name(), error.message);
  };
  const std::string sql = fmt::format("COPY {} TO STDOUT (SHARD {}{})", part.copy_target,
                                      part.shard, part.has_backup_option ? ", BACKUP" : "");
  RETURN_IF_ERROR(client.Query(sql, {.handle_copy_data = add_row, .handle_notice = report_last_row})
                      .GetStatus());
  if (row_count > 0) write_chunk();
  return write_status;
}

// Percent-encodes `name`, which can contain "/" or be "..".
std::string EscapeFileName(std::string_view name) {
  std::string file_name;
  for (const char character : name) {
    const bool is_plain = absl::ascii_isalnum(character) || character == '_' || character == '-';
    file_name += is_plain ? std::string(1, character)
                          : fmt::format("%{:02X}", static_cast<unsigned char>(character));
  }
  return file_name;
}

// Sets `omission` if one of the backups is complete, but a restore would omit a part of it.
Status BackUpOtherDatabases(const Options& options,
                            const std::vector<std::vector<std::string>>& names, Status& omission) {
  for (const auto& row : names) {
    const std::string& name = row[0];
    if (options.is_single_database) {
      if (!options.database) fmt::print(stderr, "backup: database \"{}\" is not included\n", name);
      continue;
    }
    Options other = options;
    other.directory /= Path(kDatabasesDirectoryName) / EscapeFileName(name);
    other.is_single_database = true;
    other.database = name;
    fmt::print(stderr, "backup: database \"{}\" goes to {}\n", name, other.directory.string());
    const Status status = AddContext(BackUp(other), fmt::format("database \"{}\"", name));
    if (status.HasCode(sql_state::kInvalidCatalogName)) {
      fmt::print(stderr, "backup: database \"{}\" has been dropped\n", name);
    } else if (status.HasCode(sql_state::kInvalidObjectDefinition) &&
               ArchiveReader::Open(other.directory, other.key_file).IsOk()) {
      omission = status;
    } else {
      RETURN_IF_ERROR(status);
    }
  }
  return {};
}

}  // namespace

Status BackUp(const Options& options) {
  ASSIGN_OR_RETURN(FileCipher cipher, ReadKeyFile(options.key_file));
  ASSIGN_OR_RETURN(std::vector<Client> clients, ConnectJobs(options, kTimeout));
  Manifest manifest;
  ASSIGN_OR_RETURN(std::vector<Step> steps, OpenSnapshot(clients, manifest));
  ASSIGN_OR_RETURN(manifest.has_legacy_nullif, HasLegacyNullIf(clients.front()));
  ASSIGN_OR_RETURN(const auto other_databases, clients.front().ListOtherDatabases());
  const std::vector<Part> parts = ListParts(steps);
  ArchiveWriter writer(cluster::MakeAbsolute(options.directory), std::move(cipher));
  RETURN_IF_ERROR(writer.CreateDirectory());
  std::atomic<uint64_t> row_count = 0;
  std::atomic<uint64_t> rejected_row_count = 0;
  RETURN_IF_ERROR(RunJobs("backup", clients.size(), parts.size(), row_count,
                          [&](size_t job_index, size_t part_index) {
                            return CopyPart(clients[job_index], parts[part_index], writer,
                                            row_count, rejected_row_count);
                          }));
  for (const Step& step : steps) {
    if (step.phase == "before") manifest.statements_before_data.push_back(step.sql);
    if (step.phase == "after") manifest.statements_after_data.push_back(step.sql);
    if (step.backup_target.size() > step.sql.size()) manifest.format_version = kBackupFormatVersion;
  }
  Status other_omission;
  RETURN_IF_ERROR(BackUpOtherDatabases(options, other_databases, other_omission));
  RETURN_IF_ERROR(writer.Finish(manifest));
  // The standard output describes only the database of the URLs.
  fmt::print(options.database ? stderr : stdout, "Backed up {} rows as of {}\n", row_count.load(),
             manifest.start_time);
  RETURN_IF_ERROR(CheckSteps(clients, steps, row_count));
  RETURN_IF_ERROR(ReportErrors(steps, rejected_row_count));
  return other_omission;
}

}  // namespace snapshard::backup
