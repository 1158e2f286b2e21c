#pragma once

#include <list>
#include <map>

#include "coordinator/transaction/attempt.h"

namespace snapshard::coordinator {

// Awaits the answers to a ConfirmRelease on each group, for at most kLockReleaseTimeout in total.
class ReleaseConfirmation final : public RowLockRelease {
 public:
  // `aborted_ids` has ConfirmRelease::aborted_id for each group. `cluster` outlives this object.
  ReleaseConfirmation(const ClusterAccess& cluster,
                      const std::map<GroupId, TransactionId>& aborted_ids);

  Task<> WaitForGroups(std::chrono::milliseconds timeout) override;

 private:
  class Call final : private GroupCall {
   public:
    Call(GroupClient& client, TransactionId aborted_id, Condition& progress)
        : GroupCall(client), aborted_id_(aborted_id), progress_(progress) {
      Start();
    }

    bool IsDone() const { return is_done_; }

   private:
    void SendRequest() override;
    void HandleResponse(data_protocol::Response& /*response*/) override { MarkDone(); }
    void HandleFailure(const Status& status) override;
    void MarkDone();

    const TransactionId aborted_id_;
    Condition& progress_;
    bool is_done_ = false;
  };

  EventLoop& loop_;
  const TimePoint deadline_ = loop_.GetTime() + kLockReleaseTimeout;
  Condition progress_{loop_};
  std::list<Call> calls_;
};

}  // namespace snapshard::coordinator
