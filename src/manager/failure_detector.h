#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "common/node_id.h"
#include "manager/command.h"
#include "manager/manager_state.h"

namespace snapshard::manager {

inline constexpr std::chrono::milliseconds kTickInterval{100};

// The manager primary's judgement of who has failed. It affects progress only, is not replicated,
// and starts afresh in each term. It counts ticks and not time, so that a pause of the manager
// itself makes nobody look silent.
class FailureDetector {
 public:
  // A proxy has sent a request, or has been sent a reply.
  void RecordSessionActivity(SessionId session_id);
  // A live proxy reconnects at once, so the session expires sooner.
  void RecordSessionDisconnect(SessionId session_id);
  void RecordUnreachableRoutes(SessionId session_id, std::vector<Route> routes);
  // Requests wait for the locks of these transactions, so their sessions expire sooner.
  void RecordBlockingIds(std::span<const TransactionId> transaction_ids);
  void RecordContact(NodeId node);
  void RecordRedirectedNodes(uint16_t standby_index, std::span<const NodeId> nodes);

  // Advances by kTickInterval. Returns the expiries that are due.
  std::vector<Command> Tick(const ManagerState& state);

  // The coordinators whose sessions would all have expired at the last tick if they were blocking.
  const std::vector<uint16_t>& GetSilentCoordinators() const { return silent_coordinators_; }
  // Whether most coordinators report that they cannot reach the primary of `route`.
  bool IsUnreachable(const Route& route, const ManagerState& state) const;
  // Returns a standby that, for some time, more coordinators or more groups have been reaching
  // instead of this primary.
  std::optional<uint16_t> FindBetterConnectedStandby() const;

 private:
  using TickCount = int64_t;
  using ContactTicks = std::map<NodeId, TickCount>;

  struct SessionHealth {
    TickCount activity_tick = 0;
    TickCount expiry_tick = 0;
    TickCount blocking_expiry_tick = 0;  // Applies while requests wait for its locks.
    std::vector<Route> unreachable_routes;
  };

  struct StandbyHealth {
    ContactTicks redirected_nodes;
    TickCount better_connected_tick_count = 0;
  };

  SessionHealth& GetSessionHealth(SessionId session_id);
  bool IsBlocking(SessionId session_id, const ManagerState& state) const;
  bool IsBetterConnected(const StandbyHealth& standby, NodeRole role) const;

  TickCount tick_ = 0;
  TickCount last_session_activity_tick_ = 0;
  std::map<SessionId, SessionHealth> sessions_;
  std::map<TransactionId, TickCount> blocking_ids_;  // With the tick of the last report.
  std::vector<uint16_t> silent_coordinators_;
  // Those that some session has recently reported as unreachable, with the tick of the report.
  std::map<GroupId, TickCount> reported_groups_;
  ContactTicks contacts_;
  std::array<StandbyHealth, kMemberCount> standbys_;
};

}  // namespace snapshard::manager
