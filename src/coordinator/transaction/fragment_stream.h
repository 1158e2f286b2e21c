#pragma once

#include <boost/container/small_vector.hpp>

#include "common/query_memory.h"
#include "coordinator/transaction/attempt.h"
#include "coordinator/transaction/group_client.h"
#include "txn/transaction.h"

namespace snapshard::coordinator {

class HeldRequests;
using HeldRequestHook =
    boost::intrusive::list_base_hook<boost::intrusive::tag<HeldRequests>,
                                     boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

// One fragment's execution on one group, from the coordinator's side.
//
// A read stays one chunk ahead of its consumer, and resumes on a new primary after the rows that
// it has received. A request that acquires locks is never resent, and fetches all its chunks at
// once, because the transaction's later requests to the group queue behind it. The parts of a
// large chunk of a read are fetched only while the consumer waits for it.
class FragmentStream final : public ResultStream, private GroupCall, public HeldRequestHook {
 public:
  // The referenced objects outlive the stream.
  FragmentStream(GroupClient& client, FragmentRequest request, Attempt& attempt,
                 WaitContext& context);
  ~FragmentStream() override;

  // Makes a whole transaction depend on the stable tables that the request reads, in place of its
  // snapshot. `accesses` are the transaction's. Precedes Send().
  void RecordStableReads(const TableWrites& table_writes, const TableAccessSet& accesses);
  // Called once. With `precedes_commit`, `is_last_of_group` says whether the request is final.
  void Send(bool precedes_commit, bool is_last_of_group);
  Task<Result<ResultChunk>> ReadChunk() override;

  // Whether the request exceeds the size limit. It must then not be sent.
  bool IsRefused() const { return !status_.IsOk(); }
  // Whether it need not follow the earlier requests of its transaction.
  bool CanOvertake() const { return can_overtake_; }
  using GroupCall::GetClient;
  const FragmentRequest& GetRequest() const { return request_; }

 private:
  void SendRequest() override;
  void HandleResponse(data_protocol::Response& response) override;
  void HandleSnapshotMiss(const data_protocol::SnapshotMiss& miss) override;
  void HandleContention(const data_protocol::RowContended& report) override;
  void HandleTimestampProposal(data_protocol::OrderTimestamp timestamp) override;
  void HandleFragmentFinished(data_protocol::OrderTimestamp timestamp) override;
  void HandleFailure(const Status& status) override;

  void RegisterLockingRequest(data_protocol::Execute& execute);
  // Fails if the attempt now has an outdated read.
  Status RecordSnapshotUse(const data_protocol::Response& response);
  void RecordStatementResponse(data_protocol::Response& response);
  void AddChunk(data_protocol::Response& response);
  void SendDueFetch();
  void EndOvertaking();
  void EndLockingRequest(bool has_succeeded = false);
  void Fail(const Status& status, bool is_fatal);

  FragmentRequest request_;
  Attempt& attempt_;
  WaitContext& context_;
  std::shared_ptr<const SharedSnapshot> shared_snapshot_;
  const bool is_snapshot_provisional_ = attempt_.start.is_provisional;
  // Otherwise its result is independent of the transaction's snapshot and locks.
  const bool uses_transaction_snapshot_ =
      !request_.uses_latest_snapshot && request_.retained_snapshot == nullptr;
  const bool locks_first_ = (context_.is_whole || attempt_.statement) && uses_transaction_snapshot_;
  const bool is_read_committed_ = locks_first_ && attempt_.statement;
  boost::container::small_vector<ResultChunk, 1> chunks_;
  size_t next_chunk_index_ = 0;
  uint64_t received_row_count_ = 0;
  std::string partial_chunk_;      // The parts that have arrived of the next chunk.
  MemoryCharge memory_charge_;     // For the arguments, `chunks_` and `partial_chunk_`.
  session_protocol::Route route_;  // Of the primary that got the request.
  Status status_;
  bool is_queued_ = false;   // It counts among the queued requests of the attempt.
  bool is_locking_ = false;  // It counts among the outstanding requests of its participant.
  std::vector<StorageId> stable_storage_ids_;
  bool can_overtake_ = request_.is_hint;
  bool defers_response_ = false;
  bool is_overtaking_ = false;  // It counts in WaitContext::overtaking_read_count.
  bool is_fetch_due_ = false;
  bool is_resent_ = false;
};

}  // namespace snapshard::coordinator
