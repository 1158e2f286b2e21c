#include <gmock/gmock.h>

#include <thread>
#include <vector>

#include "rpc/primary_link.h"
#include "rpc/stream_network.h"
#include "unit/rpc/loop_test_fixture.h"

namespace snapshard {
namespace {

using testing::HasSubstr;

constexpr NodeId kServerId = {.role = NodeRole::kManager, .index = 2};
constexpr NodeId kClientId = {.role = NodeRole::kCoordinator};
constexpr Duration kBeyondSilenceTimeout =
    StreamNetwork::kHeartbeatInterval * (StreamNetwork::kSilentIntervalLimit + 2);

std::string MakeFrame(const std::string& body) {
  return std::string{static_cast<char>(body.size()), 0, 0, 0} + body;
}

std::string MakeVersionUpdate() {
  return "\xfd\xff\xff\xff" + MakeFrame(Encode(kMaxClusterVersion));
}

class RecordingLinkHandler final : public PrimaryLinkHandler {
 public:
  void HandleOpen() override { ++open_count; }
  void HandleMessage(std::string_view message) override { messages.emplace_back(message); }
  void HandleClose(const Status& reason) override { close_reason = reason.ToString(); }

  int open_count = 0;
  std::vector<std::string> messages;
  std::optional<std::string> close_reason;
};

class LinkTest : public LoopTest {
 protected:
  LinkTest() {
    server_network.Listen(Service::kData, [this](std::unique_ptr<Link> link) {
      server = std::move(link);
      server->SetHandler(server_handler);
    });
    address =
        ListenOnLoopback([this](auto stream) { server_network.AddStream(std::move(stream)); });
  }

  void CreateClientNetwork(LinkCredentials credentials = {1, kClientId, "key"},
                           bool is_encrypted = false) {
    client.reset();
    server.reset();
    server_handler = client_handler = {};
    client_network.emplace(*loop, std::move(credentials), [this, is_encrypted](NodeId) {
      return PeerStream{loop->Connect(address), is_encrypted};
    });
  }

