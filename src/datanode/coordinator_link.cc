#include "datanode/coordinator_link.h"

#include <algorithm>

#include "common/logging.h"
#include "datanode/command_handler.h"
#include "runtime/blocking_call.h"

namespace snapshard::datanode {
namespace {

namespace protocol = data_protocol;

// Stands for a fragment that could not be decoded, so that each execution reports the error.
class InvalidFragment final : public Fragment {
 public:
  explicit InvalidFragment(Status status) : status_(std::move(status)) {}

  bool IsLargeScan() const override { return false; }
  Result<std::unique_ptr<FragmentExecution>> Start(std::string_view, uint64_t,
                                                   ShardAccess&) const override {
    return status_;
  }

 private:
  Status status_;
};

// Returns the highest version of the manager that `request` names, or 0.
SnapshotVersion FindManagerVersion(const protocol::Request& request) {
  return std::visit(
      Overloaded{[](const protocol::AddStatuses& message) { return message.version; },
                 [](const protocol::AddSnapshot& message) { return message.snapshot.GetVersion(); },
                 [](const protocol::Execute& message) {
                   return std::max({message.snapshot.version, message.history_position.version,
                                    message.latest_version});
                 },
                 [](const protocol::Decide& message) { return message.version; },
                 [](const auto& /*message*/) { return SnapshotVersion{0}; }},
      request);
}

}  // namespace

CoordinatorLink::CoordinatorLink(PrimaryContext& context, uint64_t link_id,
                                 std::unique_ptr<Link> link, Function<void()> handle_close)
    : context_(context),
      link_id_(link_id),
      link_(std::move(link)),
      handle_close_(std::move(handle_close)),
      release_call_(context.environment.loop, TurnPhase::kOutput,
                    [this] { retired_requests_.clear(); }) {
  link_->SetHandler(*this);
}

void CoordinatorLink::HandleMessage(std::string_view bytes) {
  const Result<protocol::Request> message = Decode<protocol::Request>(bytes);
  Status status = message.GetStatus();
  if (status.IsOk() && is_open_ == std::holds_alternative<protocol::Open>(*message)) {
    status =
        MakeError(sql_state::kProtocolViolation, "Open must be the first message, and only it");
  }
  if (status.IsOk()) status = CheckHistory(*message);
  if (status.IsOk()) {
    status = std::visit([this](const auto& alternative) { return Handle(alternative); }, *message);
  }
  if (status.IsOk()) return;
  // An outdated term or HistoryId is normal until both nodes have learned of the new one.
  if (!status.HasCode(sql_state::kCannotConnectNow)) {
    LogWarning("closing the link from {}: {}", link_->GetPeer().GetName(), status.ToString());
  }
  HandleClose(status);
}

void CoordinatorLink::HandleClose(const Status&) {
  for (const auto& [request_id, request] : requests_) request->Cancel();
  requests_.clear();
  for (const auto& [age, reservation] : reservations_) reservation.holder->lock_request.unlink();
  while (!reservations_.empty()) ReleaseReservations(reservations_.begin()->first);
  context_.transactions.AbortUnprepared(link_id_);
  std::exchange(handle_close_, nullptr)();
}

void CoordinatorLink::SendReply(const protocol::Reply& reply) {
  const auto* response = std::get_if<protocol::Response>(&reply);
  if (holdable_request_ != nullptr && response != nullptr &&
      response->request_id == holdable_request_->request_id && response->status.IsOk() &&
      response->chunk.is_last && !response->IsLarge())
    return held_responses_.AddResponse(holdable_request_->transaction_id, reply);
  held_responses_.SendResponses();
  if (response == nullptr || !response->IsLarge()) [[likely]]
    return link_->Send(reply);
  // The queue's memory is not that of the request that happens to be running.
  const ScopedValue computation(Computation::GetThreadState().computation, nullptr);
  large_responses_.AddResponse(*response);
  SendLargeResponses();
}

void CoordinatorLink::HoldResponsesIfPreparing(TransactionId transaction_id) {
  if (!holds_responses_) return;
  const LocalTransaction* transaction = FindOwnTransaction(transaction_id);
  if (transaction != nullptr && transaction->phase == TransactionPhase::kPreparing)
    held_responses_.RecordPrepare(transaction_id);
}

void CoordinatorLink::SendLargeResponses() {
  while (auto response = large_responses_.TakeResponse()) {
    link_->Send(protocol::Reply(*std::move(response)));
  }
}

Status CoordinatorLink::Handle(const protocol::AcknowledgeResponse& message) {
  large_responses_.HandleAcknowledgement(message.chunk_size);
  SendLargeResponses();
  return {};
}

Status CoordinatorLink::Handle(const protocol::Open& message) {
  // The coordinator has the term from the manager's log, so a match also proves the registration.
  if (message.term != context_.term) {
    return MakeError(sql_state::kCannotConnectNow, "it names term {}, but the term is {}",
                     message.term, context_.term);
  }
  RETURN_IF_ERROR(Handle(protocol::SetHistory{message.history}));
  is_open_ = true;
  SendReply(protocol::Opened{
      static_cast<uint32_t>(context_.log.GetSecondStandbyWait() / std::chrono::milliseconds(1))});
  return {};
}

Status CoordinatorLink::Handle(const protocol::SetHistory& message) {
  history_id_ = message.history.history_id;
  if (context_.history_guard.AcceptTransition(message.history)) return {};
  return MakeError(sql_state::kCannotConnectNow, "history_id {} is not confirmed", history_id_);
}

Status CoordinatorLink::CheckHistory(const protocol::Request& message) {
  const SnapshotVersion version = FindManagerVersion(message);
  if (context_.history_guard.AcceptPosition({history_id_, version})) return {};
  return MakeError(sql_state::kDataCorrupted,
                   "the managers' history lacks version {} of history_id {}", version, history_id_);
}

// Under an earlier HistoryId, an ID without a version may denote a transaction of another history.
// An abort that is ignored arrives with a heartbeat reply.
bool CoordinatorLink::MayAbort(TransactionId transaction_id) const {
  if (history_id_ == context_.history_guard.GetPosition().history_id) return true;
  return FindOwnTransaction(transaction_id) != nullptr;
}

LocalTransaction* CoordinatorLink::FindOwnTransaction(TransactionId transaction_id) const {
  LocalTransaction* transaction = context_.transactions.Find(transaction_id);
  return transaction == nullptr || transaction->owner.link_id != link_id_ ? nullptr : transaction;
}

Status CoordinatorLink::Handle(const protocol::AddStatuses& message) {
  for (const bool is_in_flight : {false, true}) {
    for (const TransactionId id : is_in_flight ? message.in_flight_ids : message.finished_ids) {
      context_.transactions.GetWriters().RecordStatus(id, message.version, is_in_flight);
      LocalTransaction* transaction = context_.transactions.Find(id);
      if (transaction == nullptr) continue;
      if (!is_in_flight) context_.transactions.MarkAwaited(*transaction);
      transaction->changed.NotifyAll();
    }
  }
  if (const auto entry = requests_.find(message.request_id); entry != requests_.end())
    entry->second->HandleStatuses();
  return {};
}

Status CoordinatorLink::Handle(const protocol::AddSnapshot& message) {
  context_.mirror.Insert(message.snapshot);
  for (const auto& [request_id, request] : requests_) request->OfferSnapshot(message.snapshot);
  return {};
}

Status CoordinatorLink::Handle(const protocol::DefineFragment& message) {
  auto fragment = context_.fragment_decoder(message.bytes);
  fragments_[message.fragment_id] = fragment.IsOk()
                                        ? *std::move(fragment)
                                        : std::make_shared<InvalidFragment>(fragment.GetStatus());
  return {};
}

Status CoordinatorLink::Handle(const protocol::ClearFragments&) {
  fragments_.clear();
  return {};
}

Result<std::shared_ptr<Request>> CoordinatorLink::CreateRequest(protocol::RequestId request_id) {
  if (requests_.contains(request_id)) {
    return MakeError(sql_state::kProtocolViolation, "request ID {} is in use", request_id);
  }
  return std::make_shared<Request>(context_, static_cast<RequestOwner&>(*this), request_id);
}

Status CoordinatorLink::Handle(const protocol::Execute& message) {
  const auto fragment = fragments_.find(message.fragment_id);
  if (fragment == fragments_.end()) {
    return MakeError(sql_state::kProtocolViolation, "fragment {} is not defined",
                     message.fragment_id);
  }
  ASSIGN_OR_RETURN(auto request, CreateRequest(message.request_id));
  if (holds_responses_ && message.acquires_locks && message.locks_first &&
      !message.is_read_committed && !message.prepares)
    holdable_request_ = &message;
  context_.request_meter.RecordRequest(message.acquires_locks);
  request->StartExecute(message, link_id_, fragment->second);
  holdable_request_ = nullptr;
  if (message.prepares) HoldResponsesIfPreparing(message.transaction_id);
  if (!request->IsDone()) requests_.emplace(message.request_id, std::move(request));
  return {};
}

Status CoordinatorLink::Handle(const protocol::Prepare& message) {
  ASSIGN_OR_RETURN(auto request, CreateRequest(message.request_id));
  request->StartPrepare(message);
  if (!request->IsDone()) requests_.emplace(message.request_id, std::move(request));
  return {};
}

Status CoordinatorLink::Handle(const protocol::WithdrawPrepare& message) {
  if (LocalTransaction* transaction = FindOwnTransaction(message.transaction_id)) {
    context_.transactions.WithdrawPrepare(*transaction);
  }
  return {};
}

LogIndex CoordinatorLink::RegisterVote() {
  const LogIndex index = context_.state.GetAppliedIndex();
  if (index <= context_.log.GetSynchronousIndex()) return 0;
  if (vote_indexes_.empty() || vote_indexes_.back() < index) vote_indexes_.push_back(index);
  return index;
}

void CoordinatorLink::HandleSynchronousIndex(LogIndex index) {
  if (vote_indexes_.empty() || vote_indexes_.front() > index) return;
  vote_indexes_.erase(vote_indexes_.begin(), std::ranges::upper_bound(vote_indexes_, index));
  SendReply(protocol::CopyNotice{index});
}

void CoordinatorLink::RetireRequest(protocol::RequestId request_id) {
  const auto entry = requests_.find(request_id);
  if (entry == requests_.end()) return;
  retired_requests_.push_back(std::move(entry->second));
  requests_.erase(entry);
  release_call_.Schedule();
}

Status CoordinatorLink::Handle(const protocol::Fetch& message) {
  if (const auto entry = requests_.find(message.request_id); entry != requests_.end()) {
    entry->second->HandleFetch();
  }
  return {};
}

Status CoordinatorLink::Handle(const protocol::RequestTimestamp& message) {
  LocalTransaction* transaction = FindOwnTransaction(message.transaction_id);
  if (transaction == nullptr) return {};
  context_.transactions.GetClaimOrder().RaiseTimestamp(*transaction, message.min_timestamp);
  transaction->is_timestamp_requested = true;
  transaction->changed.NotifyAll();
  return {};
}

Status CoordinatorLink::Handle(const protocol::WithdrawTimestamp& message) {
  if (LocalTransaction* transaction = FindOwnTransaction(message.transaction_id))
    context_.transactions.GetClaimOrder().WithdrawProposal(*transaction);
  return {};
}

Status CoordinatorLink::Handle(const protocol::Proceed& message) {
  LocalTransaction* transaction = FindOwnTransaction(message.transaction_id);
  if (transaction == nullptr) return {};
  // An ordered transaction keeps the timestamp with which it runs.
  if (!transaction->IsOrdered())
    context_.transactions.GetClaimOrder().RaiseTimestamp(*transaction, message.timestamp);
  transaction->policy = message.policy;
  transaction->may_chain_elsewhere = message.may_chain_elsewhere;
  transaction->lock_release = message.lock_release;
  transaction->changed.NotifyAll();
  context_.transactions.GetChains().PassLocksOn(*transaction);
  return {};
}

Status CoordinatorLink::Handle(const protocol::PrioritizeLocks& message) {
  if (LocalTransaction* transaction = FindOwnTransaction(message.transaction_id)) {
    LockTable::PrioritizeOwner(transaction->lock_request);
    transaction->owner.has_priority = transaction->claims.has_priority = true;
  }
  return {};
}

Status CoordinatorLink::Handle(const protocol::Cancel& message) {
  held_responses_.SendResponses();  // The cancelled request may have been the awaited vote.
  if (const auto entry = requests_.find(message.request_id); entry != requests_.end()) {
    entry->second->Cancel();
    requests_.erase(entry);
  }
  return {};
}

Status CoordinatorLink::Handle(const protocol::RollBackToCommand& message) {
  if (LocalTransaction* transaction = context_.transactions.Find(message.transaction_id)) {
    context_.transactions.RollBackToCommand(*transaction, message.command_id,
                                            message.repetition_number);
  }
  return {};
}

Status CoordinatorLink::Handle(const protocol::Decide& message) {
  if (message.is_version_exact) {
    // The decision of a later member of its chain may have preceded this one.
    RecentWriters& writers = context_.transactions.GetWriters();
    writers.RecordStatus(message.transaction_id, message.version - 1, /*is_in_flight=*/true);
    writers.RecordStatus(message.transaction_id, message.version, /*is_in_flight=*/false);
  }
  if (!message.reserves_rows) {
    context_.transactions.Decide({message.transaction_id, message.is_committed, message.version});
  } else if (auto holder = context_.transactions.AbortAndReserve(message.transaction_id)) {
    holder->owner.link_id = link_id_;
    const TransactionId age = holder->owner.age;
    context_.transactions.GetNewRowReservations().ReserveNewRows(*holder, reservations_.count(age));
    reservations_.emplace(age, Reservation{.holder = std::move(holder)});
  }
  return {};
}

Status CoordinatorLink::Handle(const protocol::Probe& message) {
  if (!message.has_aborted_predecessor) {
    context_.deadlock_detector.HandleProbe(message);
  } else if (LocalTransaction* transaction = FindOwnTransaction(message.target_id)) {
    context_.transactions.GetChains().RequireAbort(*transaction);
  }
  return {};
}

Status CoordinatorLink::Handle(const protocol::ReserveRow& message) {
  Reservation& reservation = reservations_.emplace(message.age, Reservation())->second;
  reservation.holder = std::make_unique<LocalTransaction>(
      context_.environment.loop, kInvalidTransactionId, message.age, link_id_);
  reservation.holder->owner.is_reservation = true;
  reservation.holder->owner.is_revocable = message.is_revocable;
  LockRequest& request = reservation.holder->lock_request;
  request.mode = message.mode;
  request.may_wait = message.may_wait;
  request.handle_result = [this, &request, request_id = message.request_id] {
    protocol::Response response{.request_id = request_id};
    if (request.result == LockResult::kGranted) {
      response.snapshot_use.required_version =
          context_.transactions.GetWriters().GetLastCommitVersion();
    } else if (request.may_wait) {
      response.status = MakeError(sql_state::kDeadlockDetected, "deadlock detected");
    }
    SendReply(std::move(response));
  };
  if (context_.transactions.GetUnrestoredLocks().HasKey(message.key)) {
    // The retry proceeds without the reservation, and waits when it locks the row.
    request.Complete(LockResult::kGranted);
  } else if (context_.transactions.AcquireLock(message.key, request) == LockResult::kWaiting) {
    reservation.watch =
        std::make_unique<DeadlockDetector::Watch>(context_.deadlock_detector, request, message.key);
  } else {
    request.handle_result();
  }
  return {};
}

Status CoordinatorLink::Handle(const protocol::ReleaseRows& message) {
  ReleaseReservations(message.age);
  return {};
}

Status CoordinatorLink::Handle(const protocol::ConfirmRelease& message) {
  if (MayAbort(message.aborted_id))
    context_.transactions.Decide({.transaction_id = message.aborted_id});
  SendReply(protocol::Response{.request_id = message.request_id});
  return {};
}

Status CoordinatorLink::Handle(const protocol::GetActivity& message) {
  GroupActivity activity = context_.transactions.CollectActivity();
  context_.deadlock_detector.CollectWaits(activity);
  SendReply(
      protocol::Response{.request_id = message.request_id, .chunk = {.bytes = Encode(activity)}});
  return {};
}

Status CoordinatorLink::Handle(const protocol::EstimateRowCount& message) {
  if (message.storage_id == std::numeric_limits<StorageId>::max())
    return MakeError(sql_state::kProtocolViolation, "storage_id {} is invalid", message.storage_id);
  const KeyRange range = GetStorageRange(message.storage_id);
  RunBlockingCall(
      context_.scan_worker,
      [&store = context_.state.GetRowStore(), range,
       changes = context_.transactions.GetOverlay().SampleVersions(range)] {
        return store.EstimateRowCount(range, changes);
      },
      lifetime_.Guard([this, request_id = message.request_id](const Result<uint64_t>& count) {
        protocol::Response response{.request_id = request_id, .status = count.GetStatus()};
        if (count.IsOk()) response.chunk.bytes = Encode(*count);
        SendReply(std::move(response));
      }));
  return {};
}

Status CoordinatorLink::Handle(const protocol::RunCommand& message) {
  context_.command_handler.RunCommand(
      message.command,
      lifetime_.Guard([this, request_id = message.request_id](const Result<std::string>& reply) {
        protocol::Response response{.request_id = request_id, .status = reply.GetStatus()};
        if (reply.IsOk()) response.chunk.bytes = Encode(*reply);
        SendReply(std::move(response));
      }));
  return {};
}

void CoordinatorLink::ReleaseReservations(TransactionId age) {
  while (const auto entry = reservations_.extract(age)) {
    Reservation& reservation = entry.mapped();
    reservation.watch.reset();
    reservation.holder->lock_request.unlink();
    context_.transactions.ReleaseLocks(std::move(reservation.holder));
  }
}

}  // namespace snapshard::datanode
