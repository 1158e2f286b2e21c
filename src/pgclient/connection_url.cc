#include "pgclient/connection_url.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <utility>

namespace snapshard::pgclient {
namespace {

constexpr std::array<std::string_view, 5> kSslModeNames = {"disable", "prefer", "require",
                                                           "verify-ca", "verify-full"};
constexpr std::array<std::string_view, 3> kChannelBindingModeNames = {"disable", "prefer",
                                                                      "require"};

Error MakeUrlError(std::string_view reason) {
  return MakeError(sql_state::kInvalidParameterValue, "invalid connection URL: {}", reason);
}

// Returns the text before and after the first `separator`.
std::pair<std::string_view, std::string_view> SplitAt(std::string_view text, char separator) {
  const size_t index = text.find(separator);
  if (index == std::string_view::npos) return {text, {}};
  return {text.substr(0, index), text.substr(index + 1)};
}

Result<std::string> DecodePercentEscapes(std::string_view text) {
  std::string decoded;
  for (size_t index = 0; index < text.size(); ++index) {
    auto byte = static_cast<uint8_t>(text[index]);
    if (byte == '%') {
      const std::string_view digits = text.substr(index + 1, 2);
      const char* end = std::from_chars(digits.begin(), digits.end(), byte, 16).ptr;
      if (end - digits.begin() != 2 || byte == 0) return MakeUrlError("malformed percent escape");
      index += 2;
    }
    decoded.push_back(static_cast<char>(byte));
  }
  return decoded;
}

template <typename Mode>
Status ParseMode(std::string_view name, std::string_view value, const auto& mode_names,
                 Mode& mode) {
  const auto* mode_name = std::ranges::find(mode_names, value);
  if (mode_name == mode_names.end()) {
    return MakeUrlError(
        fmt::format("{} \"{}\" is not one of {}", name, value, fmt::join(mode_names, ", ")));
  }
  mode = static_cast<Mode>(mode_name - mode_names.begin());
  return {};
}

Status SetParameter(ConnectionUrl& url, std::string_view name, std::string value) {
  if (name == "user") {
    url.user = std::move(value);
  } else if (name == "password") {
    url.password = std::move(value);
  } else if (name == "application_name") {
    url.application_name = std::move(value);
  } else if (name == "sslrootcert") {
    url.root_certificate_file = std::move(value);
  } else if (name == "sslmode") {
    return ParseMode(name, value, kSslModeNames, url.ssl_mode);
  } else if (name == "channel_binding") {
    return ParseMode(name, value, kChannelBindingModeNames, url.channel_binding_mode);
  } else {
    return MakeUrlError(fmt::format("parameter \"{}\" is not supported", name));
  }
  return {};
}

Result<Address> ParseAddress(std::string_view text) {
  const bool has_port = text.find(':') != std::string_view::npos && !text.ends_with(']');
  Result<Address> address = Address::Parse(fmt::format("{}{}", text, has_port ? "" : ":5432"));
  if (!address.IsOk() || text.find(',') != std::string_view::npos) {
    return MakeUrlError("expected one host with an optional port");
  }
  return address;
}

}  // namespace

Result<ConnectionUrl> ConnectionUrl::Parse(std::string_view text) {
  if (!text.starts_with("postgresql://") && !text.starts_with("postgres://")) {
    return MakeUrlError("expected postgresql://user[:password]@host[:port]/database");
  }
  auto [location, query] = SplitAt(text.substr(text.find("//") + 2), '?');
  auto [authority, database] = SplitAt(location, '/');
  ConnectionUrl url;
  if (const size_t index = authority.rfind('@'); index != std::string_view::npos) {
    const auto [user, password] = SplitAt(authority.substr(0, index), ':');
    ASSIGN_OR_RETURN(url.user, DecodePercentEscapes(user));
    ASSIGN_OR_RETURN(url.password, DecodePercentEscapes(password));
    authority.remove_prefix(index + 1);
  }
  ASSIGN_OR_RETURN(url.address, ParseAddress(authority));
  ASSIGN_OR_RETURN(url.database, DecodePercentEscapes(database));
  while (!query.empty()) {
    const auto [parameter, remainder] = SplitAt(query, '&');
    const auto [name, encoded_value] = SplitAt(parameter, '=');
    ASSIGN_OR_RETURN(std::string value, DecodePercentEscapes(encoded_value));
    RETURN_IF_ERROR(SetParameter(url, name, std::move(value)));
    query = remainder;
  }
  if (url.user.empty()) return MakeUrlError("the user name is missing");
  if (url.database.empty()) url.database = url.user;
  if (url.ssl_mode >= SslMode::kVerifyCa && url.root_certificate_file.empty()) {
    return MakeUrlError("sslmode verify-ca and verify-full require sslrootcert");
  }
  return url;
}

}  // namespace snapshard::pgclient
