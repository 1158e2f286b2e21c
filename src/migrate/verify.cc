#include <algorithm>
#include <set>

#include "backup/jobs.h"
#include "migrate/change_stream.h"
#include "migrate/commands.h"
#include "migrate/reverse_stream.h"
#include "migrate/source_objects.h"

namespace snapshard::migrate {
namespace {

constexpr std::chrono::seconds kReverseStreamTimeout{120};

struct Checksum {
  int64_t row_count = 0;
  std::string sum;

  bool operator==(const Checksum&) const = default;
};

struct Comparison {
  const Table* table = nullptr;
  std::optional<Checksum> source;  // Stays unset if the source truncates the table first.
  Checksum target;
};

// It outlasts the attempts.
struct Outcome {
  std::set<std::string> compared_names;
  std::set<std::string> truncated_names;
  size_t difference_count = 0;
  int64_t row_count = 0;
};

Result<Checksum> ComputeChecksum(Connection& connection, const Table& table, bool is_source) {
  std::string row =
      fmt::format("ROW({})::text", table.FormatColumnNames(/*includes_generated=*/true));
  if (is_source) row = fmt::format("convert_to({}, 'UTF8')", row);
  ASSIGN_OR_RETURN(const Rows rows,
                   connection.ReadRows(fmt::format(
                       "SELECT count(*), sum(('x' || left(md5({}), 16))::bit(64)::bigint) FROM {}",
                       row, table.name)));
  return Checksum{ParseInteger(rows.at(0)[0]), rows[0][1]};
}

// A transaction for each table, so that its lock delays a TRUNCATE only meanwhile.
Status ReadSource(Connection& source, const std::string& snapshot_name, Comparison& comparison) {
  if (comparison.source) return {};
  RETURN_IF_ERROR(ImportSnapshot(source, snapshot_name));
  ASSIGN_OR_RETURN(const Checksum checksum,
                   ComputeChecksum(source, *comparison.table, /*is_source=*/true));
  ASSIGN_OR_RETURN(const bool is_in_snapshot, IsTableInSnapshot(source, *comparison.table));
  if (is_in_snapshot) comparison.source = checksum;
  return source.Execute("COMMIT");
}

Result<std::string> ExportSnapshot(Connection& connection) {
  return connection.ReadValue(
      "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT pg_export_snapshot()");
}

// Takes the target's snapshot, and then lets the stream continue.
Status ReadBothSides(Migration& migration, const std::string& source_snapshot,
                     std::vector<Comparison>& comparisons) {
  ASSIGN_OR_RETURN(const std::string target_snapshot, ExportSnapshot(migration.target));
  const size_t job_count = std::min(migration.job_count, 2 * comparisons.size());
  std::vector<Connection> sources(job_count);
  std::vector<Connection> targets(job_count);
  for (size_t index = 0; index < job_count; ++index) {
    ASSIGN_OR_RETURN(sources[index], migration.ConnectToSource());
    ASSIGN_OR_RETURN(targets[index], migration.ConnectToTarget(index));
    // An import fails once the target has had DDL, such as a TRUNCATE of the stream.
    RETURN_IF_ERROR(ImportSnapshot(targets[index], target_snapshot));
  }
  RETURN_IF_ERROR(migration.ReleaseOwnership());
  std::atomic<uint64_t> row_count = 0;
  const auto read_side = [&](size_t job_index, size_t task_index) -> Status {
    Comparison& comparison = comparisons[task_index / 2];
    if (task_index % 2 == 0) return ReadSource(sources[job_index], source_snapshot, comparison);
    ASSIGN_OR_RETURN(comparison.target,
                     ComputeChecksum(targets[job_index], *comparison.table, /*is_source=*/false));
    row_count += comparison.target.row_count;
    return {};
  };
  return backup::RunJobs("verifying", job_count, 2 * comparisons.size(), row_count, read_side);
}

Status ReadWhileStreaming(Migration& migration, std::vector<Comparison>& comparisons,
                          const Outcome& outcome) {
  ASSIGN_OR_RETURN(const SourceSnapshot snapshot, SourceSnapshot::Export(migration));
  // A table that an earlier attempt has lost is read before it can be truncated again.
  for (Comparison& comparison : comparisons) {
    if (outcome.truncated_names.contains(comparison.table->name))
      RETURN_IF_ERROR(ReadSource(migration.source, snapshot.name, comparison));
  }
  {
    ASSIGN_OR_RETURN(const auto stream, ChangeStream::Start(migration));
    RETURN_IF_ERROR(stream->ApplyUntil(snapshot.position));
  }
  return ReadBothSides(migration, snapshot.name, comparisons);
}

Status ReadAfterCutover(Migration& migration, std::vector<Comparison>& comparisons) {
  ASSIGN_OR_RETURN(const bool has_subscription, HasSubscription(migration));
  if (has_subscription) RETURN_IF_ERROR(DrainReverseStream(migration, kReverseStreamTimeout));
  ASSIGN_OR_RETURN(Connection source, migration.ConnectToSource());
  ASSIGN_OR_RETURN(const std::string snapshot_name, ExportSnapshot(source));
  return ReadBothSides(migration, snapshot_name, comparisons);
}

Status RecordComparisons(const std::vector<Comparison>& comparisons, Outcome& outcome) {
  Status status;
  for (const auto& [table, source, target] : comparisons) {
    if (!source) {
      outcome.truncated_names.insert(table->name);
      status = MakeError(sql_state::kSerializationFailure,
                         "the source has truncated table {} since the snapshot", table->name);
      continue;
    }
    outcome.compared_names.insert(table->name);
    outcome.row_count += source->row_count;
    if (*source == target) continue;
    ++outcome.difference_count;
    fmt::print("table {} differs: the source has {} rows, and the target has {}{}\n", table->name,
               source->row_count, target.row_count,
               source->row_count == target.row_count ? " with other values" : "");
  }
  return status;
}

Status CompareTables(Migration& migration, Outcome& outcome) {
  RETURN_IF_ERROR(migration.AcquireOwnershipAfterCopy());
  const bool is_streaming = migration.phase == phase::kStreaming;
  if (is_streaming) RETURN_IF_ERROR(CheckNoDdl(migration.source));
  RETURN_IF_ERROR(migration.LoadTables());
  std::vector<Comparison> comparisons;
  for (const Table& table : migration.tables) {
    if (!table.is_partitioned && !outcome.compared_names.contains(table.name))
      comparisons.push_back({&table});
  }
  RETURN_IF_ERROR(is_streaming ? ReadWhileStreaming(migration, comparisons, outcome)
                               : ReadAfterCutover(migration, comparisons));
  RETURN_IF_ERROR(RecordComparisons(comparisons, outcome));
  if (outcome.difference_count > 0) {
    return MakeError(
        sql_state::kDataCorrupted, "tables that differ: {}{}", outcome.difference_count,
        is_streaming ? "" : ". After the cutover, this is exact only while nothing writes");
  }
  fmt::print("all {} tables are equal: {} rows\n", outcome.compared_names.size(),
             outcome.row_count);
  return {};
}

}  // namespace

Status Verify(const Options& options) {
  Outcome outcome;
  return RunAttempts(options.plan_file, options.job_count, kMaxAttemptCount,
                     [&](Migration& migration) { return CompareTables(migration, outcome); });
}

}  // namespace snapshard::migrate
