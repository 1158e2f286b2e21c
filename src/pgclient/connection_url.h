#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/status.h"
#include "net/address.h"

namespace snapshard::pgclient {

enum class SslMode : uint8_t { kDisable, kPrefer, kRequire, kVerifyCa, kVerifyFull };
enum class ChannelBindingMode : uint8_t { kDisable, kPrefer, kRequire };
enum class TlsVersion : uint8_t { kTls10, kTls11, kTls12, kTls13 };

// postgresql://user[:password]@host[:port][/database][?name=value&...], with one TCP host.
// As in libpq, the environment and ~/.postgresql supply the parameters that the text lacks. Each
// one that selects the server or affects security is either honored or refused.
struct ConnectionUrl {
  Address address;
  std::string user;
  std::string password;
  std::string password_file;
  std::string database;
  std::string application_name = "snapshard";
  SslMode ssl_mode = SslMode::kPrefer;
  ChannelBindingMode channel_binding_mode = ChannelBindingMode::kPrefer;
  TlsVersion min_tls_version = TlsVersion::kTls12;
  std::string root_certificate_file;

  // An error message never contains the password.
  static Result<ConnectionUrl> Parse(std::string_view text);
};

}  // namespace snapshard::pgclient
