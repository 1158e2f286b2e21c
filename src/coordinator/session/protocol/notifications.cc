// LISTEN and NOTIFY.

#include <algorithm>
#include <map>

#include "coordinator/session/protocol/session.h"
#include "runtime/computation_scheduler.h"

namespace snapshard {

Task<> Session::PrepareChannelCommands() {
  using sql::ast::ChannelCommand;
  const auto has_command = [&](ChannelCommand::Kind kind) {
    const auto& commands = state_.block.GetChannelCommands().GetCommands();
    return std::ranges::find(commands, kind, &ChannelCommand::kind) != commands.end();
  };
  SessionDirectory& directory = state_.host.GetDirectory();
  if (has_command(ChannelCommand::Kind::kListen)) co_await directory.StartMonitoringPeers();
  if (has_command(ChannelCommand::Kind::kNotify)) co_await directory.OpenNotificationLinks();
}

void Session::ApplyChannelCommands(bool is_outcome_known) {
  using enum sql::ast::ChannelCommand::Kind;
  SessionRequest request{.kind = SessionRequest::Kind::kNotify,
                         .process_id = state_.identity.process_id,
                         .database_id = state_.block.GetDatabaseId()};
  // Only the last command of a channel counts, so UNLISTEN and LISTEN keep its notifications.
  std::map<std::string, bool> is_listening_by_channel;
  bool removes_other_channels = false;
  for (const auto& [kind, channel, payload] : state_.block.GetChannelCommands().GetCommands()) {
    if (!is_outcome_known) {
      // A request without notifications reports a possible loss to all listeners.
      if (kind == kNotify) return state_.host.GetDirectory().PublishNotifications(request);
    } else if (kind == kUnlisten && channel.empty()) {
      is_listening_by_channel.clear();
      removes_other_channels = true;
    } else if (kind != kNotify) {
      is_listening_by_channel[channel] = kind == kListen;
    } else {
      request.notifications.push_back({channel, payload});
    }
  }
  if (removes_other_channels) {
    for (const auto& [database_id, channel] : listener_.GetChannels())
      is_listening_by_channel.emplace(channel, false);
  }
  for (const auto& [channel, is_listening] : is_listening_by_channel) {
    if (is_listening) {
      listener_.AddChannel({request.database_id, channel});
    } else {
      listener_.RemoveChannel({request.database_id, channel});
    }
  }
  if (request.notifications.empty()) return;
  state_.host.GetDirectory().PublishNotifications(request);
  has_published_notifications_ = true;
}

Task<> Session::WaitForNotificationBacklog() {
  constexpr Duration kPollInterval = std::chrono::milliseconds(10);
  while (state_.connection.IsOpen() && state_.host.GetDirectory().HasNotificationBacklog())
    co_await Sleep(state_.host.GetLoop(), kPollInterval);
}

bool Session::IsIdle() const { return state_.block.GetState() == TransactionBlock::State::kIdle; }

size_t Session::SendNotifications() {
  if (!is_waiting_for_message_ || !IsIdle() || !state_.connection.IsOpen() ||
      state_.connection.IsCongested())
    return 0;
  const size_t size = listener_.TakeNotifications(GetOutput(), ClientConnection::kOutputWindowSize);
  state_.connection.Flush();
  return size;
}

void Session::Disconnect(const Error& reason) {
  if (state_.connection.IsOpen()) state_.Terminate(reason);
}

Task<> Session::SendUndeliveredNotifications() {
  // Later notifications do not delay it further.
  const size_t total_size = listener_.GetUndeliveredSize();
  for (size_t size = 0; size < total_size && listener_.GetUndeliveredSize() > 0;) {
    state_.StartClientTimeout();
    co_await state_.connection.DrainOutput();
    state_.StopClientTimeout();
    co_await state_.host.GetLoop().GetComputationScheduler().Yield();
    size += listener_.TakeNotifications(GetOutput(), ClientConnection::kOutputWindowSize);
  }
}

Task<> Session::SendPostponedReadyForQuery() {
  co_await SendUndeliveredNotifications();
  pgwire::WriteReadyForQuery(GetOutput(), pgwire::TransactionIndicator::kIdle);
  state_.connection.Flush();
}

}  // namespace snapshard
