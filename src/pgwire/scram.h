#pragma once

// SCRAM-SHA-256 (RFC 5802, RFC 7677). Both sides apply NormalizePassword().

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "common/status.h"
#include "crypto/crypto.h"

namespace snapshard::pgwire {

inline constexpr std::string_view kScramMechanism = "SCRAM-SHA-256";
inline constexpr std::string_view kScramPlusMechanism = "SCRAM-SHA-256-PLUS";

// What a server stores instead of a password.
struct ScramVerifier {
  static constexpr uint32_t kDefaultIterationCount = 4096;
  static constexpr size_t kSaltSize = 16;

  // Takes about a millisecond.
  static ScramVerifier Create(std::string_view password,
                              std::string salt = GenerateSecureBytes(kSaltSize),
                              uint32_t iteration_count = kDefaultIterationCount);
  // Returns a verifier that accepts no password, and whose salt depends only on the arguments, so
  // that the exchange does not reveal that a role is missing.
  static ScramVerifier CreateUnmatchable(std::string_view role_name, std::string_view secret);
  // PostgreSQL's form: SCRAM-SHA-256$<iterations>:<salt>$<stored key>:<server key>.
  static std::optional<ScramVerifier> Parse(std::string_view text);
  std::string Format() const;

  uint32_t iteration_count = 0;
  std::string salt;
  std::string stored_key;
  std::string server_key;
};

// The server's side of one exchange. A malformed message gives 08P01.
class ScramServer {
 public:
  // `channel_binding` is the tls-server-end-point data, or empty if the server does not offer
  // kScramPlusMechanism.
  ScramServer(ScramVerifier verifier, std::string channel_binding,
              std::string nonce = GenerateNonce())
      : verifier_(std::move(verifier)),
        channel_binding_(std::move(channel_binding)),
        nonce_(std::move(nonce)) {}

  static std::string GenerateNonce();

  // Returns the server-first message.
  Result<std::string> HandleClientFirst(std::string_view mechanism, std::string_view message);
  // Returns the server-final message, or 28P01 if the proof is wrong.
  Result<std::string> HandleClientFinal(std::string_view message);

 private:
  ScramVerifier verifier_;
  std::string channel_binding_;
  std::string nonce_;
  std::string expected_binding_;
  std::string transcript_;
};

// The last key that a client has derived from one password, which saves the next connection the
// key derivation.
struct ScramKeyCache {
  std::string salt;
  uint32_t iteration_count = 0;
  std::string salted_password;
};

// The client's side of one exchange.
class ScramClient {
 public:
  // `key_cache` outlives the client.
  ScramClient(std::string password, ScramKeyCache& key_cache)
      : password_(std::move(password)), key_cache_(key_cache) {}

  // Returns the mechanism to request. `channel_binding` is the server's tls-server-end-point data,
  // or empty. Without this call the exchange is not bound.
  std::string_view SelectMechanism(bool is_plus_offered, std::string channel_binding);
  std::string GetClientFirst() const;
  // Returns the client-final message.
  Result<std::string> HandleServerFirst(std::string_view message);
  // Fails unless the server has proved that it knows the verifier.
  Status HandleServerFinal(std::string_view message) const;

 private:
  std::string password_;
  ScramKeyCache& key_cache_;
  std::string nonce_ = ScramServer::GenerateNonce();
  std::string_view header_ = "n,,";
  std::string channel_binding_;
  std::string expected_server_final_;
};

}  // namespace snapshard::pgwire
