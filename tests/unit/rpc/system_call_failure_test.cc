#include <gtest/gtest.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <utility>
#include <vector>

#include "loop_test_fixture.h"

namespace {

thread_local int next_accept_error = 0;
thread_local int registration_error = 0;

}  // namespace

// These two replace the C library's functions in this program.
// NOLINTBEGIN(readability-identifier-naming,readability-inconsistent-declaration-parameter-name)
extern "C" int accept4(int socket, sockaddr* address, socklen_t* size, int flags) {
  if (next_accept_error == 0) return syscall(SYS_accept4, socket, address, size, flags);
  errno = std::exchange(next_accept_error, 0);
  return -1;
}

extern "C" int epoll_ctl(int epoll, int operation, int descriptor, epoll_event* event) noexcept {
  if (registration_error == 0 || operation != EPOLL_CTL_ADD)
    return syscall(SYS_epoll_ctl, epoll, operation, descriptor, event);
  errno = registration_error;
  return -1;
}
// NOLINTEND(readability-identifier-naming,readability-inconsistent-declaration-parameter-name)

namespace snapshard {
namespace {

using namespace std::chrono_literals;

class SystemCallFailureTest : public LoopTest {
 protected:
  void RunOneTurn() {
    loop->Stop();
    loop->Run();
  }

  std::vector<std::unique_ptr<ByteStream>> servers;
  const Address address = ListenOnLoopback(
      [this](std::unique_ptr<ByteStream> stream) { servers.push_back(std::move(stream)); });
};

TEST_F(SystemCallFailureTest, NetworkErrorOfOneConnectionDoesNotPauseTheListener) {
  for (const int error_number : {EPROTO, ENETDOWN, ENOPROTOOPT, EHOSTDOWN, ENONET, EHOSTUNREACH,
                                 EOPNOTSUPP, ENETUNREACH, ECONNABORTED}) {
    SCOPED_TRACE(error_number);
    servers.clear();
    next_accept_error = error_number;
    const auto client = loop->Connect(address);
    while (next_accept_error != 0) RunOneTurn();
    ASSERT_EQ(servers.size(), 1);
  }
}

TEST_F(SystemCallFailureTest, ListenerPausesWithoutDescriptors) {
  next_accept_error = EMFILE;
  const auto client = loop->Connect(address);
  while (next_accept_error != 0) RunOneTurn();
  EXPECT_TRUE(servers.empty());
  EXPECT_TRUE(RunUntil([&] { return servers.size() == 1; }));
}

TEST_F(SystemCallFailureTest, RefusedRegistrationDelaysOnlyItsSocket) {
  for (const int error_number : {ENOSPC, ENOMEM}) {
    SCOPED_TRACE(error_number);
    std::vector<std::unique_ptr<ByteStream>> clients;
    for (size_t count = 1; count <= 3; ++count) {
      clients.push_back(loop->Connect(address));
      ASSERT_TRUE(RunUntil([&] { return servers.size() == count; }));
    }
    RecordingStreamHandler registered_handler;
    RecordingStreamHandler delayed_handler;
    servers[0]->SetHandler(registered_handler);
    registration_error = error_number;
    servers[2]->SetHandler(delayed_handler);
    servers[1]->SetHandler(delayed_handler);
    servers[2].reset();
    for (const auto& client : clients) client->Write("request");
    EXPECT_TRUE(RunUntil([&] { return registered_handler.input == "request"; }));
    RunFor(60ms);
    EXPECT_EQ(delayed_handler.input, "");
    registration_error = 0;
    EXPECT_TRUE(RunUntil([&] { return delayed_handler.input == "request"; }));
    servers.clear();
  }
}

}  // namespace
}  // namespace snapshard
