#include "coordinator/transaction/transaction_locks.h"

#include <list>

#include "common/metrics.h"
#include "common/scoped_value.h"

namespace snapshard::coordinator {
namespace {

using session_protocol::AcquireLock;
using session_protocol::LockState;

constexpr Duration kMaxBackoff = std::chrono::milliseconds(500);

Histogram wait_histogram("coordinator_global_lock_wait_seconds",
                         "Time for which a statement waited for a table lock or an advisory lock.");

Error MakePossibleDeadlockError() {
  return {.code = sql_state::kSerializationFailure,
          .message = "could not serialize access due to a possible deadlock",
          .detail =
              "The transaction blocked another one while it waited for a table lock or an "
              "advisory lock."};
}

// Returns the requests for the implicit locks of `accesses`.
std::vector<GlobalLockRequest> ListImplicitLocks(const TableAccessSet& accesses,
                                                 uint32_t client_id) {
  std::vector<GlobalLockRequest> requests;
  for (const auto mode : {GlobalLockMode::kRowShare, GlobalLockMode::kRowExclusive}) {
    GlobalLockRequest request{.mode = mode, .client_id = client_id};
    for (const TableAccess& access : accesses.GetAccesses()) {
      if (!access.DependsOnDefinition() || GetImplicitLockMode(access) != mode) continue;
      request.keys.push_back(GlobalLockKey::ForTable(access.table_id));
    }
    if (!request.keys.empty()) requests.push_back(std::move(request));
  }
  return requests;
}

}  // namespace

Status TransactionLocks::CheckAccessesAreCurrent(const TableAccessSet& accesses) const {
  const CatalogImage& catalog = *cluster_.snapshots.GetCatalog();
  for (const TableAccess& access : accesses.GetAccesses()) {
    // The manager would reject the commit.
    if (access.DependsOnDefinition() &&
        catalog.HasChangedSince(access.table_id, access.catalog_version)) {
      return MakeConcurrentSchemaChangeError();
    }
    if ((access.kinds & TableAccess::kRead) == 0) continue;
    // A locking read of a changed row fails by itself.
    SnapshotVersion change_version = access.DependsOnDefinition() ? 0 : excluding_release_version_;
    if (explicit_ != nullptr) {
      const auto table = explicit_->changed_tables.find(GlobalLockKey::ForTable(access.table_id));
      change_version = std::max({change_version, explicit_->any_change_version,
                                 table == explicit_->changed_tables.end() ? 0 : table->second});
    }
    if (change_version <= attempt_.start.shared_snapshot->snapshot.GetVersion()) continue;
    return Error{
        .code = sql_state::kSerializationFailure,
        .message =
            "could not serialize access due to a change between the "
            "transaction's snapshot and its lock",
        .hint = "Take table locks and advisory locks before the transaction's first query."};
  }
  return {};
}

bool TransactionLocks::CanAccessTables(const TableAccessSet& accesses) {
  return !implicit_locks_.IsBlocked(GetHolder(), accesses) &&
         CheckAccessesAreCurrent(accesses).IsOk();
}

Task<Status> TransactionLocks::WaitForTables(const TableAccessSet& accesses) {
  const auto is_blocked = [&] { return implicit_locks_.IsBlocked(GetHolder(), accesses); };
  if (is_blocked() && HasExplicitLocks()) {
    // Others may wait for this transaction at the manager, which must therefore know of this wait.
    const uint32_t client_id = explicit_->locks.back().parameters.client_id;
    for (GlobalLockRequest& request : ListImplicitLocks(accesses, client_id)) {
      const Status status =
          co_await AcquireTransactionLock(std::move(request), explicit_->locks.back().command_id);
      if (status.HasCode(sql_state::kDeadlockDetected)) {
        co_return attempt_.fatal_status = MakePossibleDeadlockError();
      }
      CO_RETURN_IF_ERROR(status);
    }
  }
  Status status = co_await WaitUntil(
      ListImplicitLocks(accesses, 0),
      [&] { return !is_blocked() || implicit_locks_.IsAwaited(holder_); }, WaitKind::kImplicitLock);
  if (status.IsOk() && is_blocked()) status = attempt_.fatal_status = MakePossibleDeadlockError();
  if (!attempt_.fatal_status.IsOk()) blocked_accesses_ = std::make_unique<TableAccessSet>(accesses);
  co_return status.IsOk() ? CheckAccessesAreCurrent(accesses) : status;
}

Task<Status> TransactionLocks::WaitForBlockingTableLocks() {
  const std::unique_ptr<TableAccessSet> accesses = std::move(blocked_accesses_);
  if (std::exchange(needs_backoff_, false)) {
    // Two transactions that write one row and then lock its table would abort each other in turn.
    co_await Sleep(cluster_.loop, Duration(cluster_.loop.GenerateRandom() % kMaxBackoff.count()));
  }
  co_return co_await WaitUntil(
      ListImplicitLocks(*accesses, 0),
      [&] { return !implicit_locks_.IsBlocked(holder_, *accesses); }, WaitKind::kAfterAbort);
}

Task<Status> TransactionLocks::AcquireTransactionLock(GlobalLockRequest request,
                                                      CommandId command_id) {
  std::erase_if(request.keys, [&](const GlobalLockKey& key) {
    return explicit_ != nullptr && explicit_->held_keys.contains({key, request.mode});
  });
  if (request.keys.empty()) co_return Status();
  CO_ASSIGN_OR_RETURN(auto granted_request, co_await Acquire(request, attempt_.start.id));
  for (const GlobalLockKey& key : request.keys) explicit_->held_keys.emplace(key, request.mode);
  explicit_->locks.push_back({command_id, std::move(request), std::move(granted_request)});
  co_return Status();
}

Task<Result<std::unique_ptr<SessionLock>>> TransactionLocks::AcquireSessionLock(
    GlobalLockRequest request, Function<void()> on_loss) {
  CO_ASSIGN_OR_RETURN(auto lock, co_await Acquire(std::move(request), kInvalidTransactionId));
  lock->on_loss = std::move(on_loss);
  co_return std::move(lock);
}

Task<Result<std::unique_ptr<GlobalLockClient::Request>>> TransactionLocks::Acquire(
    GlobalLockRequest parameters, TransactionId transaction_id) {
  CO_RETURN_IF_ERROR(attempt_.fatal_status);
  if (cluster_.locks.GetRequestCount() >= GlobalLockClient::kMaxRequestCount) {
    co_return MakeError(
        sql_state::kOutOfMemory,
        "the sessions of one event loop can have at most {} table and advisory locks",
        GlobalLockClient::kMaxRequestCount);
  }
  const bool is_nowait = parameters.is_nowait;
  const bool protects_all_reads = parameters.protects_all_reads;
  std::list<Request> reported_locks;
  for (GlobalLockRequest& lock : ListImplicitLocks(holder_.accesses, parameters.client_id)) {
    if (is_nowait) break;
    reported_locks.emplace_back(cluster_.locks, AcquireLock{.request = std::move(lock),
                                                            .transaction_id = attempt_.start.id,
                                                            .is_implicit = true});
  }
  auto request = std::make_unique<Request>(
      cluster_.locks, AcquireLock{parameters, transaction_id,
                                  attempt_.start.shared_snapshot->snapshot.GetVersion()});
  const Status wait_status = co_await WaitUntil(
      {parameters}, [&] { return request->GetStatus().state >= LockState::kGranted; },
      WaitKind::kExplicitLock);
  if (!attempt_.fatal_status.IsOk() && parameters.keys[0].kind == GlobalLockKey::Kind::kTable) {
    blocked_accesses_ = std::make_unique<TableAccessSet>(holder_.accesses);
    needs_backoff_ = true;
  }
  CO_RETURN_IF_ERROR(wait_status);

  const session_protocol::LockStatus status = request->GetStatus();
  if (status.state == LockState::kDeadlocked) {
    co_return MakeError(sql_state::kDeadlockDetected, "deadlock detected");
  }
  if (status.state == LockState::kRefused) {
    co_return is_nowait
        ? MakeError(sql_state::kLockNotAvailable, "could not obtain lock")
        : MakeError(sql_state::kSerializationFailure,
                    "the lock request ended with the coordinator's manager session");
  }
  if (explicit_ == nullptr) explicit_ = std::make_unique<ExplicitLocks>();
  for (const auto& [key, version] : status.changed_keys) {
    SnapshotVersion& known_version =
        !protects_all_reads ? explicit_->changed_tables[key] : explicit_->any_change_version;
    known_version = std::max(known_version, version);
  }
  co_return request;
}

Task<Status> TransactionLocks::WaitUntil(std::vector<GlobalLockRequest> awaited_locks,
                                         absl::FunctionRef<bool()> is_done, WaitKind kind) {
  if (is_done()) co_return Status();
  const ScopedValue awaited(awaited_locks_, std::move(awaited_locks));
  const TimePoint start_time = cluster_.loop.GetTime();
  GlobalLockClient::Waiter waiter;
  waiter.progress = &context_.progress;
  const bool is_active = kind != WaitKind::kAfterAbort;
  if (is_active) waiter.attempt = &attempt_;
  // The table's holder may need a row on which many writers queue, which are aborted one by one.
  if (kind == WaitKind::kImplicitLock) waiter.check_interval = GlobalLockClient::kMinCheckInterval;
  cluster_.locks.AddWaiter(waiter);
  bool is_timed_out = false;
  const auto timer = cluster_.loop.CreateTimer([&] {
    is_timed_out = true;
    context_.progress.NotifyAll();
  });
  if (context_.lock_timeout.count() > 0) timer->Start(context_.lock_timeout);
  do {
    CO_RETURN_IF_ERROR(context_.interrupt);
    if (is_timed_out) {
      co_return MakeError(sql_state::kLockNotAvailable, "canceling statement due to lock timeout");
    }
    if (is_active && waiter.is_blocking_row)
      co_return attempt_.fatal_status = MakePossibleDeadlockError();
    co_await context_.progress.Wait();
    if (is_active) CO_RETURN_IF_ERROR(attempt_.fatal_status);
  } while (!is_done());
  wait_histogram.Record(cluster_.loop.GetTime() - start_time);
  co_return Status();
}

std::vector<GlobalLockDescription> TransactionLocks::ListGlobalLocks() const {
  std::vector<GlobalLockDescription> locks;
  const auto add_requests = [&](const std::vector<GlobalLockRequest>& requests, bool is_granted) {
    for (const GlobalLockRequest& request : requests) {
      for (const GlobalLockKey& key : request.keys)
        locks.push_back({key, request.mode, is_granted});
    }
  };
  add_requests(awaited_locks_, false);
  add_requests(ListImplicitLocks(holder_.accesses, 0), true);
  if (explicit_ == nullptr) return locks;
  for (const auto& [key, mode] : explicit_->held_keys) locks.push_back({key, mode});
  return locks;
}

void TransactionLocks::RollBackToCommand(CommandId command_id) {
  while (HasExplicitLocks() && explicit_->locks.back().command_id >= command_id) {
    const GlobalLockRequest& parameters = explicit_->locks.back().parameters;
    for (const GlobalLockKey& key : parameters.keys)
      explicit_->held_keys.erase({key, parameters.mode});
    explicit_->locks.pop_back();
  }
}

void TransactionLocks::ReleaseAll() {
  implicit_locks_.Release(holder_);
  explicit_.reset();
  excluding_release_version_ = 0;
}

}  // namespace snapshard::coordinator
