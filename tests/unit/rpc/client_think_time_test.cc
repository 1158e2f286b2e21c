// What the PacingPolicy of a loop learns from its sockets.

#include <deque>

#include "runtime/pacing_policy.h"
#include "unit/rpc/loop_test_fixture.h"

namespace snapshard {
namespace {

using namespace std::chrono_literals;

// Answers each input after a delay.
struct EchoEndpoint final : ByteStreamHandler {
  EchoEndpoint(EventLoop& loop, std::unique_ptr<ByteStream> new_stream, Duration delay)
      : stream(std::move(new_stream)),
        timer(loop.CreateTimer([this] { stream->Write("x"); })),
        delay(delay) {
    stream->SetHandler(*this);
  }

  void HandleInput(std::string_view /*bytes*/) override { timer->Start(delay); }
  void HandleDrain() override {}
  void HandleClose(const Status& /*reason*/) override {}

  std::unique_ptr<ByteStream> stream;
  std::unique_ptr<Timer> timer;
  Duration delay;
};

class ClientThinkTimeTest : public LoopTest {
 protected:
  // With a sum of the delays of 30 ms, the clients send 10,000 requests/s.
  void StartClients(Duration think_time, Duration response_time) {
    const Address address = ListenOnLoopback([=, this](std::unique_ptr<ByteStream> stream) {
      endpoints.emplace_back(*loop, std::move(stream), response_time);
    });
    for (int count = 0; count < 300; ++count)
      endpoints.emplace_back(*loop, loop->Connect(address), think_time).stream->Write("x");
  }

  bool IsOnGrid() const {
    return loop->GetPacingPolicy().GetHints().local_grid_deadline > loop->GetTime();
  }

  std::deque<EchoEndpoint> endpoints;
};

TEST_F(ClientThinkTimeTest, ThinkTimeStartsTheGridAndIdlenessEndsIt) {
  StartClients(/*think_time=*/30ms, /*response_time=*/0ms);
  ASSERT_TRUE(RunUntil([&] { return IsOnGrid(); }));
  endpoints.clear();
  EXPECT_TRUE(RunUntil([&] { return !IsOnGrid(); }));
}

TEST_F(ClientThinkTimeTest, ResponseTimeIsNoThinkTime) {
  StartClients(/*think_time=*/0ms, /*response_time=*/30ms);
  for (int window_count = 0; window_count < 10; ++window_count) {
    RunFor(PacingPolicy::kClientWindowDuration);
    ASSERT_FALSE(IsOnGrid());
  }
}

}  // namespace
}  // namespace snapshard
