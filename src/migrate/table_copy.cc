#include "migrate/table_copy.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <thread>

#include "backup/client.h"
#include "backup/jobs.h"
#include "migrate/source_objects.h"

namespace snapshard::migrate {
namespace {

// A chunk is a range of the table's pages, and one transaction on the target.
constexpr int64_t kMinChunkPageCount = 256;
constexpr int64_t kMaxChunkPageCount = 8192;
constexpr int64_t kChunksPerJob = 4;
constexpr size_t kWriteSize = size_t{256} << 10;

struct Chunk {
  const Table* table = nullptr;
  int64_t index = 0;
  std::string condition;
};

// Empties the tables whose copy was interrupted, and forgets the copy of each table that this
// empties through a foreign key.
Status DiscardIncompleteCopies(Migration& migration) {
  Connection& target = migration.target;
  ASSIGN_OR_RETURN(const auto positions, ReadCopyPositions(target));
  ASSIGN_OR_RETURN(const Rows started_ids,
                   target.ReadRows("SELECT table_id FROM snapshard_migration.copies"));
  if (started_ids.size() == positions.size()) return {};
  std::vector<std::string_view> names;
  for (const Table& table : migration.tables) {
    if (!table.is_partitioned && !positions.contains(table.id)) names.push_back(table.name);
  }
  RETURN_IF_ERROR(
      target.Execute(fmt::format("BEGIN; TRUNCATE {} CASCADE", fmt::join(names, ", "))));
  RETURN_IF_ERROR(migration.UpdateState(target, "phase = phase"));
  for (const Table& table : migration.tables) {
    if (table.is_partitioned) continue;
    RETURN_IF_ERROR(target.Execute(fmt::format(
        "DELETE FROM snapshard_migration.copies WHERE table_id = {} AND NOT EXISTS (TABLE {})",
        table.id, table.name)));
  }
  return target.Execute("COMMIT");
}

// Records the start of each table's copy. Small tables come first, so that they survive a restart.
Result<std::vector<Chunk>> PlanChunks(Migration& migration, const std::vector<const Table*>& tables,
                                      Lsn position) {
  std::vector<std::pair<int64_t, const Table*>> page_counts;
  int64_t total_page_count = 0;
  for (const Table* table : tables) {
    ASSIGN_OR_RETURN(
        const std::string page_count,
        migration.source.ReadValue(fmt::format(
            "SELECT pg_relation_size({}::oid) / current_setting('block_size')::int", table->id)));
    total_page_count += page_counts.emplace_back(ParseInteger(page_count), table).first;
  }
  std::ranges::sort(page_counts);
  const int64_t chunk_size =
      std::clamp(total_page_count / (kChunksPerJob * static_cast<int64_t>(migration.job_count)),
                 kMinChunkPageCount, kMaxChunkPageCount);
  std::vector<Chunk> chunks;
  std::vector<std::string> rows;
  for (const auto& [page_count, table] : page_counts) {
    const int64_t chunk_count = std::max<int64_t>(1, (page_count + chunk_size - 1) / chunk_size);
    rows.push_back(fmt::format("({}, {}, {})", table->id, position, chunk_count));
    // The size was read after the snapshot, so it covers all of its rows.
    for (int64_t index = 0; index < chunk_count; ++index) {
      chunks.push_back({table, index,
                        fmt::format("ctid >= '({},0)' AND ctid < '({},0)'", index * chunk_size,
                                    (index + 1) * chunk_size)});
    }
  }
  RETURN_IF_ERROR(migration.target.Execute("BEGIN"));
  RETURN_IF_ERROR(migration.UpdateState(migration.target, "phase = phase"));
  RETURN_IF_ERROR(migration.target.Execute(fmt::format(
      "INSERT INTO snapshard_migration.copies VALUES {}; COMMIT", fmt::join(rows, ", "))));
  return chunks;
}

// One thread's connections. It survives a failure of the target, and so keeps the snapshot.
class CopyJob {
 public:
  CopyJob(const Migration& migration, const SourceSnapshot& snapshot, size_t job_index)
      : migration_(migration), snapshot_(snapshot), job_index_(job_index) {}

  // Returns the number of rows. Leaves the chunk incomplete if the snapshot has lost its table.
  Result<uint64_t> CopyChunk(const Chunk& chunk) {
    while (true) {
      if (!source_) {
        ASSIGN_OR_RETURN(source_, migration_.ConnectToSource());
        // The planner otherwise scans the whole table for a range that is much of it.
        RETURN_IF_ERROR(source_->Execute("SET enable_seqscan = off"));
      }
      Result<uint64_t> row_count = RunAttempt(chunk);
      const Status status = row_count.GetStatus();
      if (!IsTransient(status) || source_->HasFailed() || status.HasCode(sql_state::kObjectInUse)) {
        // Other jobs can wait for the locks of a failed one.
        if (!status.IsOk()) target_.reset();
        return row_count;
      }
      PrintProgress(fmt::format("retrying after: {}", status.GetError().message));
      source_.reset();
      target_.reset();
      std::this_thread::sleep_for(std::chrono::milliseconds(500));
    }
  }

