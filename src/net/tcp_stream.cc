#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include <list>
#include <memory>

#include "crypto/tls_session.h"
#include "net/epoll_event_loop.h"
#include "net/output_buffer.h"
#include "net/socket_address.h"
#include "net/socket_reader.h"
#include "net/tcp_connector.h"
#include "runtime/blocking_call.h"
#include "runtime/lifetime.h"

namespace snapshard {
namespace {

// Output beyond this size waits in separate parts. So a turn encrypts or moves only about this
// much, however long the queue is.
constexpr size_t kMaxOutputPartSize = size_t{1} << 20;

// Ciphertext up to this size is decrypted after the turn's other reads. The kernel's code and
// OpenSSL's would otherwise evict each other from the instruction cache for every socket.
constexpr size_t kMaxDeferredInputSize = 512;

constexpr Duration kDeliveryCheckInterval = std::chrono::seconds(5);

void ConfigureSocket(int socket) {
  SetSocketOption(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  // A client whose machine has become unreachable releases its locks after 10 + 3 * 5 seconds,
  // which settles its transaction within the promised 30.
  SetSocketOption(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  SetSocketOption(socket, IPPROTO_TCP, TCP_KEEPIDLE, 10);
  SetSocketOption(socket, IPPROTO_TCP, TCP_KEEPINTVL, 5);
  SetSocketOption(socket, IPPROTO_TCP, TCP_KEEPCNT, 3);
}

// Keepalive does not run while output is unacknowledged, and the kernel retransmits for 15 minutes.
// TCP_USER_TIMEOUT would bound that, but it also closes a live client that reads a result slowly.
// Such a client answers window probes, so this asks for repeated attempts without an answer.
bool IsPeerUnresponsive(int socket) {
  constexpr uint32_t kSilenceLimitMs = 20'000;
  tcp_info info = {};
  socklen_t size = sizeof(info);
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info.tcpi_last_ack_recv > kSilenceLimitMs &&
         std::max(info.tcpi_retransmits, info.tcpi_probes) >= 3;
}

class TcpStream final : public ByteStream,
                        private ScheduledCall,
                        private WatchedSocket,
                        private DeferredInput,
                        private HandshakeWorker::Waiter {
 public:
  explicit TcpStream(EpollEventLoop& loop)
      : WatchedSocket(loop),
        loop_(loop),
        delivery_timer_(loop.CreateTimer([this] { CheckDelivery(); })) {}

  ~TcpStream() override {
    if (state_ != State::kOpen) return;
    TakeWaitingPart();
    reader_.PrepareToClose(GetSocket());
    EncryptOutput();
    if (tls_ && !is_handshake_on_worker_ && waiting_size_ == 0) tls_->Close();
    SendOutput();
  }

  void Connect(const Address& address) {
    peer_address_ = address.ToString();
    connector_ =
        std::make_unique<TcpConnector>(loop_, address, [this](Result<FileDescriptor> socket) {
          connector_.reset();
          socket.IsOk() ? Adopt(*std::move(socket)) : Close(socket.GetStatus().GetError().message);
        });
    connector_->Start();
  }

  void Adopt(AcceptedSocket socket, bool is_client = false) {
    is_client_ = is_client;
    SetSocket(std::move(socket));
    Open();
  }

  void SetHandler(ByteStreamHandler& handler) override {
    handler_ = &handler;
    if (state_ == State::kClosed) Post([this] { ReportClose(); });
    WatchInput();
  }

  void Write(std::string_view bytes) override {
    if (state_ == State::kClosed || has_write_failed_) return;
    if (waiting_parts_.empty() && GetQueuedSize() + bytes.size() <= kMaxOutputPartSize) [[likely]] {
      AppendOutput(bytes);
    } else {
      AppendWaitingParts(bytes);
    }
    if (GetQueuedSize() >= kDrainThreshold) is_drain_expected_ = true;
    ScheduleOutput();
  }

  size_t GetQueuedSize() const override {
    return output_.size() - sent_size_ + unencrypted_output_.size() + waiting_size_;
  }

  bool HasUndeliveredOutput() const override {
    return GetQueuedSize() > 0 || GetSocketQueueSize() > 0;
  }

  OutputProgress GetOutputProgress() const override {
    OutputProgress progress{GetQueuedSize() + GetSocketQueueSize()};
    tcp_info info = {};
    socklen_t size = sizeof(info);
    if (state_ == State::kOpen && getsockopt(GetSocket(), IPPROTO_TCP, TCP_INFO, &info, &size) == 0)
      progress.time_since_send = std::chrono::milliseconds(info.tcpi_last_data_sent);
    return progress;
  }

  void SetInputPaused(bool is_paused) override {
    is_input_paused_ = is_paused;
    if (!is_paused && !deferred_ciphertext_.empty()) Post([this] { HandleDeferredInput(); });
    WatchInput();
  }

  std::string GetPeerAddress() const override { return peer_address_; }
  bool IsPeerLoopback() const override { return is_peer_loopback_; }

  size_t GetMaxSegmentSize() const override {
    int segment_size = 0;
    socklen_t option_size = sizeof(segment_size);
    getsockopt(GetSocket(), IPPROTO_TCP, TCP_MAXSEG, &segment_size, &option_size);
    return segment_size;
  }

  void RecordTransactionEnd() override {
    loop_.GetPacingPolicy().RecordTransactionEnd(GetPacingState(), loop_.GetTurnStartTime());
  }

  void StartTls(const TlsContext& context) override {
    CHECK(!tls_);
    tls_ = std::make_shared<TlsSession>(context, output_);
    is_awaiting_client_hello_ = tls_->IsInCertificateHandshake();
    ScheduleOutput();
  }

  std::string GetPeerCommonName() const override { return tls_ ? tls_->GetPeerCommonName() : ""; }
  std::string GetPeerChannelBinding() const override {
    return tls_ ? tls_->GetPeerChannelBinding() : "";
  }

 private:
  enum class State : uint8_t { kConnecting, kOpen, kClosed };

  void Post(auto callback) { loop_.Post(lifetime_.Guard(callback)); }

  void Open() {
    SocketAddress peer;
    if (getpeername(GetSocket(), peer.GetPointer(), &peer.size) != 0) return Close(errno);
    const Address address = peer.ToAddress();
    if (peer_address_.empty()) peer_address_ = address.ToString();
    is_peer_loopback_ = IsLoopbackHost(address.host);
    ConfigureSocket(GetSocket());
    if (loop_.DefersAcknowledgements() && !is_peer_loopback_) reader_.DeferAcknowledgements();
    state_ = State::kOpen;
    WatchEvents(IsReading() ? uint32_t{EPOLLIN} : 0);
    ScheduleOutput();
  }

  void HandleEvents(uint32_t events) override {
    if (Waiter::is_linked() && (events & EPOLLRDHUP) != 0) return Close("closed by the peer");
    if ((events & EPOLLOUT) != 0) loop_.Schedule(TurnPhase::kOutput, *this);
    if ((events & EPOLLRDHUP) != 0) {
      WatchEvents(GetWatchedEvents() & ~EPOLLRDHUP);
      return handler_->HandlePeerShutdown();
    }
    if ((events & EPOLLIN) == 0) return;
    if (IsReading()) return is_awaiting_client_hello_ ? RequestHandshake() : ReadInput();
    // Only input that arrives during a pause makes the pause cost system calls.
    const uint32_t shutdown_event =
        is_input_paused_ && handler_ != nullptr ? uint32_t{EPOLLRDHUP} : 0;
    WatchEvents((GetWatchedEvents() & ~EPOLLIN) | shutdown_event);
  }

  bool IsReading() const {
    return state_ == State::kOpen && handler_ != nullptr && !is_input_paused_ &&
           !is_handshake_on_worker_ && !Waiter::is_linked();
  }

  void RequestHandshake() {
    WatchEvents((GetWatchedEvents() & ~EPOLLIN) | EPOLLRDHUP);
    loop_.GetHandshakeWorker().RequestHandshake(*this);
  }

  void StartHandshake() override {
    WatchInput();
    if (IsReading()) ReadInput();
  }

  void WatchInput() {
    if (IsReading()) WatchEvents((GetWatchedEvents() & ~EPOLLRDHUP) | EPOLLIN);
  }

  // Reads once per turn, so that a fast sender cannot starve the other streams.
  void ReadInput() {
    if (!deferred_ciphertext_.empty()) return HandleDeferredInput();
    const std::optional<std::string_view> bytes = reader_.Read(GetSocket(), loop_.GetReadBuffer());
    if (!bytes) return errno == EAGAIN ? void() : Close(errno);
    const std::string_view input = *bytes;
    if (input.empty()) return Close("closed by the peer");
    if (is_client_)
      loop_.GetPacingPolicy().RecordClientRequest(GetPacingState(), loop_.GetTurnStartTime());
    if (!tls_) return DeliverInput(input, {});
    if (tls_->IsInCertificateHandshake()) return DecryptOnWorker(input);
    if (input.size() > kMaxDeferredInputSize) return DecryptInput(input);
    deferred_ciphertext_ = input;
    loop_.DeferInput(*this);
  }

  // Another stream's handler may have paused or closed this one since the read.
  void HandleDeferredInput() override {
    if (IsReading() && !deferred_ciphertext_.empty()) DecryptInput(deferred_ciphertext_);
  }

  void DecryptInput(std::string_view ciphertext) {
    std::string& plaintext = loop_.GetDecryptionBuffer();
    plaintext.clear();
    const Status status = tls_->Decrypt(ciphertext, plaintext);
    deferred_ciphertext_.clear();
    ScheduleOutput();
    DeliverInput(plaintext, status);
  }

  void DecryptOnWorker(std::string_view input) {
    struct Outcome {
      Status status;
      std::string plaintext;
      std::string output;
    };
    is_handshake_on_worker_ = true;
    auto job = [weak_tls = std::weak_ptr(tls_), ciphertext = std::string(input)] {
      Outcome outcome;
      if (const std::shared_ptr<TlsSession> tls = weak_tls.lock()) {
        tls->SetOutput(outcome.output);
        outcome.status = tls->Decrypt(ciphertext, outcome.plaintext);
      }
      return outcome;
    };
    RunBlockingCall(loop_.GetHandshakeWorker(), std::move(job),
                    lifetime_.Guard([this](const Outcome& outcome) {
                      is_handshake_on_worker_ = false;
                      tls_->SetOutput(output_);
                      if (state_ != State::kOpen) return;
                      is_awaiting_client_hello_ &= outcome.output.empty();
                      output_ += outcome.output;
                      ScheduleOutput();
                      WatchInput();
                      DeliverInput(outcome.plaintext, outcome.status);
                    }));
  }

  // Closes the stream afterwards unless `status` is OK.
  void DeliverInput(std::string_view input, const Status& status) {
    if (status.IsOk()) return input.empty() ? void() : handler_->HandleInput(input);
    const Lifetime::Token token = lifetime_.GetToken();
    if (!input.empty()) handler_->HandleInput(input);
    if (!token.IsAlive()) return;
    SendOutput();  // The TLS alert.
    Close(status.GetError().message);
  }

  void AppendOutput(std::string_view bytes) {
    (tls_ ? unencrypted_output_ : output_).append(bytes);
  }

  void AppendWaitingParts(std::string_view bytes) {
    waiting_size_ += bytes.size();
    while (!bytes.empty()) {
      if (waiting_parts_.empty() || waiting_parts_.back().size() == kMaxOutputPartSize) {
        waiting_parts_.emplace_back().reserve(kMaxOutputPartSize);
      }
      const std::string_view prefix =
          bytes.substr(0, kMaxOutputPartSize - waiting_parts_.back().size());
      waiting_parts_.back().append(prefix);
      bytes.remove_prefix(prefix.size());
    }
  }

  void TakeWaitingPart() {
    if (waiting_parts_.empty() || GetQueuedSize() - waiting_size_ >= kMaxOutputPartSize) return;
    AppendOutput(waiting_parts_.front());
    waiting_size_ -= waiting_parts_.front().size();
    waiting_parts_.pop_front();
  }

  void ScheduleOutput() {
    if (state_ == State::kOpen && (GetWatchedEvents() & EPOLLOUT) == 0 && GetQueuedSize() > 0) {
      loop_.Schedule(TurnPhase::kOutput, *this);
    }
  }

  // Returns false if nothing was encrypted.
  bool EncryptOutput() {
    if (unencrypted_output_.empty() || is_handshake_on_worker_ ||
        !tls_->Encrypt(unencrypted_output_)) {
      return false;
    }
    ClearBuffer(unencrypted_output_);
    return true;
  }

  // Returns an error number, or 0 also if the socket is full.
  int SendOutput() {
    if (output_.empty()) return 0;
    const ssize_t size =
        send(GetSocket(), &output_[sent_size_], output_.size() - sent_size_, MSG_NOSIGNAL);
    const int error = size < 0 ? errno : 0;
    if (error == EAGAIN) return 0;
    sent_size_ = error != 0 ? output_.size() : sent_size_ + size;
    sent_size_ -= DiscardConsumedPrefix(output_, sent_size_);
    return error;
  }

  // Writes the output of the turn.
  void Run() override {
    if (state_ != State::kOpen) return;
    // All encryptions of a turn precede its sends, as its reads precede the decryptions.
    if (EncryptOutput()) return loop_.Schedule(TurnPhase::kOutput, *this);
    if (!std::exchange(is_delivery_check_pending_, true))
      delivery_timer_->Start(kDeliveryCheckInterval);
    if (is_client_) PacingPolicy::RecordClientReply(GetPacingState(), loop_.GetTime());
    TakeWaitingPart();
    EncryptOutput();
    if (const int error = SendOutput()) {
      // The peer's last bytes may explain the failure, so a reader sees them before the close.
      has_write_failed_ = true;
      waiting_parts_.clear();
      waiting_size_ = 0;
      if (!IsReading()) return Close(error);
    }
    // Unencrypted output waits for the handshake, and not for the socket.
    const bool has_output = !output_.empty() || (waiting_size_ > 0 && unencrypted_output_.empty());
    WatchEvents(has_output ? GetWatchedEvents() | EPOLLOUT : GetWatchedEvents() & ~EPOLLOUT);
    if (has_output) {
      is_drain_expected_ = true;
    } else if (unencrypted_output_.empty() && std::exchange(is_drain_expected_, false)) {
      // In a later turn, or a producer with a fast peer would never let this turn end.
      Post([this] {
        if (state_ == State::kOpen && handler_ != nullptr) handler_->HandleDrain();
      });
    }
  }

  // The bytes that the kernel has accepted and the peer has not acknowledged.
  size_t GetSocketQueueSize() const {
    int size = 0;
    if (state_ == State::kOpen) ioctl(GetSocket(), SIOCOUTQ, &size);
    return static_cast<size_t>(size);
  }

  void CheckDelivery() {
    is_delivery_check_pending_ = GetSocketQueueSize() > 0;
    if (!is_delivery_check_pending_) return;
    IsPeerUnresponsive(GetSocket()) ? Close(ETIMEDOUT)
                                    : delivery_timer_->Start(kDeliveryCheckInterval);
  }

  void Close(int error) { Close(std::generic_category().message(error)); }

  // May destroy this stream.
  void Close(std::string_view reason) {
    state_ = State::kClosed;
    reader_.PrepareToClose(GetSocket());
    SetSocket(FileDescriptor());
    close_reason_ =
        MakeError(sql_state::kConnectionFailure, "connection with {}: {}", peer_address_, reason);
    if (handler_ != nullptr) ReportClose();
  }

  void ReportClose() {
    const Status reason = std::exchange(close_reason_, {});
    if (!reason.IsOk()) handler_->HandleClose(reason);
  }

  EpollEventLoop& loop_;
  Lifetime lifetime_;
  std::unique_ptr<Timer> delivery_timer_;
  std::unique_ptr<TcpConnector> connector_;
  ByteStreamHandler* handler_ = nullptr;
  std::string peer_address_;
  Status close_reason_;  // Set from the close until the handler has been told.
  SocketReader reader_;
  std::string deferred_ciphertext_;
  std::string output_;
  size_t sent_size_ = 0;  // The prefix of output_ that the socket has accepted.
  std::string unencrypted_output_;
  std::list<std::string> waiting_parts_;  // They follow all other output.
  size_t waiting_size_ = 0;
  std::shared_ptr<TlsSession> tls_;
  State state_ = State::kConnecting;
  bool is_client_ = false;
  bool is_peer_loopback_ = false;
  bool is_input_paused_ = false;
  bool is_handshake_on_worker_ = false;  // The loop must not use `tls_` meanwhile.
  bool is_awaiting_client_hello_ = false;
  bool is_drain_expected_ = false;
  bool is_delivery_check_pending_ = false;
  bool has_write_failed_ = false;
};

}  // namespace

std::unique_ptr<ByteStream> EpollEventLoop::Connect(const Address& address) {
  auto stream = std::make_unique<TcpStream>(*this);
  stream->Connect(address);
  return stream;
}

std::unique_ptr<ByteStream> EpollEventLoop::Adopt(AcceptedSocket socket) {
  return AdoptTcpSocket(std::move(socket), /*is_client=*/true);
}

std::unique_ptr<ByteStream> EpollEventLoop::AdoptTcpSocket(AcceptedSocket socket, bool is_client) {
  auto stream = std::make_unique<TcpStream>(*this);
  stream->Adopt(std::move(socket), is_client);
  return stream;
}

}  // namespace snapshard
