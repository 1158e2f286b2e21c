#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/status.h"
#include "net/address.h"

namespace snapshard::pgclient {

enum class SslMode : uint8_t { kDisable, kPrefer, kRequire, kVerifyCa, kVerifyFull };
enum class ChannelBindingMode : uint8_t { kDisable, kPrefer, kRequire };

// postgresql://user[:password]@host[:port][/database][?name=value&...], with one TCP host.
// The parameters are user, password, sslmode, sslrootcert, channel_binding and application_name, as
// in libpq.
struct ConnectionUrl {
  Address address;
  std::string user;
  std::string password;
  std::string database;
  std::string application_name = "snapshard";
  SslMode ssl_mode = SslMode::kPrefer;
  ChannelBindingMode channel_binding_mode = ChannelBindingMode::kPrefer;
  std::string root_certificate_file;

  // An error message never contains the password.
  static Result<ConnectionUrl> Parse(std::string_view text);
};

}  // namespace snapshard::pgclient
