#include <string>
#include <utility>

#include "net/epoll_event_loop.h"
#include "net/output_buffer.h"
#include "net/shared_rings.h"
#include "net/socket_address.h"

namespace snapshard {
namespace {

// Wake-up bytes are edge-triggered, so they are read only before the socket would fill.
constexpr uint32_t kMaxUnreadWakeUpCount = 16;
// After this many polls without input, a wake-up is cheaper than further ones.
constexpr int kMaxIdlePollCount = 256;
// A ring releases its pages once it has held less than a page for this long. The heartbeats of a
// link trigger the check.
constexpr Duration kPageRetention = std::chrono::seconds(2);
constexpr size_t kPageSize = 4096;

// Bytes pass through two rings. The Unix-domain socket only wakes the peer and reports its exit.
//
// The acceptor creates the rings. Descriptors from connectors would accumulate in the backlog of a
// paused acceptor, until the kernel refused to pass any more for the same user (ETOOMANYREFS).
class SharedMemoryStream final : public PausableStream,
                                 private ScheduledCall,
                                 private WatchedSocket,
                                 private PolledInput {
 public:
  SharedMemoryStream(EpollEventLoop& loop, FileDescriptor socket, std::string peer_address,
                     bool is_acceptor)
      : WatchedSocket(loop),
        loop_(loop),
        peer_address_(std::move(peer_address)),
        is_acceptor_(is_acceptor),
        must_send_first_byte_(!is_acceptor) {
    SetSocket(std::move(socket));
    if (!is_acceptor) return;
    rings_ = SharedRings::CreateAndSend(GetSocket());
    is_disconnected_ = rings_ == nullptr;
  }

  ~SharedMemoryStream() override { Run(); }

  void SetHandler(ByteStreamHandler& handler) override {
    handler_ = &handler;
    WatchEvents(EPOLLIN | EPOLLRDHUP | EPOLLET);
    StartPolling();
  }

  void Write(std::string_view bytes) override {
    if (must_send_first_byte_ && !bytes.empty()) [[unlikely]] {
      must_send_first_byte_ = false;
      send(GetSocket(), bytes.data(), 1, MSG_NOSIGNAL);  // A copy for PeekFirstByte().
    }
    output_.append(bytes);
    loop_.Schedule(TurnPhase::kOutput, *this);
  }

  size_t GetQueuedSize() const override { return output_.size() - copied_size_; }
  std::string GetPeerAddress() const override { return peer_address_; }

  void SetInputPaused(bool is_paused) override {
    is_input_paused_ = is_paused;
    StartPolling();
  }

 private:
  SharedRing& GetInputRing() { return is_acceptor_ ? rings_->to_acceptor : rings_->to_connector; }
  SharedRing& GetOutputRing() { return is_acceptor_ ? rings_->to_connector : rings_->to_acceptor; }

  void StartPolling() {
    idle_poll_count_ = 0;
    if (handler_ != nullptr && !PolledInput::is_linked()) loop_.AddPolledInput(*this);
  }

  void HandleEvents(uint32_t events) override {
    if (rings_ == nullptr && !is_disconnected_) rings_ = SharedRings::Receive(GetSocket());
    is_disconnected_ |= rings_ == nullptr || (events & EPOLLRDHUP) != 0;
    StartPolling();
    if (rings_ == nullptr || GetInputRing().wake_up_count < kMaxUnreadWakeUpCount) return;
    GetInputRing().wake_up_count = 0;
    recv(GetSocket(), loop_.GetReadBuffer().data(), loop_.GetReadBuffer().size(), 0);
  }

  bool HasWork() override {
    if (is_disconnected_) return !is_input_paused_;
    if (rings_ == nullptr) return false;
    return (!output_.empty() && GetOutputRing().GetUsedSize() < SharedRing::kCapacity) ||
           (!is_input_paused_ && GetInputRing().GetUsedSize() > 0);
  }

  // Each flag is stored before its condition is loaded, and the peer does the reverse.
  bool RequestWakeUp() override {
    if (rings_ != nullptr) {
      if (!output_.empty()) GetOutputRing().is_writer_waiting = true;
      if (!is_input_paused_) GetInputRing().is_reader_waiting = true;
    }
    return !HasWork();
  }

  void CancelWakeUp() override {
    if (rings_ != nullptr) GetInputRing().is_reader_waiting.store(false, std::memory_order_relaxed);
  }

  void Poll() override {
    if (!output_.empty()) loop_.Schedule(TurnPhase::kOutput, *this);
    if (rings_ != nullptr && !is_input_paused_) {
      SharedRing& ring = GetInputRing();
      if (const std::string_view input = ring.Read(loop_.GetReadBuffer()); !input.empty()) {
        idle_poll_count_ = 0;
        WakePeerIf(ring.is_writer_waiting);
        loop_.GetPacingPolicy().RecordPeerHints(ring.LoadHints(), loop_.GetTurnStartTime());
        return handler_->HandleInput(input);
      }
    }
    if (is_disconnected_ && !is_input_paused_) return ReportClose();
    if (++idle_poll_count_ > kMaxIdlePollCount && RequestWakeUp()) PolledInput::unlink();
  }

  // Writes the output of the turn.
  void Run() override {
    if (rings_ == nullptr || output_.empty()) return;
    SharedRing& ring = GetOutputRing();
    if (page_release_time_ && ring.GetUsedSize() == 0 && loop_.GetTime() > *page_release_time_) {
      page_release_time_.reset();
      ring.ReleasePages();
    }
    ring.StoreHints(loop_.GetPacingPolicy().GetHints());
    copied_size_ += ring.Write(std::string_view(output_).substr(copied_size_));
    copied_size_ -= DiscardConsumedPrefix(output_, copied_size_);
    WakePeerIf(ring.is_reader_waiting);
    if (ring.write_position - ring.base_position > kPageSize)
      page_release_time_ = loop_.GetTime() + kPageRetention;
    if (!output_.empty()) StartPolling();
  }

  void WakePeerIf(std::atomic<bool>& is_peer_waiting) {
    if (!is_peer_waiting || !is_peer_waiting.exchange(false)) return;
    ++GetOutputRing().wake_up_count;
    send(GetSocket(), "", 1, MSG_NOSIGNAL);
  }

  // May destroy this stream.
  void ReportClose() {
    PolledInput::unlink();
    std::exchange(handler_, nullptr)
        ->HandleClose(MakeError(sql_state::kConnectionFailure, "connection with {}: {}",
                                peer_address_,
                                rings_ ? "closed by the peer" : "no shared memory was exchanged"));
  }

  EpollEventLoop& loop_;
  SharedRings::Mapping rings_;
  ByteStreamHandler* handler_ = nullptr;
  std::string output_;
  size_t copied_size_ = 0;  // The prefix of output_ that has entered the ring.
  int idle_poll_count_ = 0;
  std::optional<TimePoint> page_release_time_;
  const std::string peer_address_;
  const bool is_acceptor_;
  bool must_send_first_byte_;
  bool is_input_paused_ = false;
  bool is_disconnected_ = false;
};

}  // namespace

std::unique_ptr<PausableStream> EpollEventLoop::ConnectLocally(const Address& address) {
  SocketAddress local = SocketAddress::CreateLocal(address);
  FileDescriptor socket = local.CreateSocket();
  // A Unix-domain connection is established or refused at once.
  if (connect(socket.Get(), local.GetPointer(), local.size) != 0) return Connect(address);
  return std::make_unique<SharedMemoryStream>(*this, std::move(socket), address.ToString(),
                                              /*is_acceptor=*/false);
}

std::unique_ptr<PausableStream> EpollEventLoop::AdoptLink(AcceptedSocket socket) {
  SocketAddress address;
  getsockname(socket.Get(), address.GetPointer(), &address.size);
  if (!address.IsLocal()) return AdoptTcpSocket(std::move(socket), /*is_client=*/false);
  return std::make_unique<SharedMemoryStream>(*this, std::move(socket), "a local process",
                                              /*is_acceptor=*/true);
}

}  // namespace snapshard
