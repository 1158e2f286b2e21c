#include "coordinator/session/host/session_directory.h"

#include <algorithm>
#include <iterator>

#include "common/logging.h"

namespace snapshard {
namespace {

// Bounds what a flood of unauthenticated cancel requests can allocate. It applies to each target,
// so that a paused coordinator does not block the requests for the others.
constexpr size_t kMaxExchangeCount = 512;
constexpr size_t kMaxUnansweredSize = size_t{32} << 20;
constexpr Duration kNotificationReplyTimeout = std::chrono::seconds(5);
// How long a LISTEN or a NOTIFY waits for the first reply of a peer.
constexpr Duration kFirstReplyTimeout = std::chrono::seconds(2);
constexpr Duration kFirstReplyPollInterval = std::chrono::milliseconds(1);

// Without a role, this request has no effect and an empty reply.
bool IsMonitoringRequest(const SessionRequest& request) {
  return request.kind == SessionRequest::Kind::kGetSnapshot && !request.role_id &&
         !request.is_superuser;
}

}  // namespace

void SessionServerGroup::SetDirectory(uint16_t loop_index, SessionDirectory* directory) {
  const std::lock_guard lock(mutex_);
  directories_.at(loop_index) = directory;
}

bool SessionServerGroup::PostToDirectory(uint16_t loop_index,
                                         Function<void(SessionDirectory&)> callback) {
  const std::lock_guard lock(mutex_);
  if (directories_[loop_index] == nullptr) return false;
  directories_[loop_index]->GetLoop().Post(
      [this, loop_index, callback = std::move(callback)]() mutable {
        // Only this loop's thread writes the element, so it can read it without the lock.
        if (directories_[loop_index] != nullptr) callback(*directories_[loop_index]);
      });
  return true;
}

// A link that carries one request and its reply.
class SessionDirectory::Exchange final : public LinkHandler {
 public:
  // `on_event` gets each message, or nullopt when the link closes. It may destroy the exchange.
  using Callback = std::function<void(std::optional<std::string_view>)>;

  explicit Exchange(Callback on_event) : on_event_(std::move(on_event)) {}

  void HandleMessage(std::string_view message) override { Callback{on_event_}(message); }
  void HandleClose(const Status& /*reason*/) override { Callback{on_event_}(std::nullopt); }

  std::unique_ptr<Link> link;

