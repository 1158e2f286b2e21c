#include "coordinator/session/protocol/startup.h"

#include <algorithm>

#include "coordinator/session/state/audit_records.h"
#include "coordinator/session/state/variable_access.h"
#include "crypto/crypto.h"
#include "runtime/computation_scheduler.h"
#include "sql/catalog/grants.h"

namespace snapshard {
namespace {

using pgwire::AuthenticationCode;
using pgwire::StartupPacket;

// Afterwards the administrator logs in with the cached settings, as during an outage of the
// manager.
constexpr Duration kAdministratorCatalogTimeout = std::chrono::milliseconds(500);

// What the server knows about the role that a client names.
struct Account {
  std::optional<pgwire::ScramVerifier> verifier;
  bool can_login = false;
  bool is_superuser = false;
  ObjectId role_id = 0;
  std::shared_ptr<const sql::Catalog> catalog;  // Of the configured database. Set if `can_login`.
  bool can_replicate = false;
  std::optional<int32_t> connection_limit;
  std::optional<int64_t> valid_until;
};

// Splits at white space. A backslash protects the next character.
std::vector<std::string> SplitCommandLine(std::string_view text) {
  std::vector<std::string> words(1);
  for (size_t index = 0; index < text.size(); ++index) {
    if (std::isspace(static_cast<uint8_t>(text[index])) != 0) {
      words.emplace_back();
      continue;
    }
    if (text[index] == '\\' && index + 1 < text.size()) ++index;
    words.back().push_back(text[index]);
  }
  std::erase(words, "");
  return words;
}

Status SetInitialVariable(std::string_view name, std::string_view text, VariableValues& values) {
  if (!IsPrivilegedChange(name, text)) return values.SetText(name, text);
  return MakeError(sql_state::kFeatureNotSupported,
                   R"(parameter "{}" cannot be set at start-up: use SET)", name);
}

// The "options" parameter holds `-c name=value` and `--name=value` items.
Status ApplyCommandLine(std::string_view text, VariableValues& values) {
  const std::vector<std::string> words = SplitCommandLine(text);
  for (size_t index = 0; index < words.size(); ++index) {
    std::string item;
    if (words[index] == "-c" && index + 1 < words.size()) {
      item = words[++index];
    } else if (words[index].starts_with("-c") || words[index].starts_with("--")) {
      item = words[index].substr(2);
    }
    const size_t name_size = item.find('=');
    if (name_size == std::string::npos) {
      return MakeError(sql_state::kSyntaxError,
                       R"(invalid start-up option "{}": expected -c name=value)", words[index]);
    }
    std::string name = item.substr(0, name_size);
    std::ranges::replace(name, '-', '_');
    RETURN_IF_ERROR(SetInitialVariable(name, item.substr(name_size + 1), values));
  }
  return {};
}

// Returns whether the connection is for logical replication.
Result<bool> ParseReplicationMode(std::string_view text) {
  if (text == "database") return true;
  ASSIGN_OR_RETURN(const sql::Value is_physical, sql::ParseText(sql::TypeId::kBool, text, {}));
  if (!is_physical.AsBool()) return false;
  return MakeError(sql_state::kFeatureNotSupported,
                   "physical replication is not supported: use replication=database");
}

class Startup {
 public:
  explicit Startup(SessionState& session)
      : session_(session), connection_(session.connection), options_(session.host.GetOptions()) {}