 private:
  Result<uint64_t> RunAttempt(const Chunk& chunk) {
    if (!target_) {
      ASSIGN_OR_RETURN(target_, migration_.ConnectToTarget(job_index_));
    }
    const Table& table = *chunk.table;
    // The chunk's row comes first. It waits for an earlier attempt whose commit is in flight.
    ASSIGN_OR_RETURN(const Connection::Response insertion,
                     target_->Send(fmt::format("BEGIN; INSERT INTO snapshard_migration.chunks "
                                               "VALUES ({}, {}, {}) ON CONFLICT DO NOTHING",
                                               table.id, snapshot_.position, chunk.index)));
    if (insertion.affected_row_count == 0) {
      RETURN_IF_ERROR(target_->Execute("ROLLBACK"));
      return 0;
    }
    RETURN_IF_ERROR(ImportSnapshot(*source_, snapshot_.name));
    RETURN_IF_ERROR(
        source_->Execute(fmt::format("COPY (SELECT {} FROM {} WHERE {}) TO STDOUT",
                                     table.FormatColumnNames(), table.name, chunk.condition)));
    RETURN_IF_ERROR(target_->Execute(
        fmt::format("COPY {} ({}) FROM STDIN", table.name, table.FormatColumnNames())));
    RETURN_IF_ERROR(TransferRows());
    ASSIGN_OR_RETURN(const uint64_t row_count, target_->EndCopy());
    ASSIGN_OR_RETURN(const bool is_in_snapshot, IsTableInSnapshot(*source_, table));
    RETURN_IF_ERROR(source_->Execute("COMMIT"));
    if (!is_in_snapshot) {
      RETURN_IF_ERROR(target_->Execute("ROLLBACK"));
      return 0;
    }
    // A later owner's TRUNCATE waits for this transaction, which has written the table by now.
    ASSIGN_OR_RETURN(const std::string owner_number,
                     target_->ReadValue("SELECT owner_number FROM snapshard_migration.state"));
    if (ParseInteger(owner_number) != migration_.owner_number) return MakeOwnershipError();
    RETURN_IF_ERROR(target_->Execute("COMMIT"));
    return row_count;
  }

  Status TransferRows() {
    std::string row;
    std::string buffer;
    for (bool has_more = true; has_more;) {
      ASSIGN_OR_RETURN(has_more, source_->ReadCopyData(row, std::chrono::seconds(1)));
      buffer += row;
      if (buffer.size() < kWriteSize && has_more) continue;
      RETURN_IF_ERROR(target_->WriteCopyData(buffer));
      buffer.clear();
    }
    return {};
  }

  const Migration& migration_;
  const SourceSnapshot& snapshot_;
  size_t job_index_;
  std::optional<Connection> source_;
  std::optional<Connection> target_;
};

Status CopyFromOneSnapshot(Migration& migration, const std::vector<const Table*>& tables) {
  ASSIGN_OR_RETURN(const SourceSnapshot snapshot, SourceSnapshot::Export(migration));
  ASSIGN_OR_RETURN(const std::vector<Chunk> chunks,
                   PlanChunks(migration, tables, snapshot.position));
  std::vector<CopyJob> jobs;
  jobs.reserve(migration.job_count);
  for (size_t index = 0; index < migration.job_count; ++index)
    jobs.emplace_back(migration, snapshot, index);
  std::atomic<uint64_t> total_row_count = 0;
  const auto copy_chunk = [&](size_t job_index, size_t chunk_index) -> Status {
    const Result<uint64_t> row_count = jobs[job_index].CopyChunk(chunks[chunk_index]);
    if (row_count.IsOk()) total_row_count += *row_count;
    return backup::AddContext(row_count.GetStatus(), "table " + chunks[chunk_index].table->name);
  };
  return backup::RunJobs("copying", jobs.size(), chunks.size(), total_row_count, copy_chunk);
}

}  // namespace

Status CopyTables(Migration& migration) {
  while (true) {
    RETURN_IF_ERROR(DiscardIncompleteCopies(migration));
    ASSIGN_OR_RETURN(const auto positions, ReadCopyPositions(migration.target));
    std::vector<const Table*> tables;
    for (const Table& table : migration.tables) {
      if (!table.is_partitioned && !positions.contains(table.id)) tables.push_back(&table);
    }
    if (tables.empty()) return {};
    PrintProgress(
        fmt::format("tables to copy: {}, already copied: {}", tables.size(), positions.size()));
    RETURN_IF_ERROR(CopyFromOneSnapshot(migration, tables));
  }
}

Result<std::map<uint32_t, Lsn>> ReadCopyPositions(Connection& target) {
  ASSIGN_OR_RETURN(const Rows rows,
                   target.ReadRows("SELECT table_id, position FROM snapshard_migration.copies JOIN "
                                   "snapshard_migration.chunks USING (table_id, position) "
                                   "GROUP BY 1, 2, chunk_count HAVING count(*) = chunk_count"));
  std::map<uint32_t, Lsn> positions;
  for (const auto& row : rows) positions[ParseInteger(row[0])] = ParseInteger(row[1]);
  return positions;
}

}  // namespace snapshard::migrate
