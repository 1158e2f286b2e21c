#include "datanode/coordinator_link.h"

#include "common/background_destruction.h"
#include "common/logging.h"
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

// Returns whether it has removed any.
bool RemoveThrough(absl::btree_set<LogIndex>& indexes, LogIndex last_index) {
  if (indexes.empty() || *indexes.begin() > last_index) return false;
  indexes.erase(indexes.begin(), indexes.upper_bound(last_index));
  return true;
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
  has_unanswered_probe_ = false;
  const Result<protocol::Request> message = Decode<protocol::Request>(bytes);
  Status status = message.GetStatus();
  if (status.IsOk() && is_open_ == std::holds_alternative<protocol::Open>(*message)) {
    status =
        MakeError(sql_state::kProtocolViolation, "Open must be the first message, and only it");
  }
  if (status.IsOk()) {
    status = std::visit([this](const auto& alternative) { return Handle(alternative); }, *message);
  }
  if (status.IsOk()) return;
  // An outdated term is normal until the coordinator has learned of the new one.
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
  has_unanswered_probe_ |= std::holds_alternative<protocol::Probe>(reply);
  const auto* response = std::get_if<protocol::Response>(&reply);
  if (response == nullptr || !response->IsLarge()) [[likely]]
    return link_->Send(reply);
  // The queue's memory is not that of the request that happens to be running.
  const ScopedValue computation(Computation::GetThreadState().computation, nullptr);
  large_responses_.AddResponse(*response);
  SendLargeResponses();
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
  is_open_ = true;
  context_.snapshots.GetWriters().RecordStartVersion(message.version);
  SendReply(protocol::Opened{
      static_cast<uint32_t>(context_.log.GetSecondStandbyWait() / std::chrono::milliseconds(1))});
  return {};
}

Status CoordinatorLink::Handle(const protocol::AddStatuses& message) {
  RecentWriters& writers = context_.snapshots.GetWriters();
  for (const TransactionId id : message.in_flight_ids) {
    writers.RecordStatus(id, message.version, /*is_in_flight=*/true);
  }
  for (const TransactionId id : message.finished_ids) {
    writers.RecordStatus(id, message.version, /*is_in_flight=*/false);
    if (LocalTransaction* transaction = context_.transactions.Find(id)) {
      context_.transactions.MarkAwaited(*transaction);
    }
  }
  if (const auto entry = requests_.find(message.request_id); entry != requests_.end()) {
    entry->second->HandleStatuses();
  }
  return {};
}

