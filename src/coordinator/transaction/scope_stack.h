#pragma once

#include <boost/container/small_vector.hpp>

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "coordinator/transaction/statement_scope.h"
#include "txn/data_protocol.h"
#include "txn/session_protocol.h"

namespace snapshard::coordinator {

// The snapshots of an attempt. It records each response in the scope that has sent the request, and
// it alone replaces a snapshot. The methods refer to the top scope. A state machine without I/O.
class ScopeStack {
 public:
  enum class ReadRule : uint8_t {
    kSnapshot,         // A row that has changed since the snapshot fails the request.
    kProvisionalRead,  // The request takes no lock, and reports the versions that it skips.
    // The request waits for each lock and reads the newest version. Afterwards,
    kOneShot,    // the transaction can run again, or
    kStatement,  // the statement can.
  };

  struct ReadMode {
    std::shared_ptr<const SharedSnapshot> shared_snapshot;
    uint64_t scope_id = 0;
    ReadRule rule = ReadRule::kSnapshot;
    bool is_snapshot_provisional = false;

    bool LocksFirst() const { return rule >= ReadRule::kOneShot; }
  };

  struct ResponseEffect {
    Status status;                              // An error ends the attempt.
    std::optional<ContendedRow> contended_row;  // A retry that reserves it avoids the conflict.
  };

  // Identifies the locks that precede a request for a new snapshot.
  enum class RenewalEpoch : uint64_t {};

  // `table_uses` outlives this object. Start() precedes every other call.
  explicit ScopeStack(const TableUseHistory& table_uses) : table_uses_(&table_uses), scopes_(1) {}
  void Start(std::shared_ptr<const SharedSnapshot> snapshot, bool is_provisional);

  const StatementScope& GetTop() const { return scopes_.back(); }
  size_t GetDepth() const { return scopes_.size(); }
  const SharedSnapshot& GetShared() const { return *GetTop().snapshot; }
  SnapshotVersion GetVersion() const { return GetTop().GetVersion(); }
  SnapshotVersion GetCatalogVersion() const { return GetShared().catalog->version; }
  bool IsProvisional() const {
    return GetTop().snapshot_state == StatementScope::SnapshotState::kProvisional;
  }
  bool IsInStatement() const { return GetTop().kind == StatementScope::Kind::kStatement; }
  bool HasUnlockedRead() const { return GetTop().reads.unlocked_version.has_value(); }

  // These are as in Transaction.
  Isolation GetIsolation() const { return isolation_; }
  void SetIsolation(Isolation isolation) { isolation_ = isolation; }
  bool IsOneShot() const { return transaction_rule_ == ReadRule::kOneShot; }
  // With `validates_tables`, unlocked reads of unused tables do not keep the snapshot from moving.
  void MarkOneShot(bool validates_tables);
  Status EndOneShot();
  // Whether no statement is running, the last ones have needed no snapshot of their own, and none
  // may have taken an increment lock.
  bool CanResumeOneShot() const;
  void FreezeSnapshot() { RecordUnlockedRead(scopes_.back(), GetVersion()); }
  void ImportSnapshot(Snapshot snapshot, std::shared_ptr<const CatalogImage> catalog,
                      std::shared_ptr<const BucketMap> bucket_map);
  void SetLatestSnapshot(std::shared_ptr<const SharedSnapshot> snapshot) {
    scopes_.back().latest_snapshot = std::move(snapshot);
  }
  void RecordCatalogRead() { scopes_.back().reads.has_read_catalog = true; }
  void StartProvisionalRead(const std::shared_ptr<const SharedSnapshot>& snapshot) {
    scopes_.back().reads.provisional_read = {snapshot};
  }
  void EndStatement();
  bool UsesStatementSnapshots() const {
    return isolation_ == Isolation::kReadCommitted && !IsOneShot();
  }

  // `cached_snapshot` is null unless the snapshot has expired. Returns the scope's ID.
  uint64_t PushStatement(std::shared_ptr<const SharedSnapshot> cached_snapshot,
                         const StatementHistory& history);
  StatementScope PopStatement();
  void PushRoutine();
  void PopRoutine();
  // Whether a statement has read a version that the loop's newest snapshot may not see.
  bool HasUnconfirmedVersion() const;
  // A query has failed because the snapshot of its statement precedes a holder of a global lock.
  void RecordMissedLockHolder() { scopes_.back().reads.has_conflict = true; }

