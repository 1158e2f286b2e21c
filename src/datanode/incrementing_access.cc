#include "datanode/incrementing_access.h"

#include "common/cluster_version.h"
#include "common/metrics.h"
#include "common/stoppable_job.h"
#include "datanode/command_handler.h"

namespace snapshard::datanode {
namespace {

// The limits of one transaction on one group. Beyond them it takes exclusive locks.
constexpr size_t kMaxIncrementedRowCount = 64;
constexpr size_t kMaxIncrementCount = 1024;
constexpr size_t kMaxIncrementedRowSize = size_t{8} << 10;  // Bytes of a key and its value.
constexpr int64_t kMaxAdmissionCost = 1'000'000;            // For AddWork().

Counter increment_counter("data_increments_total",
                          "Updates of reservable columns that took an increment lock.");
Counter fallback_counter(
    "data_increment_fallbacks_total",
    "Updates of reservable columns whose result could depend on other transactions' increments.");

using OptionalValue = std::optional<std::string_view>;

// It is never preempted, because other requests would change the escrow meanwhile.
bool IsAdmitted(const Escrow& escrow, const RowIncrement& increment) {
  bool is_admitted = false;
  return TryWithBoundedCost(kMaxAdmissionCost, [&] { is_admitted = escrow.Admits(increment); }) &&
         is_admitted;
}

// Replaces `row` by its value after `increment`.
Status ApplyIncrement(const RowIncrement& increment, std::string& row) {
  ASSIGN_OR_RETURN(IncrementedRow result, increment.Apply(row));
  row = std::move(result.value);
  return {};
}

class IncrementingCursor final : public RowCursor {
 public:
  IncrementingCursor(std::unique_ptr<RowCursor> cursor,
                     const IncrementingAccess::VisibleIncrements& increments)
      : cursor_(std::move(cursor)), increments_(increments) {}

  Task<Result<std::span<const KeyValue>>> ReadRows(size_t max_row_count) override {
    CO_ASSIGN_OR_RETURN(const std::span<const KeyValue> rows,
                        co_await cursor_->ReadRows(max_row_count));
    rows_.assign(rows.begin(), rows.end());
    values_.clear();
    for (KeyValue& row : rows_) {
      const auto entry = increments_.find(row.key);
      if (entry == increments_.end()) continue;
      std::string& value = values_.emplace_back(row.value);
      for (const auto& increment : entry->second)
        CO_RETURN_IF_ERROR(ApplyIncrement(*increment, value));
      row.value = value;
    }
    co_return std::span<const KeyValue>(rows_);
  }

