#include "net/address.h"

#include <arpa/inet.h>

#include <algorithm>
#include <cctype>
#include <charconv>

#include "net/socket_address.h"

namespace snapshard {

bool IsValidHost(std::string_view host) {
  constexpr size_t kMaxHostSize = 253;
  const auto is_valid = [](unsigned char character) {
    return std::isalnum(character) != 0 ||
           std::string_view(".-_:").find(static_cast<char>(character)) != std::string_view::npos;
  };
  // An IPv6 address has at least two colons. One colon separates a port.
  return !host.empty() && host.size() <= kMaxHostSize && std::ranges::all_of(host, is_valid) &&
         std::ranges::count(host, ':') != 1;
}

bool IsIpAddress(const std::string& host) {
  in6_addr address{};
  return inet_pton(AF_INET, host.c_str(), &address) == 1 ||
         inet_pton(AF_INET6, host.c_str(), &address) == 1;
}

bool IsLoopbackHost(const std::string& host) {
  return host == "localhost" || host == "::1" ||
         (IsIpAddress(host) && (host.starts_with("127.") || host.starts_with("::ffff:127.")));
}

Result<Address> Address::Parse(std::string_view text) {
  const size_t colon_index = text.rfind(':');
  std::string_view host = text.substr(0, colon_index);
  const bool has_brackets = host.starts_with('[') && host.ends_with(']');
  if (has_brackets) host = host.substr(1, host.size() - 2);
  const std::string_view port_text = text.substr(colon_index + 1);
  uint16_t port = 0;
  const auto [end, error] = std::from_chars(port_text.begin(), port_text.end(), port);
  if (colon_index == std::string_view::npos || error != std::errc() || end != port_text.end() ||
      port == 0 || !IsValidHost(host) ||
      has_brackets != (host.find(':') != std::string_view::npos)) {
    return MakeError(sql_state::kInvalidParameterValue,
                     "invalid address {:?}: expected host:port with a port from 1 to 65535", text);
  }
  return Address{.host = std::string(host), .port = port};
}

std::string Address::ToString() const {
  return host.find(':') == std::string::npos ? fmt::format("{}:{}", host, port)
                                             : fmt::format("[{}]:{}", host, port);
}

bool HasLocalListener(const Address& address) {
  SocketAddress local = SocketAddress::CreateLocal(address);
  return connect(local.CreateSocket().Get(), local.GetPointer(), local.size) == 0;
}

}  // namespace snapshard