  Task<Status> Run(Function<Status()>& admit_session) {
    CO_ASSIGN_OR_RETURN(const StartupPacket packet, co_await NegotiateEncryption());
    if (packet.kind == StartupPacket::Kind::kCancelRequest) {
      // The client waits for the close, so that the cancel cannot hit its next statement.
      std::ignore = co_await session_.host.GetDirectory().SendRequest(
          {.kind = SessionRequest::Kind::kCancelWithSecret,
           .process_id = packet.cancel_key.process_id,
           .secret = packet.cancel_key.secret});
      co_return Status();
    }
    CO_RETURN_IF_ERROR(ReadParameters(packet));
    CO_RETURN_IF_ERROR(CheckConnectionIsAllowed());
    CO_RETURN_IF_ERROR(admit_session());
    CO_ASSIGN_OR_RETURN(const Account account, co_await LookUpAccount());
    co_await YieldToSessions(ComputationScheduler::Class::kNewLogin);
    if (policy_->superuser_verifier) CO_RETURN_IF_ERROR(co_await Authenticate(account));
    if (!account.can_login) {
      co_return MakeError(sql_state::kInvalidAuthorizationSpecification,
                          R"(role "{}" is not permitted to log in)", session_.identity.user);
    }
    if (session_.identity.accepts_replication_commands && !account.is_superuser &&
        !account.can_replicate) {
      co_return MakeError(sql_state::kInsufficientPrivilege,
                          "must be superuser or replication role to start walsender");
    }
    pgwire::WriteAuthentication(connection_.GetOutput(), AuthenticationCode::kOk);
    SessionIdentity& identity = session_.identity;
    CO_ASSIGN_OR_RETURN(
        const auto* database,
        sql::ResolveDatabase(*account.catalog, identity.database, options_.database_name));
    session_.block.SelectDatabase(database->id);
    session_.roles.RecordLoginRole(identity.user, account.role_id);
    if (!account.is_superuser) CO_RETURN_IF_ERROR(co_await CheckAccess(account, *database));
    CO_RETURN_IF_ERROR(InitializeVariables(account));
    identity.cancel_secret = static_cast<uint32_t>(GenerateSecureInteger());
    identity.is_authenticated = true;
    ReportVariableChanges(session_, connection_.GetOutput());
    pgwire::WriteBackendKeyData(connection_.GetOutput(),
                                {identity.process_id, identity.cancel_secret});
    co_return Status();
  }

 private:
  // Each step of a login takes tens of microseconds, and thousands can be due in one turn.
  Task<> YieldToSessions(ComputationScheduler::Class queue_class) {
    return session_.host.GetLoop().GetComputationScheduler().Yield(queue_class);
  }

  // Returns the first packet that is not a request for encryption.
  Task<Result<StartupPacket>> NegotiateEncryption() {
    using Kind = StartupPacket::Kind;
    std::vector<Kind> answered_requests;
    while (true) {
      CO_ASSIGN_OR_RETURN(std::optional<StartupPacket> packet,
                          pgwire::PeekStartupPacket(connection_.GetInput()));
      if (!packet) {
        CO_RETURN_IF_ERROR(co_await session_.WaitForInput());
        continue;
      }
      connection_.ConsumeInput(packet->framed_size);
      if (packet->kind == Kind::kStartup || packet->kind == Kind::kCancelRequest)
        co_return *std::move(packet);
      if (is_encrypted_ || std::ranges::count(answered_requests, packet->kind) > 0) {
        co_return MakeError(sql_state::kProtocolViolation, "repeated request for encryption");
      }
      answered_requests.push_back(packet->kind);
      co_await YieldToSessions(ComputationScheduler::Class::kNewLogin);
      CO_RETURN_IF_ERROR(
          AnswerEncryptionRequest(packet->kind == Kind::kTlsRequest && policy_->tls_context));
    }
  }

  Status AnswerEncryptionRequest(bool is_accepted) {
    connection_.ExtendInput();
    // Such bytes could come from a third party, and would be taken for encrypted ones.
    if (is_accepted && !connection_.GetInput().empty()) {
      return MakeError(sql_state::kProtocolViolation,
                       "received unencrypted data after SSL request");
    }
    connection_.GetOutput().push_back(is_accepted ? 'S' : 'N');
    connection_.Flush();
    if (is_accepted && connection_.IsOpen())
      connection_.GetStream().StartTls(*policy_->tls_context);
    is_encrypted_ = is_accepted;
    return {};
  }

