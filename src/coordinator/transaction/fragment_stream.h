#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/intrusive/list_hook.hpp>

#include "common/query_memory.h"
#include "coordinator/transaction/attempt.h"
#include "coordinator/transaction/group_client.h"
#include "txn/transaction.h"

namespace snapshard::coordinator {

// One fragment's execution on one group, from the coordinator's side.
//
// A read stays one chunk ahead of its consumer, and resumes on a new primary after the rows that
// it has received. A request that acquires locks is never resent, and fetches all its chunks at
// once, because the transaction's later requests to the group queue behind it. The parts of a
// large chunk of a read are fetched only while the consumer waits for it.
class FragmentStream final : public ResultStream, private GroupCall {
 public:
  using HeldHook = boost::intrusive::list_member_hook<
      boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

  // The referenced objects outlive the stream.
  FragmentStream(GroupClient& client, FragmentRequest request, Attempt& attempt,
                 WaitContext& context, const ManagerProxy& proxy);
  ~FragmentStream() override { EndLockingRequest(); }

  using GroupCall::GetClient;
  const FragmentRequest& GetRequest() const { return request_; }
  // Records that Send() follows later.
  void HoldBack();
  // Sends the request, or queues it for the group's next link. Called once.
  void Send();

  Task<Result<ResultChunk>> ReadChunk() override;
  // After a lost link, or while it is queued, the request goes to the group that `choose_replica`
  // returns.
  void SetReplicaChooser(Function<GroupClient&()> choose_replica) {
    choose_replica_ = std::move(choose_replica);
  }

  HeldHook held_hook;  // For the RequestSequencer.

 private:
  // A read must not pass an unsent write of its transaction.
  bool AwaitsHandover() const override {
    return attempt_.unsent_request_count > 0 && attempt_.FindParticipant(GetClient()) == nullptr;
  }
  void SendRequest() override;
  void HandleResponse(data_protocol::Response& response) override;
  void HandleSnapshotMiss() override;
  void HandleStatusQuery(const data_protocol::StatusQuery& query) override;
  void HandleContention(const data_protocol::RowContended& report) override;
  void HandleTimestampProposal(data_protocol::OrderTimestamp timestamp) override;
  void HandleFragmentFinished(data_protocol::OrderTimestamp timestamp) override;
  void HandleFailure(const Status& status) override;

  void RegisterLockingRequest(data_protocol::Execute& execute);
  // Fails if the attempt now has an outdated read.
  Status RecordSnapshotUse(const data_protocol::Response& response);
  void AddChunk(data_protocol::Response& response);
  void SendDueFetch();
  void ResendRequest();
  void ScheduleReplicaCheck();
  void MoveToOpenReplica();
  void EndLockingRequest();
  void Fail(const Status& status, bool is_fatal);

  FragmentRequest request_;
  Attempt& attempt_;
  WaitContext& context_;
  const ManagerProxy& proxy_;
  const ScopeStack::ReadMode read_mode_ = attempt_.scopes.ChooseReadMode(request_);
  // Null unless it has NOWAIT or SKIP LOCKED. It shows which lock holders have finished.
  const std::shared_ptr<const SharedSnapshot> latest_snapshot_ =
      request_.is_statement_non_waiting ? attempt_.scopes.GetTop().latest_snapshot : nullptr;
  boost::container::small_vector<ResultChunk, 1> chunks_;
  size_t next_chunk_index_ = 0;
  uint64_t received_row_count_ = 0;
  std::string partial_chunk_;      // The parts that have arrived of the next chunk.
  MemoryCharge memory_charge_;     // For the arguments, `chunks_` and `partial_chunk_`.
  session_protocol::Route route_;  // Of the primary that got the request.
  TimePoint send_time_;
  Duration stable_time_{};  // From GroupClient::GetLossTime() to `send_time_`.
  std::unique_ptr<Timer> resend_timer_;
  std::unique_ptr<Timer> replica_check_timer_;
  Function<GroupClient&()> choose_replica_;
  Status status_;
  bool is_unsent_ = false;       // It counts in Attempt::unsent_request_count.
  uint32_t request_number_ = 0;  // As in Participant.
  bool is_held_ = false;         // It counts in Attempt::held_request_count.
  bool is_locking_ = false;      // It counts among the outstanding requests of its participant.
  bool is_fetch_due_ = false;
  bool is_resent_ = false;
};

}  // namespace snapshard::coordinator
