#pragma once

// The last known IP addresses of host names, so that a slow or failed name server does not prevent
// connections. All functions are thread-safe.

#include <memory>
#include <string>
#include <vector>

#include "common/status.h"

namespace snapshard {

struct CachedHost {
  std::vector<std::string> ip_addresses;  // Empty if the name has never been resolved.
  // Null while another caller holds one. The holder keeps it until it has called ResolveHost().
  std::shared_ptr<void> refresh_token;
};

CachedHost FindCachedHost(const std::string& host);
// Blocks. A success replaces the cached addresses.
Result<std::vector<std::string>> ResolveHost(const std::string& host);
void CacheIpAddresses(const std::string& host, std::vector<std::string> ip_addresses);
// Makes `ip_address` the first of FindCachedHost(host), for as long as `host` resolves to it.
void PreferIpAddress(const std::string& host, const std::string& ip_address);

}  // namespace snapshard
