#pragma once

// Private to src/rpc.

#include <sys/socket.h>

#include <vector>

#include "common/status.h"
#include "rpc/address.h"
#include "rpc/file_descriptor.h"

namespace snapshard {

// A resolved IPv4 or IPv6 address, in the form of the socket calls.
struct SocketAddress {
  sockaddr_storage storage = {};
  socklen_t size = sizeof(storage);

  // Blocks unless the host is an IP address. The result is not empty.
  static Result<std::vector<SocketAddress>> Resolve(const Address& address);

  sockaddr* GetPointer() { return reinterpret_cast<sockaddr*>(&storage); }
  Address ToAddress();
  // Returns a non-blocking TCP socket of this family, or none with errno set.
  FileDescriptor CreateSocket() const;
};

void SetSocketOption(int socket, int level, int name, int value);

}  // namespace snapshard
