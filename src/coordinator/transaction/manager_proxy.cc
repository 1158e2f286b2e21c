#include "coordinator/transaction/manager_proxy.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "common/cluster_version.h"
#include "common/logging.h"
#include "common/metrics.h"

namespace snapshard::coordinator {
namespace {

using namespace std::chrono_literals;
using session_protocol::BatchApplied;
using session_protocol::Rejection;
using session_protocol::RejectionReason;

// Also the interval of keep-alive batches and retention reports.
constexpr Duration kTickInterval = IdPool::kInterval;
constexpr Duration kConnectedInterval = 2s;
// A wait for a predecessor's commit cannot be cancelled, so a long one ends in a retry.
constexpr Duration kPredecessorTimeout = 1s;
constexpr Duration kOutcomeRetryDelay = 5ms;
// After this long, the loop that should pass on a delta has stalled or lost its link. It exceeds a
// change of route, and is below the expiry of a silent session.
constexpr Duration kSharedDeltaTimeout = 1s;

// An upper bound on the encoded size of an item without table IDs or DDL.
constexpr size_t kItemSize = 32;
constexpr size_t kBatchSizeThreshold = kItemSize * session_protocol::kMaxBatchBeginCount;
constexpr size_t kMaxCommitSize = session_protocol::kMaxRequestSize / 2;
constexpr size_t kMaxBusySequenceCount = 4096;

Counter provisional_begin_counter("coordinator_provisional_begins_total",
                                  "Transactions that began without waiting for a snapshot.");
Counter unlogged_draw_counter("coordinator_unlogged_sequence_draws_total",
                              "Draws from sequences that did not wait for the manager's log.");
Histogram begin_histogram("coordinator_begin_seconds", "Time to get an ID and a snapshot.");

constexpr std::string_view kSessionExpiryCause = "the expiry of the coordinator's manager session";

Error MakeConflictError(std::string_view cause) {
  return MakeError(sql_state::kSerializationFailure, "could not serialize access due to {}", cause);
}

Error MakePredecessorError() {
  return MakeConflictError("an earlier holder of a row lock that has not committed");
}

Duration GetPredecessorTimeout(Duration lock_timeout) {
  return lock_timeout > 0s ? std::min(lock_timeout, kPredecessorTimeout) : kPredecessorTimeout;
}

Error MakePredecessorTimeoutError(Duration lock_timeout) {
  if (GetPredecessorTimeout(lock_timeout) != lock_timeout) return MakePredecessorError();
  return MakeError(sql_state::kLockNotAvailable, "canceling statement due to lock timeout");
}

session_protocol::StateUpdate* FindUpdate(session_protocol::Reply& reply) {
  if (auto* applied = std::get_if<BatchApplied>(&reply)) return &applied->update;
  auto* read = std::get_if<session_protocol::SnapshotRead>(&reply);
  return read == nullptr ? nullptr : &read->update;
}

}  // namespace

struct ManagerProxy::PendingBatch {
  explicit PendingBatch(EventLoop& loop) : answered(loop) {}

  session_protocol::Request message = session_protocol::SubmitBatch{};
  session_protocol::SubmitBatch& request = std::get<session_protocol::SubmitBatch>(message);
  size_t size = 0;
  uint32_t waiting_begin_count = 0;
  uint32_t spare_id_count = 0;
  TimePoint send_time;

  Condition answered;  // Also notified on each tick, for the waiters' timeouts.
  bool is_answered = false;
  session_protocol::BatchResult result;
  std::vector<std::optional<TransactionOutcome>> outcomes;
  std::vector<ExportedSnapshot> exported_snapshots;
  std::shared_ptr<const SharedSnapshot> shared_snapshot;
};

// The state of one caller that waits for a batch.
class ManagerProxy::BatchAwaiter {
 public:
  BatchAwaiter(EventLoop& loop, std::shared_ptr<PendingBatch> batch)
      : loop_(loop), batch_(std::move(batch)), start_time_(loop.GetTime()) {}

  PendingBatch* operator->() const { return batch_.get(); }

