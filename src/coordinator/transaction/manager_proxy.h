#pragma once

#include <deque>
#include <memory>
#include <set>
#include <vector>

#include "common/task.h"
#include "coordinator/transaction/id_pool.h"
#include "coordinator/transaction/outcome_watches.h"
#include "coordinator/transaction/paced_manager_call.h"
#include "coordinator/transaction/shared_deltas.h"
#include "coordinator/transaction/snapshot_cache.h"
#include "coordinator/transaction/snapshot_reader.h"
#include "coordinator/transaction/table_uses.h"
#include "rpc/node_environment.h"
#include "rpc/primary_link.h"
#include "runtime/lifetime.h"
#include "runtime/stall_monitor.h"
#include "txn/session_protocol.h"

namespace snapshard::coordinator {

// The proxy's view of the links to the data groups, and of the loop's global locks.
class ProxyObserver {
 public:
  // Called before any transaction gets a snapshot that depends on `route`.
  virtual void HandleRoute(const session_protocol::Route& route) = 0;
  virtual std::vector<session_protocol::Route> ListUnreachableRoutes() const = 0;
  // Called before any transaction gets an ID of the same reply.
  virtual void HandleLockView(session_protocol::LockView view) = 0;
  virtual void HandleSessionExpiry() = 0;
  // The SnapshotCache has a new layout.
  virtual void HandleLayout() = 0;
  virtual void PauseBegins(Duration timeout) = 0;

 protected:
  ~ProxyObserver() = default;
};

struct TransactionStart {
  TransactionId id = kInvalidTransactionId;
  std::shared_ptr<const SharedSnapshot> shared_snapshot;
  bool is_provisional = false;  // The snapshot may lack acknowledged commits.
};

// Combines the manager requests of one event loop into one batch per turn. A request never joins a
// batch that was sent before it. A batch is resent until it is answered, across manager failovers
// and session expiries. Under load a begin bypasses the log: it takes an ID that was granted ahead
// of use, and its snapshot comes from the SnapshotReader.
//
// Destroying a returned task is safe. Calls fail with 57P03 after kTimeout.
class ManagerProxy final : private PrimaryLinkHandler {
 public:
  static constexpr std::chrono::seconds kTimeout{15};

  ManagerProxy(NodeEnvironment& environment, session_protocol::ProxyIdentity identity,
               SnapshotCache& snapshots, ProxyObserver& observer,
               std::shared_ptr<SharedDeltas> shared_deltas = nullptr);

  // Whether the manager has answered within the last two seconds.
  bool IsConnected() const;
  // As in the last session_protocol::BatchApplied.
  bool ShouldDivertClients() const { return should_divert_clients_; }
  const TableUses& GetTableUses() const { return table_uses_; }
  // The latest state that the manager has sent, in which all IDs of this loop have been issued.
  HistoryPosition GetHistoryPosition() const {
    return {history_.history_id, snapshots_.GetLatest().GetVersion()};
  }
  const HistoryTransition& GetHistoryTransition() const { return history_; }

  // The caller passes the ID to exactly one of Commit(), CommitReadOnly() and Abort().
  Task<Result<TransactionStart>> Begin();
  // As Begin(), with the mirror's snapshot. Returns nothing unless an ID is in the pool.
  std::optional<TransactionStart> BeginProvisionally();
  // The mirror's snapshot, which may lack acknowledged commits.
  std::shared_ptr<const SharedSnapshot> ShareCachedSnapshot() {
    return snapshots_.ShareLatest(loop_.GetTime());
  }
  // Returns OK for a recorded commit, 40001 for a recorded abort, and otherwise 08007.
  // The abort is 55P03 if a predecessor was undecided for `lock_timeout`, unless that is 0.
  Task<Status> Commit(session_protocol::Commit commit, Duration lock_timeout = {},
                      bool is_urgent = false, session_protocol::CommitAccesses accesses = {});
  // Rides on the next batch without causing one: nobody waits for this outcome.
  void CommitReadOnly(TransactionId transaction_id);
  void Abort(TransactionId transaction_id);

