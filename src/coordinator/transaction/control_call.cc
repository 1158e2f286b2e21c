#include "coordinator/transaction/control_call.h"

namespace snapshard::coordinator {

Task<Status> ControlCall::Wait() {
  while (!status_ && context_.interrupt.IsOk()) co_await context_.progress.Wait();
  co_return status_.value_or(context_.interrupt);
}

void ControlCall::SendRequest() {
  std::visit(
      [&](auto& message) {
        message.request_id = GetRequestId();
        GetClient().Send(message);
      },
      message_);
}

void ControlCall::HandleResponse(data_protocol::Response& response) {
  Finish();
  result_bytes_ = std::move(response.chunk.bytes);
  timestamp_ = response.timestamp;
  required_version_ = response.snapshot_use.required_version;
  predecessor_ids_ = std::move(response.predecessor_ids);
  write_position_ = GetClient().GetWritePosition(response);
  Complete(response.status);
}

void ControlCall::RecordVote(Attempt& attempt) {
  attempt.scopes.AddPredecessors(predecessor_ids_);
  attempt.FindParticipant(GetClient())->write_position = write_position_;
}

void ControlCall::Complete(const Status& status) {
  Cancel();
  status_ = status;
  context_.progress.NotifyAll();
}

}  // namespace snapshard::coordinator
