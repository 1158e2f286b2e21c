#include "migrate/batch_applier.h"

#include <algorithm>

#include "migrate/batch_statements.h"

namespace snapshard::migrate {
namespace {

// The oldest batch can wait for a unique key that a later one has written, which the target cannot
// see as a deadlock. The timeout only decides how soon it is repeated.
constexpr const char* kBeginConcurrently = "BEGIN; SET LOCAL lock_timeout = '250ms'";
// A part of a large transaction can violate a deferrable key.
constexpr const char* kBeginAlone = "BEGIN; SET CONSTRAINTS ALL DEFERRED";

bool SelectEveryRow(const TableChanges&, const RowChange&) { return true; }

}  // namespace

BatchApplier::BatchApplier(const Migration& migration)
    : migration_(migration), progress_{.position = migration.position} {}

BatchApplier::~BatchApplier() {
  Fail(MakeError(sql_state::kQueryCanceled, "the stream has stopped"));
  jobs_.clear();
}

Status BatchApplier::Connect() {
  while (connections_.size() < migration_.job_count) {
    ASSIGN_OR_RETURN(Connection connection, migration_.ConnectToTarget(connections_.size()));
    // If this process is suspended, its locks do not block the next owner for longer.
    RETURN_IF_ERROR(connection.Execute("SET idle_in_transaction_session_timeout = '5min'"));
    connections_.push_back(std::move(connection));
  }
  return {};
}

size_t BatchApplier::CountUncommittedBatches() {
  const std::lock_guard lock(mutex_);
  return submitted_count_ - committed_count_;
}

Result<BatchApplier::Progress> BatchApplier::GetProgress() {
  const std::lock_guard lock(mutex_);
  RETURN_IF_ERROR(first_error_);
  return progress_;
}

Status BatchApplier::Submit(ChangeBatch batch) {
  if (has_open_transaction_ || !batch.end_position || batch.HasTruncation()) {
    RETURN_IF_ERROR(Drain());
    return ApplyAlone(batch);
  }
  RETURN_IF_ERROR(WaitForBatches(connections_.size() - 1));
  std::vector<BatchPointer> predecessors;
  predecessors.reserve(jobs_.size());
  for (const Job& job : jobs_) predecessors.push_back(job.batch);
  auto shared_batch = std::make_shared<const ChangeBatch>(std::move(batch));
  const uint64_t number = submitted_count_++;
  auto run = [this, number, shared_batch, predecessors = std::move(predecessors)]() mutable {
    Connection& connection = connections_[number % connections_.size()];
    const Status status = ApplyConcurrently(connection, number, *shared_batch, predecessors);
    predecessors.clear();
    if (status.IsOk()) return;
    Fail(status);
    // The batches that wait for its locks can then end. A lost connection has released them.
    std::ignore = connection.Execute("ROLLBACK");
  };
  jobs_.push_back({shared_batch, std::async(std::launch::async, std::move(run))});
  return {};
}

Status BatchApplier::WaitForBatches(size_t max_count) {
  std::unique_lock lock(mutex_);
  condition_.wait(lock, [&] {
    return !first_error_.IsOk() || submitted_count_ - committed_count_ <= max_count;
  });
  RETURN_IF_ERROR(first_error_);
  const size_t uncommitted_count = submitted_count_ - committed_count_;
  lock.unlock();
  while (jobs_.size() > uncommitted_count) jobs_.pop_front();
  return {};
}

Status BatchApplier::ApplyAlone(const ChangeBatch& batch) {
  Connection& connection = connections_[0];
  if (!std::exchange(has_open_transaction_, !batch.end_position))
    RETURN_IF_ERROR(connection.Execute(kBeginAlone));
  // This also fails for an earlier owner, whose rows would otherwise seem to be missing.
  RETURN_IF_ERROR(migration_.UpdateState(connection, "position = position"));
  RETURN_IF_ERROR(WriteTruncations(connection, batch));
  RETURN_IF_ERROR(WriteRows(connection, batch, SelectEveryRow));
  if (!batch.end_position) return {};
  ++submitted_count_;
  return Commit(connection, batch);
}

Status BatchApplier::ApplyConcurrently(Connection& connection, uint64_t number,
                                       const ChangeBatch& batch,
                                       const std::vector<BatchPointer>& predecessors) {
  while (true) {
    RETURN_IF_ERROR(WaitUntilOldest(number, [&] { return !is_oldest_repeated_; }).GetStatus());
    const Result<bool> is_written = WriteInTwoSteps(connection, number, batch, predecessors);
    if (is_written.IsOk() && *is_written) return Commit(connection, batch);
    RETURN_IF_ERROR(connection.Execute("ROLLBACK"));
    if (!is_written.IsOk()) break;
  }
  RETURN_IF_ERROR(WaitUntilOldest(number, [] { return false; }).GetStatus());
  {
    const std::lock_guard lock(mutex_);
    is_oldest_repeated_ = true;
  }
  condition_.notify_all();
  RETURN_IF_ERROR(connection.Execute(kBeginAlone));
  RETURN_IF_ERROR(migration_.UpdateState(connection, "position = position"));
  RETURN_IF_ERROR(WriteRows(connection, batch, SelectEveryRow));
  return Commit(connection, batch);
}

Result<bool> BatchApplier::WriteInTwoSteps(Connection& connection, uint64_t number,
                                           const ChangeBatch& batch,
                                           const std::vector<BatchPointer>& predecessors) {
  const auto is_dependent = [&](const TableChanges& changes, const RowChange& row) {
    if (predecessors.empty()) return false;
    if (changes.IsAlwaysDependent(row)) return true;
    return !changes.GetTable().key_indexes.empty() &&
           std::ranges::any_of(predecessors, [&](const BatchPointer& predecessor) {
             const auto entry = predecessor->tables.find(changes.GetTable().id);
             return entry != predecessor->tables.end() && entry->second.MayHaveKey(row.key_hash);
           });
  };
  RETURN_IF_ERROR(connection.Execute(kBeginConcurrently));
  RETURN_IF_ERROR(WriteRows(connection, batch, std::not_fn(is_dependent)));
  ASSIGN_OR_RETURN(const bool is_oldest,
                   WaitUntilOldest(number, [&] { return is_oldest_repeated_; }));
  if (!is_oldest) return false;
  RETURN_IF_ERROR(WriteRows(connection, batch, is_dependent));
  return true;
}

Status BatchApplier::Commit(Connection& connection, const ChangeBatch& batch) {
  RETURN_IF_ERROR(
      migration_.UpdateState(connection, fmt::format("position = {}", *batch.end_position)));
  RETURN_IF_ERROR(connection.Execute("COMMIT"));
  {
    const std::lock_guard lock(mutex_);
    ++committed_count_;
    is_oldest_repeated_ = false;
    progress_.position = *batch.end_position;
    progress_.transaction_count += batch.transaction_count;
  }
  condition_.notify_all();
  return {};
}

Result<bool> BatchApplier::WaitUntilOldest(uint64_t number, const std::function<bool()>& is_done) {
  std::unique_lock lock(mutex_);
  condition_.wait(lock,
                  [&] { return !first_error_.IsOk() || committed_count_ == number || is_done(); });
  RETURN_IF_ERROR(first_error_);
  return committed_count_ == number;
}

void BatchApplier::Fail(const Status& status) {
  {
    const std::lock_guard lock(mutex_);
    if (first_error_.IsOk()) first_error_ = status;
  }
  condition_.notify_all();
}

}  // namespace snapshard::migrate
