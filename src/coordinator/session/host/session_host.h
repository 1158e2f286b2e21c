#pragma once

#include <cstdint>
#include <memory>
#include <set>
#include <string>

#include "coordinator/session/cache/catalog_cache.h"
#include "coordinator/session/cache/literal_extractor.h"
#include "coordinator/session/cache/statement_cache.h"
#include "coordinator/session/host/admission_control.h"
#include "coordinator/session/host/latency_breakdown.h"
#include "coordinator/session/host/serial_client_detector.h"
#include "coordinator/session/host/session_directory.h"
#include "coordinator/session/variables/variables.h"
#include "pgwire/scram.h"
#include "runtime/idle_memory.h"
#include "txn/transaction.h"

namespace snapshard {

// What the sessions of one loop share.
class SessionHost {
 public:
  SessionHost(NodeEnvironment& environment, TransactionService& transaction_service,
              SessionServerGroup& group, SessionServerOptions options,
              Function<SessionReply(const SessionRequest&)> handle_request);

  EventLoop& GetLoop() { return environment_.loop; }
  TransactionService& GetTransactionService() { return transaction_service_; }
  const SessionServerOptions& GetOptions() const { return options_; }
  const pgwire::ScramVerifier& GetSuperuserVerifier() const { return superuser_verifier_; }
  StatementCache& GetStatementCache() { return statement_cache_; }
  LiteralExtractor& GetLiteralExtractor() { return literal_extractor_; }
  IdleMemory& GetIdleMemory() { return idle_memory_; }
  sql::GlobalKeyCache& GetGlobalKeyCache() { return global_key_cache_; }
  CatalogCache& GetCatalogCache() { return catalog_cache_; }
  AdmissionControl& GetAdmissionControl() { return admission_control_; }
  SerialClientDetector& GetSerialClientDetector() { return serial_client_detector_; }
  LatencyRecorder& GetLatencyRecorder() { return latency_recorder_; }
  StatementStatistics& GetStatementStatistics() { return statement_statistics_; }
  SessionDirectory& GetDirectory() { return directory_; }
  // Returns the previous session's object if its values are the same, as they are within a pool.
  std::shared_ptr<const VariableValues> ShareInitialVariables(
      std::shared_ptr<const VariableValues> values);
  const std::shared_ptr<const TableStatistics::State>& GetTableStatistics();
  Task<Result<StorageSize>> MeasureStorage(const sql::TableDefinition& table,
                                           StorageId storage_id) {
    return snapshard::MeasureStorage(environment_, transaction_service_, table, storage_id);
  }
  // Measures `tables` one after another, and publishes their sizes unless one fails.
  Task<Status> UpdateTableStatistics(std::vector<const sql::TableDefinition*> tables,
                                     TableStatistics::Source source);
  // The wall time as a timestamptz value.
  int64_t GetTimestamp() const;

  // Logs at most one failure a second, so that an attacker cannot flood the log.
  void LogFailedLogin(std::string_view user, std::string_view client_address);

  // Returns whether a slow statement may be logged. An outage makes every statement slow, and the
  // log must not slow the recovery. The number of omitted ones precedes the next that is logged.
  bool AdmitSlowStatementRecord();

  void StartDraining() { is_draining_ = true; }
  bool IsDraining() const { return is_draining_; }

 private:
  NodeEnvironment& environment_;
  TransactionService& transaction_service_;
  sql::GlobalKeyCache& global_key_cache_;
  const SessionServerOptions options_;
  const pgwire::ScramVerifier superuser_verifier_;
  StatementCache statement_cache_;
  LiteralExtractor literal_extractor_;
  CatalogCache catalog_cache_;
  IdleMemory idle_memory_{environment_.loop};
  std::shared_ptr<const VariableValues> last_initial_variables_ = VariableValues::GetDefaults();
  AdmissionControl admission_control_;
  SerialClientDetector serial_client_detector_{environment_.loop, options_.allows_busy_polling};
  LatencyRecorder latency_recorder_{environment_.loop};
  StatementStatistics statement_statistics_;
  TableStatistics& table_statistics_;
  std::shared_ptr<const TableStatistics::State> table_statistics_state_;
  SessionDirectory directory_;
  TimePoint next_login_log_time_;
  TimePoint slow_log_period_end_;
  uint64_t slow_statement_count_ = 0;  // In that period.
  bool is_draining_ = false;
};

}  // namespace snapshard
