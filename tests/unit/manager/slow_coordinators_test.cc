#include "manager/slow_coordinators.h"

#include <gtest/gtest.h>

namespace snapshard::manager {
namespace {

constexpr GlobalLockKey kAdvisoryKey{GlobalLockKey::Kind::kAdvisory, 7};
constexpr GlobalLockKey kTableKey{GlobalLockKey::Kind::kTable, 7};

// Coordinator 1 is slow. Each of `requester_indexes` requests an exclusive lock, in that order.
TEST(SlowCoordinatorsTest, ReportsOnlyASlowCoordinatorThatDelaysTheLockOfAFasterOne) {
  const struct {
    std::string_view name;
    GlobalLockKey key;
    std::vector<uint16_t> requester_indexes;
    uint8_t other_stalled_percent;
    bool expects_report;
  } kTestCases[] = {
      {"it holds an awaited lock", kAdvisoryKey, {1, 0}, 0, true},
      {"it does not acknowledge a table lock", kTableKey, {0}, 0, true},
      {"nobody waits", kAdvisoryKey, {1}, 0, false},
      {"its own client waits", kAdvisoryKey, {1, 1}, 0, false},
      {"it only waits", kAdvisoryKey, {0, 1, 0}, 0, false},
      {"the waiter has stalls too", kAdvisoryKey, {1, 0}, 30, false},
  };
  for (const auto& test_case : kTestCases) {
    SCOPED_TRACE(test_case.name);
    ManagerState state;
    const auto apply = [&](const Command& command) { return state.ApplyStep({&command, 1}); };
    const std::array session_ids = {
        apply(OpenSession{{.coordinator_index = 0}}).opened_session_ids[0],
        apply(OpenSession{{.coordinator_index = 1}}).opened_session_ids[0]};
    std::array<uint32_t, 2> request_counts{};
    for (const uint16_t index : test_case.requester_indexes) {
      const uint32_t number = ++request_counts.at(index);
      const session_protocol::AcquireLock lock{{.keys = {test_case.key}, .client_id = number}};
      apply(Batch{.session_id = session_ids.at(index),
                  .sequence = number,
                  .lock_operations = {{number, lock}}});
    }

    SlowCoordinators slow_coordinators;
    std::vector<uint16_t> reported_indexes;
    for (int tick = 0; tick < 30 && reported_indexes.empty(); ++tick) {
      slow_coordinators.RecordStalls(1, {90, 90});
      if (test_case.other_stalled_percent > 0)
        slow_coordinators.RecordStalls(0, {test_case.other_stalled_percent});
      reported_indexes = slow_coordinators.Tick(state);
    }
    EXPECT_EQ(slow_coordinators.ListSlowSessions(reported_indexes, state),
              test_case.expects_report ? std::vector{session_ids[1]} : std::vector<SessionId>());
  }
}

}  // namespace
}  // namespace snapshard::manager
