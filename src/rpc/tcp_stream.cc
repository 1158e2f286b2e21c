#include <boost/asio/connect.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <netinet/tcp.h>

#include <optional>

#include "rpc/asio_event_loop.h"
#include "rpc/lifetime.h"
#include "rpc/tls_session.h"

namespace snapshard {
namespace {

using boost::asio::ip::tcp;
using boost::system::error_code;

// A larger buffer is freed once it is empty, so that idle connections hold little memory.
constexpr size_t kMaxRetainedCapacity = size_t{512} << 10;

void ClearBuffer(std::string& buffer) {
  buffer.clear();
  if (buffer.capacity() > kMaxRetainedCapacity) buffer.shrink_to_fit();
}

void SetOption(tcp::socket& socket, int level, int name, int value) {
  setsockopt(socket.native_handle(), level, name, &value, sizeof(value));
}

class TcpStream final : public ByteStream, private ScheduledCall {
 public:
  explicit TcpStream(AsioEventLoop& loop) : loop_(loop), socket_(loop.GetContext()) {}

  ~TcpStream() override {
    if (state_ != State::kOpen) return;
    EncryptOutput();
    if (tls_) tls_->Close();
    SendOutput();
  }

  void Connect(const Address& address) {
    peer_address_ = address.ToString();
    if (address.host.empty()) return Close("the peer has no address");
    error_code error;
    const auto ip_address = boost::asio::ip::make_address(address.host, error);
    if (!error) return ConnectToAny(std::array{tcp::endpoint(ip_address, address.port)});
    resolver_.emplace(loop_.GetContext());
    resolver_->async_resolve(address.host, std::to_string(address.port),
                             lifetime_.Guard([this](error_code resolve_error,
                                                    const tcp::resolver::results_type& endpoints) {
                               resolve_error ? Close(resolve_error) : ConnectToAny(endpoints);
                             }));
  }

  void Adopt(AcceptedSocket accepted) {
    error_code error;
    // Asio uses the protocol only to open a socket, so IPv6 connections work too.
    socket_.assign(tcp::v4(), accepted.Get(), error);
    if (!error) accepted.Release();
    const tcp::endpoint peer = error ? tcp::endpoint() : socket_.remote_endpoint(error);
    peer_address_ = Address{peer.address().to_string(), peer.port()}.ToString();
    error ? Close(error) : Open(peer);
  }

  void SetHandler(ByteStreamHandler& handler) override {
    handler_ = &handler;
    if (state_ == State::kClosed) Post([this] { ReportClose(); });
    WaitForInput();
  }

  void Write(std::string_view bytes) override {
    if (state_ == State::kClosed || has_write_failed_) return;
    (tls_ ? unencrypted_output_ : output_).append(bytes);
    if (GetQueuedSize() >= kDrainThreshold) is_drain_expected_ = true;
    ScheduleOutput();
  }

  size_t GetQueuedSize() const override {
    return output_.size() - sent_size_ + unencrypted_output_.size();
  }

  void SetInputPaused(bool is_paused) override {
    is_input_paused_ = is_paused;
    WaitForInput();
  }

  std::string GetPeerAddress() const override { return peer_address_; }
  bool IsPeerLoopback() const override { return is_peer_loopback_; }

  void StartTls(const TlsContext& context) override {
    CHECK(!tls_);
    tls_.emplace(context, output_);
    ScheduleOutput();
  }

 private:
  enum class State : uint8_t { kConnecting, kOpen, kClosed };

  template <typename Handler>
  void Post(Handler handler) {
    boost::asio::post(loop_.GetContext(), lifetime_.Guard(handler));
  }

  template <typename Endpoints>
  void ConnectToAny(const Endpoints& endpoints) {
    boost::asio::async_connect(socket_, endpoints,
                               lifetime_.Guard([this](error_code error, const tcp::endpoint& peer) {
                                 error ? Close(error) : Open(peer);
                               }));
  }

  void Open(const tcp::endpoint& peer) {
    auto address = peer.address();
    if (address.is_v6() && address.to_v6().is_v4_mapped()) {
      address = boost::asio::ip::make_address_v4(boost::asio::ip::v4_mapped, address.to_v6());
    }
    is_peer_loopback_ = address.is_loopback();
    error_code error;
    if (socket_.non_blocking(true, error)) return Close(error);
    SetOption(socket_, IPPROTO_TCP, TCP_NODELAY, 1);
    // An outgoing connection must not keep a restarted node from binding its ephemeral port.
    SetOption(socket_, SOL_SOCKET, SO_REUSEADDR, 1);
    // A client whose machine has vanished releases its locks after 30 + 3 * 10 seconds.
    SetOption(socket_, SOL_SOCKET, SO_KEEPALIVE, 1);
    SetOption(socket_, IPPROTO_TCP, TCP_KEEPIDLE, 30);
    SetOption(socket_, IPPROTO_TCP, TCP_KEEPINTVL, 10);
    SetOption(socket_, IPPROTO_TCP, TCP_KEEPCNT, 3);
    state_ = State::kOpen;
    WaitForInput();
    ScheduleOutput();
  }

  bool IsReading() const {
    return state_ == State::kOpen && handler_ != nullptr && !is_input_paused_;
  }

