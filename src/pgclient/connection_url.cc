#include "pgclient/connection_url.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <cstdlib>
#include <filesystem>
#include <map>
#include <utility>

namespace snapshard::pgclient {
namespace {

constexpr std::array<std::string_view, 5> kSslModeNames = {"disable", "prefer", "require",
                                                           "verify-ca", "verify-full"};
constexpr std::array<std::string_view, 3> kChannelBindingModeNames = {"disable", "prefer",
                                                                      "require"};
constexpr std::array<std::string_view, 4> kTlsVersionNames = {"TLSv1", "TLSv1.1", "TLSv1.2",
                                                              "TLSv1.3"};

// libpq's parameters with their environment variables, up to version 18. The others are for
// timeouts, session defaults, and methods of authentication that the Connector refuses.
constexpr std::pair<std::string_view, const char*> kEnvironmentVariables[] = {
    {"application_name", "PGAPPNAME"},
    {"channel_binding", "PGCHANNELBINDING"},
    {"dbname", "PGDATABASE"},
    {"gssencmode", "PGGSSENCMODE"},
    {"hostaddr", "PGHOSTADDR"},
    {"options", "PGOPTIONS"},
    {"passfile", "PGPASSFILE"},
    {"password", "PGPASSWORD"},
    {"port", "PGPORT"},
    {"require_auth", "PGREQUIREAUTH"},
    {"requirepeer", "PGREQUIREPEER"},
    {"requiressl", "PGREQUIRESSL"},
    {"service", "PGSERVICE"},
    {"ssl_max_protocol_version", "PGSSLMAXPROTOCOLVERSION"},
    {"ssl_min_protocol_version", "PGSSLMINPROTOCOLVERSION"},
    {"sslcert", "PGSSLCERT"},
    {"sslcertmode", "PGSSLCERTMODE"},
    {"sslcompression", "PGSSLCOMPRESSION"},
    {"sslcrl", "PGSSLCRL"},
    {"sslcrldir", "PGSSLCRLDIR"},
    {"sslkey", "PGSSLKEY"},
    {"sslmode", "PGSSLMODE"},
    {"sslnegotiation", "PGSSLNEGOTIATION"},
    {"sslrootcert", "PGSSLROOTCERT"},
    {"sslsni", "PGSSLSNI"},
    {"target_session_attrs", "PGTARGETSESSIONATTRS"},
    {"user", "PGUSER"},
};

// Values that describe what this client always does.
constexpr std::pair<std::string_view, std::string_view> kFixedParameters[] = {
    {"gssencmode", "disable"},
    {"gssencmode", "prefer"},
    {"requiressl", "0"},
    {"sslcertmode", "allow"},
    {"sslcertmode", "disable"},
    {"sslcompression", "0"},
    {"sslnegotiation", "postgres"},
    {"sslsni", "0"},
    {"target_session_attrs", "any"},
};

using Parameters = std::map<std::string_view, std::string>;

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
    return MakeError(sql_state::kInvalidParameterValue, R"({} "{}" is not one of {})", name, value,
                     fmt::join(mode_names, ", "));
  }
  mode = static_cast<Mode>(mode_name - mode_names.begin());
  return {};
}

Status ParsePort(std::string_view value, uint16_t& port) {
  const auto [end, error] = std::from_chars(value.begin(), value.end(), port);
  if (error == std::errc() && end == value.end()) return {};
  return MakeError(sql_state::kInvalidParameterValue, R"(invalid port "{}")", value);
}

Status SetParameter(ConnectionUrl& url, std::string_view name, std::string_view value) {
  if (name == "user") {
    url.user = value;
  } else if (name == "password") {
    url.password = value;
  } else if (name == "passfile") {
    url.password_file = value;
  } else if (name == "dbname") {
    url.database = value;
  } else if (name == "application_name") {
    url.application_name = value;
  } else if (name == "sslrootcert") {
    if (value == "system") {
      return MakeError(sql_state::kFeatureNotSupported,
                       R"(sslrootcert "system" is not supported: name a file)");
    }
    url.root_certificate_file = value;
  } else if (name == "port") {
    return ParsePort(value, url.address.port);
  } else if (name == "sslmode") {
    return ParseMode(name, value, kSslModeNames, url.ssl_mode);
  } else if (name == "channel_binding") {
    return ParseMode(name, value, kChannelBindingModeNames, url.channel_binding_mode);
  } else if (name == "ssl_min_protocol_version") {
    return ParseMode(name, value, kTlsVersionNames, url.min_tls_version);
  } else if (std::ranges::count(kFixedParameters, std::pair(name, value)) == 0) {
    return MakeError(sql_state::kFeatureNotSupported, R"(parameter "{}" is not supported)", name);
  }
  return {};
}

