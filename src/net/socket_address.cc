#include "net/socket_address.h"

#include <netdb.h>
#include <sys/un.h>
#include <xxhash.h>

#include <array>
#include <cstring>

namespace snapshard {

Result<std::vector<SocketAddress>> SocketAddress::Resolve(const Address& address) {
  const addrinfo hints = {.ai_flags = AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* list = nullptr;
  const std::string port = std::to_string(address.port);
  if (const int code = getaddrinfo(address.host.c_str(), port.c_str(), &hints, &list)) {
    return MakeError(sql_state::kConnectionFailure, "could not resolve {}: {}", address.host,
                     gai_strerror(code));
  }
  std::vector<SocketAddress> results;
  for (const addrinfo* entry = list; entry != nullptr; entry = entry->ai_next) {
    results.push_back({.size = entry->ai_addrlen});
    std::memcpy(&results.back().storage, entry->ai_addr, entry->ai_addrlen);
  }
  freeaddrinfo(list);
  return results;
}

SocketAddress SocketAddress::CreateLocal(const Address& address) {
  // A host name can be longer than sun_path.
  const std::string name = fmt::format(
      "snapshard-{:016x}-{}", XXH3_64bits(address.host.data(), address.host.size()), address.port);
  SocketAddress result;
  auto& local = reinterpret_cast<sockaddr_un&>(result.storage);
  local.sun_family = AF_UNIX;
  result.size = offsetof(sockaddr_un, sun_path) + 1 + name.copy(&local.sun_path[1], name.size());
  return result;
}

Address SocketAddress::ToAddress() {
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  getnameinfo(GetPointer(), size, host.data(), host.size(), port.data(), port.size(),
              NI_NUMERICHOST | NI_NUMERICSERV);
  // A listener on "::" reports an IPv4 peer with this prefix.
  constexpr std::string_view kMappedPrefix = "::ffff:";
  std::string ip_address = host.data();
  if (ip_address.starts_with(kMappedPrefix) && ip_address.find('.') != std::string::npos) {
    ip_address.erase(0, kMappedPrefix.size());
  }
  return {ip_address, static_cast<uint16_t>(std::strtoul(port.data(), nullptr, 10))};
}

FileDescriptor SocketAddress::CreateSocket() const {
  FileDescriptor created(socket(storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  // A restarted node must be able to bind its port while old connections linger, also if another
  // node's outgoing connection has taken it as its ephemeral port.
  if (created.Get() >= 0) SetSocketOption(created.Get(), SOL_SOCKET, SO_REUSEADDR, 1);
  return created;
}

void SetSocketOption(int socket, int level, int name, int value) {
  setsockopt(socket, level, name, &value, sizeof(value));
}

}  // namespace snapshard
