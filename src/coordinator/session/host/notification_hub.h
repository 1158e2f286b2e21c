#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <set>
#include <string>
#include <utility>

#include "common/query_memory.h"
#include "coordinator/session/host/session_directory.h"
#include "runtime/event_loop.h"

namespace snapshard {

// The listeners of one loop, by channel, and their undelivered notifications. Each notification is
// stored once, and a listener has a cursor in each of its channels.
class NotificationHub {
 public:
  class Listener;

  explicit NotificationHub(EventLoop& loop);

  // Queues the notifications of a kNotify request. A request without any disconnects all listeners.
  void Publish(const SessionRequest& request);

 private:
  using ChannelKey = std::pair<ObjectId, std::string>;  // The database and the name.

  struct Message {
    uint64_t sequence_number = 0;  // Orders the messages of all channels.
    size_t start_offset = 0;       // The size of the channel's earlier messages.
    size_t cursor_count = 0;       // The listeners whose next message this is.
    std::string bytes;
  };

  struct Channel {
    Message& GetMessage(uint64_t index) { return messages[index - first_index]; }
    uint64_t GetEndIndex() const { return first_index + messages.size() - 1; }
    void RemoveDeliveredMessages();

    // The last element has no bytes yet; it becomes the next message.
    std::deque<Message> messages{1};
    uint64_t first_index = 0;
    std::map<int32_t, uint64_t> cursors;  // The index of each listener's next message.
    MemoryCharge charge;
  };

  Task<> DeliverNotifications();

  EventLoop& loop_;
  std::map<ChannelKey, Channel> channels_;
  std::map<int32_t, Listener*> listeners_;  // By process ID; only those with a channel.
  uint64_t next_sequence_number_ = 0;
  std::deque<int32_t> scheduled_process_ids_;
  Condition delivery_scheduled_{loop_};
  Task<> delivery_task_;
};

// The channels of one session.
class NotificationHub::Listener {
 public:
  class Handler {
   public:
    virtual bool IsIdle() const = 0;
    // Sends some notifications if the client can take them, and returns their size.
    virtual size_t SendNotifications() = 0;
    // Must not destroy the listener.
    virtual void Disconnect(const Error& reason) = 0;

   protected:
    ~Handler() = default;
  };

  Listener(NotificationHub& hub, int32_t process_id, Handler& handler)
      : hub_(hub), process_id_(process_id), handler_(handler) {}
  Listener(const Listener&) = delete;
  ~Listener() { RemoveAllChannels(); }

  const std::set<ChannelKey>& GetChannels() const { return channel_keys_; }
  void AddChannel(const ChannelKey& key);
  // Also discards the undelivered notifications of that channel.
  void RemoveChannel(const ChannelKey& key);

  size_t GetUndeliveredSize() const { return undelivered_size_; }
  // Appends the oldest notifications, until `min_size` bytes are reached. Returns their size.
  size_t TakeNotifications(std::string& output, size_t min_size);
  // Has the hub call Handler::SendNotifications(), if there is any notification.
  void ScheduleDelivery();

 private:
  friend class NotificationHub;

  Status CheckUndeliveredSize() const;
  void RemoveAllChannels();

  NotificationHub& hub_;
  const int32_t process_id_;
  Handler& handler_;
  std::set<ChannelKey> channel_keys_;
  // Those with undelivered messages, by the sequence number of the first one.
  std::map<uint64_t, Channel*> pending_channels_;
  size_t undelivered_size_ = 0;
  size_t undelivered_count_ = 0;
  bool is_scheduled_ = false;
};

}  // namespace snapshard
