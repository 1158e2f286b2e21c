#include "datanode/request.h"

#include "common/metrics.h"
#include "common/query_memory.h"
#include "datanode/call_run.h"
#include "datanode/dry_run_access.h"
#include "datanode/group_resizer.h"
#include "datanode/increment_prepare.h"
#include "datanode/incrementing_access.h"
#include "datanode/provisional_access.h"
#include "datanode/request_access.h"
#include "datanode/trial.h"

namespace snapshard::datanode {

namespace {

constexpr Duration kBacklogPollInterval = std::chrono::milliseconds(10);
constexpr size_t kMaxChunkPartSize = size_t{512} << 10;

Counter status_query_counter(
    "data_status_queries_total",
    "Queries to a coordinator about the recent writers that a snapshot sees.");
Counter snapshot_miss_counter(
    "data_snapshot_misses_total",
    "Requests that asked for the whole in-flight list of their snapshot.");

}  // namespace

using data_protocol::LockRelease;
using data_protocol::Response;

void Request::StartExecute(const data_protocol::Execute& message, uint64_t link_id,
                           std::shared_ptr<const Fragment> fragment) {
  message_ = message;
  fragment_ = std::move(fragment);
  call_ = fragment_->FindCall();
  fatal_error_ = JoinTransaction(link_id);
  if (!fatal_error_.IsOk()) return Finish(fatal_error_);
  if (context_.state.CanServeMap(message.map_version, message.source_groups))
    buckets_ = context_.state.GetBuckets(message.map_version);
  RecentWriters& writers = context_.transactions.GetWriters();
  writers.RecordManagerVersion(std::max(message.snapshot.version, message.latest_version));
  context_.max_xmin =
      std::max(context_.max_xmin, message.snapshot.xmax - message.snapshot.xmin_offset);
  if (writers.CoversVersion(message.snapshot.version)) {
    snapshot_.emplace(writers, message.snapshot);
    if (message.reports_skipped_writers) snapshot_->RecordSkippedWriters();
  } else if (const Snapshot* snapshot = context_.mirror.Find(message.snapshot.version)) {
    snapshot_.emplace(*snapshot);
  } else {
    snapshot_miss_counter.Increment();
    owner_.SendReply(data_protocol::SnapshotMiss{request_id_});
  }
  if (!snapshot_ || !buckets_ || !HasTurn() || MustDrainSpills() ||
      (message.locks_first && is_locking_)) {
    message_.arguments = argument_copy_.assign(message.arguments);
  }
  task_ = Run();
  task_.Start();
}

void Request::StartPrepare(const data_protocol::Prepare& message) {
  message_ = {.transaction_id = message.transaction_id,
              .locking_request_count = message.locking_request_count,
              .prepares = !message.increment_order || !message.increment_order->is_proposal};
  increment_order_ = message.increment_order;
  is_early_prepare_ = message.is_early;
  is_urgent_prepare_ = message.is_urgent;
  fatal_error_ = JoinTransaction(/*link_id=*/0);
  if (!fatal_error_.IsOk()) return Finish(fatal_error_);
  task_ = Run();
  task_.Start();
}

Status Request::JoinTransaction(uint64_t link_id) {
  const TransactionId transaction_id = message_.transaction_id;
  const uint32_t expected_count = message_.locking_request_count;
  if (!message_.acquires_locks && expected_count == 0) return {};

  LocalTransaction* transaction = context_.transactions.Find(transaction_id);
  if (transaction == nullptr && expected_count == 0) {
    if (transaction_id < context_.max_xmin) {
      return MakeError(sql_state::kSerializationFailure, "transaction {} has already ended",
                       transaction_id);
    }
    transaction = &context_.transactions.Create(transaction_id,
                                                transaction_id - message_.age_offset, link_id);
    transaction->history_position = message_.history_position;
    transaction->map_version = message_.map_version;
  }
  if (transaction == nullptr || transaction->must_abort ||
      transaction->request_count != expected_count ||
      (message_.acquires_locks && transaction->phase != TransactionPhase::kActive)) {
    return MakeError(sql_state::kSerializationFailure,
                     "transaction {} has lost its locks and writes on group {}", transaction_id,
                     GetGroup());
  }
  transaction_ = transaction;
  transaction->users.push_back(*this);
  transaction->is_provisional |= message_.is_snapshot_provisional || message_.locks_first;
  if (message_.acquires_locks) {
    is_locking_ = true;
    ++transaction->request_count;
  }
  return {};
}

bool Request::HasTurn() const {
  if (transaction_ == nullptr) return true;
  if (MustJoinTrial())
    return is_locking_ && transaction_->trial->next_request_index == message_.locking_request_count;
  return transaction_->next_request_index >= message_.locking_request_count &&
         !transaction_->rollback_target;
}

bool Request::MustDrainSpills() const {
  return transaction_ != nullptr && transaction_->spills != nullptr &&
         !transaction_->spills->AdmitsCommand(message_.command_id);
}

Task<> Request::DrainSpills() {
  while (!transaction_->spills->IsEmpty()) {
    transaction_->spills->Seal();
    co_await transaction_->changed.Wait();
  }
}

bool Request::IsPrepareUrgent() const {
  // An early prepare is sent before the response that reports the queue of its last request.
  return is_urgent_prepare_ ||
         (is_early_prepare_ &&
          transaction_->policy == data_protocol::ContentionPolicy::kUndecided &&
          LockTable::HasLongQueue(transaction_->owner));
}

Status Request::CheckTransaction() const {
  RETURN_IF_ERROR(transaction_->failure);
  if (!is_early_prepare_ || TransactionTable::CanWithdrawPrepare(*transaction_)) return {};
  return MakeError(sql_state::kProgramLimitExceeded,
                   "the transaction is too large for an early prepare");
}

void Request::StartTrial() {
  is_in_trial_ = true;
  transaction_->trial = {.write_count = initial_write_count_,
                         .acquisition_count = initial_acquisition_count_,
                         .next_request_index = message_.locking_request_count};
}

void Request::ReportWaitInTrial() {
  // Retries do not count, or one-shot transactions would keep restarting each other.
  const auto is_first_increment = [&](const LockOwner* blocker) {
    const LocalTransaction* holder = context_.transactions.Find(blocker->transaction_id);
    return blocker->IsClaim() && blocker->age == blocker->transaction_id &&
           holder->increments.are_claims_increments;
  };
  const LockRequest& request = transaction_->lock_request;
  owner_.SendReply(data_protocol::RowContended{
      .request_id = request_id_,
      .awaits_increment =
          context_.transactions.GetIncrements().HasEscrow(request.lock->key) &&
          std::ranges::any_of(LockTable::ListBlockers(request), is_first_increment)});
}

void Request::EndTrialRun(const Result<ResultChunk>& result) {
  Trial& trial = *transaction_->trial;
  if (!result.IsOk()) trial.RecordResult(data_protocol::TrialResult::kPossibleFailure);
  trial.has_failed |= !result.IsOk();
  if (HasUnlockedRead() || (result.IsOk() && !result->is_last)) trial.Stop();
  read_tracker_ = {};
  // The retry of a deadlock's victim reserves the row, or it would close the same cycle again.
  if (transaction_->failure.IsOk()) conflict_key_.clear();
  TransactionTable::AdvanceTrial(*transaction_);
}

Task<> Request::Run() {
  while (fragment_ != nullptr && !snapshot_) co_await signal_.Wait();
  if (fragment_ != nullptr && !buckets_) {
    if (Status status = co_await context_.resizer.WaitForMap(message_); !status.IsOk()) {
      // It has not had its turn, so its failure would not stop the transaction's later requests.
      if (transaction_ != nullptr) fatal_error_ = status;
      co_return Finish(std::move(status));
    }
    buckets_ = context_.state.GetBuckets(message_.map_version);
  }
  if (is_locking_ && transaction_ != nullptr) transaction_->wait_start_time = GetLoop().GetTime();
  Result<ResultChunk> result = ResultChunk();
  while (true) {
    if (transaction_ != nullptr) {
      while (!HasTurn()) co_await transaction_->changed.Wait();
      if (Status status = CheckTransaction(); !status.IsOk()) co_return Finish(std::move(status));
      if (MustDrainSpills()) co_await DrainSpills();
      is_in_trial_ = MustJoinTrial();
      if (is_locking_ && !is_in_trial_)
        TransactionTable::StartRequest(*transaction_, message_.command_id);
      // Only an ordered transaction keeps the locks of its trial.
      if (!transaction_->IsOrdered()) required_version_ = 0;
    }
    if (fragment_ != nullptr && !(is_in_trial_ && transaction_->trial->IsStopped())) {
      // If a checkpoint fails it on a worker, its frames must still be destroyed on the loop.
      Task<Result<ResultChunk>> computation = computations_.Run(RunFragment(message_.arguments));
      if (call_ != nullptr) computation = LimitCall(computations_, std::move(computation));
      result = co_await computation;
      co_await ResumeOnLoop();
    }
    if (!is_in_trial_) break;
    EndTrialRun(result);
    if (transaction_->next_request_index != message_.locking_request_count) continue;
    const TimePoint start_time = GetLoop().GetTime();
    co_await ConcludeTrial(*this, owner_);
    RecordLockWait(GetLoop().GetTime() - start_time);
  }
  if (increment_order_ && increment_order_->is_proposal && transaction_ != nullptr)
    co_await ProposeIncrementTimestamp(*this);
  // The coordinator never commits such a request, so its prepare would be wasted.
  const bool has_outdated_read = message_.locks_first && required_version_ > 0 && HasUnlockedRead();
  if (result.IsOk() && message_.prepares && transaction_ != nullptr && !has_outdated_read) {
    if (transaction_->spills != nullptr) co_await DrainSpills();
    while (transaction_->phase == TransactionPhase::kActive &&
           context_.state.GetBacklogSize() > context_.transactions.GetOptions().max_backlog_size) {
      co_await Sleep(GetLoop(), kBacklogPollInterval);
    }
    EndLocking(Status());
    if (transaction_->phase == TransactionPhase::kActive &&
        transaction_->increments.are_claims_increments) {
      Status status = co_await WriteIncrementsBeforePrepare(*this, increment_order_);
      if (!status.IsOk()) co_return Finish(std::move(status));
    }
    context_.transactions.StartPrepare(*transaction_);
    if (IsPrepareUrgent()) context_.transactions.ExpeditePrepares();
    const bool is_awaited = message_.reports_finish ||
                            transaction_->policy != data_protocol::ContentionPolicy::kUndecided;
    if (fragment_ != nullptr && is_awaited && !HasUnlockedRead()) {
      owner_.SendReply(data_protocol::FragmentFinished{request_id_, transaction_->timestamp});
    }
    if (context_.state.GetLayout().IsInPhase(ResizePhase::kCopying))
      co_await context_.resizer.GetReadiness().WaitUntilReported(*transaction_);
    while (transaction_->phase != TransactionPhase::kPrepared) {
      co_await transaction_->changed.Wait();
    }
  }
  Finish(std::move(result));
}

Task<Result<ResultChunk>> Request::RunFragment(std::string_view arguments) {
  CO_RETURN_IF_ERROR(CheckSnapshotRetention());
  RequestAccess request_access(*this);
  ProvisionalAccess provisional_access(request_access);
  DryRunAccess dry_run_access(*this, request_access);
  ShardAccess* access = &request_access;
  if (message_.is_snapshot_provisional && !message_.locks_first) access = &provisional_access;
  std::optional<IncrementingAccess> incrementing_access;
  if (IncrementingAccess::IsNeeded(*this))
    access = &incrementing_access.emplace(*this, request_access, *access);
  if (is_locking_) {
    if (message_.is_dry_run) access = &dry_run_access;
    initial_write_count_ = transaction_->writes.GetWriteCount();
    initial_acquisition_count_ = transaction_->owner.acquisitions.GetSize();
    initial_increment_count_ = transaction_->increments.entries.size();
  }
  if (call_ != nullptr) co_return co_await RunCall(*this, arguments);
  RecordingAccess recording_access(*access, access_recorder_);
  if (message_.is_serializable) access = &recording_access;
  int remaining_restart_count = kMaxRestartCount;
  std::unique_ptr<FragmentExecution> execution;
  while (true) {
    if (execution == nullptr) {
      CO_ASSIGN_OR_RETURN(execution,
                          fragment_->Start(arguments, message_.skipped_row_count, *access));
    }
    Result<ResultChunk> chunk = co_await execution->ProduceChunk();
    CO_RETURN_IF_ERROR(co_await ValidateChunk(request_access, !chunk.IsOk()));
    CO_RETURN_IF_ERROR(provisional_access.CheckResult());
    if (read_tracker_.NeedsRestart() && CanRunAgain() && remaining_restart_count-- > 0) {
      transaction_->writes.Truncate(initial_write_count_);
      IncrementTable::TruncateIncrements(*transaction_, initial_increment_count_);
      read_tracker_ = {};
      execution.reset();
      continue;
    }
    if (is_in_trial_) co_return std::move(chunk);
    has_produced_chunk_ = true;
    if (chunk.IsOk() && chunk->bytes.size() > kMaxChunkPartSize) {
      CO_RETURN_IF_ERROR(co_await SendLeadingParts(chunk->bytes));
    }
    if (!chunk.IsOk() || chunk->is_last) co_return std::move(chunk);
    CO_RETURN_IF_ERROR(co_await SendAndAwaitFetch({.chunk = *std::move(chunk)}));
    // A slice that the worker has read fills several chunks, which would be encoded on the loop.
    if (has_used_scan_worker_) co_await ResumeOnWorker(context_.scan_worker);
  }
}

Task<Status> Request::ValidateChunk(RequestAccess& access, bool has_failed) {
  co_await ResumeOnLoop();
  const bool has_unknown_writers = !snapshot_->TakeUnknownIds().empty();
  CHECK(!has_unknown_writers || has_failed);
  for (const TransactionId writer_id : access.TakeUndecidedWriterIds()) {
    if (snapshot_->GetStatus(writer_id) == WriterStatus::kUnknown)
      co_await ResolveStatuses(message_.snapshot.version, std::vector{writer_id});
    if (snapshot_->GetStatus(writer_id) == WriterStatus::kFinished)
      co_await context_.transactions.WaitForDecision(writer_id);
  }
  CO_RETURN_IF_ERROR(fatal_error_);
  // A snapshot that is retained now was retained during every read so far.
  co_return CheckSnapshotRetention();
}

Task<Status> Request::SendLeadingParts(std::string& bytes) {
  MemoryCharge charge;
  charge.SetSize(std::ssize(bytes));
  std::string_view remaining_bytes = bytes;
  while (remaining_bytes.size() > kMaxChunkPartSize) {
    std::string part(remaining_bytes.substr(0, kMaxChunkPartSize));
    remaining_bytes.remove_prefix(kMaxChunkPartSize);
    CO_RETURN_IF_ERROR(
        co_await SendAndAwaitFetch({.chunk = {.bytes = std::move(part), .is_last = false},
                                    .remaining_chunk_size = remaining_bytes.size()}));
  }
  bytes.erase(0, bytes.size() - remaining_bytes.size());
  co_return {};
}

Task<Status> Request::SendAndAwaitFetch(Response response) {
  OpenCursors::Entry cursor(context_.open_cursors, message_.transaction_id,
                            Computation::GetCurrent()->memory_size, signal_);
  CO_RETURN_IF_ERROR(cursor.CheckLimits());
  SendResponse(std::move(response));
  while (!std::exchange(is_fetch_pending_, false) && !cursor.IsEvicted()) co_await signal_.Wait();
  if (cursor.IsEvicted()) co_return MakeQueryMemoryError();
  co_return {};
}

bool Request::HasUnlockedRead() {
  return read_tracker_.HasUnlockedRead(context_.transactions.GetLocks(), transaction_);
}

void Request::SendResponse(Response response) {
  response.request_id = request_id_;
  response.snapshot_use = {HasUnlockedRead(), required_version_, read_tracker_.HasSeveralKeys()};
  response.lock_wait_us = std::exchange(lock_wait_time_, {}) / std::chrono::microseconds(1);
  if (transaction_ != nullptr) {
    response.predecessor_ids = transaction_->predecessor_ids;
    response.timestamp = transaction_->timestamp;
    response.has_lock_queue = LockTable::HasLongQueue(transaction_->owner) ||
                              (transaction_->increments.are_claims_increments &&
                               LockTable::HasLongQueue(transaction_->claims));
    response.has_contended_increments =
        context_.transactions.GetIncrements().IsContended(*transaction_);
    if (transaction_->lock_request.result >= LockResult::kDeadlock)
      response.conflict_mode = transaction_->lock_request.mode;
  }
  response.conflict_key = conflict_key_;
  if (message_.reports_skipped_writers && snapshot_ &&
      !context_.state.IsBelowHorizon(message_.snapshot.version))
    response.skipped_writer_ids = snapshot_->ListSkippedWriters();
  if (message_.is_serializable) {
    response.accesses = access_recorder_.TakeAccesses([&](std::string_view key) {
      return transaction_ != nullptr &&
             transaction_->ExcludesWriters(context_.transactions.GetLocks(), key);
    });
  }
  owner_.SendReply(std::move(response));
}

void Request::Finish(Result<ResultChunk> result) {
  const Status status = result.GetStatus();
  Response response{.status = status, .is_fatal = !fatal_error_.IsOk()};
  if (status.IsOk() && message_.prepares) {
    response.vote_index = owner_.RegisterVote();
    response.write_index = context_.state.GetWriteIndex(message_.transaction_id);
    response.logged_term = context_.state.GetLoggedTerm();
    if (transaction_ != nullptr && transaction_->change_size > 0) {
      response.published_writes.emplace(context_.state.GetFirstWriteIndex(message_.transaction_id),
                                        transaction_->change_size);
    }
  }
  if (result.IsOk()) response.chunk = *std::move(result);
  SendResponse(std::move(response));
  // No savepoint can revive such a transaction.
  if (is_locking_ && !status.IsOk() &&
      (transaction_->IsOrdered() || transaction_->lock_release != LockRelease::kAtDecision)) {
    RecordMisprediction(context_.transactions.GetContentionEstimator(), *transaction_);
    context_.transactions.ReleaseLocksBeforeAbort(*transaction_);
  }
  const bool aborts = transaction_ != nullptr && !fatal_error_.IsOk();
  LeaveTransaction(status);
  if (aborts) context_.transactions.Abort(message_.transaction_id, status);
  is_done_ = true;
  owner_.RetireRequest(request_id_);
}

void Request::EndLocking(const Status& status) {
  if (!std::exchange(is_locking_, false)) return;
  context_.transactions.EndRequest(*transaction_, message_.locking_request_count,
                                   message_.command_id, status);
}

void Request::LeaveTransaction(const Status& status) {
  EndLocking(status);
  unlink();
  transaction_ = nullptr;
}

void Request::HandleFetch() {
  is_fetch_pending_ = true;
  signal_.NotifyAll();
}

// A second query names every unknown ID, so a request needs at most two for each version.
void Request::SendStatusQuery(SnapshotVersion version, std::vector<TransactionId> ids) {
  if (std::exchange(has_sent_status_query_, true))
    ids = context_.transactions.GetWriters().ListUnknownIds(version);
  status_query_counter.Increment();
  owner_.SendReply(data_protocol::StatusQuery{request_id_, version, std::move(ids)});
}

Task<> Request::ResolveStatuses(SnapshotVersion version, std::vector<TransactionId> ids) {
  SendStatusQuery(version, ids);
  for (const TransactionId id : ids) {
    while (context_.transactions.GetWriters().GetStatus(id, version) == WriterStatus::kUnknown) {
      LocalTransaction* writer = context_.transactions.Find(id);
      co_await (writer != nullptr ? writer->changed : signal_).Wait();
    }
  }
}

void Request::OfferSnapshot(const Snapshot& snapshot) {
  if (fragment_ == nullptr || snapshot_ || snapshot.GetVersion() != message_.snapshot.version) {
    return;
  }
  snapshot_.emplace(snapshot);
  signal_.NotifyAll();
}

void Request::Cancel() {
  static const Status kCancelled = MakeError(sql_state::kQueryCanceled, "request was cancelled");
  LeaveTransaction(kCancelled);
  AbandonComputation();
}

void Request::HandleTransactionEnd(const Status& reason) {
  transaction_ = nullptr;
  is_locking_ = false;
  AbandonComputation();
  owner_.SendReply(Response{.request_id = request_id_, .status = reason, .is_fatal = true});
  owner_.DropRequest(request_id_);
}

Status Request::CheckSnapshotRetention() const {
  const BucketLayout& layout = context_.state.GetLayout();
  const BucketMap* map = layout.FindMap(message_.snapshot.version);
  if (map == nullptr || (message_.acquires_locks && map != &layout.map))
    return MakeOutdatedMapError();
  if (context_.state.IsRetained(message_.snapshot.version)) return {};
  Error error = MakeError(sql_state::kSnapshotTooOld, "snapshot too old");
  error.detail =
      fmt::format("Snapshot version {} is below the cleanup horizon {} of group {}.",
                  message_.snapshot.version, context_.state.GetRetention().horizon, GetGroup());
  return error;
}

Status Request::ReportConflict(std::string_view key) {
  conflict_key_ = key;
  const LockResult result = transaction_->lock_request.result;
  if (result == LockResult::kDeadlock) {
    return MakeError(sql_state::kDeadlockDetected, "deadlock detected");
  }
  Error error = MakeError(sql_state::kSerializationFailure,
                          "could not serialize access due to concurrent update");
  if (result == LockResult::kDeadlockAfterReordering) {
    error.detail =
        "Locks that were requested in parallel, or reserved for a retry, formed a cycle.";
  }
  return error;
}

void Request::RequireVersion(std::string_view key, SnapshotVersion version) {
  if (version <= std::max(required_version_, message_.snapshot.version)) return;
  required_version_ = version;
  conflict_key_ = key;
}

void Request::SubmitTo(Worker& worker, std::coroutine_handle<> handle) {
  is_on_worker_ = true;
  has_used_scan_worker_ |= &worker == &context_.scan_worker;
  worker.Submit([continuation = Continuation(handle)] { continuation.ResumeOnWorker(); },
                [self = shared_from_this()] {
                  self->is_on_worker_ = false;
                  if (!self->is_done_) self->continuation_.Resume();
                });
}

}  // namespace snapshard::datanode
