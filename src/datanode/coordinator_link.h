#pragma once

#include <map>
#include <memory>
#include <vector>

#include "common/hash_map.h"
#include "datanode/held_responses.h"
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
  ~CoordinatorLink() {
    for (const auto& [request_id, request] : requests_) request->AbandonComputation();
  }

  void SendReply(const data_protocol::Reply& reply) override;
  // Sends a CopyNotice if `index` covers a vote that no earlier one has covered.
  void HandleSynchronousIndex(LogIndex index);
  void AnnounceDemotion() {
    if (is_open_) SendReply(data_protocol::Demoted{});
  }
  NodeId GetPeer() const { return link_->GetPeer(); }
  // Has the effects of a lost connection, and so calls `handle_close`.
  void Close() { HandleClose({}); }
  void VisitReservations(const auto& visit) const {
    for (const auto& [age, reservation] : reservations_) visit(*reservation.holder);
  }

 private:
  struct Reservation {
    std::unique_ptr<LocalTransaction> holder;
    std::unique_ptr<DeadlockDetector::Watch> watch;
  };

  void HandleMessage(std::string_view bytes) override;
  void HandleClose(const Status& reason) override;
  LogIndex RegisterVote() override;
  void RetireRequest(data_protocol::RequestId request_id) override;
  void DropRequest(data_protocol::RequestId request_id) override { requests_.erase(request_id); }

  // An error closes the link.
  Status Handle(const data_protocol::Open& message);
  Status Handle(const data_protocol::SetHistory& message);
  Status Handle(const data_protocol::AddStatuses& message);
  Status Handle(const data_protocol::AddSnapshot& message);
  Status Handle(const data_protocol::DefineFragment& message);
  Status Handle(const data_protocol::ClearFragments& message);
  Status Handle(const data_protocol::Execute& message);
  Status Handle(const data_protocol::Fetch& message);
  Status Handle(const data_protocol::RequestTimestamp& message);
  Status Handle(const data_protocol::WithdrawTimestamp& message);
  Status Handle(const data_protocol::Proceed& message);
  Status Handle(const data_protocol::PrioritizeLocks& message);
  Status Handle(const data_protocol::Cancel& message);
  Status Handle(const data_protocol::RollBackToCommand& message);
  Status Handle(const data_protocol::Prepare& message);
  Status Handle(const data_protocol::WithdrawPrepare& message);
  Status Handle(const data_protocol::Decide& message);
  Status Handle(const data_protocol::ReserveRow& message);
  Status Handle(const data_protocol::ReleaseRows& message);
  Status Handle(const data_protocol::ConfirmRelease& message);
  Status Handle(const data_protocol::Probe& message);
  Status Handle(const data_protocol::GetActivity& message);
  Status Handle(const data_protocol::EstimateRowCount& message);
  Status Handle(const data_protocol::RunCommand& message);
  Status Handle(const data_protocol::AcknowledgeResponse& message);

  Status CheckHistory(const data_protocol::Request& message);
  bool MayAbort(TransactionId transaction_id) const;
  // Returns null unless the transaction's requests have arrived on this link.
  LocalTransaction* FindOwnTransaction(TransactionId transaction_id) const;
  Result<std::shared_ptr<Request>> CreateRequest(data_protocol::RequestId request_id);
  void SendLargeResponses();
  void HoldResponsesIfPreparing(TransactionId transaction_id);
  void ReleaseReservations(TransactionId age);

  PrimaryContext& context_;
  const uint64_t link_id_;
  std::unique_ptr<Link> link_;
  Function<void()> handle_close_;
  bool is_open_ = false;
  HistoryId history_id_ = 0;
  LargeResponseWindow large_responses_;
  // With few coordinator hosts, the responses of different transactions share packets anyway.
  const bool holds_responses_ = context_.environment.network.GetCoordinatorHostCount() > 2;
  HeldResponses held_responses_{context_.environment.loop, *link_};
  // Set during the call that starts a request whose response may be held.
  const data_protocol::Execute* holdable_request_ = nullptr;
  std::vector<LogIndex> vote_indexes_;  // Increasing. They await a CopyNotice.

  HashMap<uint64_t, std::shared_ptr<const Fragment>> fragments_;
  // Only the requests that did not finish within the call that started them.
  HashMap<data_protocol::RequestId, std::shared_ptr<Request>> requests_;
  std::multimap<TransactionId, Reservation> reservations_;  // By age.
  std::vector<std::shared_ptr<Request>> retired_requests_;
  DeferredCall release_call_;
  Lifetime lifetime_;
};

}  // namespace snapshard::datanode
