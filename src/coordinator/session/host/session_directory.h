#pragma once

// Requests about sessions of any loop of any coordinator: cancel, terminate and list.

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/fields.h"
#include "common/functional.h"
#include "common/task.h"
#include "coordinator/session/host/login_throttle.h"
#include "coordinator/session/host/role_queues.h"
#include "coordinator/session/host/session_options.h"
#include "coordinator/session/host/statement_statistics.h"
#include "rpc/node_environment.h"
#include "txn/global_lock.h"
#include "txn/identifiers.h"

namespace snapshard {

class SessionDirectory;

// A session's process ID says where the session is, so any coordinator can route a request to it.
struct SessionAddress {
  static SessionAddress FromProcessId(int32_t process_id) {
    return {static_cast<uint16_t>(process_id >> 23), static_cast<uint16_t>(process_id >> 16 & 0x7f),
            static_cast<uint16_t>(process_id)};
  }
  int32_t ToProcessId() const {
    return coordinator_index << 23 | loop_index << 16 | session_number;
  }

  uint16_t coordinator_index = 0;
  uint16_t loop_index = 0;
  uint16_t session_number = 0;
};

// A row of pg_stat_activity. Times are timestamptz values.
struct SessionActivity {
  int32_t process_id = 0;
  std::string database;
  std::string user;
  std::string application_name;
  std::string client_address;
  std::string state;  // Empty, as are the address and the times, if the requester may not see it.
  std::string query;
  std::optional<int64_t> session_start;
  std::optional<int64_t> transaction_start;
  std::optional<int64_t> query_start;
  std::optional<int64_t> state_change;
  std::optional<TransactionId> transaction_id;
  std::optional<TransactionId> xmin;
  std::vector<GlobalLockDescription> locks;
  std::optional<TransactionId> first_attempt_id;  // As in GroupActivity::LockWait.

  SNAPSHARD_FIELDS(process_id, database, user, application_name, client_address, state, query,
                   session_start, transaction_start, query_start, state_change, transaction_id,
                   xmin, locks)
  SNAPSHARD_ADDED_FIELDS(AddedIn<6>(first_attempt_id))
};

struct Notification {
  std::string channel;
  std::string payload;
  SNAPSHARD_FIELDS(channel, payload)
};

struct SessionRequest {
  enum class Kind : uint8_t {
    kCancelWithSecret,
    kCancel,
    kTerminate,
    kGetSnapshot,
    kList,
    kListStatements,
    kResetStatements,
    kNotify,
    // From cluster version 6.
    kListAccesses,
    kResetAccesses,
    kClearSamples,
    kCountSessions  // Those of `role_id` if it is set, and otherwise those of `database_id`.
  };

  bool IsForAllLoops() const { return kind >= Kind::kList; }

  Kind kind = Kind::kList;
  int32_t process_id = 0;  // The target, or for kNotify the sender.
  uint32_t secret = 0;
  // The requester, who may signal and inspect only sessions of the same role unless a superuser.
  std::optional<ObjectId> role_id;
  bool is_superuser = false;
  std::vector<Notification> notifications;
  ObjectId database_id = 0;                   // Of the notifications.
  std::vector<StorageId> storage_ids;         // As in SampleCache::ClearSamples().
  std::vector<ObjectId> signalable_role_ids;  // The requester may signal their sessions too.

  SNAPSHARD_FIELDS(kind, process_id, secret, role_id, is_superuser, notifications, database_id)
  SNAPSHARD_ADDED_FIELDS(AddedIn<6>(storage_ids), AddedIn<6>(signalable_role_ids))
};

struct SessionSnapshot {
  TransactionId transaction_id = kInvalidTransactionId;
  SnapshotVersion catalog_version = 0;
  std::string bytes;  // Encoded, because a Snapshot shares memory with its loop's mirror.

  SNAPSHARD_FIELDS(transaction_id, catalog_version, bytes)
};

struct SessionReply {
  bool is_signaled = false;
  bool is_denied = false;
  std::vector<SessionActivity> sessions;
  std::vector<uint16_t> unreachable_coordinators;
  std::optional<SessionSnapshot> snapshot;
  std::vector<StatementTotals> statements;
  std::vector<sql::StorageAccessCounts> accesses;  // One element for each storage.
  uint32_t session_count = 0;

  SNAPSHARD_FIELDS(is_signaled, is_denied, sessions, unreachable_coordinators, snapshot, statements)
  SNAPSHARD_ADDED_FIELDS(AddedIn<6>(accesses), AddedIn<6>(session_count))
};

// The session servers of one coordinator process, one per event loop. Thread-safe. It outlives
// them.
class SessionServerGroup {
 public:
  explicit SessionServerGroup(uint16_t loop_count) : directories_(loop_count) {}

