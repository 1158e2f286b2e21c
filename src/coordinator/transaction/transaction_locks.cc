#include "coordinator/transaction/transaction_locks.h"

#include "common/metrics.h"
#include "common/scoped_value.h"

namespace snapshard::coordinator {
namespace {

using session_protocol::AcquireLock;
using session_protocol::LockState;

// Far below the timeout of a manager session.
constexpr Duration kConfirmationInterval = std::chrono::milliseconds(100);
// It doubles with each expiry, so that overlapping slow writers cannot starve a table lock.
constexpr Duration kFirstDrainTimeout = std::chrono::seconds(2);
// A table lock's request with a shorter lock_timeout fails no READ COMMITTED writer.
constexpr Duration kDeadlockTimeout = std::chrono::seconds(1);
// A table lock that is not granted in this time may await a writer that waits for a reserved row.
constexpr Duration kRowReservationTimeout = std::chrono::milliseconds(250);
// The OID of pg_class. Its table lock is the reservation of the catalog.
constexpr ObjectId kCatalogLockId = 1259;
// The requester blocks the writers of its tables meanwhile.
constexpr std::chrono::milliseconds kCatalogLockTimeout{500};

Histogram wait_histogram("coordinator_global_lock_wait_seconds",
                         "Time for which a statement waited for a table lock or an advisory lock.");

Error MakePossibleDeadlockError() {
  return {.code = sql_state::kSerializationFailure,
          .message = "could not serialize access due to a possible deadlock",
          .detail =
              "The transaction blocked another one while it waited for a table lock or an "
              "advisory lock."};
}

Error MakeLockTimeoutError() {
  return MakeError(sql_state::kLockNotAvailable, "canceling statement due to lock timeout");
}

Error MakeOutdatedSnapshotError() {
  return {.code = sql_state::kSerializationFailure,
          .message =
              "could not serialize access due to a change between the "
              "transaction's snapshot and its lock",
          .hint = "Take table locks and advisory locks before the transaction's first query."};
}

// Returns the requests for the implicit locks of `accesses`.
std::vector<GlobalLockRequest> ListImplicitLocks(const TableAccessSet& accesses,
                                                 uint32_t client_id) {
  std::vector<GlobalLockRequest> requests;
  for (const auto mode : {GlobalLockMode::kRowShare, GlobalLockMode::kRowExclusive}) {
    GlobalLockRequest request{.mode = mode, .client_id = client_id};
    for (const TableAccess& access : accesses.GetAccesses()) {
      if (!access.HoldsImplicitLock() || GetImplicitLockMode(access) != mode) continue;
      request.keys.push_back(GlobalLockKey::ForTable(access.table_id));
    }
    if (!request.keys.empty()) requests.push_back(std::move(request));
  }
  return requests;
}

}  // namespace

Status TransactionLocks::CheckLocksAreHeld() {
  if (!holder_.has_lost_locks) return {};
  return attempt_.Fail(
      AbortCause::kOther,
      MakeError(sql_state::kSerializationFailure,
                "the locks of transaction {} ended when the coordinator's manager session expired",
                attempt_.id));
}

SnapshotVersion TransactionLocks::GetReleaseVersion(const TableAccess& access) const {
  using enum GlobalLockMode;
  // Each of these conflicts with every mode that excludes an access.
  for (const auto mode : {kShareRowExclusive, kExclusive, kAccessExclusive}) {
    if (explicit_ != nullptr &&
        explicit_->held_keys.contains({{GlobalLockKey::ForTable(access.table_id), mode}, true}))
      return 0;
  }
  return implicit_locks_.GetReleaseVersion(access);
}

Status TransactionLocks::CheckAccessesAreCurrent(const TableAccessSet& accesses) const {
  const CatalogImage& catalog = *cluster_.snapshots.GetCatalog();
  SnapshotVersion release_version = excluding_release_version_;
  for (const TableAccess& access : accesses.GetAccesses())
    release_version = std::max(release_version, GetReleaseVersion(access));
  // Any statement may read the catalog, through its names, functions or system tables.
  if (catalog.version > attempt_.scopes.GetCatalogVersion() &&
      std::max(release_version, explicit_ ? explicit_->any_change_version : 0) >
          attempt_.scopes.GetVersion()) {
    return MakeOutdatedSnapshotError();
  }
  for (const TableAccess& access : accesses.GetAccesses()) {
    const auto is_new_table = [&] {
      const CatalogImage& own_catalog = *attempt_.scopes.GetShared().catalog;
      return own_catalog.version == access.catalog_version &&
             own_catalog.GetDefinitionVersion(access.table_id) == 0;
    };
    // The manager would reject the commit.
    if (access.DependsOnDefinition() &&
        catalog.HasChangedIncompatiblySince(access.table_id, access.catalog_version) &&
        !is_new_table()) {
      return MakeConcurrentSchemaChangeError();
    }
    if ((access.kinds & TableAccess::kRead) == 0) continue;
    // A locking read of a changed row fails by itself.
    SnapshotVersion change_version =
        (access.kinds & TableAccess::kPlainRead) != 0 ? release_version : 0;
    if (explicit_ != nullptr) {
      const auto table = explicit_->changed_tables.find(GlobalLockKey::ForTable(access.table_id));
      change_version = std::max({change_version, explicit_->any_change_version,
                                 table == explicit_->changed_tables.end() ? 0 : table->second});
    }
    if (change_version > attempt_.scopes.GetVersion()) return MakeOutdatedSnapshotError();
  }
  return {};
}

bool TransactionLocks::CanAccessTables(const TableAccessSet& accesses) {
  return !holder_.has_lost_locks && !implicit_locks_.IsBlocked(GetHolder(), accesses) &&
         CheckAccessesAreCurrent(accesses).IsOk();
}

Task<Status> TransactionLocks::WaitForTables(const TableAccessSet& accesses) {
  const auto is_blocked = [&] { return implicit_locks_.IsBlocked(GetHolder(), accesses); };
  CO_RETURN_IF_ERROR(CheckLocksAreHeld());
  if (is_blocked()) retained_locks_.HandleEvent(RetainedLocks::Event::kTableLockWait);
  if (is_blocked() && (HasExplicitLocks() || session_lock_client_id_)) {
    // Others may wait for this transaction at the manager, which must therefore know of this wait.
    CO_RETURN_IF_ERROR(co_await WaitForTablesInQueue(
        accesses, HasExplicitLocks() ? explicit_->locks.back().parameters.client_id
                                     : *session_lock_client_id_));
  }
  // The timeout counts from the start of the table lock, which may need many rows in turn.
  context_.blocks_prioritized_request = false;
  const auto is_deadlocked = [&] {
    return implicit_locks_.IsAwaited(holder_) ||
           (std::exchange(context_.blocks_prioritized_request, false) &&
            implicit_locks_.IsBlocked(holder_, accesses,
                                      cluster_.loop.GetTime() - kDeadlockTimeout));
  };
  Status status = co_await WaitUntil(
      ListImplicitLocks(accesses, 0), [&] { return !is_blocked() || is_deadlocked(); },
      WaitKind::kImplicitLock);
  if (status.IsOk() && is_blocked())
    status = attempt_.Fail(AbortCause::kOther, MakePossibleDeadlockError());
  RecordBlockedAccesses(accesses);
  if (status.IsOk()) status = CheckLocksAreHeld();
  CO_RETURN_IF_ERROR(status);
  status = CheckAccessesAreCurrent(accesses);
  if (!status.IsOk() && attempt_.scopes.IsInStatement()) {
    attempt_.scopes.RecordMissedLockHolder();  // The next execution keeps the locks.
  } else if (!status.IsOk() && HasExplicitLocks() &&
             explicit_->any_change_version > attempt_.scopes.GetVersion()) {
    CO_RETURN_IF_ERROR(co_await HandleMissedHolder());
  }
  co_return status;
}

std::list<GlobalLockClient::Request> TransactionLocks::ReportImplicitLocks(uint32_t client_id) {
  std::list<Request> requests;
  for (GlobalLockRequest& lock : ListImplicitLocks(holder_.accesses, client_id)) {
    requests.emplace_back(cluster_.locks, AcquireLock{.request = std::move(lock),
                                                      .transaction_id = attempt_.id,
                                                      .is_implicit = true});
  }
  return requests;
}

Task<Status> TransactionLocks::WaitForTablesInQueue(const TableAccessSet& accesses,
                                                    uint32_t client_id) {
  CO_RETURN_IF_ERROR(attempt_.GetStatus());
  const std::vector<GlobalLockRequest> awaited_locks = ListImplicitLocks(accesses, client_id);
  std::list<Request> requests = ReportImplicitLocks(client_id);
  for (const GlobalLockRequest& lock : awaited_locks) {
    AcquireLock missing{.request = lock, .transaction_id = attempt_.id, .obeys_queue_order = true};
    std::erase_if(missing.request.keys,
                  [&](const GlobalLockKey& key) { return IsHeld(key, lock); });
    requests.emplace_back(cluster_.locks, std::move(missing));
  }
  const auto find_deadlocked_request = [&] {
    return std::ranges::find_if(requests, [](const Request& request) {
      return request.GetStatus().state == LockState::kDeadlocked;
    });
  };
  const auto is_deadlocked = [&] { return find_deadlocked_request() != requests.end(); };
  Status status = co_await WaitUntil(
      awaited_locks,
      [&] { return !implicit_locks_.IsBlocked(holder_, accesses) || is_deadlocked(); },
      WaitKind::kExplicitLock);
  if (status.IsOk() && is_deadlocked()) {
    attempt_.GetFailedWait().deadlocked_request = find_deadlocked_request()->GetLock().request;
    status = attempt_.Fail(AbortCause::kOther, MakePossibleDeadlockError());
  }
  RecordBlockedAccesses(accesses);
  co_return status;
}

void TransactionLocks::RecordBlockedAccesses(const TableAccessSet& accesses) {
  if (!attempt_.HasFailed()) return;
  attempt_.RecordAbortCause(AbortCause::kBlockedByTableLock);
  attempt_.GetFailedWait().accesses = accesses;
}

Task<Status> TransactionLocks::WaitForTablesAfterAbort(const TableAccessSet& accesses) {
  co_return co_await WaitUntil(
      ListImplicitLocks(accesses, 0), [&] { return !implicit_locks_.IsBlocked(holder_, accesses); },
      WaitKind::kAfterAbort);
}

bool TransactionLocks::IsHeld(const GlobalLockKey& key, const GlobalLockRequest& request) const {
  const LockName name(key, request.mode);
  if (explicit_ != nullptr && (explicit_->held_keys.contains({name, true}) ||
                               explicit_->held_keys.contains({name, request.protects_all_reads}))) {
    return true;
  }
  // Each mode up to kRowExclusive has all conflicts of the lower ones.
  return std::ranges::any_of(holder_.accesses.GetAccesses(), [&](const TableAccess& access) {
    return key == GlobalLockKey::ForTable(access.table_id) && access.HoldsImplicitLock() &&
           request.mode <= GetImplicitLockMode(access);
  });
}

void TransactionLocks::RecordOwner(const GlobalLockRequest& request) {
  for (HeldLock& lock : explicit_->locks) {
    CommandId& owner_id = lock.parameters.owner_command_id;
    if ((owner_id == 0 || owner_id > request.owner_command_id) &&
        lock.parameters.mode == request.mode && lock.parameters.keys == request.keys)
      owner_id = request.owner_command_id;
  }
}

void TransactionLocks::ReuseUndoneLock(const GlobalLockRequest& request, CommandId command_id) {
  std::vector<HeldLock>& locks = explicit_->locks;
  const auto lock = std::ranges::find_if(locks, [&](const HeldLock& held) {
    return held.is_undone && held.parameters.mode == request.mode &&
           held.parameters.keys == request.keys;
  });
  if (lock == locks.end()) return;
  lock->is_undone = false;
  lock->command_id = command_id;
  lock->parameters.owner_command_id = request.owner_command_id;
  std::rotate(lock, lock + 1, locks.end());
}

Task<Status> TransactionLocks::AcquireTransactionLock(GlobalLockRequest request,
                                                      CommandId command_id) {
  if (HasExplicitLocks() && !request.keys.empty() && IsHeld(request.keys[0], request))
    ReuseUndoneLock(request, command_id);
  if (request.owner_command_id != 0 && IsHeld(request.keys[0], request)) RecordOwner(request);
  std::erase_if(request.keys, [&](const GlobalLockKey& key) { return IsHeld(key, request); });
  // The client may rely on its lock for work that no commit validates.
  if (request.keys.empty() && !request.protects_all_reads) co_return CheckLocksAreHeld();
  auto result = co_await Acquire(request, attempt_.id, command_id);
  // The query fails. After a deadlock or a timeout, other sessions need the locks of its fetch.
  if (!result.IsOk() && !request.is_nowait && HasExplicitLocks()) {
    for (HeldLock& lock : explicit_->locks) {
      if (lock.parameters.owner_command_id == request.owner_command_id)
        lock.parameters.owner_command_id = 0;
    }
  }
  CO_ASSIGN_OR_RETURN(auto granted_request, std::move(result));
  if (request.keys.empty()) co_return Status();
  if (IsTableLock(request) && AreModesConflicting(request.mode, GlobalLockMode::kRowExclusive))
    attempt_.PrioritizeLocks();
  for (const GlobalLockKey& key : request.keys)
    explicit_->held_keys.emplace(LockName(key, request.mode), request.protects_all_reads);
  const bool is_ddl_lock = IsTableLock(request) && !request.protects_all_reads &&
                           request.mode == GlobalLockMode::kAccessExclusive;
  const uint32_t client_id = request.client_id;
  explicit_->locks.push_back({command_id, std::move(request), std::move(granted_request),
                              context_.lock_timeout, attempt_.participants.empty()});
  if (!is_ddl_lock || first_ddl_lock_) co_return Status();
  first_ddl_lock_ = {cluster_.loop.GetTime(), attempt_.scopes.GetCatalogVersion()};
  if (!attempt_.plan.catalog_lock_timeout) co_return Status();
  co_return co_await ReserveCatalog(client_id, *attempt_.plan.catalog_lock_timeout);
}

Task<Status> TransactionLocks::ReserveCatalog(uint32_t client_id, Duration timeout) {
  const ScopedValue lock_timeout(context_.lock_timeout, kCatalogLockTimeout);
  AcquireLock lock{
      .request = {.keys = {GlobalLockKey::ForTable(kCatalogLockId)}, .client_id = client_id},
      .transaction_id = attempt_.id,
      .obeys_queue_order = true};
  Result<std::unique_ptr<Request>> request = co_await SendRequest(std::move(lock));
  // The attempt may still commit without the reservation.
  if (request.GetStatus().HasCode(sql_state::kLockNotAvailable)) co_return Status();
  CO_RETURN_IF_ERROR(request.GetStatus());
  retained_locks_.RetainCatalogLock(*std::move(request), timeout);
  co_return CheckLocksAreHeld();
}

Status TransactionLocks::CheckCatalogIsUnreserved() {
  const TableAccess access{kCatalogLockId, TableAccess::kObjectLock};
  TableAccessSet accesses;
  accesses.Add(access);
  if (implicit_locks_.IsBlocked(GetHolder(), accesses)) return MakeConcurrentSchemaChangeError();
  RecordTableAccess(access);
  return {};
}

Task<Result<std::unique_ptr<SessionLock>>> TransactionLocks::AcquireSessionLock(
    GlobalLockRequest request, CommandId command_id, Function<void()> on_loss) {
  CO_ASSIGN_OR_RETURN(auto lock,
                      co_await Acquire(std::move(request), kInvalidTransactionId, command_id));
  if (lock != nullptr) lock->on_loss = std::move(on_loss);
  co_return std::move(lock);
}

void TransactionLocks::UndoSessionLock(std::unique_ptr<SessionLock> lock,
                                       bool has_other_session_locks) {
  if (!has_other_session_locks) session_lock_client_id_.reset();
  std::unique_ptr<Request> request(static_cast<Request*>(lock.release()));
  request->is_used = false;  // Its release must not fail the next holder.
  request->on_loss = nullptr;
  // After a failed commit the other locks and the rows are gone, and the next attempt would reverse
  // the order of its locks if it retained this one.
  if (explicit_ != nullptr) explicit_->undone_session_locks.push_back(std::move(request));
}

std::vector<std::unique_ptr<GlobalLockClient::Request>> TransactionLocks::TakeSessionLocks() {
  if (explicit_ == nullptr) return {};
  return std::exchange(explicit_->undone_session_locks, {});
}

GlobalLockUse TransactionLocks::DescribeUse() const {
  GlobalLockUse use;
  if (first_ddl_lock_ &&
      first_ddl_lock_->catalog_version != cluster_.snapshots.GetCatalog()->version)
    use.ddl_conflict_duration = cluster_.loop.GetTime() - first_ddl_lock_->time;
  if (explicit_ == nullptr || holder_.has_lost_locks) return use;
  for (const HeldLock& lock : explicit_->locks) {
    ++(IsTableLock(lock.parameters) ? use.table_lock_count : use.advisory_lock_count);
    use.early_lock_count += lock.precedes_row_locks ? 1 : 0;
  }
  use.session_lock_count = explicit_->undone_session_locks.size();
  use.late_lock_count = explicit_->late_lock_count;
  use.rolled_back_lock_count = explicit_->rolled_back_lock_count;
  use.time_to_last_request = explicit_->time_to_last_request;
  return use;
}

Task<Result<std::unique_ptr<GlobalLockClient::Request>>> TransactionLocks::Acquire(
    GlobalLockRequest parameters, TransactionId transaction_id, CommandId command_id) {
  CO_RETURN_IF_ERROR(CheckLocksAreHeld());
  CO_RETURN_IF_ERROR(attempt_.GetStatus());
  if (!parameters.keys.empty() &&
      cluster_.locks.GetRequestCount() >= GlobalLockClient::kMaxRequestCount) {
    co_return MakeError(
        sql_state::kOutOfMemory,
        "the sessions of one event loop can have at most {} table and advisory locks",
        GlobalLockClient::kMaxRequestCount);
  }
  if (IsTableLock(parameters) &&
      cluster_.locks.GetKeyCount() + parameters.keys.size() > GlobalLockClient::kMaxKeyCount) {
    co_return MakeError(sql_state::kOutOfMemory,
                        "the lock requests of one event loop can name at most {} tables in total",
                        GlobalLockClient::kMaxKeyCount);
  }
  const TimePoint start_time = cluster_.loop.GetTime();
  if (parameters.keys.empty() && explicit_ != nullptr &&
      start_time - explicit_->confirmation_time < kConfirmationInterval) {
    co_return nullptr;
  }
  if (!parameters.keys.empty() &&
      timed_out_lock_ == LockName(parameters.keys[0], parameters.mode)) {
    timed_out_lock_.reset();
    co_return MakeLockTimeoutError();
  }
  retained_locks_.HandleLockRequest(parameters);
  std::list<Request> reported_locks;
  if (!parameters.is_nowait && !parameters.keys.empty())
    reported_locks = ReportImplicitLocks(parameters.client_id);
  AcquireLock lock{.request = parameters,
                   .transaction_id = transaction_id,
                   .snapshot_version = attempt_.scopes.GetVersion(),
                   .obeys_queue_order = true};
  Result<std::unique_ptr<Request>> result = co_await SendRequest(std::move(lock));
  if (attempt_.HasFailed() && IsTableLock(parameters)) {
    RecordBlockedAccesses(holder_.accesses);
    attempt_.GetFailedWait().table_request = parameters;
  } else if (attempt_.HasFailed() && !attempt_.GetFailedWait().row_waiter_ids.empty()) {
    attempt_.RecordAbortCause(AbortCause::kBlockedByAdvisoryLock);
  }
  CO_ASSIGN_OR_RETURN(auto request, std::move(result));

  const session_protocol::LockStatus status = request->GetStatus();
  // The manager refuses every request of a transaction that an earlier expiry has aborted.
  holder_.has_lost_locks |= transaction_id != kInvalidTransactionId &&
                            cluster_.snapshots.GetLatest().IsVisible(transaction_id);
  CO_RETURN_IF_ERROR(CheckLocksAreHeld());
  if (status.state == LockState::kDeadlocked) {
    attempt_.RecordAbortCause(AbortCause::kGlobalDeadlock);
    attempt_.GetFailedWait().deadlocked_request = parameters;
    co_return MakeError(sql_state::kDeadlockDetected, "deadlock detected");
  }
  if (status.state == LockState::kRefused) {
    co_return MakeError(sql_state::kLockNotAvailable, "could not obtain lock");
  }
  if (explicit_ == nullptr) explicit_ = std::make_unique<ExplicitLocks>();
  explicit_->confirmation_time = start_time;
  if (!parameters.keys.empty() && !attempt_.participants.empty()) ++explicit_->late_lock_count;
  const Duration row_wait_time = context_.wait_times.lock - earlier_row_wait_time_;
  explicit_->time_to_last_request =
      std::max(start_time - start_time_ - row_wait_time, Duration::zero());
  if (parameters.requires_current_snapshot && !status.changed_keys.empty()) {
    // The rollback or the retry that follows treats it like the other locks.
    parameters.owner_command_id = 0;
    explicit_->locks.push_back({command_id, std::move(parameters), std::move(request),
                                context_.lock_timeout, attempt_.participants.empty()});
    CO_RETURN_IF_ERROR(co_await HandleMissedHolder());
    co_return MakeOutdatedSnapshotError();
  }
  RecordChanges(parameters, status.changed_keys);
  request->is_used = true;
  has_spent_lock_timeout_ &= parameters.keys.empty();
  retained_locks_.HandleLockGrant(parameters);
  co_return request;
}

void TransactionLocks::RecordChanges(const GlobalLockRequest& parameters,
                                     const session_protocol::KeyVersions& changed_keys) {
  SnapshotVersion& any_change_version = explicit_->any_change_version;
  for (const auto& [key, version] : changed_keys) {
    SnapshotVersion& known_version =
        parameters.protects_all_reads ? any_change_version : explicit_->changed_tables[key];
    known_version = std::max(known_version, version);
  }
  if (!parameters.protects_all_reads || !IsTableLock(parameters) ||
      !AreModesConflicting(parameters.mode, GlobalLockMode::kRowExclusive)) {
    return;
  }
  // DDL on a table is a previous holder too. The reply with the grant has brought its change.
  const CatalogImage& catalog = *cluster_.snapshots.GetCatalog();
  for (const GlobalLockKey& key : parameters.keys) {
    if (catalog.GetDefinitionVersion(key.value) !=
        attempt_.scopes.GetShared().catalog->GetDefinitionVersion(key.value)) {
      any_change_version = std::max(any_change_version, catalog.version);
    }
  }
}

Task<Result<std::unique_ptr<GlobalLockClient::Request>>> TransactionLocks::SendRequest(
    AcquireLock lock) {
  lock.passes_implicit_locks = IsTableLock(lock.request);
  std::unique_ptr<Request> request;
  const auto replace_request = [&] {
    request = std::make_unique<Request>(cluster_.locks, lock);
    request->on_loss = [this] { holder_.has_lost_locks = true; };
  };
  replace_request();
  // A draining request blocks new writers, and may wait for an idle one. Its replacement precedes
  // all queued requests, and starts as kAnnounced.
  Duration drain_timeout = kFirstDrainTimeout;
  bool is_draining = false;
  const auto drain_timer = cluster_.loop.CreateTimer([&] {
    if (request->GetStatus().state != LockState::kDraining || lock.request.is_nowait) return;
    is_draining = false;
    drain_timeout *= 2;
    replace_request();
  });
  const auto release_rows = [&] { retained_locks_.HandleLockWait(lock.request); };
  const auto row_release_timer = cluster_.loop.CreateTimer(release_rows);
  if (IsTableLock(lock.request)) row_release_timer->Start(kRowReservationTimeout);
  const auto is_done = [&] {
    const LockState state = request->GetStatus().state;
    // The holder may need a reserved row.
    if (state == LockState::kQueued && request->IsAnswered()) release_rows();
    if (state == LockState::kDraining && !is_draining) drain_timer->Start(drain_timeout);
    is_draining = state == LockState::kDraining;
    return state >= LockState::kGranted;
  };
  const bool may_await_holder =
      IsTableLock(lock.request) || (!lock.request.keys.empty() && !lock.request.is_nowait);
  CO_RETURN_IF_ERROR(
      co_await WaitUntil({lock.request}, is_done,
                         may_await_holder ? WaitKind::kExplicitLock : WaitKind::kManagerReply));
  co_return request;
}

Task<Status> TransactionLocks::HandleMissedHolder() {
  attempt_.RecordAbortCause(AbortCause::kMissedLockHolder);
  // These must precede the abort, which would record the attempt as a holder.
  for (const HeldLock& lock : explicit_->locks) lock.request->MarkUnused();
  co_return (co_await SendRequest({})).GetStatus();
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
  // A READ COMMITTED client does not retry, so it first waits for longer than most DDL takes.
  if (kind == WaitKind::kImplicitLock && !attempt_.scopes.UsesStatementSnapshots())
    waiter.check_interval = GlobalLockClient::kMinCheckInterval;
  cluster_.locks.AddWaiter(waiter);
  bool is_timed_out = false;
  const auto timer = cluster_.loop.CreateTimer([&] {
    is_timed_out = true;
    context_.progress.NotifyAll();
  });
  if (context_.lock_timeout.count() > 0 && kind != WaitKind::kManagerReply)
    timer->Start(context_.lock_timeout);
  do {
    CO_RETURN_IF_ERROR(context_.interrupt);
    if (is_timed_out) co_return MakeLockTimeoutError();
    if (is_active && waiter.is_blocking_row) {
      attempt_.GetFailedWait().row_waiter_ids = std::move(waiter.row_waiter_ids);
      co_return attempt_.Fail(AbortCause::kOther, MakePossibleDeadlockError());
    }
    co_await context_.progress.Wait();
    if (is_active) CO_RETURN_IF_ERROR(attempt_.GetStatus());
  } while (!is_done());
  wait_histogram.Record(cluster_.loop.GetTime() - start_time);
  co_return Status();
}

std::vector<GlobalLockDescription> TransactionLocks::ListGlobalLocks(uint32_t client_id) const {
  std::vector<GlobalLockDescription> locks = cluster_.locks.ListOtherLocks(client_id, attempt_.id);
  const auto add_requests = [&](const std::vector<GlobalLockRequest>& requests, bool is_granted) {
    for (const GlobalLockRequest& request : requests) {
      for (const GlobalLockKey& key : request.keys)
        locks.push_back({key, request.mode, is_granted});
    }
  };
  add_requests(awaited_locks_, false);
  if (holder_.has_lost_locks) return locks;
  add_requests(ListImplicitLocks(holder_.accesses, 0), true);
  if (explicit_ == nullptr) return locks;
  for (const auto& [name, protects_all_reads] : explicit_->held_keys) {
    if (protects_all_reads || !explicit_->held_keys.contains({name, true}))
      locks.push_back({name.first, name.second});
  }
  return locks;
}

void TransactionLocks::RollBackToCommand(CommandId command_id) {
  if (!HasExplicitLocks()) return;
  std::vector<HeldLock>& locks = explicit_->locks;
  for (auto lock = locks.end(); lock != locks.begin();) {
    --lock;
    if (lock->command_id < command_id) break;
    if (lock->IsAcquiredSince(command_id)) lock = ReleaseLock(lock);
  }
}

std::vector<HeldLock>::iterator TransactionLocks::ReleaseLock(
    std::vector<HeldLock>::iterator lock) {
  const GlobalLockRequest& parameters = lock->parameters;
  for (const GlobalLockKey& key : parameters.keys)
    explicit_->held_keys.erase({{key, parameters.mode}, parameters.protects_all_reads});
  ++explicit_->rolled_back_lock_count;
  explicit_->rolled_back_client_id = parameters.client_id;
  return explicit_->locks.erase(lock);
}

void TransactionLocks::MarkLocksUndone(CommandId command_id) {
  if (!HasExplicitLocks()) return;
  for (HeldLock& lock : explicit_->locks)
    lock.is_undone |= lock.IsAcquiredSince(command_id) && !IsTableLock(lock.parameters);
}

Task<Status> TransactionLocks::ReleaseUndoneLocks(CommandId command_id) {
  if (!HasExplicitLocks()) co_return Status();
  std::vector<HeldLock>& locks = explicit_->locks;
  const size_t lock_count = locks.size();
  for (auto lock = locks.end(); lock != locks.begin();) {
    --lock;
    if (lock->command_id < command_id) break;
    if (!lock->is_undone) continue;
    lock->request->is_used = false;
    lock = ReleaseLock(lock);
  }
  if (locks.size() == lock_count) co_return Status();
  // Other sessions must find them free once the statement has returned.
  co_return (co_await SendRequest({})).GetStatus();
}

void TransactionLocks::ReleaseAll() {
  implicit_locks_.Release(holder_);
  explicit_.reset();
  retained_locks_.HandleAttemptEnd();
  timed_out_lock_.reset();
  excluding_release_version_ = 0;
}

}  // namespace snapshard::coordinator