  Status ReadParameters(const StartupPacket& packet) {
    SessionIdentity& identity = session_.identity;
    std::vector<std::string_view> protocol_options;
    for (const auto& [name, text] : packet.parameters) {
      RETURN_IF_ERROR(sql::ValidateUtf8(name));
      RETURN_IF_ERROR(sql::ValidateUtf8(text));
      if (name == "user") {
        identity.user = text;
      } else if (name == "database") {
        identity.database = text;
      } else if (name == "replication") {
        ASSIGN_OR_RETURN(identity.accepts_replication_commands, ParseReplicationMode(text));
      } else if (name.starts_with("_pq_.")) {
        protocol_options.push_back(name);
      } else {
        // As in PostgreSQL, a parameter overrides the same one in "options".
        parameters_.emplace(name == "options" ? parameters_.begin() : parameters_.end(), name,
                            text);
      }
    }
    if (packet.minor_version > 0 || !protocol_options.empty()) {
      pgwire::WriteNegotiateProtocolVersion(connection_.GetOutput(), protocol_options);
    }
    if (identity.database.empty()) identity.database = identity.user;
    if (identity.user.empty() ||
        std::max(identity.user.size(), identity.database.size()) > sql::kMaxNameSize) {
      identity.user.clear();  // It would enlarge the audit log.
      return MakeError(sql_state::kInvalidAuthorizationSpecification,
                       "the user and database names must have 1 to {} bytes", sql::kMaxNameSize);
    }
    return {};
  }

  Status CheckConnectionIsAllowed() {
    if (session_.host.IsDraining()) {
      return MakeError(sql_state::kCannotConnectNow, "the database system is shutting down");
    }
    if (is_encrypted_ || !policy_->requires_tls ||
        (policy_->allows_loopback_plaintext && connection_.IsOpen() &&
         connection_.GetStream().IsPeerLoopback())) {
      return {};
    }
    return Error{.code = sql_state::kInvalidAuthorizationSpecification,
                 .message = fmt::format("TLS is required for connections from {}",
                                        session_.identity.client_address),
                 .hint = "Connect with sslmode=require or sslmode=verify-full."};
  }

  Task<Account> LookUpAdministrator() {
    SessionHost& host = session_.host;
    TransactionService& service = host.GetTransactionService();
    Interrupter interrupter(host.GetLoop());
    const auto timer = host.GetLoop().CreateTimer([&] {
      interrupter.Interrupt(
          MakeError(sql_state::kCannotConnectNow, "the manager has not answered"));
    });
    timer->Start(kAdministratorCatalogTimeout);
    // Every reply of the manager updates the cached catalog, and this request needs no transaction.
    std::ignore = co_await interrupter.RunInterruptibly(service.GetOutcome(kFirstTransactionId));
    const auto catalog = co_await host.GetCatalogCache().LoadCatalog(service.GetCachedCatalog());
    Account account{policy_->superuser_verifier, /*can_login=*/true, /*is_superuser=*/true};
    account.catalog = catalog.IsOk() ? *catalog : *sql::Catalog::Decode({});
    co_return account;
  }

  Task<Result<Account>> LookUpAccount() {
    SessionHost& host = session_.host;
    if (session_.identity.user == options_.superuser_name) co_return co_await LookUpAdministrator();
    // The cached catalog could still have a dropped role or an old password.
    CO_ASSIGN_OR_RETURN(const auto transaction, co_await host.GetTransactionService().Begin());
    CO_ASSIGN_OR_RETURN(const auto catalog,
                        co_await host.GetCatalogCache().LoadCatalog(transaction->GetCatalog()));
    const sql::RoleDefinition* role = catalog->FindRole(session_.identity.user);
    if (role == nullptr) co_return Account();
    co_return Account{pgwire::ScramVerifier::Parse(role->password_verifier),
                      role->can_login,
                      role->is_superuser,
                      role->id,
                      catalog,
                      role->can_replicate,
                      role->connection_limit,
                      role->valid_until};
  }

