#pragma once

// Private to src/net.

#include <deque>
#include <list>
#include <memory>
#include <string>
#include <vector>

#include "net/epoll_event_loop.h"
#include "runtime/lifetime.h"

namespace snapshard {

// Resolves a host, and connects to the first of its IP addresses that answers. Attempts overlap as
// in RFC 8305, so an address that drops packets only delays the next one.
class TcpConnector {
 public:
  // `done` must destroy the connector, which ends the other attempts.
  TcpConnector(EpollEventLoop& loop, Address address, Function<void(Result<FileDescriptor>)> done)
      : loop_(loop),
        address_(std::move(address)),
        done_(std::move(done)),
        attempt_timer_(loop.CreateTimer([this] { StartNextAttempt(); })) {}

  // May call `done`.
  void Start();

 private:
  struct Attempt final : WatchedSocket {
    Attempt(TcpConnector& connector, std::string ip_address, FileDescriptor socket);
    void HandleEvents(uint32_t events) override;

    TcpConnector& connector;
    std::string ip_address;
  };

  // These may destroy the connector.
  void ConnectToAny(const std::vector<std::string>& ip_addresses);
  void StartNextAttempt();
  void ReportResult(Result<FileDescriptor> result);

  EpollEventLoop& loop_;
  const Address address_;
  Function<void(Result<FileDescriptor>)> done_;
  std::unique_ptr<Timer> attempt_timer_;
  std::deque<std::string> untried_ip_addresses_;
  std::list<Attempt> attempts_;
  int last_error_ = EADDRNOTAVAIL;
  Lifetime lifetime_;
};

}  // namespace snapshard
