// An inet value is the size of its address, its network, its prefix length, and its address. That
// form sorts as in PostgreSQL.

#include <absl/strings/numbers.h>
#include <arpa/inet.h>

#include <algorithm>

#include "sql/types/string_codecs.h"

namespace snapshard::sql {
namespace {

constexpr size_t kIpv4Size = 4;
constexpr size_t kIpv6Size = 16;

std::string MakeInet(std::string_view address, int prefix_length) {
  std::string value(1, static_cast<char>(address.size()));
  for (int bit_count = prefix_length; const char byte : address) {
    value.push_back(static_cast<char>(byte & 0xff00 >> std::clamp(bit_count, 0, 8)));
    bit_count -= 8;
  }
  return value.append(1, static_cast<char>(prefix_length)).append(address);
}

// Returns the address and the prefix length.
std::pair<std::string, uint8_t> SplitInet(std::string_view value) {
  const size_t size = value.size() == 2 * kIpv4Size + 2 ? kIpv4Size : kIpv6Size;
  std::string bytes(value);
  bytes.resize(2 * size + 2);
  return {bytes.substr(size + 2), bytes[size + 1]};
}

char GetFamilyCode(std::string_view address) { return address.size() == kIpv4Size ? 2 : 3; }

Result<std::string> ParseInetText(std::string_view text) {
  const std::string host(text.substr(0, text.find('/')));
  const bool is_ipv4 = host.find(':') == std::string::npos;
  std::string address(is_ipv4 ? kIpv4Size : kIpv6Size, '\0');
  uint32_t prefix_length = 8 * address.size();
  if (inet_pton(is_ipv4 ? AF_INET : AF_INET6, host.c_str(), address.data()) != 1 ||
      (host != text &&
       !absl::SimpleAtoi(std::string(text.substr(host.size() + 1)), &prefix_length)) ||
      prefix_length > 8 * address.size())
    return MakeError(sql_state::kInvalidTextRepresentation,
                     R"(invalid input syntax for type inet: "{}")", text);
  return MakeInet(address, static_cast<int>(prefix_length));
}

Result<std::string> ParseInetBinary(std::string_view bytes) {
  const std::string_view address = bytes.substr(std::min<size_t>(4, bytes.size()));
  if ((address.size() != kIpv4Size && address.size() != kIpv6Size) ||
      bytes[0] != GetFamilyCode(address) || static_cast<uint8_t>(bytes[1]) > 8 * address.size() ||
      static_cast<uint8_t>(bytes[3]) != address.size())
    return MakeError(sql_state::kInvalidBinaryRepresentation, "invalid external inet value");
  return MakeInet(address, static_cast<uint8_t>(bytes[1]));
}

std::string FormatInetText(std::string_view value) {
  const auto [address, prefix_length] = SplitInet(value);
  char host[INET6_ADDRSTRLEN];
  inet_ntop(address.size() == kIpv4Size ? AF_INET : AF_INET6, address.data(), host, sizeof(host));
  return prefix_length == 8 * address.size() ? std::string(host)
                                             : fmt::format("{}/{}", host, prefix_length);
}

std::string FormatInetBinary(std::string_view value) {
  const auto [address, prefix_length] = SplitInet(value);
  return std::string{GetFamilyCode(address), static_cast<char>(prefix_length), 0,
                     static_cast<char>(address.size())} +
         address;
}

}  // namespace

const StringCodec kInetCodec = {ParseInetText, ParseInetBinary, FormatInetText, FormatInetBinary};

}  // namespace snapshard::sql
