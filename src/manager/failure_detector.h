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
// and starts afresh in each term, except for the logged Session::overdue_ms. It counts ticks and
// not time, so that a pause of the manager itself makes nobody look silent.
class FailureDetector {
 public:
  // A proxy has sent a request, or has been sent a reply.
  void RecordSessionActivity(SessionId session_id);
  // A proxy waits for the log, or a large message is in transit. That is activity and progress.
  void RecordSessionWait(SessionId session_id);
  // A live proxy reconnects at once, so the session expires sooner.
  void RecordSessionDisconnect(SessionId session_id);
  void RecordUnreachableRoutes(SessionId session_id, std::vector<Route> routes);
  void RecordContact(NodeId node);
  void RecordRedirectedNodes(uint16_t standby_index, std::span<const NodeId> nodes);
  // The time since the previous tick, which reveals a pause of this primary.
  void RecordTickDelay(std::chrono::nanoseconds delay);

  // Advances by kTickInterval. Returns the commands that are due.
  std::vector<Command> Tick(const ManagerState& state);

  // Whether most live sessions report that they cannot reach the primary of `route`.
  bool IsUnreachable(const Route& route, const ManagerState& state) const;
  // Returns a standby that, for some time, more coordinators or more groups have been reaching
  // instead of this primary.
  std::optional<uint16_t> FindBetterConnectedStandby() const;
  // Whether this primary is paused again and again, each time too briefly for an election.
  bool IsThrottled() const;

 private:
  using TickCount = int64_t;

  struct SessionHealth {
    TickCount expiry_tick = 0;
    std::optional<TickCount> last_activity_tick;
    TickCount connected_tick_count = 0;  // The duration of the activity since its last gap.
    uint64_t last_sequence = 0;
    TickCount stuck_tick_count = 0;  // Since the last progress.
    std::vector<Route> unreachable_routes;
  };

  struct RedirectTicks {
    std::optional<TickCount> first_tick;  // Since the node's last contact with this primary.
    TickCount last_tick = 0;
  };

  struct StandbyHealth {
    std::map<NodeId, RedirectTicks> redirected_nodes;
    TickCount better_connected_tick_count = 0;
  };

  SessionHealth& GetSessionHealth(SessionId session_id);
  void ShortenInheritedTimeouts(const ManagerState& state);
  bool IsBetterConnected(const StandbyHealth& standby, NodeRole role) const;

  TickCount tick_ = 0;
  TickCount pause_grace_end_tick_ = 0;
  TickCount late_tick_count_ = 0;  // Consecutive ones.
  std::map<SessionId, SessionHealth> sessions_;
  std::map<NodeId, TickCount> contacts_;
  std::array<StandbyHealth, kMemberCount> standbys_;
};

}  // namespace snapshard::manager
