#include "coordinator/transaction/manager_proxy.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "common/logging.h"
#include "common/metrics.h"

namespace snapshard::coordinator {
namespace {

using namespace std::chrono_literals;
using session_protocol::BatchApplied;
using session_protocol::Rejection;
using session_protocol::RejectionReason;

// Also the interval of keep-alive batches and retention reports.
constexpr Duration kTickInterval = 200ms;
constexpr Duration kConnectedInterval = 2s;

// An upper bound on the encoded size of an item without table IDs or DDL.
constexpr size_t kItemSize = 32;
constexpr size_t kBatchSizeThreshold = kItemSize * session_protocol::kMaxBatchBeginCount;
constexpr size_t kMaxCommitSize = session_protocol::kMaxRequestSize / 2;

Histogram begin_histogram("coordinator_begin_seconds", "Time to get an ID and a snapshot.");

constexpr std::string_view kSessionExpiryCause = "the expiry of the coordinator's manager session";

Error MakeConflictError(std::string_view cause) {
  return MakeError(sql_state::kSerializationFailure, "could not serialize access due to {}", cause);
}

}  // namespace

struct ManagerProxy::PendingBatch {
  explicit PendingBatch(EventLoop& loop) : answered(loop) {}

  session_protocol::Request message = session_protocol::SubmitBatch{};
  session_protocol::SubmitBatch& request = std::get<session_protocol::SubmitBatch>(message);
  size_t size = 0;
  uint32_t waiting_begin_count = 0;

  Condition answered;  // Also notified on each tick, for the waiters' timeouts.
  bool is_answered = false;
  session_protocol::BatchResult result;
  std::vector<TransactionOutcome> outcomes;
  std::shared_ptr<const SharedSnapshot> shared_snapshot;
  uint32_t claimed_id_count = 0;
};

// The state of one caller that waits for a batch.
class ManagerProxy::BatchAwaiter {
 public:
  BatchAwaiter(EventLoop& loop, std::shared_ptr<PendingBatch> batch)
      : loop_(loop), batch_(std::move(batch)), start_time_(loop.GetTime()) {}

  PendingBatch* operator->() const { return batch_.get(); }

  Duration GetElapsedTime() const { return loop_.GetTime() - start_time_; }

