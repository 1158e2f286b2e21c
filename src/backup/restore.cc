#include <thread>

#include "backup/archive.h"
#include "backup/backup.h"
#include "backup/client.h"
#include "backup/jobs.h"
#include "backup/rejected_definitions.h"

namespace snapshard::backup {
namespace {

// The server is silent while it validates a foreign key.
constexpr Duration kTimeout = std::chrono::hours(24);
constexpr size_t kCopyMessageSize = size_t{64} << 10;
constexpr int kMaxAttemptCount = 10;
constexpr Duration kRetryDelay = std::chrono::milliseconds(500);

// Repeats `run` after the errors of a failover that prove that it has not committed.
Status RunWithRetries(Function<Result<uint64_t>()> run) {
  for (int attempt = 1;; ++attempt) {
    Status status = run().GetStatus();
    const bool is_retryable = status.HasCode(sql_state::kSerializationFailure) ||
                              status.HasCode(sql_state::kCannotConnectNow);
    if (!is_retryable || attempt == kMaxAttemptCount) return status;
    std::this_thread::sleep_for(kRetryDelay);
  }
}

Status AddContext(const Status& status, std::string_view context) {
  if (status.IsOk()) return {};
  Error error = status.GetError();
  error.message = fmt::format("{}: {}", context, error.message);
  return error;
}

Status RunStatements(Client& client, const std::vector<std::string>& statements,
                     RejectedDefinitions& rejected) {
  for (const std::string& statement : statements) {
    const Status status = RunWithRetries([&] { return client.Query(statement); });
    if (status.IsOk() || rejected.OmitStatement(statement, status.GetError())) continue;
    return AddContext(status, statement.substr(0, statement.find(" PASSWORD ")));
  }
  return {};
}

Status LoadChunk(Client& client, const ArchiveReader& reader, const Chunk& chunk) {
  ASSIGN_OR_RETURN(const std::string rows, reader.ReadChunk(chunk));
  const auto copy_rows = [&] {
    std::string_view unsent_rows = rows;
    const auto produce_data = [&](std::string& data) {
      data.append(unsent_rows.substr(0, kCopyMessageSize));
      unsent_rows.remove_prefix(data.size());
      return Status();
    };
    return client.Query(fmt::format("COPY {} FROM STDIN", chunk.copy_target),
                        {.produce_copy_data = produce_data});
  };
  return AddContext(RunWithRetries(copy_rows), chunk.file_name);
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

Status CheckClusterIsEmpty(Client& client) {
  ASSIGN_OR_RETURN(const uint64_t step_count,
                   client.Query("SELECT step FROM pg_catalog.snapshard_backup_steps"));
  if (step_count == 0) return {};
  return MakeError(sql_state::kObjectNotInPrerequisiteState,
                   "the cluster is not empty: it has schemas, relations, roles or grants");
}

// Leaves in `chunks` those that violated a definition, which it drops.
Status LoadChunks(std::vector<Client>& clients, const ArchiveReader& reader,
                  std::vector<Chunk>& chunks, RejectedDefinitions& rejected) {
  std::mutex mutex;
  // By COPY target and constraint name.
  std::map<std::pair<std::string, std::string>, std::pair<Chunk, Error>> violations;
  const auto load_chunk = [&](size_t job_index, const Chunk& chunk) {
    Status status = LoadChunk(clients[job_index], reader, chunk);
    if (!status.HasCode(sql_state::kCheckViolation) && !status.HasCode(sql_state::kUniqueViolation))
      return status;
    const std::scoped_lock lock(mutex);
    chunks.push_back(chunk);
    violations.try_emplace({chunk.copy_target, status.GetError().constraint_name}, chunk,
                           status.GetError());
    return Status();
  };
  RETURN_IF_ERROR(ProcessChunks("restore", clients.size(), std::exchange(chunks, {}), load_chunk));
  for (const auto& [key, violation] : violations) {
    RETURN_IF_ERROR(
        rejected.DropViolatedDefinition(clients.front(), violation.first, violation.second));
  }
  return {};
}

Status LoadBackup(std::vector<Client>& clients, const ArchiveReader& reader,
                  RejectedDefinitions& rejected) {
  const Manifest& manifest = reader.GetManifest();
  RETURN_IF_ERROR(RunStatements(clients.front(), manifest.statements_before_data, rejected));
  for (std::vector<Chunk> chunks = manifest.chunks; !chunks.empty();) {
    RETURN_IF_ERROR(LoadChunks(clients, reader, chunks, rejected));
  }
  RETURN_IF_ERROR(RunStatements(clients.front(), rejected.GetCheckStatements(), rejected));
  fmt::print(stderr, "restore: foreign keys, sequences and roles\n");
  return RunStatements(clients.front(), manifest.statements_after_data, rejected);
}

}  // namespace

Status Restore(const Options& options) {
  ASSIGN_OR_RETURN(const ArchiveReader reader, ArchiveReader::Open(options.directory));
  ASSIGN_OR_RETURN(std::vector<Client> clients, ConnectJobs(options, kTimeout));
  RETURN_IF_ERROR(CheckClusterIsEmpty(clients.front()));
  RETURN_IF_ERROR(ProcessChunks(
      "verify", clients.size(), reader.GetManifest().chunks,
      [&](size_t, const Chunk& chunk) { return reader.ReadChunk(chunk).GetStatus(); }));
  RejectedDefinitions rejected;
  RETURN_IF_ERROR(AddContext(LoadBackup(clients, reader, rejected),
                             "the restore is incomplete; repeat it on a new cluster"));
  RETURN_IF_ERROR(rejected.GetStatus());
  fmt::print("Restored the backup as of {}\n", reader.GetManifest().start_time);
  return {};
}

}  // namespace snapshard::backup
