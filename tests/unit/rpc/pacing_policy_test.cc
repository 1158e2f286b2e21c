#include "runtime/pacing_policy.h"

#include <gtest/gtest.h>

#include <vector>

namespace snapshard {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTurnPeriod = PacingPolicy::kTurnGridPeriod;
constexpr Duration kBatchPeriod = PacingPolicy::kBatchGridPeriod;

class PacingPolicyTest : public testing::Test {
 protected:
  PacingPolicyTest() { policy.EndTurn(now, now); }

  // Runs one window of 20 turns, each of which has an event on `socket_count` sockets.
  void RunWindow(size_t socket_count, int utilization_percent) {
    constexpr Duration kPeriod = PacingPolicy::kWindowDuration / 20;
    sockets.resize(socket_count);
    for (int turn_index = 0; turn_index < 20; ++turn_index) {
      for (auto& socket : sockets) policy.RecordSocketEvent(socket);
      now += kPeriod;
      policy.EndTurn(now - kPeriod * utilization_percent / 100, now);
    }
  }

  struct Client {
    Duration think_time;
    int requests_per_ms = 0;
    PacingPolicy::SocketState socket;
  };

  // Runs a short turn in each millisecond, and ends at a grid time.
  void RunClients(std::vector<Client> clients, Duration duration = 1s) {
    for (const TimePoint end_time = now + duration; now < end_time;) {
      now += 1ms;
      for (Client& client : clients) {
        for (int count = 0; count < client.requests_per_ms; ++count)
          policy.RecordClientRequest(client.socket, client.think_time);
      }
      policy.EndTurn(now - 10us, now);
    }
  }

  Duration GetSleepAfterTurn(Duration turn_duration) {
    return policy.EndTurn(now - turn_duration, now) - now;
  }

