#pragma once

#include <coroutine>
#include <memory>
#include <optional>
#include <string>

#include "common/task.h"
#include "datanode/group_snapshot.h"
#include "datanode/primary_context.h"
#include "datanode/read_tracker.h"
#include "datanode/recording_access.h"
#include "runtime/loop_computation.h"
#include "txn/data_protocol.h"

namespace snapshard::datanode {

class RequestAccess;

// The link on which a request arrived.
class RequestOwner {
 public:
  // Returns Response::vote_index for a vote that is sent now.
  virtual LogIndex RegisterVote() = 0;
  virtual void SendReply(const data_protocol::Reply& reply) = 0;
  // The request's coroutine is about to return, and must be destroyed after it has.
  virtual void RetireRequest(data_protocol::RequestId request_id) = 0;
  // The request is suspended, and must be released before it can resume.
  virtual void DropRequest(data_protocol::RequestId request_id) = 0;

  // The average time from a timestamp proposal to its Proceed.
  Duration GetAgreementTime() const { return agreement_time_; }
  void RecordAgreementTime(Duration sample) { agreement_time_ += (sample - agreement_time_) / 8; }

 protected:
  ~RequestOwner() = default;

 private:
  Duration agreement_time_{};
};

// An Execute or a Prepare, as a coroutine that can move between the loop's thread and workers. The
// owner releases it at any time after Cancel(); a worker that runs it keeps it alive until then.
class Request final : public TransactionUser, public std::enable_shared_from_this<Request> {
 public:
  // A fragment runs again if it has locked a newer version of a row that it had read.
  static constexpr int kMaxRestartCount = 8;

  Request(PrimaryContext& context, RequestOwner& owner, data_protocol::RequestId request_id)
      : context_(context), owner_(owner), request_id_(request_id), signal_(GetLoop()) {}

  // These run the request until it first waits. The views in `message` are not kept.
  void StartExecute(const data_protocol::Execute& message, uint64_t link_id,
                    std::shared_ptr<const Fragment> fragment);
  void StartPrepare(const data_protocol::Prepare& message);

  bool IsDone() const { return is_done_; }
  void HandleFetch();
  void HandleStatuses() { signal_.NotifyAll(); }
  // Has no effect unless the request waits for `snapshot`.
  void OfferSnapshot(const Snapshot& snapshot);
  void Cancel();
  // Makes a worker that runs the request return at its next checkpoint, and the request is never
  // resumed. Changes no shared state.
  void AbandonComputation() {
    computations_.Abandon();
    is_done_ = true;
  }

  // The rest is for the request's ShardAccess.

  PrimaryContext& GetContext() const { return context_; }
  EventLoop& GetLoop() const { return context_.environment.loop; }
  GroupId GetGroup() const { return context_.environment.node_id.group; }
  const data_protocol::Execute& GetMessage() const { return message_; }
  // These two are only for the loop's thread.
  const Snapshot& GetSnapshot() const { return snapshot_->GetSnapshot(); }
  GroupSnapshot& GetGroupSnapshot() { return *snapshot_; }
  // Null for a read of a transaction without state here. Only for the loop's thread.
  LocalTransaction* GetTransaction() const { return transaction_; }
  // A provisional read does not rely on the planner's estimate, since it ends at the first sign of
  // a large scan.
  bool IsLargeScan() const { return fragment_->IsLargeScan() && !message_.reports_skipped_writers; }

  RowReader GetReader(const Snapshot& snapshot) const {
    return {snapshot, *buckets_, message_.transaction_id, message_.GetReadCommandId()};
  }
  const BucketSet& GetBuckets() const { return *buckets_; }
  // Returns no version in place of one that the request's map assigns to another group.
  RowVersion HideForeignVersion(const RowVersion& version) const {
    return GetBuckets()[version.bucket] ? version : RowVersion();
  }

  // Whether a lookup has met a writer of unknown status. It is then repeated after
  // ResolveUnknownWriters().
  bool HasUnknownWriters() const { return snapshot_->HasUnknownIds(); }
  Task<> ResolveUnknownWriters() {
    return ResolveStatuses(message_.snapshot.version, snapshot_->TakeUnknownIds());
  }
  // Returns once the statuses of `ids` at `version` are known, from the coordinator or a decision.
  Task<> ResolveStatuses(SnapshotVersion version, std::vector<TransactionId> ids);
  void SendStatusQuery(SnapshotVersion version, std::vector<TransactionId> ids);

