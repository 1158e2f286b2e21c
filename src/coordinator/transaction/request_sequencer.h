#pragma once

#include <boost/intrusive/list.hpp>

#include "coordinator/transaction/attempt.h"
#include "coordinator/transaction/fragment_stream.h"
#include "coordinator/transaction/two_phase_commit.h"

namespace snapshard::coordinator {

// Sends the requests of an attempt in the order of their creation. Unless its LockOrder is
// kParallel, it holds a locking request back while an earlier one may wait on another group.
class RequestSequencer {
 public:
  // The arguments outlive this object.
  RequestSequencer(Attempt& attempt, TwoPhaseCommit& commit) : attempt_(attempt), commit_(commit) {}

  // Sends the request of `stream` now or later. Destroying `stream` removes it from the queue.
  void SubmitRequest(FragmentStream& stream);
  // Called whenever a locking request has paused or ended.
  void SendHeldRequests();

 private:
  bool CanSend(const FragmentStream& stream) const;
  void SendToGroup(FragmentStream& stream);

  Attempt& attempt_;
  TwoPhaseCommit& commit_;
  boost::intrusive::list<FragmentStream,
                         boost::intrusive::member_hook<FragmentStream, FragmentStream::HeldHook,
                                                       &FragmentStream::held_hook>,
                         boost::intrusive::constant_time_size<false>>
      held_streams_;
};

}  // namespace snapshard::coordinator
