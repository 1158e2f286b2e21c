#pragma once

#include <cstdint>
#include <memory>
#include <string_view>

#include "common/node_id.h"
#include "rpc/network.h"
#include "rpc/transfer_monitor.h"
#include "runtime/event_loop.h"
#include "runtime/silence_timeout.h"

namespace snapshard {

// Callbacks run on the loop's thread, never inside a call to the PrimaryLink, and must not
// destroy it.
class PrimaryLinkHandler : public LinkHandler {
 public:
  // A connection to the next member has been started: send the first message, and again whatever
  // is unanswered. HandleMessage() and one HandleClose() follow for this connection.
  virtual void HandleOpen() = 0;
  // A reply is overdue, and the connection is about to be abandoned. Send() still works.
  virtual void HandleReplyTimeout() {}

 protected:
  ~PrimaryLinkHandler() = default;
};

// A link to the primary of a group whose other members close incoming links of the service. After
// a close it connects to the next member at once, and waits a little after each full rotation
// without a message. It first connects in the turn after its construction.
class PrimaryLink final : private LinkHandler {
 public:
  // `first_member` names the group, and the member to try first.
  PrimaryLink(EventLoop& loop, Network& network, NodeId first_member, Service service,
              PrimaryLinkHandler& handler);

  // True from HandleOpen() until HandleClose() or Reconnect(). Otherwise Send() has no effect.
  bool IsOpen() const { return link_ != nullptr; }
  // The member of the current connection, or of the next one.
  NodeId GetPeer() const { return peer_; }

  template <typename Message>
  void Send(const Message& message) {
    if (link_) link_->Send(message);
  }

  // Sends a message, and tries the next member unless some message arrives soon. A member that has
  // lost its role, or cannot hear us, can keep the connection itself alive.
  template <typename Message>
  void SendRequest(const Message& message) {
    Send(message);
    ExpectReply();
  }
  // Starts that timeout, unless it is running. Any message stops it. It starts again while a large
  // message is in transit.
  void ExpectReply();

  // Abandons the current member without HandleClose().
  void Reconnect();
  // Replaces the current connection without HandleClose().
  void ReconnectToSameMember();

 private:
  void Connect();
  void HandleReplyTimer();
  void HandleMessage(std::string_view message) override;
  void HandleClose(const Status& reason) override;

  EventLoop& loop_;
  Network& network_;
  NodeId peer_;
  Service service_;
  PrimaryLinkHandler& handler_;
  std::unique_ptr<Timer> connect_timer_;
  std::unique_ptr<Timer> reply_timer_;
  std::unique_ptr<Link> link_;
  TransferMonitor transfer_monitor_;
  SilenceTimeout established_timeout_;
  bool has_received_message_ = false;  // On the current connection.
  bool is_reply_expected_ = false;
  int timeout_count_ = 0;       // Since the last message.
  uint64_t failure_count_ = 0;  // Connections that have ended since the last message.
};

}  // namespace snapshard
