#include "coordinator/transaction/group_client.h"

#include <algorithm>

#include "common/logging.h"
#include "coordinator/transaction/group_metrics.h"

namespace snapshard::coordinator {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinReconnectDelay = 10ms;
constexpr Duration kMaxReconnectDelay = 250ms;
// A new primary may need a while to accept links. One that had accepted a link only has to accept
// another, and a silent link has already taken 2 s to close.
constexpr Duration kNewPrimaryTimeout = 1s;
constexpr Duration kReconnectTimeout = 250ms;
// A primary that has drained for this long has given up its handover.
constexpr Duration kDrainTimeout = 500ms;
// A transaction that has run for this long, such as a report, is worth waiting for a group.
constexpr Duration kLongTransactionDuration = 1s;
constexpr size_t kMaxCachedFragmentCount = 4096;
constexpr size_t kMaxCachedFragmentSize = size_t{4} << 20;
// A primary holds one copy of a dependency for all of its links.
constexpr size_t kMaxCachedDependencySize = size_t{16} << 20;

}  // namespace

void GroupCall::Start() {
  using enum TransactionAdmission::State;
  if (admission_ == nullptr || admission_->state_ == kAdmitted) return client_->SubmitCall(*this);
  if (admission_->state_ == kWaiting) return admission_->later_calls_.push_back(*this);
  const TimePoint now = client_->GetLoop().GetTime();
  if (!client_->is_open_ || (client_->admission_queue_.empty() &&
                             (client_->is_draining_ || client_->queued_calls_.empty()) &&
                             !client_->send_window_.IsFull(now))) {
    admission_->state_ = kAdmitted;
    return client_->SubmitCall(*this);
  }
  admission_->state_ = kWaiting;
  admission_->first_call_ = this;
  queue_time_ = now;
  client_->admission_queue_.push_back(*this);
  client_->RequestAcknowledgement();
}

bool GroupCall::AwaitsAdmission() const {
  return admission_ != nullptr && admission_->state_ == TransactionAdmission::State::kWaiting;
}

void GroupCall::Finish() {
  if (request_id_ != 0) client_->sent_calls_.erase(std::exchange(request_id_, 0));
  unlink();
  if (admission_ == nullptr || admission_->first_call_ != this) return;
  admission_->first_call_ = nullptr;
  admission_->admit_call_.Schedule();
}

void GroupCall::Cancel() {
  if (request_id_ != 0) client_->Send(data_protocol::Cancel{request_id_});
  Finish();
}

void TransactionAdmission::Admit() {
  state_ = State::kAdmitted;
  if (first_call_ != nullptr) {
    first_call_->unlink();
    later_calls_.push_front(*std::exchange(first_call_, nullptr));
  }
  while (!later_calls_.empty()) {
    GroupCall& call = later_calls_.front();
    later_calls_.pop_front();
    call.client_->SubmitCall(call);
  }
}

GroupClient::GroupClient(NodeEnvironment& environment, GroupId group,
                         const HistoryTransition& history, const SendWindowOptions& window_options,
                         Function<void(const data_protocol::Probe&)> handle_probe)
    : environment_(environment),
      history_(history),
      handle_probe_(std::move(handle_probe)),
      route_{.group = group},
      outage_start_time_(environment.loop.GetTime()),
      timer_(environment.loop.CreateTimer([this] { HandleTimer(); })),
      send_window_(window_options, environment.group_count) {
  timer_->Start(kMaxReconnectDelay);
}

void GroupClient::SetActive(bool is_active) {
  if (std::exchange(is_active_, is_active) == is_active) return;
  link_loss_time_ = environment_.loop.GetTime();
  Reconnect();
}

void GroupClient::SetRoute(const session_protocol::Route& route) {
  if (route.term <= route_.term) return;
  route_ = route;
  Reconnect();
}

void GroupClient::Reconnect() {
  Disconnect();
  outage_start_time_ = environment_.loop.GetTime();
  unreachable_time_ = outage_start_time_ + kNewPrimaryTimeout;
  Connect();
}

bool GroupClient::IsUnreachable() const {
  return is_active_ && !is_open_ && route_.term != 0 &&
         environment_.loop.GetTime() >= unreachable_time_;
}

void GroupClient::Send(const data_protocol::Request& request) {
  if (!is_open_) return;
  if (std::exchange(sent_history_id_, history_.history_id) != history_.history_id) {
    link_->Send(data_protocol::Request(data_protocol::SetHistory{history_}));
  }
  link_->Send(request);
}

void GroupClient::SendDecision(const data_protocol::Decide& decision) {
  if (is_open_) return Send(decision);
  // A ReleaseRows could be dropped before the reservation exists.
  queued_decisions_.emplace_back(decision).reserves_rows = false;
}

