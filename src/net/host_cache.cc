#include "net/host_cache.h"

#include <algorithm>
#include <map>
#include <mutex>

#include "net/socket_address.h"

namespace snapshard {
namespace {

struct CacheEntry {
  std::vector<std::string> ip_addresses;
  std::string preferred_ip_address;
  std::weak_ptr<void> refresh_token;
};

std::mutex cache_mutex;
std::map<std::string, CacheEntry> cache_entries;

}  // namespace

CachedHost FindCachedHost(const std::string& host) {
  const std::lock_guard lock(cache_mutex);
  CacheEntry& entry = cache_entries[host];
  const auto preferred = std::ranges::find(entry.ip_addresses, entry.preferred_ip_address);
  if (preferred != entry.ip_addresses.end()) std::iter_swap(entry.ip_addresses.begin(), preferred);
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
  CacheIpAddresses(host, ip_addresses);
  return ip_addresses;
}

void CacheIpAddresses(const std::string& host, std::vector<std::string> ip_addresses) {
  const std::lock_guard lock(cache_mutex);
  cache_entries[host].ip_addresses = std::move(ip_addresses);
}

void PreferIpAddress(const std::string& host, const std::string& ip_address) {
  const std::lock_guard lock(cache_mutex);
  const auto entry = cache_entries.find(host);
  if (entry != cache_entries.end()) entry->second.preferred_ip_address = ip_address;
}

}  // namespace snapshard
