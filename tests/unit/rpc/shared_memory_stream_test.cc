#include <gmock/gmock.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <algorithm>
#include <random>
#include <thread>

#include "net/shared_rings.h"
#include "unit/rpc/loop_test_fixture.h"

namespace snapshard {
namespace {

using testing::HasSubstr;

class SharedMemoryStreamTest : public LoopTest {
 protected:
  void Connect() {
    server.reset();
    server_handler = {};
    client = loop->ConnectLocally(address);
    client->SetHandler(client_handler);
    client->Write("greeting");
    ASSERT_TRUE(RunUntil([&] { return server != nullptr; }));
    server->SetHandler(server_handler);
    ASSERT_TRUE(RunUntil([&] { return server_handler.input == "greeting"; }));
    server_handler.input.clear();
  }

  const Address address = ListenOnLoopback([this](auto stream) { server = std::move(stream); });
  std::unique_ptr<Listener> local_listener = *loop->ListenLocally(
      address, loop->PeekFirstByte([this](AcceptedSocket socket, uint8_t first_byte) {
        EXPECT_EQ(first_byte, 'g');
        server = loop->AdoptLink(std::move(socket));
      }));
  RecordingStreamHandler client_handler;
  RecordingStreamHandler server_handler;
  std::unique_ptr<PausableStream> client;
  std::unique_ptr<PausableStream> server;
};

TEST_F(SharedMemoryStreamTest, CarriesTheWritersGridDeadlines) {
  const auto writer_loop = SystemEventLoop::Create();
  const auto writer = writer_loop->ConnectLocally(address);
  writer->SetHandler(client_handler);
  writer->Write("greeting");
  ASSERT_TRUE(RunUntil([&] { return server != nullptr; }));
  server->SetHandler(server_handler);
  ASSERT_TRUE(RunUntil([&] {
    constexpr GridDeadlines kDeadlines = {TimePoint::max(), TimePoint::max()};
    writer_loop->GetPacingPolicy().RecordPeerHints(
        {.local_grid = kDeadlines, .remote_grid = kDeadlines}, loop->GetTime());
    writer->Write("request");
    writer_loop->Stop();
    writer_loop->Run();
    const PacingHints& hints = loop->GetPacingPolicy().GetHints();
    return std::min({hints.local_grid.request, hints.local_grid.veto, hints.remote_grid.request,
                     hints.remote_grid.veto}) > loop->GetTime();
  }));
}

TEST_F(SharedMemoryStreamTest, UsesTcpOnlyWithoutALocalListener) {
  Connect();
  EXPECT_EQ(server->GetPeerAddress(), "a local process");
  EXPECT_THAT(loop->ListenLocally(address, [](AcceptedSocket) {}).GetStatus().ToString(),
              HasSubstr("Address already in use"));
  local_listener.reset();
  Connect();
  EXPECT_THAT(server->GetPeerAddress(), HasSubstr("127.0.0.1"));
}

TEST_F(SharedMemoryStreamTest, DeliversTheLastOutputBeforeTheClose) {
  Connect();
  server->Write("last bytes");
  server.reset();
  ASSERT_TRUE(RunUntil([&] { return client_handler.close_reason.has_value(); }));
  EXPECT_EQ(client_handler.input, "last bytes");
}

TEST_F(SharedMemoryStreamTest, ReportsAListenerThatClosesBeforeAccepting) {
  client = loop->ConnectLocally(address);
  client->SetHandler(client_handler);
  client->Write("greeting");
  local_listener.reset();
  EXPECT_TRUE(RunUntil([&] { return client_handler.close_reason.has_value(); }));
}

TEST_F(SharedMemoryStreamTest, PausedInputQueuesOutputUntilItResumes) {
  Connect();
  std::string expected;
  for (int index = 0; index < 400'000; ++index) expected += std::to_string(index);
  server->SetInputPaused(true);
  client->Write(expected);
  RunFor(std::chrono::milliseconds(20));
  EXPECT_EQ(server_handler.input, "");
  EXPECT_EQ(client->GetQueuedSize(), expected.size() - SharedRing::kCapacity);
  server->SetInputPaused(false);
  ASSERT_TRUE(RunUntil([&] { return server_handler.input.size() == expected.size(); }));
  EXPECT_TRUE(server_handler.input == expected);
}

// The parameter says whether the responder asks the requester's loop to poll.
class TwoLoopStreamTest : public SharedMemoryStreamTest,
                          public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(Polling, TwoLoopStreamTest, testing::Bool());

// Is not positive if the calling thread has never polled.
Duration GetThreadPollingTime() {
  timespec cpu_time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &cpu_time);
  return std::chrono::seconds(cpu_time.tv_sec) + Duration(cpu_time.tv_nsec) - GetThreadWorkTime();
}

// Neither loop has a periodic timer, so a lost wake-up stops the exchange.
TEST_P(TwoLoopStreamTest, LosesNoWakeUp) {
  struct Handler final : ByteStreamHandler {
    void HandleInput(std::string_view bytes) override { handle_input(bytes); }
    void HandleDrain() override {}
    void HandleClose(const Status& /*reason*/) override {}
    Function<void(std::string_view)> handle_input;
  };
  constexpr int kRoundCount = 20'000;
  std::mt19937 random(1);
  std::string bytes(3 * SharedRing::kCapacity, 0);
  std::ranges::generate(bytes, std::ref(random));
  const auto client_loop = SystemEventLoop::Create({.polling_core_count = 1 << 20});
  const auto stream = client_loop->ConnectLocally(address);
  std::string_view expected = "greeting";
  int round_count = 0;
  Handler requester;
  requester.handle_input = [&](std::string_view input) {
    ASSERT_TRUE(expected.starts_with(input));
    expected.remove_prefix(input.size());
    if (!expected.empty()) return;
    if (++round_count == kRoundCount) return loop->Stop();
    const size_t size = 1 + random() % (round_count % 50 == 0 ? bytes.size() : 100);
    expected = std::string_view(bytes).substr(bytes.size() - size);
    stream->Write(expected);
  };
  stream->SetHandler(requester);
  stream->Write(expected);
  ASSERT_TRUE(RunUntil([&] { return server != nullptr; }));
  Handler responder;
  responder.handle_input = [&](std::string_view input) {
    if (GetParam())
      loop->RequestPeerPolling(loop->GetTime() + Duration(loop->GenerateRandom() % 200'000));
    server->Write(input);
  };
  server->SetHandler(responder);
  Duration polling_time{};
  std::thread client_thread([&] {
    client_loop->Run();
    polling_time = GetThreadPollingTime();
  });
  RunFor(std::chrono::seconds(120));
  client_loop->Stop();
  client_thread.join();
  EXPECT_EQ(round_count, kRoundCount);
  EXPECT_EQ(polling_time > Duration::zero(), GetParam());
}

class SharedRingTest : public testing::Test {
 protected:
  SharedRingTest() {
    std::array<int, 2> sockets{};
    CHECK_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, sockets.data()), 0);
    const FileDescriptor receiver(sockets[1]);
    rings = SharedRings::CreateAndSend(FileDescriptor(sockets[0]).Get());
  }

  int64_t CountResidentPages() const {
    std::vector<unsigned char> flags(sizeof(SharedRings) / getpagesize() + 1);
    CHECK_EQ(mincore(rings.get(), sizeof(SharedRings), flags.data()), 0);
    return std::ranges::count(flags, 1);
  }

  SharedRings::Mapping rings;
  std::string buffer = std::string(SharedRing::kCapacity, 'x');
};

TEST_F(SharedRingTest, HoldsPagesOnlyForUnreadBytesAndUntilTheirRelease) {
  SharedRing& ring = rings->to_acceptor;
  for (int count = 0; count < 100'000; ++count) {
    ring.Write("message");
    ASSERT_EQ(ring.Read(buffer), "message");
  }
  EXPECT_EQ(CountResidentPages(), 1);
  rings->to_connector.Write("reply");
  ring.Write(buffer);
  ring.Read(buffer);
  ring.ReleasePages();
  EXPECT_EQ(CountResidentPages(), 2);
  EXPECT_EQ(rings->to_connector.Read(buffer), "reply");
}

TEST_F(SharedRingTest, ArbitraryPositionsCauseNoAccessOutsideTheRing) {
  std::mt19937_64 random(1);
  SharedRing& ring = rings->to_acceptor;
  buffer.resize(3 * SharedRing::kCapacity, 'x');
  for (int count = 0; count < 1000; ++count) {
    for (auto* position : {&ring.write_position, &ring.read_position, &ring.base_position})
      *position = random() >> (count % 64);
    ASSERT_LE(ring.Write(buffer), SharedRing::kCapacity);
    ASSERT_LE(ring.Read(buffer).size(), SharedRing::kCapacity);
  }
  EXPECT_EQ(rings->to_connector.write_position, 0);
}

}  // namespace
}  // namespace snapshard
