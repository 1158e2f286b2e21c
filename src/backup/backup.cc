#include "backup/backup.h"

#include <absl/strings/numbers.h>

#include "backup/archive.h"
#include "backup/client.h"
#include "backup/jobs.h"
#include "cluster/files.h"

namespace snapshard::backup {
namespace {

constexpr size_t kChunkSize = size_t{8} << 20;
constexpr Duration kTimeout = std::chrono::minutes(10);
constexpr int kMaxSnapshotAttemptCount = 10;

// One table's rows on one group.
struct Part {
  std::string copy_target;
  size_t table_index = 0;
  uint32_t shard = 0;
};

// Gives all clients the snapshot of the first.
Status ShareSnapshot(std::vector<Client>& clients, Manifest& manifest) {
  for (Client& client : clients) {
    RETURN_IF_ERROR(
        client.Query("ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY").GetStatus());
  }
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

Result<std::vector<Part>> ReadSchema(Client& client, Manifest& manifest) {
  ASSIGN_OR_RETURN(const auto steps,
                   client.ReadRows("SELECT phase, sql, shard_count FROM "
                                   "pg_catalog.snapshard_backup_steps ORDER BY step",
                                   3));
  std::vector<Part> parts;
  size_t table_count = 0;
  for (const std::vector<std::string>& step : steps) {
    if (uint32_t shard_count = 0; absl::SimpleAtoi(step[2], &shard_count)) {
      for (uint32_t shard = 0; shard < shard_count; ++shard)
        parts.push_back({step[1], table_count, shard});
      ++table_count;
    } else {
      (step[0] == "before" ? manifest.statements_before_data : manifest.statements_after_data)
          .push_back(step[1]);
    }
  }
  return parts;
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
  // DDL that commits between the export and an import fails that import.
  for (int attempt = 1;; ++attempt) {
    Status status = ShareSnapshot(clients, manifest);
    if (status.IsOk()) break;
    if (!status.HasCode(sql_state::kSerializationFailure) || attempt == kMaxSnapshotAttemptCount) {
      return status;
    }
  }
  ASSIGN_OR_RETURN(const std::vector<Part> parts, ReadSchema(clients.front(), manifest));
  ArchiveWriter writer(cluster::MakeAbsolute(options.directory));
  RETURN_IF_ERROR(writer.CreateDirectory());
  std::atomic<uint64_t> row_count = 0;
  RETURN_IF_ERROR(RunJobs(
      "backup", clients.size(), parts.size(), row_count, [&](size_t job_index, size_t part_index) {
        return CopyPart(clients[job_index], parts[part_index], writer, row_count);
      }));
  RETURN_IF_ERROR(writer.Finish(manifest));
  fmt::print("Backed up {} rows as of {}\n", row_count.load(), manifest.start_time);
  return {};
}

}  // namespace snapshard::backup
