#pragma once

#include <deque>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "common/fields.h"
#include "common/hash_map.h"
#include "manager/catalog_state.h"
#include "manager/change_log_state.h"
#include "manager/command.h"
#include "manager/commit_dependencies.h"
#include "manager/global_lock_table.h"
#include "manager/history_index.h"
#include "manager/in_flight_list.h"
#include "txn/delta.h"
#include "txn/retention.h"
#include "txn/snapshot.h"

namespace snapshard::manager {

struct Session {
  session_protocol::ProxyIdentity proxy;
  bool is_expired = false;
  uint64_t last_sequence = 0;
  std::deque<BatchResult> recent_results;  // Up to last_sequence; for batches that are resent.
  Retention retention;
  std::vector<ExportedSnapshot> exported_snapshots;  // Oldest first. `retention` contains them.
  uint32_t overdue_ms = 0;                           // Of the last RecordOverdueTime.

  const BatchResult* FindResult(uint64_t sequence) const {
    const uint64_t age = last_sequence - sequence;
    return age < recent_results.size() ? &recent_results[recent_results.size() - 1 - age] : nullptr;
  }

  SNAPSHARD_FIELDS(proxy, is_expired, last_sequence, recent_results, retention)
  SNAPSHARD_ADDED_FIELDS(exported_snapshots, AddedIn<5>(overdue_ms))
};

// Positions in the log of a data group.
struct WriteIndexes {
  static constexpr size_t kMaxTermCount = 32;

  uint64_t committed_index = 0;  // The highest in the write_positions of a recorded commit.
  // Commits in data format 2 have no write_positions. Their writes lie at or below this index,
  // which is 0 until the group has registered a primary in a later format.
  uint64_t untracked_index = 0;
  // For each recently registered term, the index of the last write before that term.
  std::map<Term, uint64_t> initial_indexes;
  Term committed_term = 0;  // As `committed_index`.
  // For each of the above terms, the logged_term of its registration.
  std::map<Term, Term> previous_terms;

  SNAPSHARD_FIELDS(committed_index, untracked_index, initial_indexes)
  SNAPSHARD_ADDED_FIELDS(committed_term, previous_terms)
};

struct StepResult {
  // For each OpenSession the new session, and 0 for the other commands.
  std::vector<SessionId> opened_session_ids;
  // Absent if the step changed nothing that a snapshot version stands for, or if it skipped IDs.
  std::optional<std::string> encoded_delta;
  bool has_skipped_ids = false;
  // The other finished transactions have committed.
  std::vector<TransactionId> aborted_ids;
  // The outcomes of lower IDs can be removed.
  TransactionId first_retained_id = kInvalidTransactionId;
  std::string commit_entries;  // For the CommitIndex.
};

// The manager's replicated state: a deterministic function of its log, without I/O.
class ManagerState {
 public:
  // Applies the commands as one step, which yields at most one new version.
  // Requires: commands.size() <= kMaxStepCommandCount.
  StepResult ApplyStep(std::span<const Command> commands);

  SnapshotVersion GetVersion() const { return version_; }
  std::vector<TransactionId> ListDeferredIds() const { return dependencies_.ListDeferredIds(); }
  std::vector<session_protocol::Commit> ListDeferredCommits() const {
    return dependencies_.ListDeferredCommits();
  }
  TransactionId ComputeXmin() const { return in_flight_.FindMinId().value_or(xmax_); }
  TransactionId GetXmax() const { return xmax_; }
  size_t GetInFlightCount() const { return in_flight_.GetSize(); }
  bool IsInFlight(TransactionId transaction_id) const {
    return in_flight_.Contains(transaction_id);
  }
  // As in CommitDependencies.
  bool MayHaveAborted(TransactionId transaction_id) const {
    return dependencies_.MayHaveAborted(transaction_id);
  }
  bool IsSkipped(TransactionId transaction_id) const;
  TransactionId GetSkippedEndId() const {
    return skipped_ranges_.empty() ? kInvalidTransactionId : skipped_ranges_.rbegin()->first;
  }
  // The lowest of the last `count` issued IDs, or kInvalidTransactionId if there are fewer.
  TransactionId FindRecentId(uint64_t count) const;
  Snapshot BuildSnapshot() const { return {version_, xmax_, in_flight_.ListIds()}; }

  const std::map<SessionId, Session>& GetSessions() const { return sessions_; }
  // Returns null if the session has expired.
  const Session* FindLiveSession(SessionId session_id) const;
  // The horizon never decreases, and a snapshot below it is never newly pinned.
  Retention ComputeRetention() const;

  Term GetRegisteredTerm(GroupId group) const;
  // Of the step that has registered that term, or 0.
  SnapshotVersion GetRegistrationVersion(GroupId group) const;
  std::optional<Route> FindRoute(GroupId group) const;
  std::vector<Route> ListRoutesChangedAfter(SnapshotVersion version) const;
  SnapshotVersion GetRoutesVersion() const { return routes_version_; }