Status AddContext(const Status& status, std::string_view context) {
  if (status.IsOk()) return {};
  return MakeError(status.GetError().code, "{}: {}", context, status.GetError().message);
}

// Returns the parameters that `text` has, except for the host, which it stores in `address`.
Result<Parameters> ParseParameters(std::string_view text, Address& address) {
  if (!text.starts_with("postgresql://") && !text.starts_with("postgres://")) {
    return MakeUrlError("expected postgresql://user[:password]@host[:port]/database");
  }
  auto [location, query] = SplitAt(text.substr(text.find("//") + 2), '?');
  auto [authority, database] = SplitAt(location, '/');
  Parameters parameters;
  if (const size_t index = authority.rfind('@'); index != std::string_view::npos) {
    const auto [user, password] = SplitAt(authority.substr(0, index), ':');
    ASSIGN_OR_RETURN(parameters["user"], DecodePercentEscapes(user));
    ASSIGN_OR_RETURN(parameters["password"], DecodePercentEscapes(password));
    authority.remove_prefix(index + 1);
  }
  const bool has_port = authority.find(':') != std::string_view::npos && !authority.ends_with(']');
  const auto parsed = Address::Parse(fmt::format("{}{}", authority, has_port ? "" : ":5432"));
  if (!parsed.IsOk() || authority.find(',') != std::string_view::npos) {
    return MakeUrlError("expected one host with an optional port");
  }
  address = *parsed;
  if (has_port) parameters["port"] = fmt::to_string(address.port);
  ASSIGN_OR_RETURN(parameters["dbname"], DecodePercentEscapes(database));
  while (!query.empty()) {
    const auto [parameter, remainder] = SplitAt(query, '&');
    const auto [name, encoded_value] = SplitAt(parameter, '=');
    ASSIGN_OR_RETURN(parameters[name], DecodePercentEscapes(encoded_value));
    query = remainder;
  }
  for (const std::string_view name : {"user", "password", "dbname"}) {
    if (parameters[name].empty()) parameters.erase(name);
  }
  return parameters;
}

std::string GetEnvironmentVariable(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

Status ApplyDefaultFiles(ConnectionUrl& url) {
  const std::string home = GetEnvironmentVariable("HOME");
  if (url.password_file.empty()) url.password_file = home + "/.pgpass";
  if (url.ssl_mode == SslMode::kDisable) return {};
  std::error_code error;
  if (const std::string path = home + "/.postgresql/root.crt";
      url.root_certificate_file.empty() && std::filesystem::exists(path, error)) {
    url.root_certificate_file = path;
  }
  if (const std::string path = home + "/.postgresql/root.crl";
      !url.root_certificate_file.empty() && std::filesystem::exists(path, error)) {
    return AddContext(SetParameter(url, "sslcrl", path), path);
  }
  return {};
}

}  // namespace

Result<ConnectionUrl> ConnectionUrl::Parse(std::string_view text) {
  ConnectionUrl url;
  ASSIGN_OR_RETURN(const Parameters parameters, ParseParameters(text, url.address));
  for (const auto& [name, value] : parameters) {
    RETURN_IF_ERROR(AddContext(SetParameter(url, name, value), "invalid connection URL"));
  }
  for (const auto& [name, variable] : kEnvironmentVariables) {
    const std::string value = GetEnvironmentVariable(variable);
    if (value.empty() || parameters.contains(name)) continue;
    RETURN_IF_ERROR(AddContext(SetParameter(url, name, value), variable));
  }
  RETURN_IF_ERROR(ApplyDefaultFiles(url));
  if (url.user.empty()) return MakeUrlError("the user name is missing");
  if (url.database.empty()) url.database = url.user;
  if (url.ssl_mode >= SslMode::kVerifyCa && url.root_certificate_file.empty()) {
    return MakeUrlError("sslmode verify-ca and verify-full require sslrootcert");
  }
  return url;
}

}  // namespace snapshard::pgclient
