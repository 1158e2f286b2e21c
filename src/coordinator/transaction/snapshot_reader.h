#pragma once

#include <array>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "common/member_epoch.h"
#include "common/task.h"
#include "coordinator/transaction/paced_manager_call.h"
#include "coordinator/transaction/snapshot_cache.h"
#include "rpc/node_environment.h"
#include "rpc/primary_link.h"

namespace snapshard::coordinator {

// Gets current snapshots in one round trip, without the manager's log and without a lease.
//
// A round asks the primary for its state and, in parallel, a standby for its epoch. If the epochs
// agree, a majority was still in the primary's term after the round began, so no other primary can
// have acknowledged a commit before it. A caller joins the next round to start. Rounds overlap on a
// slow network, and a reply also counts for the rounds before its own.
class SnapshotReader final {
 public:
  // The owner of `primary_link` applies the updates that arrive on it to `snapshots`.
  SnapshotReader(NodeEnvironment& environment, PrimaryLink& primary_link, SnapshotCache& snapshots);

  // False from a failed round until a successful one.
  bool IsAvailable() const { return is_available_; }
  // Starts a round without callers, unless the reader is available.
  void Probe();
  // Returns null if the round fails or is slow. The caller then goes through the log.
  Task<std::shared_ptr<const SharedSnapshot>> Read();
  // Draws values in such a round, and returns the position before them. Returns nothing if the
  // round fails or the primary has no block for them. The caller then goes through the log.
  Task<std::optional<SequencePosition>> DrawValues(SequenceOperation operation);

  // Called after the update that came with `epoch` has been applied.
  void HandlePrimaryEpoch(const MemberEpoch& epoch,
                          std::vector<std::optional<SequencePosition>> sequence_positions = {});
  // The connection of `primary_link` has changed.
  void Reset();

 private:
  struct Round;

  // A member's latest reply.
  struct MemberReply {
    uint64_t round_number = 0;
    MemberEpoch epoch;
  };

  struct Witness final : LinkHandler {
    void HandleMessage(std::string_view message) override;
    void HandleClose(const Status& reason) override;
    void Disconnect();

    SnapshotReader* reader = nullptr;
    std::unique_ptr<Link> link;
    std::deque<uint64_t> unanswered_round_numbers;
    MemberReply reply;
  };

  const std::shared_ptr<Round>& RequestRound();
  void StartRound();
  // Returns the member that is neither the primary nor the current witness.
  uint16_t GetOtherWitnessIndex() const;
  void QueryWitness();
  void SwitchWitness();
  void HandleWitnessClose(Witness& witness);
  void CompleteRounds();
  void FailRounds();

  NodeEnvironment& environment_;
  PrimaryLink& primary_link_;
  SnapshotCache& snapshots_;
  std::array<Witness, kMemberCount> witnesses_;
  // Of the latest round. The link already names the next member while it reconnects.
  uint16_t primary_index_ = 0;
  uint16_t witness_index_ = 0;
  bool is_available_ = false;
  bool is_witness_late_ = false;

  uint64_t last_round_number_ = 0;
  uint64_t last_failed_round_number_ = 0;
  MemberReply primary_reply_;
  std::deque<std::shared_ptr<Round>> outstanding_rounds_;
  std::shared_ptr<Round> next_round_;
  PacedManagerCall start_round_;
  std::unique_ptr<Timer> late_witness_timer_;
  std::unique_ptr<Timer> timeout_timer_;
};

}  // namespace snapshard::coordinator
