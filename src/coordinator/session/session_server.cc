#include "coordinator/session/session_server.h"

#include "common/logging.h"
#include "common/metrics.h"
#include "coordinator/session/delegation/call_decoder.h"
#include "coordinator/session/protocol/session.h"
#include "coordinator/session/statement/lock_statements.h"
#include "coordinator/session/views/session_functions.h"
#include "coordinator/session/views/storage_statistics.h"
#include "coordinator/session/views/system_views.h"
#include "runtime/backoff.h"
#include "runtime/computation_scheduler.h"
#include "sql/ddl/ddl.h"
#include "sql/ddl/index_rebuild.h"
#include "sql/ddl/views.h"

namespace snapshard {
namespace {

constexpr size_t kMaxSessionCount = 65000;

Gauge connection_gauge("coordinator_connections", "Open client connections.");

bool HasBuilds(const sql::Catalog& catalog) { return !catalog.ListTablesWithBuilds().empty(); }

Error MakeTooManyClientsError() {
  return MakeError(sql_state::kTooManyConnections, "sorry, too many clients already");
}

// A session counts before it checks its own limits, so concurrent logins cannot exceed one.
bool IsCountedSession(const SessionRequest& request, const SessionState& state) {
  const ObjectId role_id = state.roles.GetLoginRoleId();
  if (!state.connection.IsOpen() || (role_id == 0 && !state.identity.is_authenticated))
    return false;
  return request.role_id ? request.role_id == role_id
                         : request.database_id == state.block.GetDatabaseId();
}

void RegisterSessionObjects() {
  RegisterSessionFunctions();
  RegisterSizeFunctions();
  RegisterAdvisoryLockFunctions();
  RegisterSystemViews();
}

}  // namespace

FragmentDecoder CreateDataNodeDecoder() {
  // Otherwise a name in a routine could denote a user's object that a built-in one hides.
  RegisterSessionObjects();
  return delegation::CreateFragmentDecoder();
}

SessionServer::SessionServer(NodeEnvironment& environment, TransactionService& transaction_service,
                             SessionServerGroup& group, SessionServerOptions options)
    : coordinator_index_(environment.node_id.index),
      max_session_count_(std::min(kMaxSessionCount, options.max_session_count)),
      host_(environment, transaction_service, group, std::move(options),
            [this](const SessionRequest& request) { return HandleRequest(request); }),
      removal_call_(environment.loop, TurnPhase::kResume, [this] { RemoveSessions(); }) {
  RegisterSessionObjects();
  pause_detection_task_ = EndSessionsAfterPauses();
  pause_detection_task_.Start();
  if (host_.GetOptions().loop_index == 0) {
    build_cleanup_task_ = RemoveAbandonedBuildsPeriodically();
    build_cleanup_task_.Start();
    build_resumption_task_ = ResumeAbandonedBuildsPeriodically();
    build_resumption_task_.Start();
    index_rebuild_task_ = RebuildStaleIndexes();
    index_rebuild_task_.Start();
    view_conversion_task_ = ConvertTextViews();
    view_conversion_task_.Start();
  }
}

SessionServer::~SessionServer() { connection_gauge.Add(-static_cast<double>(sessions_.size())); }

void SessionServer::AddConnection(std::unique_ptr<ByteStream> stream) {
  const size_t max_excess_count =
      std::min(SessionServerOptions::kMaxExcessConnectionCount, max_session_count_ / 8);
  if (sessions_.size() >= max_session_count_ + max_excess_count) {
    std::string output;
    pgwire::WriteDiagnostic(output, pgwire::Severity::kFatal, MakeTooManyClientsError());
    return stream->Write(output);
  }
  int32_t process_id = 0;
  while (process_id == 0 || sessions_.contains(process_id)) {
    process_id =
        SessionAddress{coordinator_index_, host_.GetOptions().loop_index, ++last_session_number_}
            .ToProcessId();
  }
  connection_gauge.Add(1);
  auto session = std::make_unique<Session>(host_, process_id, std::move(stream),
                                           [this, process_id] { ScheduleRemoval(process_id); });
  sessions_.emplace(process_id, std::move(session)).first->second->Start([this, process_id] {
    return AdmitSession(process_id);
  });
}

Status SessionServer::AdmitSession(int32_t process_id) {
  if (admitted_process_ids_.size() >= max_session_count_) return MakeTooManyClientsError();
  admitted_process_ids_.insert(process_id);
  return {};
}

void SessionServer::ScheduleRemoval(int32_t process_id) {
  closed_process_ids_.push_back(process_id);
  removal_call_.Schedule();
}

void SessionServer::RemoveSessions() {
  for (const int32_t process_id : std::exchange(closed_process_ids_, {})) {
    const auto entry = sessions_.find(process_id);
    if (entry != sessions_.end() && !entry->second->GetState().block.IsCommitting()) {
      sessions_.erase(entry);
      admitted_process_ids_.erase(process_id);
      connection_gauge.Add(-1);
    }
  }
  if (on_drained_ && admitted_process_ids_.empty())
    host_.GetLoop().Post(std::exchange(on_drained_, nullptr));
}

SessionReply SessionServer::HandleRequest(const SessionRequest& request) {
  using Kind = SessionRequest::Kind;
  const auto is_permitted = [&](const SessionState& state) {
    const ObjectId role_id = state.roles.GetLoginRoleId();
    return request.is_superuser || request.role_id == role_id ||
           std::ranges::count(request.signalable_role_ids, role_id) > 0;
  };
  SessionReply reply;
  if (request.kind == Kind::kListStatements)
    return {.statements = host_.GetDirectory().GetStatementStatistics().ListTotals()};
  if (request.kind == Kind::kResetStatements) {
    host_.GetDirectory().GetStatementStatistics().Reset();
    return reply;
  }
  if (request.kind == Kind::kListAccesses) {
    for (const auto& [storage_id, counts] : host_.GetDirectory().GetAccessTotals())
      reply.accesses.push_back(counts);
    return reply;
  }
  if (request.kind == Kind::kClearSamples) {
    host_.GetSampleCache().ClearSamples(request.storage_ids);
    return reply;
  }
  if (request.kind == Kind::kResetAccesses) {
    host_.GetDirectory().GetAccessTotals().clear();
    return reply;
  }
  if (request.kind == Kind::kNotify) {
    host_.GetNotificationHub().Publish(request);
    return reply;
  }
  if (request.kind == Kind::kCountSessions) {
    reply.session_count = std::ranges::count_if(sessions_, [&](const auto& entry) {
      return IsCountedSession(request, entry.second->GetState());
    });
    return reply;
  }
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
    state.RequestTermination(MakeError(sql_state::kAdminShutdown,
                                       "terminating connection due to administrator command"));
  } else if (reply.is_signaled) {
    state.Cancel(MakeError(sql_state::kQueryCanceled, "canceling statement due to user request"));
  }
  return reply;
}

