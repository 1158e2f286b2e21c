#pragma once

#include <cstddef>
#include <vector>

#include "txn/session_protocol.h"
#include "txn/transaction.h"

namespace snapshard::coordinator {

// The primaries that were lost while they ran a request of one transaction. One loss is most likely
// a coincidence. After several, a request may be the cause, so the coordinator stops repeating it
// and leaves the decision to the client. Two losses suffice, unless there is evidence against that:
// - A loss is forgotten once its requests have got further on another primary.
// - It takes a third one if the requests are routine: they have small arguments, and their code has
//   succeeded before.
class PrimaryLosses {
 public:
  void RecordLoss(const session_protocol::Route& route, const FragmentRequest& request);
  // `request` has finished, or has returned rows that it had not returned before.
  void RecordProgress(const FragmentRequest& request) {
    if (!losses_.empty()) [[unlikely]]
      ForgetLosses(request);
  }
  bool IsRepeated() const { return is_repeated_; }

 private:
  struct Loss {
    session_protocol::Route route;
    size_t request_hash = 0;
    bool is_routine = false;
  };

  void ForgetLosses(const FragmentRequest& request);

  std::vector<Loss> losses_;  // One for each request, oldest first.
  bool is_repeated_ = false;
};

}  // namespace snapshard::coordinator
