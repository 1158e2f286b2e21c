#pragma once

#include <list>
#include <map>

#include "coordinator/transaction/attempt.h"

namespace snapshard::coordinator {

// Awaits the answers to a ConfirmRelease on each group.
class ReleaseConfirmation final : public RowLockRelease {
 public:
  // `aborted_ids` has ConfirmRelease::aborted_id for each group. `cluster` outlives this object.
  ReleaseConfirmation(const ClusterAccess& cluster,
                      const std::map<GroupId, TransactionId>& aborted_ids);

  Task<bool> WaitForGroups(std::chrono::milliseconds timeout) override;

 private:
  class Call final : private GroupCall {
   public:
    Call(GroupClient& client, TransactionId aborted_id, Condition& progress)
        : GroupCall(client), aborted_id_(aborted_id), progress_(progress) {
      Start();
    }

    // An inactive group has been removed by a resize.
    bool IsDone() const { return is_done_ || !GetClient().IsActive(); }
    // A lost link may not have delivered a rollback to a savepoint, and its primary can keep those
    // locks until it notices the loss.
    bool IsConfirmed() const {
      return IsDone() && (!has_lost_link_ || aborted_id_ != kInvalidTransactionId ||
                          first_term_ != GetClient().GetRoute().term);
    }
    bool IsLinkOpen() const { return GetClient().IsOpen(); }

   private:
    void SendRequest() override;
    void HandleResponse(data_protocol::Response& /*response*/) override { MarkDone(); }
    void HandleFailure(const Status& status) override;
    void MarkDone();

    const TransactionId aborted_id_;
    Condition& progress_;
    bool is_done_ = false;
    const uint64_t first_term_ = GetClient().GetRoute().term;
    bool has_lost_link_ = false;
  };

  EventLoop& loop_;
  const ManagerProxy& proxy_;
  Condition progress_{loop_};
  std::list<Call> calls_;
};

}  // namespace snapshard::coordinator