void SessionServer::Drain(Function<void()> on_drained) {
  host_.StartDraining();
  on_drained_ = std::move(on_drained);
  for (const auto& [process_id, session] : sessions_) session->EndIfIdle();
  removal_call_.Schedule();
}

// The timer fires in the first turn after the pause, and a commit needs several round trips.
Task<> SessionServer::EndSessionsAfterPauses() {
  constexpr std::chrono::seconds kMaxPause(25);
  while (true) {
    const TimePoint start_time = host_.GetLoop().GetTime();
    co_await Sleep(host_.GetLoop(), std::chrono::seconds(1));
    if (host_.GetLoop().GetTime() - start_time < kMaxPause) continue;
    const Error error =
        MakeError(sql_state::kAdminShutdown,
                  "terminating connection because the coordinator was paused for over {} s",
                  kMaxPause.count());
    for (const auto& [process_id, session] : sessions_)
      session->GetState().TerminateAfterReport(error);
  }
}

Task<std::shared_ptr<const sql::Catalog>> SessionServer::PollCatalog() {
  while (true) {
    co_await Sleep(host_.GetLoop(), std::chrono::seconds(1));
    const std::shared_ptr<const CatalogImage> image =
        host_.GetTransactionService().GetCachedCatalog();
    if (image == nullptr) continue;
    const auto catalog = co_await host_.GetCatalogCache().LoadCatalog(image);
    if (catalog.IsOk()) co_return *catalog;
  }
}

