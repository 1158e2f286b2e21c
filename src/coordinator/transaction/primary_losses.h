#pragma once

#include <algorithm>
#include <vector>

#include "txn/session_protocol.h"

namespace snapshard::coordinator {

// The primaries that were lost while they ran a request of one transaction. One loss is most likely
// a coincidence. After the loss of its successor too, the request may be the cause, so the
// coordinator stops repeating it and leaves the decision to the client.
class PrimaryLosses {
 public:
  void RecordLoss(const session_protocol::Route& route) {
    const auto earlier = std::ranges::find(routes_, route.group, &session_protocol::Route::group);
    if (earlier == routes_.end()) return routes_.push_back(route);
    is_repeated_ |= earlier->member_index != route.member_index;
  }
  // A request that was resent to `group` has got further than before.
  void RecordProgress(GroupId group) {
    std::erase_if(routes_, [&](const auto& route) { return route.group == group; });
  }
  bool IsRepeated() const { return is_repeated_; }

 private:
  std::vector<session_protocol::Route> routes_;
  bool is_repeated_ = false;
};

}  // namespace snapshard::coordinator
