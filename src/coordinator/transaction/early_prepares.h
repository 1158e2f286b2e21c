#pragma once

#include <boost/container/small_vector.hpp>

#include <memory>

#include "coordinator/transaction/attempt.h"
#include "coordinator/transaction/control_call.h"
#include "coordinator/transaction/last_request_predictor.h"

namespace snapshard::coordinator {

// The prepares that an attempt sends before its commit, behind each request that is predicted to be
// the last to its group. Their replication overlaps the client's remaining round trips.
//
// A vote covers only the requests before it, so the prepare is withdrawn before anything else goes
// to its group.
class EarlyPrepares {
 public:
  EarlyPrepares(LastRequestPredictor& predictor, Attempt& attempt, WaitContext& context)
      : predictor_(predictor), attempt_(attempt), context_(context) {}

  // Called before a request or a rollback goes to the group of `client`.
  void Withdraw(GroupClient& client);
  void WithdrawAll();
  // Called after a locking request was sent to `participant`. Returns whether a prepare has
  // followed it.
  bool HandleLockingRequest(const Participant& participant, uint64_t fragment_id);
  // Called after a locking request was queued, because the link of `client` is not open.
  void HandleQueuedRequest(GroupClient& client) { latest_requests_.push_back({.client = &client}); }
  // Prepares every group that has no prepare yet, because the final request has been sent.
  void PrepareAll();
  // Returns the prepare that covers all requests to the group of `client`, or null.
  ControlCall* FindPrepare(const GroupClient& client);
  // Confirms that the latest request to each group was the last.
  void RecordCommit();
  void Clear();

 private:
  struct LatestRequest {
    GroupClient* client = nullptr;
    std::optional<LastRequestPredictor::Slot> slot;
    std::unique_ptr<ControlCall> prepare;
  };

  void SendPrepare(const Participant& participant, LatestRequest& latest);

  LastRequestPredictor& predictor_;
  Attempt& attempt_;
  WaitContext& context_;
  boost::container::small_vector<LatestRequest, 2> latest_requests_;  // At most one per group.
  uint32_t request_count_ = 0;
};

}  // namespace snapshard::coordinator
