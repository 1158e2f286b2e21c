#pragma once

#include <memory>
#include <optional>

#include "crypto/tls_context.h"
#include "net/system_event_loop.h"
#include "pgclient/connection.h"
#include "pgclient/connection_url.h"
#include "pgwire/backend_messages.h"
#include "pgwire/scram.h"

namespace snapshard::pgclient {

// Opens connections to one server, any number at a time. They share one TLS context.
class Connector {
 public:
  Connector(SystemEventLoop& loop, ConnectionUrl url) : loop_(loop), url_(std::move(url)) {}

  // Negotiates TLS and authenticates with SCRAM-SHA-256, unless the server asks for no password.
  // `timeout` is that of Connection::SetTimeout(). An error message names the server's address.
  Task<Result<std::unique_ptr<Connection>>> Connect(Duration timeout);

 private:
  Task<Status> StartSession(Connection& connection);
  Task<Status> NegotiateTls(Connection& connection);
  Result<TlsContext> CreateTlsContext() const;
  Task<Status> Authenticate(Connection& connection);
  // Returns the payload of the next authentication request, whose code must be `expected_code`.
  static Task<Result<std::string_view>> ReadAuthenticationStep(
      Connection& connection, pgwire::AuthenticationCode expected_code);

  SystemEventLoop& loop_;
  ConnectionUrl url_;
  pgwire::ScramKeyCache scram_key_cache_;
  std::optional<TlsContext> tls_context_;
};

}  // namespace snapshard::pgclient
