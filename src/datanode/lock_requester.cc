#include "datanode/lock_requester.h"

namespace snapshard::datanode {
namespace {

using data_protocol::ContentionPolicy;

constexpr Duration kDecisionPollInterval = std::chrono::milliseconds(1);

// The error ends the request's run in the trial, and is discarded.
Status StopTrial(LocalTransaction& transaction) {
  transaction.lock_request.unlink();
  transaction.trial->Stop();
  return MakeError(sql_state::kInternalError, "a trial cannot take this lock");
}

// Whether its coordinator may run it again with its requests in order, and learns from no Proceed
// that its locks are contended.
bool NeedsWaitReports(const LocalTransaction& transaction) {
  return transaction.is_whole && transaction.policy == ContentionPolicy::kUndecided &&
         !transaction.owner.IsChained();
}

}  // namespace

LockTimeout::LockTimeout(const Request& request) {
  const uint32_t timeout_ms = request.GetMessage().lock_timeout_ms;
  if (timeout_ms == 0) return;
  timer_ = request.GetLoop().CreateTimer([this, &transaction = *request.GetTransaction()] {
    has_expired_ = true;
    transaction.changed.NotifyAll();
  });
  timer_->Start(std::chrono::milliseconds(timeout_ms));
}

Status LockTimeout::CheckExpiry() const {
  if (!has_expired_) return {};
  return MakeError(sql_state::kLockNotAvailable, "canceling statement due to lock timeout");
}

bool LockRequester::IsEligibleForChains() const {
  const data_protocol::Execute& message = request_.GetMessage();
  const LocalTransaction& transaction = GetTransaction();
  return message.locks_first && !message.is_read_committed && !message.is_dry_run &&
         !request_.GetReadTracker().HasRecordedUnlockedRead() &&
         (transaction.owner.acquisitions.GetSize() + transaction.claims.acquisitions.GetSize() <
          CommitChains::kMaxLockCount);
}

bool LockRequester::NeedsClaim(std::string_view key) const {
  return IsEligibleForChains() && (request_.IsInTrial() || request_.CanStartTrial()) &&
         transactions_.GetContentionEstimator().IsHot(key);
}

bool LockRequester::IsHeldBy(const LockOwner& owner, std::string_view key, LockMode mode) const {
  const LockHolder* holder = transactions_.GetLocks().FindHolder(key, owner);
  return holder != nullptr && holder->mode >= mode;
}

Status LockRequester::RequestRowLock(std::string_view key, LockMode mode, LockWaitPolicy policy) {
  LocalTransaction& transaction = GetTransaction();
  if (transaction.IsOrdered()) return LockInOrder(key, mode);
  const bool may_wait = policy == LockWaitPolicy::kWait;
  const bool is_eligible = may_wait && IsEligibleForChains();
  const bool may_chain = is_eligible && mode >= LockMode::kNoKeyUpdate;
  if (request_.IsInTrial()) {
    if (!is_eligible) return StopTrial(transaction);
    if (IsHeldBy(transaction.claims, key, mode) ||
        (may_chain && !IsHeldBy(transaction.owner, key, mode))) {
      RequestClaim(key, mode);
      return {};
    }
  } else if (may_chain && request_.CanStartTrial()) {
    const bool is_hot = NeedsClaim(key) && !IsHeldBy(transaction.owner, key, mode);
    if (is_hot || TryLock(key, mode) == LockResult::kUnavailable) {
      request_.StartTrial();
      RequestClaim(key, mode);
    }
    return {};
  }
  const bool chains = may_chain && transaction.policy == ContentionPolicy::kChaining;
  Acquire(key, mode, transaction.owner, chains ? LockBypass::kChain : LockBypass::kNone, may_wait);
  return {};
}

Status LockRequester::RequestAwaitedLock(std::string_view awaited_key, std::string_view row_key,
                                         LockWaitPolicy policy) {
  if (GetTransaction().IsOrdered()) return ReportOrderConflict(row_key);
  Acquire(awaited_key, LockMode::kKeyShare, GetTransaction().owner, LockBypass::kNone,
          policy == LockWaitPolicy::kWait);
  return {};
}

LockResult LockRequester::RequestIncrementLock(std::string_view key, bool may_wait) {
  LocalTransaction& transaction = GetTransaction();
  transaction.increments.are_claims_increments = true;
  return Acquire(key, LockMode::kNoKeyUpdate, transaction.claims, LockBypass::kIncrements,
                 may_wait);
}

LockResult LockRequester::TryLock(std::string_view key, LockMode mode) {
  return Acquire(key, mode, GetTransaction().owner, LockBypass::kNone, /*may_wait=*/false);
}

void LockRequester::RequestClaim(std::string_view key, LockMode mode) {
  LocalTransaction& transaction = GetTransaction();
  const LockResult result =
      Acquire(key, mode, transaction.claims, LockBypass::kChainAndClaims, /*may_wait=*/true);
  if (result == LockResult::kGranted && !HasNewLock()) return;
  ContentionEstimator& estimator = transactions_.GetContentionEstimator();
  // The rows that a trial inserts would displace the contended ones.
  if (!estimator.IsHot(key) && !transaction.lock_request.lock->IsContended()) return;
  Trial& trial = *transaction.trial;
  trial.level = std::max(trial.level, estimator.RecordRequest(key));
  if (estimator.HasRecentMisprediction(key))
    trial.RecordResult(data_protocol::TrialResult::kPossibleFailure);
}

Status LockRequester::LockInOrder(std::string_view key, LockMode mode) {
  LocalTransaction& transaction = GetTransaction();
  const LockBypass bypass =
      mode >= LockMode::kNoKeyUpdate ? LockBypass::kChainAndClaimsAlways : LockBypass::kNone;
  if (transaction.owner.acquisitions.GetSize() <= CommitChains::kMaxLockCount &&
      Acquire(key, mode, transaction.owner, bypass, /*may_wait=*/false) == LockResult::kGranted &&
      (!HasNewLock() || transactions_.GetChains().IsInOrder(transaction, key))) {
    return {};
  }
  return ReportOrderConflict(key);
}

Status LockRequester::ReportOrderConflict(std::string_view key) {
  request_.GetReadTracker() = {};  // The key is not an unlocked read, as no result is used.
  // A reservation would make the row's chain drain, so the first retry only runs a new trial.
  return request_.ReportConflict(GetTransaction().owner.age == GetTransaction().GetId() ? "" : key);
}

LockResult LockRequester::Acquire(std::string_view key, LockMode mode, LockOwner& owner,
                                  LockBypass bypass, bool may_wait) {
  const data_protocol::Execute& execute = request_.GetMessage();
  GetTransaction().is_whole = execute.locks_first && !execute.is_read_committed;
  LockRequest& lock_request = GetTransaction().lock_request;
  lock_request.owner = &owner;
  lock_request.mode = mode;
  lock_request.bypass = bypass;
  lock_request.may_wait = may_wait;
  acquisition_count_ = owner.acquisitions.GetSize();
  const LockResult result = transactions_.AcquireLock(key, lock_request);
  if (result == LockResult::kGranted) ReportEarlierWaiters();
  return result;
}

void LockRequester::ReportWait() {
  LocalTransaction& transaction = GetTransaction();
  if (request_.IsInTrial()) {
    request_.ReportWaitInTrial();
  } else if (NeedsWaitReports(transaction)) {
    request_.GetContext().deadlock_detector.SendReport(transaction.owner, {.reports_wait = true});
  }
  for (const LockOwner* blocker : LockTable::ListNewlyAwaitedOwners(transaction.lock_request)) {
    LocalTransaction* holder = transactions_.Find(blocker->transaction_id);
    if (holder != nullptr) ReportWaiter(*holder);
  }
  if (transaction.lock_request.bypass == LockBypass::kIncrements) ReportBlockingPrepare();
}

// The withdrawal of an early prepare would make the holder's lock an increment lock again.
void LockRequester::ReportBlockingPrepare() {
  const LockOwner* blocker = LockTable::FindBlocker(GetTransaction().lock_request);
  LocalTransaction* holder = transactions_.Find(blocker->transaction_id);
  if (holder != nullptr && holder->increments.undo_point && !holder->owner.IsChained() &&
      !std::exchange(holder->increments.undo_point->has_reported_waiter, true))
    request_.GetContext().deadlock_detector.SendReport(holder->owner, {.reports_waiter = true});
}

void LockRequester::ReportWaiter(LocalTransaction& holder) {
  if (NeedsWaitReports(holder) && !std::exchange(holder.has_reported_waiter, true))
    request_.GetContext().deadlock_detector.SendReport(holder.owner, {.reports_waiter = true});
}

void LockRequester::ReportEarlierWaiters() {
  if (HasNewLock() && LockTable::IsLastLockAwaited(*GetTransaction().lock_request.owner))
    ReportWaiter(GetTransaction());
}

Task<Status> LockRequester::WaitForLock(std::string_view row_key) {
  LocalTransaction& transaction = GetTransaction();
  LockRequest& lock_request = transaction.lock_request;
  if (request_.IsInTrial()) {
    // The wait must not delay an earlier request that may fail, or that has been told to proceed.
    if (transaction.trial->has_failed || transaction.policy != ContentionPolicy::kUndecided)
      co_return StopTrial(transaction);
  }
  ReportWait();
  const TransactionId blocker_id = LockTable::FindBlocker(lock_request)->transaction_id;
  const SnapshotVersion version = request_.GetMessage().snapshot.version;
  const WriterStatus blocker_status = transactions_.GetBlockerStatus(lock_request, version);
  if (blocker_status == WriterStatus::kFinished)
    transactions_.MarkAwaited(*transactions_.Find(blocker_id));
  if (blocker_status == WriterStatus::kUnknown) request_.SendStatusQuery(version, {blocker_id});
  DeadlockDetector::Watch watch(request_.GetContext().deadlock_detector, lock_request, row_key);
  LockTimeout timeout(request_);
  const TimePoint start_time = transaction.wait_start_time = request_.GetLoop().GetTime();
  while (lock_request.is_linked() && timeout.CheckExpiry().IsOk())
    co_await transaction.changed.Wait();
  lock_request.unlink();
  request_.RecordLockWait(request_.GetLoop().GetTime() - start_time);
  if (lock_request.result == LockResult::kGranted) {
    ReportEarlierWaiters();
    co_return Status();
  }
  CO_RETURN_IF_ERROR(transaction.failure);  // An earlier request of the trial was cancelled.
  Status status = lock_request.result == LockResult::kWaiting ? timeout.CheckExpiry()
                                                              : request_.ReportConflict(row_key);
  CHECK(!status.IsOk());
  // Such an error does not depend on the data that a trial has seen. It fails all its requests.
  if (request_.IsInTrial())
    transaction.RecordFailure(status, transaction.command_starts.back().command_id);
  co_return status;
}

Task<Status> LockRequester::WaitForPredecessors() {
  LocalTransaction& transaction = GetTransaction();
  const CommitChains& chains = transactions_.GetChains();
  if (chains.FindUndecidedPredecessor(transaction) == nullptr) co_return Status();
  LockTimeout timeout(request_);
  while (LocalTransaction* predecessor = chains.FindUndecidedPredecessor(transaction)) {
    CO_RETURN_IF_ERROR(timeout.CheckExpiry());
    if (request_.GetMessage().lock_timeout_ms == 0) {
      co_await transactions_.WaitForDecision(predecessor->GetId());
      continue;
    }
    transactions_.MarkAwaited(*predecessor);
    co_await Sleep(request_.GetLoop(), kDecisionPollInterval);
  }
  co_return Status();
}

bool LockRequester::HasNewLock() const {
  return GetTransaction().lock_request.owner->acquisitions.GetSize() > acquisition_count_;
}

void LockRequester::ReleaseNewLock() {
  transactions_.GetLocks().ReleaseAfter(*GetTransaction().lock_request.owner, acquisition_count_);
}

}  // namespace snapshard::datanode
