#include <gmock/gmock.h>

#include "net/host_cache.h"
#include "net/socket_address.h"
#include "unit/rpc/loop_test_fixture.h"

namespace snapshard {
namespace {

constexpr char kHost[] = "database.invalid";

class TcpConnectorTest : public LoopTest {
 protected:
  // The kernel drops further SYN packets once the listener's backlog is full.
  void ListenSilently(const std::string& ip_address) {
    SocketAddress local = SocketAddress::Resolve({ip_address, address.port})->front();
    const int listening_socket = silent_sockets.emplace_back(local.CreateSocket()).Get();
    ASSERT_EQ(bind(listening_socket, local.GetPointer(), local.size), 0);
    ASSERT_EQ(listen(listening_socket, 0), 0);
    std::ignore = connect(silent_sockets.emplace_back(local.CreateSocket()).Get(),
                          local.GetPointer(), local.size);
  }

  void ConnectToAny(std::vector<std::string> ip_addresses) {
    CacheIpAddresses(kHost, std::move(ip_addresses));
    client = loop->Connect({kHost, address.port});
    client->SetHandler(client_handler);
  }

  const CachedHost cached_host = FindCachedHost(kHost);  // Its token prevents a name lookup.
  const Address address = ListenOnLoopback([](auto stream) { stream->Write("greeting"); });
  std::vector<FileDescriptor> silent_sockets;
  RecordingStreamHandler client_handler;
  std::unique_ptr<ByteStream> client;
};

TEST_F(TcpConnectorTest, SkipsSilentAndRefusingAddressesAndPrefersTheOneThatAnswered) {
  ListenSilently("127.0.0.2");
  ListenSilently("127.0.0.4");
  const std::vector<std::string> ip_addresses{"127.0.0.2", "127.0.0.3", "127.0.0.4", "127.0.0.1"};
  ConnectToAny(ip_addresses);
  ASSERT_TRUE(RunUntil([&] { return client_handler.input == "greeting"; }));
  CacheIpAddresses(kHost, ip_addresses);
  EXPECT_EQ(FindCachedHost(kHost).ip_addresses.front(), "127.0.0.1");
}

TEST_F(TcpConnectorTest, FailsOnlyAfterEveryAddressHasFailed) {
  ListenSilently("127.0.0.2");
  ConnectToAny({"127.0.0.2", "127.0.0.3"});
  RunFor(std::chrono::milliseconds(200));
  EXPECT_EQ(client_handler.close_reason, std::nullopt);
  silent_sockets.clear();
  ASSERT_TRUE(RunUntil([&] { return client_handler.close_reason.has_value(); }));
  EXPECT_THAT(*client_handler.close_reason, testing::HasSubstr("Connection refused"));
}

}  // namespace
}  // namespace snapshard