  Task<Result<std::string_view>> ExchangeSaslMessage(AuthenticationCode code,
                                                     std::string_view data) {
    pgwire::WriteAuthentication(connection_.GetOutput(), code, data);
    connection_.Flush();
    CO_ASSIGN_OR_RETURN(const pgwire::Message message,
                        co_await session_.ReadMessage(pgwire::kMaxStartupMessageSize));
    co_await YieldToSessions(ComputationScheduler::Class::kLogin);
    if (message.type == pgwire::frontend::kPassword) co_return message.body;
    co_return MakeError(sql_state::kProtocolViolation,
                        "expected SASL response, got message type {}",
                        static_cast<uint8_t>(message.type));
  }

  // The sessions of an unreachable coordinator do not count.
  Task<Status> CheckConnectionLimit(std::optional<int32_t> limit, SessionRequest request,
                                    std::string subject) {
    if (!limit) co_return Status();
    request.kind = SessionRequest::Kind::kCountSessions;
    CO_ASSIGN_OR_RETURN(const SessionReply reply,
                        co_await session_.host.GetDirectory().SendRequest(std::move(request)));
    if (std::cmp_less_equal(reply.session_count, *limit)) co_return Status();
    co_return MakeError(sql_state::kTooManyConnections, "too many connections for {}", subject);
  }

  Task<Status> CheckAccess(const Account& account, const sql::DatabaseDefinition& database) {
    const SessionIdentity& identity = session_.identity;
    CO_RETURN_IF_ERROR(co_await CheckConnectionLimit(account.connection_limit,
                                                     {.role_id = account.role_id},
                                                     fmt::format(R"(role "{}")", identity.user)));
    const std::string subject = fmt::format(R"(database "{}")", identity.database);
    if (!sql::HasPrivilege(*account.catalog, {.role = identity.user},
                           sql::DescribeDatabase(database, identity.database),
                           sql::kConnectPrivilege)) {
      co_return Error{.code = sql_state::kInsufficientPrivilege,
                      .message = "permission denied for " + subject,
                      .detail = "User does not have CONNECT privilege."};
    }
    co_return co_await CheckConnectionLimit(database.connection_limit, {.database_id = database.id},
                                            subject);
  }

  Task<Status> Authenticate(const Account& account) {
    const std::string& user = session_.identity.user;
    const CertificateUse use =
        user == options_.superuser_name ? CertificateUse::kIgnored : policy_->certificate_use;
    const bool has_certificate =
        connection_.IsOpen() && connection_.GetStream().GetPeerCommonName() == user;
    if (use == CertificateUse::kSufficient && has_certificate) co_return Status();
    if (use == CertificateUse::kRequired && !has_certificate) {
      co_return MakeError(sql_state::kInvalidAuthorizationSpecification,
                          R"(connection requires a valid client certificate for user "{}")", user);
    }
    co_return co_await CheckPassword(account);
  }

