#include "net/socket_reader.h"

#include <gtest/gtest.h>
#include <poll.h>

#include "net/socket_address.h"

namespace snapshard {
namespace {

class SocketReaderTest : public testing::Test {
 protected:
  SocketReaderTest() {
    SocketAddress address = SocketAddress::Resolve({"127.0.0.1", 0})->front();
    const FileDescriptor listener = address.CreateSocket();
    CHECK_EQ(bind(listener.Get(), address.GetPointer(), address.size), 0);
    CHECK_EQ(listen(listener.Get(), 1), 0);
    getsockname(listener.Get(), address.GetPointer(), &address.size);
    sender = address.CreateSocket();
    std::ignore = connect(sender.Get(), address.GetPointer(), address.size);
    CHECK(IsReadable(listener, kTimeoutMs));
    receiver = FileDescriptor(accept4(listener.Get(), nullptr, nullptr, SOCK_NONBLOCK));
    reader.DeferAcknowledgements();
  }

  static bool IsReadable(const FileDescriptor& socket, int timeout_ms) {
    pollfd request{socket.Get(), POLLIN};
    return poll(&request, 1, timeout_ms) == 1;
  }

  std::optional<std::string_view> WaitAndRead() {
    CHECK(IsReadable(receiver, kTimeoutMs));
    return reader.Read(receiver.Get(), buffer);
  }

  static constexpr int kTimeoutMs = 30'000;
  FileDescriptor sender;
  FileDescriptor receiver;
  SocketReader reader;
  std::array<char, 8> buffer{};
};

TEST_F(SocketReaderTest, ReturnsEachByteOnceAndThenTheEnd) {
  for (const std::string_view text :
       {"a", "b", "cd", "1234567", "12345678", "over two buffers..."}) {
    send(sender.Get(), text.data(), text.size(), 0);
    std::string received;
    while (received.size() < text.size()) received += WaitAndRead().value();
    EXPECT_EQ(received, text);
    EXPECT_FALSE(IsReadable(receiver, 0));
  }
  sender = FileDescriptor();
  EXPECT_EQ(WaitAndRead(), "");
}

TEST_F(SocketReaderTest, DoesNotTakeASpuriousEventForTheEnd) {
  send(sender.Get(), "ab", 2, 0);
  EXPECT_EQ(WaitAndRead(), "ab");
  EXPECT_EQ(reader.Read(receiver.Get(), buffer), std::nullopt);
  EXPECT_EQ(errno, EAGAIN);
  send(sender.Get(), "c", 1, 0);
  EXPECT_EQ(WaitAndRead(), "c");
}

TEST_F(SocketReaderTest, ClosesWithoutAReset) {
  send(sender.Get(), "ab", 2, 0);
  EXPECT_EQ(WaitAndRead(), "ab");
  reader.PrepareToClose(receiver.Get());
  receiver = FileDescriptor();
  ASSERT_TRUE(IsReadable(sender, kTimeoutMs));
  EXPECT_EQ(recv(sender.Get(), buffer.data(), buffer.size(), 0), 0);
}

}  // namespace
}  // namespace snapshard
