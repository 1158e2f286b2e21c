#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstring>
#include <string>
#include <utility>

#include "common/buffer.h"
#include "net/epoll_event_loop.h"
#include "net/socket_address.h"

namespace snapshard {
namespace {

constexpr size_t kRingSize = size_t{128} << 10;
// Wake-up bytes are edge-triggered, so they are read only before the socket would fill.
constexpr int kMaxUnreadWakeUpCount = 16;

// One direction of a stream. The peer can write any value here, so each use is bounded.
struct Ring {
  alignas(64) std::atomic<uint64_t> written_size;
  std::atomic<bool> is_writer_waiting;
  alignas(64) std::atomic<uint64_t> read_size;
  std::atomic<bool> is_reader_waiting;
  alignas(64) std::array<char, kRingSize> bytes;
};
using Rings = std::array<Ring, 2>;

// The message that passes the memory's descriptor to the acceptor.
struct DescriptorMessage {
  uint8_t first_byte = 0;
  iovec part{&first_byte, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr header{.msg_iov = &part,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = CMSG_LEN(sizeof(int))};  // The kernel closes further descriptors.
};

// Bytes pass through two rings. The Unix-domain socket only wakes the peer and reports its exit.
class SharedMemoryStream final : public LinkStream,
                                 private ScheduledCall,
                                 private WatchedSocket,
                                 private PolledInput {
 public:
  SharedMemoryStream(EpollEventLoop& loop, FileDescriptor socket, Rings* rings, bool is_connector)
      : WatchedSocket(loop),
        loop_(loop),
        rings_(rings),
        input_((*rings)[is_connector ? 0 : 1]),
        output_((*rings)[is_connector ? 1 : 0]) {
    SetSocket(std::move(socket));
  }

  ~SharedMemoryStream() override {
    Run();
    munmap(rings_, sizeof(Rings));
  }

  void SetHandler(ByteStreamHandler& handler) override {
    if (std::exchange(handler_, &handler) != nullptr) return;
    WatchEvents(EPOLLIN | EPOLLRDHUP | EPOLLET);
    loop_.AddPolledInput(*this);
  }
  void Write(std::string_view bytes) override {
    queued_output_.append(bytes);
    loop_.Schedule(TurnPhase::kOutput, *this);
  }
  size_t GetQueuedSize() const override { return queued_output_.size() - copied_size_; }
  std::string GetPeerAddress() const override { return "a local process"; }

 private:
  bool RequestWakeUp() override {
    input_.is_reader_waiting = true;
    output_.is_writer_waiting = !queued_output_.empty();
    return !is_peer_closed_ && input_.written_size == input_.read_size &&
           (queued_output_.empty() || GetFreeSize() == 0);
  }

  void HandleEvents(uint32_t events) override {
    is_peer_closed_ |= (events & EPOLLRDHUP) != 0;
    if (++unread_wake_up_count_ < kMaxUnreadWakeUpCount) return;
    unread_wake_up_count_ = 0;
    recv(GetSocket(), loop_.GetReadBuffer().data(), loop_.GetReadBuffer().size(), 0);
  }

  void Poll() override {
    input_.is_reader_waiting.store(false, std::memory_order_relaxed);
    if (!queued_output_.empty()) loop_.Schedule(TurnPhase::kOutput, *this);
    const uint64_t read_size = input_.read_size;
    const size_t offset = read_size % kRingSize;
    const std::span<char> buffer = loop_.GetReadBuffer();
    const auto size =
        std::min<size_t>({input_.written_size - read_size, kRingSize - offset, buffer.size()});
    if (size > 0) {
      std::memcpy(buffer.data(), &input_.bytes[offset], size);
      input_.read_size = read_size + size;
      WakeIfRequested(input_.is_writer_waiting);
      handler_->HandleInput({buffer.data(), size});
    } else if (is_peer_closed_) {
      PolledInput::unlink();
      handler_->HandleClose(MakeError(sql_state::kConnectionFailure,
                                      "connection with a local process: closed by the peer"));
    }
  }

  // Writes the output of the turn.
  void Run() override {
    const size_t size = std::min(GetQueuedSize(), GetFreeSize());
    if (size == 0) return;
    const uint64_t written_size = output_.written_size;
    const size_t offset = written_size % kRingSize;
    const size_t first_size = std::min(size, kRingSize - offset);
    const char* const source = &queued_output_[copied_size_];
    std::memcpy(&output_.bytes[offset], source, first_size);
    std::memcpy(output_.bytes.data(), source + first_size, size - first_size);
    output_.written_size = written_size + size;
    copied_size_ += size;
    copied_size_ -= DiscardConsumedPrefix(queued_output_, copied_size_);
    WakeIfRequested(output_.is_reader_waiting);
  }

  size_t GetFreeSize() const {
    return kRingSize - std::min<uint64_t>(output_.written_size - output_.read_size, kRingSize);
  }

  void WakeIfRequested(std::atomic<bool>& is_peer_waiting) {
    if (is_peer_waiting && is_peer_waiting.exchange(false)) send(GetSocket(), "", 1, MSG_NOSIGNAL);
  }

  EpollEventLoop& loop_;
  Rings* const rings_;
  Ring& input_;
  Ring& output_;
  ByteStreamHandler* handler_ = nullptr;
  std::string queued_output_;
  size_t copied_size_ = 0;  // The prefix of queued_output_ that has entered the ring.
  int unread_wake_up_count_ = 0;
  bool is_peer_closed_ = false;
};

// Returns null unless `memory` has the right size and cannot shrink.
Rings* MapRings(const FileDescriptor& memory) {
  struct stat attributes = {};
  const int seals = fcntl(memory.Get(), F_GET_SEALS);
  if (seals < 0 || (seals & F_SEAL_SHRINK) == 0 || fstat(memory.Get(), &attributes) != 0 ||
      attributes.st_size != sizeof(Rings)) {
    return nullptr;
  }
  void* const address =
      mmap(nullptr, sizeof(Rings), PROT_READ | PROT_WRITE, MAP_SHARED, memory.Get(), 0);
  return address == MAP_FAILED ? nullptr : static_cast<Rings*>(address);
}

}  // namespace

std::unique_ptr<LinkStream> EpollEventLoop::ConnectSharedMemory(const Address& address,
                                                                uint8_t first_byte) {
  SocketAddress local = SocketAddress::CreateLocal(address);
  FileDescriptor socket = local.CreateSocket();
  if (connect(socket.Get(), local.GetPointer(), local.size) != 0) return nullptr;
  const FileDescriptor memory(memfd_create("link", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (ftruncate(memory.Get(), sizeof(Rings)) != 0) return nullptr;
  fcntl(memory.Get(), F_ADD_SEALS, F_SEAL_SHRINK);

  DescriptorMessage message{first_byte};
  cmsghdr* const control = CMSG_FIRSTHDR(&message.header);
  *control = {.cmsg_len = CMSG_LEN(sizeof(int)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  const int descriptor = memory.Get();
  std::memcpy(CMSG_DATA(control), &descriptor, sizeof(descriptor));
  if (sendmsg(socket.Get(), &message.header, MSG_NOSIGNAL) != 1) return nullptr;
  Rings* const rings = MapRings(memory);
  if (rings == nullptr) return nullptr;
  return std::make_unique<SharedMemoryStream>(*this, std::move(socket), rings, true);
}

std::unique_ptr<LinkStream> EpollEventLoop::AdoptSharedMemory(AcceptedSocket socket) {
  DescriptorMessage message;
  if (recvmsg(socket.Get(), &message.header, MSG_CMSG_CLOEXEC) != 1) return nullptr;
  const cmsghdr* const control = CMSG_FIRSTHDR(&message.header);
  if (control == nullptr || control->cmsg_type != SCM_RIGHTS) return nullptr;
  int descriptor = -1;
  std::memcpy(&descriptor, CMSG_DATA(control), sizeof(descriptor));
  Rings* const rings = MapRings(FileDescriptor(descriptor));
  if (rings == nullptr) return nullptr;
  return std::make_unique<SharedMemoryStream>(*this, std::move(socket), rings, false);
}

}  // namespace snapshard
