// A library for LD_PRELOAD that refuses connections to abstract Unix-domain sockets. The nodes of
// one host then link through TCP, whose packets can be counted and delayed.

#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <unistd.h>

#include <cerrno>

// NOLINTNEXTLINE(readability-identifier-naming,readability-inconsistent-declaration-parameter-name)
extern "C" int connect(int descriptor, const sockaddr* address, socklen_t size) {
  if (address->sa_family == AF_UNIX &&
      reinterpret_cast<const sockaddr_un*>(address)->sun_path[0] == '\0') {
    errno = ECONNREFUSED;
    return -1;
  }
  return static_cast<int>(syscall(SYS_connect, descriptor, address, size));
}
