#include "coordinator/transaction/send_window.h"

#include <gtest/gtest.h>

#include <deque>

namespace snapshard::coordinator {
namespace {

using namespace std::chrono_literals;

constexpr GroupId kGroupCount = 64;

TEST(SendWindowTest, AReplyAcknowledgesAllEarlierRequests) {
  SendWindow window({}, kGroupCount);
  window.Reset(1ms);
  const TimePoint now;
  for (data_protocol::RequestId id = 1; id <= 4; ++id) {
    EXPECT_FALSE(window.IsFull(now));
    window.RecordRequest(now, id);
  }
  EXPECT_TRUE(window.IsFull(now));
  EXPECT_EQ(window.RecordReply(now + 3ms, 4), 3ms);
  EXPECT_FALSE(window.IsFull(now + 3ms));
  EXPECT_EQ(window.RecordReply(now + 4ms, 1), std::nullopt);
}

TEST(SendWindowTest, ANewLinkStartsEmpty) {
  SendWindow window({}, kGroupCount);
  for (data_protocol::RequestId id = 1; id <= 100; ++id) window.RecordRequest({}, id);
  window.Reset(1ms);
  EXPECT_FALSE(window.IsFull({}));
}

// The sender always has a further request.
TEST(SendWindowTest, KeepsThePrimaryBusyAndItsQueueShort) {
  for (const Duration service_time : {10us, 100us, 1000us}) {
    for (const Duration round_trip_time : {200us, 2000us, 80'000us}) {
      SCOPED_TRACE(testing::Message() << service_time.count() << " " << round_trip_time.count());
      SendWindow window({}, kGroupCount);
      window.Reset(3 * round_trip_time);
      std::deque<TimePoint> reply_times;
      TimePoint now;
      TimePoint idle_time;
      data_protocol::RequestId sent_id = 0;
      data_protocol::RequestId answered_id = 0;
      while (now < TimePoint(10s)) {
        while (!window.IsFull(now)) {
          window.RecordRequest(now, ++sent_id);
          idle_time = std::max(idle_time, now) + service_time;
          reply_times.push_back(idle_time + round_trip_time);
        }
        now = reply_times.front();
        reply_times.pop_front();
        window.RecordReply(now, ++answered_id);
      }
      EXPECT_GT(answered_id * service_time, 8500ms);
      EXPECT_LT(idle_time - now, round_trip_time + 30ms);
    }
  }
}

}  // namespace
}  // namespace snapshard::coordinator
