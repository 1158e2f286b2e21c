// What the PacingPolicy of a loop learns from its sockets.

#include <deque>

#include "runtime/pacing_policy.h"
#include "unit/rpc/loop_test_fixture.h"

namespace snapshard {
namespace {

using namespace std::chrono_literals;

// Answers each input after a delay.
struct EchoEndpoint final : ByteStreamHandler {
  EchoEndpoint(EventLoop& loop, std::unique_ptr<ByteStream> new_stream, Duration delay,
               bool ends_transactions = false)
      : stream(std::move(new_stream)),
        timer(loop.CreateTimer([this, ends_transactions] {
          if (ends_transactions) stream->RecordTransactionEnd();
          stream->Write("x");
        })),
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
  void StartClients(int client_count, Duration think_time, Duration response_time,
                    bool ends_transactions = false) {
    const Address address = ListenOnLoopback([=, this](std::unique_ptr<ByteStream> stream) {
      endpoints.emplace_back(*loop, std::move(stream), response_time, ends_transactions);
    });
    for (int count = 0; count < client_count; ++count)
      endpoints.emplace_back(*loop, loop->Connect(address), think_time).stream->Write("x");
  }

  const GridDeadlines& GetDeadlines() const {
    return loop->GetPacingPolicy().GetHints().local_grid;
  }
  bool IsOnGrid() const { return GetDeadlines().request > loop->GetTime(); }
  bool HasVeto() const { return GetDeadlines().veto > loop->GetTime(); }

  std::deque<EchoEndpoint> endpoints;
};

TEST_F(ClientThinkTimeTest, ThinkTimeStartsTheGridAndIdlenessEndsIt) {
  StartClients(/*client_count=*/300, /*think_time=*/30ms, /*response_time=*/0ms);
  ASSERT_TRUE(RunUntil([&] { return IsOnGrid(); }));
  endpoints.clear();
  EXPECT_TRUE(RunUntil([&] { return !IsOnGrid(); }));
}

TEST_F(ClientThinkTimeTest, SlowTransactionsVetoTheGrid) {
  StartClients(/*client_count=*/30, /*think_time=*/30ms,
               /*response_time=*/2 * PacingPolicy::kMaxTransactionLatency,
               /*ends_transactions=*/true);
  EXPECT_TRUE(RunUntil([&] { return HasVeto(); }));
}

TEST_F(ClientThinkTimeTest, ResponseTimeIsNoThinkTime) {
  StartClients(/*client_count=*/10, /*think_time=*/0ms,
               /*response_time=*/PacingPolicy::kMinPauseDuration);
  EXPECT_TRUE(RunUntil([&] { return HasVeto(); }));
}

}  // namespace
}  // namespace snapshard
