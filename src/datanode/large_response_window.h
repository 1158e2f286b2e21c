#pragma once

#include <deque>
#include <optional>

#include "common/query_memory.h"
#include "txn/data_protocol.h"

namespace snapshard::datanode {

// Bounds the bytes of large responses that are in transit on one link. Each request has only one
// outstanding, but those of 300 readers are tens of megabytes, and the responses of short
// transactions would wait behind them.
class LargeResponseWindow {
 public:
  // A coordinator's loop reads this much from a link in two turns.
  static constexpr size_t kWindowSize = size_t{256} << 10;

  void AddResponse(data_protocol::Response response) {
    memory_charge_.AddSize(std::ssize(response.chunk.bytes));
    queued_responses_.push_back(std::move(response));
  }
  void HandleAcknowledgement(size_t size) { sent_size_ -= std::min(size, sent_size_); }

  // Returns the oldest response, if the window admits it. The caller sends it.
  std::optional<data_protocol::Response> TakeResponse() {
    if (queued_responses_.empty() || sent_size_ >= kWindowSize) return std::nullopt;
    data_protocol::Response response = std::move(queued_responses_.front());
    queued_responses_.pop_front();
    memory_charge_.AddSize(-std::ssize(response.chunk.bytes));
    sent_size_ += response.chunk.bytes.size();
    return response;
  }

 private:
  std::deque<data_protocol::Response> queued_responses_;
  MemoryCharge memory_charge_;
  size_t sent_size_ = 0;  // Not acknowledged yet.
};

}  // namespace snapshard::datanode
