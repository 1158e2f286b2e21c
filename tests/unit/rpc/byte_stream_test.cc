#include <gmock/gmock.h>

#include "crypto/tls_context.h"
#include "unit/rpc/loop_test_fixture.h"

namespace snapshard {
namespace {

using testing::HasSubstr;

class ByteStreamTest : public LoopTest {
 protected:
  void SetUp() override {
    address = ListenOnLoopback([this](auto stream) { server = std::move(stream); });
    client = loop->Connect({"localhost", address.port});
    client->SetHandler(client_handler);
    ASSERT_TRUE(RunUntil([&] { return server != nullptr; }));
    server->SetHandler(server_handler);
  }

  void StartTls(const std::string& client_key, const std::string& server_key) {
    client->StartTls(TlsContext::CreateWithSharedKey(TlsRole::kClient, client_key));
    server->StartTls(TlsContext::CreateWithSharedKey(TlsRole::kServer, server_key));
  }

  Address address;
  RecordingStreamHandler client_handler;
  RecordingStreamHandler server_handler;
  std::unique_ptr<ByteStream> client;
  std::unique_ptr<ByteStream> server;
};

TEST_F(ByteStreamTest, DestructionSendsQueuedOutputAndCloses) {
  EXPECT_TRUE(server->IsPeerLoopback());
  server->Write("last bytes");
  server.reset();
  ASSERT_TRUE(RunUntil([&] { return client_handler.close_reason.has_value(); }));
  EXPECT_EQ(client_handler.input, "last bytes");
}

TEST_F(ByteStreamTest, PausedInputQueuesOutputUntilItResumes) {
  for (const bool is_encrypted : {false, true}) {
    SCOPED_TRACE(is_encrypted);
    if (is_encrypted) StartTls("key", "key");
    server_handler = client_handler = {};
    std::string expected;
    for (int index = 0; index < 4'000'000; ++index) expected += std::to_string(index);
    server->SetInputPaused(true);
    client->Write(expected);
    RunFor(std::chrono::milliseconds(20));
    ASSERT_EQ(client_handler.close_reason, std::nullopt);
    EXPECT_EQ(server_handler.input, "");
    EXPECT_GT(client->GetQueuedSize(), 0);
    EXPECT_EQ(client_handler.drain_count, 0);

    server->SetInputPaused(false);
    ASSERT_TRUE(RunUntil([&] {
      return server_handler.close_reason ||
             (server_handler.input.size() == expected.size() && client_handler.drain_count == 1);
    }));
    EXPECT_EQ(server_handler.close_reason, std::nullopt);
    EXPECT_TRUE(server_handler.input == expected);
  }
}

// Both ends receive a record in one turn, and the handler that runs first acts on the other end.
class SameTurnInputTest : public ByteStreamTest {
 protected:
  struct Handler final : ByteStreamHandler {
    void HandleInput(std::string_view bytes) override {
      input.append(bytes);
      if (*action) std::exchange(*action, nullptr)(*peer_stream);
    }
    void HandleDrain() override {}
    void HandleClose(const Status& /*reason*/) override {}

    Function<void(std::unique_ptr<ByteStream>&)>* action = nullptr;
    std::unique_ptr<ByteStream>* peer_stream = nullptr;
    std::string input;
  };

  void ExchangeRecords(Function<void(std::unique_ptr<ByteStream>&)> action) {
    StartTls("key", "key");
    client->Write("handshake");
    ASSERT_TRUE(RunUntil([&] { return server_handler.input == "handshake"; }));
    pending_action = std::move(action);
    for (Handler& handler : handlers) handler.action = &pending_action;
    handlers[0].peer_stream = &server;
    handlers[1].peer_stream = &client;
    client->SetHandler(handlers[0]);
    server->SetHandler(handlers[1]);
    client->Write("first");
    server->Write("first");
    ASSERT_TRUE(RunUntil([&] { return !pending_action; }));
    RunFor(std::chrono::milliseconds(5));
    EXPECT_EQ(handlers[0].input + handlers[1].input, "first");
  }

  Function<void(std::unique_ptr<ByteStream>&)> pending_action;
  std::array<Handler, 2> handlers;
};

TEST_F(SameTurnInputTest, DestroyedStreamDeliversNothing) {
  ExchangeRecords([](auto& stream) { stream.reset(); });
}

TEST_F(SameTurnInputTest, PausedStreamDeliversWhenItResumes) {
  ExchangeRecords([](auto& stream) { stream->SetInputPaused(true); });
  client->SetInputPaused(false);
  server->SetInputPaused(false);
  EXPECT_TRUE(RunUntil([&] { return handlers[0].input + handlers[1].input == "firstfirst"; }));
}

TEST_F(SameTurnInputTest, PausedStreamKeepsTheOrderOfItsInput) {
  ExchangeRecords([](auto& stream) { stream->SetInputPaused(true); });
  for (ByteStream* stream : {client.get(), server.get()}) {
    stream->Write(" second");
    stream->SetInputPaused(false);
  }
  EXPECT_TRUE(RunUntil(
      [&] { return handlers[0].input == "first second" && handlers[1].input == "first second"; }));
}

TEST_F(ByteStreamTest, DrainFollowsTheThresholdWithoutARefusal) {
  client->Write(std::string(ByteStream::kDrainThreshold, 'x'));
  EXPECT_TRUE(RunUntil([&] { return client_handler.drain_count == 1; }));
}

TEST_F(ByteStreamTest, DifferentTlsKeysCloseBothSides) {
  StartTls("key", "other key");
  client->Write("secret");
  ASSERT_TRUE(RunUntil([&] { return client_handler.close_reason && server_handler.close_reason; }));
  EXPECT_THAT(*server_handler.close_reason, HasSubstr("binder does not verify"));
  EXPECT_EQ(server_handler.input, "");
}

TEST_F(ByteStreamTest, ReportsAPortInUse) {
  EXPECT_THAT(loop->Listen(address, [](AcceptedSocket) {}).GetStatus().ToString(),
              HasSubstr(address.ToString() + ": Address already in use"));
}

TEST_F(ByteStreamTest, ReportsARefusedConnection) {
  listener.reset();
  client = loop->Connect(address);
  client->SetHandler(client_handler);
  ASSERT_TRUE(RunUntil([&] { return client_handler.close_reason.has_value(); }));
  EXPECT_THAT(*client_handler.close_reason, HasSubstr("Connection refused"));
}

TEST(AddressTest, ParsesOnlyHostAndPort) {
  for (const std::string_view text : {"db-1.example:1", "10.0.0.1:65535", "[::1]:5432"}) {
    EXPECT_EQ(Address::Parse(text)->ToString(), text);
  }
  for (const std::string_view text :
       {"", "5432", "a", "a:", ":1", "a:0", "a:65536", "a:1x", "a:-1", "::1:1", "[a]:1", "a b:1"}) {
    EXPECT_FALSE(Address::Parse(text).IsOk()) << text;
  }
}

}  // namespace
}  // namespace snapshard