  // Returns once the transaction's spilled rows are in the row store. Requires: it has spilled.
  Task<> DrainSpills();
  // Returns null unless the request is a delegated call.
  const CallFragment* FindCall() const { return call_; }
  // Makes GetMessage() describe one fragment of that call.
  void SetCommand(CommandId command_id, CommandId read_command_offset, bool acquires_locks) {
    message_.command_id = command_id;
    message_.read_command_offset = read_command_offset;
    message_.acquires_locks = acquires_locks;
  }
  // Follows each chunk that a fragment has produced with `access`, and returns to the loop's
  // thread. An error replaces the chunk.
  Task<Status> ValidateChunk(RequestAccess& access, bool has_failed);
  // Whether this run of the fragment belongs to the transaction's trial.
  bool IsInTrial() const { return is_in_trial_; }
  bool CanStartTrial() const {
    return transaction_->policy == data_protocol::ContentionPolicy::kUndecided && CanRunAgain();
  }
  void StartTrial();
  void ReportWaitInTrial();
  // Returns 72000 if versions that the snapshot sees may have been removed, and 40001 if its
  // map is gone, or has been replaced and the request acquires locks.
  Status CheckSnapshotRetention() const;
  // Returns the error for a deadlock or a write conflict on `key`, and records it for the response.
  Status ReportConflict(std::string_view key);
  // Records for the response that an insertion has met a row that its snapshot does not see.
  void RecordNewerDuplicate(std::string_view key) {
    if (message_.is_serializable && !message_.locks_first) conflict_key_ = key;
  }
  // Records that only a snapshot from `version` on is known to see the earlier holders of `key`.
  void RequireVersion(std::string_view key, SnapshotVersion version);
  ReadTracker& GetReadTracker() { return read_tracker_; }
  void RecordLockWait(Duration duration) { lock_wait_time_ += duration; }

  // Requires: the coroutine is on the loop's thread.
  auto ResumeOnWorker(Worker& worker) {
    struct Awaiter : std::suspend_always {
      void await_suspend(std::coroutine_handle<> handle) { request.SubmitTo(worker, handle); }
      Request& request;
      Worker& worker;
    };
    return Awaiter{{}, *this, worker};
  }

  bool IsOnWorker() const { return is_on_worker_; }

  auto ResumeOnLoop() {
    struct Awaiter : std::suspend_always {
      bool await_ready() const { return !request.is_on_worker_; }
      void await_suspend(std::coroutine_handle<> handle) {
        request.continuation_ = Continuation(handle);
      }
      Request& request;
    };
    return Awaiter{{}, *this};
  }

 private:
  void HandleTransactionEnd(const Status& reason) override;

  void SubmitTo(Worker& worker, std::coroutine_handle<> handle);
  Status JoinTransaction(uint64_t link_id);
  // Whether the earlier locking requests and rollbacks of the transaction have ended.
  bool HasTurn() const;
  bool MustJoinTrial() const { return transaction_->trial && transaction_->failure.IsOk(); }
  // Whether the effects of the run so far can be undone.
  bool CanRunAgain() const { return !has_produced_chunk_ && transaction_->spills == nullptr; }
  bool MustDrainSpills() const;
  bool IsPrepareUrgent() const;
  void EndLocking(const Status& status);
  void LeaveTransaction(const Status& status);

  Task<> Run();
  // Fails a request that may not run although its turn has come.
  Status CheckTransaction() const;
  void EndTrialRun(const Result<ResultChunk>& result);
  // Sends every chunk but the last, which it returns.
  Task<Result<ResultChunk>> RunFragment(std::string_view arguments);
  // Sends all but the last part of `bytes`, and removes them from it.
  Task<Status> SendLeadingParts(std::string& bytes);
  Task<Status> SendAndAwaitFetch(data_protocol::Response response);
  bool HasUnlockedRead();
  void SendResponse(data_protocol::Response response);
  void Finish(Result<ResultChunk> result);

  PrimaryContext& context_;
  RequestOwner& owner_;
  const data_protocol::RequestId request_id_;
  data_protocol::Execute message_;
  std::string argument_copy_;                 // Only if the fragment may start later or again.
  std::shared_ptr<const Fragment> fragment_;  // Null for a Prepare.
  const CallFragment* call_ = nullptr;        // Of `fragment_`.
  std::optional<GroupSnapshot> snapshot_;
  std::shared_ptr<const BucketSet> buckets_;
  LocalTransaction* transaction_ = nullptr;

  bool is_early_prepare_ = false;
  bool is_urgent_prepare_ = false;
  std::optional<data_protocol::IncrementOrder> increment_order_;  // Of a Prepare.
  bool is_locking_ = false;  // Its turn among the transaction's locking requests has not ended.
  bool is_in_trial_ = false;
  bool has_produced_chunk_ = false;  // Outside a trial.
  // Of the transaction, at the start of the fragment's latest run.
  size_t initial_write_count_ = 0;
  size_t initial_acquisition_count_ = 0;
  size_t initial_increment_count_ = 0;
  bool is_fetch_pending_ = false;
  bool has_sent_status_query_ = false;
  bool has_used_scan_worker_ = false;
  bool is_done_ = false;
  ReadTracker read_tracker_;
  AccessRecorder access_recorder_;
  SnapshotVersion required_version_ = 0;
  Duration lock_wait_time_{};
  std::string conflict_key_;
  Status fatal_error_;
  Condition signal_;

  bool is_on_worker_ = false;
  ComputationContext computations_{GetLoop()};
  Continuation continuation_;  // Set on the worker, resumed on the loop.
  Task<> task_;                // Last, because its frames refer to the other members.
};

}  // namespace snapshard::datanode