  // Waits without a buffer, so that the read can use the loop's.
  void WaitForInput() {
    if (!IsReading() || std::exchange(is_waiting_for_input_, true)) return;
    socket_.async_wait(tcp::socket::wait_read, lifetime_.Guard([this](error_code) {
      is_waiting_for_input_ = false;
      if (IsReading()) ReadInput();
    }));
  }

  // Reads once per turn, so that a fast sender cannot starve the other streams.
  void ReadInput() {
    const std::span<char> buffer = loop_.GetReadBuffer();
    error_code error;
    const size_t size = socket_.read_some(boost::asio::buffer(buffer.data(), buffer.size()), error);
    if (error == boost::asio::error::would_block) return WaitForInput();
    if (error) return Close(error);
    std::string_view input(buffer.data(), size);
    Status status;
    if (tls_) {
      std::string& plaintext = loop_.GetDecryptionBuffer();
      plaintext.clear();
      status = tls_->Decrypt(input, plaintext);
      input = plaintext;
      ScheduleOutput();
    }
    const Lifetime::Token token = lifetime_.GetToken();
    if (!input.empty()) handler_->HandleInput(input);
    if (!token.IsAlive()) return;
    if (status.IsOk()) return WaitForInput();
    SendOutput();  // The TLS alert.
    Close(status.GetError().message);
  }

  void ScheduleOutput() {
    if (state_ == State::kOpen && !is_waiting_for_output_ && GetQueuedSize() > 0) {
      loop_.Schedule(TurnPhase::kOutput, *this);
    }
  }

  void EncryptOutput() {
    if (!unencrypted_output_.empty() && tls_->Encrypt(unencrypted_output_)) {
      ClearBuffer(unencrypted_output_);
    }
  }

  // Returns the error unless it only says that the socket is full.
  error_code SendOutput() {
    if (output_.empty()) return {};
    error_code error;
    sent_size_ += socket_.write_some(boost::asio::buffer(output_) + sent_size_, error);
    if (error == boost::asio::error::would_block) return {};
    if (error || sent_size_ == output_.size()) {
      ClearBuffer(output_);
      sent_size_ = 0;
    } else if (sent_size_ > output_.size() / 2) {
      output_.erase(0, std::exchange(sent_size_, 0));
    }
    return error;
  }

  // Writes the output of the turn.
  void Run() override {
    if (state_ != State::kOpen) return;
    EncryptOutput();
    if (const error_code error = SendOutput()) {
      // The peer's last bytes may explain the failure, so a reader sees them before the close.
      has_write_failed_ = true;
      if (!IsReading()) return Close(error);
    }
    if (!output_.empty()) {
      WaitForOutput();
    } else if (unencrypted_output_.empty() && std::exchange(is_drain_expected_, false)) {
      // In a later turn, or a producer with a fast peer would never let this turn end.
      Post([this] {
        if (state_ == State::kOpen && handler_ != nullptr) handler_->HandleDrain();
      });
    }
  }

  void WaitForOutput() {
    is_drain_expected_ = true;
    is_waiting_for_output_ = true;
    socket_.async_wait(tcp::socket::wait_write, lifetime_.Guard([this](error_code) {
      is_waiting_for_output_ = false;
      loop_.Schedule(TurnPhase::kOutput, *this);
    }));
  }

  void Close(error_code error) {
    Close(error == boost::asio::error::eof ? "closed by the peer" : error.message());
  }

  // May destroy this stream.
  void Close(std::string_view reason) {
    state_ = State::kClosed;
    error_code ignored;
    socket_.close(ignored);
    close_reason_ =
        MakeError(sql_state::kConnectionFailure, "connection with {}: {}", peer_address_, reason);
    if (handler_ != nullptr) ReportClose();
  }

  void ReportClose() {
    const Status reason = std::exchange(close_reason_, {});
    if (!reason.IsOk()) handler_->HandleClose(reason);
  }

  AsioEventLoop& loop_;
  Lifetime lifetime_;
  tcp::socket socket_;
  std::optional<tcp::resolver> resolver_;
  ByteStreamHandler* handler_ = nullptr;
  std::string peer_address_;
  Status close_reason_;  // Set from the close until the handler has been told.
  std::string output_;
  size_t sent_size_ = 0;  // The prefix of output_ that the socket has accepted.
  std::string unencrypted_output_;
  std::optional<TlsSession> tls_;
  State state_ = State::kConnecting;
  bool is_peer_loopback_ = false;
  bool is_input_paused_ = false;
  bool is_waiting_for_input_ = false;
  bool is_waiting_for_output_ = false;
  bool is_drain_expected_ = false;
  bool has_write_failed_ = false;
};

}  // namespace

std::unique_ptr<ByteStream> AsioEventLoop::Connect(const Address& address) {
  auto stream = std::make_unique<TcpStream>(*this);
  stream->Connect(address);
  return stream;
}

std::unique_ptr<ByteStream> AsioEventLoop::Adopt(AcceptedSocket socket) {
  auto stream = std::make_unique<TcpStream>(*this);
  stream->Adopt(std::move(socket));
  return stream;
}

}  // namespace snapshard