  const WriteIndexes& GetWriteIndexes(GroupId group) const;
  // The index up to which a restore of this state needs the log of `group`.
  uint64_t GetRestoreIndex(GroupId group) const;
  HistoryId GetHistoryId() const { return history_.GetCurrentId(); }
  // As in HistoryIndex.
  std::optional<SnapshotVersion> FindLastVersion(HistoryId history_id) const {
    return history_.FindLastVersion(history_id, version_);
  }
  bool MayContainPosition(HistoryPosition position) const {
    return history_.MayContainPosition(position, version_);
  }
  // Set by RecordStateLoss, and never cleared.
  std::optional<NodeId> GetStateLossReporter() const { return state_loss_reporter_; }

  // Null until the first resize.
  const std::shared_ptr<const BucketLayout>& GetLayout() const { return layout_; }
  const CatalogState& GetCatalog() const { return catalog_; }
  const GlobalLockTable& GetLocks() const { return locks_; }
  const ChangeLogState& GetChangeLog() const { return change_log_; }
  const std::optional<SetMembership>& GetMembership() const { return membership_; }

  SNAPSHARD_FIELDS(version_, xmax_, in_flight_, next_session_id_, sessions_, routes_,
                   routes_version_, catalog_)
  SNAPSHARD_ADDED_FIELDS(locks_, dependencies_, write_indexes_, state_loss_reporter_, history_,
                         skipped_ranges_, reported_indexes_, layout_, change_log_,
                         AddedIn<6>(membership_))

 private:
  struct Step;

  struct RegisteredRoute {
    Route route;
    SnapshotVersion version = 0;
    SNAPSHARD_FIELDS(route, version)
  };

  void Apply(const OpenSession& command, Step& step);
  void Apply(const Batch& batch, Step& step);
  void Apply(const ExpireSession& command, Step& step);
  void Apply(const ForgetSession& command, Step& step);
  void Apply(const RecordOverdueTime& command, Step& step);
  void Apply(const RegisterPrimary& command, Step& step);
  void Apply(const ForgetDroppedStorage& command, Step& step);
  void Apply(const AssignSequences& command, Step& step);
  void Apply(const ForgetOutcomes& command, Step& step);
  void Apply(const RecordStateLoss& command, Step& step);
  void Apply(const RecordHistoryId& command, Step& step);
  void Apply(const ChangeLayout& command, Step& step);
  void Apply(const RecordRestoreBounds& command, Step& step);
  void Apply(const change_log_protocol::ChangeSlot& command, Step& step);
  void Apply(const SetMembership& command, Step& /*step*/) { membership_ = command; }

  // Commits, aborts or defers the transaction. Returns nothing if it has committed.
  std::optional<session_protocol::RejectionReason> DecideCommit(
      const session_protocol::Commit& commit, SessionId session_id, Step& step);
  void DecideDeferredCommits(Step& step);
  void AddToChangeLog(const session_protocol::Commit& commit, Step& step);
  bool MayHaveLostWrites(const session_protocol::Commit& commit) const;
  void RecordWriteIndexes(const session_protocol::Commit& commit);
  void RecordWriteIndex(const session_protocol::WritePosition& position);
  void RecordAbort(TransactionId transaction_id, Step& step);
  // Removes the ID from the list. Returns false unless it was in flight and owned by the session.
  bool Finish(TransactionId transaction_id, SessionId session_id, Step& step);
  // Calls `update` with the context that `locks_` needs.
  void UpdateLocks(const Step& step,
                   absl::FunctionRef<void(const GlobalLockTable::Context&)> update);
  void UpdateRetention(const Retention& report, Retention& retention) const;

  SnapshotVersion version_ = 0;
  TransactionId xmax_ = kFirstTransactionId;
  InFlightList in_flight_;
  SessionId next_session_id_ = 1;
  std::map<SessionId, Session> sessions_;
  std::map<GroupId, RegisteredRoute> routes_;
  SnapshotVersion routes_version_ = 0;
  CatalogState catalog_;
  GlobalLockTable locks_;
  CommitDependencies dependencies_;
  HashMap<GroupId, WriteIndexes> write_indexes_;
  std::optional<NodeId> state_loss_reporter_;
  HistoryIndex history_;
  std::map<TransactionId, TransactionId> skipped_ranges_;  // The first ID of each, by its end.
  std::shared_ptr<const BucketLayout> layout_;
  std::map<GroupId, uint64_t> reported_indexes_;  // The highest in any RecordRestoreBounds.
  ChangeLogState change_log_;
  std::optional<SetMembership> membership_;
};

}  // namespace snapshard::manager
