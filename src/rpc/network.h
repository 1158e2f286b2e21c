#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "common/codec.h"
#include "common/functional.h"
#include "common/node_id.h"
#include "common/status.h"

namespace snapshard {

// Selects the protocol that a link carries.
enum class Service : uint8_t {
  kReplication,     // Between the members of a group.
  kCheckpoint,      // From a member that needs a checkpoint to its primary.
  kManagerSession,  // From a coordinator's proxy to a manager.
  kManagerGroup,    // From a data node to a manager.
  kData,            // From a coordinator to a data node.
  kCoordinator,     // Between coordinators.
  kAdministration,  // From an operator's command to the member of a group.
  kManagerWitness,  // From a coordinator's proxy to a manager standby.
  kChannel,         // A trunk to the node at the end of its circuits (src/routing).
  kRelay,           // A trunk from a node to a relay.
  kPeerRelay,       // A trunk between two relays.
  kIdentity,        // Asks which process listens at a node's address. Closes with OK on an answer.
  kImport,          // From a data primary to that of the group to which it moves buckets.
  kChangeLog,       // From a coordinator to a manager or a data node, for replication slots.
};

inline constexpr size_t kMaxLinkMessageSize = size_t{256} << 20;
inline constexpr size_t kMinLargeMessageSize = size_t{16} << 10;

// Callbacks run on the loop's thread, never inside a call to the Link or the Network. They may
// destroy the link.
class LinkHandler {
 public:
  // `message` is valid only during the call.
  virtual void HandleMessage(std::string_view message) = 0;
  // The last callback: the connection failed, the peer closed it, or the peer was silent for the
  // heartbeat timeout. Messages that were sent earlier may or may not have arrived.
  virtual void HandleClose(const Status& reason) = 0;

 protected:
  ~LinkHandler() = default;
};

// One connection between two nodes of the same cluster. The peer receives a prefix of the sent
// messages, in order, each at most once. A link never reconnects. Destroying it closes it.
class Link {
 public:
  virtual ~Link() = default;

  // Queues a copy of `message`; the queue is written once per turn. Valid before the connection is
  // established, and ignored after it has closed. Requires: size <= kMaxLinkMessageSize.
  virtual void SendBytes(std::string_view message) = 0;
  // The bytes that a message sent now would wait behind on this node.
  virtual size_t GetQueuedSize() const { return 0; }
  // The bytes that have arrived of an incomplete message.
  virtual size_t GetPartialInputSize() const { return 0; }
  virtual NodeId GetPeer() const = 0;
  virtual void SetHandler(LinkHandler& handler) = 0;

  template <typename Message>
  void Send(const Message& message) {
    encoding_buffer_.clear();
    Encoder(encoding_buffer_).Write(message);
    SendBytes(encoding_buffer_);
    if (encoding_buffer_.capacity() > kMaxRetainedCapacity) std::string().swap(encoding_buffer_);
  }

 private:
  static constexpr size_t kMaxRetainedCapacity = size_t{8} << 20;

  std::string encoding_buffer_;
};

// The links of one event loop.
class Network {
 public:
  virtual ~Network() = default;

  // Returns at once. A failure to connect is reported to `handler`.
  virtual std::unique_ptr<Link> Connect(NodeId peer, Service service, LinkHandler& handler) = 0;
  // Passes each incoming link of `service` to `accept`, which calls SetHandler() or destroys it.
  virtual void Listen(Service service, Function<void(std::unique_ptr<Link>)> accept) = 0;
  // Returns the node on a third host through which a link with `peer` runs, if there is one. That
  // is the case only while the two nodes do not reach each other.
  virtual std::optional<NodeId> FindForwarder(NodeId /*peer*/) const { return std::nullopt; }
  // Returns 0 if the network does not know the hosts.
  virtual size_t GetCoordinatorHostCount() const { return 0; }
  // The total size of the sent and received messages that had kMinLargeMessageSize or more.
  virtual uint64_t GetLargeMessageSize() const { return 0; }
};

}  // namespace snapshard
