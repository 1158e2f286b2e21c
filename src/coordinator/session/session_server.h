#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "common/hash_map.h"
#include "coordinator/session/host/session_host.h"
#include "net/byte_stream.h"

namespace snapshard {

class Session;

// Returns the decoder of all fragments that sessions send, for one data node.
FragmentDecoder CreateDataNodeDecoder();

// Serves the PostgreSQL clients of one event loop, and listens on Service::kCoordinator, where a
// link may be given to any loop of the process. Created, used and destroyed on the loop's thread.
class SessionServer {
 public:
  // The referenced objects outlive the server.
  SessionServer(NodeEnvironment& environment, TransactionService& transaction_service,
                SessionServerGroup& group, SessionServerOptions options);
  // Closes the connections and aborts their transactions.
  ~SessionServer();

  void AddConnection(std::unique_ptr<ByteStream> stream);
  size_t GetConnectionCount() const { return sessions_.size(); }

  // Refuses new sessions, ends each existing one with 57P01 once it is outside a transaction, and
  // calls `on_drained` when none is left. The caller bounds the wait.
  void Drain(Function<void()> on_drained);

 private:
  // The progress of a periodic task that concerns all databases.
  struct DatabasePoll {
    bool (*has_work)(const sql::Catalog&) = nullptr;
    CatalogImage image;                                        // Of the previous round.
    std::map<ObjectId, std::shared_ptr<CatalogCache>> caches;  // Of the databases with work.
  };

  // Counts a connection as a session until it is destroyed, or fails with 53300.
  Status AdmitSession(int32_t process_id);
  // Destroys the session at the end of the turn, unless it is committing then.
  void ScheduleRemoval(int32_t process_id);
  // Answers for the sessions of this loop.
  SessionReply HandleRequest(const SessionRequest& request);
  void RemoveSessions();
  // A request that has waited in a socket during a long pause of the process must not run: its
  // client may have concluded that it failed.
  Task<> EndSessionsAfterPauses();
  Task<> RemoveAbandonedBuildsPeriodically();
  Task<> ResumeAbandonedBuildsPeriodically();
  Task<> RebuildStaleIndexes();
  Task<> ConvertTextViews();
  // Waits for at least a second, and returns the latest catalog that this loop has received.
  Task<std::shared_ptr<const sql::Catalog>> PollCatalog();
  // Waits likewise, and returns the catalogs with work. It decodes only those that have changed or
  // had work, and retains no other.
  Task<std::vector<std::shared_ptr<const sql::Catalog>>> PollDatabases(DatabasePoll& poll);

  const uint16_t coordinator_index_;
  const size_t max_session_count_;
  SessionHost host_;
  HashMap<int32_t, std::unique_ptr<Session>> sessions_;
  std::set<int32_t> admitted_process_ids_;
  uint16_t last_session_number_ = 0;
  std::vector<int32_t> closed_process_ids_;
  DeferredCall removal_call_;
  Function<void()> on_drained_;
  Task<> pause_detection_task_;
  Task<> build_cleanup_task_;
  Task<> build_resumption_task_;
  Task<> index_rebuild_task_;
  Task<> view_conversion_task_;
};

}  // namespace snapshard