void GroupClient::DefineFragment(const FragmentCode& code) {
  if (sent_fragment_ids_.contains(code.id)) return;
  if (sent_fragment_ids_.size() >= kMaxCachedFragmentCount ||
      sent_fragment_size_ >= kMaxCachedFragmentSize ||
      sent_dependency_size_ >= kMaxCachedDependencySize) {
    Send(data_protocol::ClearFragments{});
    sent_fragment_ids_.clear();
    sent_fragment_size_ = sent_dependency_size_ = 0;
  }
  for (const auto& dependency : code.dependencies) {
    if (!sent_fragment_ids_.insert(dependency->id).second) continue;
    Send(data_protocol::DefineFragment{dependency->id, dependency->bytes});
    sent_dependency_size_ += dependency->bytes.size();
  }
  Send(data_protocol::DefineFragment{code.id, code.bytes});
  sent_fragment_ids_.insert(code.id);
  sent_fragment_size_ += code.bytes.size();
}

void GroupClient::SubmitCall(GroupCall& call) {
  const bool holds_calls = is_draining_ || !queued_calls_.empty();
  if (is_open_ && !(holds_calls && call.AwaitsHandover())) return Dispatch(call);
  call.queue_time_ = environment_.loop.GetTime();
  queued_calls_.push_back(call);
  if (IsFailingFast(call, call.queue_time_)) failure_call_.Schedule();
}

data_protocol::RequestId GroupClient::AllocateRequestId() {
  send_window_.RecordRequest(environment_.loop.GetTime(), next_request_id_);
  return next_request_id_++;
}

void GroupClient::AdmitTransactions() {
  // One pass over the queued calls serves all the replies of this turn.
  if (is_open_ && !is_draining_ && !queued_calls_.empty()) return timer_->Start(Duration::zero());
  while (!admission_queue_.empty()) {
    const TimePoint now = environment_.loop.GetTime();
    if (is_open_ && send_window_.IsFull(now)) return RequestAcknowledgement();
    const GroupCall& call = admission_queue_.front();
    RecordGroupAdmissionWait(route_.group, now - call.queue_time_);
    call.admission_->Admit();
  }
}

// All outstanding requests may be waiting for locks.
void GroupClient::RequestAcknowledgement() {
  if (ping_id_ != 0) return;
  ping_id_ = AllocateRequestId();
  Send(data_protocol::ConfirmRelease{ping_id_});
}

void GroupClient::HandleAcknowledgement(data_protocol::RequestId request_id) {
  if (const auto delay = send_window_.RecordReply(environment_.loop.GetTime(), request_id))
    RecordGroupDelay(route_.group, *delay);
  if (request_id == ping_id_) ping_id_ = 0;
  AdmitTransactions();
}

void GroupClient::Dispatch(GroupCall& call) {
  contention_history_.RecordRequest();
  call.request_id_ = AllocateRequestId();
  sent_calls_.emplace(call.request_id_, &call);
  call.SendRequest();
}

void GroupClient::Connect() {
  if (!is_active_ || route_.term == 0) return;
  const NodeId primary{NodeRole::kData, route_.group, route_.member_index};
  connect_time_ = environment_.loop.GetTime();
  link_ = environment_.network.Connect(primary, Service::kData, *this);
  link_->Send(data_protocol::Request(data_protocol::Open{route_.term, history_}));
  sent_history_id_ = history_.history_id;
}

void GroupClient::Disconnect() {
  link_.reset();
  if (!std::exchange(is_open_, false)) return;
  ++link_epoch_;
  copy_tracker_.RecordDisconnection();
  outage_start_time_ = link_loss_time_ = environment_.loop.GetTime();
  unreachable_time_ = outage_start_time_ + kReconnectTimeout;
  if (!HasSteppedDown(opened_term_)) recovery_time_.reset();
  timer_->Start(kMinReconnectDelay);
  sent_fragment_ids_.clear();
  sent_fragment_size_ = sent_dependency_size_ = 0;

  const Status status = MakeError(sql_state::kSerializationFailure,
                                  "lost the connection to the primary of group {}", route_.group);
  std::vector<std::pair<data_protocol::RequestId, GroupCall*>> calls(sent_calls_.begin(),
                                                                     sent_calls_.end());
  std::ranges::sort(calls);
  for (const auto& [request_id, call] : calls) {
    call->Finish();
    call->HandleFailure(status);
  }
  ping_id_ = 0;
  AdmitTransactions();
}

void GroupClient::HandleTimer() {
  if (is_open_) return DispatchQueuedCalls();
  const TimePoint now = environment_.loop.GetTime();
  timer_->Start(std::clamp((now - outage_start_time_) / 8, kMinReconnectDelay, kMaxReconnectDelay));
  if (link_ == nullptr) Connect();
  FailOverdueCalls();
}

bool GroupClient::IsFailingFast(const GroupCall& call, TimePoint now) const {
  return is_active_ && !is_open_ && now - link_loss_time_ >= kOutageTimeout &&
         call.admission_ != nullptr &&
         link_loss_time_ - call.admission_->start_time_ < kLongTransactionDuration;
}