 private:
  std::unique_ptr<RowCursor> cursor_;
  const IncrementingAccess::VisibleIncrements& increments_;
  std::vector<KeyValue> rows_;
  std::deque<std::string> values_;
};

}  // namespace

bool IncrementingAccess::IsNeeded(const Request& request) {
  const LocalTransaction* transaction = request.GetTransaction();
  return transaction != nullptr &&
         (request.GetMessage().accepts_increments || !transaction->increments.entries.empty());
}

IncrementingAccess::IncrementingAccess(Request& request, RequestAccess& request_access,
                                       ShardAccess& access)
    : request_(request),
      request_access_(request_access),
      access_(access),
      transactions_(request.GetContext().transactions) {
  const LocalTransaction& transaction = GetTransaction();
  const CommandId command_end = request.GetMessage().GetReadCommandId();
  for (const auto& [escrow, increment, command_id] : transaction.increments.entries) {
    if (command_id < command_end &&
        transaction.writes.Find(escrow->GetKey(), command_end) == nullptr)
      visible_increments_[escrow->GetKey()].push_back(increment);
  }
}

Task<Result<OptionalValue>> IncrementingAccess::Read(std::string_view key) {
  const auto entry = visible_increments_.find(key);
  return entry == visible_increments_.end() ? access_.Read(key)
                                            : ReadWithIncrements(key, entry->second);
}

Task<Result<OptionalValue>> IncrementingAccess::ReadWithIncrements(
    std::string_view key, const VisibleIncrements::mapped_type& increments) {
  CO_ASSIGN_OR_RETURN(const OptionalValue value, co_await access_.Read(key));
  if (!value) co_return value;
  std::string& row = SwitchResultBuffer().assign(*value);
  for (const auto& increment : increments) CO_RETURN_IF_ERROR(ApplyIncrement(*increment, row));
  co_return OptionalValue(row);
}

std::unique_ptr<RowCursor> IncrementingAccess::OpenCursor(KeyRange range) {
  const auto first = visible_increments_.lower_bound(range.begin);
  const bool has_increments = first != visible_increments_.end() && first->first < range.end;
  std::unique_ptr<RowCursor> cursor = access_.OpenCursor(std::move(range));
  if (!has_increments) return cursor;
  return std::make_unique<IncrementingCursor>(std::move(cursor), visible_increments_);
}

const Escrow* IncrementingAccess::FindPendingRow(std::string_view key) const {
  const LocalTransaction& transaction = GetTransaction();
  const Escrow* escrow = transaction.increments.FindEscrow(key);
  if (escrow == nullptr || transaction.increments.ListEntries(escrow).empty()) return nullptr;
  return transaction.writes.Find(key) == nullptr ? escrow : nullptr;
}

Task<Result<LockedRow>> IncrementingAccess::Lock(std::string_view key, LockMode mode,
                                                 LockWaitPolicy policy) {
  if (const Escrow* escrow = FindPendingRow(key))
    return AddPendingIncrements(access_.Lock(key, mode, policy), *escrow);
  // Two transactions that kept the locks of undone increments would deadlock.
  if (mode != LockMode::kKeyShare && GetTransaction().increments.FindEscrow(key) != nullptr)
    transactions_.GetIncrements().ReleaseUnusedLock(GetTransaction(), key);
  return access_.Lock(key, mode, policy);
}

Task<Result<LockedRow>> IncrementingAccess::ProbeRow(std::string_view key) {
  const Escrow* escrow = FindPendingRow(key);
  return escrow == nullptr ? access_.ProbeRow(key)
                           : AddPendingIncrements(access_.ProbeRow(key), *escrow);
}

Task<Result<LockedRow>> IncrementingAccess::AddPendingIncrements(Task<Result<LockedRow>> lock,
                                                                 const Escrow& escrow) {
  CO_ASSIGN_OR_RETURN(const LockedRow locked, co_await lock);
  if (locked.is_skipped) co_return locked;
  // The snapshot of a key share lock can precede the row.
  std::string& row =
      SwitchResultBuffer().assign(locked.value.value_or(*escrow.GetCommittedVersion().value));
  CommandId last_command_id = 0;
  for (const PendingIncrements::Entry& entry : GetTransaction().increments.ListEntries(&escrow)) {
    CO_RETURN_IF_ERROR(ApplyIncrement(*entry.increment, row));
    last_command_id = entry.command_id;
  }
  co_return request_access_.DescribeOwnRow(row, last_command_id);
}

Status IncrementingAccess::Write(std::string_view key, OptionalValue value, BucketId bucket,
                                 RowChange change) {
  // `value` includes the increments, but the change feed needs the row that precedes them.
  if (FindPendingRow(key) != nullptr) {
    RETURN_IF_ERROR(transactions_.GetIncrements().WriteRow(GetTransaction(), key,
                                                           request_.GetMessage().command_id));
  }
  return access_.Write(key, value, bucket, change);
}

IncrementAccess* IncrementingAccess::FindIncrementAccess() {
  const bool accepts_increments =
      request_.GetMessage().accepts_increments && GetActiveClusterVersion() >= 6 &&
      GetTransaction().policy == data_protocol::ContentionPolicy::kUndecided;
  return accepts_increments ? this : nullptr;
}

bool IncrementingAccess::CanIncrement(std::string_view key) const {
  const LocalTransaction& transaction = GetTransaction();
  const PendingIncrements& increments = transaction.increments;
  if (increments.entries.size() >= kMaxIncrementCount ||
      transactions_.GetLocks().ExcludesWriters(key, transaction.owner))
    return false;
  const Escrow* escrow = increments.FindEscrow(key);
  if (escrow == nullptr)
    return increments.escrows.size() < kMaxIncrementedRowCount && transaction.spills == nullptr;
  // A command changes a row at most once.
  return std::ranges::all_of(increments.ListEntries(escrow), [&](const auto& entry) {
    return entry.command_id < request_.GetMessage().command_id;
  });
}

Task<Result<Escrow*>> IncrementingAccess::LockForIncrement(std::string_view key,
                                                           const RowIncrement& increment) {
  LocalTransaction& transaction = GetTransaction();
  UnrestoredLockRanges& unrestored_locks = transactions_.GetUnrestoredLocks();
  if (unrestored_locks.HasKey(key)) co_await unrestored_locks.WaitUntilRestored();
  LockRequester requester(request_);
  std::string buffer;
  const bool must_wait =
      requester.RequestIncrementLock(key, /*may_wait=*/false) == LockResult::kUnavailable;
  if (must_wait) {
    if (!request_.GetMessage().locks_first) co_return nullptr;  // As in ProvisionalAccess.
    // A statement waits only for the rows that it selects under its snapshot.
    CO_ASSIGN_OR_RETURN(const OptionalValue visible,
                        co_await request_access_.ReadVisible(key, buffer));
    if (!visible || !increment.MatchesWithin(*visible, {})) co_return nullptr;
    if (requester.RequestIncrementLock(key, /*may_wait=*/true) == LockResult::kWaiting)
      CO_RETURN_IF_ERROR(co_await requester.WaitForLock(key));
  }
  // It joins before it reads, so that no commit can come between the read and the escrow.
  Escrow& escrow = transactions_.GetIncrements().JoinEscrow(transaction, key);
  ContentionEstimator& estimator = transactions_.GetContentionEstimator();
  if (must_wait || escrow.HasCommittedVersion() || estimator.IsHot(key))
    estimator.RecordRequest(key);
  if (!escrow.HasCommittedVersion()) {
    CO_ASSIGN_OR_RETURN(const RowVersion newest, co_await request_access_.ReadNewest(key, buffer));
    if (!newest.value || newest.undecided_command_id) co_return nullptr;
    if (!escrow.HasCommittedVersion()) escrow.SetCommittedVersion(newest);
  }
  CO_RETURN_IF_ERROR(co_await request_access_.CheckLockMarkers(key, LockMode::kNoKeyUpdate));
  const RowVersion& committed = escrow.GetCommittedVersion();
  const NewRowReservations& reservations = transactions_.GetNewRowReservations();
  if (key.size() + committed.value->size() > kMaxIncrementedRowSize ||
      !reservations.FindBlockingKey(key, committed.key_writer_id, transaction.owner.age).empty())
    co_return nullptr;
  co_return &escrow;
}

bool IncrementingAccess::DependsOnNewerVersion(const Escrow& escrow,
                                               const RowIncrement& increment) const {
  const TransactionId writer_id = increment.GetFootprint().has_counter_condition
                                      ? escrow.GetCommittedVersion().writer_id
                                      : escrow.GetFirstWriterId();
  return request_.GetGroupSnapshot().GetStatus(writer_id) != WriterStatus::kFinished;
}

Task<Result<bool>> IncrementingAccess::TryIncrement(std::string_view key,
                                                    std::shared_ptr<const RowIncrement> increment) {
  co_await request_.ResumeOnLoop();
  if (!CanIncrement(key)) co_return false;
  LocalTransaction& transaction = GetTransaction();
  Escrow* escrow = transaction.increments.FindEscrow(key);
  const bool has_new_lock = escrow == nullptr;
  if (has_new_lock) {
    CO_ASSIGN_OR_RETURN(escrow, co_await LockForIncrement(key, *increment));
  }
  const bool is_newer = escrow != nullptr && DependsOnNewerVersion(*escrow, *increment);
  // An increment lock does not keep the row unchanged, so each further run could be outdated too.
  const bool accepts_newer_version =
      request_.GetMessage().locks_first && !transaction.increments.has_repeated_statement;
  if (escrow == nullptr || (is_newer && !accepts_newer_version) ||
      !IsAdmitted(*escrow, *increment)) {
    if (escrow != nullptr) fallback_counter.Increment();
    transactions_.GetIncrements().ReleaseUnusedLock(transaction, key);
    co_return false;
  }
  increment_counter.Increment();
  request_.GetContext().command_handler.GetBucketLoadMeter().RecordWrite(
      escrow->GetCommittedVersion().bucket);
  IncrementTable::AddIncrement(transaction, *escrow, std::move(increment),
                               request_.GetMessage().command_id);
  request_.GetReadTracker().RecordNewestRead(key);
  if (is_newer) request_.RequireVersion(key, request_.GetSnapshot().GetVersion() + 1);
  if (is_newer && has_new_lock) request_.GetReadTracker().RecordNewerVersion();
  co_return true;
}

}  // namespace snapshard::datanode
