#pragma once

#include <cstdint>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "common/hash_map.h"
#include "coordinator/session/admission_control.h"
#include "coordinator/session/background_thread.h"
#include "coordinator/session/catalog_cache.h"
#include "coordinator/session/literal_extractor.h"
#include "coordinator/session/serial_client_detector.h"
#include "coordinator/session/session_directory.h"
#include "coordinator/session/session_server.h"
#include "coordinator/session/statement_cache.h"
#include "coordinator/session/variables.h"
#include "pgwire/scram.h"

namespace snapshard {

class Session;

// The implementation of SessionServer: it owns the sessions of one loop and what they share.
class SessionHost {
 public:
  SessionHost(NodeEnvironment& environment, TransactionService& transaction_service,
              SessionServerGroup& group, SessionServerOptions options);
  ~SessionHost();

  NodeEnvironment& GetEnvironment() { return environment_; }
  EventLoop& GetLoop() { return environment_.loop; }
  TransactionService& GetTransactionService() { return transaction_service_; }
  SessionServerGroup& GetGroup() { return group_; }
  const SessionServerOptions& GetOptions() const { return options_; }
  const pgwire::ScramVerifier& GetSuperuserVerifier() const { return superuser_verifier_; }
  StatementCache& GetStatementCache() { return statement_cache_; }
  LiteralExtractor& GetLiteralExtractor() { return literal_extractor_; }
  BackgroundThread& GetBackgroundThread() { return background_thread_; }
  CatalogCache& GetCatalogCache() { return catalog_cache_; }
  AdmissionControl& GetAdmissionControl() { return admission_control_; }
  SerialClientDetector& GetSerialClientDetector() { return serial_client_detector_; }
  SessionDirectory& GetDirectory() { return directory_; }
  // For the duration of one synchronous call; sharing it keeps its vectors in the CPU cache.
  pgwire::BindMessage& GetBindMessageBuffer() { return bind_message_; }
  // Returns the previous session's object if its values are the same, as they are within a pool.
  std::shared_ptr<const VariableValues> ShareInitialVariables(
      std::shared_ptr<const VariableValues> values);
  // The wall time as a timestamptz value.
  int64_t GetTimestamp() const;

  void AddConnection(std::unique_ptr<ByteStream> stream);
  size_t GetConnectionCount() const { return sessions_.size(); }
  // Counts a connection as a session until it is destroyed, or fails with 53300.
  Status AdmitSession(int32_t process_id);
  // Destroys the session at the end of the turn, unless it is committing then.
  void ScheduleRemoval(int32_t process_id);
  // Answers for the sessions of this loop.
  SessionReply HandleRequest(const SessionRequest& request);

  // Logs at most one failure a second, so that an attacker cannot flood the log.
  void LogFailedLogin(std::string_view user, std::string_view client_address);

  void Drain(Function<void()> on_drained);
  bool IsDraining() const { return is_draining_; }

 private:
  void RemoveSessions();
  Task<> RemoveAbandonedBuildsPeriodically();

  NodeEnvironment& environment_;
  TransactionService& transaction_service_;
  SessionServerGroup& group_;
  const SessionServerOptions options_;
  const size_t max_connection_count_;
  const pgwire::ScramVerifier superuser_verifier_;
  StatementCache statement_cache_;
  LiteralExtractor literal_extractor_;
  BackgroundThread background_thread_{environment_.loop};
  CatalogCache catalog_cache_;
  pgwire::BindMessage bind_message_;
  std::shared_ptr<const VariableValues> last_initial_variables_ = VariableValues::GetDefaults();
  AdmissionControl admission_control_;
  SerialClientDetector serial_client_detector_{environment_.loop, options_.allows_busy_polling};
  SessionDirectory directory_;
  HashMap<int32_t, std::unique_ptr<Session>> sessions_;
  std::set<int32_t> admitted_process_ids_;
  uint16_t last_session_number_ = 0;
  std::vector<int32_t> closed_process_ids_;
  DeferredCall removal_call_;
  TimePoint next_login_log_time_;
  bool is_draining_ = false;
  Function<void()> on_drained_;
  Task<> build_cleanup_task_;
};

}  // namespace snapshard
