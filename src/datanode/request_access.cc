#include "datanode/request_access.h"

#include "datanode/range_cursor.h"

namespace snapshard::datanode {
namespace {

// A request lets others run after about a millisecond of work on the loop's thread.
constexpr size_t kRowCountPerTurn = 512;

using OptionalValue = std::optional<std::string_view>;

OptionalValue CopyValue(OptionalValue value, std::string& buffer) {
  return value ? OptionalValue(buffer.assign(*value)) : std::nullopt;
}

}  // namespace

Task<Result<OptionalValue>> RequestAccess::Read(std::string_view key) {
  co_await request_.ResumeOnLoop();
  if (MustYield(1)) co_await Sleep(request_.GetLoop(), {});
  std::string& buffer = SwitchResultBuffer();
  if (const LocalTransaction* transaction = request_.GetTransaction()) {
    if (const auto* write = transaction->writes.Find(key, request_.GetMessage().command_id)) {
      co_return CopyValue(write->row.value, buffer);
    }
  }
  co_return co_await ReadVisible(key, buffer);
}

std::unique_ptr<RowCursor> RequestAccess::OpenCursor(KeyRange range) {
  return std::make_unique<RangeCursor>(request_, *this, std::move(range));
}

Task<Result<OptionalValue>> RequestAccess::ReadVisible(std::string_view key, std::string& buffer) {
  const Snapshot& snapshot = request_.GetSnapshot();
  while (true) {
    const auto lookup = context_.transactions.GetOverlay().FindVisible(key, snapshot);
    if (lookup.version) co_return CopyValue(lookup.version->value, buffer);
    if (lookup.undecided_id == kInvalidTransactionId) break;
    co_await WaitForDecision(lookup.undecided_id);
  }
  const RowStore& store = context_.state.GetRowStore();
  CO_ASSIGN_OR_RETURN(const RowVersion newest, co_await ReadStore([&](ReadMode mode) {
                        return store.ReadNewest(key, mode, buffer);
                      }));
  if (newest.value && snapshot.IsVisible(newest.writer_id)) co_return newest.value;
  if (!IsBelowHorizon()) co_return std::nullopt;
  Result<OptionalValue> value = co_await ReadStore(
      [&](ReadMode mode) { return store.ReadSuperseded(key, snapshot, mode, buffer); });
  CO_RETURN_IF_ERROR(request_.CheckSnapshotRetention());
  co_return value;
}

Task<Result<RowVersion>> RequestAccess::ReadNewest(std::string_view key, std::string& buffer) {
  while (true) {
    auto lookup = context_.transactions.GetOverlay().FindNewest(key, request_.GetSnapshot());
    if (lookup.version) {
      lookup.version->value = CopyValue(lookup.version->value, buffer);
      co_return *lookup.version;
    }
    if (lookup.undecided_id == kInvalidTransactionId) break;
    co_await WaitForDecision(lookup.undecided_id);
  }
  const RowStore& store = context_.state.GetRowStore();
  CO_ASSIGN_OR_RETURN(RowVersion newest, co_await ReadStore([&](ReadMode mode) {
                        return store.ReadNewest(key, mode, buffer);
                      }));
  if (newest.value || !IsBelowHorizon()) co_return newest;
  CO_ASSIGN_OR_RETURN(newest.writer_id, co_await ReadStore([&](ReadMode mode) {
                        return store.ReadDeleter(key, mode);
                      }));
  CO_RETURN_IF_ERROR(request_.CheckSnapshotRetention());
  co_return newest;
}

Task<Result<LockedRow>> RequestAccess::Lock(std::string_view key, LockMode mode,
                                            LockWaitPolicy policy) {
  CO_RETURN_IF_ERROR(CheckCapacity());
  LocalTransaction& transaction = *request_.GetTransaction();
  const size_t acquisition_count = transaction.owner.acquisitions.size();
  CO_ASSIGN_OR_RETURN(const bool is_locked, co_await AcquireLock(key, mode, policy));
  if (!is_locked) co_return LockedRow{.is_skipped = true};

  std::string& buffer = SwitchResultBuffer();
  if (const WriteBuffer::Write* write = transaction.writes.Find(key)) {
    co_return LockedRow{
        .value = CopyValue(write->row.value, buffer),
        .is_written_by_current_command = write->command_id == request_.GetMessage().command_id};
  }
  CO_ASSIGN_OR_RETURN(const RowVersion newest, co_await ReadNewest(key, buffer));
  const Snapshot& snapshot = request_.GetSnapshot();
  if (snapshot.IsVisible(newest.writer_id)) {
    context_.transactions.GetLocks().FindHolder(key, transaction.owner)->key_writer_id =
        newest.value ? newest.key_writer_id : kInvalidTransactionId;
    co_return LockedRow{.value = newest.value};
  }
  if (mode != LockMode::kKeyShare || !newest.value || !snapshot.IsVisible(newest.key_writer_id)) {
    co_return RejectLockedRow(key, acquisition_count);
  }
  CO_ASSIGN_OR_RETURN(const OptionalValue value, co_await ReadVisible(key, buffer));
  co_return LockedRow{.value = value};
}

Task<Result<bool>> RequestAccess::Insert(std::string_view key, std::string_view value) {
  CO_RETURN_IF_ERROR(CheckCapacity());
  LocalTransaction& transaction = *request_.GetTransaction();
  const size_t acquisition_count = transaction.owner.acquisitions.size();
  CO_RETURN_IF_ERROR(
      (co_await AcquireLock(key, LockMode::kUpdate, LockWaitPolicy::kWait)).GetStatus());

  if (const WriteBuffer::Write* write = transaction.writes.Find(key)) {
    if (write->row.value) co_return false;
  } else {
    std::string buffer;
    CO_ASSIGN_OR_RETURN(const RowVersion newest, co_await ReadNewest(key, buffer));
    if (newest.value) co_return false;
    if (!request_.GetSnapshot().IsVisible(newest.writer_id)) {
      co_return RejectLockedRow(key, acquisition_count);
    }
  }
  CO_RETURN_IF_ERROR(BufferWrite({key, value}));
  co_return true;
}

Status RequestAccess::Write(std::string_view key, OptionalValue value) {
  RETURN_IF_ERROR(CheckCapacity());
  LocalTransaction& transaction = *request_.GetTransaction();
  RowWrite write{key, value};
  const LockHolder* holder = context_.transactions.GetLocks().FindHolder(key, transaction.owner);
  if (value && holder != nullptr && holder->mode != LockMode::kUpdate &&
      holder->key_writer_id != kInvalidTransactionId) {
    write.key_writer_offset = static_cast<int64_t>(transaction.GetId() - holder->key_writer_id);
  }
  return BufferWrite(write);
}

Status RequestAccess::BufferWrite(const RowWrite& write) {
  const size_t row_size = write.key.size() + write.value.value_or("").size();
  if (row_size > kMaxRowSize) {
    return MakeError(sql_state::kProgramLimitExceeded, "row is too big: size {}, maximum size {}",
                     row_size, kMaxRowSize);
  }
  request_.GetTransaction()->writes.Add(write, request_.GetMessage().command_id);
  return {};
}

Status RequestAccess::CheckCapacity() const {
  if (!request_.GetMessage().acquires_locks) {
    return MakeError(sql_state::kInternalError, "a read-only request attempted to lock or write");
  }
  const LocalTransaction& transaction = *request_.GetTransaction();
  if (transaction.writes.GetSize() >= kMaxBufferedSize ||
      transaction.writes.GetWriteCount() >= kMaxBufferedRowCount ||
      transaction.owner.acquisitions.size() >= kMaxBufferedRowCount) {
    Error error =
        MakeError(sql_state::kProgramLimitExceeded,
                  "transaction exceeds the limit of {} rows or {} bytes on group {}",
                  kMaxBufferedRowCount, kMaxBufferedSize, context_.environment.node_id.group);
    error.hint = "Split the change into several transactions.";
    return error;
  }
  return {};
}

Task<Result<bool>> RequestAccess::AcquireLock(std::string_view key, LockMode mode,
                                              LockWaitPolicy policy) {
  if (MustYield(1)) co_await Sleep(request_.GetLoop(), {});
  LockRequest& lock_request = request_.GetTransaction()->lock_request;
  lock_request.mode = mode;
  lock_request.may_wait = policy == LockWaitPolicy::kWait;
  lock_request.snapshot = &request_.GetSnapshot();
  if (context_.transactions.GetLocks().Acquire(key, lock_request) == LockResult::kWaiting) {
    CO_RETURN_IF_ERROR(co_await WaitForLock());
  }
  if (lock_request.result == LockResult::kGranted) co_return true;
  if (lock_request.result == LockResult::kMustAbort) {
    co_return request_.ReportConflict(key, /*is_fatal=*/true);
  }
  if (policy == LockWaitPolicy::kSkip) co_return false;
  co_return MakeError(sql_state::kLockNotAvailable, "could not obtain lock on row");
}

Task<Status> RequestAccess::WaitForLock() {
  LocalTransaction& transaction = *request_.GetTransaction();
  LockRequest& lock_request = transaction.lock_request;
  for (const LockHolder& holder : lock_request.lock->holders) {
    LocalTransaction* other = context_.transactions.Find(holder.owner->transaction_id);
    if (other != nullptr && request_.GetSnapshot().IsVisible(other->GetId())) {
      context_.transactions.MarkAwaited(*other);
    }
  }
  std::unique_ptr<Timer> timer;
  if (const uint32_t timeout_ms = request_.GetMessage().lock_timeout_ms; timeout_ms > 0) {
    timer = request_.GetLoop().CreateTimer([&transaction] {
      transaction.lock_request.unlink();
      transaction.changed.NotifyAll();
    });
    timer->Start(std::chrono::milliseconds(timeout_ms));
  }
  while (lock_request.is_linked()) co_await transaction.changed.Wait();
  if (lock_request.result != LockResult::kWaiting) co_return Status();
  co_return MakeError(sql_state::kLockNotAvailable, "canceling statement due to lock timeout");
}

Status RequestAccess::RejectLockedRow(std::string_view key, size_t acquisition_count) {
  // The next waiter need not wait for this transaction's abort to arrive.
  context_.transactions.GetLocks().ReleaseAfter(request_.GetTransaction()->owner,
                                                acquisition_count);
  return request_.ReportConflict(key, /*is_fatal=*/false);
}

bool RequestAccess::MustYield(size_t row_count) {
  row_count_since_yield_ += row_count;
  if (row_count_since_yield_ <= kRowCountPerTurn) return false;
  row_count_since_yield_ = 0;
  return true;
}

Task<> RequestAccess::WaitForDecision(TransactionId transaction_id) {
  while (LocalTransaction* transaction = context_.transactions.Find(transaction_id)) {
    context_.transactions.MarkAwaited(*transaction);
    co_await transaction->changed.Wait();
  }
}

bool RequestAccess::IsBelowHorizon() const {
  return request_.GetSnapshot().GetVersion() < context_.state.GetRetention().horizon;
}

Status RequestAccess::CheckStoreStatus(const Status& status) {
  if (!status.IsOk()) context_.environment.stop_node(status);
  return status;
}

}  // namespace snapshard::datanode
