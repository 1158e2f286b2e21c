#pragma once

// Private to src/net.

#include <sys/socket.h>

#include <vector>

#include "common/status.h"
#include "files/file_descriptor.h"
#include "net/address.h"

namespace snapshard {

// A resolved IPv4, IPv6 or Unix-domain address, in the form of the socket calls.
struct SocketAddress {
  sockaddr_storage storage = {};
  socklen_t size = sizeof(storage);

  // Blocks unless the host is an IP address. The result is not empty.
  static Result<std::vector<SocketAddress>> Resolve(const Address& address);
  // The Unix-domain socket that stands for `address` within a network namespace. Its name is
  // abstract, so it needs no file and disappears with its process.
  static SocketAddress CreateLocal(const Address& address);

  bool IsLocal() const { return storage.ss_family == AF_UNIX; }
  sockaddr* GetPointer() { return reinterpret_cast<sockaddr*>(&storage); }
  // Requires: !IsLocal().
  Address ToAddress();
  // Returns a non-blocking stream socket of this family, or none with errno set.
  FileDescriptor CreateSocket() const;
};

void SetSocketOption(int socket, int level, int name, int value);

}  // namespace snapshard
