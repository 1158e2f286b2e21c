#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <string_view>

#include "common/status.h"

namespace snapshard {

// True if `host` has the form of a host name or of an IP address.
bool IsValidHost(std::string_view host);
bool IsIpAddress(const std::string& host);
bool IsLoopbackHost(const std::string& host);

// A TCP endpoint.
struct Address {
  std::string host;  // A host name, or an IPv4 or IPv6 address without brackets.
  uint16_t port = 0;

  // Accepts "host:port" and "[ipv6]:port".
  static Result<Address> Parse(std::string_view text);
  // The inverse of Parse().
  std::string ToString() const;

  auto operator<=>(const Address&) const = default;
};

// Whether a process of this network namespace has called ListenLocally(address).
bool HasLocalListener(const Address& address);

}  // namespace snapshard
