#include "coordinator/session/host/session_host.h"

#include "changelog/slot_client.h"
#include "common/logging.h"
#include "common/metrics.h"

namespace snapshard {
namespace {

// A turn admits about one transaction for each group. Fewer would leave the writes to the groups'
// links unbatched, and more would lengthen the time for which locks are held.
constexpr size_t kMinAdmissionsPerTurn = 16;
constexpr size_t kMaxAdmissionsPerTurn = 64;

Counter authentication_failure_counter("coordinator_authentication_failures_total",
                                       "Logins with a wrong password or an unknown role.");

}  // namespace

SessionHost::SessionHost(NodeEnvironment& environment, TransactionService& transaction_service,
                         SessionServerGroup& group, SessionServerOptions options,
                         Function<SessionReply(const SessionRequest&)> handle_request)
    : environment_(environment),
      transaction_service_(transaction_service),
      options_(std::move(options)),
      admission_control_(environment.loop,
                         std::clamp<size_t>(environment.group_count, kMinAdmissionsPerTurn,
                                            kMaxAdmissionsPerTurn)),
      directory_(environment, group, options_, std::move(handle_request)) {
  CHECK_LT(environment.node_id.index, SessionServerOptions::kMaxCoordinatorCount);
  CHECK_LT(options_.loop_index, SessionServerOptions::kMaxLoopCount);
}

SessionHost::~SessionHost() = default;

changelog::SlotClient& SessionHost::GetSlotClient() {
  if (slot_client_ == nullptr) slot_client_ = std::make_unique<changelog::SlotClient>(environment_);
  return *slot_client_;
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

void SessionHost::LogFailedLogin(std::string_view user, std::string_view client_address) {
  authentication_failure_counter.Increment();
  if (GetLoop().GetTime() < next_login_log_time_) return;
  next_login_log_time_ = GetLoop().GetTime() + std::chrono::seconds(1);
  LogWarning("password authentication failed: user={:?} client={}", user, client_address);
}

std::shared_ptr<CatalogCache> SessionHost::ShareCatalogCache(ObjectId database_id) {
  if (auto cache = catalog_caches_[database_id].lock()) return cache;
  std::erase_if(catalog_caches_, [](const auto& entry) { return entry.second.expired(); });
  auto cache = std::make_shared<CatalogCache>(environment_.loop, database_id);
  catalog_caches_[database_id] = cache;
  return cache;
}

}  // namespace snapshard
