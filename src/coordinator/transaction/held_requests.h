#pragma once

#include <boost/intrusive/list.hpp>

#include <algorithm>
#include <cstddef>

#include "coordinator/transaction/fragment_stream.h"

namespace snapshard::coordinator {

// The requests of one transaction that have not been sent yet, in the order of their creation. They
// leave within the same turn, by which time it is known which of them are final.
class HeldRequests {
 public:
  bool IsEmpty() const { return streams_.empty(); }
  bool IsFull() const { return added_count_ >= kMaxCount; }

  void Add(FragmentStream& stream) {
    streams_.push_back(stream);
    ++added_count_;
  }

  // Removes each stream, and calls send(stream, is_last_of_group).
  void TakeAll(const auto& send) {
    added_count_ = 0;
    while (!streams_.empty()) {
      FragmentStream& stream = streams_.front();
      streams_.pop_front();
      send(stream, std::ranges::none_of(streams_, [&](const FragmentStream& later) {
             return &later.GetClient() == &stream.GetClient();
           }));
    }
  }

 private:
  // TakeAll() is quadratic in it, and it bounds the responses that a primary withholds.
  static constexpr size_t kMaxCount = 128;

  boost::intrusive::list<FragmentStream, boost::intrusive::base_hook<HeldRequestHook>,
                         boost::intrusive::constant_time_size<false>>
      streams_;
  size_t added_count_ = 0;
};

}  // namespace snapshard::coordinator
