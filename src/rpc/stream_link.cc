#include "rpc/stream_link.h"

#include <boost/endian/conversion.hpp>

#include <array>

namespace snapshard {
namespace {

constexpr size_t kHeaderSize = 4;
constexpr uint32_t kHeartbeatSize = 0xffffffff;
constexpr uint32_t kTimeZoneMarkerSize = 0xfffffffe;
constexpr uint32_t kVersionMarkerSize = 0xfffffffd;
// All that an unauthenticated peer can make a link buffer.
constexpr size_t kMaxHandshakeFrameSize = 512;
// Senders control their own flow. This only protects the process from one that fails to.
constexpr size_t kMaxQueuedSize = 4 * kMaxLinkMessageSize;
constexpr uint32_t kIntervalsPerFullSegment =
    std::chrono::seconds(1) / StreamNetwork::kHeartbeatInterval;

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

void StreamLink::SendHello(NodeId peer, Service service, bool is_encrypted, Address address) {
  peer_ = peer;
  connected_address_ = std::move(address);
  hello_ = {.cluster_id = network_.credentials_.cluster_id,
            .sender = network_.credentials_.node_id,
            .receiver = peer,
            .service = service,
            .is_encrypted = is_encrypted && service != Service::kIdentity,
            .nonce = GenerateNonce()};
  is_connector_ = true;
  if (const LinkPolicy* policy = FindPolicy()) hello_.process = policy->DescribeProcess(peer);
  if (service == Service::kRelay || service == Service::kPeerRelay ||
      service == Service::kIdentity) {
    static_assert(kHeartbeatSize % 256 == kRelayLinkFirstByte);
    stream_->Write(FrameHeader(kHeartbeatSize).GetBytes());
  } else if (Encode(hello_).size() % 256 == kRelayLinkFirstByte) {
    hello_.nonce.push_back(0);  // Changes the first byte of the frame.
  }
  WriteFrame(Encode(hello_));
  state_ = State::kAwaitingChallenge;
}

void StreamLink::SendBytes(std::string_view message) {
  CHECK_LE(message.size(), kMaxLinkMessageSize);
  RecordMessageSize(message.size());
  if (state_ == State::kOpen) [[likely]] {
    WriteUpdates();
    WriteFrame(message);
  } else if (state_ != State::kClosed) {
    early_output_.append(FrameHeader(message.size()).GetBytes()).append(message);
  }
}

void StreamLink::WriteUpdates() {
  if (const ClusterVersion version = GetActiveClusterVersion(); version > announced_version_) {
    announced_version_ = version;
    stream_->Write(FrameHeader(kVersionMarkerSize).GetBytes());
    WriteFrame(Encode(version));
  }
  const LinkPolicy* const policy = FindPolicy();
  if (policy == nullptr) return;
  if (const auto update = policy->BuildTimeZoneUpdate(peer_process_.time_zone_version)) {
    stream_->Write(FrameHeader(kTimeZoneMarkerSize).GetBytes());
    WriteFrame(*update);
  }
}

void StreamLink::HandleTimeZoneUpdate(std::string_view frame) {
  const Status status = FindPolicy()->ApplyTimeZoneUpdate(frame, peer_process_.time_zone_version);
  if (!status.IsOk()) Refuse(status);
}

void StreamLink::HandleVersionUpdate(std::string_view frame) {
  const Result<ClusterVersion> version = Decode<ClusterVersion>(frame);
  const Status status = version.IsOk() ? ActivateClusterVersion(*version) : version.GetStatus();
  if (!status.IsOk()) Refuse(status);
}

void StreamLink::WriteFrame(std::string_view frame) {
  stream_->Write(FrameHeader(frame.size()).GetBytes());
  stream_->Write(frame);
  has_sent_in_interval_ = true;
}

// A path that loses only full-sized packets would otherwise pass each handshake and probe.
void StreamLink::WriteFullSegment() {
  const ByteStream* const socket = FindTcpSocket();
  if (socket == nullptr || socket->IsPeerLoopback() || hello_.service == Service::kAdministration)
    return;
  const size_t segment_size = socket->GetMaxSegmentSize();
  for (size_t size = 0; size < segment_size; size += kHeaderSize)
    stream_->Write(FrameHeader(kHeartbeatSize).GetBytes());
}

void StreamLink::RecordMessageSize(size_t size) {
  // A trunk's messages consist of those of other links.
  if (size >= kMinLargeMessageSize && hello_.service != Service::kChannel &&
      hello_.service != Service::kRelay) {
    network_.large_message_size_ += size;
  }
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
  if (state_ == State::kAwaitingIdentity && silent_interval_count_ > 1) StartRoutedIdentityQuery();
  if (state_ != State::kOpen) return;
  if (const Status status = CheckPolicy(); !status.IsOk()) return HandleClose(status);
  WriteUpdates();
  // Otherwise small appends would keep a primary in its role on a host to which no link opens.
  if (++open_interval_count_ % kIntervalsPerFullSegment == 0 && queued_size == 0 &&
      FindPolicy() != nullptr && FindPolicy()->MayCarryReplication(peer_, hello_.service))
    WriteFullSegment();
  if (!std::exchange(has_sent_in_interval_, false)) {
    stream_->Write(FrameHeader(kHeartbeatSize).GetBytes());
  }
}

// A command or an agent is no node, and names the receiver as the sender.
LinkPolicy* StreamLink::FindPolicy() const {
  const bool is_prefetch =
      hello_.service == Service::kCheckpoint && hello_.sender == hello_.receiver;
  return hello_.service == Service::kAdministration || is_prefetch ? nullptr
                                                                   : network_.credentials_.policy;
}

Status StreamLink::CheckPolicy() const {
  if (std::ranges::count(network_.credentials_.GetClusterKeys(), cluster_key_) == 0) {
    return MakeError(sql_state::kConnectionFailure, "the link's cluster key has been removed");
  }
  LinkPolicy* const policy = FindPolicy();
  if (policy == nullptr) return {};
  RETURN_IF_ERROR(policy->CheckPeer(peer_, peer_process_));
  RETURN_IF_ERROR(CheckAddress(*policy));
  if (FindSocket() != nullptr && is_connector_ && !hello_.is_encrypted &&
      policy->RequiresEncryption(peer_)) {
    return MakeError(sql_state::kConnectionFailure, "encrypt_node_links has been enabled");
  }
  return {};
}

// A relay may have another configuration than the ends of a channel. So all that it guarantees is
// that a peer listens at the address that the peer states.
Status StreamLink::CheckAddress(const LinkPolicy& policy) const {
  const Address address = policy.GetLinkAddress(peer_);
  const bool is_listening = policy.FindListeningIncarnation(peer_) == peer_process_.incarnation;
  if (GetStatedAddress() != address && (network_.credentials_.is_relay || !is_listening)) {
    return MakeError(sql_state::kConfigFileError, "{} was started with the address {}; expected {}",
                     peer_.GetName(), GetStatedAddress().ToString(), address.ToString());
  }
  if (is_listening || FindSocket() == nullptr) return {};
  return MakeError(sql_state::kConfigFileError,
                   "another process answers at the configured address of {}", peer_.GetName());
}

void StreamLink::HandleInput(std::string_view bytes) {
  if (state_ == State::kOpen) silent_interval_count_ = 0;
  const Lifetime::Token token = lifetime_.GetToken();
  while (!bytes.empty()) {
    if (state_ == State::kAwaitingIdentity) [[unlikely]] {
      deferred_input_.append(bytes);
      return;
    }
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
  const bool is_marker = size_field >= kVersionMarkerSize;
  if (size_field == kTimeZoneMarkerSize) {
    if (state_ != State::kOpen || FindPolicy() == nullptr) {
      return Refuse(MakeError(sql_state::kProtocolViolation, "unexpected time zone update"));
    }
    next_frame_kind_ = FrameKind::kTimeZoneUpdate;
  } else if (size_field == kVersionMarkerSize) {
    if (state_ != State::kOpen) {
      return Refuse(MakeError(sql_state::kProtocolViolation, "unexpected cluster version update"));
    }
    next_frame_kind_ = FrameKind::kVersionUpdate;
  }
  const size_t size = is_marker ? 0 : size_field;
  if (size > (state_ == State::kOpen ? kMaxLinkMessageSize : kMaxHandshakeFrameSize)) {
    return Refuse(MakeError(sql_state::kProtocolViolation, "invalid frame size {}", size));
  }
  if (is_header_in_place && bytes.size() >= kHeaderSize + size) [[likely]] {
    const std::string_view frame = bytes.substr(kHeaderSize, size);
    bytes.remove_prefix(kHeaderSize + size);
    if (!is_marker) HandleFrame(frame);
  } else if (FillPartialFrame(bytes, kHeaderSize + size)) {
    const std::string frame = std::exchange(partial_frame_, {});
    if (!is_marker) HandleFrame(std::string_view(frame).substr(kHeaderSize));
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
  const FrameKind kind = std::exchange(next_frame_kind_, FrameKind::kMessage);
  if (kind == FrameKind::kTimeZoneUpdate) return HandleTimeZoneUpdate(frame);
  if (kind == FrameKind::kVersionUpdate) return HandleVersionUpdate(frame);
  RecordMessageSize(frame.size());
  if (state_ == State::kOpen) [[likely]]
    return handler_->HandleMessage(frame);
  if (state_ == State::kAwaitingProof) return HandleProof(frame);
  const Status status = is_connector_ ? HandleChallenge(frame) : HandleHello(frame);
  if (!status.IsOk()) return Refuse(status);
  if (hello_.service == Service::kIdentity) HandleClose({});
}

void StreamLink::HandleProof(std::string_view frame) {
  LinkPolicy* const policy = FindPolicy();
  Status status = CheckProof(frame, expected_proof_);
  if (status.IsOk() && policy != nullptr) status = policy->CheckPeer(peer_, peer_process_);
  if (!status.IsOk()) return Refuse(status);
  if (policy == nullptr || FindSocket() == nullptr ||
      policy->FindListeningIncarnation(peer_) == peer_process_.incarnation) {
    status = CheckPolicy();
    return status.IsOk() ? Accept() : Refuse(status);
  }
  state_ = State::kAwaitingIdentity;
  FindSocket()->SetInputPaused(true);
  identity_query_.link = network_.Connect(peer_, Service::kIdentity, identity_query_);
}

void StreamLink::StartRoutedIdentityQuery() {
  if (network_.routed_network_ == nullptr || routed_identity_query_.link != nullptr) return;
  routed_identity_query_.link =
      network_.routed_network_->Connect(peer_, Service::kIdentity, routed_identity_query_);
}

void StreamLink::HandleIdentity(IdentityQuery& query, const Status& query_status) {
  if (!query_status.IsOk()) {
    query.has_failed = true;
    StartRoutedIdentityQuery();
    if (identity_query_.IsPending() || routed_identity_query_.IsPending()) return;
    return Refuse(MakeError(sql_state::kConnectionFailure,
                            "{} does not answer at its configured address: {}", peer_.GetName(),
                            query_status.GetError().message));
  }
  if (const Status status = CheckPolicy(); !status.IsOk()) return Refuse(status);
  identity_query_.link.reset();
  routed_identity_query_.link.reset();
  FindSocket()->SetInputPaused(false);
  const std::string input = std::exchange(deferred_input_, {});
  const Lifetime::Token token = lifetime_.GetToken();
  Accept();
  if (token.IsAlive()) HandleInput(input);
}

void StreamLink::Accept() {
  state_ = State::kOpen;
  silent_interval_count_ = 0;
  WriteFullSegment();
  network_.Accept(*this, hello_.service);
}

Status StreamLink::HandleHello(std::string_view frame) {
  Result<Hello> hello = CheckHello(network_.credentials_, frame);
  if (!hello.IsOk()) {
    WriteFrame(Encode(Challenge{.refusal = hello.GetStatus().GetError().message}));
    return hello.GetStatus();
  }
  hello_ = *std::move(hello);
  peer_ = hello_.sender;
  peer_process_ = hello_.process;
  HelloReply reply{.nonce = GenerateNonce()};
  if (const LinkPolicy* policy = FindPolicy()) reply.process = policy->DescribeProcess(peer_);
  const std::string encoded_reply = Encode(reply);
  cluster_key_ = network_.credentials_.GetClusterKeys().front();
  const LinkSecrets secrets = DeriveLinkSecrets(cluster_key_, hello_, encoded_reply);
  expected_proof_ = secrets.connector_proof;
  WriteFrame(Encode(Challenge{.reply = encoded_reply, .proof = secrets.acceptor_proof}));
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
  LinkSecrets secrets;
  for (std::string& key : network_.credentials_.GetClusterKeys()) {
    cluster_key_ = std::move(key);
    secrets = DeriveLinkSecrets(cluster_key_, hello_, challenge.reply);
    if (CheckProof(challenge.proof, secrets.acceptor_proof).IsOk()) break;
  }
  RETURN_IF_ERROR(CheckProof(challenge.proof, secrets.acceptor_proof));
  if (LinkPolicy* const policy = FindPolicy()) {
    ASSIGN_OR_RETURN(HelloReply reply, Decode<HelloReply>(challenge.reply));
    peer_process_ = std::move(reply.process);
    RETURN_IF_ERROR(policy->CheckPeer(peer_, peer_process_));
    if (FindSocket() != nullptr)
      policy->RecordListeningIncarnation(peer_, connected_address_, peer_process_.incarnation);
    RETURN_IF_ERROR(CheckAddress(*policy));
    if (FindSocket() == nullptr && hello_.service == Service::kIdentity &&
        GetStatedAddress() == policy->GetLinkAddress(peer_)) {
      policy->RecordListeningIncarnation(peer_, GetStatedAddress(), peer_process_.incarnation);
    }
  }
  if (hello_.service == Service::kIdentity) return {};
  RETURN_IF_ERROR(StartTlsIfRequested(TlsRole::kClient, secrets));
  WriteFullSegment();
  WriteFrame(secrets.connector_proof);
  WriteUpdates();
  stream_->Write(std::exchange(early_output_, {}));
  state_ = State::kOpen;
  silent_interval_count_ = 0;
  return {};
}

Status StreamLink::StartTlsIfRequested(TlsRole role, const LinkSecrets& secrets) {
  if (!hello_.is_encrypted) return {};
  ByteStream* const socket = FindTcpSocket();
  if (socket == nullptr) return MakeError(sql_state::kProtocolViolation, "TLS requires TCP");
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
  identity_query_.link.reset();
  routed_identity_query_.link.reset();
  if (handler_ != nullptr) {
    handler_->HandleClose(reason);
  } else {
    network_.unauthenticated_links_.erase(this);
  }
}

}  // namespace snapshard
