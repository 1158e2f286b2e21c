#pragma once

#include <boost/intrusive/list.hpp>

#include <list>

#include "coordinator/transaction/attempt.h"
#include "coordinator/transaction/control_call.h"
#include "coordinator/transaction/fragment_stream.h"
#include "coordinator/transaction/two_phase_commit.h"

namespace snapshard::coordinator {

// Sends the requests of an attempt in the order of their creation. Unless its LockOrder is
// kParallel, it holds a locking request back while an earlier one may wait on another group.
//
// An interactive transaction cannot run again, so its pipelined statements always start together.
// A statement gets no result while a locking request of an earlier one is incomplete. Until then
// nothing depends on its requests, so they can be rolled back and sent again in order.
class RequestSequencer {
 public:
  // The arguments outlive this object.
  RequestSequencer(Attempt& attempt, WaitContext& context, TwoPhaseCommit& commit)
      : attempt_(attempt), context_(context), commit_(commit) {}

  // Sends the request of `stream` now or later. Destroying `stream` removes it from the queue.
  void SubmitRequest(FragmentStream& stream);
  // Called whenever a locking request has paused or ended.
  void SendHeldRequests();
  // Called for a deadlock probe. Withdraws the commands that have overtaken a request which has
  // waited for a while. Returns whether the probe may have met a lock of an overtaking command.
  bool WithdrawLaterCommands(TimePoint now);

 private:
  template <FragmentStream::HeldHook FragmentStream::* kHook>
  using StreamList = boost::intrusive::list<
      FragmentStream,
      boost::intrusive::member_hook<FragmentStream, FragmentStream::HeldHook, kHook>,
      boost::intrusive::constant_time_size<false>>;

  // Lets the commands up to that of the first incomplete request read their results.
  void AdvanceReadableCommand();
  void RaiseReadableCommand(CommandId command_id);
  // Whether withheld requests have been sent to `participant`, and no earlier one is outstanding.
  bool CanWithdrawFrom(const Participant& participant) const;
  void WithdrawFrom(const Participant& participant);
  bool CanSend(const FragmentStream& stream) const;
  void SendToGroup(FragmentStream& stream);

  Attempt& attempt_;
  WaitContext& context_;
  TwoPhaseCommit& commit_;
  StreamList<&FragmentStream::held_hook> held_streams_;
  // The withdrawable requests from the first incomplete one on, in the order of their creation.
  StreamList<&FragmentStream::pipeline_hook> pipelined_streams_;
  // Until these complete, a probe can come from a wait that a withdrawal has ended.
  std::list<ControlCall> release_confirmations_;
};

}  // namespace snapshard::coordinator
