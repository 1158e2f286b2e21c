#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <vector>

#include "manager/command.h"
#include "manager/manager_state.h"
#include "txn/group_protocol.h"

namespace snapshard::manager {

// The manager primary's judgement of which coordinators are slow: an event loop is stalled for most
// of the time, while another coordinator has no significant stalls. If all hosts are overloaded,
// none is slow. It affects progress only, and is not replicated.
class SlowCoordinators {
 public:
  // A report counts for 3 s.
  void RecordStalls(uint16_t coordinator_index, session_protocol::ReportStalls report);
  // Advances by kTickInterval. Returns the slow coordinators that have delayed a table or advisory
  // lock of one that is not slow for their timeout.
  std::vector<uint16_t> Tick(const ManagerState& state);

  const group_protocol::SlowCoordinatorTimeouts& GetTimeouts() const { return timeouts_; }
  bool IsSlow(uint16_t coordinator_index) const { return timeouts_.contains(coordinator_index); }
  // Whether it is slow, and at least half of the coordinators remain to take its clients.
  bool ShouldDivertClients(uint16_t coordinator_index) const;
  // Returns the live sessions of those of `coordinator_indexes` that are slow.
  std::vector<SessionId> ListSlowSessions(std::span<const uint16_t> coordinator_indexes,
                                          const ManagerState& state) const;

 private:
  struct Stalls {
    int64_t report_end_tick = 0;
    int64_t slow_end_tick = 0;
    int64_t long_stall_end_tick = 0;
    int64_t blocking_tick_count = 0;  // Consecutive ones.
  };

  void UpdateTimeouts(const ManagerState& state);
  std::set<uint16_t> ListBlockingCoordinators(const ManagerState& state) const;

  int64_t tick_ = 0;
  std::map<uint16_t, Stalls> stalls_;  // By coordinator index.
  group_protocol::SlowCoordinatorTimeouts timeouts_;
  size_t other_coordinator_count_ = 0;  // Those with a live session that are not slow.
};

}  // namespace snapshard::manager
