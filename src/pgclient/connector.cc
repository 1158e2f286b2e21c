#include "pgclient/connector.h"

#include "pgclient/password_lookup.h"
#include "pgwire/message_writer.h"

namespace snapshard::pgclient {
namespace {

using pgwire::AuthenticationCode;
using pgwire::MessageWriter;

struct AuthenticationRequest {
  AuthenticationCode code;
  std::string_view payload;
};

Result<AuthenticationRequest> ParseAuthenticationRequest(const Result<pgwire::Message>& message) {
  RETURN_IF_ERROR(message.GetStatus());
  if (message->type == 'E') return ParseErrorResponse(message->body);
  pgwire::MessageReader reader(message->body);
  const auto code = static_cast<AuthenticationCode>(reader.ReadInteger<int32_t>());
  if (message->type != 'R' || reader.HasFailed()) {
    return MakeError(sql_state::kProtocolViolation, "expected an authentication request");
  }
  return AuthenticationRequest{code, reader.GetRemainingBytes()};
}

}  // namespace

Task<Result<std::unique_ptr<Connection>>> Connector::Connect(Duration timeout) {
  auto connection = std::make_unique<Connection>(loop_, loop_.Connect(url_.address), timeout);
  if (const Status status = co_await StartSession(*connection); !status.IsOk()) {
    co_return MakeError(status.GetError().code, "cannot connect to {}: {}", url_.address.ToString(),
                        status.GetError().message);
  }
  co_return std::move(connection);
}

Task<Status> Connector::StartSession(Connection& connection) {
  if (url_.ssl_mode != SslMode::kDisable) CO_RETURN_IF_ERROR(co_await NegotiateTls(connection));
  {
    MessageWriter startup(connection.output_);
    startup.WriteInteger<uint32_t>(pgwire::kProtocolVersion);
    startup.WriteString("user").WriteString(url_.user);
    startup.WriteString("database").WriteString(url_.database);
    startup.WriteString("application_name").WriteString(url_.application_name);
    startup.WriteString("client_encoding").WriteString("UTF8").WriteString("");
  }
  connection.FlushOutput();
  CO_RETURN_IF_ERROR(co_await Authenticate(connection));
  co_return (co_await connection.ReadResponse()).GetStatus();
}

Task<Status> Connector::NegotiateTls(Connection& connection) {
  MessageWriter(connection.output_).WriteInteger<uint32_t>(pgwire::kTlsRequestCode);
  connection.FlushOutput();
  while (connection.IsOpen() && connection.GetInput().empty()) co_await connection.WaitForEvent();
  if (!connection.IsOpen()) co_return connection.close_reason_;
  // Any byte after the answer would be unencrypted data that poses as part of the TLS session.
  const std::string_view answer = connection.GetInput();
  connection.input_offset_ += answer.size();
  if (answer == "N" && url_.ssl_mode == SslMode::kPrefer) co_return Status();
  if (answer != "S") {
    co_return MakeError(sql_state::kUnableToConnect, "the server does not accept TLS");
  }
  if (!tls_context_) {
    CO_ASSIGN_OR_RETURN(tls_context_, CreateTlsContext());
    if (url_.min_tls_version == TlsVersion::kTls13) tls_context_->RequireTls13();
  }
  connection.stream_->StartTls(*tls_context_);
  co_return Status();
}

Result<TlsContext> Connector::CreateTlsContext() const {
  if (url_.root_certificate_file.empty()) return TlsContext::CreateClient();
  return TlsContext::CreateVerifyingClient(
      url_.root_certificate_file, url_.ssl_mode == SslMode::kVerifyFull ? url_.address.host : "");
}

Task<Status> Connector::Authenticate(Connection& connection) {
  CO_ASSIGN_OR_RETURN(const AuthenticationRequest request,
                      ParseAuthenticationRequest(co_await connection.ReadMessage()));
  const std::string channel_binding =
      url_.channel_binding_mode == ChannelBindingMode::kDisable || !connection.IsOpen()
          ? ""
          : connection.stream_->GetPeerChannelBinding();
  const bool is_plus_offered =
      request.code == AuthenticationCode::kSasl &&
      request.payload.find(pgwire::kScramPlusMechanism) != std::string_view::npos;
  if (url_.channel_binding_mode == ChannelBindingMode::kRequire &&
      (channel_binding.empty() || !is_plus_offered)) {
    co_return MakeError(sql_state::kInvalidAuthorizationSpecification,
                        "channel_binding is require, but the server does not offer it");
  }
  if (request.code == AuthenticationCode::kOk) co_return Status();
  if (request.code != AuthenticationCode::kSasl) {
    co_return MakeError(sql_state::kFeatureNotSupported,
                        "authentication method {} is not supported; use SCRAM-SHA-256",
                        fmt::underlying(request.code));
  }
  CO_ASSIGN_OR_RETURN(url_.password, LookUpPassword(url_));
  pgwire::ScramClient scram(url_.password, scram_key_cache_);
  const std::string_view mechanism = scram.SelectMechanism(is_plus_offered, channel_binding);
  MessageWriter(connection.output_, pgwire::frontend::kPassword)
      .WriteString(mechanism)
      .WriteValue(scram.GetClientFirst());
  connection.FlushOutput();
  CO_ASSIGN_OR_RETURN(
      const std::string_view challenge,
      co_await ReadAuthenticationStep(connection, AuthenticationCode::kSaslContinue));
  CO_ASSIGN_OR_RETURN(const std::string proof, scram.HandleServerFirst(challenge));
  MessageWriter(connection.output_, pgwire::frontend::kPassword).WriteBytes(proof);
  connection.FlushOutput();
  CO_ASSIGN_OR_RETURN(const std::string_view signature,
                      co_await ReadAuthenticationStep(connection, AuthenticationCode::kSaslFinal));
  CO_RETURN_IF_ERROR(scram.HandleServerFinal(signature));
  co_return (co_await ReadAuthenticationStep(connection, AuthenticationCode::kOk)).GetStatus();
}

Task<Result<std::string_view>> Connector::ReadAuthenticationStep(Connection& connection,
                                                                 AuthenticationCode expected_code) {
  CO_ASSIGN_OR_RETURN(const AuthenticationRequest request,
                      ParseAuthenticationRequest(co_await connection.ReadMessage()));
  if (request.code != expected_code) {
    co_return MakeError(sql_state::kProtocolViolation,
                        "expected authentication request {}, received {}",
                        fmt::underlying(expected_code), fmt::underlying(request.code));
  }
  co_return request.payload;
}

}  // namespace snapshard::pgclient
