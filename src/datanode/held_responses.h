#pragma once

#include <string>
#include <utility>
#include <vector>

#include "rpc/network.h"
#include "runtime/event_loop.h"
#include "txn/data_protocol.h"

namespace snapshard::datanode {

// Lets a whole transaction's earlier responses share a packet with its vote. A response waits until
// the end of the turn, or, if its transaction has started to prepare by then, for the next reply.
class HeldResponses {
 public:
  static constexpr size_t kMaxSize = size_t{4} << 10;

  HeldResponses(EventLoop& loop, Link& link)
      : link_(link), end_of_turn_call_(loop, TurnPhase::kBatch, [this] {
          if (unprepared_id_ != kInvalidTransactionId) SendResponses();
        }) {}

  void AddResponse(TransactionId transaction_id, const data_protocol::Reply& reply) {
    if (unprepared_id_ != kInvalidTransactionId && unprepared_id_ != transaction_id)
      SendResponses();
    unprepared_id_ = transaction_id;
    size_ += responses_.emplace_back(Encode(reply)).size();
    size_ > kMaxSize ? SendResponses() : end_of_turn_call_.Schedule();
  }

  // The transaction waits only for the log, and then votes on this link.
  void RecordPrepare(TransactionId transaction_id) {
    if (unprepared_id_ == transaction_id) unprepared_id_ = kInvalidTransactionId;
  }

  // Must precede every other reply on the link.
  void SendResponses() {
    for (const std::string& response : responses_) link_.SendBytes(response);
    responses_.clear();
    size_ = 0;
    unprepared_id_ = kInvalidTransactionId;
  }

 private:
  Link& link_;
  DeferredCall end_of_turn_call_;
  std::vector<std::string> responses_;
  size_t size_ = 0;
  TransactionId unprepared_id_ = kInvalidTransactionId;  // Of the last of `responses_`, or none.
};

}  // namespace snapshard::datanode
