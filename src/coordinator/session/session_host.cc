#include "coordinator/session/session_host.h"

#include "common/logging.h"
#include "common/metrics.h"
#include "coordinator/session/session.h"
#include "coordinator/session/session_functions.h"
#include "coordinator/session/system_views.h"
#include "sql/ddl/ddl.h"

namespace snapshard {
namespace {

constexpr size_t kMaxConnectionCount = 65000;
// Connections beyond the session limit, which get as far as their start-up packet. libpq shows no
// error that precedes the TLS handshake, and a cancel request must work on a full coordinator.
constexpr size_t kMaxReservedConnectionCount = 64;
// Of a coordinator. At 2 ms per statement it allows 500,000 statements a second.
constexpr size_t kMaxRunningStatementCount = 1024;
constexpr size_t kMinRunningStatementsPerLoop = 128;
// A turn admits about one transaction for each group. Fewer would leave the writes to the groups'
// links unbatched, and more would lengthen the time for which locks are held.
constexpr size_t kMinAdmissionsPerTurn = 16;
constexpr size_t kMaxAdmissionsPerTurn = 64;

Gauge connection_gauge("coordinator_connections", "Open client connections.");
Counter authentication_failure_counter("coordinator_authentication_failures_total",
                                       "Logins with a wrong password or an unknown role.");

Error MakeTooManyClientsError() {
  return MakeError(sql_state::kTooManyConnections, "sorry, too many clients already");
}

// The salt is the same on all coordinators of a cluster, so a client can cache its derived keys.
pgwire::ScramVerifier CreateSuperuserVerifier(const SessionServerOptions& options,
                                              uint64_t cluster_id) {
  return pgwire::ScramVerifier::Create(options.superuser_password,
                                       fmt::format("{:016x}", cluster_id));
}

}  // namespace

SessionHost::SessionHost(NodeEnvironment& environment, TransactionService& transaction_service,
                         SessionServerGroup& group, SessionServerOptions options)
    : environment_(environment),
      transaction_service_(transaction_service),
      group_(group),
      options_(std::move(options)),
      max_connection_count_(std::min(kMaxConnectionCount, options_.max_session_count)),
      superuser_verifier_(CreateSuperuserVerifier(options_, environment.cluster_id)),
      admission_control_(
          environment.loop,
          std::max(kMaxRunningStatementCount / group.GetLoopCount(), kMinRunningStatementsPerLoop),
          std::clamp<size_t>(environment.group_count, kMinAdmissionsPerTurn,
                             kMaxAdmissionsPerTurn)),
      directory_(*this),
      removal_call_(environment.loop, TurnPhase::kResume, [this] { RemoveSessions(); }) {
  CHECK_LT(environment.node_id.index, SessionServerOptions::kMaxCoordinatorCount);
  CHECK_LT(options_.loop_index, SessionServerOptions::kMaxLoopCount);
  RegisterSessionFunctions();
  RegisterSystemViews();
  group_.SetHost(options_.loop_index, this);
  if (options_.loop_index == 0) {
    build_cleanup_task_ = RemoveAbandonedBuildsPeriodically();
    build_cleanup_task_.Start();
  }
}

SessionHost::~SessionHost() {
  group_.SetHost(options_.loop_index, nullptr);
  connection_gauge.Add(-static_cast<double>(sessions_.size()));
}

int64_t SessionHost::GetTimestamp() const {
  const auto time = environment_.loop.GetWallTime().time_since_epoch();
  return std::chrono::duration_cast<std::chrono::microseconds>(time).count() -
         sql::kUnixToTimestampMicroseconds;
}

std::shared_ptr<const VariableValues> SessionHost::ShareInitialVariables(
    std::shared_ptr<const VariableValues> values) {
  if (values->texts != last_initial_variables_->texts) last_initial_variables_ = std::move(values);
  return last_initial_variables_;
}

void SessionHost::AddConnection(std::unique_ptr<ByteStream> stream) {
  if (sessions_.size() >= max_connection_count_) {
    std::string output;
    pgwire::WriteDiagnostic(output, pgwire::Severity::kFatal, MakeTooManyClientsError());
    return stream->Write(output);
  }
  int32_t process_id = 0;
  while (process_id == 0 || sessions_.contains(process_id)) {
    process_id =
        SessionAddress{environment_.node_id.index, options_.loop_index, ++last_session_number_}
            .ToProcessId();
  }
  connection_gauge.Add(1);
  auto session = std::make_unique<Session>(*this, process_id, std::move(stream));
  sessions_.emplace(process_id, std::move(session)).first->second->Start();
}

Status SessionHost::AdmitSession(int32_t process_id) {
  const size_t reserved_count = std::min(kMaxReservedConnectionCount, max_connection_count_ / 8);
  if (admitted_process_ids_.size() + reserved_count >= max_connection_count_) {
    return MakeTooManyClientsError();
  }
  admitted_process_ids_.insert(process_id);
  return {};
}

void SessionHost::ScheduleRemoval(int32_t process_id) {
  closed_process_ids_.push_back(process_id);
  removal_call_.Schedule();
}

void SessionHost::RemoveSessions() {
  for (const int32_t process_id : std::exchange(closed_process_ids_, {})) {
    const auto entry = sessions_.find(process_id);
    if (entry != sessions_.end() && !entry->second->GetState().block.IsCommitting()) {
      sessions_.erase(entry);
      admitted_process_ids_.erase(process_id);
      connection_gauge.Add(-1);
    }
  }
  if (on_drained_ && sessions_.empty()) GetLoop().Post(std::exchange(on_drained_, nullptr));
}

SessionReply SessionHost::HandleRequest(const SessionRequest& request) {
  using Kind = SessionRequest::Kind;
  const auto is_permitted = [&](const SessionState& state) {
    return request.is_superuser || request.role_id == state.roles.GetLoginRoleId();
  };
  SessionReply reply;
  if (request.kind == Kind::kList) {
    for (const auto& [process_id, session] : sessions_) {
      SessionState& state = session->GetState();
      if (!state.identity.is_authenticated) continue;
      reply.sessions.push_back(state.DescribeActivity(is_permitted(state)));
    }
    return reply;
  }

  const auto entry = sessions_.find(request.process_id);
  if (entry == sessions_.end()) return reply;
  SessionState& state = entry->second->GetState();
  if (!state.identity.is_authenticated) return reply;
  if (request.kind == Kind::kGetSnapshot) {
    if (!is_permitted(state) || !state.block.HasSnapshot()) return reply;
    const Transaction& transaction = state.block.GetTransaction();
    return {.snapshot = {{transaction.GetId(), transaction.GetCatalog()->version,
                          Encode(transaction.GetSnapshot())}}};
  }
  reply.is_signaled = request.kind == Kind::kCancelWithSecret
                          ? request.secret == state.identity.cancel_secret
                          : is_permitted(state);
  reply.is_denied = !reply.is_signaled;
  if (reply.is_signaled && request.kind == Kind::kTerminate) {
    state.Terminate(MakeError(sql_state::kAdminShutdown,
                              "terminating connection due to administrator command"));
  } else if (reply.is_signaled) {
    state.Cancel(MakeError(sql_state::kQueryCanceled, "canceling statement due to user request"));
  }
  return reply;
}

void SessionHost::LogFailedLogin(std::string_view user, std::string_view client_address) {
  authentication_failure_counter.Increment();
  if (GetLoop().GetTime() < next_login_log_time_) return;
  next_login_log_time_ = GetLoop().GetTime() + std::chrono::seconds(1);
  LogWarning("password authentication failed: user={:?} client={}", user, client_address);
}

void SessionHost::Drain(Function<void()> on_drained) {
  is_draining_ = true;
  on_drained_ = std::move(on_drained);
  for (const auto& [process_id, session] : sessions_) session->EndIfIdle();
  removal_call_.Schedule();
}

Task<> SessionHost::RemoveAbandonedBuildsPeriodically() {
  while (true) {
    co_await Sleep(GetLoop(), std::chrono::seconds(1));
    const std::shared_ptr<const CatalogImage> image = transaction_service_.GetCachedCatalog();
    if (image == nullptr) continue;
    const Result<std::shared_ptr<const sql::Catalog>> catalog = catalog_cache_.GetCatalog(*image);
    // A failure is a failover or a conflict with another coordinator; the next round tries again.
    if (catalog.IsOk()) {
      std::ignore = co_await sql::RemoveAbandonedBuilds(transaction_service_, *catalog);
    }
  }
}

}  // namespace snapshard
