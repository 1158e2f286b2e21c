#include "coordinator/transaction/snapshot_validity.h"

namespace snapshard::coordinator {
namespace {

Error MakeOutdatedReadError() {
  return {.code = sql_state::kSerializationFailure,
          .message = "could not serialize access due to a concurrent row lock",
          .detail =
              "A transaction that locked one of the same rows has committed since the snapshot, "
              "so a read may have missed its writes."};
}

}  // namespace

void SnapshotValidity::StartAttempt(std::shared_ptr<const SharedSnapshot> snapshot,
                                    bool is_provisional) {
  if (shared_snapshot_ != nullptr) {
    const bool allows_stable_reads = allows_stable_reads_ && AreStableTablesUnused();
    *this = SnapshotValidity(*table_uses_);
    allows_stable_reads_ = allows_stable_reads;
  }
  shared_snapshot_ = std::move(snapshot);
  is_provisional_ = is_provisional;
}

Status SnapshotValidity::EndWhole() {
  if (!IsConfirmed() || !reads_.stable_table_ids.empty()) RecordUnlockedRead(GetVersion());
  if (!IsConfirmed()) return MakeOutdatedReadError();
  is_whole_ = false;
  return {};
}

void SnapshotValidity::ImportSnapshot(Snapshot snapshot) {
  auto imported = std::make_shared<SharedSnapshot>();
  imported->snapshot = std::move(snapshot);
  imported->catalog = shared_snapshot_->catalog;
  shared_snapshot_ = std::move(imported);
}

SnapshotValidity::ReadMode SnapshotValidity::ChooseReadMode(const FragmentRequest& request) const {
  CHECK(!is_provisional_ || is_whole_ || (request.acquires_locks && !request.is_final));
  CHECK(!request.uses_latest_snapshot || latest_snapshot_ != nullptr);
  return {.shared_snapshot = request.uses_latest_snapshot ? latest_snapshot_ : shared_snapshot_,
          .is_snapshot_provisional = is_provisional_,
          .locks_first = is_whole_ && !request.uses_latest_snapshot};
}

SnapshotValidity::ResponseEffect SnapshotValidity::RecordResponse(
    const FragmentRequest& request, const ReadMode& mode, const data_protocol::Response& response,
    bool has_attempt_failed) {
  const auto [has_unlocked_read, required_version, has_several_keys] = response.snapshot_use;
  const bool has_new_predecessor = AddPredecessors(response.predecessor_ids);
  if (mode.locks_first && (has_new_predecessor || required_version > 0)) {
    reads_.needs_new_snapshot = true;
    ++newer_response_count_;
    // No later snapshot is known to give the results that were sent, or whose locks were released.
    if (!is_whole_ || reads_.has_released_read) RecordUnlockedRead(GetVersion());
  }
  const bool is_repeated =
      mode.is_snapshot_provisional && !mode.locks_first && !response.status.IsOk();
  if (request.uses_latest_snapshot || is_repeated || has_attempt_failed) return {};
  if (request.acquires_locks)
    reads_.last_locking_command_id = std::max(reads_.last_locking_command_id, request.command_id);
  if (required_version > 0 ? has_unlocked_read || reads_.has_released_read
                           : has_unlocked_read && !RecordStableRead(request, mode)) {
    RecordUnlockedRead(mode.shared_snapshot->snapshot.GetVersion());
  }
  const bool may_wait = !request.is_statement_non_waiting;
  if (!mode.locks_first && required_version > reads_.required_version) {
    reads_.required_version = required_version;
    reads_.required_row = {request.group, response.conflict_key, may_wait};
  }
  if (IsConflict(response.status) && !response.conflict_key.empty())
    return {.contended_row = ContendedRow{request.group, response.conflict_key, may_wait}};
  // A statement that runs to its end locks all the rows that its next attempt needs.
  const bool continues = mode.locks_first && is_whole_ && !mode.is_snapshot_provisional &&
                         (request.acquires_locks || request.is_statement_locking);
  if (continues || !HasOutdatedRead()) return {};
  if (mode.locks_first) return {.status = MakeOutdatedReadError()};
  return {.status = MakeOutdatedReadError(), .contended_row = reads_.required_row};
}

bool SnapshotValidity::RecordStableRead(const FragmentRequest& request, const ReadMode& mode) {
  const std::vector<ObjectId>& table_ids = request.code->scanned_table_ids;
  const auto is_stable = [&](ObjectId table_id) {
    return table_uses_->IsRarelyUsed(table_id) &&
           table_uses_->IsUnusedSince(table_id, mode.shared_snapshot->snapshot.GetVersion());
  };
  if (!mode.locks_first || !is_whole_ || !allows_stable_reads_ || table_ids.empty() ||
      !std::ranges::all_of(table_ids, is_stable))
    return false;
  for (const ObjectId table_id : table_ids) {
    if (std::ranges::count(reads_.stable_table_ids, table_id) == 0)
      reads_.stable_table_ids.push_back(table_id);
  }
  return true;
}

bool SnapshotValidity::AreStableTablesUnused() const {
  return std::ranges::all_of(reads_.stable_table_ids, [&](ObjectId table_id) {
    return table_uses_->IsUnusedSince(table_id, GetVersion());
  });
}

bool SnapshotValidity::AddPredecessors(std::span<const TransactionId> transaction_ids) {
  const size_t previous_count = predecessor_ids_.size();
  for (const TransactionId id : transaction_ids) {
    if (std::ranges::count(predecessor_ids_, id) == 0) predecessor_ids_.push_back(id);
  }
  return predecessor_ids_.size() > previous_count;
}

std::optional<TransactionId> SnapshotValidity::FindUndecidedPredecessor() const {
  if (committed_predecessor_count_ == predecessor_ids_.size()) return std::nullopt;
  return predecessor_ids_[committed_predecessor_count_];
}

void SnapshotValidity::RecordPredecessorCommit(TransactionId transaction_id) {
  if (FindUndecidedPredecessor() == transaction_id) ++committed_predecessor_count_;
}

Status SnapshotValidity::CheckReads() {
  if (!AreStableTablesUnused()) RecordUnlockedRead(GetVersion());
  return HasOutdatedRead() ? MakeOutdatedReadError() : Status();
}

void SnapshotValidity::ReplaceSnapshot(std::shared_ptr<const SharedSnapshot> snapshot,
                                       RenewalEpoch epoch) {
  CHECK(epoch == GetRenewalEpoch() && !HasOutdatedRead());
  shared_snapshot_ = std::move(snapshot);
  is_provisional_ = reads_.needs_new_snapshot = false;
}

void SnapshotValidity::AddCommitConditions(session_protocol::Commit& commit) const {
  commit.is_provisional = !IsConfirmed() || FindUncheckedCatalogVersion();
  commit.predecessor_ids = predecessor_ids_;
  if (!IsConfirmed()) commit.read_table_ids = reads_.stable_table_ids;
}

void SnapshotValidity::RecordUnknownOutcome(SnapshotVersion latest_catalog_version) {
  // The votes have shown that the locked rows are current.
  if (!FindUndecidedPredecessor() && reads_.stable_table_ids.empty() && !reads_.has_read_catalog &&
      latest_catalog_version == GetCatalogVersion()) {
    is_provisional_ = reads_.needs_new_snapshot = false;
  }
}

}  // namespace snapshard::coordinator
