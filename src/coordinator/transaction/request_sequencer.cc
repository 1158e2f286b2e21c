#include "coordinator/transaction/request_sequencer.h"

#include "coordinator/transaction/contended_requests.h"

namespace snapshard::coordinator {

void RequestSequencer::SubmitRequest(FragmentStream& stream) {
  const FragmentRequest& request = stream.GetRequest();
  if (request.acquires_locks && request.is_final &&
      attempt_.final_request_state == FinalRequestState::kNone)
    attempt_.final_request_state = FinalRequestState::kSubmitted;
  if (held_streams_.empty() && CanSend(stream)) return SendToGroup(stream);
  // A deadlock treats the attempt as it does a parallel one, whichever of the two meets it.
  attempt_.has_overlapping_requests = true;
  stream.HoldBack();
  held_streams_.push_back(stream);
}

void RequestSequencer::SendHeldRequests() {
  while (!held_streams_.empty() && !attempt_.HasFailed() && CanSend(held_streams_.front())) {
    FragmentStream& stream = held_streams_.front();
    held_streams_.pop_front();
    SendToGroup(stream);
  }
}

bool RequestSequencer::CanSend(const FragmentStream& stream) const {
  // A large transaction would hold its rows for a round trip per request, so it is left to probes.
  constexpr uint32_t kMaxSequentialRequestCount = 32;
  return attempt_.plan.lock_order == LockOrder::kParallel || !attempt_.scopes.IsOneShot() ||
         attempt_.last_request_number >= kMaxSequentialRequestCount ||
         stream.GetRequest().command_id == attempt_.broadcast_command_id ||
         !stream.GetRequest().acquires_locks || !MayWaitOnOtherGroup(attempt_, stream.GetClient());
}

void RequestSequencer::SendToGroup(FragmentStream& stream) {
  const FragmentRequest& request = stream.GetRequest();
  GroupClient& client = stream.GetClient();
  commit_.WithdrawEarlyPrepare(client);
  stream.Send();
  if (request.acquires_locks && attempt_.mode != AttemptMode::kDryRun)
    commit_.PrepareEarly(client, request.code->id);
}

}  // namespace snapshard::coordinator
