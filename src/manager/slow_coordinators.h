#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "manager/command.h"
#include "manager/manager_state.h"

namespace snapshard::manager {

// The manager primary's judgement of which coordinators are slow: an event loop is stalled for most
// of the time, while another coordinator has no significant stalls. If all hosts are overloaded,
// none is slow. It affects progress only, and is not replicated.
class SlowCoordinators {
 public:
  // As in session_protocol::ReportStalls. A report counts for 3 s.
  void RecordStalls(uint16_t coordinator_index, uint8_t stalled_percent);
  // Advances by kTickInterval.
  void Tick(const ManagerState& state);

  // In increasing order.
  const std::vector<uint16_t>& GetIndexes() const { return slow_indexes_; }
  bool IsSlow(uint16_t coordinator_index) const;
  // Whether it is slow, and at least half of the coordinators remain to take its clients.
  bool ShouldDivertClients(uint16_t coordinator_index) const;
  // Returns the live sessions of those of `coordinator_indexes` that are slow.
  std::vector<SessionId> ListSlowSessions(std::span<const uint16_t> coordinator_indexes,
                                          const ManagerState& state) const;

 private:
  struct Stalls {
    int64_t report_end_tick = 0;
    int64_t slow_end_tick = 0;
  };

  int64_t tick_ = 0;
  std::map<uint16_t, Stalls> stalls_;  // By coordinator index.
  std::vector<uint16_t> slow_indexes_;
  size_t other_coordinator_count_ = 0;  // Those with a live session that are not slow.
};

}  // namespace snapshard::manager
