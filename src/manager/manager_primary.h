#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <variant>
#include <vector>

#include "manager/command.h"
#include "manager/failure_detector.h"
#include "manager/manager_store.h"
#include "manager/outcome_retention.h"
#include "manager/primary_balancer.h"
#include "manager/read_validator.h"
#include "manager/resize_driver.h"
#include "manager/sequence_blocks.h"
#include "manager/slot_server.h"
#include "manager/slow_coordinators.h"
#include "replication/replicated_log.h"
#include "rpc/node_environment.h"
#include "txn/group_protocol.h"
#include "txn/session_protocol.h"

namespace snapshard::manager {

// What a manager member does while it is the primary: it turns the requests of one turn into one
// step of the log, and answers them once that step is applied. Destroying it closes its links.
class ManagerPrimary {
 public:
  ManagerPrimary(NodeEnvironment& environment, ReplicatedLog& log, ManagerStore& store,
                 uint64_t retained_outcome_count, bool logs_restore_bounds);
  ~ManagerPrimary();

  void AcceptLink(Service service, std::unique_ptr<Link> link);
  void RecordRedirectedNodes(uint16_t standby_index, std::span<const NodeId> nodes) {
    failure_detector_.RecordRedirectedNodes(standby_index, nodes);
  }
  // Returns the commands that this primary proposed at `index`, which need no decoding then.
  std::optional<std::vector<Command>> TakeProposedCommands(LogIndex index);
  void HandleStepApplied(LogIndex index, std::span<const SessionId> opened_session_ids);
  void CallAfterCommit(Function<void()> callback);
  // Proposes the change, and returns the status before it.
  Result<ResizeStatus> HandleResizeRequest(const ResizeRequest& request);

  // Called every kTickInterval.
  void Tick();

 private:
  class Connection;
  using ConnectionId = uint64_t;

  // The request behind one command of a step.
  struct PendingRequest {
    ConnectionId connection_id = 0;  // 0 for the primary's own commands.
    std::variant<OpenSession, session_protocol::SubmitBatch, session_protocol::CheckHistory,
                 group_protocol::Heartbeat>
        request;
  };

  struct PendingStep {
    LogIndex index = 0;
    std::vector<Command> commands;
    std::vector<PendingRequest> requests;
    std::vector<Function<void()>> callbacks;
  };

  Status HandleSessionRequest(Connection& connection, std::string_view message);
  Status Handle(Connection& connection, const OpenSession& request);
  Status Handle(Connection& connection, session_protocol::SubmitBatch& submit);
  Status Handle(Connection& connection, const session_protocol::ReadSnapshot& request);
  Status Handle(Connection& connection, session_protocol::KeepSession request);
  Status Handle(Connection& connection, session_protocol::CheckHistory request);
  Status Handle(Connection& connection, const session_protocol::ReportRedirectedNodes& report);
  Status Handle(Connection& connection, session_protocol::ReportStalls report);
  Status HandleHeartbeat(Connection& connection, std::string_view message);
  // Does nothing before this primary serves coordinators. `last_draws` are those of the last read.
  void AnswerSnapshotReads(Connection& connection,
                           std::span<const SequenceOperation> last_draws = {});
  std::vector<std::optional<SequencePosition>> DrawValues(SessionId session_id,
                                                          std::span<const SequenceOperation> draws);
  // For the heartbeat of an active group.
  void RecordGroupProgress(GroupId group, const group_protocol::Heartbeat& heartbeat);
  void ExpireBlockingCoordinators(std::span<const uint16_t> coordinator_indexes);
  const BucketLayout& GetLayout() const;
  void TrackActiveGroups();
  // Returns whether the applied state includes `position`. Proposes RecordStateLoss if the log has
  // only the first steps of the primary that reported it. An unknown primary proves no loss: it may
  // have run on old copies of the directories.
  bool CheckPosition(NodeId peer, HistoryPosition position);
  HistoryTransition BuildTransition(HistoryId previous_id) const;
  // Answers after a further commit, because a deposed primary also lacks later states.
  void ReportHistoryMismatch(Connection& connection, PendingRequest request);
  // The applied state includes all that the primary of `group` knows.
  void RecordGroupConfirmation(GroupId group);
  // Starts serving coordinators.
  void ConfirmState();
  // No reply leaves before this holds.
  bool IsHistoryIdApplied() const { return store_.GetState().GetHistoryId() == history_id_; }
  // Adds the history ID if the link lacks it, and omits the deltas that its process has been sent.
  void AdaptUpdate(Connection& connection, session_protocol::StateUpdate& update) const;
  void StartSharingDeltas(Connection& connection, uint64_t process_incarnation);
  // A node that reaches this primary only through a standby counts for that standby.
  void RecordContact(NodeId node);
  void CloseConnection(Connection& connection);
  // Keeps both ends from taking a slow log or a slow transfer for silence.
  void KeepConnectionAlive(Connection& connection);

  void AddCommand(Command command, PendingRequest request);
  void AppendToStep(Command command, PendingRequest request);
  void ProposeStep();
  void AnnounceStateChanges();

  void SendReply(Connection& connection, const session_protocol::SubmitBatch& request);
  static void SendReply(Connection& connection, session_protocol::CheckHistory request);
  void SendReply(Connection& connection, const group_protocol::Heartbeat& heartbeat);

  NodeEnvironment& environment_;
  ReplicatedLog& log_;
  ManagerStore& store_;
  const bool logs_restore_bounds_;
  std::map<GroupId, LogIndex> unlogged_applied_indexes_;  // For the next RecordRestoreBounds.
  const HistoryId history_id_ = environment_.loop.GenerateRandom() | 1;
  const SnapshotVersion start_version_ = store_.GetState().GetVersion();  // Precedes its steps.
  // No coordinator is served before this holds. A new cluster has nothing to confirm.
  bool is_state_confirmed_ = store_.GetState().GetRoutesVersion() == 0;
  std::set<GroupId> confirming_groups_;
  std::optional<TimePoint> confirmation_deadline_;
  FailureDetector failure_detector_;
  SlowCoordinators slow_coordinators_;
  TimePoint last_tick_time_ = environment_.loop.GetTime();
  OutcomeRetention outcome_retention_;
  const std::shared_ptr<const BucketLayout> initial_layout_ =
      CreateInitialLayout(environment_.group_count);
  ResizeDriver resize_driver_;
  PrimaryBalancer primary_balancer_;
  ReadValidator read_validator_;
  SequenceBlocks sequence_blocks_{
      [this]() -> const CatalogState& { return store_.GetState().GetCatalog(); }};
  SlotServer slot_server_{
      environment_, store_, [this](Command command) { AddCommand(std::move(command), {}); },
      [this](Function<void()> callback) { CallAfterCommit(std::move(callback)); }};
  TransactionId xmin_ = kInvalidTransactionId;  // As of the last tick.
  // As of the first heartbeat reply since that tick. It retains all that a later one would.
  std::optional<Retention> retention_;
  ConnectionId next_connection_id_ = 1;
  std::map<ConnectionId, std::unique_ptr<Connection>> connections_;
  std::string next_step_bytes_;
  PendingStep next_step_;
  std::deque<PendingStep> proposed_steps_;
  DeferredCall propose_step_;
  SnapshotVersion announced_routes_version_;
  uint64_t announced_lock_revision_ = 0;
  std::vector<SnapshotVersion> dropped_through_versions_;  // By group.
};

}  // namespace snapshard::manager