  uint16_t GetLoopCount() const { return directories_.size(); }
  LoginThrottle& GetLoginThrottle() { return login_throttle_; }
  RoleQueues& GetRoleQueues() { return role_queues_; }
  // `directory` is null once the loop's server is destroyed.
  void SetDirectory(uint16_t loop_index, SessionDirectory* directory);
  // Runs `callback` on the given loop if its server still exists then. Returns false if it has no
  // server now.
  bool PostToDirectory(uint16_t loop_index, Function<void(SessionDirectory&)> callback);

 private:
  std::mutex mutex_;
  std::vector<SessionDirectory*> directories_;
  LoginThrottle login_throttle_;
  RoleQueues role_queues_;
};

// One per loop. A request to another coordinator uses a link of its own, since requests are rare.
// Only notifications share a lasting one.
class SessionDirectory {
 public:
  // `handle_request` answers for the sessions of this loop.
  SessionDirectory(NodeEnvironment& environment, SessionServerGroup& group,
                   const SessionServerOptions& options,
                   Function<SessionReply(const SessionRequest&)> handle_request);
  ~SessionDirectory();

  EventLoop& GetLoop() { return environment_.loop; }
  SessionServerGroup& GetGroup() { return group_; }
  StatementStatistics& GetStatementStatistics() { return statement_statistics_; }  // Of this loop.
  sql::AccessTotals& GetAccessTotals() { return access_totals_; }                  // The same.
  // Returns the merged replies of the loops that `request` concerns. Destroying the task does not
  // withdraw the request.
  Task<Result<SessionReply>> SendRequest(SessionRequest request);
  // Every loop receives the requests of this one in order, and at most once. A coordinator that may
  // have missed some gets a kNotify request without notifications. One that the configuration lacks
  // loses its monitoring links instead.
  void PublishNotifications(const SessionRequest& request);
  // Whether the sessions that have published notifications must wait before they publish more.
  bool HasNotificationBacklog();
  // Precedes the commit of a notification. A peer whose link closes reports a possible loss, also
  // if it has not noticed that this coordinator has started. Only the first calls of a loop wait.
  Task<> OpenNotificationLinks();
  // Precedes the commit of a LISTEN. From then on, this loop gets a kNotify request without
  // notifications whenever another coordinator becomes unreachable or reachable again: it may have
  // committed a notification without publishing it. Waits until each peer is one or the other.
  Task<> StartMonitoringPeers();

 private:
  class Exchange;
  // A request that awaits replies.
  struct Call {
    SessionReply reply;
    size_t missing_reply_count = 0;
    Function<void(SessionReply)> on_reply;
  };

  struct NotificationLink {
    bool IsFull() const;
    bool IsStalled(TimePoint now) const;

    std::unique_ptr<Exchange> exchange;
    TimePoint progress_time;  // Of the last reply, or of the first request after all were answered.
    std::deque<size_t> unanswered_sizes;
    size_t unanswered_size = 0;  // Their sum.
    bool has_reply = false;
  };

  struct PeerMonitor {
    std::unique_ptr<Exchange> exchange;
    std::optional<bool> is_reachable;
    TimePoint start_time;
  };

  void ConnectPeerMonitors();
  void SendNotifications(uint16_t peer_index, const SessionRequest& request);
  void CloseUnknownPeerLinks(const std::vector<uint16_t>& notified_indexes);
  uint64_t StartCall(Function<void(SessionReply)> on_reply);
  void QueryLocalLoops(uint64_t call_id, const SessionRequest& request);
  void QueryCoordinator(uint64_t call_id, uint16_t coordinator_index,
                        const SessionRequest& request);
  void AddReply(uint64_t call_id, SessionReply reply);
  void AcceptLink(std::unique_ptr<Link> link);
  void ServeRequest(uint64_t exchange_id, const SessionRequest& request);

  NodeEnvironment& environment_;
  SessionServerGroup& group_;
  const SessionServerOptions& options_;
  Function<SessionReply(const SessionRequest&)> handle_request_;
  std::map<uint64_t, Call> calls_;
  std::map<uint64_t, std::unique_ptr<Exchange>> exchanges_;
  // These are by coordinator index.
  std::map<uint16_t, size_t> outgoing_exchange_counts_;
  std::map<uint16_t, std::set<uint64_t>> monitoring_exchange_ids_;  // Incoming.
  std::map<uint16_t, NotificationLink> notification_links_;
  std::map<uint16_t, PeerMonitor> peer_monitors_;
  std::unique_ptr<Timer> monitor_timer_;
  std::optional<TimePoint> link_deadline_;  // Until then, OpenNotificationLinks() waits.
  StatementStatistics statement_statistics_;
  sql::AccessTotals access_totals_;
  uint64_t next_id_ = 0;
};

}  // namespace snapshard