  Task<Status> Wait() {
    while (!batch_->is_answered) {
      co_await batch_->answered.Wait();
      if (!batch_->is_answered && GetElapsedTime() >= kTimeout) {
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
                           SnapshotCache& snapshots, RouteObserver& routes)
    : loop_(environment.loop),
      identity_(identity),
      snapshots_(snapshots),
      routes_(routes),
      link_(loop_, environment.network, {.role = NodeRole::kManager}, Service::kManagerSession,
            *this),
      send_next_batch_(loop_, TurnPhase::kBatch, [this] { SendNextBatch(); }),
      tick_timer_(loop_.CreateTimer([this] { Tick(); })) {
  tick_timer_->Start(kTickInterval);
}

bool ManagerProxy::IsConnected() const {
  return last_reply_time_ && loop_.GetTime() - *last_reply_time_ < kConnectedInterval;
}

Task<Result<TransactionStart>> ManagerProxy::Begin() {
  BatchAwaiter batch(loop_, AddItem(kItemSize));
  ++batch->waiting_begin_count;
  const absl::Cleanup stop_waiting = [&] { --batch->waiting_begin_count; };
  RequestBatch();
  CO_RETURN_IF_ERROR(co_await batch.Wait());
  begin_histogram.Record(batch.GetElapsedTime());
  CHECK_LT(batch->claimed_id_count, batch->request.batch.begin_count);
  co_return TransactionStart{.id = batch->result.first_id + batch->claimed_id_count++,
                             .shared_snapshot = batch->shared_snapshot};
}

Task<Status> ManagerProxy::Commit(session_protocol::Commit commit) {
  const TransactionId id = commit.transaction_id;
  const size_t size = kItemSize + 2 * sizeof(ObjectId) * commit.written_table_ids.size() +
                      (commit.catalog_change ? Encode(*commit.catalog_change).size() : 0);
  if (size > kMaxCommitSize) {
    Abort(id);
    co_return MakeError(sql_state::kProgramLimitExceeded,
                        "catalog change of {} bytes exceeds the limit of {} bytes per transaction",
                        size, kMaxCommitSize);
  }
  BatchAwaiter batch(loop_, AddItem(size));
  batch->request.batch.commits.push_back(std::move(commit));
  RequestBatch();

  if ((co_await batch.Wait()).IsOk()) {
    const auto& rejections = batch->result.rejections;
    const auto rejection = std::ranges::find(rejections, id, &Rejection::transaction_id);
    if (rejection == rejections.end()) co_return Status();
    if (rejection->reason == RejectionReason::kCatalogChanged) {
      co_return MakeConflictError("a concurrent schema change");
    }
    if (rejection->reason == RejectionReason::kTableWritten) {
      co_return MakeConflictError("a concurrent write to a table whose schema is being changed");
    }
    // The session has expired, but an earlier copy of the batch may have committed before that.
    if (const auto outcome = co_await GetOutcome(id); outcome.IsOk()) {
      if (*outcome == TransactionOutcome::kCommitted) co_return Status();
      CHECK(*outcome == TransactionOutcome::kAborted);
      co_return MakeConflictError(kSessionExpiryCause);
    }
  }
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
  BatchAwaiter batch(loop_, AddItem(kItemSize));
  const size_t index = batch->request.outcome_queries.size();
  batch->request.outcome_queries.push_back(transaction_id);
  RequestBatch();
  CO_RETURN_IF_ERROR(co_await batch.Wait());
  co_return batch->outcomes.at(index);
}

Task<Result<uint64_t>> ManagerProxy::UpdateCounter(session_protocol::CounterOperation operation) {
  BatchAwaiter batch(loop_, AddItem(kItemSize));
  const size_t index = batch->request.batch.counter_operations.size();
  batch->request.batch.counter_operations.push_back(operation);
  RequestBatch();
  CO_RETURN_IF_ERROR(co_await batch.Wait());
  if (batch->request.batch.counter_operations[index].is_assignment != operation.is_assignment) {
    co_return MakeConflictError(kSessionExpiryCause);
  }
  co_return batch->result.previous_counter_values.at(index);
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
  if (outstanding_batch_ == nullptr) send_next_batch_.Schedule();
}

void ManagerProxy::SendNextBatch() {
  // Coroutines resume before this phase, so an ID that is still unclaimed has lost its caller.
  if (const auto batch = std::exchange(answered_batch_, nullptr)) {
    for (uint32_t index = batch->claimed_id_count; index < batch->request.batch.begin_count;
         ++index) {
      Abort(batch->result.first_id + index);
    }
  }
  if (outstanding_batch_ != nullptr || session_id_ == 0 || !is_batch_requested_) return;

  if (unsent_batches_.empty()) AddItem(0);
  outstanding_batch_ = std::move(unsent_batches_.front());
  unsent_batches_.pop_front();
  is_batch_requested_ = !unsent_batches_.empty();

  session_protocol::SubmitBatch& request = outstanding_batch_->request;
  request.batch.begin_count = outstanding_batch_->waiting_begin_count;
  request.known_version = snapshots_.GetLatest().GetVersion();
  if (std::exchange(is_report_due_, false)) {
    request.batch.retention = snapshots_.ComputeRetention(loop_.GetTime());
    unreachable_routes_ = routes_.ListUnreachableRoutes();
  }
  request.unreachable_routes = unreachable_routes_;
  SendOutstandingRequest();
}

void ManagerProxy::SendOutstandingRequest() {
  if (session_id_ == 0) {
    link_.SendRequest(session_protocol::Request(session_protocol::OpenSession{identity_}));
  } else if (outstanding_batch_ != nullptr) {
    outstanding_batch_->request.batch.session_id = session_id_;
    outstanding_batch_->request.batch.sequence = sequence_;
    link_.SendRequest(outstanding_batch_->message);
  }
}

void ManagerProxy::Tick() {
  tick_timer_->Start(kTickInterval);
  is_report_due_ = true;
  RequestBatch();
  if (outstanding_batch_ != nullptr) outstanding_batch_->answered.NotifyAll();
  for (const auto& batch : unsent_batches_) batch->answered.NotifyAll();
}

void ManagerProxy::HandleMessage(std::string_view message) {
  auto reply = Decode<session_protocol::Reply>(message);
  if (!reply.IsOk()) {
    LogWarning("bad reply from {}: {}", link_.GetPeer().GetName(), reply.GetStatus().ToString());
    return link_.Reconnect();
  }
  std::visit(Overloaded{
                 [&](const session_protocol::SessionOpened& opened) {
                   session_id_ = opened.session_id;
                   sequence_ = 1;
                   SendOutstandingRequest();
                   send_next_batch_.Schedule();
                 },
                 [&](session_protocol::SessionExpired) { HandleSessionExpired(); },
                 [&](BatchApplied& applied) { HandleBatchApplied(applied); },
                 [&](session_protocol::RoutesChanged) { RequestBatch(); },
             },
             *reply);
}

void ManagerProxy::HandleSessionExpired() {
  CHECK(outstanding_batch_ != nullptr);
  LogWarning("manager session {} has expired", session_id_);
  // The new session sends the batch again, although it may have been applied. That is harmless for
  // all but assignments: a second one could move a counter back below values that are in use.
  for (auto& operation : outstanding_batch_->request.batch.counter_operations) {
    if (operation.is_assignment) operation = {.counter_id = operation.counter_id};
  }
  session_id_ = 0;
  SendOutstandingRequest();
}

void ManagerProxy::HandleBatchApplied(BatchApplied& reply) {
  CHECK(outstanding_batch_ != nullptr && answered_batch_ == nullptr);
  ++sequence_;
  last_reply_time_ = loop_.GetTime();
  snapshots_.Update(reply.snapshot_update, std::move(reply.catalog));
  for (const auto& route : reply.routes) routes_.HandleRoute(route);

  answered_batch_ = std::exchange(outstanding_batch_, nullptr);
  PendingBatch& batch = *answered_batch_;
  batch.is_answered = true;
  batch.result = std::move(reply.result);
  batch.outcomes = std::move(reply.outcomes);
  if (batch.request.batch.begin_count > 0) {
    batch.shared_snapshot = snapshots_.ShareLatest(*last_reply_time_);
  }
  batch.answered.NotifyAll();
  send_next_batch_.Schedule();
}

}  // namespace snapshard::coordinator
