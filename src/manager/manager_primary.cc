#include "manager/manager_primary.h"

#include <algorithm>

#include "common/logging.h"
#include "manager/replies.h"
#include "manager/sent_deltas.h"
#include "rpc/transfer_monitor.h"
#include "txn/standby_marker.h"

namespace snapshard::manager {
namespace {

using group_protocol::Heartbeat;
using session_protocol::ReportRedirectedNodes;
using session_protocol::SubmitBatch;

constexpr Duration kKeepAliveInterval = std::chrono::milliseconds(500);
// How long the other groups are awaited after the first has confirmed the state. It exceeds the
// election timeout, so only a group that is down misses it.
constexpr Duration kConfirmationTimeout = std::chrono::seconds(2);
constexpr size_t kStepSizeThreshold = size_t{1} << 20;
static_assert(kStepSizeThreshold + session_protocol::kMaxRequestSize <= kMaxLogEntrySize);

// A reply that fits into one message is sent as such.
void SendInParts(Link& link, const session_protocol::Reply& reply) {
  constexpr size_t kPartSize = size_t{4} << 20;
  const std::string bytes = Encode(reply);
  if (bytes.size() <= kMaxLinkMessageSize) return link.SendBytes(bytes);
  for (size_t offset = 0; offset < bytes.size(); offset += kPartSize) {
    link.Send(session_protocol::Reply(session_protocol::ReplyPart{
        bytes.substr(offset, kPartSize), offset + kPartSize >= bytes.size()}));
  }
}

bool HasSeenLaterState(GroupId group, const Heartbeat& heartbeat, const ManagerState& state) {
  const WriteIndexes& indexes = state.GetWriteIndexes(group);
  return heartbeat.known_version > state.GetVersion() ||
         heartbeat.resize.revision >
             (state.GetLayout() != nullptr ? state.GetLayout()->revision : 0) ||
         heartbeat.max_logged_id >= state.GetXmax() ||
         (indexes.untracked_index > 0 &&
          heartbeat.committed_write_index >
              std::max(indexes.committed_index, indexes.untracked_index));
}

bool HasWriteHistoryMismatch(const Heartbeat& heartbeat, const ManagerState& state) {
  return std::ranges::any_of(heartbeat.write_history_positions, [&](HistoryPosition position) {
    return !state.MayContainPosition(position);
  });
}

Status CheckKnownVersion(SnapshotVersion known_version, const ManagerState& state) {
  if (known_version <= state.GetVersion()) return {};
  return MakeError(sql_state::kProtocolViolation,
                   "known_version {} exceeds the manager's version {}", known_version,
                   state.GetVersion());
}

}  // namespace

class ManagerPrimary::Connection final : public LinkHandler {
 public:
  Connection(ManagerPrimary& primary, ConnectionId id, Service service, std::unique_ptr<Link> link)
      : id(id), service(service), link(std::move(link)), primary_(primary) {
    this->link->SetHandler(*this);
  }

  const ConnectionId id;
  const Service service;
  const std::unique_ptr<Link> link;
  SessionId session_id = 0;
  int pending_request_count = 0;
  std::optional<OpenSession> deferred_open_request;  // Until the state is confirmed.
  uint64_t unanswered_read_count = 0;  // Until that, and until the first step is applied.
  SnapshotVersion sent_version = 0;
  std::optional<uint64_t> delta_sharing_incarnation;
  std::shared_ptr<SentDeltas> sent_deltas;  // Of all links with that incarnation.
  HistoryId peer_history_id = 0;            // Of its CheckHistory.
  bool has_sent_history_id = false;
  bool has_history_mismatch = false;  // The peer knows a state that this primary lacks.
  std::pair<SessionId, uint64_t> sent_lock_revision;  // Of the last LockView.
  TimePoint next_keep_alive_time;
  TimePoint next_poll_time;
  TransferMonitor transfer_monitor;