Task<std::vector<std::shared_ptr<const sql::Catalog>>> SessionServer::PollDatabases(
    DatabasePoll& poll) {
  co_await PollCatalog();
  const std::shared_ptr<const CatalogImage> image =
      host_.GetTransactionService().GetCachedCatalog();
  for (const ObjectId id : image->definitions.ListDifferences(poll.image.definitions)) {
    const auto* definition = image->definitions.Find(id);
    if (definition == nullptr) continue;
    std::string_view bytes = (*definition)->bytes;
    poll.caches.try_emplace(sql::RemoveDatabaseTag(bytes));
  }
  poll.image = *image;
  std::vector<std::shared_ptr<const sql::Catalog>> catalogs;
  for (auto entry = poll.caches.begin(); entry != poll.caches.end();) {
    auto& [database_id, cache] = *entry;
    cache = host_.ShareCatalogCache(database_id);
    const auto catalog = co_await cache->LoadCatalog(image);
    if (!catalog.IsOk()) {
      ++entry;  // The next round tries again.
    } else if (poll.has_work(**catalog) &&
               (database_id == sql::kDatabaseId ||
                (*catalog)->Find<sql::DatabaseDefinition>(database_id) != nullptr)) {
      catalogs.push_back(*catalog);
      ++entry;
    } else {
      entry = poll.caches.erase(entry);
    }
    co_await host_.GetLoop().GetComputationScheduler().Yield();
  }
  co_return catalogs;
}

Task<> SessionServer::RemoveAbandonedBuildsPeriodically() {
  DatabasePoll poll{.has_work = HasBuilds};
  while (true) {
    const auto catalogs = co_await PollDatabases(poll);
    // A failure is a failover or a conflict with another coordinator; the next round tries again.
    for (const auto& catalog : catalogs)
      std::ignore = co_await sql::RemoveAbandonedBuilds(host_.GetTransactionService(), catalog);
  }
}

Task<> SessionServer::ResumeAbandonedBuildsPeriodically() {
  DatabasePoll poll{.has_work = HasBuilds};
  while (true) {
    const auto catalogs = co_await PollDatabases(poll);
    for (const auto& catalog : catalogs)
      co_await sql::ResumeAbandonedBuilds(host_.GetTransactionService(), host_.GetLoop(), catalog);
  }
}

Task<> SessionServer::ConvertTextViews() {
  while (true) {
    const auto catalog = co_await PollCatalog();
    const auto is_text = [&](ObjectId id) { return catalog->FindRelation(id).view->IsText(); };
    if (std::ranges::none_of(catalog->ListUnresolvedViews(), is_text)) co_return;
    // A failure is a failover or a conflict with another coordinator.
    const Status status = co_await sql::ConvertTextViews(host_.GetTransactionService(), catalog);
    if (status.IsOk()) co_return;
  }
}

Task<> SessionServer::RebuildStaleIndexes() {
  TransactionService& service = host_.GetTransactionService();
  DatabasePoll poll{.has_work = [](const sql::Catalog& catalog) {
    return !catalog.ListIndexesToRebuild().empty();
  }};
  for (ExponentialBackoff backoff(std::chrono::milliseconds(100), std::chrono::minutes(5));;) {
    const auto catalogs = co_await PollDatabases(poll);
    std::vector<std::pair<std::shared_ptr<const sql::Catalog>, ObjectId>> indexes;
    for (const auto& catalog : catalogs) {
      for (const ObjectId id : catalog->ListIndexesToRebuild()) indexes.emplace_back(catalog, id);
    }
    if (indexes.empty()) continue;
    for (const auto& [catalog, id] : indexes) {
      const std::string& name = catalog->FindRelation(id).GetName();
      const Status status = co_await sql::RebuildIndex(service, catalog, id);
      if (status.IsOk()) {
        LogInfo("rebuilt a stale index: name={:?}", name);
      } else {
        LogWarning("could not rebuild a stale index: name={:?} error={:?}", name,
                   status.GetError().message);
      }
    }
    co_await Sleep(host_.GetLoop(), backoff.TakeDelay());
  }
}

}  // namespace snapshard
