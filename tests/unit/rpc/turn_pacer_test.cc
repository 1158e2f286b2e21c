#include "net/turn_pacer.h"

#include <gtest/gtest.h>

#include <vector>

namespace snapshard {
namespace {

using namespace std::chrono_literals;

class TurnPacerTest : public testing::Test {
 protected:
  // Runs one window of 20 turns, each of which has an event on `socket_count` sockets.
  void RunWindow(size_t socket_count, int utilization_percent) {
    constexpr Duration kPeriod = TurnPacer::kWindowDuration / 20;
    window_numbers.resize(socket_count);
    for (int turn_index = 0; turn_index < 20; ++turn_index) {
      for (uint64_t& window_number : window_numbers) pacer.RecordSocketEvent(window_number);
      now += kPeriod;
      pacer.EndTurn(now - kPeriod * utilization_percent / 100, now);
    }
  }

  Duration GetSleepAfterTurn(Duration turn_duration) {
    return pacer.EndTurn(now - turn_duration, now) - now;
  }

  TurnPacer pacer;
  TimePoint now;
  std::vector<uint64_t> window_numbers;
};

TEST_F(TurnPacerTest, IntervalFollowsTheUtilization) {
  RunWindow(100, 50);
  EXPECT_EQ(GetSleepAfterTurn(0us), 0us);
  RunWindow(100, 60);
  EXPECT_EQ(GetSleepAfterTurn(0us), TurnPacer::kMaxInterval * 2 / 5);
  RunWindow(100, 100);
  EXPECT_EQ(GetSleepAfterTurn(100us), TurnPacer::kMaxInterval - 100us);
  EXPECT_EQ(GetSleepAfterTurn(TurnPacer::kMaxInterval - 10us), 0us);
  EXPECT_EQ(GetSleepAfterTurn(2ms), 0us);
}

TEST_F(TurnPacerTest, FewActiveSocketsAreNeverDelayed) {
  RunWindow(TurnPacer::kMinActiveSocketCount, 100);
  EXPECT_EQ(pacer.GetOwnInterval(), TurnPacer::kMaxInterval);
  RunWindow(TurnPacer::kMinActiveSocketCount - 1, 100);
  EXPECT_EQ(GetSleepAfterTurn(0us), 0us);
}

TEST_F(TurnPacerTest, FirstTurnAfterAnIdlePeriodEndsThePacing) {
  RunWindow(100, 100);
  now += 1s;
  EXPECT_EQ(GetSleepAfterTurn(10us), 0us);
}

TEST_F(TurnPacerTest, PeerIntervalIsBoundedAndAppliesToOneTurn) {
  pacer.RecordPeerInterval(400us);
  pacer.RecordPeerInterval(Duration::min());
  EXPECT_EQ(pacer.GetOwnInterval(), 0us);
  EXPECT_EQ(GetSleepAfterTurn(10us), 190us);
  EXPECT_EQ(GetSleepAfterTurn(10us), 0us);
  pacer.RecordPeerInterval(Duration::max());
  EXPECT_EQ(GetSleepAfterTurn(0us), TurnPacer::kMaxInterval / 2);
}

}  // namespace
}  // namespace snapshard