  // Fails within a tick once `*interrupt` is an error.
  Task<Status> Wait(const Status* interrupt = nullptr) {
    while (!batch_->is_answered) {
      if (interrupt != nullptr) CO_RETURN_IF_ERROR(*interrupt);
      co_await batch_->answered.Wait();
      if (!batch_->is_answered && loop_.GetTime() - start_time_ >= kTimeout) {
        co_return MakeError(sql_state::kCannotConnectNow,
                            "the transaction manager has not answered for {} s", kTimeout.count());
      }
    }
    co_return Status();
  }

 private:
  EventLoop& loop_;
  std::shared_ptr<PendingBatch> batch_;
  TimePoint start_time_;
};

ManagerProxy::ManagerProxy(NodeEnvironment& environment, session_protocol::ProxyIdentity identity,
                           SnapshotCache& snapshots, ProxyObserver& observer,
                           std::shared_ptr<SharedDeltas> shared_deltas)
    : environment_(environment),
      loop_(environment.loop),
      identity_(identity),
      snapshots_(snapshots),
      observer_(observer),
      link_(loop_, environment.network, {.role = NodeRole::kManager}, Service::kManagerSession,
            *this),
      reader_(environment, link_, snapshots_),
      shared_deltas_(std::move(shared_deltas)),
      shared_delta_timer_(loop_.CreateTimer([this] {
        LogWarning("reconnecting to the manager: another loop has not passed on its deltas");
        DiscardReplies();
        HandleReplyTimeout();
        link_.ReconnectToSameMember();
      })),
      send_next_batches_(environment, [this] { SendNextBatches(); }),
      tick_timer_(loop_.CreateTimer([this] { Tick(); })) {
  tick_timer_->Start(kTickInterval);
}

bool ManagerProxy::IsConnected() const {
  return last_reply_time_ && loop_.GetTime() - *last_reply_time_ < kConnectedInterval;
}

Task<Result<TransactionStart>> ManagerProxy::Begin() {
  const TimePoint start_time = loop_.GetTime();
  ids_.RecordDemand();
  if (ids_.NeedsRefill()) RequestBatch();
  std::shared_ptr<const SharedSnapshot> snapshot;
  if (ids_.HasPrefetchedIds() && reader_.IsAvailable()) {
    snapshot = co_await reader_.Read();
  }

  while (true) {
    if (const auto id = snapshot ? ids_.Take(snapshots_.GetLatest()) : std::nullopt) {
      begin_histogram.Record(loop_.GetTime() - start_time);
      co_return TransactionStart{.id = *id, .shared_snapshot = std::move(snapshot)};
    }
    CO_ASSIGN_OR_RETURN(snapshot, co_await BeginThroughLog());
  }
}

std::optional<TransactionStart> ManagerProxy::BeginProvisionally() {
  if (!ids_.HasPrefetchedIds() || !reader_.IsAvailable() || !IsConnected()) return std::nullopt;
  const std::optional<TransactionId> id = ids_.Take(snapshots_.GetLatest());
  if (!id) return std::nullopt;
  ids_.RecordDemand();
  if (ids_.NeedsRefill()) RequestBatch();
  provisional_begin_counter.Increment();
  return TransactionStart{*id, snapshots_.ShareLatest(loop_.GetTime()), /*is_provisional=*/true};
}

Task<Result<std::shared_ptr<const SharedSnapshot>>> ManagerProxy::TakeSnapshot(
    const Status* interrupt) {
  const TimePoint start_time = loop_.GetTime();
  std::shared_ptr<const SharedSnapshot> snapshot;
  has_snapshot_request_ = true;
  if (reader_.IsAvailable()) snapshot = co_await reader_.Read();
  if (snapshot == nullptr) {
    CO_ASSIGN_OR_RETURN(snapshot, co_await BeginThroughLog(interrupt));
  }
  begin_histogram.Record(loop_.GetTime() - start_time);
  co_return snapshot;
}

Task<Result<std::shared_ptr<const SharedSnapshot>>> ManagerProxy::BeginThroughLog(
    const Status* interrupt) {
  BatchAwaiter batch(loop_, AddItem(kItemSize));
  ++batch->waiting_begin_count;
  const absl::Cleanup stop_waiting = [&] { --batch->waiting_begin_count; };
  RequestBatch();
  CO_RETURN_IF_ERROR(co_await batch.Wait(interrupt));
  co_return batch->shared_snapshot;
}

Task<Status> ManagerProxy::Commit(session_protocol::Commit commit, Duration lock_timeout,
                                  bool is_urgent, session_protocol::CommitAccesses accesses) {
  const TransactionId id = commit.transaction_id;
  const size_t size = kItemSize + 2 * sizeof(ObjectId) * commit.used_table_ids.size() +
                      (commit.catalog_change ? Encode(*commit.catalog_change).size() : 0) +
                      (accesses.accesses.empty() ? 0 : Encode(accesses).size());
  if (size > kMaxCommitSize) {
    Abort(id);
    co_return MakeError(sql_state::kProgramLimitExceeded,
                        "catalog change of {} bytes exceeds the limit of {} bytes per transaction",
                        size, kMaxCommitSize);
  }
  BatchAwaiter batch(loop_, AddItem(size));
  std::optional<OutcomeWatches::Watch> watch;
  if (!commit.predecessor_ids.empty()) watch.emplace(outcome_watches_, id);
  batch->request.batch.commits.push_back(std::move(commit));
  if (!accesses.accesses.empty()) batch->request.commit_accesses.push_back(std::move(accesses));
  batch->request.is_urgent |= is_urgent;
  RequestBatch();

  if ((co_await batch.Wait()).IsOk()) {
    const auto& rejections = batch->result.rejections;
    const auto rejection = std::ranges::find(rejections, id, &Rejection::transaction_id);
    if (rejection == rejections.end()) co_return Status();
    if (rejection->reason == RejectionReason::kCatalogChanged) {
      co_return MakeConcurrentSchemaChangeError();
    }
    if (rejection->reason == RejectionReason::kTableWritten) {
      co_return MakeConflictError("a concurrent write to a table whose schema is being changed");
    }
    if (rejection->reason == RejectionReason::kTableLocked) {
      co_return MakeConflictError("a concurrent table lock");
    }
    if (rejection->reason == RejectionReason::kReadTableUsed) {
      co_return MakeConflictError("a concurrent change of a table that the transaction has read");
    }
    if (rejection->reason == RejectionReason::kWritesLost) {
      co_return MakeConflictError("the loss of the transaction's prepared writes on a data group");
    }
    if (rejection->reason == RejectionReason::kUnserializable)
      co_return MakeConflictError("read/write dependencies among transactions");
    if (rejection->reason == RejectionReason::kBucketsMoved) co_return MakeOutdatedMapError();
    if (rejection->reason == RejectionReason::kPredecessorAborted) co_return MakePredecessorError();
    const bool is_deferred = rejection->reason == RejectionReason::kDeferred;
    Result<TransactionOutcome> outcome = TransactionOutcome::kInProgress;
    if (is_deferred) outcome = co_await watch->WaitForOutcome(GetPredecessorTimeout(lock_timeout));
    const bool is_undecided = *outcome == TransactionOutcome::kInProgress;
    if (is_undecided) {
      // The manager records whichever comes first. A commit that was not deferred has met an
      // expired session, but an earlier copy of its batch may have committed before that.
      if (is_deferred) Abort(id);
      outcome = co_await GetOutcome(id);
    }
    if (outcome.IsOk() && *outcome != TransactionOutcome::kForgotten) {
      if (*outcome == TransactionOutcome::kCommitted) co_return Status();
      CHECK(*outcome == TransactionOutcome::kAborted);
      if (!is_deferred) co_return MakeConflictError(kSessionExpiryCause);
      co_return is_undecided ? MakePredecessorTimeoutError(lock_timeout) : MakePredecessorError();
    }
  }
  // The caller now releases its locks, after which a deferred commit must not be recorded.
  if (watch) Abort(id);
  Error error = MakeError(sql_state::kTransactionResolutionUnknown,
                          "the outcome of transaction {} is unknown", id);
  error.hint = fmt::format("Run SELECT pg_xact_status('{}') on any coordinator.", id);
  co_return error;
}

void ManagerProxy::CommitReadOnly(TransactionId transaction_id) {
  AddItem(kItemSize)->request.batch.read_only_commit_ids.push_back(transaction_id);
}

void ManagerProxy::Abort(TransactionId transaction_id) {
  AddItem(kItemSize)->request.batch.abort_ids.push_back(transaction_id);
  RequestBatch();
}

Task<Result<TransactionOutcome>> ManagerProxy::GetOutcome(TransactionId transaction_id) {
  for (;;) {
    BatchAwaiter batch(loop_, AddItem(kItemSize));
    const size_t index = batch->request.outcome_queries.size();
    batch->request.outcome_queries.push_back(transaction_id);
    RequestBatch();
    CO_RETURN_IF_ERROR(co_await batch.Wait());
    if (const auto outcome = batch->outcomes.at(index)) co_return *outcome;
    co_await Sleep(loop_, kOutcomeRetryDelay);
  }
}

Task<Status> ManagerProxy::WaitForPredecessor(TransactionId transaction_id, Duration lock_timeout) {
  OutcomeWatches::Watch watch(outcome_watches_, transaction_id);
  RequestBatch();
  const TransactionOutcome outcome =
      co_await watch.WaitForOutcome(GetPredecessorTimeout(lock_timeout));
  if (outcome == TransactionOutcome::kCommitted) co_return Status();
  co_return outcome == TransactionOutcome::kInProgress ? MakePredecessorTimeoutError(lock_timeout)
                                                       : MakePredecessorError();
}

Task<Status> ManagerProxy::StoreExportedSnapshot(ExportedSnapshot snapshot) {
  BatchAwaiter batch(
      loop_, AddItem(2 * kItemSize + snapshot.bytes.size() + snapshot.ComputeCatalogUndoSize()));
  batch->request.batch.exported_snapshots.push_back(std::move(snapshot));
  RequestBatch();
  co_return co_await batch.Wait();
}

Task<Result<std::optional<ExportedSnapshot>>> ManagerProxy::FindExportedSnapshot(
    TransactionId transaction_id) {
  BatchAwaiter batch(loop_, AddItem(kItemSize));
  batch->request.export_queries.push_back(transaction_id);
  RequestBatch();
  CO_RETURN_IF_ERROR(co_await batch.Wait());
  const auto& snapshots = batch->exported_snapshots;
  const auto snapshot =
      std::ranges::find(snapshots, transaction_id, &ExportedSnapshot::transaction_id);
  co_return snapshot == snapshots.end() ? std::nullopt : std::optional(*snapshot);
}

void ManagerProxy::PinImportedSnapshot(PinnedSnapshot pin,
                                       std::weak_ptr<const RetainedSnapshot> user) {
  snapshots_.PinImportedSnapshot(pin, std::move(user));
  is_report_due_ = true;
  RequestBatch();
}

Task<Status> ManagerProxy::SkipIds(TransactionId end_id) {
  BatchAwaiter batch(loop_, AddItem(kItemSize));
  batch->request.batch.min_xmax = std::max(batch->request.batch.min_xmax, end_id);
  RequestBatch();
  co_return co_await batch.Wait();
}

Task<Result<uint64_t>> ManagerProxy::AdvanceCounter(ObjectId counter_id, uint64_t amount) {
  BatchAwaiter batch(loop_, AddItem(kItemSize));
  const size_t index = batch->request.batch.counter_operations.size();
  batch->request.batch.counter_operations.push_back({.counter_id = counter_id, .operand = amount});
  RequestBatch();
  CO_RETURN_IF_ERROR(co_await batch.Wait());
  co_return batch->result.previous_counter_values.at(index);
}

Task<Result<SequencePosition>> ManagerProxy::UpdateSequence(SequenceOperation operation) {
  if (operation.IsPlainDraw() && busy_sequence_ids_.contains(operation.counter_id)) {
    has_snapshot_request_ = true;
    std::optional<SequencePosition> position;
    if (reader_.IsAvailable()) position = co_await reader_.DrawValues(operation);
    if (position && operation.IsValidIn(*snapshots_.GetCatalog())) {
      unlogged_draw_counter.Increment();
      co_return *position;
    }
    busy_sequence_ids_.erase(operation.counter_id);
  }
  BatchAwaiter batch(loop_, AddItem(kItemSize + sizeof(operation)));
  auto& operations = batch->request.batch.sequence_operations;
  const size_t index = operations.size();
  operations.push_back(operation);
  // After a timeout or a cancellation, the assignment must not be sent, or sent again.
  const absl::Cleanup withdraw = [&] { operations[index].new_position.reset(); };
  RequestBatch();
  CO_RETURN_IF_ERROR(co_await batch.Wait());
  if (operations[index].new_position != operation.new_position) {
    co_return MakeConflictError(kSessionExpiryCause);
  }
  const bool is_rejected = std::ranges::count(batch->result.rejected_sequence_indexes, index) > 0;
  // The reply has brought every catalog change that preceded the operation. A later one does not
  // fail an assignment, which has taken effect.
  if (is_rejected || (!operation.IsSetval() && !operation.IsValidIn(*snapshots_.GetCatalog()))) {
    Error error = MakeConflictError("a concurrent change to the sequence");
    if (is_rejected) error.detail = session_protocol::kRejectedSequenceDetail;
    co_return error;
  }
  co_return batch->result.previous_sequence_positions.at(index);
}

void ManagerProxy::SendLockOperation(session_protocol::LockOperation operation) {
  const size_t size = kItemSize + Encode(operation).size();
  AddItem(size)->request.batch.lock_operations.push_back(std::move(operation));
  RequestBatch();
}

const std::shared_ptr<ManagerProxy::PendingBatch>& ManagerProxy::AddItem(size_t size) {
  if (unsent_batches_.empty() || unsent_batches_.back()->size >= kBatchSizeThreshold) {
    unsent_batches_.push_back(std::make_shared<PendingBatch>(loop_));
  }
  unsent_batches_.back()->size += size;
  return unsent_batches_.back();
}

void ManagerProxy::RequestBatch() {
  is_batch_requested_ = true;
  send_next_batches_.Schedule();
}

void ManagerProxy::SendNextBatches() {
  while (is_batch_requested_ && session_id_ != 0 &&
         outstanding_batches_.size() < session_protocol::kMaxOutstandingBatchCount) {
    if (unsent_batches_.empty()) AddItem(0);
    PendingBatch& batch = *outstanding_batches_.emplace_back(std::move(unsent_batches_.front()));
    unsent_batches_.pop_front();
    is_batch_requested_ = !unsent_batches_.empty();

    batch.send_time = loop_.GetTime();
    batch.spare_id_count =
        ids_.RequestRefill(session_protocol::kMaxBatchBeginCount - batch.waiting_begin_count);
    batch.request.batch.begin_count = batch.waiting_begin_count + batch.spare_id_count;
    if (std::exchange(is_report_due_, false)) {
      ReportStalls();
      batch.request.batch.retention = snapshots_.ComputeRetention(loop_.GetTime());
      unreachable_routes_ = observer_.ListUnreachableRoutes();
    }
    outcome_watches_.AppendQueries(batch.request.outcome_queries);
    batch.request.unreachable_routes = unreachable_routes_;
    SendBatch(batch, sequence_ + outstanding_batches_.size() - 1);
  }
}

void ManagerProxy::SendBatch(PendingBatch& batch, uint64_t sequence) {
  batch.request.batch.session_id = session_id_;
  batch.request.batch.sequence = sequence;
  batch.request.known_version = snapshots_.GetLatest().GetVersion();
  link_.SendRequest(batch.message);
}

void ManagerProxy::SendOutstandingRequests() {
  if (session_id_ == 0) {
    return link_.SendRequest(session_protocol::Request(session_protocol::OpenSession{identity_}));
  }
  uint64_t sequence = sequence_;
  for (const auto& batch : outstanding_batches_) SendBatch(*batch, sequence++);
}

void ManagerProxy::Tick() {
  tick_timer_->Start(kTickInterval);
  for (const TransactionId id : ids_.EndInterval()) Abort(id);
  if (std::exchange(has_snapshot_request_, false) || ids_.HasPrefetchedIds()) reader_.Probe();
  is_report_due_ = true;
  RequestBatch();
  for (const auto& batch : outstanding_batches_) batch->answered.NotifyAll();
  for (const auto& batch : unsent_batches_) batch->answered.NotifyAll();
}

void ManagerProxy::ReportStalls() {
  const session_protocol::ReportStalls report{stall_monitor_.GetStalledPercent(),
                                              stall_monitor_.GetLongStallPercent()};
  if (report.stalled_percent >= session_protocol::ReportStalls::kMinPercent &&
      GetActiveClusterVersion() >= 6)
    link_.Send(session_protocol::Request(report));
}

void ManagerProxy::HandleOpen() {
  DiscardReplies();
  session_protocol::CheckHistory request{.position = GetHistoryPosition()};
  if (shared_deltas_) request.delta_sharing_incarnation = identity_.process_incarnation;
  link_.Send(session_protocol::Request(request));
  SendOutstandingRequests();
}

void ManagerProxy::HandleReplyTimeout() {
  link_.Send(session_protocol::Request(session_protocol::KeepSession{}));
}

void ManagerProxy::HandleClose(const Status& /*reason*/) { DiscardReplies(); }

void ManagerProxy::DiscardReplies() {
  partial_reply_.clear();
  waiting_replies_.clear();
  shared_delta_timer_->Cancel();
  reader_.Reset();
}

void ManagerProxy::HandleMessage(std::string_view message) {
  if (waiting_replies_.empty()) {
    if (HandleReply(message)) return;
    shared_delta_timer_->Start(kSharedDeltaTimeout);
  }
  waiting_replies_.emplace_back(message);
}

void ManagerProxy::HandleWaitingReplies() {
  if (waiting_replies_.empty() || !HandleReply(waiting_replies_.front())) return;
  shared_delta_timer_->Cancel();
  waiting_replies_.pop_front();
  for (const std::string& message : std::exchange(waiting_replies_, {})) {
    if (link_.IsOpen()) HandleMessage(message);
  }
}

bool ManagerProxy::AddSharedDeltas(session_protocol::StateUpdate& update, std::string& buffer) {
  auto* deltas = std::get_if<DeltaRange>(&update.snapshot);
  if (shared_deltas_ == nullptr || deltas == nullptr) return true;
  const HistoryId history_id = update.history.value_or(history_).history_id;
  const SnapshotVersion version = snapshots_.GetLatest().GetVersion();
  const DeltaRange received_deltas = *deltas;
  if (deltas->first_version > version + 1) {
    const auto resume = lifetime_.Guard([this] { HandleWaitingReplies(); });
    auto bytes = shared_deltas_->ReadDeltas(history_id, version, deltas->first_version - 1,
                                            identity_.loop_index,
                                            [&loop = loop_, resume] { loop.Post(resume); });
    if (!bytes) return false;
    buffer = *std::move(bytes);
    *deltas = {version + 1, buffer.append(deltas->bytes)};
  }
  shared_deltas_->AddDeltas(history_id, received_deltas);
  return true;
}

bool ManagerProxy::HandleReply(std::string_view message) {
  auto reply = Decode<session_protocol::Reply>(message);
  if (!reply.IsOk()) {
    LogWarning("bad reply from {}: {}", link_.GetPeer().GetName(), reply.GetStatus().ToString());
    link_.Reconnect();
    return true;
  }
  std::string delta_buffer;
  if (auto* update = FindUpdate(*reply); update && !AddSharedDeltas(*update, delta_buffer))
    return false;
  std::visit(Overloaded{
                 [&](const session_protocol::SessionOpened& opened) {
                   session_id_ = opened.session_id;
                   RecordTransition(opened.history);
                   sequence_ = 1;
                   SendOutstandingRequests();
                   send_next_batches_.Schedule();
                 },
                 [&](session_protocol::SessionExpired) { HandleSessionExpired(); },
                 [&](BatchApplied& applied) { HandleBatchApplied(applied); },
                 [&](session_protocol::SnapshotRead& read) {
                   ApplyUpdate(read.update);
                   reader_.HandlePrimaryEpoch(read.epoch,
                                              std::move(read.previous_sequence_positions));
                 },
                 [&](session_protocol::StateChanged) { RequestBatch(); },
                 [&](session_protocol::PauseBegins pause) {
                   observer_.PauseBegins(std::chrono::milliseconds(pause.timeout_ms));
                 },
                 [&](session_protocol::HistoryMismatch) { HandleHistoryMismatch(); },
                 [&](const session_protocol::ReplyPart& part) {
                   partial_reply_ += part.bytes;
                   if (part.is_last) HandleMessage(std::exchange(partial_reply_, {}));
                 },
             },
             *reply);
  if (session_id_ == 0 || !outstanding_batches_.empty()) link_.ExpectReply();
  return true;
}

void ManagerProxy::RecordTransition(const HistoryTransition& transition) {
  if (transition.history_id != history_.history_id) history_ = transition;
}

// Catalogs, plans, IDs and sequence blocks throughout the process derive from the other history.
void ManagerProxy::HandleHistoryMismatch() {
  environment_.stop_node(
      MakeError(sql_state::kDataCorrupted,
                "the managers' history lacks the state that this coordinator received at version "
                "{}: their data directories have been replaced; "
                "check that they are the newest ones, and start the coordinator again",
                snapshots_.GetLatest().GetVersion()));
}

void ManagerProxy::HandleSessionExpired() {
  if (session_id_ == 0) return;  // Each outstanding batch gets this reply.
  LogWarning("manager session {} has expired", session_id_);
  // The new session sends the batches again, although they may have been applied. That is harmless
  // for all but assignments: a second one could move a sequence back to values that are in use.
  for (const auto& batch : outstanding_batches_) {
    for (auto& operation : batch->request.batch.sequence_operations) operation.new_position.reset();
  }
  for (const auto* batches : {&outstanding_batches_, &unsent_batches_}) {
    for (const auto& batch : *batches) batch->request.batch.lock_operations.clear();
  }
  session_id_ = 0;
  observer_.HandleSessionExpiry();
  SendOutstandingRequests();
}

void ManagerProxy::HandleBatchApplied(BatchApplied& reply) {
  CHECK(!outstanding_batches_.empty());
  PendingBatch& batch = *outstanding_batches_.front();
  last_reply_time_ = loop_.GetTime();
  ids_.RecordRefillLatency(*last_reply_time_ - batch.send_time);
  ApplyUpdate(reply.update);
  if (reply.locks != nullptr) observer_.HandleLockView(std::move(*reply.locks));
  ids_.Add(reply.result.first_id, batch.request.batch.begin_count, batch.spare_id_count);
  if (batch.waiting_begin_count > 0)
    batch.shared_snapshot = snapshots_.ShareLatest(*last_reply_time_);
  batch.is_answered = true;
  batch.result = std::move(reply.result);
  batch.outcomes = std::move(reply.outcomes);
  batch.exported_snapshots = std::move(reply.exported_snapshots);
  skipped_end_id_ = reply.skipped_end_id;
  should_divert_clients_ = reply.should_divert_clients;
  if (busy_sequence_ids_.size() >= kMaxBusySequenceCount) busy_sequence_ids_.clear();
  busy_sequence_ids_.insert(reply.busy_sequence_ids.begin(), reply.busy_sequence_ids.end());
  outcome_watches_.HandleAnswers(batch.request.outcome_queries, batch.outcomes);
  if (outcome_watches_.HasUndecided()) RequestBatch();
  batch.answered.NotifyAll();

  outstanding_batches_.pop_front();
  ++sequence_;
  send_next_batches_.Schedule();
}

void ManagerProxy::ApplyUpdate(session_protocol::StateUpdate& update) {
  if (update.history) RecordTransition(*update.history);
  if (update.layout != nullptr) {
    snapshots_.SetLayout(update.layout);
    observer_.HandleLayout();
  }
  snapshots_.Update(update.snapshot, update.catalog.get());
  table_uses_.Update(update.table_uses);
  if (!update.routes.empty()) snapshots_.RecordRouteChange();
  for (const auto& route : update.routes) observer_.HandleRoute(route);
}

}  // namespace snapshard::coordinator