 private:
  void HandleMessage(std::string_view message) override {
    const Status status = service == Service::kManagerSession
                              ? primary_.HandleSessionRequest(*this, message)
                              : primary_.HandleHeartbeat(*this, message);
    if (status.IsOk()) return;
    LogWarning("closing the link from {}: {}", link->GetPeer().GetName(), status.ToString());
    primary_.CloseConnection(*this);
  }

  void HandleClose(const Status& /*reason*/) override { primary_.CloseConnection(*this); }

  ManagerPrimary& primary_;
};

ManagerPrimary::ManagerPrimary(NodeEnvironment& environment, ReplicatedLog& log,
                               ManagerStore& store, uint64_t retained_outcome_count,
                               bool logs_restore_bounds)
    : environment_(environment),
      log_(log),
      store_(store),
      logs_restore_bounds_(logs_restore_bounds),
      outcome_retention_(environment.group_count, retained_outcome_count),
      propose_step_(environment.loop, TurnPhase::kBatch, [this] { ProposeStep(); }),
      announced_routes_version_(store.GetState().GetRoutesVersion()),
      dropped_through_versions_(environment.group_count) {
  TrackActiveGroups();
  AddCommand(RecordHistoryId{history_id_}, {});
}

ManagerPrimary::~ManagerPrimary() = default;

void ManagerPrimary::RecordContact(NodeId node) {
  const std::optional<NodeId> forwarder = environment_.network.FindForwarder(node);
  if (forwarder && forwarder->role == NodeRole::kManager) {
    failure_detector_.RecordRedirectedNodes(forwarder->index, {&node, 1});
  } else {
    failure_detector_.RecordContact(node);
  }
}

void ManagerPrimary::AcceptLink(Service service, std::unique_ptr<Link> link) {
  if (service == Service::kChangeLog) {
    if (IsHistoryIdApplied() && is_state_confirmed_) slot_server_.AcceptLink(std::move(link));
    return;
  }
  const ConnectionId id = next_connection_id_++;
  connections_.emplace(id, std::make_unique<Connection>(*this, id, service, std::move(link)));
}

void ManagerPrimary::CloseConnection(Connection& connection) {
  const SessionId session_id = connection.session_id;
  if (connection.sent_deltas) *connection.sent_deltas = {};
  connections_.erase(ConnectionId{connection.id});
  const auto serves_session = [&](auto& entry) { return entry.second->session_id == session_id; };
  if (session_id != 0 && std::ranges::none_of(connections_, serves_session)) {
    failure_detector_.RecordSessionDisconnect(session_id);
  }
}

Status ManagerPrimary::HandleSessionRequest(Connection& connection, std::string_view message) {
  if (message.size() > session_protocol::kMaxRequestSize) {
    return MakeError(sql_state::kProtocolViolation, "request of {} bytes", message.size());
  }
  ASSIGN_OR_RETURN(auto request, Decode<session_protocol::Request>(message));
  if (connection.has_history_mismatch) return {};
  RecordContact(connection.link->GetPeer());
  return std::visit([&](auto& alternative) { return Handle(connection, alternative); }, request);
}

Status ManagerPrimary::Handle(Connection& connection, const OpenSession& request) {
  if (!is_state_confirmed_) {
    connection.deferred_open_request = request;
    return {};
  }
  ++connection.pending_request_count;
  AddCommand(request, {connection.id, request});
  return {};
}

void ManagerPrimary::RecordGroupConfirmation(GroupId group) {
  if (is_state_confirmed_) return;
  if (!confirmation_deadline_) confirmation_deadline_ = last_tick_time_ + kConfirmationTimeout;
  confirming_groups_.insert(group);
  if (confirming_groups_.size() >= GetLayout().GetActiveGroupCount()) ConfirmState();
}

void ManagerPrimary::ConfirmState() {
  if (std::exchange(is_state_confirmed_, true)) return;
  for (const auto& [id, connection] : connections_) {
    if (const auto request = std::exchange(connection->deferred_open_request, std::nullopt)) {
      CHECK_OK(Handle(*connection, *request));
    }
    AnswerSnapshotReads(*connection);
  }
}

Status ManagerPrimary::Handle(Connection& connection, const ReportRedirectedNodes& report) {
  const NodeId peer = connection.link->GetPeer();
  if (peer.role == NodeRole::kManager)
    failure_detector_.RecordRedirectedNodes(peer.index, report.nodes);
  return {};
}

Status ManagerPrimary::Handle(Connection& connection, session_protocol::ReportStalls report) {
  slow_coordinators_.RecordStalls(connection.link->GetPeer().index, report);
  return {};
}

Status ManagerPrimary::Handle(Connection& connection, session_protocol::KeepSession /*request*/) {
  failure_detector_.RecordSessionActivity(std::exchange(connection.session_id, 0));
  return {};
}

Status ManagerPrimary::Handle(Connection& connection, session_protocol::CheckHistory request) {
  connection.peer_history_id = request.position.history_id;
  if (request.delta_sharing_incarnation)
    StartSharingDeltas(connection, *request.delta_sharing_incarnation);
  if (!CheckPosition(connection.link->GetPeer(), request.position)) {
    ReportHistoryMismatch(connection, {connection.id, request});
  } else if (request.position.history_id != 0) {
    ConfirmState();
  }
  return {};
}

void ManagerPrimary::StartSharingDeltas(Connection& connection, uint64_t process_incarnation) {
  connection.delta_sharing_incarnation = process_incarnation;
  // A new link may replace one that has lost replies.
  const auto sent_deltas = std::make_shared<SentDeltas>();
  for (const auto& [id, other] : connections_) {
    if (other->delta_sharing_incarnation == process_incarnation &&
        other->link->GetPeer() == connection.link->GetPeer())
      other->sent_deltas = sent_deltas;
  }
}

void ManagerPrimary::ReportHistoryMismatch(Connection& connection, PendingRequest request) {
  connection.has_history_mismatch = true;
  ++connection.pending_request_count;
  AddCommand(RecordHistoryId{history_id_}, std::move(request));
}

bool ManagerPrimary::CheckPosition(NodeId peer, HistoryPosition position) {
  if (position.history_id == 0) return true;
  const auto last_version = store_.GetState().FindLastVersion(position.history_id);
  if (!last_version) return false;
  if (position.version <= *last_version) return true;
  AddCommand(RecordStateLoss{peer}, {});
  return false;
}

HistoryTransition ManagerPrimary::BuildTransition(HistoryId previous_id) const {
  return {history_id_, {previous_id, store_.GetState().FindLastVersion(previous_id).value_or(0)}};
}

void ManagerPrimary::AdaptUpdate(Connection& connection,
                                 session_protocol::StateUpdate& update) const {
  if (!std::exchange(connection.has_sent_history_id, true))
    update.history = BuildTransition(connection.peer_history_id);
  if (auto* deltas = std::get_if<DeltaRange>(&update.snapshot); deltas && connection.sent_deltas) {
    *deltas = connection.sent_deltas->OmitSentDeltas(*deltas, store_.GetDeltas(),
                                                     store_.GetState().GetVersion());
  }
}

Status ManagerPrimary::Handle(Connection& connection,
                              const session_protocol::ReadSnapshot& request) {
  RETURN_IF_ERROR(CheckKnownVersion(request.known_version, store_.GetState()));
  connection.sent_version = std::max(connection.sent_version, request.known_version);
  ++connection.unanswered_read_count;
  AnswerSnapshotReads(connection, request.sequence_draws);
  return {};
}

void ManagerPrimary::AnswerSnapshotReads(Connection& connection,
                                         std::span<const SequenceOperation> last_draws) {
  if (!IsHistoryIdApplied() || !is_state_confirmed_) return;
  for (; connection.unanswered_read_count > 0; --connection.unanswered_read_count) {
    session_protocol::SnapshotRead reply{
        .epoch = log_.GetEpoch(), .update = BuildStateUpdate(store_, connection.sent_version)};
    AdaptUpdate(connection, reply.update);
    if (connection.unanswered_read_count == 1 && !last_draws.empty())
      reply.previous_sequence_positions = DrawValues(connection.session_id, last_draws);
    SendInParts(*connection.link, std::move(reply));
  }
}

std::vector<std::optional<SequencePosition>> ManagerPrimary::DrawValues(
    SessionId session_id, std::span<const SequenceOperation> draws) {
  std::vector<std::optional<SequencePosition>> positions;
  // DDL does not wait for the locks of an expired session, and only a batch reports that expiry.
  if (store_.GetState().FindLiveSession(session_id) == nullptr) return positions;
  AssignSequences extensions;
  for (const SequenceOperation& draw : draws)
    positions.push_back(sequence_blocks_.DrawValues(draw, extensions));
  if (!extensions.last_values.empty()) AddCommand(std::move(extensions), {});
  return positions;
}

Status ManagerPrimary::Handle(Connection& connection, SubmitBatch& submit) {
  if (submit.batch.begin_count > session_protocol::kMaxBatchBeginCount) {
    return MakeError(sql_state::kProtocolViolation, "batch of {} begins", submit.batch.begin_count);
  }
  RETURN_IF_ERROR(CheckKnownVersion(submit.known_version, store_.GetState()));
  ++connection.pending_request_count;
  connection.session_id = submit.batch.session_id;
  connection.sent_version = std::max(connection.sent_version, submit.known_version);
  failure_detector_.RecordSessionActivity(connection.session_id);
  // A slow coordinator takes long to open a link, whatever the state of the data primary.
  if (slow_coordinators_.IsSlow(connection.link->GetPeer().index))
    submit.unreachable_routes.clear();
  failure_detector_.RecordUnreachableRoutes(connection.session_id,
                                            std::move(submit.unreachable_routes));
  if (submit.is_urgent) log_.ExpediteBatch();
  for (const auto& [id, version, accesses] : std::exchange(submit.commit_accesses, {})) {
    if (!read_validator_.AcceptCommit(id, version, accesses))
      submit.batch.unserializable_ids.push_back(id);
  }
  std::string encoded_batch;
  if (!submit.batch.unserializable_ids.empty())
    submit.encoded_batch = encoded_batch = Encode(submit.batch);
  // The reply needs only the batch's name and its sequences.
  Batch name{.session_id = submit.batch.session_id,
             .sequence = submit.batch.sequence,
             .sequence_operations = submit.batch.sequence_operations};
  Batch batch = std::exchange(submit.batch, std::move(name));
  AddCommand(std::move(batch), {connection.id, std::move(submit)});
  return {};
}

Status ManagerPrimary::HandleHeartbeat(Connection& connection, std::string_view message) {
  ASSIGN_OR_RETURN(auto heartbeat, Decode<Heartbeat>(message));
  const NodeId peer = connection.link->GetPeer();
  if (peer.role != NodeRole::kData)
    return MakeError(sql_state::kProtocolViolation, "heartbeat from outside the data groups");
  RecordContact(peer);
  if (HasSeenLaterState(peer.group, heartbeat, store_.GetState())) {
    AddCommand(RecordStateLoss{peer}, {});
    return MakeError(sql_state::kObjectNotInPrerequisiteState,
                     "it knows a later state of the manager");
  }
  if (!CheckPosition(peer, heartbeat.history_position) ||
      HasWriteHistoryMismatch(heartbeat, store_.GetState())) {
    ReportHistoryMismatch(connection, {connection.id, std::move(heartbeat)});
    return {};
  }
  if (peer.group < GetLayout().GetActiveGroupCount()) RecordGroupProgress(peer.group, heartbeat);

  if (connection.pending_request_count == 0 && IsHistoryIdApplied() &&
      heartbeat.term <= store_.GetState().GetRegisteredTerm(peer.group)) {
    SendReply(connection, heartbeat);
    return {};
  }
  ++connection.pending_request_count;
  const RegisterPrimary command{{peer.group, heartbeat.term, peer.index},
                                heartbeat.applied_index,
                                heartbeat.last_write_index,
                                heartbeat.logged_term};
  AddCommand(command, {connection.id, std::move(heartbeat)});
  return {};
}

void ManagerPrimary::AppendToStep(Command command, PendingRequest request) {
  if (auto* submit = std::get_if<SubmitBatch>(&request.request)) {
    AppendEncodedBatch(std::exchange(submit->encoded_batch, {}), next_step_bytes_);
  } else {
    Encoder(next_step_bytes_).Write(command);
  }
  next_step_.commands.push_back(std::move(command));
  next_step_.requests.push_back(std::move(request));
}

void ManagerPrimary::RecordGroupProgress(GroupId group, const Heartbeat& heartbeat) {
  // A standby, which sends term 0, may not have applied its group's log.
  if (heartbeat.term != 0) RecordGroupConfirmation(group);
  // A restore confirms the entries of a term by the HistoryId that is logged with its registration.
  if (logs_restore_bounds_ && heartbeat.logged_term < heartbeat.term) return;
  if (logs_restore_bounds_ && heartbeat.applied_index > store_.GetState().GetRestoreIndex(group)) {
    LogIndex& index = unlogged_applied_indexes_[group];
    index = std::max(index, heartbeat.applied_index);
  }
  SnapshotVersion& dropped_through_version = dropped_through_versions_[group];
  dropped_through_version = std::max(dropped_through_version, heartbeat.dropped_through_version);
  outcome_retention_.RecordHeartbeat(group, heartbeat, store_.GetState());

  if (heartbeat.term == 0 || heartbeat.term != store_.GetState().GetRegisteredTerm(group)) return;
  ExpireBlockingCoordinators(heartbeat.blocking_coordinator_indexes);
  if (heartbeat.slot_overflow_version)
    slot_server_.InvalidateSlots(group, *heartbeat.slot_overflow_version);
  const auto [command, pause] =
      resize_driver_.HandleHeartbeat(group, heartbeat, GetLayout(), environment_.loop.GetTime());
  if (command) AddCommand(*command, {});
  if (!pause) return;
  for (const auto& [id, connection] : connections_) {
    if (connection->session_id != 0) connection->link->Send(session_protocol::Reply(*pause));
  }
}

void ManagerPrimary::ExpireBlockingCoordinators(std::span<const uint16_t> coordinator_indexes) {
  const ManagerState& state = store_.GetState();
  for (const SessionId session_id :
       slow_coordinators_.ListSlowSessions(coordinator_indexes, state)) {
    const auto& proxy = state.GetSessions().at(session_id).proxy;
    LogWarning("expiring the session of coordinator-{}, loop {}: it is slow and blocks others",
               proxy.coordinator_index, proxy.loop_index);
    AddCommand(ExpireSession{session_id, /*pins_recent_snapshots=*/true}, {});
  }
}

const BucketLayout& ManagerPrimary::GetLayout() const {
  const auto& layout = store_.GetState().GetLayout();
  return layout != nullptr ? *layout : *initial_layout_;
}

void ManagerPrimary::TrackActiveGroups() {
  outcome_retention_.SetGroupCount(GetLayout().GetActiveGroupCount());
  dropped_through_versions_.resize(GetLayout().GetActiveGroupCount());
}

Result<ResizeStatus> ManagerPrimary::HandleResizeRequest(const ResizeRequest& request) {
  if (!IsHistoryIdApplied() || !is_state_confirmed_)
    return MakeError(sql_state::kCannotConnectNow, "the manager primary does not serve yet");
  const BucketLayout& layout = GetLayout();
  if (request.action != ResizeRequest::Action::kGetStatus &&
      request.base_revision == layout.revision) {
    if (IsStandby(store_.GetState().GetCatalog().GetImage()))
      return MakeError(sql_state::kFeatureNotSupported, "a standby cannot be resized");
    ASSIGN_OR_RETURN(ChangeLayout command, BuildLayoutChange(request, layout));
    command.initial_group_count = environment_.group_count;
    AddCommand(std::move(command), {});
  }
  return resize_driver_.BuildStatus(layout, environment_.loop.GetTime());
}

void ManagerPrimary::AddCommand(Command command, PendingRequest request) {
  if ((logs_restore_bounds_ || store_.GetState().GetChangeLog().IsActive()) &&
      (next_step_.commands.empty() || !unlogged_applied_indexes_.empty())) {
    const auto time = environment_.loop.GetWallTime().time_since_epoch();
    AppendToStep(RecordRestoreBounds{time / std::chrono::microseconds(1),
                                     std::exchange(unlogged_applied_indexes_, {})},
                 {});
  }
  SequenceBlocks::EnclosingCommands assignments;
  if (const auto* batch = std::get_if<Batch>(&command))
    assignments = sequence_blocks_.HandleLoggedOperations(batch->sequence_operations);
  if (!assignments.before.last_values.empty()) AppendToStep(std::move(assignments.before), {});
  AppendToStep(std::move(command), std::move(request));
  if (!assignments.after.last_values.empty()) AppendToStep(std::move(assignments.after), {});
  // The next call may append four commands.
  if (next_step_.commands.size() + 4 > kMaxStepCommandCount ||
      next_step_bytes_.size() >= kStepSizeThreshold) {
    ProposeStep();
  } else {
    propose_step_.Schedule();
  }
}

void ManagerPrimary::CallAfterCommit(Function<void()> callback) {
  next_step_.callbacks.push_back(std::move(callback));
  AddCommand(RecordHistoryId{history_id_}, {});
}

void ManagerPrimary::ProposeStep() {
  if (next_step_.commands.empty()) return;
  next_step_.index = log_.Propose(std::exchange(next_step_bytes_, {}));
  proposed_steps_.push_back(std::exchange(next_step_, {}));
  sequence_blocks_.RecordProposedStep();
}

std::optional<std::vector<Command>> ManagerPrimary::TakeProposedCommands(LogIndex index) {
  if (proposed_steps_.empty() || proposed_steps_.front().index != index) return std::nullopt;
  return std::move(proposed_steps_.front().commands);
}

void ManagerPrimary::HandleStepApplied(LogIndex index,
                                       std::span<const SessionId> opened_session_ids) {
  TrackActiveGroups();
  if (proposed_steps_.empty() || proposed_steps_.front().index != index) return;
  const std::vector<PendingRequest> requests = std::move(proposed_steps_.front().requests);
  std::vector<Function<void()>> callbacks = std::move(proposed_steps_.front().callbacks);
  proposed_steps_.pop_front();
  sequence_blocks_.RecordAppliedStep();
  CHECK_EQ(requests.size(), opened_session_ids.size());
  const ManagerState& state = store_.GetState();
  const bool is_first_step = !read_validator_.IsStarted();
  if (is_first_step) read_validator_.Start(state.GetVersion(), state.ListDeferredIds());
  read_validator_.RecordStep(state.GetVersion(),
                             [&](TransactionId id) { return state.IsInFlight(id); });

  for (size_t request_index = 0; request_index < requests.size(); ++request_index) {
    const auto entry = connections_.find(requests[request_index].connection_id);
    if (entry == connections_.end()) continue;
    Connection& connection = *entry->second;
    --connection.pending_request_count;
    connection.next_keep_alive_time = last_tick_time_ + kKeepAliveInterval;
    const auto send_session_id = [&](const OpenSession& /*request*/) {
      connection.session_id = opened_session_ids[request_index];
      connection.link->Send(session_protocol::Reply(session_protocol::SessionOpened{
          connection.session_id, BuildTransition(connection.peer_history_id)}));
    };
    std::visit(Overloaded{send_session_id, [&](auto& request) { SendReply(connection, request); }},
               requests[request_index].request);
  }

  if (is_first_step) {
    for (const auto& [id, connection] : connections_) AnswerSnapshotReads(*connection);
  }
  AnnounceStateChanges();
  for (Function<void()>& callback : callbacks) callback();
}

void ManagerPrimary::AnnounceStateChanges() {
  const GlobalLockTable& locks = store_.GetState().GetLocks();
  const SnapshotVersion routes_version = store_.GetState().GetRoutesVersion();
  const bool has_new_route =
      std::exchange(announced_routes_version_, routes_version) != routes_version;
  const bool has_new_lock_state =
      std::exchange(announced_lock_revision_, locks.GetRevision()) != locks.GetRevision();
  if (!has_new_route && !has_new_lock_state) return;
  for (const auto& [id, connection] : connections_) {
    const bool has_current_view =
        locks.GetRevision(connection->session_id) == connection->sent_lock_revision.second;
    if (connection->session_id == 0 || (has_current_view && !has_new_route)) continue;
    connection->link->Send(session_protocol::Reply(session_protocol::StateChanged{}));
  }
}

void ManagerPrimary::SendReply(Connection& connection, const SubmitBatch& request) {
  auto reply = BuildBatchReply(request, store_, connection.sent_version);
  if (!reply.IsOk()) return environment_.stop_node(reply.GetStatus());
  const GlobalLockTable& locks = store_.GetState().GetLocks();
  const std::pair revision(request.batch.session_id, locks.GetRevision(request.batch.session_id));
  auto* applied = std::get_if<session_protocol::BatchApplied>(&*reply);
  if (applied != nullptr) {
    AdaptUpdate(connection, applied->update);
    applied->should_divert_clients =
        slow_coordinators_.ShouldDivertClients(connection.link->GetPeer().index);
    for (const SequenceOperation& operation : request.batch.sequence_operations) {
      if (sequence_blocks_.HasBlock(operation.counter_id))
        applied->busy_sequence_ids.push_back(operation.counter_id);
    }
  }
  if (applied != nullptr && std::exchange(connection.sent_lock_revision, revision) != revision) {
    applied->locks = std::make_unique<session_protocol::LockView>(locks.BuildView(revision.first));
    applied->locks->version = store_.GetState().GetVersion();
  }
  SendInParts(*connection.link, *reply);
}

void ManagerPrimary::SendReply(Connection& connection, session_protocol::CheckHistory /*request*/) {
  connection.link->Send(session_protocol::Reply(session_protocol::HistoryMismatch{}));
}

void ManagerPrimary::SendReply(Connection& connection, const Heartbeat& heartbeat) {
  const NodeId peer = connection.link->GetPeer();
  if (!retention_) retention_ = store_.GetState().ComputeRetention();
  auto reply = BuildHeartbeatReply(peer.group, heartbeat, *retention_, store_);
  if (!reply.IsOk()) return environment_.stop_node(reply.GetStatus());
  reply->xmin = xmin_;
  reply->is_switch_imminent =
      resize_driver_.IsSwitchImminent(GetLayout(), environment_.loop.GetTime());
  reply->history = BuildTransition(heartbeat.history_position.history_id);
  reply->has_history_mismatch = connection.has_history_mismatch;
  reply->has_write_history_mismatch = HasWriteHistoryMismatch(heartbeat, store_.GetState());
  if (const auto& position = heartbeat.archived_position) {
    reply->has_archived_position =
        store_.GetState().MayContainPosition(position->history_position) &&
        (position->term == 0 || log_.MayContainEntry(position->index, position->term));
  }
  const std::optional<Route> route = store_.GetState().FindRoute(peer.group);
  // A group on old copies can win a term again that an earlier manager primary has registered. A
  // restore would confirm its entries by those of its source, so it must start another term.
  const bool may_repeat_term =
      logs_restore_bounds_ && heartbeat.logged_term < heartbeat.term &&
      store_.GetState().GetRegistrationVersion(peer.group) <= start_version_;
  reply->is_other_member_registered =
      route && (route->member_index != peer.index || may_repeat_term);
  reply->is_unreachable =
      failure_detector_.IsUnreachable({peer.group, heartbeat.term, peer.index}, store_.GetState());
  reply->slow_coordinators = slow_coordinators_.GetTimeouts();
  if (route == Route{peer.group, heartbeat.term, peer.index}) {
    if (const auto& report = heartbeat.placement_report)
      primary_balancer_.HandleReport(environment_.loop.GetTime(), peer.group, peer.index, *report);
    reply->handover_request = primary_balancer_.TakeMove(peer.group, peer.index);
  }
  connection.link->Send(*reply);
}

void ManagerPrimary::KeepConnectionAlive(Connection& connection) {
  if (connection.session_id == 0) return;
  bool is_waiting = connection.pending_request_count > 0;
  if (is_waiting && last_tick_time_ >= connection.next_keep_alive_time) {
    // Any message restarts the proxy's reply timeout.
    connection.next_keep_alive_time = last_tick_time_ + kKeepAliveInterval;
    connection.link->Send(session_protocol::Reply(session_protocol::StateChanged{}));
  }
  if (last_tick_time_ >= connection.next_poll_time) {
    connection.next_poll_time = last_tick_time_ + kKeepAliveInterval;
    is_waiting |= connection.transfer_monitor.PollProgress(*connection.link);
  }
  if (!is_waiting) return;
  failure_detector_.RecordSessionWait(connection.session_id);
  RecordContact(connection.link->GetPeer());
}

void ManagerPrimary::Tick() {
  const TimePoint now = environment_.loop.GetTime();
  failure_detector_.RecordTickDelay(now - std::exchange(last_tick_time_, now));
  if (confirmation_deadline_ && now >= *confirmation_deadline_) ConfirmState();
  for (const auto& [id, connection] : connections_) KeepConnectionAlive(*connection);
  const ManagerState& state = store_.GetState();
  ExpireBlockingCoordinators(slow_coordinators_.Tick(state));
  for (const Command& command : failure_detector_.Tick(state)) {
    if (const auto* expiry = std::get_if<ExpireSession>(&command)) {
      const auto& proxy = state.GetSessions().at(expiry->session_id).proxy;
      LogWarning("expiring the session of coordinator-{}, loop {}", proxy.coordinator_index,
                 proxy.loop_index);
    }
    AddCommand(command, {});
  }

  const auto& dropped = state.GetCatalog().GetDroppedStorage();
  const SnapshotVersion removed_version = std::ranges::min(dropped_through_versions_);
  if (!dropped.empty() && dropped.begin()->first <= removed_version) {
    AddCommand(ForgetDroppedStorage{removed_version}, {});
  }
  if (AssignSequences command = sequence_blocks_.Tick(); !command.last_values.empty())
    AddCommand(std::move(command), {});
  slot_server_.DropAbandonedSlots();
  primary_balancer_.HandleTime(now);
  xmin_ = state.ComputeXmin();
  retention_.reset();
  if (const auto command = outcome_retention_.BuildCommand(state, store_.GetFirstRetainedId())) {
    AddCommand(*command, {});
  }
  if (const auto standby_index = failure_detector_.FindBetterConnectedStandby()) {
    log_.TransferPrimary(standby_index);
  } else if (failure_detector_.IsThrottled() ||
             (store_.IsLoadingOutcomes() && store_.GetStallTime() >= kStoreStallTimeout)) {
    log_.TransferPrimary(std::nullopt);
  }
}

}  // namespace snapshard::manager
