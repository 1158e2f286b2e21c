#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "crypto/tls_context.h"
#include "net/byte_stream.h"
#include "rpc/link_handshake.h"
#include "rpc/stream_network.h"
#include "runtime/lifetime.h"

namespace snapshard {

// A link of a StreamNetwork. A frame is a 32-bit little-endian size and that many bytes. The size
// 0xffffffff, without bytes, is a heartbeat. The size 0xfffffffe, without bytes, marks the next
// frame as an update of the time zone rules, and 0xfffffffd as the sender's active cluster version.
class StreamLink final : public Link, public StreamNetwork::LinkHook, private ByteStreamHandler {
 public:
  // Acts as the acceptor unless SendHello() is called at once.
  StreamLink(StreamNetwork& network, std::unique_ptr<LinkStream> stream);

  void SendHello(NodeId peer, Service service, bool is_encrypted, Address address);
  // May destroy the link.
  void HandleInterval();

  void SendBytes(std::string_view message) override;
  size_t GetQueuedSize() const override {
    return stream_ == nullptr ? 0 : stream_->GetQueuedSize() + early_output_.size();
  }
  size_t GetPartialInputSize() const override { return partial_frame_.size(); }
  NodeId GetPeer() const override { return peer_; }
  void SetHandler(LinkHandler& handler) override { handler_ = &handler; }

 private:
  enum class State : uint8_t {
    kAwaitingHello,
    kAwaitingChallenge,
    kAwaitingProof,
    kAwaitingIdentity,
    kOpen,
    kClosed
  };

  enum class FrameKind : uint8_t { kMessage, kTimeZoneUpdate, kVersionUpdate };

  // The acceptor's link of Service::kIdentity to the configured address of the connector.
  struct IdentityQuery final : LinkHandler {
    explicit IdentityQuery(StreamLink& owner) : owner(owner) {}
    void HandleMessage(std::string_view /*message*/) override {}
    void HandleClose(const Status& reason) override { owner.HandleIdentity(*this, reason); }
    bool IsPending() const { return link != nullptr && !has_failed; }

    StreamLink& owner;
    std::unique_ptr<Link> link;
    bool has_failed = false;
  };

  void HandleInput(std::string_view bytes) override;
  void HandleDrain() override {}
  void HandleClose(const Status& reason) override;

  // These may destroy the link.
  void ConsumeFrame(std::string_view& bytes);
  void HandleFrame(std::string_view frame);
  void HandleTimeZoneUpdate(std::string_view frame);
  void HandleVersionUpdate(std::string_view frame);
  void HandleProof(std::string_view frame);
  void HandleIdentity(IdentityQuery& query, const Status& query_status);
  void Accept();
  void Refuse(const Status& reason);

  // Returns null if the peer is not subject to a policy.
  LinkPolicy* FindPolicy() const;
  // Returns null if the stream is a channel.
  PausableStream* FindSocket() const { return dynamic_cast<PausableStream*>(stream_.get()); }
  ByteStream* FindTcpSocket() const { return dynamic_cast<ByteStream*>(stream_.get()); }
  Status CheckPolicy() const;
  // Fails unless the peer is known to listen at its configured address.
  Status CheckAddress(const LinkPolicy& policy) const;
  Address GetStatedAddress() const { return {peer_process_.host, peer_process_.port}; }
  // A firewall may admit the connector's sockets, but none to it. Later calls have no effect.
  void StartRoutedIdentityQuery();

  // Moves bytes to partial_frame_ until it holds `size`. Returns whether it does.
  bool FillPartialFrame(std::string_view& bytes, size_t size);
  Status HandleHello(std::string_view frame);
  Status HandleChallenge(std::string_view frame);
  Status StartTlsIfRequested(TlsRole role, const LinkSecrets& secrets);
  // Sends the cluster version and the time zone rules, if they have changed.
  void WriteUpdates();
  void WriteFrame(std::string_view frame);
  void WriteFullSegment();
  void RecordMessageSize(size_t size);

  StreamNetwork& network_;
  Lifetime lifetime_;
  std::unique_ptr<LinkStream> stream_;  // Null once closed.
  LinkHandler* handler_ = nullptr;      // Null while the network owns the link.
  NodeId peer_;
  Address connected_address_;  // Of a connector's socket.
  State state_ = State::kAwaitingHello;
  Hello hello_;
  ProcessDescription peer_process_;
  IdentityQuery identity_query_{*this};
  IdentityQuery routed_identity_query_{*this};
  std::string deferred_input_;  // What has followed the connector's proof in the same read.
  std::string cluster_key_;     // The one that the handshake uses.
  std::string expected_proof_;
  std::string early_output_;  // The frames that were sent before the handshake ended.
  std::string partial_frame_;
  ClusterVersion announced_version_ = kInitialLinkVersion;
  int silent_interval_count_ = 0;
  uint32_t open_interval_count_ = 0;
  bool is_connector_ = false;
  FrameKind next_frame_kind_ = FrameKind::kMessage;
  bool has_sent_in_interval_ = false;
};

}  // namespace snapshard
