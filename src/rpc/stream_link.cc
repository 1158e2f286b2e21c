#include "rpc/stream_link.h"

#include <boost/endian/conversion.hpp>

#include <array>

namespace snapshard {
namespace {

constexpr size_t kHeaderSize = 4;
constexpr uint32_t kHeartbeatSize = 0xffffffff;
// All that an unauthenticated peer can make a link buffer.
constexpr size_t kMaxHandshakeFrameSize = 512;
// Senders control their own flow. This only protects the process from one that fails to.
constexpr size_t kMaxQueuedSize = 4 * kMaxLinkMessageSize;

class FrameHeader {
 public:
  explicit FrameHeader(size_t size) {
    boost::endian::store_little_u32(bytes_.data(), static_cast<uint32_t>(size));
  }
  std::string_view GetBytes() const {
    return {reinterpret_cast<const char*>(bytes_.data()), kHeaderSize};
  }

 private:
  std::array<unsigned char, kHeaderSize> bytes_{};
};

uint32_t ReadFrameSize(std::string_view bytes) {
  return boost::endian::load_little_u32(reinterpret_cast<const unsigned char*>(bytes.data()));
}

}  // namespace

StreamLink::StreamLink(StreamNetwork& network, std::unique_ptr<LinkStream> stream)
    : network_(network), stream_(std::move(stream)) {
  stream_->SetHandler(*this);
  network_.Register(*this);
}

void StreamLink::SendHello(NodeId peer, Service service, bool is_encrypted) {
  peer_ = peer;
  hello_ = {.cluster_id = network_.credentials_.cluster_id,
            .sender = network_.credentials_.node_id,
            .receiver = peer,
            .service = service,
            .is_encrypted = is_encrypted,
            .nonce = GenerateNonce()};
  if (service == Service::kRelay || service == Service::kPeerRelay) {
    static_assert(kHeartbeatSize % 256 == kRelayLinkFirstByte);  // A Hello is shorter than that.
    stream_->Write(FrameHeader(kHeartbeatSize).GetBytes());
  }
  WriteFrame(Encode(hello_));
  state_ = State::kAwaitingChallenge;
}

void StreamLink::SendBytes(std::string_view message) {
  CHECK_LE(message.size(), kMaxLinkMessageSize);
  if (state_ == State::kOpen) [[likely]] {
    WriteFrame(message);
  } else if (state_ != State::kClosed) {
    early_output_.append(FrameHeader(message.size()).GetBytes()).append(message);
  }
}

void StreamLink::WriteFrame(std::string_view frame) {
  stream_->Write(FrameHeader(frame.size()).GetBytes());
  stream_->Write(frame);
  has_sent_in_interval_ = true;
}

void StreamLink::HandleInterval() {
  if (++silent_interval_count_ > StreamNetwork::kSilentIntervalLimit) {
    return HandleClose(MakeError(sql_state::kConnectionFailure, "connection with {}: timeout",
                                 stream_->GetPeerAddress()));
  }
  const size_t queued_size = GetQueuedSize();
  if (queued_size > kMaxQueuedSize) {
    return HandleClose(MakeError(sql_state::kConnectionFailure,
                                 "connection with {}: {} bytes of output are queued",
                                 stream_->GetPeerAddress(), queued_size));
  }
  if (!std::exchange(has_sent_in_interval_, false) && state_ == State::kOpen) {
    stream_->Write(FrameHeader(kHeartbeatSize).GetBytes());
  }
}

void StreamLink::HandleInput(std::string_view bytes) {
  if (state_ == State::kOpen) silent_interval_count_ = 0;
  const Lifetime::Token token = lifetime_.GetToken();
  while (!bytes.empty()) {
    const State previous_state = state_;
    ConsumeFrame(bytes);
    if (!token.IsAlive() || state_ == State::kClosed) return;
    // The peer waits for an answer to these frames. What follows them would have bypassed TLS.
    if (state_ != previous_state && previous_state != State::kAwaitingProof && !bytes.empty()) {
      return Refuse(MakeError(sql_state::kProtocolViolation, "input before the handshake's end"));
    }
  }
}

// A frame that lies within one read is handled in place.
void StreamLink::ConsumeFrame(std::string_view& bytes) {
  const bool is_header_in_place = partial_frame_.empty() && bytes.size() >= kHeaderSize;
  if (!is_header_in_place && !FillPartialFrame(bytes, kHeaderSize)) return;
  const uint32_t size_field = ReadFrameSize(is_header_in_place ? bytes : partial_frame_);
  const bool is_heartbeat = size_field == kHeartbeatSize;
  const size_t size = is_heartbeat ? 0 : size_field;
  if (size > (state_ == State::kOpen ? kMaxLinkMessageSize : kMaxHandshakeFrameSize)) {
    return Refuse(MakeError(sql_state::kProtocolViolation, "invalid frame size {}", size));
  }
  if (is_header_in_place && bytes.size() >= kHeaderSize + size) [[likely]] {
    const std::string_view frame = bytes.substr(kHeaderSize, size);
    bytes.remove_prefix(kHeaderSize + size);
    if (!is_heartbeat) HandleFrame(frame);
  } else if (FillPartialFrame(bytes, kHeaderSize + size)) {
    const std::string frame = std::exchange(partial_frame_, {});
    if (!is_heartbeat) HandleFrame(std::string_view(frame).substr(kHeaderSize));
  }
}

bool StreamLink::FillPartialFrame(std::string_view& bytes, size_t size) {
  if (partial_frame_.size() >= size) return true;
  const std::string_view part = bytes.substr(0, size - partial_frame_.size());
  partial_frame_.reserve(size);
  partial_frame_.append(part);
  bytes.remove_prefix(part.size());
  return partial_frame_.size() == size;
}

void StreamLink::HandleFrame(std::string_view frame) {
  if (state_ == State::kOpen) [[likely]]
    return handler_->HandleMessage(frame);
  Status status;
  if (state_ == State::kAwaitingHello) {
    status = HandleHello(frame);
  } else if (state_ == State::kAwaitingChallenge) {
    status = HandleChallenge(frame);
  } else if (status = CheckProof(frame, expected_proof_); status.IsOk()) {
    state_ = State::kOpen;
    silent_interval_count_ = 0;
    return network_.Accept(*this, hello_.service);
  }
  if (!status.IsOk()) Refuse(status);
}

Status StreamLink::HandleHello(std::string_view frame) {
  Result<Hello> hello = CheckHello(network_.credentials_, frame);
  if (!hello.IsOk()) {
    WriteFrame(Encode(Challenge{.refusal = hello.GetStatus().GetError().message}));
    return hello.GetStatus();
  }
  hello_ = *std::move(hello);
  peer_ = hello_.sender;
  const std::string nonce = GenerateNonce();
  const LinkSecrets secrets = DeriveLinkSecrets(network_.credentials_, hello_, nonce);
  expected_proof_ = secrets.connector_proof;
  WriteFrame(Encode(Challenge{.nonce = nonce, .proof = secrets.acceptor_proof}));
  RETURN_IF_ERROR(StartTlsIfRequested(TlsRole::kServer, secrets));
  state_ = State::kAwaitingProof;
  return {};
}

Status StreamLink::HandleChallenge(std::string_view frame) {
  ASSIGN_OR_RETURN(const Challenge challenge, Decode<Challenge>(frame));
  if (!challenge.refusal.empty()) {
    return MakeError(sql_state::kConnectionFailure, "the peer refused the link: {}",
                     challenge.refusal);
  }
  const LinkSecrets secrets = DeriveLinkSecrets(network_.credentials_, hello_, challenge.nonce);
  RETURN_IF_ERROR(CheckProof(challenge.proof, secrets.acceptor_proof));
  RETURN_IF_ERROR(StartTlsIfRequested(TlsRole::kClient, secrets));
  WriteFrame(secrets.connector_proof);
  stream_->Write(std::exchange(early_output_, {}));
  state_ = State::kOpen;
  silent_interval_count_ = 0;
  return {};
}

Status StreamLink::StartTlsIfRequested(TlsRole role, const LinkSecrets& secrets) {
  if (!hello_.is_encrypted) return {};
  auto* const socket = dynamic_cast<ByteStream*>(stream_.get());
  if (socket == nullptr) return MakeError(sql_state::kProtocolViolation, "TLS requires a socket");
  socket->StartTls(TlsContext::CreateWithSharedKey(role, secrets.tls_key));
  return {};
}

void StreamLink::Refuse(const Status& reason) {
  network_.LogRefusal(stream_->GetPeerAddress(), reason);
  HandleClose(reason);
}

void StreamLink::HandleClose(const Status& reason) {
  state_ = State::kClosed;
  unlink();
  stream_.reset();
  if (handler_ != nullptr) {
    handler_->HandleClose(reason);
  } else {
    network_.unauthenticated_links_.erase(this);
  }
}

}  // namespace snapshard
