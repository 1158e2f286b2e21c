#pragma once

#include <optional>
#include <variant>

#include "coordinator/transaction/attempt.h"
#include "coordinator/transaction/group_client.h"

namespace snapshard::coordinator {

// A request that one Response answers, and that is never resent.
class ControlCall final : private GroupCall {
 public:
  using Message =
      std::variant<data_protocol::Prepare, data_protocol::ReserveRow, data_protocol::GetActivity,
                   data_protocol::EstimateRowCount, data_protocol::RunCommand>;

  // Sends `message`, and sets its request ID. `context` outlives the call.
  ControlCall(GroupClient& client, Message message, WaitContext& context)
      : GroupCall(client), message_(std::move(message)), context_(context) {
    context.admission.SkipQueue();
    Start();
  }

  using GroupCall::GetClient;

  bool IsComplete() const { return status_.has_value(); }
  // Returns the answer, a failure of the link, or an interrupt.
  Task<Status> Wait();
  // Cancels the call if it is outstanding, and makes Wait() return `status`.
  void Complete(const Status& status);
  const std::string& GetResultBytes() const { return result_bytes_; }
  data_protocol::OrderTimestamp GetTimestamp() const { return timestamp_; }
  SnapshotVersion GetRequiredVersion() const { return required_version_; }
  // Requires: the call is a Prepare of `attempt`, and has completed.
  void RecordVote(Attempt& attempt);

 private:
  void SendRequest() override;
  void HandleResponse(data_protocol::Response& response) override;
  void HandleFailure(const Status& status) override { Complete(status); }

  Message message_;
  WaitContext& context_;
  std::optional<Status> status_;
  std::string result_bytes_;
  data_protocol::OrderTimestamp timestamp_ = 0;
  SnapshotVersion required_version_ = 0;
  std::vector<TransactionId> predecessor_ids_;
  session_protocol::WritePosition write_position_;
};

}  // namespace snapshard::coordinator