void GroupClient::FailOverdueCalls() {
  const TimePoint now = environment_.loop.GetTime();
  // No link opens to an inactive group. Its timeout is positive, because a call can start again.
  const Duration timeout = is_active_ ? kTimeout : kMinReconnectDelay;
  GroupCallList overdue_calls;
  for (auto entry = queued_calls_.begin(); !is_open_ && entry != queued_calls_.end();) {
    GroupCall& call = *entry++;
    if (now - call.queue_time_ < timeout && !IsFailingFast(call, now)) continue;
    call.unlink();
    overdue_calls.push_back(call);
  }
  while (!overdue_calls.empty()) {
    GroupCall& call = overdue_calls.front();
    call.Finish();
    call.HandleFailure(is_active_ ? MakeError(sql_state::kCannotConnectNow,
                                              "group {} has had no reachable primary for {} s",
                                              route_.group, (now - link_loss_time_) / 1s)
                                  : MakeError(sql_state::kCannotConnectNow,
                                              "group {} has been removed", route_.group));
  }
}

void GroupClient::HandleOpened(const data_protocol::Opened& opened) {
  copy_tracker_.SetStandbyWait(std::chrono::milliseconds(opened.second_standby_wait_ms));
  is_open_ = true;
  opened_term_ = route_.term;
  send_window_.Reset(environment_.loop.GetTime() - connect_time_);
  if (!recovery_time_) recovery_time_ = environment_.loop.GetTime();
  timer_->Cancel();
  for (const auto& decision : std::exchange(queued_decisions_, {})) Send(decision);
  DispatchQueuedCalls();
}

void GroupClient::DispatchQueuedCalls() {
  is_draining_ = false;
  const TimePoint now = environment_.loop.GetTime();
  GroupCallList calls;
  calls.swap(queued_calls_);
  while (!calls.empty()) {
    GroupCall& call = calls.front();
    calls.pop_front();
    // Once a transaction has a request on the link, its other calls follow at once.
    if (call.AwaitsHandover() && (!queued_calls_.empty() || send_window_.IsFull(now))) {
      queued_calls_.push_back(call);
    } else {
      Dispatch(call);
    }
  }
  if (!queued_calls_.empty()) return RequestAcknowledgement();
  AdmitTransactions();
}

void GroupClient::HandleMessage(std::string_view message) {
  auto reply = Decode<data_protocol::Reply>(message);
  if (!reply.IsOk()) {
    LogWarning("bad reply from group {}: {}", route_.group, reply.GetStatus().ToString());
    return Disconnect();
  }
  // An unknown request ID belongs to a cancelled call.
  const auto find_call = [&](data_protocol::RequestId request_id) {
    const auto entry = sent_calls_.find(request_id);
    return entry == sent_calls_.end() ? nullptr : entry->second;
  };
  std::visit(Overloaded{
                 [&](data_protocol::Response& response) {
                   copy_tracker_.RecordVote(response.vote_index);
                   if (response.IsLarge()) {
                     Send(data_protocol::AcknowledgeResponse{response.chunk.bytes.size()});
                   }
                   if (auto* call = find_call(response.request_id)) call->HandleResponse(response);
                   HandleAcknowledgement(response.request_id);
                 },
                 [&](data_protocol::SnapshotMiss miss) {
                   if (auto* call = find_call(miss.request_id)) call->HandleSnapshotMiss();
                 },
                 [&](const data_protocol::StatusQuery& query) {
                   if (auto* call = find_call(query.request_id)) call->HandleStatusQuery(query);
                 },
                 [&](const data_protocol::Probe& probe) { handle_probe_(probe); },
                 [&](data_protocol::RowContended notice) {
                   if (notice.locking_request_count > 0) contention_history_.RecordTrial();
                   if (auto* call = find_call(notice.request_id)) call->HandleContention(notice);
                 },
                 [&](data_protocol::TimestampProposal proposal) {
                   if (auto* call = find_call(proposal.request_id))
                     call->HandleTimestampProposal(proposal.timestamp);
                 },
                 [&](data_protocol::FragmentFinished notice) {
                   if (auto* call = find_call(notice.request_id))
                     call->HandleFragmentFinished(notice.timestamp);
                 },
                 [&](data_protocol::Opened opened) { HandleOpened(opened); },
                 [&](data_protocol::Demoted) { demoted_term_ = route_.term; },
                 [&](data_protocol::Draining) {
                   is_draining_ = is_open_;
                   if (is_draining_) timer_->Start(kDrainTimeout);
                 },
                 [&](data_protocol::CopyNotice notice) {
                   copy_tracker_.RecordCopies(notice.synchronous_index);
                 },
             },
             *reply);
}

void GroupClient::HandleClose(const Status& /*reason*/) { Disconnect(); }

}  // namespace snapshard::coordinator
