#include <sys/socket.h>

#include <list>

#include "net/epoll_event_loop.h"

namespace snapshard {
namespace {

constexpr size_t kMaxSilentSocketCount = 2048;
constexpr Duration kSilenceTimeout = std::chrono::seconds(2);

class FirstByteReader {
 public:
  FirstByteReader(EpollEventLoop& loop, Function<void(AcceptedSocket, uint8_t)> accept)
      : loop_(loop), accept_(std::move(accept)) {}

  void AddSocket(AcceptedSocket socket) {
    if (sockets_.size() >= kMaxSilentSocketCount) return;
    SilentSocket& silent_socket = sockets_.emplace_front(*this, std::move(socket));
    silent_socket.position = sockets_.begin();
  }

 private:
  struct SilentSocket final : WatchedSocket {
    SilentSocket(FirstByteReader& reader, AcceptedSocket socket)
        : WatchedSocket(reader.loop_),
          reader(reader),
          timer(reader.loop_.CreateTimer([this] { Destroy(); })) {
      SetSocket(std::move(socket));
      WatchEvents(EPOLLIN);
      timer->Start(kSilenceTimeout);
    }

    void HandleEvents(uint32_t /*events*/) override {
      uint8_t first_byte = 0;
      const ssize_t size = recv(GetSocket(), &first_byte, 1, MSG_PEEK);
      if (size < 0 && errno == EAGAIN) return;
      if (size == 1) reader.accept_(ReleaseSocket(), first_byte);
      Destroy();
    }
    void Destroy() const { reader.sockets_.erase(position); }

    FirstByteReader& reader;
    std::unique_ptr<Timer> timer;
    std::list<SilentSocket>::iterator position;
  };

  EpollEventLoop& loop_;
  Function<void(AcceptedSocket, uint8_t)> accept_;
  std::list<SilentSocket> sockets_;
};

}  // namespace

Function<void(AcceptedSocket)> EpollEventLoop::PeekFirstByte(
    Function<void(AcceptedSocket, uint8_t)> accept) {
  return std::bind_front(&FirstByteReader::AddSocket,
                         std::make_unique<FirstByteReader>(*this, std::move(accept)));
}

}  // namespace snapshard
