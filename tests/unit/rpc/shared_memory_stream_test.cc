#include <gtest/gtest.h>
#include <unistd.h>

#include <memory>
#include <string>
#include <thread>

#include "net/socket_address.h"
#include "unit/rpc/loop_test_fixture.h"

namespace snapshard {
namespace {

class SharedMemoryStreamTest : public LoopTest {
 protected:
  void SetUp() override {
    auto result = loop->ListenLocally(
        address, loop->PeekFirstByte([this](AcceptedSocket socket, uint8_t first_byte) {
          EXPECT_EQ(first_byte, 'm');
          server = loop->AdoptSharedMemory(std::move(socket));
          if (server != nullptr) server->SetHandler(server_handler);
          ++accepted_count;
        }));
    ASSERT_TRUE(result.IsOk());
    local_listener = *std::move(result);
  }

  const Address address{"shared-memory-test-" + std::to_string(getpid()), 1};
  std::unique_ptr<Listener> local_listener;
  RecordingStreamHandler client_handler;
  RecordingStreamHandler server_handler;
  std::unique_ptr<LinkStream> server;
  int accepted_count = 0;
};

TEST_F(SharedMemoryStreamTest, DeliversTheLastBytesBeforeTheClose) {
  auto client = loop->ConnectSharedMemory(address, 'm');
  client->SetHandler(client_handler);
  client->Write("last bytes");
  client.reset();
  ASSERT_TRUE(RunUntil([&] { return server_handler.close_reason.has_value(); }));
  EXPECT_EQ(server_handler.input, "last bytes");
}

// The client's loop has no timer, so a lost wake-up of a reader or a blocked writer stops it.
TEST_F(SharedMemoryStreamTest, EchoesMessagesOfEverySizeBetweenThreads) {
  struct EchoHandler final : ByteStreamHandler {
    void HandleInput(std::string_view bytes) override { stream->Write(bytes); }
    void HandleDrain() override {}
    void HandleClose(const Status& /*reason*/) override { loop->Stop(); }

    std::unique_ptr<SystemEventLoop> loop = SystemEventLoop::Create();
    std::unique_ptr<LinkStream> stream;
  } echo;
  echo.stream = echo.loop->ConnectSharedMemory(address, 'm');
  echo.stream->SetHandler(echo);
  ASSERT_TRUE(RunUntil([&] { return server != nullptr; }));
  std::jthread thread([&] { echo.loop->Run(); });

  std::string message;
  for (size_t index = 0; message.size() < 4'000'000; ++index) {
    message += index < 500 ? std::to_string(index) : message;
    server->Write(message);
    EXPECT_TRUE(RunUntil([&] { return server_handler.input.size() >= message.size(); }));
    EXPECT_TRUE(std::exchange(server_handler.input, {}) == message);
    EXPECT_EQ(server->GetQueuedSize(), 0);
    if (HasFailure()) break;
  }
  server.reset();
}

TEST_F(SharedMemoryStreamTest, FailsWithoutAListenerOrWithoutMemory) {
  EXPECT_EQ(loop->ConnectSharedMemory({address.host, 2}, 'm'), nullptr);
  SocketAddress local = SocketAddress::CreateLocal(address);
  FileDescriptor socket = local.CreateSocket();
  ASSERT_EQ(connect(socket.Get(), local.GetPointer(), local.size), 0);
  const auto client = loop->Adopt(std::move(socket));
  client->SetHandler(client_handler);
  client->Write("m");
  ASSERT_TRUE(RunUntil([&] { return client_handler.close_reason.has_value(); }));
  EXPECT_EQ(accepted_count, 1);
  EXPECT_EQ(server, nullptr);
}

}  // namespace
}  // namespace snapshard