  ReadMode ChooseReadMode(const FragmentRequest& request) const;
  // `mode` is the request's result of ChooseReadMode(). After `has_attempt_failed`, no result
  // reaches the client, and the response matters only to the retry.
  ResponseEffect RecordResponse(const FragmentRequest& request, const ReadMode& mode,
                                const data_protocol::Response& response, bool has_attempt_failed);
  // The locks of `command_id` and later commands are released. Their reads still count, because the
  // client may have seen the results.
  void RecordRollback(CommandId command_id);
  // For a rollback to a savepoint: another execution of the statement would repeat those waits.
  void ForgetWaits(CommandId command_id);

  // Predecessors are the undecided transactions whose locks the attempt has taken over, and on
  // whose commits it depends. Returns whether any of `transaction_ids` is new.
  bool AddPredecessors(std::span<const TransactionId> transaction_ids);
  // Returns the first one that is not known to have committed.
  std::optional<TransactionId> FindUndecidedPredecessor() const;
  void RecordPredecessorCommit(TransactionId transaction_id);

  // Fails if ValidateReads() restarts the transaction. No statement's scope may be on top.
  Status CheckReads(const LatestState& latest);
  // Returns the version up to which the catalog that it has read must be shown to be unchanged,
  // because it may lack the DDL of an earlier holder of its locks.
  std::optional<SnapshotVersion> FindUncheckedCatalogVersion() const;
  void RecordCatalogCheck(SnapshotVersion version) {
    scopes_.back().reads.catalog_checked_version = version;
  }
  // It changes with each response that needs a newer snapshot than any requested so far.
  RenewalEpoch GetRenewalEpoch() const { return RenewalEpoch{newer_response_count_}; }
  // Makes `snapshot` the confirmed one. Requires: it was requested in `epoch` after all
  // predecessors had committed, that epoch is the current one, and CheckReads() has just succeeded.
  void ReplaceSnapshot(std::shared_ptr<const SharedSnapshot> snapshot, RenewalEpoch epoch);

  // Adds what the manager must validate in place of a confirmation.
  void AddCommitConditions(session_protocol::Commit& commit) const;
  // All participants have voted, but the outcome is unknown. That confirms the snapshot if the
  // commit had no condition that can fail.
  void RecordUnknownOutcome(SnapshotVersion latest_catalog_version);

 private:
  static void RecordUnlockedRead(StatementScope& scope, SnapshotVersion version) {
    scope.reads.unlocked_version =
        std::min(scope.reads.unlocked_version.value_or(version), version);
  }
  StatementScope& Push(StatementScope::Kind kind);
  // Returns the scope that has sent the request, or the top one if that has ended.
  StatementScope& FindSender(const ReadMode& mode);
  void RecordNewerVersion(StatementScope& scope);
  // Returns false, and records nothing, unless `request` has scanned only unused tables.
  bool AddValidatedTables(StatementScope& scope, const FragmentRequest& request,
                          const ReadMode& mode);

  const TableUseHistory* table_uses_;
  boost::container::small_vector<StatementScope, 1> scopes_;
  uint64_t last_scope_id_ = 0;
  Isolation isolation_ = Isolation::kSnapshot;
  ReadRule transaction_rule_ = ReadRule::kSnapshot;  // Outside the scopes of statements.
  bool validates_tables_ = false;
  bool has_unconfirmed_version_ = false;  // A scope with `has_newer_version` has ended.
  uint32_t cached_statement_count_ = 0;   // Of the statements since the last confirmed snapshot.
  uint32_t increment_request_count_ = 0;
  uint64_t newer_response_count_ = 0;  // Of the responses that have set `has_newer_version`.
  std::vector<TransactionId> predecessor_ids_;
  size_t committed_predecessor_count_ = 0;  // The first ones are known to have committed.
};

// A request with ReadRule::kStatement has no other 40001 that names a row.
inline bool IsDeadlockAfterReordering(const ScopeStack::ReadMode& mode,
                                      const data_protocol::Response& response) {
  return mode.rule == ScopeStack::ReadRule::kStatement &&
         response.status.HasCode(sql_state::kSerializationFailure) && !response.is_fatal &&
         !response.conflict_key.empty();
}

}  // namespace snapshard::coordinator
