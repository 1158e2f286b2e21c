#include "manager/failure_detector.h"

#include <gtest/gtest.h>

namespace snapshard::manager {
namespace {

using namespace std::chrono_literals;

constexpr Route kRoute{.group = 3, .term = 1};
constexpr NodeId kCoordinator{.role = NodeRole::kCoordinator};

class FailureDetectorTest : public testing::Test {
 protected:
  SessionId OpenProxySession(uint16_t coordinator_index) {
    const Command command = OpenSession{{.coordinator_index = coordinator_index}};
    return state_.ApplyStep({&command, 1}).opened_session_ids[0];
  }

  void ReportRoutes(SessionId session_id, std::vector<Route> unreachable_routes) {
    detector_.RecordSessionActivity(session_id);
    detector_.RecordUnreachableRoutes(session_id, std::move(unreachable_routes));
  }

  void RecordRedirect(NodeId node) {
    detector_.RecordRedirectedNodes(/*standby_index=*/0, {&node, 1});
  }

  // Calls `send_requests` before each tick. Returns whether any primary was told to hand over.
  bool RunTicks(std::chrono::milliseconds duration, auto send_requests) {
    bool has_handover = false;
    for (; duration > 0ms; duration -= kTickInterval) {
      send_requests();
      has_handover |= detector_.IsUnreachable(kRoute, state_);
      detector_.Tick(state_);
      has_handover |= detector_.FindBetterConnectedStandby().has_value();
    }
    return has_handover;
  }

  ManagerState state_;
  FailureDetector detector_;
};

TEST_F(FailureDetectorTest, FirstReportOfATermIsNoMajority) {
  const SessionId session_id = OpenProxySession(0);
  OpenProxySession(1);
  EXPECT_FALSE(RunTicks(5s, [&] { ReportRoutes(session_id, {kRoute}); }));
}

TEST_F(FailureDetectorTest, InheritedSessionExpiresSoonerOnceMostOthersHaveReturned) {
  const std::vector session_ids = {OpenProxySession(0), OpenProxySession(1), OpenProxySession(2)};
  const auto measure_expiry_time = [&](size_t returned_count) {
    FailureDetector detector;
    for (auto time = 0ms;; time += kTickInterval) {
      for (size_t index = 0; index < returned_count; ++index)
        detector.RecordSessionActivity(session_ids[index]);
      if (!detector.Tick(state_).empty()) return time;
    }
  };
  EXPECT_GE(measure_expiry_time(1), 3s);
  EXPECT_EQ(measure_expiry_time(2), 1300ms);
}

TEST_F(FailureDetectorTest, ReportAfterAnIsolationCountsOnlyIfItPersists) {
  const SessionId session_id = OpenProxySession(0);
  EXPECT_FALSE(RunTicks(5s, [&] { ReportRoutes(session_id, {}); }));
  EXPECT_FALSE(RunTicks(1500ms, [] {}));
  EXPECT_FALSE(RunTicks(2s, [&] { ReportRoutes(session_id, {kRoute}); }));
  EXPECT_TRUE(RunTicks(1s, [&] { ReportRoutes(session_id, {kRoute}); }));
}

TEST_F(FailureDetectorTest, ReportOfAConnectedCoordinatorCountsAtOnce) {
  const SessionId session_id = OpenProxySession(0);
  EXPECT_FALSE(RunTicks(5s, [&] { ReportRoutes(session_id, {}); }));
  EXPECT_TRUE(RunTicks(kTickInterval, [&] { ReportRoutes(session_id, {kRoute}); }));
}

TEST_F(FailureDetectorTest, RedirectCountsOnlyIfItIsRepeatedWithoutAContact) {
  RecordRedirect(kCoordinator);
  EXPECT_FALSE(RunTicks(2s, [] {}));
  detector_.RecordContact(kCoordinator);
  RecordRedirect(kCoordinator);
  EXPECT_FALSE(RunTicks(2s, [] {}));
  RecordRedirect(kCoordinator);
  EXPECT_TRUE(RunTicks(500ms, [] {}));
}

TEST_F(FailureDetectorTest, ProbesOfDataStandbysDoNotOutvoteTheirPrimary) {
  const auto redirect_standbys = [&] {
    for (const uint16_t index : {1, 2}) RecordRedirect({.role = NodeRole::kData, .index = index});
  };
  EXPECT_FALSE(RunTicks(3s, [&] {
    redirect_standbys();
    detector_.RecordContact({.role = NodeRole::kData});
  }));
  EXPECT_TRUE(RunTicks(2s, redirect_standbys));
}

TEST_F(FailureDetectorTest, SessionExpiresIfItOnlyRepeatsItsRequests) {
  const SessionId stuck_id = OpenProxySession(0);
  const SessionId active_id = OpenProxySession(1);
  std::map<SessionId, std::chrono::milliseconds> expiry_times;
  for (uint64_t tick = 1; tick < 400; ++tick) {
    for (const SessionId id : {stuck_id, active_id}) detector_.RecordSessionActivity(id);
    std::vector<Command> commands = detector_.Tick(state_);
    for (const Command& command : commands) {
      expiry_times.emplace(std::get<ExpireSession>(command).session_id, tick * kTickInterval);
    }
    commands.emplace_back(Batch{.session_id = active_id, .sequence = tick});
    state_.ApplyStep(commands);
  }
  EXPECT_EQ(expiry_times, (decltype(expiry_times){{stuck_id, 20100ms}}));
}

TEST_F(FailureDetectorTest, ProxiesGetTimeToReturnAfterAPauseOfThePrimary) {
  for (const bool was_paused : {false, true}) {
    detector_.RecordSessionActivity(OpenProxySession(0));
    if (was_paused) detector_.RecordTickDelay(10s);
    RunTicks(2500ms, [] {});
    EXPECT_EQ(detector_.Tick(state_).empty(), was_paused);
  }
}

}  // namespace
}  // namespace snapshard::manager
