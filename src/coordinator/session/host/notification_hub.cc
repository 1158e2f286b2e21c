#include "coordinator/session/host/notification_hub.h"

#include <chrono>
#include <string_view>

#include "pgwire/backend_messages.h"

namespace snapshard {
namespace {

constexpr size_t kMessageOverhead = 64;  // Of a stored message, besides its bytes.
constexpr size_t kMaxUndeliveredSize = size_t{32} << 20;
constexpr size_t kMaxIdleUndeliveredSize = size_t{48} << 20;

}  // namespace

NotificationHub::NotificationHub(EventLoop& loop)
    : loop_(loop), delivery_task_(DeliverNotifications()) {
  delivery_task_.Start();
}

void NotificationHub::Publish(const SessionRequest& request) {
  if (listeners_.empty()) return;
  const auto disconnect = [](Listener& listener, const Error& reason) {
    listener.RemoveAllChannels();
    listener.handler_.Disconnect(reason);
  };
  if (request.notifications.empty()) {
    const Error reason = MakeError(sql_state::kAdminShutdown,
                                   "terminating connection because notifications from another "
                                   "coordinator may have been lost");
    while (!listeners_.empty()) disconnect(*listeners_.begin()->second, reason);
    return;
  }
  // Each channel with new messages, and the index of the first one.
  std::map<std::string_view, std::pair<Channel*, uint64_t>> additions;
  for (const auto& [name, payload] : request.notifications) {
    const auto entry = channels_.find({request.database_id, name});
    if (entry == channels_.end()) continue;
    Channel& channel = entry->second;
    additions.try_emplace(name, &channel, channel.GetEndIndex());
    Message& message = channel.messages.back();
    message.sequence_number = next_sequence_number_++;
    pgwire::WriteNotification(message.bytes, request.process_id, name, payload);
    message.bytes.shrink_to_fit();
    channel.charge.AddSize(static_cast<int64_t>(message.bytes.size() + kMessageOverhead));
    channel.messages.push_back({.start_offset = message.start_offset + message.bytes.size()});
  }
  std::map<int32_t, Listener*> recipients;
  for (const auto& [name, addition] : additions) {
    const auto& [channel, index] = addition;
    const Message& first = channel->GetMessage(index);
    for (const auto& [process_id, cursor] : channel->cursors) {
      Listener* listener = recipients[process_id] = listeners_.at(process_id);
      if (cursor == index) listener->pending_channels_.emplace(first.sequence_number, channel);
      listener->undelivered_size_ += channel->messages.back().start_offset - first.start_offset;
      listener->undelivered_count_ += channel->GetEndIndex() - index;
    }
  }
  for (const auto& [process_id, listener] : recipients) {
    if (const Status status = listener->CheckUndeliveredSize(); !status.IsOk()) {
      disconnect(*listener, status.GetError());
    } else {
      listener->ScheduleDelivery();
    }
  }
}

Task<> NotificationHub::DeliverNotifications() {
  constexpr size_t kMaxCostPerTurn = size_t{4} << 20;
  constexpr size_t kWriteCost = 4096;  // A system call, in bytes of output.
  for (size_t cost = 0;;) {
    while (scheduled_process_ids_.empty()) co_await delivery_scheduled_.Wait();
    const auto entry = listeners_.find(scheduled_process_ids_.front());
    scheduled_process_ids_.pop_front();
    if (entry == listeners_.end()) continue;
    Listener& listener = *entry->second;
    listener.is_scheduled_ = false;
    const size_t size = listener.handler_.SendNotifications();
    if (size == 0) continue;
    listener.ScheduleDelivery();
    cost += size + kWriteCost;
    if (cost < kMaxCostPerTurn) continue;
    cost = 0;
    co_await Sleep(loop_, std::chrono::microseconds(100));
  }
}

void NotificationHub::Channel::RemoveDeliveredMessages() {
  for (; messages.size() > 1 && messages.front().cursor_count == 0; ++first_index) {
    charge.AddSize(-static_cast<int64_t>(messages.front().bytes.size() + kMessageOverhead));
    messages.pop_front();
  }
}

void NotificationHub::Listener::AddChannel(const ChannelKey& key) {
  if (!channel_keys_.insert(key).second) return;
  hub_.listeners_[process_id_] = this;
  Channel& channel = hub_.channels_[key];
  channel.cursors[process_id_] = channel.GetEndIndex();
  ++channel.messages.back().cursor_count;
}

void NotificationHub::Listener::RemoveChannel(const ChannelKey& key) {
  if (channel_keys_.erase(key) == 0) return;
  const auto entry = hub_.channels_.find(key);
  Channel& channel = entry->second;
  const uint64_t cursor = channel.cursors.extract(process_id_).mapped();
  Message& message = channel.GetMessage(cursor);
  if (cursor != channel.GetEndIndex()) pending_channels_.erase(message.sequence_number);
  undelivered_size_ -= channel.messages.back().start_offset - message.start_offset;
  undelivered_count_ -= channel.GetEndIndex() - cursor;
  --message.cursor_count;
  channel.RemoveDeliveredMessages();
  if (channel.cursors.empty()) hub_.channels_.erase(entry);
  if (!channel_keys_.empty()) return;
  hub_.listeners_.erase(process_id_);
  is_scheduled_ = false;
}

void NotificationHub::Listener::RemoveAllChannels() {
  while (!channel_keys_.empty()) RemoveChannel(ChannelKey(*channel_keys_.begin()));
}

size_t NotificationHub::Listener::TakeNotifications(std::string& output, size_t min_size) {
  size_t size = 0;
  while (size < min_size && !pending_channels_.empty()) {
    auto node = pending_channels_.extract(pending_channels_.begin());
    const uint64_t end_sequence_number =
        pending_channels_.empty() ? UINT64_MAX : pending_channels_.begin()->first;
    Channel& channel = *node.mapped();
    uint64_t& cursor = channel.cursors.at(process_id_);
    const uint64_t end_index = channel.GetEndIndex();
    --channel.GetMessage(cursor).cursor_count;
    for (; cursor != end_index && size < min_size; ++cursor, --undelivered_count_) {
      const Message& message = channel.GetMessage(cursor);
      if (message.sequence_number > end_sequence_number) break;
      output += message.bytes;
      size += message.bytes.size();
    }
    Message& next_message = channel.GetMessage(cursor);
    ++next_message.cursor_count;
    node.key() = next_message.sequence_number;
    if (cursor != end_index) pending_channels_.insert(std::move(node));
    channel.RemoveDeliveredMessages();
  }
  undelivered_size_ -= size;
  return size;
}

void NotificationHub::Listener::ScheduleDelivery() {
  if (undelivered_size_ == 0 || std::exchange(is_scheduled_, true)) return;
  hub_.scheduled_process_ids_.push_back(process_id_);
  hub_.delivery_scheduled_.NotifyAll();
}

Status NotificationHub::Listener::CheckUndeliveredSize() const {
  const size_t max_size = handler_.IsIdle() ? kMaxIdleUndeliveredSize : kMaxUndeliveredSize;
  if (undelivered_size_ > max_size)
    return MakeError(
        sql_state::kProgramLimitExceeded,
        "terminating connection because it has over {} bytes of undelivered notifications",
        max_size);
  if (ExceedsQueryMemoryShare(
          static_cast<int64_t>(undelivered_size_ + undelivered_count_ * kMessageOverhead)))
    return MakeError(sql_state::kOutOfMemory,
                     "terminating connection because its {} bytes of undelivered notifications "
                     "exceed its share of query_memory_mb",
                     undelivered_size_);
  return {};
}

}  // namespace snapshard
