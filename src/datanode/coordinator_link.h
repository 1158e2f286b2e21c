#pragma once

#include <absl/container/btree_set.h>

#include <map>
#include <memory>
#include <vector>

#include "common/hash_map.h"
#include "datanode/large_response_window.h"
#include "datanode/request.h"
#include "rpc/network.h"
#include "runtime/lifetime.h"
#include "txn/data_protocol.h"

namespace snapshard::datanode {

// A primary's end of a link from a coordinator: its fragments, requests and row reservations.
// Destroying it without a close, as a demotion does, leaves the shared state untouched.
class CoordinatorLink final : private LinkHandler, private RequestOwner {
 public:
  // `handle_close` may destroy this object.
  CoordinatorLink(PrimaryContext& context, uint64_t link_id, std::unique_ptr<Link> link,
                  Function<void()> handle_close);

  void SendReply(const data_protocol::Reply& reply) override;
  // Sends `notice` if its synchronous index covers a further vote, or `late_index` a further
  // conditional one.
  void HandleReplicationProgress(const data_protocol::CopyNotice& notice, LogIndex late_index);
  NodeId GetPeer() const { return link_->GetPeer(); }
  // Has the effect of a close by the coordinator.
  void Close() { HandleClose({}); }

 private:
  struct Reservation {
    std::unique_ptr<LocalTransaction> holder;
    std::unique_ptr<DeadlockDetector::Watch> watch;
  };

  void HandleMessage(std::string_view bytes) override;
  void HandleClose(const Status& reason) override;
  // The transactions of a silent coordinator end through the manager. But one that is alive may
  // have closed this link unnoticed, and must then get its deadlock probes on another.
  bool IsWaitingForPeer(bool has_unanswered_output) const override {
    return !requests_.empty() || !reservations_.empty() ||
           (has_unanswered_probe_ && has_unanswered_output);
  }
  void RegisterVote(LogIndex index, data_protocol::Response& response) override;
  void RetireRequest(data_protocol::RequestId request_id) override;
  void DropRequest(data_protocol::RequestId request_id) override { requests_.erase(request_id); }

  // An error closes the link.
  Status Handle(const data_protocol::Open& message);
  Status Handle(const data_protocol::AddStatuses& message);
  Status Handle(const data_protocol::AddSnapshot& message);
  Status Handle(const data_protocol::DefineFragment& message);
  Status Handle(const data_protocol::ClearFragments& message);
  Status Handle(const data_protocol::Execute& message);
  Status Handle(const data_protocol::Fetch& message);
  Status Handle(const data_protocol::RequestTimestamp& message);
  Status Handle(const data_protocol::WithdrawTimestamp& message);
  Status Handle(const data_protocol::Proceed& message);
  Status Handle(const data_protocol::Cancel& message);
  Status Handle(const data_protocol::RollBackToCommand& message);
  Status Handle(const data_protocol::Prepare& message);
  Status Handle(const data_protocol::WithdrawPrepare& message);
  Status Handle(const data_protocol::Decide& message);
  Status Handle(const data_protocol::ReserveRow& message);
  Status Handle(const data_protocol::ReleaseRows& message);
  Status Handle(const data_protocol::Probe& message);
  Status Handle(const data_protocol::GetActivity& message);
  Status Handle(const data_protocol::MeasureStorage& message);
  Status Handle(const data_protocol::AcknowledgeResponse& message);

  Result<std::shared_ptr<Request>> CreateRequest(data_protocol::RequestId request_id);
  void SendLargeResponses();
  // Returns null unless this link has created the transaction.
  LocalTransaction* FindOwnTransaction(TransactionId transaction_id);
  void ReleaseReservations(TransactionId age);

  PrimaryContext& context_;
  const uint64_t link_id_;
  std::unique_ptr<Link> link_;
  Function<void()> handle_close_;
  bool is_open_ = false;
  bool has_unanswered_probe_ = false;  // No message has arrived since it was sent.
  LargeResponseWindow large_responses_;
  // Of the votes that await CopyNotice::commit_index, and CopyNotice::synchronous_index.
  absl::btree_set<LogIndex> conditional_vote_indexes_;
  absl::btree_set<LogIndex> vote_indexes_;

  HashMap<uint64_t, std::shared_ptr<const Fragment>> fragments_;
  // Only the requests that did not finish within the call that started them.
  HashMap<data_protocol::RequestId, std::shared_ptr<Request>> requests_;
  std::multimap<TransactionId, Reservation> reservations_;  // By age.
  std::vector<std::shared_ptr<Request>> retired_requests_;
  DeferredCall release_call_;
  Lifetime lifetime_;
};

}  // namespace snapshard::datanode
