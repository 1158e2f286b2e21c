#include "coordinator/transaction/request_sequencer.h"

#include <algorithm>
#include <functional>

#include "common/metrics.h"
#include "coordinator/transaction/contended_requests.h"

namespace snapshard::coordinator {
namespace {

// A long batch keeps its parallel requests while it makes progress, although others wait for it.
constexpr Duration kMinWaitTimeForWithdrawal = std::chrono::milliseconds(5);

Counter withdrawal_counter("coordinator_withdrawn_requests_total",
                           "Requests of pipelined statements that gave up their row locks while an "
                           "earlier statement waited.");

bool IsWithheldOn(const FragmentStream& stream, const Participant& participant) {
  return &stream.GetClient() == participant.client && stream.IsResultWithheld() && stream.IsSent();
}

}  // namespace

void RequestSequencer::SubmitRequest(FragmentStream& stream) {
  const FragmentRequest& request = stream.GetRequest();
  attempt_.has_submitted_final_request |= request.acquires_locks && request.is_final;
  AdvanceReadableCommand();
  if (pipelined_streams_.empty() || !stream.IsWithdrawable())
    RaiseReadableCommand(request.command_id);
  if (stream.IsWithdrawable()) pipelined_streams_.push_back(stream);
  if (held_streams_.empty() && CanSend(stream)) return SendToGroup(stream);
  // A deadlock treats the attempt as it does a parallel one, whichever of the two meets it.
  attempt_.has_overlapping_requests = true;
  stream.HoldBack();
  held_streams_.push_back(stream);
}

void RequestSequencer::SendHeldRequests() {
  AdvanceReadableCommand();
  while (!held_streams_.empty() && attempt_.fatal_status.IsOk() && CanSend(held_streams_.front())) {
    FragmentStream& stream = held_streams_.front();
    held_streams_.pop_front();
    SendToGroup(stream);
  }
}

void RequestSequencer::AdvanceReadableCommand() {
  for (; !pipelined_streams_.empty(); pipelined_streams_.pop_front()) {
    RaiseReadableCommand(pipelined_streams_.front().GetRequest().command_id);
    if (pipelined_streams_.front().IsIncomplete()) return;
  }
}

void RequestSequencer::RaiseReadableCommand(CommandId command_id) {
  if (command_id <= attempt_.readable_command_id) return;
  attempt_.readable_command_id = command_id;
  if (!pipelined_streams_.empty()) context_.progress.NotifyAll();
}

bool RequestSequencer::WithdrawLaterCommands(TimePoint now) {
  AdvanceReadableCommand();
  if (!attempt_.fatal_status.IsOk() || attempt_.unsent_request_count > attempt_.held_request_count)
    return false;
  release_confirmations_.remove_if(std::mem_fn(&ControlCall::IsComplete));
  for (const Participant& participant : attempt_.participants) {
    if (!CanWithdrawFrom(participant)) continue;
    if (now - pipelined_streams_.front().GetSendTime() < kMinWaitTimeForWithdrawal) return true;
    WithdrawFrom(participant);
  }
  return !release_confirmations_.empty();
}

bool RequestSequencer::CanWithdrawFrom(const Participant& participant) const {
  if (participant.is_prepare_requested || participant.HasLostState()) return false;
  bool has_withheld_request = false;
  uint32_t outstanding_count = 0;
  for (const FragmentStream& stream : pipelined_streams_) {
    if (!IsWithheldOn(stream, participant)) continue;
    has_withheld_request = true;
    outstanding_count += stream.IsOutstanding() ? 1 : 0;
  }
  return has_withheld_request && outstanding_count == participant.outstanding_request_count;
}

void RequestSequencer::WithdrawFrom(const Participant& participant) {
  auto position = held_streams_.begin();
  for (FragmentStream& stream : pipelined_streams_) {
    if (!IsWithheldOn(stream, participant)) continue;
    stream.Withdraw();
    withdrawal_counter.Increment();
    while (position != held_streams_.end() &&
           position->GetRequest().command_id < stream.GetRequest().command_id)
      ++position;
    held_streams_.insert(position, stream);
  }
  commit_.WithdrawEarlyPrepare(*participant.client);
  participant.client->Send(
      data_protocol::RollBackToCommand{attempt_.id, attempt_.readable_command_id + 1});
  release_confirmations_.emplace_back(*participant.client, data_protocol::ConfirmRelease{},
                                      context_);
}

bool RequestSequencer::CanSend(const FragmentStream& stream) const {
  if (stream.IsWithdrawn()) return !stream.IsResultWithheld();
  // A large transaction would hold its rows for a round trip per request, so it is left to probes.
  constexpr uint32_t kMaxSequentialRequestCount = 32;
  return attempt_.lock_order == LockOrder::kParallel || !attempt_.snapshot.IsWhole() ||
         attempt_.last_request_number >= kMaxSequentialRequestCount ||
         stream.GetRequest().command_id == attempt_.broadcast_command_id ||
         !stream.GetRequest().acquires_locks || !MayWaitOnOtherGroup(attempt_, stream.GetClient());
}

void RequestSequencer::SendToGroup(FragmentStream& stream) {
  const FragmentRequest& request = stream.GetRequest();
  GroupClient& client = stream.GetClient();
  // A prepared group could not give up the locks of this command.
  const auto is_other_group = [&](const Participant& other) { return other.client != &client; };
  if (stream.IsResultWithheld() && std::ranges::any_of(attempt_.participants, is_other_group))
    stream.OmitPrepare();
  commit_.WithdrawEarlyPrepare(client);
  stream.Send();
  if (request.acquires_locks && !attempt_.is_dry_run)
    commit_.PrepareEarly(client, request.code->id);
}

}  // namespace snapshard::coordinator
