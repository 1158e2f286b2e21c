#pragma once

#include <boost/intrusive/list.hpp>

#include <map>
#include <memory>

#include "net/byte_stream.h"
#include "rpc/link_handshake.h"
#include "rpc/network.h"
#include "runtime/event_loop.h"

namespace snapshard {

class StreamLink;

// Only a connection to a node's relay starts with this byte, so that the node can pass the socket
// to the relay's thread before reading it.
inline constexpr uint8_t kRelayLinkFirstByte = 0xff;

struct PeerStream {
  std::unique_ptr<LinkStream> stream;
  bool is_encrypted = false;  // Whether the link must start TLS on the stream.
  Address address;            // To which a socket connects. Only a LinkPolicy needs it.
};

// Authenticated, framed links with heartbeats over any LinkStream. It must outlive them.
class StreamNetwork final : public Network {
 public:
  // A link sends a heartbeat after a whole interval without output. It closes after
  // kSilentIntervalLimit whole intervals without input, or without an end of the handshake.
  static constexpr Duration kHeartbeatInterval = std::chrono::milliseconds(500);
  static constexpr int kSilentIntervalLimit = 4;

  // `open_stream` starts a connection to a node. Only Connect() calls it.
  StreamNetwork(EventLoop& loop, LinkCredentials credentials,
                Function<PeerStream(NodeId)> open_stream);
  ~StreamNetwork() override;

  std::unique_ptr<Link> Connect(NodeId peer, Service service, LinkHandler& handler) override;
  void Listen(Service service, Function<void(std::unique_ptr<Link>)> accept) override;
  uint64_t GetLargeMessageSize() const override { return large_message_size_; }

  // Like Connect(), with a stream that the caller has opened.
  std::unique_ptr<Link> ConnectOver(PeerStream peer_stream, NodeId peer, Service service,
                                    LinkHandler& handler);
  // Takes an incoming connection, which becomes a link if it passes the handshake.
  void AddStream(std::unique_ptr<LinkStream> stream);
  // `network`, unless it is null, repeats the identity queries that get no answer over a socket.
  // Closes the incoming connections that are in their handshake.
  void SetRoutedNetwork(Network* network);

 private:
  friend class StreamLink;
  using LinkHook =
      boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
  using LinkList = boost::intrusive::list<LinkHook, boost::intrusive::constant_time_size<false>>;

  void Register(StreamLink& link);
  void HandleInterval();
  // Passes an authenticated incoming link to its service, which may destroy it.
  void Accept(StreamLink& link, Service service);
  void LogRefusal(std::string_view peer_address, const Status& reason);

  EventLoop& loop_;
  LinkCredentials credentials_;
  Function<PeerStream(NodeId)> open_stream_;
  Network* routed_network_ = nullptr;
  std::map<Service, Function<void(std::unique_ptr<Link>)>> acceptors_;
  LinkList open_links_;
  std::unique_ptr<Timer> interval_timer_;
  bool is_interval_timer_started_ = false;
  TimePoint next_refusal_log_time_;
  uint64_t large_message_size_ = 0;
  std::map<StreamLink*, std::unique_ptr<StreamLink>> unauthenticated_links_;
};

}  // namespace snapshard
