#pragma once

#include <cstdint>
#include <memory>
#include <set>
#include <string>

#include "coordinator/session/cache/catalog_cache.h"
#include "coordinator/session/cache/literal_extractor.h"
#include "coordinator/session/cache/routine_cache.h"
#include "coordinator/session/cache/row_count_cache.h"
#include "coordinator/session/cache/sample_cache.h"
#include "coordinator/session/cache/statement_cache.h"
#include "coordinator/session/host/admission_control.h"
#include "coordinator/session/host/background_thread.h"
#include "coordinator/session/host/latency_breakdown.h"
#include "coordinator/session/host/notification_hub.h"
#include "coordinator/session/host/serial_client_detector.h"
#include "coordinator/session/host/session_directory.h"
#include "coordinator/session/variables/variables.h"
#include "txn/transaction.h"

namespace snapshard {
namespace changelog {
class SlotClient;
}  // namespace changelog

// What the sessions of one loop share.
class SessionHost {
 public:
  SessionHost(NodeEnvironment& environment, TransactionService& transaction_service,
              SessionServerGroup& group, SessionServerOptions options,
              Function<SessionReply(const SessionRequest&)> handle_request);
  ~SessionHost();

  NodeEnvironment& GetEnvironment() { return environment_; }
  EventLoop& GetLoop() { return environment_.loop; }
  TransactionService& GetTransactionService() { return transaction_service_; }
  const SessionServerOptions& GetOptions() const { return options_; }
  StatementCache& GetStatementCache() { return statement_cache_; }
  RoutineCache& GetRoutineCache() { return routine_cache_; }
  LiteralExtractor& GetLiteralExtractor() { return literal_extractor_; }
  BackgroundThread& GetBackgroundThread() { return background_thread_; }
  BackgroundThread& GetFormattingThread() { return formatting_thread_; }
  BackgroundThread& GetDecodingThread() { return decoding_thread_; }
  changelog::SlotClient& GetSlotClient();
  // That of the configured database, whose catalog has all roles and databases too.
  CatalogCache& GetCatalogCache() { return *catalog_cache_; }
  // The cache of any other database lasts as long as it has a user.
  std::shared_ptr<CatalogCache> ShareCatalogCache(ObjectId database_id);
  RowCountCache& GetRowCountCache() { return row_count_cache_; }
  SampleCache& GetSampleCache() { return sample_cache_; }
  AdmissionControl& GetAdmissionControl() { return admission_control_; }
  SerialClientDetector& GetSerialClientDetector() { return serial_client_detector_; }
  LatencyRecorder& GetLatencyRecorder() { return latency_recorder_; }
  NotificationHub& GetNotificationHub() { return notification_hub_; }
  SessionDirectory& GetDirectory() { return directory_; }
  // Returns the previous session's object if its values are the same, as they are within a pool.
  std::shared_ptr<const VariableValues> ShareInitialVariables(
      std::shared_ptr<const VariableValues> values);
  // The wall time as a timestamptz value.
  int64_t GetTimestamp() const;

  // Logs at most one failure a second, so that an attacker cannot flood the log.
  void LogFailedLogin(std::string_view user, std::string_view client_address);

  void StartDraining() { is_draining_ = true; }
  bool IsDraining() const { return is_draining_; }

 private:
  NodeEnvironment& environment_;
  TransactionService& transaction_service_;
  const SessionServerOptions options_;
  StatementCache statement_cache_;
  RoutineCache routine_cache_;
  LiteralExtractor literal_extractor_;
  BackgroundThread background_thread_{environment_.loop, "planner", /*thread_count=*/4};
  BackgroundThread formatting_thread_{environment_.loop, "formatter", /*thread_count=*/1};
  BackgroundThread decoding_thread_{environment_.loop, "change-feed", /*thread_count=*/2};
  std::unique_ptr<changelog::SlotClient> slot_client_;  // Null until its first use.
  std::map<ObjectId, std::weak_ptr<CatalogCache>> catalog_caches_;
  std::shared_ptr<CatalogCache> catalog_cache_ = ShareCatalogCache(sql::kDatabaseId);
  RowCountCache row_count_cache_{environment_.loop, transaction_service_};
  SampleCache sample_cache_{environment_.loop, transaction_service_};
  std::shared_ptr<const VariableValues> last_initial_variables_ = VariableValues::GetDefaults();
  AdmissionControl admission_control_;
  SerialClientDetector serial_client_detector_{environment_.loop, options_.allows_busy_polling};
  LatencyRecorder latency_recorder_{environment_.loop};
  NotificationHub notification_hub_{environment_.loop};
  SessionDirectory directory_;
  TimePoint next_login_log_time_;
  bool is_draining_ = false;
};

}  // namespace snapshard
