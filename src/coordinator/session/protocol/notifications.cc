// LISTEN and NOTIFY.

#include "coordinator/session/protocol/session.h"
#include "pgwire/message_reader.h"

namespace snapshard {
namespace {

// Returns those of the NotificationResponse `messages` whose channel is in `channels`.
std::string SelectNotifications(std::string_view messages, const std::set<std::string>& channels) {
  std::string selected;
  while (!messages.empty()) {
    const pgwire::Message message = **pgwire::PeekMessage(messages, messages.size());
    pgwire::MessageReader reader(message.body);
    reader.ReadInteger<int32_t>();
    if (channels.contains(std::string(reader.ReadString())))
      selected += messages.substr(0, message.GetFramedSize());
    messages.remove_prefix(message.GetFramedSize());
  }
  return selected;
}

}  // namespace

void Session::ApplyChannelCommands(bool is_outcome_known) {
  using enum sql::ast::ChannelCommand::Kind;
  SessionRequest request{.kind = SessionRequest::Kind::kNotify,
                         .process_id = state_.identity.process_id,
                         .database_id = state_.block.GetDatabaseId()};
  std::set<std::pair<std::string_view, std::string_view>> sent_notifications;
  for (const auto& [kind, channel, payload] : state_.block.GetChannelCommands().GetCommands()) {
    if (!is_outcome_known) {
      // A request without notifications reports a possible loss to all listeners.
      if (kind == kNotify) return state_.host.GetDirectory().PublishNotifications(request);
      continue;
    }
    if (kind == kListen) channels_.insert(channel);
    if (kind == kUnlisten) channels_.erase(channel);
    if (kind == kUnlisten && channel.empty()) channels_.clear();
    if (kind == kNotify && sent_notifications.emplace(channel, payload).second)
      request.notifications.push_back({channel, payload});
  }
  queued_notifications_ = SelectNotifications(queued_notifications_, channels_);
  if (!channels_.empty()) state_.host.GetDirectory().StartMonitoringPeers();
  if (!request.notifications.empty()) state_.host.GetDirectory().PublishNotifications(request);
}

void Session::ReceiveNotifications(const SessionRequest& request) {
  if (channels_.empty() || !state_.connection.IsOpen()) return;
  if (request.notifications.empty()) {
    channels_.clear();
    state_.Terminate(MakeError(sql_state::kAdminShutdown,
                               "terminating connection because notifications from another "
                               "coordinator may have been lost"));
    return;
  }
  if (request.database_id != state_.block.GetDatabaseId()) return;
  for (const auto& [channel, payload] : request.notifications) {
    if (channels_.contains(channel))
      pgwire::WriteNotification(queued_notifications_, request.process_id, channel, payload);
  }
  if (queued_notifications_.size() > 2 * ChannelCommands::kMaxTotalSize) {
    channels_.clear();
    state_.Terminate(MakeError(
        sql_state::kProgramLimitExceeded,
        "terminating connection because it has over {} bytes of undelivered notifications",
        2 * ChannelCommands::kMaxTotalSize));
  } else {
    SendQueuedNotifications();
  }
}

void Session::SendQueuedNotifications() {
  if (queued_notifications_.empty() || !is_waiting_for_message_ || !state_.connection.IsOpen() ||
      state_.block.GetState() != TransactionBlock::State::kIdle ||
      state_.connection.GetStream().GetQueuedSize() >= ChannelCommands::kMaxTotalSize)
    return;
  GetOutput() += std::exchange(queued_notifications_, {});
  state_.connection.Flush();
}

}  // namespace snapshard