 private:
  Callback on_event_;
};

SessionDirectory::SessionDirectory(NodeEnvironment& environment, SessionServerGroup& group,
                                   const SessionServerOptions& options,
                                   Function<SessionReply(const SessionRequest&)> handle_request)
    : environment_(environment),
      group_(group),
      options_(options),
      handle_request_(std::move(handle_request)) {
  group_.SetDirectory(options_.loop_index, this);
  environment_.network.Listen(Service::kCoordinator,
                              [this](std::unique_ptr<Link> link) { AcceptLink(std::move(link)); });
}

SessionDirectory::~SessionDirectory() {
  group_.SetDirectory(options_.loop_index, nullptr);
  environment_.network.Listen(Service::kCoordinator, [](std::unique_ptr<Link>) {});
}

Task<Result<SessionReply>> SessionDirectory::SendRequest(SessionRequest request) {
  struct Outcome {
    explicit Outcome(EventLoop& loop) : has_reply(loop) {}
    Condition has_reply;
    std::optional<SessionReply> reply;
  };
  const auto outcome = std::make_shared<Outcome>(GetLoop());
  const uint64_t call_id = StartCall([outcome](SessionReply reply) {
    outcome->reply = std::move(reply);
    outcome->has_reply.NotifyAll();
  });
  const uint16_t target_index = SessionAddress::FromProcessId(request.process_id).coordinator_index;
  for (const uint16_t index : options_.get_coordinator_indexes()) {
    if (!request.IsForAllLoops() && index != target_index) continue;
    if (index == environment_.node_id.index) {
      QueryLocalLoops(call_id, request);
    } else {
      QueryCoordinator(call_id, index, request);
    }
  }
  AddReply(call_id, {});
  while (!outcome->reply) co_await outcome->has_reply.Wait();
  co_return *std::move(outcome->reply);
}

bool SessionDirectory::NotificationLink::IsFull() const {
  return exchange != nullptr && unanswered_size > kMaxUnansweredSize;
}

bool SessionDirectory::NotificationLink::IsStalled(TimePoint now) const {
  return IsFull() && now - progress_time > kNotificationReplyTimeout;
}

bool SessionDirectory::HasNotificationBacklog() {
  return std::ranges::any_of(notification_links_, [&](const auto& entry) {
    return entry.second.IsFull() && !entry.second.IsStalled(GetLoop().GetTime());
  });
}

void SessionDirectory::SendNotifications(uint16_t peer_index, const SessionRequest& request) {
  size_t size = sizeof(request);
  for (const auto& [channel, payload] : request.notifications)
    size += channel.size() + payload.size();
  NotificationLink& peer = notification_links_[peer_index];
  if (peer.unanswered_sizes.empty()) peer.progress_time = GetLoop().GetTime();
  if (peer.exchange == nullptr || peer.IsStalled(GetLoop().GetTime())) {
    const bool has_lost_requests = !peer.unanswered_sizes.empty();
    peer = {.progress_time = GetLoop().GetTime()};
    peer.exchange =
        std::make_unique<Exchange>([this, &peer](std::optional<std::string_view> reply) {
          if (reply && !peer.unanswered_sizes.empty()) {
            peer.has_reply = true;
            peer.progress_time = GetLoop().GetTime();
            peer.unanswered_size -= peer.unanswered_sizes.front();
            peer.unanswered_sizes.pop_front();
          } else {
            peer.exchange = nullptr;
          }
        });
    peer.exchange->link =
        environment_.network.Connect({.role = NodeRole::kCoordinator, .index = peer_index},
                                     Service::kCoordinator, *peer.exchange);
    if (has_lost_requests) {
      peer.unanswered_sizes.push_back(0);
      peer.exchange->link->Send(SessionRequest{.kind = SessionRequest::Kind::kNotify});
    }
  }
  peer.unanswered_size += peer.unanswered_sizes.emplace_back(size);
  peer.exchange->link->Send(request);
}

Task<> SessionDirectory::OpenNotificationLinks() {
  if (!link_deadline_) {
    link_deadline_ = GetLoop().GetTime() + kFirstReplyTimeout;
    // No session can listen on a channel without a name.
    const SessionRequest request{.kind = SessionRequest::Kind::kNotify,
                                 .notifications = {Notification()}};
    for (const uint16_t index : options_.get_coordinator_indexes()) {
      if (index != environment_.node_id.index) SendNotifications(index, request);
    }
  }
  const auto is_opening = [](const auto& entry) {
    return entry.second.exchange != nullptr && !entry.second.has_reply;
  };
  while (GetLoop().GetTime() < *link_deadline_ &&
         std::ranges::any_of(notification_links_, is_opening))
    co_await Sleep(GetLoop(), kFirstReplyPollInterval);
}

void SessionDirectory::PublishNotifications(const SessionRequest& request) {
  const auto indexes =
      std::make_shared<const std::vector<uint16_t>>(options_.get_coordinator_indexes());
  for (const uint16_t index : *indexes) {
    if (index != environment_.node_id.index) SendNotifications(index, request);
  }
  const auto shared_request = std::make_shared<const SessionRequest>(request);
  for (uint16_t index = 0; index < group_.GetLoopCount(); ++index)
    group_.PostToDirectory(index, [shared_request, indexes](SessionDirectory& target) {
      target.handle_request_(*shared_request);
      target.CloseUnknownPeerLinks(*indexes);
    });
}

// Such a peer has not received the notifications. It disconnects its listeners when its link
// closes.
void SessionDirectory::CloseUnknownPeerLinks(const std::vector<uint16_t>& notified_indexes) {
  std::erase_if(monitoring_exchange_ids_, [&](const auto& entry) {
    const auto& [index, exchange_ids] = entry;
    if (exchange_ids.empty() || std::ranges::count(notified_indexes, index) > 0) return false;
    LogWarning("cannot send notifications to coordinator-{}: update cluster.toml and reload",
               index);
    for (const uint64_t id : exchange_ids) exchanges_.erase(id);
    return true;
  });
}

Task<> SessionDirectory::StartMonitoringPeers() {
  if (monitor_timer_ == nullptr) {
    monitor_timer_ = GetLoop().CreateTimer([this] { ConnectPeerMonitors(); });
    ConnectPeerMonitors();
  }
  for (auto& [index, peer] : peer_monitors_) {
    while (!peer.is_reachable && GetLoop().GetTime() < peer.start_time + kFirstReplyTimeout)
      co_await Sleep(GetLoop(), kFirstReplyPollInterval);
    // A later reply then disconnects the listeners.
    if (!peer.is_reachable) peer.is_reachable = false;
  }
}

void SessionDirectory::ConnectPeerMonitors() {
  constexpr Duration kReconnectionInterval = std::chrono::milliseconds(250);
  for (const uint16_t index : options_.get_coordinator_indexes()) {
    if (index == environment_.node_id.index) continue;
    PeerMonitor& peer = peer_monitors_[index];
    if (peer.exchange != nullptr) continue;
    peer.start_time = GetLoop().GetTime();
    peer.exchange =
        std::make_unique<Exchange>([this, &peer](std::optional<std::string_view> reply) {
          if (std::exchange(peer.is_reachable, reply.has_value()) == !reply)
            handle_request_({.kind = SessionRequest::Kind::kNotify});
          if (!reply) peer.exchange = nullptr;
        });
    peer.exchange->link = environment_.network.Connect(
        {.role = NodeRole::kCoordinator, .index = index}, Service::kCoordinator, *peer.exchange);
    // See IsMonitoringRequest().
    peer.exchange->link->Send(SessionRequest{.kind = SessionRequest::Kind::kGetSnapshot});
  }
  monitor_timer_->Start(kReconnectionInterval);
}

// The caller adds one empty reply after it has sent all requests.
uint64_t SessionDirectory::StartCall(Function<void(SessionReply)> on_reply) {
  calls_.emplace(next_id_, Call{.missing_reply_count = 1, .on_reply = std::move(on_reply)});
  return next_id_++;
}

void SessionDirectory::QueryLocalLoops(uint64_t call_id, const SessionRequest& request) {
  const auto answer = [call_id, request,
                       origin_index = options_.loop_index](SessionDirectory& target) {
    target.group_.PostToDirectory(origin_index, [call_id, reply = target.handle_request_(request)](
                                                    SessionDirectory& origin) mutable {
      origin.AddReply(call_id, std::move(reply));
    });
  };
  const uint16_t target_index = SessionAddress::FromProcessId(request.process_id).loop_index;
  for (uint16_t index = 0; index < group_.GetLoopCount(); ++index) {
    if (!request.IsForAllLoops() && index != target_index) continue;
    if (group_.PostToDirectory(index, answer)) ++calls_.at(call_id).missing_reply_count;
  }
}

void SessionDirectory::QueryCoordinator(uint64_t call_id, uint16_t coordinator_index,
                                        const SessionRequest& request) {
  const SessionReply failure{.unreachable_coordinators = {coordinator_index}};
  ++calls_.at(call_id).missing_reply_count;
  size_t& exchange_count = outgoing_exchange_counts_[coordinator_index];
  if (exchange_count >= kMaxExchangeCount) return AddReply(call_id, failure);

  ++exchange_count;
  const uint64_t exchange_id = next_id_++;
  auto exchange = std::make_unique<Exchange>([=, this](std::optional<std::string_view> message) {
    Result<SessionReply> reply = Decode<SessionReply>(message.value_or(""));
    exchanges_.erase(exchange_id);
    --outgoing_exchange_counts_[coordinator_index];
    AddReply(call_id, reply.IsOk() ? *std::move(reply) : failure);
  });
  exchange->link =
      environment_.network.Connect({.role = NodeRole::kCoordinator, .index = coordinator_index},
                                   Service::kCoordinator, *exchange);
  exchange->link->Send(request);
  exchanges_.emplace(exchange_id, std::move(exchange));
}

void SessionDirectory::AddReply(uint64_t call_id, SessionReply reply) {
  Call& call = calls_.at(call_id);
  call.reply.is_signaled |= reply.is_signaled;
  call.reply.is_denied |= reply.is_denied;
  call.reply.session_count += reply.session_count;
  if (reply.snapshot) call.reply.snapshot = std::move(reply.snapshot);
  MergeStatementTotals(std::move(reply.statements), call.reply.statements);
  sql::MergeAccessCounts(reply.accesses, call.reply.accesses);
  std::ranges::move(reply.sessions, std::back_inserter(call.reply.sessions));
  std::ranges::copy(reply.unreachable_coordinators,
                    std::back_inserter(call.reply.unreachable_coordinators));
  if (--call.missing_reply_count > 0) return;
  Call finished_call = std::move(calls_.extract(call_id).mapped());
  finished_call.on_reply(std::move(finished_call.reply));
}

void SessionDirectory::AcceptLink(std::unique_ptr<Link> link) {
  const uint64_t exchange_id = next_id_++;
  const uint16_t peer_index = link->GetPeer().index;
  const auto is_publisher = std::make_shared<bool>(false);
  auto exchange = std::make_unique<Exchange>([=, this](std::optional<std::string_view> message) {
    const Result<SessionRequest> request = Decode<SessionRequest>(message.value_or(""));
    if (request.IsOk()) {
      *is_publisher = request->kind == SessionRequest::Kind::kNotify;
      if (IsMonitoringRequest(*request)) monitoring_exchange_ids_[peer_index].insert(exchange_id);
      ServeRequest(exchange_id, *request);
    } else {
      exchanges_.erase(exchange_id);
      if (const auto ids = monitoring_exchange_ids_.find(peer_index);
          ids != monitoring_exchange_ids_.end())
        ids->second.erase(exchange_id);
      if (*is_publisher) ServeRequest(exchange_id, {.kind = SessionRequest::Kind::kNotify});
    }
  });
  link->SetHandler(*exchange);
  exchange->link = std::move(link);
  exchanges_.emplace(exchange_id, std::move(exchange));
}

void SessionDirectory::ServeRequest(uint64_t exchange_id, const SessionRequest& request) {
  const uint64_t call_id = StartCall([this, exchange_id](const SessionReply& reply) {
    const auto exchange = exchanges_.find(exchange_id);
    if (exchange != exchanges_.end()) exchange->second->link->Send(reply);
  });
  QueryLocalLoops(call_id, request);
  AddReply(call_id, {});
}

}  // namespace snapshard