  size_t runnable_count = 1;
  PacingPolicy policy{/*polling_core_count=*/8, [this] { return runnable_count; }};
  TimePoint now{1h};
  std::vector<PacingPolicy::SocketState> sockets;
};

TEST_F(PacingPolicyTest, TurnIntervalFollowsTheUtilization) {
  RunWindow(100, 50);
  EXPECT_EQ(GetSleepAfterTurn(0us), 0us);
  RunWindow(100, 60);
  EXPECT_EQ(GetSleepAfterTurn(0us), PacingPolicy::kMaxTurnInterval * 2 / 5);
  RunWindow(100, 100);
  EXPECT_EQ(GetSleepAfterTurn(100us), PacingPolicy::kMaxTurnInterval - 100us);
  EXPECT_EQ(GetSleepAfterTurn(PacingPolicy::kMaxTurnInterval - 10us), 0us);
  EXPECT_EQ(GetSleepAfterTurn(2ms), 0us);
  EXPECT_EQ(policy.GetBatchDelay(now), 0us);
}

TEST_F(PacingPolicyTest, FewActiveSocketsAreNeverDelayed) {
  RunWindow(PacingPolicy::kMinActiveSocketCount, 100);
  EXPECT_EQ(policy.GetHints().turn_interval, PacingPolicy::kMaxTurnInterval);
  RunWindow(PacingPolicy::kMinActiveSocketCount - 1, 100);
  EXPECT_EQ(GetSleepAfterTurn(0us), 0us);
}

TEST_F(PacingPolicyTest, FirstTurnAfterAnIdlePeriodEndsAllPacing) {
  RunClients({{40ms, 4}});
  RunWindow(100, 100);
  now += 1s;
  EXPECT_EQ(GetSleepAfterTurn(10us), 0us);
  EXPECT_EQ(policy.GetBatchDelay(now), 0us);
  EXPECT_EQ(policy.GetHints().local_grid_deadline, TimePoint());
}

TEST_F(PacingPolicyTest, PeerIntervalIsBoundedAndAppliesToOneTurn) {
  policy.RecordPeerHints({.turn_interval = 400us}, now);
  policy.RecordPeerHints({.turn_interval = Duration::min()}, now);
  EXPECT_EQ(policy.GetHints().turn_interval, 0us);
  EXPECT_EQ(GetSleepAfterTurn(10us), 190us);
  EXPECT_EQ(GetSleepAfterTurn(10us), 0us);
  policy.RecordPeerHints({.turn_interval = Duration::max()}, now);
  EXPECT_EQ(GetSleepAfterTurn(0us), PacingPolicy::kMaxTurnInterval / 2);
}

TEST_F(PacingPolicyTest, GridNeedsFrequentRequestsOfClientsWithThinkTime) {
  const struct {
    std::string_view name;
    std::vector<Client> clients;
    bool expects_grid;
  } kTestCases[] = {
      {"open loop", {{40ms, 4}}, true},
      {"closed loop", {{200us, 4}}, false},
      {"closed loop over a slow network", {{5ms, 4}}, false},
      {"light load", {{40ms, 1}}, false},
      {"a batch job with a tenth of the requests", {{40ms, 9}, {100us, 1}}, true},
      {"a batch job with a fifth of the requests", {{40ms, 4}, {100us, 1}}, false},
      {"extreme think times", {{Duration::max(), 8}, {Duration::min(), 1}}, true},
      {"no requests", {}, false},
  };
  for (const auto& test_case : kTestCases) {
    SCOPED_TRACE(test_case.name);
    RunClients(test_case.clients);
    EXPECT_EQ(GetSleepAfterTurn(0us), test_case.expects_grid ? kTurnPeriod : 0us);
    EXPECT_EQ(policy.GetBatchDelay(now) > 0us, test_case.expects_grid);
  }
}

TEST_F(PacingPolicyTest, OneLongPauseDoesNotHideALatencyBoundClient) {
  Client client{100us, 4};
  policy.RecordClientRequest(client.socket, 1h);
  RunClients({client}, PacingPolicy::kClientWindowDuration);
  EXPECT_EQ(GetSleepAfterTurn(0us), 0us);
}

TEST_F(PacingPolicyTest, TurnsEndTheirSleepAtTheNextGridTime) {
  RunClients({{40ms, 4}});
  now += 300us;
  EXPECT_EQ(GetSleepAfterTurn(100us), kTurnPeriod - 300us);
  EXPECT_EQ(GetSleepAfterTurn(400us), 0us);  // The turn has spanned a grid time.
}

TEST_F(PacingPolicyTest, HolderOfAHotRowSuspendsTheTurnGrid) {
  RunClients({{40ms, 4}});
  policy.RequestPolling(now + 2ms, now);
  EXPECT_EQ(GetSleepAfterTurn(0us), 0us);
  now += 2ms;
  EXPECT_EQ(GetSleepAfterTurn(0us), kTurnPeriod);
}

TEST_F(PacingPolicyTest, PeersGridDeadlineDelaysOnlyBatchesAndIsBounded) {
  for (const PacingHints& hints : {PacingHints{.local_grid_deadline = TimePoint::max()},
                                   PacingHints{.remote_grid_deadline = TimePoint::max()}}) {
    now += kBatchPeriod - now.time_since_epoch() % kBatchPeriod;
    policy.RecordPeerHints(hints, now);
    EXPECT_EQ(GetSleepAfterTurn(0us), 0us);
    EXPECT_EQ(policy.GetBatchDelay(now + 1ms), kBatchPeriod - 1ms);
    EXPECT_EQ(policy.GetBatchDelay(now - 10us), kBatchPeriod + 10us);
    now += PacingPolicy::kGridDuration;
    EXPECT_EQ(policy.GetBatchDelay(now), 0us);
  }
}

TEST_F(PacingPolicyTest, TwoLoopsDoNotExtendEachOthersDeadlines) {
  RunClients({{40ms, 4}});
  PacingPolicy peer;
  for (const TimePoint end_time = now + PacingPolicy::kGridDuration; now < end_time; now += 1ms) {
    peer.RecordPeerHints(policy.GetHints(), now);
    EXPECT_GT(peer.GetBatchDelay(now), 0us);
    policy.RecordPeerHints(peer.GetHints(), now);
    policy.EndTurn(now, now);
  }
  EXPECT_EQ(peer.GetBatchDelay(now), 0us);
}

TEST_F(PacingPolicyTest, PollsUntilTheLatestDeadline) {
  EXPECT_FALSE(policy.ShouldPoll(now));
  policy.RequestPolling(now + 2ms, now);
  policy.RequestPolling(now + 1ms, now);
  EXPECT_TRUE(policy.ShouldPoll(now + 1500us));
  EXPECT_FALSE(policy.ShouldPoll(now + 2ms));
  policy.EndTurn(now + 2ms, now + 2ms);
  EXPECT_EQ(policy.GetHints().polling_deadline, TimePoint());
}

TEST_F(PacingPolicyTest, BoundsThePeersPollingDeadline) {
  policy.RecordPeerHints({.polling_deadline = TimePoint::max()}, now);
  EXPECT_TRUE(policy.ShouldPoll(now));
  EXPECT_FALSE(policy.ShouldPoll(now + PacingPolicy::kMaxPollingDuration));
}

TEST_F(PacingPolicyTest, PollingLeavesAQuarterOfTheCoresIdle) {
  for (const size_t count : {6, 7, 6}) {
    runnable_count = count;
    now += PacingPolicy::kLoadCheckInterval;
    policy.RequestPolling(now + 1ms, now);
    EXPECT_EQ(policy.ShouldPoll(now), count == 6);
  }
}

TEST_F(PacingPolicyTest, NeverPollsWithoutASecondCore) {
  for (const size_t core_count : {0, 1}) {
    PacingPolicy small_policy(core_count, [] { return 1; });
    small_policy.RequestPolling(now + 1ms, now);
    EXPECT_FALSE(small_policy.ShouldPoll(now));
  }
}

}  // namespace
}  // namespace snapshard
