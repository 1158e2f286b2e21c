#include "coordinator/transaction/group_client.h"

#include <algorithm>

#include "common/logging.h"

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
constexpr size_t kMaxCachedFragmentCount = 4096;
constexpr size_t kMaxCachedFragmentSize = size_t{4} << 20;
// A primary holds one copy of a dependency for all of its links.
constexpr size_t kMaxCachedDependencySize = size_t{16} << 20;

}  // namespace

void GroupCall::Start() {
  if (client_->is_open_ && !(client_->is_draining_ && AwaitsHandover()))
    return client_->Dispatch(*this);
  queue_time_ = client_->environment_.loop.GetTime();
  client_->queued_calls_.push_back(*this);
}

void GroupCall::Finish() {
  if (request_id_ != 0) client_->sent_calls_.erase(std::exchange(request_id_, 0));
  unlink();
}

void GroupCall::Cancel() {
  if (request_id_ != 0) client_->Send(data_protocol::Cancel{request_id_});
  Finish();
}

GroupClient::GroupClient(NodeEnvironment& environment, GroupId group,
                         const HistoryTransition& history,
                         Function<void(const data_protocol::Probe&)> handle_probe)
    : environment_(environment),
      history_(history),
      handle_probe_(std::move(handle_probe)),
      route_{.group = group},
      outage_start_time_(environment.loop.GetTime()),
      timer_(environment.loop.CreateTimer([this] { HandleTimer(); })) {
  timer_->Start(kMaxReconnectDelay);
}

void GroupClient::SetActive(bool is_active) {
  if (std::exchange(is_active_, is_active) != is_active) Reconnect();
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

void GroupClient::Dispatch(GroupCall& call) {
  contention_history_.RecordRequest();
  call.request_id_ = next_request_id_++;
  sent_calls_.emplace(call.request_id_, &call);
  call.SendRequest();
}

void GroupClient::Connect() {
  if (!is_active_ || route_.term == 0) return;
  const NodeId primary{NodeRole::kData, route_.group, route_.member_index};
  link_ = environment_.network.Connect(primary, Service::kData, *this);
  link_->Send(data_protocol::Request(data_protocol::Open{route_.term, history_}));
  sent_history_id_ = history_.history_id;
}

void GroupClient::Disconnect() {
  link_.reset();
  if (!std::exchange(is_open_, false)) return;
  ++link_epoch_;
  copy_tracker_.RecordDisconnection();
  outage_start_time_ = environment_.loop.GetTime();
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
}

void GroupClient::HandleTimer() {
  if (is_open_) return DispatchQueuedCalls();
  const TimePoint now = environment_.loop.GetTime();
  timer_->Start(std::clamp((now - outage_start_time_) / 8, kMinReconnectDelay, kMaxReconnectDelay));
  if (link_ == nullptr) Connect();

  // No link opens to an inactive group. Its timeout is positive, because a call can start again.
  const Duration timeout = is_active_ ? kTimeout : kMinReconnectDelay;
  while (!queued_calls_.empty() && now - queued_calls_.front().queue_time_ >= timeout) {
    GroupCall& call = queued_calls_.front();
    call.Finish();
    call.HandleFailure(is_active_ ? MakeError(sql_state::kCannotConnectNow,
                                              "group {} has had no reachable primary for {} s",
                                              route_.group, kTimeout.count())
                                  : MakeError(sql_state::kCannotConnectNow,
                                              "group {} has been removed", route_.group));
  }
}

void GroupClient::HandleOpened(const data_protocol::Opened& opened) {
  copy_tracker_.SetStandbyWait(std::chrono::milliseconds(opened.second_standby_wait_ms));
  is_open_ = true;
  opened_term_ = route_.term;
  if (!recovery_time_) recovery_time_ = environment_.loop.GetTime();
  timer_->Cancel();
  for (const auto& decision : std::exchange(queued_decisions_, {})) Send(decision);
  DispatchQueuedCalls();
}

void GroupClient::DispatchQueuedCalls() {
  is_draining_ = false;
  while (!queued_calls_.empty()) {
    GroupCall& call = queued_calls_.front();
    queued_calls_.pop_front();
    Dispatch(call);
  }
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
