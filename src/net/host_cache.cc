#include "net/host_cache.h"

#include <map>
#include <mutex>

#include "net/socket_address.h"

namespace snapshard {
namespace {

struct CacheEntry {
  std::vector<std::string> ip_addresses;
  std::weak_ptr<void> refresh_token;
};

std::mutex cache_mutex;
std::map<std::string, CacheEntry> cache_entries;

}  // namespace

CachedHost FindCachedHost(const std::string& host) {
  const std::lock_guard lock(cache_mutex);
  CacheEntry& entry = cache_entries[host];
  if (!entry.refresh_token.expired()) return {entry.ip_addresses};
  const auto refresh_token = std::make_shared<bool>();
  entry.refresh_token = refresh_token;
  return {entry.ip_addresses, refresh_token};
}

Result<std::vector<std::string>> ResolveHost(const std::string& host) {
  ASSIGN_OR_RETURN(std::vector<SocketAddress> addresses, SocketAddress::Resolve({.host = host}));
  std::vector<std::string> ip_addresses;
  ip_addresses.reserve(addresses.size());
  for (SocketAddress& address : addresses) ip_addresses.push_back(address.ToAddress().host);
  const std::lock_guard lock(cache_mutex);
  cache_entries[host].ip_addresses = ip_addresses;
  return ip_addresses;
}

}  // namespace snapshard
