#include "runtime/silence_timeout.h"

#include <gtest/gtest.h>

namespace snapshard {
namespace {

using namespace std::chrono_literals;

class SilenceTimeoutTest : public testing::Test {
 protected:
  // Returns the timeout after `count` messages that are `gap` apart.
  Duration RecordMessages(int count, Duration gap) {
    for (; count > 0; --count) timeout_.RecordMessage(now_ += gap);
    return timeout_.GetDuration();
  }

  SilenceTimeout timeout_{1400ms};
  Duration now_{};
};

TEST_F(SilenceTimeoutTest, IsShortOnlyUnderSustainedTraffic) {
  EXPECT_EQ(RecordMessages(1000, 250ms), 1400ms);
  EXPECT_EQ(RecordMessages(100, 1ms), 1400ms);
  EXPECT_EQ(RecordMessages(1000, 20ms), 1400ms);
  EXPECT_EQ(RecordMessages(1000, 5ms), 900ms);
  EXPECT_EQ(RecordMessages(2, 250ms), 1400ms);
}

TEST_F(SilenceTimeoutTest, StallRestoresTheMaximumForFiveMinutes) {
  RecordMessages(1000, 5ms);
  RecordMessages(1, 400ms);
  EXPECT_EQ(RecordMessages(299s / 5ms, 5ms), 1400ms);
  EXPECT_EQ(RecordMessages(2s / 5ms, 5ms), 900ms);
}

TEST_F(SilenceTimeoutTest, LongOutageIsNoStall) {
  RecordMessages(1000, 5ms);
  RecordMessages(1, 30s);
  EXPECT_EQ(RecordMessages(1000, 5ms), 900ms);
}

}  // namespace
}  // namespace snapshard