  // The snapshot has every commit that was acknowledged before this call.
  // Fails with `*interrupt` if that becomes an error while the manager does not answer.
  Task<Result<std::shared_ptr<const SharedSnapshot>>> TakeSnapshot(
      const Status* interrupt = nullptr);
  Task<Result<TransactionOutcome>> GetOutcome(TransactionId transaction_id);
  // Fails with 40001 unless it commits within a second, or with 55P03 after a shorter
  // `lock_timeout`.
  Task<Status> WaitForPredecessor(TransactionId transaction_id, Duration lock_timeout);
  Task<Status> StoreExportedSnapshot(ExportedSnapshot snapshot);
  Task<Result<std::optional<ExportedSnapshot>>> FindExportedSnapshot(TransactionId transaction_id);
  // The next batch pins the snapshot, which stays pinned while `user` exists.
  void PinImportedSnapshot(PinnedSnapshot pin, std::weak_ptr<const RetainedSnapshot> user);
  Task<Status> SkipIds(TransactionId end_id);
  TransactionId GetSkippedEndId() const { return skipped_end_id_; }
  Task<Result<uint64_t>> AdvanceCounter(ObjectId counter_id, uint64_t amount);
  Task<Result<SequencePosition>> UpdateSequence(SequenceOperation operation);
  // Its effect arrives as a LockView. It is dropped if the session expires first.
  void SendLockOperation(session_protocol::LockOperation operation);

 private:
  struct PendingBatch;
  class BatchAwaiter;

  // Returns the unsent batch that takes one more item of about `size` bytes.
  const std::shared_ptr<PendingBatch>& AddItem(size_t size);
  Task<Result<std::shared_ptr<const SharedSnapshot>>> BeginThroughLog(
      const Status* interrupt = nullptr);
  void RequestBatch();
  void SendNextBatches();
  void SendBatch(PendingBatch& batch, uint64_t sequence);
  void SendOutstandingRequests();
  void Tick();
  void ReportStalls();

  void HandleOpen() override;
  void HandleReplyTimeout() override;
  void HandleMessage(std::string_view message) override;
  void HandleClose(const Status& reason) override;
  void DiscardReplies();
  // Returns false, without an effect, if the reply needs deltas that another loop has yet to
  // receive.
  bool HandleReply(std::string_view message);
  void HandleWaitingReplies();
  // Prepends the deltas that the manager has sent to other loops. `update` then refers to `buffer`.
  bool AddSharedDeltas(session_protocol::StateUpdate& update, std::string& buffer);
  void RecordTransition(const HistoryTransition& transition);
  void HandleHistoryMismatch();
  void HandleSessionExpired();
  void HandleBatchApplied(session_protocol::BatchApplied& reply);
  void ApplyUpdate(session_protocol::StateUpdate& update);

  NodeEnvironment& environment_;
  EventLoop& loop_;
  session_protocol::ProxyIdentity identity_;
  SnapshotCache& snapshots_;
  ProxyObserver& observer_;
  PrimaryLink link_;
  IdPool ids_;
  TableUses table_uses_{loop_};
  OutcomeWatches outcome_watches_{loop_};
  SnapshotReader reader_;
  HistoryTransition history_;                   // To the last manager primary that has answered.
  session_protocol::SessionId session_id_ = 0;  // 0 while a session is being opened.
  uint64_t sequence_ = 1;  // Of the first outstanding batch, or of the next one.

  std::deque<std::shared_ptr<PendingBatch>> unsent_batches_;
  std::deque<std::shared_ptr<PendingBatch>> outstanding_batches_;
  std::string partial_reply_;
  std::shared_ptr<SharedDeltas> shared_deltas_;
  std::deque<std::string> waiting_replies_;  // The first one waits for `shared_deltas_`.
  std::unique_ptr<Timer> shared_delta_timer_;
  Lifetime lifetime_;
  TransactionId skipped_end_id_ = kInvalidTransactionId;
  bool is_batch_requested_ = true;
  bool is_report_due_ = true;
  bool has_snapshot_request_ = false;     // For the reader, since the last tick.
  std::set<ObjectId> busy_sequence_ids_;  // As in BatchApplied, until a draw has failed.
  std::vector<session_protocol::Route> unreachable_routes_;
  std::optional<TimePoint> last_reply_time_;
  StallMonitor stall_monitor_{loop_};
  bool should_divert_clients_ = false;
  PacedManagerCall send_next_batches_;
  std::unique_ptr<Timer> tick_timer_;
};

}  // namespace snapshard::coordinator
