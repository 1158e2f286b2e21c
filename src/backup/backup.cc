#include "backup/backup.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <map>
#include <ranges>

#include "backup/archive.h"
#include "backup/client.h"
#include "backup/jobs.h"
#include "backup/rejected_definitions.h"
#include "cluster/files.h"

namespace snapshard::backup {
namespace {

constexpr size_t kChunkSize = size_t{8} << 20;
constexpr Duration kTimeout = std::chrono::minutes(10);
constexpr int kFullJobAttemptCount = 10;  // Each later attempt has half as many jobs.
constexpr int kMaxSnapshotAttemptCount = 1000;
constexpr const char* kBeginStatement = "ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";

// A row of snapshard_backup_steps.
struct Step {
  std::string phase;
  std::string sql;
  std::string shard_count;
  std::string error;
  std::string setval_query;
};

// One table's rows on one group.
struct Part {
  std::string copy_target;
  size_t table_index = 0;
  uint32_t shard = 0;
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
  // A server of an earlier release lacks the last two columns.
  ASSIGN_OR_RETURN(auto rows,
                   client.ReadRows("TABLE pg_catalog.snapshard_backup_steps ORDER BY step", 6));
  std::vector<Step> steps;
  steps.reserve(rows.size());
  for (auto& row : rows) steps.push_back({row[1], std::move(row[2]), row[3], row[4], row[5]});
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

// Returns the results of the `setval_query` of the sequences that are behind rows, by step index.
Result<std::map<size_t, std::string>> FindLaggingSequences(Client& client,
                                                           const std::vector<Step>& steps) {
  std::map<size_t, std::string> statements;
  for (size_t index = 0; index < steps.size(); ++index) {
    if (steps[index].setval_query.empty()) continue;
    ASSIGN_OR_RETURN(const auto rows, client.ReadRows(steps[index].setval_query, 1));
    if (!rows.empty()) statements[index] = rows[0][0];
  }
  return statements;
}

// A setval() after the snapshot can have moved a sequence behind the snapshot's rows. A sequence
// that is behind the same value under a new snapshot is so in the source, and keeps its position.
Status AdvanceLaggingSequences(std::vector<Client> clients, std::vector<Step>& steps) {
  clients.resize(1);
  Client& client = clients.front();
  ASSIGN_OR_RETURN(const auto statements, FindLaggingSequences(client, steps));
  if (statements.empty()) return {};
  Manifest unused_manifest;
  ASSIGN_OR_RETURN(const auto current_steps, OpenSnapshot(clients, unused_manifest));
  ASSIGN_OR_RETURN(const auto current_statements, FindLaggingSequences(client, current_steps));
  for (const auto& [index, statement] : statements) {
    if (std::ranges::count(std::views::values(current_statements), statement) == 0)
      steps[index].sql = statement;
  }
  return {};
}

std::vector<Part> ListParts(const std::vector<Step>& steps) {
  std::vector<Part> parts;
  size_t table_count = 0;
  for (const Step& step : steps) {
    uint32_t shard_count = 0;
    if (!absl::SimpleAtoi(step.shard_count, &shard_count)) continue;
    for (uint32_t shard = 0; shard < shard_count; ++shard)
      parts.push_back({step.sql, table_count, shard});
    ++table_count;
  }
  return parts;
}

Status ReportStepErrors(const std::vector<Step>& steps) {
  size_t error_count = 0;
  for (const Step& step : steps) {
    if (step.error.empty()) continue;
    fmt::print(stderr, "backup: a restore would fail at {}: {}\n", DescribeStatement(step.sql),
               step.error);
    ++error_count;
  }
  if (error_count == 0) return {};
  return MakeError(sql_state::kInvalidObjectDefinition,
                   "the backup is complete, but a restore will omit the {} statements above",
                   error_count);
}

Status CopyPart(Client& client, const Part& part, ArchiveWriter& writer,
                std::atomic<uint64_t>& total_row_count) {
  std::string rows;
  uint64_t row_count = 0;
  size_t chunk_index = 0;
  Status write_status;
  const auto write_chunk = [&] {
    // The names interleave the shards, so that a restore in their order keeps every group busy.
    const std::string name =
        fmt::format("{:04}-{:06}-{:04}.tsv.zst", part.table_index, chunk_index++, part.shard);
    if (write_status.IsOk())
      write_status = writer.WriteChunk({name, part.copy_target, row_count}, rows);
    total_row_count += std::exchange(row_count, 0);
    rows.clear();
  };
  const auto add_row = [&](std::string_view row) {
    rows.append(row);
    ++row_count;
    if (rows.size() >= kChunkSize) write_chunk();
  };
  const std::string sql = fmt::format("COPY {} TO STDOUT (SHARD {})", part.copy_target, part.shard);
  RETURN_IF_ERROR(client.Query(sql, {.handle_copy_data = add_row}).GetStatus());
  if (row_count > 0) write_chunk();
  return write_status;
}

}  // namespace

Status BackUp(const Options& options) {
  ASSIGN_OR_RETURN(std::vector<Client> clients, ConnectJobs(options, kTimeout));
  Manifest manifest;
  ASSIGN_OR_RETURN(std::vector<Step> steps, OpenSnapshot(clients, manifest));
  const std::vector<Part> parts = ListParts(steps);
  ArchiveWriter writer(cluster::MakeAbsolute(options.directory));
  RETURN_IF_ERROR(writer.CreateDirectory());
  std::atomic<uint64_t> row_count = 0;
  RETURN_IF_ERROR(RunJobs(
      "backup", clients.size(), parts.size(), row_count, [&](size_t job_index, size_t part_index) {
        return CopyPart(clients[job_index], parts[part_index], writer, row_count);
      }));
  RETURN_IF_ERROR(AdvanceLaggingSequences(std::move(clients), steps));
  for (const Step& step : steps) {
    if (step.phase == "before") manifest.statements_before_data.push_back(step.sql);
    if (step.phase == "after") manifest.statements_after_data.push_back(step.sql);
  }
  RETURN_IF_ERROR(writer.Finish(manifest));
  fmt::print("Backed up {} rows as of {}\n", row_count.load(), manifest.start_time);
  return ReportStepErrors(steps);
}

}  // namespace snapshard::backup