  Task<Status> CheckPassword(const Account& account) {
    const std::string& user = session_.identity.user;
    const std::string channel_binding =
        is_encrypted_ ? policy_->tls_context->GetChannelBinding() : "";
    pgwire::ScramServer scram(account.verifier ? *account.verifier
                                               : pgwire::ScramVerifier::CreateUnmatchable(
                                                     user, policy_->unknown_role_salt_key),
                              channel_binding);
    std::string mechanisms;
    if (!channel_binding.empty()) mechanisms.append(pgwire::kScramPlusMechanism).push_back('\0');
    mechanisms.append(pgwire::kScramMechanism).append(2, '\0');

    CO_ASSIGN_OR_RETURN(std::string_view body,
                        co_await ExchangeSaslMessage(AuthenticationCode::kSasl, mechanisms));
    CO_ASSIGN_OR_RETURN(const auto initial, pgwire::DecodeSaslInitialResponse(body));
    CO_ASSIGN_OR_RETURN(const std::string challenge,
                        scram.HandleClientFirst(initial.mechanism, initial.data));
    CO_ASSIGN_OR_RETURN(body,
                        co_await ExchangeSaslMessage(AuthenticationCode::kSaslContinue, challenge));
    const std::string proof(body);
    const std::string& address = session_.identity.client_address;
    const LoginThrottle::Key key{user, address.substr(0, address.rfind(':'))};
    LoginThrottle& throttle = session_.host.GetDirectory().GetGroup().GetLoginThrottle();
    EventLoop& loop = session_.host.GetLoop();
    for (Duration delay;
         (delay = throttle.GetDelay(key, loop.GetTime(), policy_->login_delay)) > Duration::zero();)
      co_await Sleep(loop, delay);
    const Result<std::string> signature = scram.HandleClientFinal(proof);
    // As in PostgreSQL, the client cannot tell an expired password from a wrong one.
    if (signature.GetStatus().HasCode(sql_state::kInvalidPassword) ||
        account.valid_until.value_or(INT64_MAX) < session_.host.GetTimestamp()) {
      throttle.RecordFailure(key, loop.GetTime());
      session_.host.LogFailedLogin(session_.identity.user, session_.identity.client_address);
      co_return MakeError(sql_state::kInvalidPassword,
                          R"(password authentication failed for user "{}")", user);
    }
    CO_RETURN_IF_ERROR(signature.GetStatus());
    throttle.RecordSuccess(key);
    pgwire::WriteAuthentication(connection_.GetOutput(), AuthenticationCode::kSaslFinal,
                                *signature);
    co_return Status();
  }

  Status InitializeVariables(const Account& account) {
    auto values = std::make_shared<VariableValues>(*VariableValues::GetDefaults());
    values->texts["cluster_id"] = fmt::format("{:016x}", options_.cluster_id);
    values->texts["is_superuser"] = account.is_superuser ? "on" : "off";
    values->texts["session_authorization"] = session_.identity.user;
    if (options_.slow_statement_threshold > Duration::zero()) {
      const auto threshold =
          std::chrono::ceil<std::chrono::milliseconds>(options_.slow_statement_threshold);
      RETURN_IF_ERROR(
          values->SetText("log_min_duration_statement", fmt::to_string(threshold.count())));
    }
    for (const sql::StoredSetting& setting :
         sql::ListSettings(*account.catalog, session_.block.GetDatabaseId(),
                           account.role_id == 0 ? sql::kAdministratorId : account.role_id)) {
      // It was valid when it was stored, but a time zone, for example, may be missing on this host.
      if (const Status status = values->SetText(setting.name, setting.text); !status.IsOk())
        session_.SendNotice(pgwire::Severity::kWarning, status.GetError());
    }
    for (const auto& [name, text] : parameters_) {
      RETURN_IF_ERROR(name == "options" ? ApplyCommandLine(text, *values)
                                        : SetInitialVariable(name, text, *values));
    }
    session_.variables = SessionVariables(session_.host.ShareInitialVariables(std::move(values)));
    return {};
  }

  SessionState& session_;
  ClientConnection& connection_;
  const SessionServerOptions& options_;
  const std::shared_ptr<const LoginPolicy> policy_ = options_.get_login_policy();
  std::vector<std::pair<std::string, std::string>> parameters_;
  bool is_encrypted_ = false;
};

}  // namespace

Task<Status> RunStartup(SessionState& session, Function<Status()> admit_session) {
  Startup startup(session);
  const Status status = co_await startup.Run(admit_session);
  // A cancel request has no user.
  if (!session.identity.user.empty()) AuditLogin(session, status);
  co_return status;
}

}  // namespace snapshard
