#pragma once

#include <memory>
#include <optional>

#include "common/member_epoch.h"
#include "common/task.h"
#include "coordinator/transaction/snapshot_cache.h"
#include "rpc/node_environment.h"
#include "rpc/primary_link.h"

namespace snapshard::coordinator {

// Gets current snapshots in one round trip, without the manager's log and without a lease.
//
// A round asks the primary for its state and, in parallel, a standby for its epoch. If the epochs
// agree, a majority was still in the primary's term after the round began, so no other primary can
// have acknowledged a commit before it. One round is outstanding, and a caller joins the next one.
class SnapshotReader final : private LinkHandler {
 public:
  // The owner of `primary_link` applies the updates that arrive on it to `snapshots`.
  SnapshotReader(NodeEnvironment& environment, PrimaryLink& primary_link, SnapshotCache& snapshots);

  // False from a failed round until a successful one.
  bool IsAvailable() const { return is_available_; }
  // Starts a round without callers, unless the reader is available.
  void Probe();
  // Returns null if the round fails or is slow. The caller then goes through the log.
  Task<std::shared_ptr<const SharedSnapshot>> Read();

  // Called after the update that came with `epoch` has been applied.
  void HandlePrimaryEpoch(const MemberEpoch& epoch);
  // The connection of `primary_link` has changed.
  void Reset();

 private:
  struct Round;

  const std::shared_ptr<Round>& RequestRound();
  void StartRound();
  void CompleteRound();
  void FailRounds();
  void HandleMessage(std::string_view message) override;
  void HandleClose(const Status& reason) override;

  NodeEnvironment& environment_;
  PrimaryLink& primary_link_;
  SnapshotCache& snapshots_;
  NodeId witness_{.role = NodeRole::kManager};
  std::unique_ptr<Link> witness_link_;
  bool is_available_ = false;
  // Also after a failure, so that the late reply is not taken for that of a later round.
  bool is_primary_reply_pending_ = false;
  std::shared_ptr<Round> outstanding_round_;
  std::shared_ptr<Round> next_round_;
  DeferredCall start_round_;
  std::unique_ptr<Timer> timeout_timer_;
};

}  // namespace snapshard::coordinator
