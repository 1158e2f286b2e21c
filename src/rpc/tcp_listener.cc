#include <boost/asio/ip/tcp.hpp>

#include "common/logging.h"
#include "rpc/asio_event_loop.h"
#include "rpc/lifetime.h"

namespace snapshard {
namespace {

using boost::asio::ip::tcp;
using boost::system::error_code;

// The kernel lowers it to net.core.somaxconn.
constexpr int kBacklog = 65535;
constexpr int kMaxAcceptsPerTurn = 64;
// How long accepting pauses when the process is out of descriptors or memory.
constexpr Duration kAcceptRetryDelay = std::chrono::milliseconds(200);

class TcpListener final : public Listener {
 public:
  TcpListener(AsioEventLoop& loop, Function<void(AcceptedSocket)> accept)
      : acceptor_(loop.GetContext()),
        accept_(std::move(accept)),
        retry_timer_(loop.CreateTimer([this] { WaitForConnections(); })) {}

  error_code Open(const Address& address) {
    error_code error;
    const auto endpoints = tcp::resolver(acceptor_.get_executor())
                               .resolve(address.host, std::to_string(address.port),
                                        tcp::resolver::numeric_service, error);
    if (error) return error;
    const tcp::endpoint endpoint = *endpoints.begin();
    if (acceptor_.open(endpoint.protocol(), error) ||
        acceptor_.set_option(tcp::acceptor::reuse_address(true), error) ||
        acceptor_.bind(endpoint, error) || acceptor_.listen(kBacklog, error) ||
        acceptor_.non_blocking(true, error)) {
      return error;
    }
    WaitForConnections();
    return {};
  }

  uint16_t GetPort() const override { return acceptor_.local_endpoint().port(); }

 private:
  void WaitForConnections() {
    acceptor_.async_wait(tcp::acceptor::wait_read,
                         lifetime_.Guard([this](error_code) { AcceptConnections(); }));
  }

  // Bypasses Asio's accept, which would register the socket with this loop's poller.
  void AcceptConnections() {
    for (int count = 0; count < kMaxAcceptsPerTurn; ++count) {
      const int descriptor = accept4(acceptor_.native_handle(), nullptr, nullptr, SOCK_CLOEXEC);
      if (descriptor >= 0) {
        is_failure_logged_ = false;
        accept_(AcceptedSocket(descriptor));
      } else if (errno == EAGAIN) {
        break;
      } else if (errno != ECONNABORTED) {
        return PauseAfterFailure(std::generic_category().message(errno));
      }
    }
    WaitForConnections();
  }

  void PauseAfterFailure(std::string_view reason) {
    if (!std::exchange(is_failure_logged_, true)) {
      LogWarning("could not accept a connection on port {}: {}", GetPort(), reason);
    }
    retry_timer_->Start(kAcceptRetryDelay);
  }

  Lifetime lifetime_;
  tcp::acceptor acceptor_;
  Function<void(AcceptedSocket)> accept_;
  std::unique_ptr<Timer> retry_timer_;
  bool is_failure_logged_ = false;
};

}  // namespace

Result<std::unique_ptr<Listener>> AsioEventLoop::Listen(const Address& address,
                                                        Function<void(AcceptedSocket)> accept) {
  auto listener = std::make_unique<TcpListener>(*this, std::move(accept));
  if (const error_code error = listener->Open(address)) {
    return MakeError(sql_state::kIoError, "could not listen on {}: {}", address.ToString(),
                     error.message());
  }
  return listener;
}

}  // namespace snapshard