  Address address;
  StreamNetwork server_network{*loop, {1, kServerId, "key"}, nullptr};
  std::optional<StreamNetwork> client_network;
  RecordingLinkHandler client_handler;
  RecordingLinkHandler server_handler;
  std::unique_ptr<Link> client;
  std::unique_ptr<Link> server;
};

TEST_F(LinkTest, DeliversMessagesOfEverySizeInOrder) {
  std::vector<std::string> expected;
  for (size_t size = 0; size < 3'000'000; size += 1 + size / 3) {
    expected.emplace_back(size, static_cast<char>(size));
  }
  // Enough frames for reads to end at every offset of a header.
  for (size_t index = 0; index < 300'000; ++index) expected.emplace_back(index % 4, 'x');
  for (const bool is_encrypted : {false, true}) {
    SCOPED_TRACE(is_encrypted);
    CreateClientNetwork({1, kClientId, "key"}, is_encrypted);
    client = client_network->Connect(kServerId, Service::kData, client_handler);
    for (const std::string& message : expected) client->SendBytes(message);
    ASSERT_TRUE(RunUntil([&] { return server_handler.messages.size() == expected.size(); }));
    EXPECT_TRUE(server_handler.messages == expected);
    EXPECT_EQ(server->GetPeer(), kClientId);

    server->SendBytes("reply");
    server.reset();
    ASSERT_TRUE(RunUntil([&] { return client_handler.close_reason.has_value(); }));
    EXPECT_THAT(client_handler.messages, testing::ElementsAre("reply"));
  }
}

TEST_F(LinkTest, RefusesAMismatchedHandshake) {
  const struct {
    LinkCredentials credentials;
    NodeId peer;
    Service service;
    std::string expected_reason;
  } kTestCases[] = {
      {{2, kClientId, "key"}, kServerId, Service::kData, "0002 is not cluster"},
      {{1, kClientId, "other"}, kServerId, Service::kData, "same cluster key"},
      {{1, kClientId, "key"}, {}, Service::kData, "belongs to manager-2, not to manager-0"},
      {{1, kClientId, "key"}, kServerId, Service::kReplication, "closed by the peer"},
  };
  for (const auto& test_case : kTestCases) {
    SCOPED_TRACE(test_case.expected_reason);
    CreateClientNetwork(test_case.credentials);
    client = client_network->Connect(test_case.peer, test_case.service, client_handler);
    client->SendBytes("message");
    ASSERT_TRUE(RunUntil([&] { return client_handler.close_reason.has_value(); }));
    EXPECT_THAT(*client_handler.close_reason, HasSubstr(test_case.expected_reason));
    EXPECT_EQ(server, nullptr);
  }
}

TEST_F(LinkTest, ClosesAConnectionWithoutAValidHandshake) {
  const std::string hello =
      MakeFrame(Encode(Hello{.cluster_id = 1, .receiver = kServerId, .service = Service::kData}));
  const struct {
    std::string name, first_input, second_input, expected_output;
  } kTestCases[] = {
      {"other protocol", "GET / HTTP/1.1\r\n\r\n"},
      {"other version", MakeFrame(Encode(Hello{.protocol_version = 1})), "", "version 1 is not"},
      {"later version", MakeFrame(Encode(Hello{.protocol_version = 99})), "", "version 99 is not"},
      {"wrong proof", hello, MakeFrame(std::string(32, 'x'))},
      {"no proof", hello},
  };
  for (const auto& test_case : kTestCases) {
    SCOPED_TRACE(test_case.name);
    RecordingStreamHandler handler;
    const auto stream = loop->Connect(address);
    stream->SetHandler(handler);
    stream->Write(test_case.first_input);
    ASSERT_TRUE(RunUntil([&] { return !handler.input.empty() || handler.close_reason; }));
    stream->Write(test_case.second_input);
    ASSERT_TRUE(RunUntil([&] { return handler.close_reason.has_value(); }));
    EXPECT_THAT(handler.input, HasSubstr(test_case.expected_output));
    EXPECT_EQ(server, nullptr);
  }
}

// The version stays raised for the rest of the process.
TEST_F(LinkTest, TakesTheClusterVersionOnlyFromAnAuthenticatedPeerAndAnnouncesItFirst) {
  RecordingStreamHandler refused_handler;
  const auto refused_stream = loop->Connect(address);
  refused_stream->SetHandler(refused_handler);
  refused_stream->Write(MakeVersionUpdate());
  ASSERT_TRUE(RunUntil([&] { return refused_handler.close_reason.has_value(); }));
  EXPECT_EQ(GetActiveClusterVersion(), kMinClusterVersion);

  RecordingStreamHandler handler;
  const auto stream = loop->Connect(address);
  stream->SetHandler(handler);
  const Hello hello{.cluster_id = 1, .receiver = kServerId, .service = Service::kData};
  stream->Write(MakeFrame(Encode(hello)));
  ASSERT_TRUE(RunUntil([&] { return !handler.input.empty(); }));
  const Challenge challenge = *Decode<Challenge>(handler.input.substr(4));
  stream->Write(MakeFrame(DeriveLinkSecrets("key", hello, challenge.reply).connector_proof) +
                MakeVersionUpdate() + MakeFrame("request"));
  ASSERT_TRUE(RunUntil([&] { return !server_handler.messages.empty(); }));
  EXPECT_THAT(server_handler.messages, testing::ElementsAre("request"));
  EXPECT_EQ(GetActiveClusterVersion(), kMaxClusterVersion);

  server->SendBytes("reply");
  ASSERT_TRUE(RunUntil([&] { return handler.input.find("reply") != std::string::npos; }));
  EXPECT_LT(handler.input.find(MakeVersionUpdate()), handler.input.find("reply"));
}

TEST_F(LinkTest, SurvivesIdlenessAndAPauseOfTheOwnProcess) {
  CreateClientNetwork();
  client = client_network->Connect(kServerId, Service::kData, client_handler);
  ASSERT_TRUE(RunUntil([&] { return server != nullptr; }));
  std::this_thread::sleep_for(kBeyondSilenceTimeout);
  RunFor(kBeyondSilenceTimeout);
  EXPECT_EQ(client_handler.close_reason, std::nullopt);
  EXPECT_EQ(server_handler.close_reason, std::nullopt);
  EXPECT_TRUE(server_handler.messages.empty());
}

TEST_F(LinkTest, ClosesWhenThePeerIsSilent) {
  ByteStream* client_stream = nullptr;
  client_network.emplace(*loop, LinkCredentials{1, kClientId, "key"}, [&](NodeId) {
    auto stream = loop->Connect(address);
    client_stream = stream.get();
    return PeerStream{std::move(stream)};
  });
  client = client_network->Connect(kServerId, Service::kData, client_handler);
  ASSERT_TRUE(RunUntil([&] { return server != nullptr; }));
  client_stream->SetInputPaused(true);
  ASSERT_TRUE(RunUntil([&] { return client_handler.close_reason.has_value(); }));
  EXPECT_THAT(*client_handler.close_reason, HasSubstr("timeout"));
}

TEST_F(LinkTest, PrimaryLinkRotatesToTheMemberThatAccepts) {
  CreateClientNetwork();
  const PrimaryLink link(*loop, *client_network, {}, Service::kData, client_handler);
  ASSERT_TRUE(RunUntil([&] { return server != nullptr; }));
  EXPECT_EQ(link.GetPeer(), kServerId);
  EXPECT_EQ(client_handler.open_count, 3);

  server.reset();
  ASSERT_TRUE(RunUntil([&] { return server != nullptr; }));
  EXPECT_EQ(client_handler.open_count, 6);
}

}  // namespace
}  // namespace snapshard