Status CoordinatorLink::Handle(const protocol::AddSnapshot& message) {
  ASSIGN_OR_RETURN(const auto snapshot, Decode<Snapshot>(message.encoded_snapshot));
  context_.snapshots.AddWholeSnapshot(snapshot);
  for (const auto& [request_id, request] : requests_) request->HandleWholeSnapshot(snapshot);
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
  ClearInBackgroundIfLarge(fragments_, /*min_count=*/256);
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
  request->StartExecute(message, link_id_, fragment->second);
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

void CoordinatorLink::RegisterVote(LogIndex index, protocol::Response& response) {
  response.is_vote_conditional = index > context_.state.GetAppliedIndex();
  if (response.is_vote_conditional) {
    conditional_vote_indexes_.insert(index);
  } else if (index <= context_.log.GetSynchronousIndex()) {
    return;
  }
  vote_indexes_.insert(index);
  response.vote_index = index;
}

void CoordinatorLink::HandleReplicationProgress(const protocol::CopyNotice& notice,
                                                LogIndex late_index) {
  const bool has_late_vote = RemoveThrough(conditional_vote_indexes_, late_index);
  if (!RemoveThrough(vote_indexes_, notice.synchronous_index) && !has_late_vote) return;
  RemoveThrough(conditional_vote_indexes_, notice.commit_index);
  SendReply(notice);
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

LocalTransaction* CoordinatorLink::FindOwnTransaction(TransactionId transaction_id) {
  LocalTransaction* transaction = context_.transactions.Find(transaction_id);
  return transaction == nullptr || transaction->owner.link_id != link_id_ ? nullptr : transaction;
}

Status CoordinatorLink::Handle(const protocol::RequestTimestamp& message) {
  LocalTransaction* transaction = FindOwnTransaction(message.transaction_id);
  if (transaction == nullptr || !transaction->trial) return {};
  context_.transactions.GetChains().RaiseTimestamp(*transaction, message.min_timestamp);
  transaction->trial->is_timestamp_requested = true;
  transaction->changed.NotifyAll();
  return {};
}

Status CoordinatorLink::Handle(const protocol::WithdrawTimestamp& message) {
  if (LocalTransaction* transaction = FindOwnTransaction(message.transaction_id)) {
    context_.transactions.GetChains().WithdrawProposal(*transaction);
  }
  return {};
}

Status CoordinatorLink::Handle(const protocol::Proceed& message) {
  LocalTransaction* transaction = FindOwnTransaction(message.transaction_id);
  if (transaction == nullptr) return {};
  // An ordered transaction keeps the timestamp with which it runs.
  if (!transaction->IsOrdered())
    context_.transactions.GetChains().RaiseTimestamp(*transaction, message.timestamp);
  transaction->policy = message.policy;
  transaction->lock_release = message.lock_release;
  transaction->changed.NotifyAll();
  context_.transactions.GetChains().PassLocksOn(*transaction);
  return {};
}

Status CoordinatorLink::Handle(const protocol::Cancel& message) {
  if (const auto entry = requests_.find(message.request_id); entry != requests_.end()) {
    entry->second->Cancel();
    requests_.erase(entry);
  }
  return {};
}

Status CoordinatorLink::Handle(const protocol::RollBackToCommand& message) {
  if (LocalTransaction* transaction = context_.transactions.Find(message.transaction_id)) {
    context_.transactions.RollBackToCommand(*transaction, message.command_id, message.keeps_locks);
  }
  return {};
}

Status CoordinatorLink::Handle(const protocol::Decide& message) {
  if (message.is_version_exact) {
    // The decision of a later member of its chain may have preceded this one.
    RecentWriters& writers = context_.snapshots.GetWriters();
    writers.RecordStatus(message.transaction_id, message.version - 1, /*is_in_flight=*/true);
    writers.RecordStatus(message.transaction_id, message.version, /*is_in_flight=*/false);
  }
  if (!message.reserves_rows) {
    context_.transactions.Decide({message.transaction_id, message.is_committed, message.version});
  } else if (auto holder = context_.transactions.AbortAndReserve(message.transaction_id)) {
    holder->owner.link_id = link_id_;
    const TransactionId age = holder->owner.age;
    reservations_.emplace(age, Reservation{.holder = std::move(holder)});
  }
  return {};
}

Status CoordinatorLink::Handle(const protocol::Probe& message) {
  context_.deadlock_detector.HandleProbe(message);
  return {};
}

Status CoordinatorLink::Handle(const protocol::ReserveRow& message) {
  Reservation& reservation = reservations_.emplace(message.age, Reservation())->second;
  reservation.holder = std::make_unique<LocalTransaction>(
      context_.environment.loop, kInvalidTransactionId, message.age, link_id_);
  reservation.holder->owner.is_reservation = true;
  LockRequest& request = reservation.holder->lock_request;
  request.mode = LockMode::kNoKeyUpdate;
  request.handle_result = [this, &request, request_id = message.request_id] {
    protocol::Response response{.request_id = request_id};
    if (request.result != LockResult::kGranted) {
      response.status = MakeError(sql_state::kDeadlockDetected, "deadlock detected");
    }
    SendReply(std::move(response));
  };
  if (context_.transactions.AcquireLock(message.key, request) == LockResult::kWaiting) {
    reservation.watch =
        std::make_unique<DeadlockDetector::Watch>(context_.deadlock_detector, request);
  } else {
    request.handle_result();
  }
  return {};
}

Status CoordinatorLink::Handle(const protocol::ReleaseRows& message) {
  ReleaseReservations(message.age);
  return {};
}

Status CoordinatorLink::Handle(const protocol::GetActivity& message) {
  GroupActivity activity = context_.transactions.CollectActivity();
  activity.lock_waits = context_.deadlock_detector.ListWaits();
  SendReply(
      protocol::Response{.request_id = message.request_id, .chunk = {.bytes = Encode(activity)}});
  return {};
}

Status CoordinatorLink::Handle(const protocol::MeasureStorage& message) {
  const KeyRange range = GetStorageRange(message.storage_id);
  RunBlockingCall(
      context_.scan_worker,
      [&store = context_.state.GetRowStore(), range,
       changes = context_.transactions.GetOverlay().SampleVersions(range)] {
        return store.EstimateSize(range, changes);
      },
      lifetime_.Guard([this, request_id = message.request_id](const Result<StorageSize>& size) {
        protocol::Response response{.request_id = request_id, .status = size.GetStatus()};
        if (size.IsOk()) response.chunk.bytes = Encode(*size);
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
