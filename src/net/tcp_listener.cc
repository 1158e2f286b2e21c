#include <netinet/in.h>

#include <algorithm>
#include <array>
#include <thread>

#include "common/logging.h"
#include "net/epoll_event_loop.h"
#include "net/socket_address.h"

namespace snapshard {
namespace {

// The kernel lowers it to net.core.somaxconn.
constexpr int kBacklog = 65535;
constexpr int kMaxAcceptsPerTurn = 64;
// How long accepting pauses when the process is out of descriptors or memory.
constexpr Duration kAcceptRetryDelay = std::chrono::milliseconds(200);

// accept(2) reports the pending network error of the connection that it has removed from the
// backlog. The next connection is not affected.
bool IsConnectionError(int error_number) {
  constexpr std::array kErrorNumbers = {ECONNABORTED, EHOSTDOWN, EHOSTUNREACH, ENETDOWN,
                                        ENETUNREACH,  ENONET,    ENOPROTOOPT,  EOPNOTSUPP,
                                        EPROTO,       ETIMEDOUT};
  return std::ranges::count(kErrorNumbers, error_number) > 0;
}

class TcpListener final : public Listener, private WatchedSocket {
 public:
  TcpListener(EpollEventLoop& loop, FileDescriptor socket, std::string description,
              Function<void(AcceptedSocket)> accept)
      : WatchedSocket(loop),
        description_(std::move(description)),
        accept_(std::move(accept)),
        retry_timer_(loop.CreateTimer([this] { WatchEvents(EPOLLIN); })) {
    SetSocket(std::move(socket));
    WatchEvents(EPOLLIN);
  }

  uint16_t GetPort() const override {
    SocketAddress address;
    getsockname(GetSocket(), address.GetPointer(), &address.size);
    return address.ToAddress().port;
  }

 private:
  void HandleEvents(uint32_t) override {
    for (int count = 0; count < kMaxAcceptsPerTurn; ++count) {
      const int descriptor = accept4(GetSocket(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC);
      if (descriptor >= 0) {
        is_failure_logged_ = false;
        accept_(AcceptedSocket(descriptor));
      } else if (errno == EAGAIN) {
        return;
      } else if (!IsConnectionError(errno)) {
        return PauseAfterFailure(std::generic_category().message(errno));
      }
    }
  }

  void PauseAfterFailure(std::string_view reason) {
    if (!std::exchange(is_failure_logged_, true)) {
      LogWarning("could not accept a connection on {}: {}", description_, reason);
    }
    WatchEvents(0);
    retry_timer_->Start(kAcceptRetryDelay);
  }

  std::string description_;
  Function<void(AcceptedSocket)> accept_;
  std::unique_ptr<Timer> retry_timer_;
  bool is_failure_logged_ = false;
};

// The kernel releases a killed process's directory lock before its sockets, so its successor can
// find the address in use. Nodes listen only at their start, when the loop may block.
bool BindWithRetries(int socket, SocketAddress& local) {
  constexpr int kMaxAttemptCount = 100;
  constexpr Duration kRetryInterval = std::chrono::milliseconds(10);
  for (int attempt_count = 1; bind(socket, local.GetPointer(), local.size) != 0; ++attempt_count) {
    if (errno != EADDRINUSE || attempt_count == kMaxAttemptCount) return false;
    std::this_thread::sleep_for(kRetryInterval);
  }
  return true;
}

Result<std::unique_ptr<Listener>> CreateListener(EpollEventLoop& loop, SocketAddress local,
                                                 std::string description,
                                                 Function<void(AcceptedSocket)> accept) {
  FileDescriptor socket = local.CreateSocket();
  if (socket.Get() >= 0 && local.storage.ss_family == AF_INET6) {
    SetSocketOption(socket.Get(), IPPROTO_IPV6, IPV6_V6ONLY, 0);  // "::" then includes IPv4.
  }
  if (socket.Get() < 0 || !BindWithRetries(socket.Get(), local) ||
      listen(socket.Get(), kBacklog) != 0) {
    const std::string reason = std::generic_category().message(errno);
    return MakeError(sql_state::kIoError, "could not listen on {}: {}", description, reason);
  }
  return std::make_unique<TcpListener>(loop, std::move(socket), std::move(description),
                                       std::move(accept));
}

}  // namespace

Result<std::unique_ptr<Listener>> EpollEventLoop::Listen(const Address& address,
                                                         Function<void(AcceptedSocket)> accept) {
  ASSIGN_OR_RETURN(const std::vector<SocketAddress> candidates, SocketAddress::Resolve(address));
  if (address.host == "::" && candidates.front().CreateSocket().Get() < 0) {
    return Listen({"0.0.0.0", address.port}, std::move(accept));  // The kernel has no IPv6.
  }
  return CreateListener(*this, candidates.front(), address.ToString(), std::move(accept));
}

Result<std::unique_ptr<Listener>> EpollEventLoop::ListenLocally(
    const Address& address, Function<void(AcceptedSocket)> accept) {
  return CreateListener(*this, SocketAddress::CreateLocal(address),
                        "the Unix-domain socket of " + address.ToString(), std::move(accept));
}

}  // namespace snapshard
