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

  // Each of its transactions is one request.
  struct Client {
    Duration think_time;
    int requests_per_ms = 0;
    Duration response_time{};
    bool reconnects = false;
    PacingPolicy::SocketState socket;
  };

  void RunRequest(Client& client) {
    if (client.reconnects) client.socket = {};
    PacingPolicy::RecordClientReply(client.socket, now - client.think_time);
    policy.RecordClientRequest(client.socket, now);
    policy.RecordTransactionEnd(client.socket, now + client.response_time);
  }

  // Runs a short turn in each millisecond, and ends at a grid time.
  void RunClients(std::vector<Client> clients, Duration duration = 900ms) {
    for (const TimePoint end_time = now + duration; now < end_time;) {
      now += 1ms;
      for (Client& client : clients) {
        for (int count = 0; count < client.requests_per_ms; ++count) RunRequest(client);
      }
      policy.EndTurn(now - 10us, now);
    }
  }

  bool HasVeto() const { return policy.GetHints().local_grid.veto > now; }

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
  EXPECT_EQ(policy.GetHints().local_grid.request, TimePoint());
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

TEST_F(PacingPolicyTest, GridNeedsFrequentFastTransactionsOfClientsWithPauses) {
  const struct {
    std::string_view name;
    std::vector<Client> clients;
    bool expects_grid;
    bool expects_veto;
  } kTestCases[] = {
      {"open loop", {{40ms, 4}}, true, false},
      {"closed loop", {{200us, 4}}, false, true},
      {"closed loop over a slow network", {{5ms, 4}}, false, true},
      {"closed loop with a connection per transaction", {{200us, 4, 1ms, true}}, false, false},
      {"light load", {{40ms, 1}}, false, false},
      {"a batch job with a hundredth of the requests", {{40ms, 99}, {100us, 1}}, false, true},
      {"transactions at the latency limit", {{40ms, 4, 25ms}}, true, false},
      {"slow transactions", {{40ms, 4, 26ms}}, false, true},
      {"one slow transaction in 50", {{40ms, 49}, {40ms, 1, 1s}}, false, true},
      {"one slow transaction in 100", {{40ms, 99}, {40ms, 1, 1s}}, true, false},
      {"no requests", {}, false, false},
  };
  for (const auto& test_case : kTestCases) {
    SCOPED_TRACE(test_case.name);
    RunClients(test_case.clients);
    EXPECT_EQ(GetSleepAfterTurn(0us), test_case.expects_grid ? kTurnPeriod : 0us);
    EXPECT_EQ(policy.GetBatchDelay(now) > 0us, test_case.expects_grid);
    EXPECT_EQ(HasVeto(), test_case.expects_veto);
  }
}

TEST_F(PacingPolicyTest, OneLongPauseDoesNotHideALatencyBoundClient) {
  Client client{1h, 4};
  RunRequest(client);
  client.think_time = 100us;
  RunClients({client}, PacingPolicy::kClientWindowDuration);
  EXPECT_EQ(GetSleepAfterTurn(0us), 0us);
  EXPECT_TRUE(HasVeto());
}

TEST_F(PacingPolicyTest, RepeatedReportIsNoVeto) {
  Client report{.think_time = 100us, .response_time = 60ms};
  for (int count = 0; count < 100; ++count) {
    RunRequest(report);
    RunClients({}, report.response_time);
    ASSERT_FALSE(HasVeto());
  }
}

TEST_F(PacingPolicyTest, TransactionLatencyIncludesRoundTripsButNoPauses) {
  for (const Duration think_time : {300ms, 9ms}) {
    for (int transaction_count = 0; transaction_count < 10; ++transaction_count) {
      PacingPolicy::SocketState socket;
      TimePoint time = now;
      for (int request_count = 0; request_count < 3; ++request_count) {
        policy.RecordClientRequest(socket, time += think_time);
        PacingPolicy::RecordClientReply(socket, time += 3ms);
      }
      policy.RecordTransactionEnd(socket, time);
    }
    RunClients({}, PacingPolicy::kClientWindowDuration);
    EXPECT_EQ(HasVeto(), think_time < PacingPolicy::kMinPauseDuration);
  }
}

TEST_F(PacingPolicyTest, PeersVetoOverridesEveryRequestAndIsBounded) {
  for (const PacingHints& hints : {PacingHints{.local_grid = {.veto = TimePoint::max()}},
                                   PacingHints{.remote_grid = {.veto = TimePoint::max()}}}) {
    policy.RecordPeerHints(hints, now);
    RunClients({{40ms, 4}}, PacingPolicy::kGridDuration - 1ms);
    EXPECT_GT(policy.GetHints().local_grid.request, now);
    EXPECT_EQ(policy.GetBatchDelay(now), 0us);
    RunClients({{40ms, 4}}, 1ms);
    EXPECT_GT(policy.GetBatchDelay(now), 0us);
  }
}

TEST_F(PacingPolicyTest, TurnsEndTheirSleepAtTheNextGridTime) {
  RunClients({{40ms, 4}});
  now += 300us;
  EXPECT_EQ(GetSleepAfterTurn(100us), kTurnPeriod - 300us);
  EXPECT_EQ(GetSleepAfterTurn(400us), 0us);  // The turn has spanned a grid time.
}

TEST_F(PacingPolicyTest, HolderOfAHotRowSuspendsTheTurnGrid) {
  RunClients({{40ms, 4}});
  policy.RequestPolling(now + 3ms, now);
  EXPECT_EQ(GetSleepAfterTurn(0us), 0us);
  now += 3ms;
  EXPECT_EQ(GetSleepAfterTurn(0us), kTurnPeriod);
}

TEST_F(PacingPolicyTest, PeersGridDeadlineDelaysOnlyBatchesAndIsBounded) {
  for (const PacingHints& hints : {PacingHints{.local_grid = {.request = TimePoint::max()}},
                                   PacingHints{.remote_grid = {.request = TimePoint::max()}}}) {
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
