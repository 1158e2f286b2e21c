#include "net/tcp_connector.h"

#include "net/host_cache.h"
#include "net/socket_address.h"
#include "runtime/blocking_call.h"

namespace snapshard {
namespace {

// The minimum that RFC 8305 recommends. Its default of 250 ms is PrimaryLink's whole timeout.
constexpr Duration kAttemptDelay = std::chrono::milliseconds(100);

}  // namespace

TcpConnector::Attempt::Attempt(TcpConnector& connector, std::string ip_address,
                               FileDescriptor socket)
    : WatchedSocket(connector.loop_), connector(connector), ip_address(std::move(ip_address)) {
  SetSocket(std::move(socket));
  WatchEvents(EPOLLOUT);
}

void TcpConnector::Attempt::HandleEvents(uint32_t /*events*/) {
  TcpConnector& owner = connector;
  socklen_t size = sizeof(owner.last_error_);
  getsockopt(GetSocket(), SOL_SOCKET, SO_ERROR, &owner.last_error_, &size);
  if (owner.last_error_ == 0) {
    PreferIpAddress(owner.address_.host, ip_address);
    return owner.ReportResult(ReleaseSocket());
  }
  owner.attempts_.remove_if([this](const Attempt& attempt) { return &attempt == this; });
  owner.StartNextAttempt();
}

void TcpConnector::Start() {
  if (address_.host.empty())
    return ReportResult(MakeError(sql_state::kConnectionFailure, "the peer has no address"));
  if (IsIpAddress(address_.host)) return ConnectToAny({address_.host});
  const CachedHost cached = FindCachedHost(address_.host);
  const bool is_cached = !cached.ip_addresses.empty();
  if (!is_cached || cached.refresh_token != nullptr) {
    RunBlockingCall(
        loop_.GetResolver(),
        [host = address_.host, token = cached.refresh_token] { return ResolveHost(host); },
        lifetime_.Guard([this, is_cached](const auto& result) {
          if (is_cached) return;
          result.IsOk() ? ConnectToAny(*result) : ReportResult(result.GetStatus());
        }));
  }
  if (is_cached) ConnectToAny(cached.ip_addresses);
}

void TcpConnector::ConnectToAny(const std::vector<std::string>& ip_addresses) {
  untried_ip_addresses_.assign(ip_addresses.begin(), ip_addresses.end());
  StartNextAttempt();
}

void TcpConnector::StartNextAttempt() {
  while (!untried_ip_addresses_.empty()) {
    std::string ip_address = std::move(untried_ip_addresses_.front());
    untried_ip_addresses_.pop_front();
    auto addresses = SocketAddress::Resolve({ip_address, address_.port});
    if (!addresses.IsOk()) continue;
    SocketAddress& address = addresses->front();
    FileDescriptor socket = address.CreateSocket();
    if (socket.Get() >= 0 &&
        (connect(socket.Get(), address.GetPointer(), address.size) == 0 || errno == EINPROGRESS)) {
      attempts_.emplace_back(*this, std::move(ip_address), std::move(socket));
      return attempt_timer_->Start(kAttemptDelay);
    }
    last_error_ = errno;
  }
  if (!attempts_.empty()) return;
  ReportResult(
      MakeError(sql_state::kConnectionFailure, "{}", std::generic_category().message(last_error_)));
}

void TcpConnector::ReportResult(Result<FileDescriptor> result) {
  std::exchange(done_, nullptr)(std::move(result));
}

}  // namespace snapshard
